//! Which segment speaks for which of a stage's input.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use xorcast_model::SegmentId;
use xorcast_net::Link;

use super::led::LedStage;
use crate::batches::rendezvous;
use crate::contents::{Contents, difference, take_all};
use crate::protocol::*;

/// A stage's input, by the segment that speaks for it.
pub struct Sources(pub BTreeMap<SegmentId, Manifest>);

impl Sources {
    /// `None` if there is none, or some is on a segment that is shunned.
    ///
    /// A small segment keeps shards elsewhere, so its input is read even if it is dark. Another segment then speaks for that.
    pub fn of(link: &Link, inputs: &Manifest, shunned: &BTreeSet<SegmentId>) -> Option<Self> {
        Self::by_home(link, inputs, shunned)?.without_dark(link)
    }

    /// The same, but a segment that has only stalled speaks for itself.
    pub async fn after_stalls(link: &Link, inputs: &Manifest, shunned: &BTreeSet<SegmentId>) -> Option<Self> {
        let sources = Self::by_home(link, inputs, shunned)?;
        join_all(Vec::from_iter(sources.0.keys().filter(|&&it| link.is_dark(it)).map(|&it| link.outwait_stall(it))))
            .await;
        sources.without_dark(link)
    }

    fn by_home(link: &Link, inputs: &Manifest, shunned: &BTreeSet<SegmentId>) -> Option<Self> {
        let (grid, mut sources) = (link.grid(), BTreeMap::<_, Manifest>::new());
        for entry in inputs {
            let segment = entry.object.placement.cell.members.iter().find_map(|&node| grid.segment_of(node))?;
            sources.entry(segment).or_default().push(entry.clone());
        }
        (!sources.keys().any(|it| shunned.contains(it))).then_some(Self(sources))
    }

    fn without_dark(self, link: &Link) -> Option<Self> {
        let mut sources = self.0;
        for (dark, entries) in Vec::from_iter(sources.extract_if(.., |&it, _| link.is_dark(it))) {
            let speaker = rendezvous(dark.0.into(), sources.keys().copied(), |it| it.0.into())?;
            sources.entry(speaker).or_default().extend(entries);
        }
        (!sources.is_empty()).then_some(Self(sources))
    }

    /// Whether some segment has had no box to ask since these were sorted.
    pub fn have_gone_dark(&self, link: &Link) -> bool {
        self.0.keys().any(|&it| link.is_dark(it))
    }

    pub fn bytes_per_box_max(&self, link: &Link) -> u64 {
        let per_box = |(&segment, entries)| bytes_of(entries) / link.grid().nodes_on(segment).count().max(1) as u64;
        self.0.iter().map(per_box).max().unwrap_or(0)
    }

    /// On the segment that needs longest for its own.
    pub fn airtime_max(&self, link: &Link) -> Duration {
        self.0
            .iter()
            .map(|(&segment, entries)| link.airtime(Some(segment), bytes_of(entries)))
            .max()
            .unwrap_or_default()
    }

    /// Of each segment, the objects that it has not been told of, and how many it has been told of that are not here.
    pub fn beyond(&self, led: &LedStage) -> (Self, usize) {
        let (told, mut gone) = (led.told.lock(), 0);
        gone += told.iter().filter(|it| !self.0.contains_key(it.0)).map(|it| it.1.len()).sum::<usize>();
        let beyond = |(segment, entries): (&SegmentId, &Manifest)| {
            let (lost, new) = difference(told.get(segment).map_or(&[], |it| it), &names_of(entries));
            gone += lost.len();
            let is_new = |entry: &&Entry| new.binary_search(&entry.contents()).is_ok();
            let mut candidates = Vec::from_iter(entries.iter().filter(is_new).cloned());
            (*segment, take_all(&mut candidates, &new, Entry::contents).unwrap_or_default())
        };
        (Self(self.0.iter().map(beyond).collect()), gone)
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().map(bytes_of).sum()
    }
}

fn bytes_of(manifest: &Manifest) -> u64 {
    manifest.iter().map(|entry| entry.object.bytes).sum()
}

pub fn names_of(manifest: &Manifest) -> Vec<Contents> {
    manifest.iter().map(Entry::contents).collect()
}
