//! Serves HTTP so that clients which connect and say nothing cannot use up a box's files or memory.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::sync::Semaphore;

/// For a request's headers, from the connection's start or the last answer. An answer may take any time.
pub const IDLE_MAX: Duration = Duration::from_secs(30);
/// Or half of the files that the process may have. Further clients wait to be accepted.
const CONNECTIONS_MAX: u64 = 2_048;

pub async fn serve_http(mut listener: impl Listener, router: Router) -> ! {
    let places = (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2).min(CONNECTIONS_MAX);
    let places = Arc::new(Semaphore::new(places as usize));
    loop {
        let place = places.clone().acquire_owned().await;
        let (stream, service) = (listener.accept().await.0, TowerToHyperService::new(router.clone()));
        let mut builder = http1::Builder::new();
        let connection = builder
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_MAX)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move { (connection.await, place) });
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::time::{sleep, timeout};

    use super::*;

    struct Once(Option<DuplexStream>);

    impl Listener for Once {
        type Io = DuplexStream;
        type Addr = ();

        async fn accept(&mut self) -> (DuplexStream, ()) {
            let Some(stream) = self.0.take() else { return std::future::pending().await };
            (stream, ())
        }

        fn local_addr(&self) -> std::io::Result<()> {
            Ok(())
        }
    }

    /// All that the server says before it hangs up.
    async fn answer_to(sent: &str) -> String {
        let ((mut client, server), mut answer) = (duplex(4096), String::new());
        let slow = get(async || sleep(3 * IDLE_MAX).await);
        tokio::spawn(serve_http(Once(Some(server)), Router::new().route("/slow", slow)));
        client.write_all(sent.as_bytes()).await.unwrap();
        timeout(5 * IDLE_MAX, client.read_to_string(&mut answer)).await.expect("it hangs up").unwrap();
        answer
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_is_closed_but_a_slow_answer_is_given() {
        assert_eq!(answer_to("").await, "");
        assert_eq!(answer_to("GET /slow HTTP/1.1\r\nHo").await, "");
        assert!(answer_to("GET /slow HTTP/1.1\r\nHost: a\r\n\r\n").await.starts_with("HTTP/1.1 200"));
    }
}
