//! How an empty grid takes in the state of a backup: in pieces that change nothing, and then all at once.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_input::{POSITION_BITS, Position, Rule, Stamp};
use xorcast_model::{Digest, Window, cbor};

use crate::command::{Verdict, changed};
use crate::objects::WRITTEN_OFF_RESULTS;
use crate::ranges::{LATEST, steps};
use crate::stored::List;
use crate::{Refusal, State, is_query_id, schedule_behind, window_after};

/// Each may be sent again.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum RestoreStep {
    /// It takes the place of any other restore. It is `Unchanged` if this point has been restored already.
    #[n(0)]
    Begin {
        #[n(0)]
        key: u64,
        #[n(1)]
        point: String,
    },
    #[n(1)]
    Piece {
        #[n(0)]
        key: u64,
        #[n(1)]
        index: usize,
        #[cbor(n(2), with = "cbor::shared")]
        bytes: Bytes,
    },
    #[n(2)]
    Finish {
        #[n(0)]
        key: u64,
        #[n(1)]
        point: String,
        /// Of the pieces, end to end.
        #[n(2)]
        digest: Digest,
        #[n(3)]
        taken_unix_ms: i64,
        /// The settings to take from the backup. The others are about the grid itself.
        #[n(4)]
        settings: BTreeSet<String>,
        #[n(5)]
        by: Stamp,
    },
    /// Also after a forced recovery. From cluster version 2 on.
    #[n(3)]
    Confirm(#[n(0)] Confirmation, #[n(1)] Stamp),
}

/// What an operator knows of a lost history, and the grid cannot.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub enum Confirmation {
    /// This table is as it should be, and so are the schedules that read it. Cluster version 2 takes only lookup tables.
    #[n(0)]
    Table(#[n(0)] String),
    /// No lost job read a window that began more than so many seconds after the loss.
    #[n(1)]
    JobsAhead(#[n(0)] u32),
    /// The clock is right now, so nothing was lost at a later time, whatever it said then.
    #[n(2)]
    Clock,
    /// Every table. From cluster version 3 on.
    #[n(3)]
    All,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Restores {
    #[n(0)]
    under_way: Option<(u64, List<Piece>)>,
    /// The last that was restored.
    #[n(1)]
    point: Option<String>,
    #[n(2)]
    first_revision: u32,
    /// From each backup to its restore. A former grid may have had input and results then.
    #[n(3)]
    unknown_times: Vec<Range<Window>>,
    /// The forced recoveries of former grids, which positions count too.
    #[n(4)]
    pub epochs: u64,
    /// When a forced recovery last went on without boxes that may have known of jobs.
    #[n(5)]
    ids_forgotten_at: Option<Window>,
    /// See [`Confirmation::JobsAhead`]. Each loss needs it anew.
    #[n(6)]
    jobs_ahead_s: Option<u32>,
    /// The end of the last restore. Version 1 does not say.
    #[n(7)]
    finished_at: Option<Position>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(transparent)]
struct Piece(#[cbor(n(0), with = "cbor::shared")] Bytes);

impl Restores {
    fn doubt_ids(&mut self, now: Window) {
        self.jobs_ahead_s = None;
        self.first_revision = u32::try_from(now.start_unix_s).unwrap_or(0).max(self.first_revision.saturating_add(1));
    }
}

impl State {
    /// Whether it has nothing that a restore would destroy.
    pub fn is_empty(&self) -> bool {
        self.input.tables().is_empty() && self.series.is_empty() && self.latest_jobs().all(|job| is_query_id(&job.id))
    }

    /// Its objects are stored long before the log lists them, so nothing is swept meanwhile.
    pub(crate) fn is_being_restored(&self) -> bool {
        self.restores.under_way.is_some()
    }

    /// A restored table keeps the positions of its former grid. So they do not show that what a box has prepared, for a table
    /// that was dropped here, is older.
    pub(crate) fn check_is_not_from_before_restore(&self, command: &xorcast_input::Command) -> Result<(), Refusal> {
        let is_older = command.prepared_at().is_some_and(|at| Some(at) < self.restores.finished_at);
        if is_older && self.rules().has(Rule::OrderedRecovery) { Err(Refusal::Swept) } else { Ok(()) }
    }

    /// A grid that is put to other use gives its restore up.
    pub(crate) fn drop_overtaken_restore(&mut self) {
        if self.is_being_restored() && !self.is_empty() {
            self.restores.under_way = None;
        }
    }

    /// The least revision of a new scheduled job. After a restore it is the Unix time of that, so that no ID is one that
    /// the old grid has used, or another grid that was restored from the same backup.
    pub fn first_revision(&self) -> u32 {
        self.restores.first_revision.max(1)
    }

    /// Jobs that this grid knows nothing of may have read windows that began until this time. A forecast's lie ahead.
    pub fn ids_unknown_until(&self) -> Option<Window> {
        let lost_at =
            self.restores.unknown_times.iter().map(|it| it.end).chain(self.restores.ids_forgotten_at).max()?;
        Some(self.restores.jobs_ahead_s.map_or(LATEST, |ahead_s| window_after(lost_at, ahead_s.into())))
    }

    pub(crate) fn note_unknown_ids(&mut self, unix_ms: i64) {
        let now = Window { start_unix_s: unix_ms.div_euclid(1000) };
        self.restores.ids_forgotten_at = self.restores.ids_forgotten_at.max(Some(now));
        self.restores.doubt_ids(now);
    }

    /// From a backup to its restore.
    pub(crate) fn note_unknown_time(&mut self, Range { start, end }: Range<Window>) {
        self.restores.doubt_ids(end);
        self.restores.unknown_times.push(start..end.max(start));
        if self.rules().has(Rule::RestoreDoubts) {
            self.restores.finished_at = Some(self.position);
        }
    }

    pub(crate) fn last_unknown_time(&self) -> Option<Range<Window>> {
        self.restores.unknown_times.last().cloned()
    }

    /// Whether the rows that some tables had in this time may all have gone with a former grid. An operator may give them
    /// up, but an empty result would then take the place of a real one wherever that was copied to. Once collectors have
    /// sent one table's rows again, the operator's word will do for the others.
    pub fn may_have_lost_all_rows(&self, tables: &BTreeSet<String>, own: &Range<Window>) -> bool {
        let readings = || tables.iter().filter(|it| schedule_behind(it).is_none() && self.input.window_s(it) > 0);
        let is_vouched_for = |table: &String| {
            steps(own.clone(), self.input.window_s(table))
                .all(|it| self.input.has_every_receipt(table, it) && self.input.given_up(table, it).is_empty())
        };
        let has_rows = |table: &String| self.rows_in(table, own.clone()).unwrap_or(0) > 0;
        let was_sent_again = |table: &String| {
            let is_new =
                |window| self.restores.finished_at.is_some_and(|at| self.input.was_fed_since(table, window, at));
            has_rows(table) && self.input.kept_windows(table, own.clone()).any(is_new)
        };
        let is_excused = |table: &String| {
            steps(own.clone(), self.input.window_s(table)).all(|it| self.input.wholeness(table, it, true).is_whole())
                && readings().any(was_sent_again)
        };
        self.overlaps_unknown_time(own)
            && readings().any(|table| !has_rows(table) && !is_vouched_for(table) && !is_excused(table))
    }

    pub(crate) fn overlaps_unknown_time(&self, own: &Range<Window>) -> bool {
        self.restores.unknown_times.iter().any(|it| own.start <= it.end && it.start < own.end)
    }

    pub fn restored_unix_s(&self) -> Option<i64> {
        self.restores.unknown_times.iter().map(|it| it.end.start_unix_s).max()
    }

    pub(crate) fn take_restore_step(&mut self, step: RestoreStep) -> Verdict {
        match step {
            RestoreStep::Begin { point, .. } | RestoreStep::Finish { point, .. }
                if self.restores.point.as_ref() == Some(&point) =>
            {
                return changed(false);
            }
            RestoreStep::Confirm(confirmation, by) => self.confirm(confirmation, by)?,
            _ if !self.is_empty() => {
                return Err(Refusal::Invalid(
                    "this grid has tables, schedules or jobs: restore into a new, empty one".into(),
                ));
            }
            RestoreStep::Begin { key, .. } => {
                self.restores.under_way.take_if(|(own, _)| *own != key);
                self.restores.under_way.get_or_insert((key, List::default()));
            }
            RestoreStep::Piece { key, index, bytes } => {
                let pieces = self.pieces_of(key)?;
                if index == pieces.len() {
                    pieces.push_back(Piece(bytes));
                }
            }
            RestoreStep::Finish { key, point, digest, taken_unix_ms, settings, by } => {
                let bytes = Vec::from_iter(self.pieces_of(key)?.iter().map(|it| &it.0[..])).concat();
                let state = Some(&bytes).filter(|it| Digest::of(it) == digest).and_then(|it| cbor::decode(it).ok());
                let state = state.filter(|it: &Self| it.input.check().is_ok());
                let state =
                    state.ok_or_else(|| Refusal::Invalid("the restored catalog did not arrive whole".into()))?;
                self.become_restored(state, &settings);
                let [start, end] = [taken_unix_ms, by.unix_ms].map(|it| Window { start_unix_s: it.div_euclid(1000) });
                self.note_unknown_time(start..end);
                self.restores.point = Some(point.clone());
                if self.rules().has(Rule::ConfirmedTables) {
                    self.doubt_all_tables();
                } else if self.rules().has(Rule::RestoreDoubts) {
                    self.doubt_lookups_from(start);
                }
                self.record(by, format!("restored backup {point:?}"));
            }
        }
        changed(true)
    }

    fn confirm(&mut self, confirmation: Confirmation, by: Stamp) -> Result<(), Refusal> {
        let what = match confirmation {
            Confirmation::All => {
                self.confirm_all_tables(by.unix_ms)?;
                "every table".into()
            }
            Confirmation::Table(table) if self.rules().has(Rule::ConfirmedTables) => {
                self.confirm_table(&table, by.unix_ms)?;
                format!("table {table:?}")
            }
            Confirmation::Table(table) => {
                self.input.lookup_version(&table, None).ok_or_else(|| Refusal::NotLoaded(table.clone()))?;
                self.confirm_lookup(&table, by.unix_ms);
                format!("the present version of table {table:?}")
            }
            Confirmation::JobsAhead(ahead_s) => {
                self.restores.jobs_ahead_s = Some(ahead_s);
                format!("that no lost job read more than {ahead_s} s ahead")
            }
            Confirmation::Clock => {
                let Restores { unknown_times, ids_forgotten_at, .. } = &mut self.restores;
                let times =
                    unknown_times.iter_mut().flat_map(|it| [&mut it.start, &mut it.end]).chain(ids_forgotten_at);
                times.for_each(|it| it.start_unix_s = it.start_unix_s.min(by.unix_ms.div_euclid(1000)));
                self.input.end_amnesia_by(by.unix_ms);
                "the grid's clock".into()
            }
        };
        self.record(by, format!("confirmed {what}"));
        Ok(())
    }

    fn pieces_of(&mut self, key: u64) -> Result<&mut List<Piece>, Refusal> {
        let own = self.restores.under_way.as_mut().filter(|(own, _)| *own == key).map(|(_, pieces)| pieces);
        own.ok_or_else(|| Refusal::Invalid("another restore has taken the place of this one".into()))
    }

    fn become_restored(&mut self, state: Self, settings: &BTreeSet<String>) {
        let own = std::mem::replace(self, state);
        self.set_rules(own.rules());
        self.position = self.position.max(own.position);
        let epochs = own.restores.epochs + (self.position >> POSITION_BITS) - (own.position >> POSITION_BITS);
        (self.restores.under_way, self.restores.epochs) = (None, epochs);
        (self.condemned, self.recalled) = (own.condemned, own.recalled);
        let old = std::mem::replace(&mut self.settings, own.settings);
        let has_doubts = self.rules().has(Rule::RestoreDoubts);
        let is_kept = |name: &String| settings.contains(name) || (has_doubts && name == WRITTEN_OFF_RESULTS);
        self.settings.extend(old.0.into_iter().filter(|(name, _)| is_kept(name)));
        for entry in own.audit.0 {
            self.position += 1;
            self.record(entry.by, entry.what);
        }
        self.position += 1;
        self.plans_changed_at = self.position;
    }
}
