//! Makes batches of what comes close together.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};
use xorcast_model::NodeId;

use crate::NoAnswer;

const BATCH_BYTES_MAX: usize = 64 << 10;
/// Of the errands that wait, or are on their way.
const ROOM_BYTES: usize = 4 << 20;
/// With several batches unanswered the leader is behind, and fewer, longer ones cost it less. So each further one makes
/// the interval so much longer, up to a limit.
const CONGESTED_INTERVALS: u32 = 4;
const CONGESTIONS_MAX: usize = 3;

/// Errands for the leader, each of which gets an answer.
pub struct Lane<E, A> {
    waiting: Mutex<Vec<Waiting<E, A>>>,
    has_news: Arc<Notify>,
    /// Each unanswered batch holds a clone.
    unanswered: Arc<()>,
    room: Semaphore,
}

struct Waiting<E, A> {
    leader: NodeId,
    errand: E,
    bytes: usize,
    interval: Duration,
    not_before: Instant,
    answer: oneshot::Sender<Result<A, NoAnswer>>,
}

impl<E, A> Default for Lane<E, A> {
    fn default() -> Self {
        let (waiting, has_news, unanswered) = Default::default();
        Self { waiting, has_news, unanswered, room: Semaphore::new(ROOM_BYTES) }
    }
}

impl<E, A: Send + 'static> Lane<E, A> {
    /// It goes once the lane has sent nothing for an `interval`, or sooner with another.
    pub async fn add(&self, leader: NodeId, errand: E, bytes: usize, interval: Duration) -> Result<A, NoAnswer> {
        self.add_for(Instant::now(), leader, errand, bytes, interval).await
    }

    /// The same, but it starts no batch before this time.
    pub async fn add_for(
        &self,
        not_before: Instant,
        leader: NodeId,
        errand: E,
        bytes: usize,
        interval: Duration,
    ) -> Result<A, NoAnswer> {
        let _room = self.room.acquire_many(bytes.min(ROOM_BYTES) as u32).await;
        let (answer, answered) = oneshot::channel();
        self.waiting.lock().push(Waiting { leader, errand, bytes, interval, not_before, answer });
        self.has_news.notify_one();
        answered.await.unwrap_or(Err(NoAnswer::Malformed))
    }

    /// No batch waits long for the answer to another.
    pub async fn run<F>(&self, send: impl Fn(NodeId, Vec<E>) -> F) -> !
    where
        F: Future<Output = Result<Vec<A>, NoAnswer>> + Send + 'static,
    {
        let mut sent_at = None;
        loop {
            self.until_due(sent_at).await;
            let batch = self.take();
            let Some(&Waiting { leader, .. }) = batch.first() else { continue };
            // What did not fit follows at once.
            sent_at = self.waiting.lock().is_empty().then(Instant::now);
            let (errands, mut askers): (Vec<_>, Vec<_>) = batch.into_iter().map(|it| (it.errand, it.answer)).unzip();
            let (sent, has_news, unanswered) = (send(leader, errands), self.has_news.clone(), self.unanswered.clone());
            tokio::spawn(async move {
                let answers = tokio::select! { biased;
                    _ = join_all(askers.iter_mut().map(oneshot::Sender::closed)) => Ok(Vec::new()),
                    answers = sent => answers,
                };
                drop(unanswered);
                has_news.notify_one();
                match answers {
                    Ok(answers) => askers.into_iter().zip(answers).for_each(|(it, answer)| _ = it.send(Ok(answer))),
                    Err(cause) => askers.into_iter().for_each(|it| _ = it.send(Err(cause))),
                }
            });
        }
    }

    async fn until_due(&self, sent_at: Option<Instant>) {
        loop {
            let congestions = Arc::strong_count(&self.unanswered).saturating_sub(2).min(CONGESTIONS_MAX);
            let times = CONGESTED_INTERVALS.pow(congestions as u32);
            let due =
                |it: &Waiting<E, A>| it.not_before.max(sent_at.map_or(it.not_before, |at| at + it.interval * times));
            let due = self.waiting.lock().iter().map(due).min();
            match due {
                Some(due) if due <= Instant::now() => return,
                Some(due) => _ = timeout_at(due, self.has_news.notified()).await,
                None => self.has_news.notified().await,
            }
        }
    }

    /// The oldest errand, and as many for the same leader as fit.
    fn take(&self) -> Vec<Waiting<E, A>> {
        let waiting = &mut *self.waiting.lock();
        waiting.retain(|it| !it.answer.is_closed());
        let (leader, mut bytes) = (waiting.first().map(|it| it.leader), 0);
        let fits = |it: &mut Waiting<E, A>| {
            let fits = Some(it.leader) == leader && bytes < BATCH_BYTES_MAX;
            bytes += if fits { it.bytes } else { 0 };
            fits
        };
        waiting.extract_if(.., fits).collect()
    }
}

/// Lets tasks go on together, and no oftener than once in an interval.
#[derive(Default)]
pub struct Gate {
    /// When it last opened, or next will.
    opens_at: Mutex<Option<Instant>>,
}

impl Gate {
    pub async fn pass(&self, interval: Duration) {
        let now = Instant::now();
        let next = |last: Instant| if last >= now { last } else { now.max(last + interval) };
        let opens_at = {
            let known = &mut *self.opens_at.lock();
            *known.insert(known.map_or(now, next))
        };
        if opens_at > now {
            sleep_until(opens_at).await;
        }
    }
}
