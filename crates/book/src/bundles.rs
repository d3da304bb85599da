//! Where the results are that a job or a query reads.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_input::Position;
use xorcast_model::engine::OutputFormat;
use xorcast_model::{Object, Output, Window};

use crate::{Job, State, schedule_behind};

/// A result's window and revision.
pub type Edition = (Window, u32);

/// Results that are stored together.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Bundle {
    #[n(0)]
    pub store: Store,
    /// By window.
    #[n(1)]
    pub results: Vec<Bundled>,
    /// Of all the outputs that it has, or about that.
    #[n(2)]
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Store {
    #[n(0)]
    Loose(#[n(0)] Output, #[n(1)] OutputFormat),
    #[n(1)]
    Volume(#[n(0)] Vec<Object>),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Bundled {
    #[n(0)]
    pub window: Window,
    #[n(1)]
    pub revision: u32,
    /// Its number in a volume.
    #[n(2)]
    pub member: u32,
    /// As of the reader's pin.
    #[n(3)]
    pub is_provisional: bool,
    /// See [`xorcast_model::engine::ResultFile::dropped_columns`].
    #[n(4)]
    pub dropped_columns: Vec<usize>,
}

impl Bundle {
    pub fn all_of(bundles: &[Self]) -> BTreeSet<Edition> {
        bundles.iter().flat_map(|it| &it.results).map(|it| (it.window, it.revision)).collect()
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        let (parts, objects) = match &self.store {
            Store::Loose(output, _) => (&output.parts[..], &[][..]),
            Store::Volume(objects) => (&[][..], &objects[..]),
        };
        parts.iter().map(|part| &part.object).chain(objects)
    }
}

impl State {
    /// Of some results in a table, newest first.
    pub fn job_ids(&self, table: &str, results: &BTreeSet<Edition>) -> Vec<String> {
        let position =
            |&(window, revision): &(Window, u32)| self.slot(schedule_behind(table)?, window)?.position_of(revision);
        results.iter().rev().filter_map(position).map(|it| self.jobs.at(it).id.clone()).collect()
    }

    /// `None` if one of them has expired, or went in a forced recovery.
    pub fn bundles(&self, schedule: &str, results: impl Iterator<Item = Bundled>) -> Option<Vec<Bundle>> {
        let (mut bundles, mut by_volume) = (Vec::new(), BTreeMap::<Position, Vec<Bundled>>::new());
        for result in results {
            let slot = self.slot(schedule, result.window)?;
            if let Some(volume) = slot.volume_of(result.revision) {
                by_volume.entry(volume).or_default().push(result);
                continue;
            }
            let job = self.jobs.at(slot.position_of(result.revision)?);
            let output = job.committed().filter(|it| it.moved.is_none())?.output.clone();
            let (store, bytes) = (Store::Loose(output, job.format), job.output_bytes()?);
            bundles.push(Bundle { store, results: vec![result], bytes });
        }
        for (id, mut results) in by_volume {
            let volume = self.volumes.get(&id)?;
            let members = BTreeMap::from_iter(volume.members.iter().copied().zip(0..));
            for result in &mut results {
                result.member = *members.get(&(result.window, result.revision))?;
            }
            results.sort_by_key(|it| it.window);
            bundles.push(Bundle { store: Store::Volume(volume.objects.clone()), results, bytes: volume.weight });
        }
        Some(bundles)
    }

    /// Those that a job has pinned of one table.
    pub(crate) fn pinned_bundles(&self, reader: &Job, table: &str) -> Option<Vec<Bundle>> {
        let (source, pinned) = (schedule_behind(table)?, reader.pin.results.get(table)?);
        let (gaps, dropped) =
            (reader.pin.gaps.results.get(table), self.dropped_columns(reader, source, &pinned.columns));
        let earlier =
            reader.slot().filter(|_| !dropped.is_empty()).and_then(|(name, window)| self.result(name, window));
        let read_earlier = earlier.as_ref().and_then(|job| job.pin.results.get(table)).map_or(&[][..], |it| &it.read);
        let result = |&(window, revision): &(Window, u32)| {
            let sql_of = |revision| Some(self.jobs.at(self.slot(source, window)?.position_of(revision)?).sql.clone());
            // The same SQL gives the same columns as the reader's window got the last time.
            let was_read =
                read_earlier.iter().any(|&(it, earlier)| it == window && sql_of(earlier) == sql_of(revision));
            Bundled {
                window,
                revision,
                member: 0,
                is_provisional: gaps.is_some_and(|it| it.provisional.contains(&window))
                    || self.was_provisional(source, window, revision),
                dropped_columns: if was_read { Vec::new() } else { dropped.clone() },
            }
        };
        let are_kept = pinned.read.iter().all(|&(window, _)| !self.has_expired(source, window));
        self.bundles(source, pinned.read.iter().map(result)).filter(|_| are_kept)
    }

    fn was_provisional(&self, schedule: &str, window: Window, revision: u32) -> bool {
        self.slot(schedule, window).is_some_and(|slot| {
            match slot.result.as_ref().filter(|it| it.revision == revision) {
                Some(result) => result.is_provisional,
                None => slot.position_of(revision).is_some_and(|it| self.jobs.at(it).is_provisional()),
            }
        })
    }

    /// A schedule keeps only the columns on which its readers are planned now, and a window may keep an earlier query.
    fn dropped_columns(&self, reader: &Job, source: &str, columns: &[String]) -> Vec<usize> {
        let is_kept = |index: &usize| self.readers(source).any(|(_, kept)| kept.contains(&columns[*index]));
        (0..columns.len()).filter(|index| reader.is_running() && reader.schedule.is_some() && !is_kept(index)).collect()
    }
}
