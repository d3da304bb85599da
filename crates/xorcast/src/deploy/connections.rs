//! Serves HTTP so that no client can use up a box's files or memory, or keep others out by being slow.

mod watched;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::serve::Listener;
use futures::{Stream, StreamExt, stream};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use xorcast_node::http::Admission;

use self::watched::Watched;

/// For a request's headers, from the connection's start or the last answer, and for each piece of its body. An answer may
/// take any time.
pub const IDLE_MAX: Duration = Duration::from_secs(30);
/// For a client that takes no more of an answer.
const UNREAD_MAX: Duration = Duration::from_secs(300);
/// Or half of the files that the process may have.
const CONNECTIONS_MAX: u64 = 2_048;
/// For headers, and for what waits to be sent.
const BUFFER_BYTES_MAX: usize = 32 << 10;
/// For the bodies of all requests without a token.
const STRANGERS_BYTES_MAX: usize = 32 << 20;
const ROOM_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A connection, and its latest request.
struct Guest {
    since: Instant,
    admission: Admission,
    body_bytes: usize,
    turned_out: CancellationToken,
}

/// When room is short, those who have shown no token go, the oldest first. A timer alone would let them come back in time.
#[derive(Clone, Default)]
struct Guests(Arc<Mutex<BTreeMap<u64, Guest>>>);

impl Guests {
    fn begin(&self, id: u64, turned_out: &CancellationToken) -> Admission {
        let (admission, turned_out) = (Admission::default(), turned_out.clone());
        self.0
            .lock()
            .insert(id, Guest { since: Instant::now(), admission: admission.clone(), body_bytes: 0, turned_out });
        admission
    }

    fn turn_out_oldest(&self, is_in_the_way: impl Fn(&Guest) -> bool) {
        let mut guests = self.0.lock();
        let strangers = guests.iter().filter(|(_, it)| !it.admission.is_granted() && is_in_the_way(it));
        let oldest = strangers.min_by_key(|(_, it)| it.since).map(|(&id, _)| id);
        oldest.and_then(|id| guests.remove(&id)).inspect(|it| it.turned_out.cancel());
    }

    fn count_body(&self, id: u64, bytes: usize) {
        self.0.lock().entry(id).and_modify(|it| it.body_bytes += bytes);
        let held = |it: &Guest| if it.admission.is_granted() { 0 } else { it.body_bytes };
        while self.0.lock().values().map(held).sum::<usize>() > STRANGERS_BYTES_MAX {
            self.turn_out_oldest(|it| it.body_bytes > 0);
        }
    }
}

pub async fn serve_http(listener: impl Listener, router: Router) -> ! {
    let places = (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2).min(CONNECTIONS_MAX);
    serve_up_to(places as usize, listener, router).await
}

async fn serve_up_to(places: usize, mut listener: impl Listener, router: Router) -> ! {
    let (places, guests, mut id) = (Arc::new(Semaphore::new(places)), Guests::default(), 0);
    loop {
        let stream = TokioIo::new(Watched::new(listener.accept().await.0, UNREAD_MAX));
        let place = loop {
            if places.available_permits() == 0 {
                guests.turn_out_oldest(|_| true);
            }
            if let Ok(place) = timeout(ROOM_CHECK_INTERVAL, places.clone().acquire_owned()).await {
                break place;
            }
        };
        id += 1;
        let (guests, turned_out) = (guests.clone(), CancellationToken::new());
        guests.begin(id, &turned_out);
        let service = service(router.clone(), guests.clone(), id, turned_out.clone());
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(BUFFER_BYTES_MAX);
        let connection = tokio::spawn(turned_out.run_until_cancelled_owned(builder.serve_connection(stream, service)));
        // Apart from the connection, whose handler may panic.
        tokio::spawn(async move { (connection.await.is_ok(), guests.0.lock().remove(&id), place) });
    }
}

fn service(
    router: Router,
    guests: Guests,
    id: u64,
    turned_out: CancellationToken,
) -> impl Service<
    hyper::Request<Incoming>,
    Response = axum::response::Response,
    Error = std::convert::Infallible,
    Future: Send,
> {
    let router = TowerToHyperService::new(router);
    service_fn(move |mut request: hyper::Request<Incoming>| {
        let (admission, guests) = (guests.begin(id, &turned_out), guests.clone());
        request.extensions_mut().insert(admission.clone());
        let count = move |piece: &Result<Bytes, axum::Error>| match piece {
            Ok(piece) if !admission.is_granted() => guests.count_body(id, piece.len()),
            _ => {}
        };
        let answer = router.call(request.map(|body| Body::from_stream(while_it_moves(Body::new(body)).inspect(count))));
        async {
            // The runtime polls its sockets meanwhile, and so learns if the client has left. Such a request may be an
            // old copy of one that another box has answered, and would undo what has been done since.
            tokio::task::yield_now().await;
            answer.await
        }
    })
}

/// Only the time in which a piece is waited for counts.
fn while_it_moves(body: Body) -> impl Stream<Item = Result<Bytes, axum::Error>> {
    stream::try_unfold(body.into_data_stream(), async |mut pieces| {
        let piece = timeout(IDLE_MAX, pieces.next()).await.map_err(axum::Error::new)?;
        Ok(piece.transpose()?.map(|piece| (piece, pieces)))
    })
}

#[cfg(test)]
mod tests {
    use axum::Extension;
    use axum::routing::{get, put};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::sync::mpsc;
    use tokio::time::sleep;

    use super::*;

    const PLACES: usize = 40;
    const LONG_ANSWER_BYTES: usize = 1 << 20;

    struct Pipes(mpsc::UnboundedReceiver<DuplexStream>);

    impl Listener for Pipes {
        type Io = DuplexStream;
        type Addr = ();

        async fn accept(&mut self) -> (DuplexStream, ()) {
            let Some(stream) = self.0.recv().await else { return std::future::pending().await };
            (stream, ())
        }

        fn local_addr(&self) -> std::io::Result<()> {
            Ok(())
        }
    }

    struct Server(mpsc::UnboundedSender<DuplexStream>);

    impl Server {
        fn start() -> Self {
            let slow = async |Extension(admission): Extension<Admission>| {
                admission.grant();
                sleep(3 * IDLE_MAX).await
            };
            let router = Router::new().route("/slow", get(slow)).route("/take", put(async |_: Bytes| ()));
            let router = router.route("/long", get(async || vec![b'x'; LONG_ANSWER_BYTES]));
            let (sender, receiver) = mpsc::unbounded_channel();
            tokio::spawn(serve_up_to(PLACES, Pipes(receiver), router));
            Self(sender)
        }

        async fn send(&self, sent: &str) -> DuplexStream {
            let (mut client, server) = duplex(4096);
            self.0.send(server).unwrap();
            client.write_all(sent.as_bytes()).await.unwrap();
            sleep(Duration::from_millis(1)).await;
            client
        }
    }

    fn head(length: usize) -> String {
        format!("PUT /take HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n")
    }

    /// All that the server says before it hangs up.
    async fn answer(mut client: DuplexStream, wait: Duration) -> String {
        let mut answer = String::new();
        timeout(wait, client.read_to_string(&mut answer)).await.expect("it hangs up").unwrap();
        answer
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_is_closed_but_a_slow_answer_is_given() {
        let server = Server::start();
        let answer_to = async |sent: &str| answer(server.send(sent).await, 5 * IDLE_MAX).await;
        assert_eq!(answer_to("").await, "");
        assert_eq!(answer_to("GET /slow HTTP/1.1\r\nHo").await, "");
        assert!(answer_to("GET /slow HTTP/1.1\r\nHost: a\r\n\r\n").await.starts_with("HTTP/1.1 200"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_or_an_answer_may_be_slow_but_not_stop() {
        let server = Server::start();
        assert!(answer(server.send(&head(9)).await, 2 * IDLE_MAX).await.starts_with("HTTP/1.1 400"));
        let mut slow = server.send(&head(9)).await;
        for _ in 0..9 {
            sleep(IDLE_MAX / 2).await;
            slow.write_all(b"x").await.unwrap();
        }
        assert!(answer(slow, IDLE_MAX).await.starts_with("HTTP/1.1 200"));
        for (pause, is_whole) in [(UNREAD_MAX / 2, true), (UNREAD_MAX * 2, false)] {
            let mut reader = server.send("GET /long HTTP/1.1\r\nHost: a\r\n\r\n").await;
            for _ in 0..4 {
                sleep(pause).await;
                reader.read_exact(&mut [0; 1000]).await.unwrap();
            }
            assert_eq!(answer(reader, 2 * IDLE_MAX).await.len() + 4000 > LONG_ANSWER_BYTES, is_whole);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn clients_without_a_token_make_room() {
        let body = "x".repeat(2_000_000);
        for (sent, kept) in [("", PLACES - 1), (&body[1..], STRANGERS_BYTES_MAX / body.len())] {
            let (server, mut strangers) = (Server::start(), Vec::new());
            let admitted = server.send("GET /slow HTTP/1.1\r\nHost: a\r\n\r\n").await;
            for _ in 0..=kept {
                strangers.push(server.send(&(head(body.len()) + sent)).await);
            }
            assert_eq!(answer(strangers.remove(0), IDLE_MAX / 10).await, "");
            assert!(
                answer(server.send(&(head(body.len()) + &body)).await, IDLE_MAX / 10).await.starts_with("HTTP/1.1 200")
            );
            assert!(answer(admitted, 5 * IDLE_MAX).await.starts_with("HTTP/1.1 200"));
        }
    }
}
