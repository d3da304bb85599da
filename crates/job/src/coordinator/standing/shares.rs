//! Who owns which tokens, their results, and exactly which input those reflect. It knows nothing of time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xorcast_model::engine::{Slots, TokenRange};
use xorcast_model::{Digest, NodeId, wire};

use crate::coordinator::buckets::is_exact_cover;
use crate::protocol::*;

/// Of all that the coordinator keeps itself. One box finishes a job only if its results are about half of this.
const RESULT_BYTES_MAX: usize = 16 << 20;
/// A share with fewer bytes of rows is reduced in about a hundredth of a second.
const HEAVY_BYTES_MIN: u64 = 256 << 10;

/// Some tokens, whose rows one box keeps.
#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    pub ranges: Vec<TokenRange>,
    pub owner: NodeId,
    /// The owner's tasks that have left its rows, and the oldest generation among them.
    pub tasks: Vec<WaveId>,
    pub generation: u32,
    /// Of its rows.
    pub bytes: u64,
    /// `None` if any slot's are not known.
    pub results: Option<ShareResults>,
    /// Those whose results must be made again, though no new file touches them. Only a borrower has any.
    pub stale_slots: Slots,
    are_results_large: bool,
}

impl Share {
    pub fn of(Founded { owner, id, ranges, bytes, output, .. }: Founded, generation: u32) -> Self {
        let mut share = Self {
            ranges,
            owner,
            tasks: vec![id],
            generation,
            bytes,
            results: None,
            stale_slots: 0,
            are_results_large: false,
        };
        share.take_output(output);
        share
    }

    /// Gives an output that is not kept here, and the number of slots that were reduced.
    pub fn update(
        &mut self,
        owner: NodeId,
        id: WaveId,
        generation: u32,
        updated: Updated,
    ) -> (Option<TaskOutput>, u64) {
        (self.owner, self.tasks, self.generation, self.stale_slots) = (owner, vec![id], generation, 0);
        self.bytes += updated.traffic.new_bytes();
        self.take_output(updated.output)
    }

    /// A share without results is always asked for all of its slots.
    fn take_output(&mut self, output: ShareOutput) -> (Option<TaskOutput>, u64) {
        let mut results = self.results.take().unwrap_or_default();
        match output {
            ShareOutput::BySlot(slots) => {
                assert!(results.bundled.is_empty(), "only its cell can replace slots of a bundle");
                let reduced = replace_slots(&mut results.loose, slots);
                self.results = Some(results);
                return (None, reduced.into());
            }
            ShareOutput::Bundled { place, reduced } => {
                self.results = Some(ShareResults { bundled: vec![place], loose: SlotResults::new() });
                return (None, reduced.into());
            }
            ShareOutput::Whole(output) => return (Some(*output), 1),
            ShareOutput::TooLarge => self.are_results_large = true,
            ShareOutput::Unknown => {}
        }
        (None, 0)
    }

    /// The results of all its slots, if they are here.
    pub fn output(&self) -> Option<TaskOutput> {
        let results = self.results.as_ref().filter(|it| it.bundled.is_empty())?;
        Some(TaskOutput::Inline(results.loose.values().flatten().cloned().collect()))
    }

    pub fn has_results_here(&self) -> bool {
        self.results.is_some() && self.bundled().is_empty()
    }

    pub fn result_count(&self) -> u64 {
        let count =
            |it: &ShareResults| it.bundled.iter().map(|it| u64::from(it.slots)).fold(it.loose.len() as u64, u64::max);
        self.results.as_ref().map_or(0, count)
    }

    fn bundled(&self) -> &[Bundled] {
        self.results.as_ref().map_or(&[], |it| &it.bundled)
    }

    fn join(&mut self, other: Self) {
        self.ranges.extend(other.ranges);
        TokenRange::tidy(&mut self.ranges);
        self.tasks.extend(other.tasks);
        (self.generation, self.bytes) = (self.generation.min(other.generation), self.bytes + other.bytes);
        self.results = self.results.take().zip(other.results).map(|(mut results, more)| {
            more.loose.into_iter().for_each(|(slot, chunks)| results.loose.entry(slot).or_default().extend(chunks));
            results.bundled.extend(more.bundled);
            results
        });
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shares {
    shares: Vec<Share>,
    /// The layers in which each object of the history came. An object is known by its content, since repair may move it.
    history: BTreeMap<(u16, Digest), Vec<u32>>,
    /// For each layer, the slots outside which it has no rows.
    pub layer_slots: Vec<Slots>,
    /// Rounds then only shuffle, and the job reduces everything.
    pub are_results_large: bool,
}

impl Shares {
    pub fn all(&self) -> &[Share] {
        &self.shares
    }

    pub fn take(&mut self) -> Vec<Share> {
        std::mem::take(&mut self.shares)
    }

    pub fn add(&mut self, share: Share) {
        self.are_results_large |= share.are_results_large;
        self.shares.push(share);
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Share) -> bool) {
        self.shares.retain(is_kept);
    }

    /// A job must then reduce every share whole.
    pub fn forget_results(&mut self) {
        self.are_results_large = true;
        self.shares.iter_mut().for_each(|share| share.results = None);
    }

    /// For a borrower. All slots are stale in a share that is not among these results. Those that are put off stay so unnoticed.
    pub fn replace_results(
        &mut self,
        mut results: BTreeMap<Vec<TokenRange>, SlotResults>,
        stale: Slots,
        put_off: Slots,
    ) {
        self.are_results_large = false;
        for share in &mut self.shares {
            let (loose, stale) =
                results.remove(&share.ranges).map_or((SlotResults::new(), Slots::MAX), |it| (it, stale));
            share.results = Some(ShareResults { bundled: Vec::new(), loose });
            (share.stale_slots, share.are_results_large) = (stale & !put_off, false);
        }
    }

    pub fn are_heavy(&self) -> bool {
        self.shares.iter().any(|share| share.bytes >= HEAVY_BYTES_MIN)
    }

    /// Of the objects in so many first layers.
    pub fn digest_of_layers(&self, count: usize) -> Digest {
        let times = |layers: &Vec<u32>| layers.iter().filter(|&&layer| (layer as usize) < count).count();
        let objects = self.history.iter().map(|(object, layers)| (object, times(layers)));
        Digest::of(&wire::encode(&Vec::from_iter(objects.filter(|&(_, times)| times > 0))))
    }

    /// Then each increment leaves all results in their cells.
    pub fn are_bundled(&self) -> bool {
        self.shares.iter().any(|share| !share.bundled().is_empty())
    }

    /// Of those that are known, wherever they are.
    pub fn result_bytes(&self) -> u64 {
        self.loose_bytes() as u64
            + self.shares.iter().flat_map(Share::bundled).map(|it| u64::from(it.bytes)).sum::<u64>()
    }

    fn loose_bytes(&self) -> usize {
        self.shares.iter().flat_map(|share| &share.results).map(|it| bytes_of_slots(&it.loose)).sum()
    }

    /// For a checkpoint. The next increment reduces all slots of the shares that had them.
    pub fn drop_loose_results(&mut self, bytes_max: usize) {
        if self.loose_bytes() > bytes_max {
            self.shares.iter_mut().for_each(|share| _ = share.results.take_if(|it| !it.loose.is_empty()));
        }
    }

    pub fn is_whole(&self) -> bool {
        is_exact_cover(self.shares.iter().flat_map(|share| &share.ranges).copied().collect())
    }

    /// Ends a round. Each box is left with one share, since a wave has one task for it.
    pub fn settle(&mut self) {
        assert!(self.is_whole(), "a round's shares must cover every token exactly once");
        self.shares.sort_by_key(|share| share.owner);
        self.shares.dedup_by(|next, share| (next.owner == share.owner).then(|| share.join(next.clone())).is_some());
        if self.are_results_large || self.loose_bytes() > RESULT_BYTES_MAX {
            self.forget_results();
        }
    }

    /// Parts an input into the history and the rest, each in order of layer. `None` if some of the history is not in it.
    pub fn split(&self, input: &Manifest) -> Option<(Manifest, Manifest)> {
        let (mut unmatched, layers) = (self.history.clone(), self.layer_slots.len() as u32);
        let with_layer = |entry: &Entry| {
            let layer = unmatched.get_mut(&(entry.input, entry.object.digest)).and_then(Vec::pop);
            Entry { layer: layer.unwrap_or(layers), ..entry.clone() }
        };
        let mut history: Manifest = input.iter().map(with_layer).collect();
        history.sort_by_key(|entry| (entry.layer, entry.input, entry.object.digest));
        let new = history.split_off(history.partition_point(|entry| entry.layer < layers));
        unmatched.values().all(Vec::is_empty).then_some((history, new))
    }

    /// Every share now reflects these too. The shares that took them in found rows only in the `touched` slots.
    pub fn cover(&mut self, new: &Manifest, touched: Slots) {
        let layer = self.layer_slots.len() as u32;
        new.iter().for_each(|entry| self.history.entry((entry.input, entry.object.digest)).or_default().push(layer));
        self.layer_slots.push(if self.is_whole() { touched } else { Slots::MAX });
    }
}
