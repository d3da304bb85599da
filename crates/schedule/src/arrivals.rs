//! Watches a window's last files come in, to tell whether its first job should wait for more.
//!
//! All of this is guesswork. It decides when a job starts, and never what its result is called.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use xorcast_catalog::Schedule;
use xorcast_model::{NodeId, Window};
use xorcast_net::Link;
use xorcast_vault::idle_among;

use crate::backlogs::Backlogs;
use crate::deadline::{Deadline, grace_ms};
use crate::progress::Progress;

/// Files are still flowing until none has come for this many of their usual intervals, or for the next, if that is more.
const QUIET_INTERVALS: i64 = 4;
const QUIET_MS_MIN: i64 = 1_000;
/// For the answers to one question. It doubles whenever some have not come, so the slowest box is heard in the end.
const ANSWER_WAIT: Duration = Duration::from_secs(1);
const ASK_INTERVAL: Duration = Duration::from_millis(300);
/// The pause before each question. Of hundreds of boxes, one always has empty hands for a moment between two files.
const TWICE: &[Duration] = &[Duration::ZERO, Duration::from_millis(50)];
const ONCE: &[Duration] = &[Duration::ZERO];

/// What a window that has just closed, and has no job yet, lacks from boxes that are up.
pub(crate) struct Awaited {
    pub schedule: String,
    pub window: Window,
    pub close_unix_ms: i64,
    pub grace_end_unix_ms: i64,
    /// Each box, with the number of files that its receipts name and that have not come. It is 0 if it owes a receipt.
    pub boxes: BTreeMap<NodeId, u32>,
}

#[derive(Default)]
struct Flow {
    /// Those that receipts name. After the grace, no box joins these, so that collectors which are merely late cannot prolong the wait.
    files: BTreeMap<NodeId, u32>,
    arrivals: i64,
    last_arrival_unix_ms: i64,
    is_flowing: bool,
    /// From when the flow first seems to have ended, of all that still owe anything then.
    inquiry: Option<(Unheard, AbortOnDropHandle<()>)>,
    progress: Progress,
}

/// The boxes that have yet to say that they have nothing on its way.
type Unheard = Arc<Mutex<BTreeSet<NodeId>>>;

/// Silence is no answer. Only the window's time limit ends the wait for a box that is up, and delivers or says nothing.
async fn until_all_are_idle(link: Link, unheard: Unheard, pauses: &[Duration]) {
    let mut wait = ANSWER_WAIT.mul_f64(link.slowness());
    loop {
        let (mut idle, began) = (Vec::from_iter(unheard.lock().iter().copied()), Instant::now());
        for &pause in pauses {
            sleep(pause).await;
            idle = idle_among(&link, &idle).take_until(sleep(wait)).collect().await;
        }
        idle.iter().for_each(|node| _ = unheard.lock().remove(node));
        if unheard.lock().is_empty() {
            return;
        }
        wait *= if began.elapsed() >= wait { 2 } else { 1 };
        sleep(ASK_INTERVAL).await;
    }
}

/// At a close every box is busy, and the last few are the busiest. So slow answers alone say nothing of their files.
async fn until_slow_with_empty_hands(link: Link, node: NodeId) {
    link.keeps_straggling(node).await;
    until_all_are_idle(link, Arc::new(Mutex::new([node].into())), ONCE).await;
}

impl Flow {
    fn note(&mut self, awaited: &Awaited, faults_max: usize, now_unix_ms: i64) {
        let files_now = |node: &NodeId| awaited.boxes.get(node).copied().unwrap_or(0);
        let arrived: u32 = self.files.iter().map(|(node, files)| files.saturating_sub(files_now(node))).sum();
        if arrived > 0 {
            (self.arrivals, self.last_arrival_unix_ms) = (self.arrivals + i64::from(arrived), now_unix_ms);
        }
        if now_unix_ms < awaited.grace_end_unix_ms {
            self.files.clone_from(&awaited.boxes);
        }
        self.files.iter_mut().for_each(|(node, files)| *files = files_now(node).min(*files));
        self.files.retain(|_, files| *files > 0);
        let interval_ms = (self.last_arrival_unix_ms - awaited.close_unix_ms) / self.arrivals.max(1);
        let is_quiet = now_unix_ms - self.last_arrival_unix_ms >= (interval_ms * QUIET_INTERVALS).max(QUIET_MS_MIN);
        // So many boxes are not all at fault: it is the link that is slow.
        self.is_flowing = self.files.len() > faults_max.max(1) || !(self.files.is_empty() || is_quiet);
    }

    /// A box that has once had nothing on its way is not asked again, so that late collectors cannot take turns.
    fn inquire(&mut self, owing: &BTreeMap<NodeId, u32>, link: &Link) {
        let (unheard, _) = self.inquiry.get_or_insert_with(|| {
            let unheard = Unheard::new(Mutex::new(owing.keys().copied().collect()));
            (unheard.clone(), AbortOnDropHandle::new(tokio::spawn(until_all_are_idle(link.clone(), unheard, TWICE))))
        });
        unheard.lock().retain(|node| owing.contains_key(node));
    }
}

#[derive(Default)]
pub(crate) struct Arrivals {
    /// When this box began to lead.
    pub led_since_unix_ms: Option<i64>,
    pub backlogs: Backlogs,
    flows: BTreeMap<(String, Window), Flow>,
    /// Each ends once its box is given up on, and has the files that the box owed when it began.
    watches: BTreeMap<NodeId, (u32, AbortOnDropHandle<()>)>,
}

impl Arrivals {
    /// Files cannot come while nobody leads, so a new leader gives the grace anew, as far as the deadline allows.
    pub fn grace_end_unix_ms(&self, schedule: &Schedule, window: Window) -> i64 {
        let (close_unix_ms, grace_ms) = (window.close_unix_ms(schedule.window_s), grace_ms(schedule));
        let unled_ms = self.led_since_unix_ms.map_or(0, |since| since - close_unix_ms);
        close_unix_ms + (unled_ms + grace_ms).min(Deadline::of(schedule).files_ms()).max(grace_ms)
    }

    pub fn note(&mut self, awaited: &[Awaited], link: &Link, faults_max: usize, now_unix_ms: i64) {
        let mut earlier = std::mem::take(&mut self.flows);
        for window in awaited {
            let key = (window.schedule.clone(), window.window);
            let mut flow = earlier.remove(&key).unwrap_or_default();
            flow.note(window, faults_max, now_unix_ms);
            flow.progress.note(window.boxes.keys().copied().collect(), link, now_unix_ms - window.close_unix_ms);
            if !flow.is_flowing && now_unix_ms >= window.grace_end_unix_ms {
                flow.inquire(&window.boxes, link);
            }
            self.flows.insert(key, flow);
        }
        for ((schedule, window), Flow { progress, .. }) in earlier {
            let slow = BTreeSet::from_iter(self.watches.keys().copied().filter(|&it| self.is_slow(it)));
            tracing::info!(schedule, %window, "the wait for the last files is over: {}", progress.describe(link, &slow));
        }
        // Only the last few are watched. To ping hundreds would take the air that their files need.
        let are_few = |window: &&Awaited| window.boxes.len() <= 2 * faults_max;
        let watched: BTreeMap<_, _> = awaited.iter().filter(are_few).flat_map(|it| it.boxes.clone()).collect();
        // A box that was only busy is judged anew when it has delivered a file, or when the verdict is old.
        self.watches.retain(|&node, (owed, watch)| {
            watched.get(&node).is_some_and(|files| files >= owed) && !(watch.is_finished() && link.keeps_pace(node))
        });
        for (node, files) in watched {
            let watch = || AbortOnDropHandle::new(tokio::spawn(until_slow_with_empty_hands(link.clone(), node)));
            self.watches.entry(node).or_insert_with(|| (files, watch()));
        }
    }

    /// Whether files that were on their way when the grace ended are still coming in, or may be from a box that `counts`.
    pub fn is_flowing(&self, schedule: &str, window: Window, counts: impl Fn(NodeId) -> bool) -> bool {
        self.flows.get(&(schedule.to_owned(), window)).is_some_and(|flow| {
            flow.is_flowing || flow.inquiry.iter().any(|(unheard, _)| unheard.lock().iter().copied().any(&counts))
        })
    }

    /// As of the last [`Self::note`].
    pub fn owing(&self, schedule: &str, window: Window) -> impl Iterator<Item = NodeId> + use<'_> {
        self.flows.get(&(schedule.to_owned(), window)).into_iter().flat_map(|it| it.progress.owing.iter().copied())
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|(_, watch)| watch.is_finished())
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::{Cpu, Grid};
    use xorcast_net::sim::Network;
    use xorcast_store::MemoryDisk;
    use xorcast_vault::{FlashCopies, Vault, VaultConfig};

    use super::*;

    /// When the wait ends, if each box's receipt and file come so many milliseconds after the close.
    fn wait_ms(boxes: &[(i64, i64)]) -> i64 {
        let mut flow = Flow::default();
        let has_ended = |&now: &i64| {
            let late = (0..).map(NodeId).zip(boxes).filter(|(_, (_, file_at))| now < *file_at);
            let boxes = late.map(|(node, (receipt_at, _))| (node, (now >= *receipt_at).into())).collect();
            let (schedule, window) = (String::new(), Window::EARLIEST);
            flow.note(&Awaited { schedule, window, close_unix_ms: 1, grace_end_unix_ms: 3_000, boxes }, 2, now);
            now >= 3_000 && !flow.is_flowing
        };
        (0..60_000).step_by(100).find(has_ended).unwrap()
    }

    const LIMIT_MS: i64 = 30_000;

    /// When the wait ends, if so many boxes owe their receipts, and are at work on them for so long. It has no other limit.
    async fn wait_ms_for_boxes(owing: u16, storing_ms: i64, are_silent: bool) -> i64 {
        let (network, mut boxes) = (Network::new(Grid::uniform(3, 7), 0), Vec::new());
        let flash_copies = FlashCopies::One;
        let config = VaultConfig { s: 1, r: Some(2), design: None, seed: 0, memory_bytes_max: 1 << 20, flash_copies };
        for link in (0..21).map(|node| network.attach(NodeId(node))) {
            let vault = Vault::open(config, link.clone(), MemoryDisk::new(0).mount(), Cpu::simulated());
            boxes.push((vault.await.unwrap(), link));
        }
        sleep(Duration::from_secs(10)).await;
        for node in (1..=owing).filter(|_| are_silent) {
            network.intercept(NodeId(node), |_, _| Arc::new(|_, _| Box::pin(std::future::pending())));
        }
        // As after a load that has failed.
        let _staged = boxes[1].0.hold_puts().resting();
        let mut holds = Some(Vec::from_iter(boxes.iter().map(|it| it.0.hold_puts())));
        let (window, mut arrivals) = (Window::EARLIEST, Arrivals::default());
        for now in (0..LIMIT_MS).step_by(100) {
            holds.take_if(|_| now >= storing_ms);
            let (schedule, owing) = (String::new(), (1..=owing).map(|node| (NodeId(node), 0)).collect());
            let awaited = Awaited { schedule, window, close_unix_ms: 0, grace_end_unix_ms: 3_000, boxes: owing };
            arrivals.note(&[awaited], &boxes[0].1, 1, now);
            if now >= 3_000 && !arrivals.is_flowing("", window, |_| true) {
                return now;
            }
            sleep(Duration::from_millis(100)).await;
        }
        LIMIT_MS
    }

    #[tokio::test(start_paused = true)]
    async fn a_box_that_is_up_is_given_up_only_on_its_own_word() {
        for owing in [1, 20] {
            for (storing_ms, waits) in [(0, 3_000..3_200), (5_000, 5_000..5_500), (20_000, 20_000..20_500)] {
                let waited_ms = wait_ms_for_boxes(owing, storing_ms, false).await;
                assert!(waits.contains(&waited_ms), "{owing} boxes for {storing_ms} ms: {waited_ms}");
            }
            assert_eq!(wait_ms_for_boxes(owing, 0, true).await, LIMIT_MS, "{owing} silent boxes");
        }
    }

    #[test]
    fn only_files_that_are_on_their_way_prolong_the_grace() {
        let paced = |count: i64, interval_ms: i64| Vec::from_iter((1..=count).map(|index| (0, index * interval_ms)));
        assert_eq!(wait_ms(&paced(25, 600)), 15_000, "a thin link");
        assert_eq!(wait_ms(&[(0, 9_000); 25]), 9_000, "one on which all files come together");
        assert_eq!(wait_ms(&[paced(25, 60), vec![(0, 50_000); 2]].concat()), 3_000, "two boxes are stuck");
        let spread = Vec::from_iter((0..50).map(|index| (index * 500, index * 500 + 700)));
        assert!(wait_ms(&spread) < 4_000, "the collectors' timers are spread out");
    }
}
