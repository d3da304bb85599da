//! Gives every wait a time by which it must have moved. A box whose disk, pool or handler hangs still answers its pings.
//!
//! Work that is only slow keeps [moving](xorcast_model::motion), so it is never done twice for that. Nothing is sent until a
//! wait has shown no move for the time. Its peers are then asked whether their handlers have moved, and they ask theirs.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::motion::{self, Motion, Stillness};
use xorcast_model::{NodeId, wire};

use crate::{CallError, Class, Link, Service};

pub(crate) const HOW_LONG_STILL: Service = Service(11);
/// It doubles with each try, so that work ends even where it cannot be seen to move.
const STALL_TIME: Duration = Duration::from_secs(3);
const DOUBLINGS_MAX: u32 = 10;
/// Work that has stalled may be the only hope, so it is kept for as long as so many further tries would be given.
const TRIES_KEPT: u32 = 3;
/// Work that has been moving for long may pause for this part of that time more.
const SLOW_WORK_DIVISOR: u32 = 4;
/// Of a chain of calls, and of the calls that one piece of work waits for.
const HOPS_MAX: u32 = 3;
const CALLS_ASKED_MAX: usize = 4;

#[derive(Serialize, Deserialize)]
struct Question {
    service: u8,
    /// Any shorter time will do for an answer.
    too_long: Duration,
    hops: u32,
}

pub(crate) fn serve(link: &Link) {
    let own = link.downgrade();
    link.serve(HOW_LONG_STILL, move |caller, request| {
        let asked = own().zip(wire::decode(&request).ok());
        async move {
            let Some((link, Question { service, too_long, hops })) = asked else { return Bytes::new() };
            let handlers = link.shared().motions_of_handlers(caller, Service(service));
            // Without a handler, the request or its reply is on its way. That fails by itself if it does not move.
            let Some(stillest) = handlers.iter().map(Motion::stillness).max_by_key(|it| it.time) else {
                return wire::encode(&Duration::ZERO);
            };
            wire::encode(&link.still_time(stillest, too_long, hops.min(HOPS_MAX)).await)
        }
    });
}

impl Link {
    /// `None` if the work stalls. `tries` is how often it has stalled before, here or elsewhere.
    pub fn unless_stalled<F: Future>(&self, tries: u32, work: F) -> impl Future<Output = Option<F::Output>> + use<F> {
        let (link, work) = (self.clone(), Box::pin(work));
        async move {
            let motion = Motion::default();
            tokio::select! { biased;
                outcome = motion.carry(work) => Some(outcome),
                () = motion::bounded(link.stalls(&motion, tries)) => None,
            }
        }
    }

    /// Calls `hedge` if the work stalls, and goes on with it. `None` if it then stands still for eight times as long.
    pub fn hedging_stall<F: Future, H: FnOnce()>(
        &self,
        tries: u32,
        work: F,
        hedge: H,
    ) -> impl Future<Output = Option<F::Output>> + use<F, H> {
        let (link, work) = (self.clone(), Box::pin(work));
        async move {
            let motion = Motion::default();
            let is_lost = async {
                motion::bounded(link.stalls(&motion, tries)).await;
                hedge();
                link.stalls(&motion, tries + TRIES_KEPT).await;
            };
            tokio::select! { biased; outcome = motion.carry(work) => Some(outcome), () = is_lost => None }
        }
    }

    /// The same for work that nobody else can do.
    pub fn unless_hung<F: Future>(&self, work: F) -> impl Future<Output = Option<F::Output>> + use<F> {
        self.unless_stalled(TRIES_KEPT, work)
    }

    async fn stalls(&self, motion: &Motion, tries: u32) {
        let (began, least) = (Instant::now(), STALL_TIME.mul_f64(self.slowness()) * (1 << tries.min(DOUBLINGS_MAX)));
        let (mut time, mut still) = (least, Duration::ZERO);
        // A little less counts too, or each stall would take two questions.
        while still < time * 7 / 8 {
            sleep(time - still).await;
            still = self.still_time(motion.stillness(), time * 7 / 8, HOPS_MAX).await.min(motion.stillness().time);
            time = least + began.elapsed().saturating_sub(still) / SLOW_WORK_DIVISOR;
        }
        tracing::debug!(node = %self.id(), ?still, tries, calls = ?motion.stillness().calls, "stalled");
    }

    fn still_time(
        &self,
        Stillness { time, calls }: Stillness,
        too_long: Duration,
        hops: u32,
    ) -> BoxFuture<'_, Duration> {
        let calls = if time < too_long || hops == 0 { BTreeSet::new() } else { BTreeSet::from_iter(calls) };
        let ask = move |(peer, service): (NodeId, u8)| {
            let question = wire::encode(&Question { service, too_long, hops: hops - 1 });
            let answer = self.whole().call(peer, HOW_LONG_STILL, Class::Control, question);
            async move {
                match timeout(too_long * hops / HOPS_MAX, answer).await.ok()? {
                    Ok(answer) => wire::decode(&answer).ok(),
                    // Release 0.8.0 keeps no such record.
                    Err(CallError::NotServed) => Some(Duration::ZERO),
                    Err(_) => None,
                }
            }
        };
        let answers = join_all(Vec::from_iter(calls.into_iter().take(CALLS_ASKED_MAX).map(ask)));
        answers.map(move |times| times.into_iter().flatten().fold(time, Duration::min)).boxed()
    }
}
