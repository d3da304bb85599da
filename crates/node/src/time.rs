//! The time that the grid agrees on.
//!
//! A box whose clock is years ahead would run windows that have not begun and, as leader, expire all input. So whatever
//! acts on the time takes the median of several clocks that agree, and expiry takes a majority of them all.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::wire;
use xorcast_net::Class;

use crate::presence::Presence;
use crate::services::TIME;
use crate::{Error, Node, Result};

const PEERS_ASKED_MAX: usize = 8;
/// Clocks that agree, this box's included. Fewer wild ones cannot mislead it, however quickly they answer.
const QUORUM_MIN: usize = 3;
const QUORUM_MAX: usize = 5;
/// Twice the longest round trip that a site may have.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(1);
const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// A clock this close to the median is better than the median, which has the network's delay in it.
const TRUSTED_ERROR_MS_MAX: i64 = 1_000;
const AGREEMENT_MS_MAX: i64 = 60_000;
const AGREEMENT_WAIT_MAX: Duration = Duration::from_secs(5);
const PRESENCE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct GridTime {
    /// What the grid's time was at an instant.
    known: Mutex<Option<(Instant, i64)>>,
    surveying: tokio::sync::Mutex<()>,
    presence: Mutex<Presence>,
}

impl GridTime {
    pub fn best(&self, own_unix_ms: i64) -> i64 {
        let is_far = |grid: &i64| grid.abs_diff(own_unix_ms) > TRUSTED_ERROR_MS_MAX.unsigned_abs();
        self.carried().filter(is_far).unwrap_or(own_unix_ms)
    }

    /// By the monotonic clock.
    fn carried(&self) -> Option<i64> {
        self.known.lock().map(|(at, unix_ms)| unix_ms.saturating_add(at.elapsed().as_millis() as i64))
    }
}

pub(crate) fn serve(node: &Node) {
    let clock = node.clock.clone();
    node.link.serve(TIME, move |_, _| std::future::ready(wire::encode(&clock())));
    node.spawn(keep_known(node.clone()));
    node.spawn(keep_presence(node.clone()));
}

async fn keep_presence(node: Node) {
    loop {
        sleep(PRESENCE_INTERVAL).await;
        if node.catalog.status().leader.is_some() {
            node.present_since();
        }
    }
}

/// In good time, so that no file at a window's close waits for a survey.
async fn keep_known(node: Node) {
    loop {
        sleep(SURVEY_INTERVAL / 6).await;
        node.survey_if_older_than(SURVEY_INTERVAL * 3 / 4).await;
    }
}

impl Node {
    /// Since when the log, which has a leader now, has been there without a break.
    pub(crate) fn present_since(&self) -> Instant {
        self.grid_time.presence.lock().note(Instant::now(), self.best_unix_ms())
    }

    /// Fails only until the first time that enough clocks agree.
    pub(crate) async fn grid_unix_ms(&self) -> Result<i64> {
        self.survey_if_older_than(SURVEY_INTERVAL).await;
        self.grid_time.carried().ok_or_else(|| Error::unavailable("too few boxes agree on the time"))
    }

    async fn survey_if_older_than(&self, age: Duration) {
        let GridTime { known, surveying, .. } = &*self.grid_time;
        let is_due = || known.lock().is_none_or(|(at, _)| at.elapsed() > age);
        if !is_due() {
            return;
        }
        let _turn = surveying.lock().await;
        if is_due() {
            let unix_ms = self.survey().await.or_else(|| self.grid_time.carried());
            *known.lock() = unix_ms.map(|unix_ms| (Instant::now(), unix_ms));
        }
    }

    /// For stamps, which cannot wait: the grid's time if this box has learnt it, and otherwise its own.
    pub fn best_unix_ms(&self) -> i64 {
        self.grid_time.best((self.clock)())
    }

    /// The same, but a box that has not learnt the grid's time yet asks first.
    pub(crate) async fn settled_unix_ms(&self) -> i64 {
        if self.grid_time.carried().is_none() {
            _ = self.grid_unix_ms().await;
        }
        self.best_unix_ms()
    }

    /// A time that over half of all the boxes' clocks show, to within a minute. It costs a call to every box, and is
    /// for what cannot be undone.
    pub(crate) async fn agreed_unix_ms(&self) -> Result<i64> {
        let grid = self.link.grid();
        let peers: Vec<_> = grid.nodes().filter(|&node| node != self.link.id() && self.link.is_up(node)).collect();
        let (start, mut times) = (Instant::now(), vec![(self.clock)()]);
        let answers = self.link.multicall_by_segment(&peers, TIME, Class::Control, wire::encode(&()));
        let wait = AGREEMENT_WAIT_MAX.mul_f64(self.link.slowness());
        let mut answers = std::pin::pin!(answers.take_until(sleep(wait)));
        loop {
            if let Some(unix_ms) = agreed(&mut times, grid.members.len() / 2 + 1) {
                // Otherwise this box was paused, and the answers are old.
                return if start.elapsed() <= wait { Ok(unix_ms) } else { Err(Error::unavailable("paused")) };
            }
            let (_, answer) = answers.next().await.ok_or_else(|| Error::unavailable("most clocks do not agree"))?;
            times.extend(answer.ok().and_then(|answer| wire::decode::<i64>(&answer).ok()));
        }
    }

    async fn survey(&self) -> Option<i64> {
        let (grid, own) = (self.link.grid(), self.link.id());
        let peers: Vec<_> = grid.nodes().filter(|&node| node != own && self.link.is_up(node)).collect();
        let ask = async |peer| {
            let asked_unix_ms = (self.clock)();
            let reply = timeout(ANSWER_WAIT_MAX, self.link.call(peer, TIME, Class::Control, wire::encode(&()))).await;
            offset_ms(wire::decode(&reply.ok()?.ok()?).ok()?, asked_unix_ms, (self.clock)())
        };
        // Spread over the grid, because neighbours may share a time server.
        let count = peers.len().min(PEERS_ASKED_MAX);
        let spread = (0..count).map(|index| peers[(usize::from(own.0) + index * peers.len() / count) % peers.len()]);
        let mut answers: FuturesUnordered<_> = spread.map(ask).collect();
        let (quorum, mut offsets) = (quorum(grid.members.len(), peers.len() + 1), vec![0]);
        while (offsets.len() < QUORUM_MAX || agreed(&mut offsets, quorum).is_none())
            && let Some(answer) = answers.next().await
        {
            offsets.extend(answer);
        }
        let median = agreed_median(offsets, quorum)?;
        if median.saturating_abs() <= TRUSTED_ERROR_MS_MAX {
            return Some((self.clock)());
        }
        tracing::warn!(behind_ms = median, "this box's clock disagrees with the others', so it goes by theirs");
        Some((self.clock)().saturating_add(median))
    }
}

/// How many clocks must agree: most of those in reach, and more than two unless two are most of the grid.
fn quorum(boxes: usize, in_reach: usize) -> usize {
    (in_reach / 2 + 1).clamp((boxes / 2 + 1).min(QUORUM_MIN), QUORUM_MAX)
}

/// Of the times that agree. Of two, the earlier, which runs nothing too soon.
fn agreed_median(mut times: Vec<i64>, quorum: usize) -> Option<i64> {
    let earliest = agreed(&mut times, quorum)?;
    times.retain(|time| (0..=AGREEMENT_MS_MAX).contains(&time.saturating_sub(earliest)));
    Some(times[(times.len() - 1) / 2])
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
    fn two_slow_clocks_that_answer_first_decide_nothing() {
        const SLOW: i64 = -600_000;
        for boxes in [5, 8, 400] {
            for in_reach in 3..=boxes {
                assert_eq!(agreed_median(vec![0, SLOW, SLOW], quorum(boxes, in_reach)), None);
                assert_eq!(agreed_median(vec![0, SLOW, SLOW, 7], quorum(boxes, in_reach)), None);
                assert_eq!(agreed_median(vec![0, SLOW, SLOW, 7, -3, 1, 9], quorum(boxes, in_reach)), Some(1));
            }
        }
        assert_eq!(agreed_median(vec![0, 5], quorum(3, 2)), Some(0));
        assert_eq!(agreed_median(vec![0], quorum(1, 1)), Some(0));
    }

    #[test]
    fn an_answer_from_before_a_pause_does_not_set_the_time_back() {
        assert_eq!(offset_ms(5_000, 100_000, 100_010), Some(-95_010));
        assert_eq!(offset_ms(100_005, 100_000, 172_000), None);
    }
}
