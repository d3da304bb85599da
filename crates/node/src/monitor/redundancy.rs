//! Whether what is stored would still survive s more faults, by the packs that boxes confirm.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_catalog::Owner;
use xorcast_model::Grid;

const NAMES_MAX: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Redundancy {
    pub objects: u64,
    /// Short of copies. A copy counts only if its box confirms it.
    pub exposed: u64,
    /// How many more faults every object survives, up to s. Negative if one cannot be read now.
    pub margin: i32,
    /// Exposed objects that cannot be read until silent boxes come back, and the first files and jobs that have one.
    pub unreadable: u64,
    pub unreadable_names: Vec<String>,
    /// The same for those that cannot be read even then.
    pub lost: u64,
    pub lost_names: Vec<String>,
    /// The objects that should outlast the loss of any one segment, and would not now, by what they are part of.
    #[serde(default)]
    pub unspread: BTreeMap<String, u64>,
    /// Boxes that did not answer, so that their copies do not count.
    pub silent_boxes: Vec<String>,
    /// Voters that are silent or gone, and whose place no other box has taken yet.
    pub voters_away: u64,
    /// The grid that all this is about, by the boxes' numbers. A leader may not have heard of the newest roster yet.
    pub box_numbers: Vec<u16>,
}

impl Redundancy {
    pub fn is_about(&self, grid: &Grid) -> bool {
        grid.nodes().map(|node| node.0).eq(self.box_numbers.iter().copied())
    }

    /// For one listing of an exposed object. Several windows or outputs may share the object.
    pub(crate) fn note_exposed(&mut self, owner: &Owner, margin: i32, is_lost: bool, grid: &Grid) -> Harm {
        self.margin = self.margin.min(margin);
        let (harm, names) = match margin {
            0.. => return Harm::Short,
            _ if is_lost => (Harm::Lost, &mut self.lost_names),
            _ => (Harm::Unreadable, &mut self.unreadable_names),
        };
        if names.len() < NAMES_MAX {
            names.push(name(owner, grid));
            names.dedup();
        }
        harm
    }

    pub(crate) fn note_unspread(&mut self, owner: &Owner) {
        let whole = match owner {
            Owner::File { table, .. } | Owner::Lookup { table, .. } => format!("table {table}"),
            Owner::Output { .. } | Owner::Volume { .. } | Owner::Counts { .. } => "results".to_owned(),
            Owner::Manifest { .. } => "the catalog".to_owned(),
        };
        *self.unspread.entry(whole).or_default() += 1;
    }

    /// What a segment's steward has found.
    pub(crate) fn add_harm(&mut self, other: Self) {
        self.margin = self.margin.min(other.margin);
        self.exposed += other.exposed;
        self.unreadable += other.unreadable;
        self.lost += other.lost;
        other.unspread.into_iter().for_each(|(whole, count)| *self.unspread.entry(whole).or_default() += count);
        for (own, more) in
            [(&mut self.unreadable_names, other.unreadable_names), (&mut self.lost_names, other.lost_names)]
        {
            own.extend(more);
            own.truncate(NAMES_MAX);
        }
    }

    /// Once for each exposed object.
    pub(crate) fn count(&mut self, harm: Harm) {
        self.exposed += 1;
        self.unreadable += u64::from(harm == Harm::Unreadable);
        self.lost += u64::from(harm == Harm::Lost);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Harm {
    Short,
    Unreadable,
    Lost,
}

fn name(owner: &Owner, grid: &Grid) -> String {
    match owner {
        Owner::File { table, window, node, name, .. } => {
            format!("file {name:?} of table {table}, window {window}, from {}", grid.name(*node))
        }
        Owner::Lookup { table, version } => format!("version {version} of lookup table {table}"),
        Owner::Manifest { name, .. } => name.clone(),
        Owner::Output { job } => format!("the output of job {job:?}"),
        Owner::Volume { id } => format!("volume {id} of old results"),
        Owner::Counts { schedule } => format!("the highest counts of schedule {schedule:?}"),
    }
}
