//! The cluster version says which commands, messages, records and rules are in use. It is part of the log's state, and
//! rises at an entry, so every voter changes at the same place. Until then a new release acts as the one before it.
//!
//! A query engine cannot do that. So the boxes also keep track of which one each runs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;

use minicbor::{Decode, Encode};
use xorcast_model::engine::STAGE_SEMANTICS;
use xorcast_model::{Digest, Grid, NodeId, cbor};
use xorcast_net::{Class, Kind};

/// A log has 0 until its first upgrade. Those of 0.5.0 and earlier have had none.
pub type ClusterVersion = u32;

/// Those under which this program can serve. A release that raises the last keeps the one before it.
pub const CLUSTER_VERSIONS: RangeInclusive<ClusterVersion> = 1..=4;

/// What a box runs.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Release {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub cluster_versions: RangeInclusive<ClusterVersion>,
    /// Boxes that differ in it, or in their time-zone rules, take no part in each other's jobs.
    #[n(2)]
    pub engine: u32,
    #[n(3)]
    pub zone_rules: Option<String>,
}

impl Release {
    pub fn own() -> Self {
        let name = env!("CARGO_PKG_VERSION").into();
        Self { name, cluster_versions: CLUSTER_VERSIONS, engine: STAGE_SEMANTICS, zone_rules: None }
    }

    /// Equal for boxes that can share a job.
    pub fn engine_kind(&self) -> Kind {
        let digest = Digest::of(&cbor::encode(&(self.engine, &self.zone_rules)));
        Kind::from_be_bytes(*digest.0.first_chunk().expect("a digest has 16 bytes"))
    }

    /// Why it cannot serve under the version that `what` has, if it cannot.
    pub fn misfit(&self, version: ClusterVersion, what: &str) -> Option<String> {
        let (name, first, last) = (&self.name, *self.cluster_versions.start(), *self.cluster_versions.end());
        let has = format!("{what} has cluster version {version}, and release {name}");
        if version > last {
            Some(format!("this program is too old: {has} knows only up to {last}. Install the grid's release"))
        } else if version < first {
            Some(format!(
                "this program is too new: {has} needs {first} or more. Take one release at a time, and finalize each"
            ))
        } else {
            None
        }
    }
}

/// What a box says of the cluster version.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Versions {
    /// 0 if it has never heard a leader.
    #[n(0)]
    pub stored: ClusterVersion,
    #[n(1)]
    pub last_known: ClusterVersion,
}

/// Where an empty log starts among these boxes. A recovery finalizes no upgrade, and a founding shuts no box out.
pub fn of_empty_log(boxes: &[Option<Versions>]) -> ClusterVersion {
    let stored = boxes.iter().flatten().map(|it| it.stored).max().filter(|&it| it > 0);
    stored.or_else(|| boxes.iter().map(|it| it.map_or(1, |it| it.last_known)).min()).unwrap_or(1)
}

pub fn check_is_known(version: ClusterVersion) -> io::Result<()> {
    let misfit = Release::own().misfit(version, "the log").filter(|_| version > *CLUSTER_VERSIONS.end());
    misfit.map_or(Ok(()), |message| Err(io::Error::new(io::ErrorKind::InvalidData, message)))
}

/// Which engine each box runs, as far as it has said so. It is a few bytes unless an upgrade is under way.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Engines {
    #[n(0)]
    usual: Kind,
    #[n(1)]
    others: BTreeMap<Kind, BTreeSet<NodeId>>,
}

impl Engines {
    pub fn all(usual: Kind) -> Self {
        Self { usual, others: BTreeMap::new() }
    }

    pub fn of(&self, node: NodeId) -> Kind {
        self.others.iter().find(|(_, boxes)| boxes.contains(&node)).map_or(self.usual, |(kind, _)| *kind)
    }

    /// Whether that is news.
    pub fn set(&mut self, grid: &Grid, node: NodeId, kind: Kind) -> bool {
        if self.of(node) == kind {
            return false;
        }
        let mut others = BTreeMap::<_, BTreeSet<_>>::new();
        grid.nodes()
            .for_each(|it| _ = others.entry(if it == node { kind } else { self.of(it) }).or_default().insert(it));
        let usual = others.iter().max_by_key(|(_, boxes)| boxes.len()).map_or(kind, |(kind, _)| *kind);
        others.remove(&usual);
        *self = Self { usual, others };
        true
    }

    /// Those of `boxes` that have an engine which clearly more of them run than `own`. The margin keeps one restart from
    /// tipping it to and fro.
    pub fn commoner_than(&self, own: Kind, boxes: &[NodeId]) -> Vec<NodeId> {
        let with = |kind| Vec::from_iter(boxes.iter().copied().filter(|&node| self.of(node) == kind));
        let most = self.others.keys().copied().chain([self.usual]).map(with).max_by_key(Vec::len);
        most.filter(|most| 4 * most.len() > 5 * with(own).len()).unwrap_or_default()
    }
}

#[test]
fn only_the_boxes_of_the_rarer_engine_are_listed_and_the_lead_moves_past_five_to_four() {
    let (grid, mut engines) = (Grid::uniform(2, 9), Engines::all(7));
    let boxes = Vec::from_iter(grid.nodes());
    for (done, &node) in (1..).zip(&boxes) {
        assert!(engines.set(&grid, node, 8) && !engines.set(&grid, node, 8));
        assert_eq!(boxes.iter().filter(|&&it| engines.of(it) == 8).count(), done);
        assert_eq!(engines.others.values().flatten().count(), done.min(18 - done));
        assert_eq!(engines.commoner_than(7, &boxes), if done > 10 { &boxes[..done] } else { &[] });
        assert_eq!(engines.commoner_than(8, &boxes), if done < 8 { &boxes[done..] } else { &[] });
    }
    assert_eq!(engines, Engines::all(8));
}

/// 0.7.0 drops the frames of [`Class::Consensus`], and its calls have no urgency.
pub fn has_newer_links(version: ClusterVersion) -> bool {
    version >= 3
}

pub fn class_of_consensus(version: ClusterVersion) -> Class {
    if has_newer_links(version) { Class::Consensus } else { Class::Control }
}
