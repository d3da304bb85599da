//! The time that the grid agrees on.
//!
//! A box whose clock is years ahead would run windows that have not begun and, as leader, expire all input. So whatever
//! acts on the time takes the median of several boxes' clocks, and expiry takes a majority of them all.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::wire;
use xorcast_net::Class;

use crate::services::TIME;
use crate::{Error, Node, Result};

const PEERS_ASKED_MAX: usize = 8;
/// With this box's own, five clocks outvote two wild ones.
const ANSWERS_WANTED: usize = 4;
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);
const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// A clock this close to the median is better than the median, which has the network's delay in it.
const TRUSTED_ERROR_MS_MAX: i64 = 1_000;
const AGREEMENT_MS_MAX: i64 = 60_000;
const AGREEMENT_WAIT_MAX: Duration = Duration::from_secs(5);

/// What the grid's time was at an instant. It is carried on by the monotonic clock.
#[derive(Default)]
pub(crate) struct GridTime(Mutex<Option<(Instant, i64)>>);

pub(crate) fn serve(node: &Node) {
    let clock = node.clock.clone();
    node.link.serve(TIME, move |_, _| std::future::ready(wire::encode(&clock())));
}

impl Node {
    /// Fails only until the first time that other boxes answer.
    pub(crate) async fn grid_unix_ms(&self) -> Result<i64> {
        let carried = |(at, unix_ms): (Instant, i64)| unix_ms.saturating_add(at.elapsed().as_millis() as i64);
        let mut known = self.grid_time.0.lock().await;
        if known.is_none_or(|(at, _)| at.elapsed() > SURVEY_INTERVAL) {
            *known = self.survey().await.or(known.map(carried)).map(|unix_ms| (Instant::now(), unix_ms));
        }
        known.map(carried).ok_or_else(|| Error::unavailable("too few boxes answer to agree on the time"))
    }

    /// A time that over half of all the boxes' clocks show, to within a minute. It costs a call to every box, and is
    /// for what cannot be undone.
    pub(crate) async fn agreed_unix_ms(&self) -> Result<i64> {
        let grid = self.link.grid();
        let peers: Vec<_> = grid.nodes().filter(|&node| node != self.link.id() && self.link.is_up(node)).collect();
        let (start, mut times) = (Instant::now(), vec![(self.clock)()]);
        let answers = self.link.multicall(&peers, TIME, Class::Control, wire::encode(&()));
        let mut answers = std::pin::pin!(answers.take_until(sleep(AGREEMENT_WAIT_MAX)));
        loop {
            if let Some(unix_ms) = agreed(&mut times, grid.members.len() / 2 + 1) {
                // Otherwise this box was paused, and the answers are old.
                return if start.elapsed() <= AGREEMENT_WAIT_MAX {
                    Ok(unix_ms)
                } else {
                    Err(Error::unavailable("paused"))
                };
            }
            let (_, answer) = answers.next().await.ok_or_else(|| Error::unavailable("most clocks do not agree"))?;
            times.extend(answer.ok().and_then(|answer| wire::decode::<i64>(&answer).ok()));
        }
    }

    async fn survey(&self) -> Option<i64> {
        let (grid, own) = (self.link.grid(), self.link.id());
        let peers: Vec<_> = grid.nodes().filter(|&node| node != own && self.link.is_up(node)).collect();
        // Spread over the grid, because neighbours may share a time server.
        let step = peers.len().div_ceil(PEERS_ASKED_MAX).max(1);
        let ask = async |&peer| {
            let asked_unix_ms = (self.clock)();
            let reply = timeout(ANSWER_WAIT_MAX, self.link.call(peer, TIME, Class::Control, wire::encode(&()))).await;
            offset_ms(wire::decode(&reply.ok()?.ok()?).ok()?, asked_unix_ms, (self.clock)())
        };
        let asked: FuturesUnordered<_> = peers.iter().skip(usize::from(own.0) % step).step_by(step).map(ask).collect();
        let mut offsets: Vec<i64> = asked.filter_map(std::future::ready).take(ANSWERS_WANTED).collect().await;
        // Of three boxes, one may be down. The other two suffice if they agree.
        let has_majority =
            offsets.len() >= grid.members.len() / 2 && offsets.iter().all(|it| it.saturating_abs() <= AGREEMENT_MS_MAX);
        if offsets.len() < grid.members.len().saturating_sub(1).min(2) && !has_majority {
            return None;
        }
        offsets.push(0);
        offsets.sort_unstable();
        // Of two, the earlier: it runs nothing too soon.
        let median = offsets[(offsets.len() - 1) / 2];
        if median.saturating_abs() <= TRUSTED_ERROR_MS_MAX {
            return Some((self.clock)());
        }
        tracing::warn!(behind_ms = median, "this box's clock disagrees with the others', so it goes by theirs");
        Some((self.clock)().saturating_add(median))
    }
}

/// The earliest of `quorum` times that lie close together.
fn agreed(times: &mut [i64], quorum: usize) -> Option<i64> {
    times.sort_unstable();
    times.windows(quorum).find(|it| it[quorum - 1].saturating_sub(it[0]) <= AGREEMENT_MS_MAX).map(|it| it[0])
}

/// How far a peer's clock is ahead of ours. An answer that lay waiting while this box was paused says nothing of that,
/// and no timeout catches it, because it is there on waking.
fn offset_ms(answer_unix_ms: i64, asked_unix_ms: i64, heard_unix_ms: i64) -> Option<i64> {
    let is_fresh = heard_unix_ms.abs_diff(asked_unix_ms) <= TRUSTED_ERROR_MS_MAX.unsigned_abs();
    is_fresh.then(|| answer_unix_ms.saturating_sub(heard_unix_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wild_clocks_decide_nothing_unless_they_are_most_and_agree() {
        const DAY_MS: i64 = 86_400_000;
        assert_eq!(agreed(&mut [DAY_MS, 20, -DAY_MS, 10, 30], 3), Some(10));
        assert_eq!(agreed(&mut [DAY_MS, DAY_MS, 10], 3), None);
        assert_eq!(agreed(&mut [10], 2), None);
    }

    #[test]
    fn an_answer_from_before_a_pause_does_not_set_the_time_back() {
        assert_eq!(offset_ms(5_000, 100_000, 100_010), Some(-95_010));
        assert_eq!(offset_ms(100_005, 100_000, 172_000), None);
    }
}
