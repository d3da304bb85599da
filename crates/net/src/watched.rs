//! A socket that wakes its thread for what arrives, or only keeps that until it is asked.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// It waits only for reading. Tokio's own sockets would also wake a writer each time that the other side reads.
pub struct Watched<T: AsRawFd> {
    socket: Arc<T>,
    watch: Option<AsyncFd<Arc<T>>>,
}

impl<T: AsRawFd> Watched<T>
where
    Arc<T>: AsRawFd,
{
    /// The socket must not block.
    pub fn new(socket: T) -> io::Result<Self> {
        let mut watched = Self { socket: Arc::new(socket), watch: None };
        watched.set_waking(true).map(|()| watched)
    }

    #[expect(deprecated, reason = "its successor is unsafe, and we own the descriptor and never replace it")]
    pub fn set_waking(&mut self, is_waking: bool) -> io::Result<()> {
        if !is_waking {
            self.watch = None;
        } else if self.watch.is_none() {
            self.watch = Some(AsyncFd::with_interest(self.socket.clone(), Interest::READABLE)?);
        }
        Ok(())
    }

    pub fn socket(&self) -> &T {
        &self.socket
    }

    pub async fn readable(&self) {
        match &self.watch {
            Some(watch) => _ = std::future::poll_fn(|context| watch.poll_read_ready(context).map(drop)).await,
            None => std::future::pending().await,
        }
    }

    /// Calls `read` unless the socket is known to be empty. That must fail with `WouldBlock` once it has emptied it.
    pub fn try_read<R>(&self, read: impl FnOnce(&T) -> io::Result<R>) -> io::Result<R> {
        match &self.watch {
            Some(watch) => watch.try_io(Interest::READABLE, |socket| read(socket)),
            None => read(&self.socket),
        }
    }
}
