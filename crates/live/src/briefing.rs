//! What an island needs of the log. Every box keeps the newest that it has heard, on its disk too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_catalog::{File, Position, RECEIVERS, RankedSchedule, Setting, Table, WARNINGS, WithFiles, Withdrawals};
use xorcast_log::record::{self, Content};
use xorcast_model::{Object, Window, cbor};
use xorcast_store::Disk;

use crate::{History, Live, Usual, first_recent, obstacle};

const FILE: &str = "live/briefing";

/// A stored format. It has the schedules that can have live results, and the tables that they read.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Briefing {
    #[n(0)]
    pub schedules: Vec<RankedSchedule>,
    #[n(1)]
    pub tables: BTreeMap<String, Table>,
    /// The present version of each lookup table.
    #[n(2)]
    pub lookups: BTreeMap<String, Vec<File>>,
    #[n(3)]
    pub withdrawals: BTreeMap<String, Withdrawals>,
    /// By schedule.
    #[cbor(n(4), with = "cbor::shared")]
    pub usual: BTreeMap<String, Arc<Usual>>,
    /// Those that read results or several windows.
    #[cbor(n(5), default)]
    pub wide_schedules: Vec<RankedSchedule>,
    /// Those of warnings.
    #[cbor(n(6), default)]
    pub settings: BTreeMap<String, Setting>,
    #[cbor(n(7), default)]
    pub history: History,
    /// By table, the recent windows whose input has expired. Only a short retention leaves any.
    #[cbor(n(8), default)]
    pub expired: BTreeMap<String, BTreeSet<Window>>,
    /// The tables that no operator has confirmed since a restore or a forced recovery.
    #[cbor(n(9), default)]
    pub unconfirmed: BTreeSet<String>,
}

/// A later one is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct Stamp {
    #[n(0)]
    pub edition: Edition,
    /// When a leader last found it true.
    #[n(1)]
    pub heard_unix_ms: i64,
}

/// Where the log was, and a count for changes that are not in the log.
pub(crate) type Edition = (Position, u64);

/// A briefing as it travels and is stored.
#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Sealed {
    #[n(0)]
    pub stamp: Stamp,
    /// Empty for a box that has this edition.
    #[cbor(n(1), with = "cbor::shared")]
    pub compressed: Bytes,
}

#[derive(Clone, Default)]
pub(crate) struct Held {
    pub sealed: Sealed,
    pub briefing: Arc<Briefing>,
}

impl Briefing {
    pub(crate) fn covers(ranked: &RankedSchedule) -> bool {
        ranked.range(ranked.schedule.from).is_none()
    }

    /// Those whose live results are compared with committed ones. One that reads results must say what is due, as a lookup table
    /// below it may have moved meters.
    pub(crate) fn counted_schedules(&self) -> impl Iterator<Item = &RankedSchedule> {
        let says_due = |it: &&RankedSchedule| it.schedule.coverage.as_ref().is_some_and(|it| it.expected.is_some());
        self.schedules
            .iter()
            .chain(self.wide_schedules.iter().filter(|it| !it.reach.results.is_empty()).filter(says_due))
    }

    /// Those that read one window of readings come first.
    pub fn all_schedules(&self) -> Vec<RankedSchedule> {
        [&self.schedules[..], &self.wide_schedules].concat()
    }

    pub(crate) fn of(
        state: &WithFiles<'_>,
        now_unix_s: i64,
        usual: &BTreeMap<String, Arc<Usual>>,
        history: History,
    ) -> Self {
        let (schedules, wide_schedules) = state.ranked_schedules().into_iter().partition(Self::covers);
        let settings = [WARNINGS, RECEIVERS].into_iter().filter_map(|it| Some((it.to_owned(), state.setting(it)?)));
        let mut briefing = Self { schedules, wide_schedules, settings: settings.collect(), history, ..Self::default() };
        briefing.unconfirmed = state.unconfirmed_tables().into_keys().collect();
        let usual_of = |RankedSchedule { name, schedule, .. }: &RankedSchedule| {
            let version = |table: &String| Some(state.input().lookup_version(table, None)?.0);
            let lookups = Vec::from_iter(schedule.tables.iter().filter_map(version));
            Some((name.clone(), usual.get(name).filter(|it| it.is_for(schedule))?.for_lookups(&lookups)))
        };
        briefing.usual = briefing.counted_schedules().filter_map(usual_of).collect();
        for RankedSchedule { schedule, .. } in &briefing.schedules {
            let tables = schedule.tables.iter().filter_map(|name| state.input().table(name));
            briefing.tables.extend(tables.map(|table| (table.name.clone(), table)));
        }
        let all = briefing.all_schedules();
        let chained = briefing.wide_schedules.iter().filter(|it| obstacle(it, &all, &briefing.history).is_none());
        let lookups = chained.flat_map(|it| &it.schedule.tables).filter_map(|name| state.input().table(name));
        let lookups = Vec::from_iter(lookups.filter(|it| it.is_lookup).map(|table| (table.name.clone(), table)));
        briefing.tables.extend(lookups);
        for (name, Table { is_lookup, window_s, .. }) in &briefing.tables {
            if *is_lookup {
                let version = state.input().lookup_version(name, None);
                briefing.lookups.extend(version.map(|(_, it)| (name.clone(), it.files.clone())));
                continue;
            }
            let starts = first_recent(now_unix_s, *window_s).start_unix_s..=now_unix_s + i64::from(*window_s);
            let recent = starts.step_by(*window_s as usize).map(|start_unix_s| Window { start_unix_s });
            let expired = BTreeSet::from_iter(recent.clone().filter(|&it| state.input().window(name, it).is_expired));
            briefing.expired.extend((!expired.is_empty()).then(|| (name.clone(), expired)));
            briefing.withdrawals.insert(name.clone(), state.input().withdrawals(name, recent));
        }
        briefing
    }

    pub(crate) fn lookup_objects(&self) -> impl Iterator<Item = &Object> {
        self.lookups.values().flatten().flat_map(|file| &file.objects)
    }
}

impl Sealed {
    fn open(self) -> Option<Held> {
        Some(Held { briefing: Arc::new(cbor::decode_compressed(&self.compressed).ok()?), sealed: self })
    }
}

pub(crate) async fn read(disk: &dyn Disk) -> Held {
    let Ok(Content::Cbor(content)) = record::read_whole(disk, FILE).await else { return Held::default() };
    cbor::decode(&content).ok().and_then(Sealed::open).unwrap_or_default()
}

impl Live {
    pub fn briefing(&self) -> Arc<Briefing> {
        self.briefing.borrow().briefing.clone()
    }

    /// The log's tables, schedules and withdrawals are known as they were then.
    pub fn log_heard_unix_ms(&self) -> Option<i64> {
        Some(self.stamp().heard_unix_ms).filter(|_| self.stamp() != Stamp::default())
    }

    pub(crate) fn stamp(&self) -> Stamp {
        self.briefing.borrow().sealed.stamp
    }

    pub(crate) fn sealed_for(&self, known: Edition) -> Sealed {
        let sealed = self.briefing.borrow().sealed.clone();
        if sealed.stamp.edition > known { sealed } else { Sealed { stamp: sealed.stamp, compressed: Bytes::new() } }
    }

    /// Takes it if it is better. `prepare` gets a new edition first.
    pub(crate) async fn adopt(&self, sealed: Sealed, prepare: impl AsyncFnOnce(&Briefing)) {
        if sealed.stamp.edition <= self.stamp().edition {
            self.briefing.send_if_modified(|held| {
                let own = &mut held.sealed.stamp;
                let is_news = own.edition == sealed.stamp.edition && *own < sealed.stamp;
                is_news.then(|| *own = sealed.stamp).is_some()
            });
            return;
        }
        let Some(held) = self.cpu.brief(move || sealed.open()).await else { return };
        prepare(&held.briefing).await;
        let _turn = self.adopting.lock().await;
        if held.sealed.stamp > self.stamp() {
            let content = record::frame(cbor::encode(&held.sealed));
            self.briefing.send_replace(held);
            if let Err(error) = self.disk.put(FILE, content).await {
                tracing::warn!(%error, "after a restart without the log, this box may have older schedules");
            }
        }
    }
}
