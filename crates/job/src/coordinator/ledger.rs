//! Which task owes each bucket, and which results count. It takes every bucket from exactly one task.
//!
//! It knows nothing of time or health, and stays right whichever tasks the caller fails or hedges.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_model::engine::{Token, TokenRange};
use xorcast_model::{Blob, NodeId};

use super::buckets::{Bucket, is_exact_cover};
use super::deal::Waiting;
use crate::protocol::{Held, StoredParts};

/// A task's output, as the coordinator keeps it.
pub enum Kept {
    Inline {
        chunks: Vec<Blob>,
        weight: u64,
        conflicting_rows: u64,
    },
    Stored(StoredParts),
    Held(Held),
    /// The job's whole output, which has been written from the stage's results.
    Output(StoredParts),
    /// The stage was not asked for these tokens.
    Elsewhere,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskId {
    pub wave: u32,
    pub node: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Owner {
    Pool,
    Task(TaskId),
    Done,
}

struct Entry {
    bucket: Bucket,
    owner: Owner,
    /// The last task from which it was offered to others.
    taken_from: Option<TaskId>,
    hedges: u32,
    failures: u32,
}

struct Task {
    buckets: Vec<u32>,
    bytes: u64,
    /// Its buckets have been offered to others. It may still win.
    is_hedged: bool,
}

/// A task that is running.
#[derive(Clone, Copy)]
pub struct Running {
    pub id: TaskId,
    pub cell: u16,
    pub bytes: u64,
    pub is_hedged: bool,
}

/// A result that only its reducer has.
pub struct Part {
    pub ranges: Vec<TokenRange>,
    pub held: Held,
}

pub struct Ledger {
    entries: Vec<Entry>,
    pools: Vec<BTreeSet<u32>>,
    tasks: BTreeMap<TaskId, Task>,
    buckets_left: usize,
    results: Vec<(Vec<TokenRange>, Kept)>,
}

/// Whether a result no longer depends on the box that made it.
fn is_settled(kept: &Kept) -> bool {
    matches!(kept, Kept::Inline { .. } | Kept::Stored(_))
}

impl Ledger {
    pub fn new(cells: usize, buckets: Vec<Bucket>, results: Vec<(Vec<TokenRange>, Kept)>) -> Self {
        let mut pools = vec![BTreeSet::new(); cells];
        for (number, bucket) in (0..).zip(&buckets) {
            pools[usize::from(bucket.cell)].insert(number);
        }
        let entries: Vec<_> = buckets
            .into_iter()
            .map(|bucket| Entry { bucket, owner: Owner::Pool, taken_from: None, hedges: 0, failures: 0 })
            .collect();
        Self { buckets_left: entries.len(), entries, pools, tasks: BTreeMap::new(), results }
    }

    pub fn is_complete(&self) -> bool {
        self.buckets_left == 0
    }

    /// In token order.
    pub fn into_results(mut self) -> Vec<Kept> {
        let covered = self.results.iter().flat_map(|(ranges, _)| ranges).copied().collect();
        assert!(is_exact_cover(covered), "a stage's results must cover every token exactly once");
        self.results.sort_by_key(|(ranges, _)| ranges[0]);
        self.results.into_iter().map(|(_, kept)| kept).filter(|kept| !matches!(kept, Kept::Elsewhere)).collect()
    }

    /// The first token of each settled result, in order.
    pub fn settled_tokens(&self) -> Vec<Token> {
        self.results.iter().filter(|(_, kept)| is_settled(kept)).map(|(ranges, _)| ranges[0].first).sorted().collect()
    }

    pub fn into_settled(self) -> Vec<(Vec<TokenRange>, Kept)> {
        self.results.into_iter().filter(|(_, kept)| is_settled(kept)).collect()
    }

    /// Takes out the results that are not stored yet. Each must come back, by `add_stored` or `reopen`.
    pub fn take_held(&mut self) -> Vec<Part> {
        let mut parts = Vec::new();
        for (ranges, kept) in std::mem::take(&mut self.results) {
            match kept {
                Kept::Held(held) => parts.push(Part { ranges, held }),
                kept => self.results.push((ranges, kept)),
            }
        }
        parts
    }

    pub fn add_stored(&mut self, part: Part, stored: StoredParts) {
        self.results.push((part.ranges, Kept::Stored(stored)));
    }

    /// The result was lost, and its tokens wait in `cell` to be reduced again.
    pub fn reopen(&mut self, part: Part, cell: u16) {
        for &range in &part.ranges {
            let bucket = Bucket::new(range, part.held.task_bytes / part.ranges.len() as u64, cell);
            self.pools[usize::from(cell)].insert(self.entries.len() as u32);
            self.entries.push(Entry { bucket, owner: Owner::Pool, taken_from: None, hedges: 0, failures: 0 });
            self.buckets_left += 1;
        }
    }

    pub fn has_waiting(&self, cell: u16) -> bool {
        !self.pools[usize::from(cell)].is_empty()
    }

    /// Largest first.
    pub fn waiting(&self, cell: u16) -> Vec<Waiting> {
        let describe = |&number: &u32| {
            let Entry { bucket, taken_from, .. } = self.entries[number as usize];
            let rival = taken_from.filter(|task| self.tasks.contains_key(task));
            Waiting { number, first: bucket.place(), bytes: bucket.bytes, rival }
        };
        let mut waiting: Vec<_> = self.pools[usize::from(cell)].iter().map(describe).collect();
        waiting.sort_by_key(|bucket| Reverse(bucket.bytes));
        waiting
    }

    /// Spreads what waits in a cell over others.
    pub fn rehome(&mut self, cell: u16, others: &[u16]) {
        for (number, &other) in
            std::mem::take(&mut self.pools[usize::from(cell)]).into_iter().zip(others.iter().cycle())
        {
            self.entries[number as usize].bucket.cell = other;
            self.pools[usize::from(other)].insert(number);
        }
    }

    /// Gives waiting buckets to a task, and returns its ranges and bytes.
    pub fn start(&mut self, id: TaskId, buckets: Vec<u32>) -> (Vec<TokenRange>, u64) {
        for &number in &buckets {
            let entry = &mut self.entries[number as usize];
            assert!(self.pools[usize::from(entry.bucket.cell)].remove(&number));
            entry.owner = Owner::Task(id);
        }
        let (ranges, bytes) =
            (self.ranges(&buckets), buckets.iter().map(|&n| self.entries[n as usize].bucket.bytes).sum());
        self.tasks.insert(id, Task { buckets, bytes, is_hedged: false });
        (ranges, bytes)
    }

    pub fn running(&self) -> impl Iterator<Item = Running> + '_ {
        self.tasks.iter().map(|(&id, task)| Running {
            id,
            cell: self.entries[task.buckets[0] as usize].bucket.cell,
            bytes: task.bytes,
            is_hedged: task.is_hedged,
        })
    }

    pub fn running_count(&self) -> usize {
        self.tasks.len()
    }

    /// The most times that any of a running task's buckets has been hedged.
    pub fn hedges(&self, id: TaskId) -> u32 {
        self.tasks[&id].buckets.iter().map(|&number| self.entries[number as usize].hedges).max().unwrap_or(0)
    }

    /// The task will give no result. Returns the most blame that any of its buckets has now gathered.
    pub fn fail(&mut self, id: TaskId, blame: u32) -> u32 {
        let Some(task) = self.tasks.remove(&id) else { return 0 };
        self.give_back(id, &task.buckets);
        task.buckets.iter().for_each(|&number| self.entries[number as usize].failures += blame);
        task.buckets.iter().map(|&number| self.entries[number as usize].failures).max().unwrap_or(0)
    }

    /// Offers the buckets of all of a box's tasks to others, and returns how many tasks that was.
    pub fn hedge(&mut self, node: NodeId) -> usize {
        let mut hedged = Vec::new();
        for (&id, task) in self.tasks.iter_mut().filter(|(id, task)| id.node == node && !task.is_hedged) {
            task.is_hedged = true;
            hedged.push((id, task.buckets.clone()));
        }
        for (id, buckets) in &hedged {
            for &number in buckets {
                let entry = &mut self.entries[number as usize];
                (entry.hedges, entry.taken_from) = (entry.hedges + 1, Some(*id));
            }
            self.give_back(*id, buckets);
        }
        hedged.len()
    }

    /// Counts a task's result unless a rival has won, or would lose other work by it. Returns the tasks that are no
    /// longer needed, or `None` if the result does not count.
    pub fn finish(&mut self, id: TaskId, ranges: Vec<TokenRange>, kept: Kept) -> Option<Vec<TaskId>> {
        let task = self.tasks.get(&id)?;
        assert_eq!(ranges, self.ranges(&task.buckets), "a result must be for its task's tokens");
        let own: BTreeSet<_> = task.buckets.iter().copied().collect();
        let is_free = |&number: &u32| match self.entries[number as usize].owner {
            Owner::Pool => true,
            Owner::Task(owner) => owner == id || self.tasks[&owner].buckets.iter().all(|bucket| own.contains(bucket)),
            Owner::Done => false,
        };
        if !task.buckets.iter().all(is_free) {
            self.fail(id, 0);
            return None;
        }
        let task = self.tasks.remove(&id).expect("found above");
        let may_share = task.buckets.iter().any(|&number| self.entries[number as usize].hedges > 0);
        for &number in &task.buckets {
            let entry = &mut self.entries[number as usize];
            self.pools[usize::from(entry.bucket.cell)].remove(&number);
            entry.owner = Owner::Done;
        }
        self.buckets_left -= task.buckets.len();
        self.results.push((ranges, kept));

        let shares = |rival: &Task| may_share && rival.buckets.iter().any(|bucket| own.contains(bucket));
        let losers: Vec<_> = self.tasks.iter().filter(|(_, rival)| shares(rival)).map(|(&loser, _)| loser).collect();
        losers.iter().for_each(|&loser| _ = self.fail(loser, 0));
        Some(losers)
    }

    fn give_back(&mut self, id: TaskId, buckets: &[u32]) {
        for &number in buckets {
            let entry = &mut self.entries[number as usize];
            if entry.owner == Owner::Task(id) {
                entry.owner = Owner::Pool;
                self.pools[usize::from(entry.bucket.cell)].insert(number);
            }
        }
    }

    fn ranges(&self, buckets: &[u32]) -> Vec<TokenRange> {
        let mut ranges: Vec<_> = buckets.iter().map(|&number| self.entries[number as usize].bucket.range).collect();
        TokenRange::tidy(&mut ranges);
        ranges
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn ledger(buckets: u32) -> Ledger {
        let last = |i| if i + 1 == buckets { u32::MAX } else { i };
        Ledger::new(
            1,
            (0..buckets)
                .map(|i| Bucket { range: TokenRange { first: i, last: last(i) }, bytes: 10, cell: 0, is_stripe: false })
                .collect(),
            vec![],
        )
    }

    fn task(wave: u32, node: u16) -> TaskId {
        TaskId { wave, node: NodeId(node) }
    }

    fn finish(ledger: &mut Ledger, id: TaskId, ranges: &[TokenRange]) -> Option<Vec<TaskId>> {
        ledger.finish(id, ranges.to_vec(), Kept::Stored(StoredParts::default()))
    }

    #[test]
    fn of_a_task_and_its_hedge_only_the_first_to_finish_counts() {
        let mut ledger = ledger(1);
        let (ranges, _) = ledger.start(task(0, 2), vec![0]);
        assert_eq!([ledger.hedge(NodeId(2)), ledger.hedge(NodeId(2))], [1, 0]);
        ledger.start(task(1, 0), vec![0]);
        assert_eq!(finish(&mut ledger, task(0, 2), &ranges), Some(vec![task(1, 0)]));
        assert_eq!(finish(&mut ledger, task(1, 0), &ranges), None);
        assert_eq!(ledger.into_results().len(), 1);
    }

    proptest! {
        #[test]
        fn any_order_of_failures_and_rivals_covers_every_token_once(steps in prop::collection::vec((0..4u8, any::<usize>()), 0..200)) {
            let (mut ledger, mut started) = (ledger(12), Vec::new());
            let finishing = (0..200).map(|i| if i % 2 == 0 { (0, 11) } else { (3, usize::MAX) });
            for (wave, (step, pick)) in (0..).zip(steps.into_iter().chain(finishing)) {
                let waiting: Vec<_> = ledger.waiting(0).iter().map(|bucket| bucket.number).take(pick % 12 + 1).collect();
                match (step, started.get(pick % started.len().max(1)).cloned()) {
                    (0, _) if !waiting.is_empty() => {
                        let id = task(wave, pick as u16 % 4);
                        started.push((id, ledger.start(id, waiting).0));
                    }
                    (1, Some((id, _))) => _ = ledger.fail(id, 1),
                    (2, Some((id, _))) => _ = ledger.hedge(id.node),
                    (3, _) if pick == usize::MAX => started.iter().for_each(|(id, ranges)| _ = finish(&mut ledger, *id, ranges)),
                    (3, Some((id, ranges))) => _ = finish(&mut ledger, id, &ranges),
                    _ => {}
                }
            }
            prop_assert!(ledger.is_complete());
            ledger.into_results();
        }
    }
}
