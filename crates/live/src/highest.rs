//! A stored format: the highest counts of a schedule's keys that lie in none of the results which are kept as peaks.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use xorcast_catalog::{Coverage, Job};
use xorcast_model::{Digest, Window, cbor};

use crate::Tally;
use crate::keyed::Keyed;
use crate::shares::KEYS_MAX;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Highest {
    /// Those of the key and of the count.
    #[n(0)]
    columns: (String, String),
    #[n(1)]
    counts: Keyed<(u64, Origin)>,
}

/// The result that had a count.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Origin {
    #[n(0)]
    pub window: Window,
    /// These two are the starts of digests.
    #[n(1)]
    pub sql: u64,
    #[n(2)]
    pub lookups: u64,
}

impl Origin {
    pub fn of(job: &Job) -> Self {
        let short = |bytes: &[u8]| u64::from_le_bytes(*Digest::of(bytes).0.first_chunk().expect("a digest is longer"));
        Self {
            window: job.windows.last().copied().unwrap_or(job.span().start),
            sql: short(&cbor::encode(&(&job.sql, job.format))),
            lookups: short(&cbor::encode(&job.pin.versions)),
        }
    }

    pub fn has_query_of(self, other: Self, span_lookups: bool) -> bool {
        self.sql == other.sql && (span_lookups || self.lookups == other.lookups)
    }
}

impl Highest {
    pub fn new(coverage: &Coverage) -> Self {
        Self { columns: (coverage.key.clone(), coverage.count.clone()), counts: BTreeMap::<&str, _>::new().into() }
    }

    pub fn is_for(&self, coverage: &Coverage) -> bool {
        (&self.columns.0, &self.columns.1) == (&coverage.key, &coverage.count)
    }

    /// Says whether they have all found room.
    pub fn add<'a>(&mut self, counts: impl Iterator<Item = (&'a str, u64)>, origin: Origin) -> bool {
        let mut all = BTreeMap::from_iter(self.counts.iter());
        for (key, count) in counts {
            let most = all.entry(key).or_insert((count, origin));
            if count > most.0 {
                *most = (count, origin);
            }
        }
        let has_room = all.len() <= KEYS_MAX;
        if has_room {
            self.counts = all.into();
        }
        has_room
    }

    /// Drops the counts of a window that its present result does not bear out. Says whether there were any.
    pub fn correct(&mut self, window: Window, present: &Tally) -> bool {
        let is_wrong =
            |&(key, (count, origin)): &(&str, (u64, Origin))| origin.window == window && present.get(key) < Some(count);
        let has_wrong = self.counts.iter().any(|it| is_wrong(&it));
        if has_wrong {
            self.counts = BTreeMap::from_iter(self.counts.iter().filter(|it| !is_wrong(it))).into();
        }
        has_wrong
    }

    /// The counts whose results are alike, and the others.
    pub fn split(&self, is_alike: impl Fn(Origin) -> bool) -> [Tally; 2] {
        [true, false].map(|wanted| {
            let own = self.counts.iter().filter(|(_, (_, origin))| is_alike(*origin) == wanted);
            BTreeMap::from_iter(own.map(|(key, (count, _))| (key, count))).into()
        })
    }
}
