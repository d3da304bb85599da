//! How a client's TCP connection is let in, whatever it speaks.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// A client that has vanished loses its place after two minutes. The kernel's own wait is two hours.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10)).with_retries(6);

pub fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_keepalive(&KEEPALIVE)
}

/// Holds the connections that have yet to show who they are. When it is full the oldest goes, so silent ones keep nobody out.
pub struct Lobby {
    places: usize,
    wait_max: Duration,
    waiting: VecDeque<oneshot::Sender<()>>,
}

impl Lobby {
    pub fn new(places: usize, wait_max: Duration) -> Self {
        Self { places, wait_max, waiting: VecDeque::new() }
    }

    /// The future resolves when the connection must go. Dropping it frees the place.
    pub fn enter(&mut self) -> impl Future<Output = ()> + use<> {
        self.waiting.retain(|it| !it.is_closed());
        if self.waiting.len() >= self.places {
            self.waiting.pop_front();
        }
        let (place, lost) = oneshot::channel();
        self.waiting.push_back(place);
        let turned_out = timeout(self.wait_max, lost);
        async { _ = turned_out.await }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_oldest_makes_room_and_nobody_stays_for_ever() {
        let mut lobby = Lobby::new(2, Duration::from_secs(5));
        let mut oldest = Box::pin(lobby.enter());
        drop(lobby.enter());
        let mut second = Box::pin(lobby.enter());
        assert!(oldest.as_mut().now_or_never().is_none());
        let _third = lobby.enter();
        assert!(oldest.now_or_never().is_some() && second.as_mut().now_or_never().is_none());
        assert!(timeout(Duration::from_secs(6), second).await.is_ok());
    }
}
