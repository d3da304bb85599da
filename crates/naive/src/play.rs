//! Plays a history against the real state and the model, step by step.

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use xorcast_book::{self as book, Applied, Caution, Command, RecoveryChange, Refusal, State};
use xorcast_input::{self as input, DEFAULT_RETENTION_S, Position, Stamp};
use xorcast_model::{Digest, NodeId, ObjectId, Output, cbor};

use crate::compare::Follower;
use crate::model::Model;
use crate::promise::Told;
use crate::real::{self, Sender, TABLE};
use crate::results::{Job, Jobs, Read};
use crate::sealing::SealedState;
use crate::step::*;
use crate::{Check, Counts, Kind, ensure};

/// Longer than any retention, and than any wait of the scheduler.
const PAUSE_MS: i64 = 2_000 * DEFAULT_RETENTION_S as i64;
/// Each of ten scheduled windows may need a turn of its own, and a roll-up one for each result below it.
const TURNS_MAX: usize = 40;

/// What a forced recovery can go back to.
#[derive(Clone, Default)]
pub struct Log {
    pub state: State,
    /// If there is one, `state` is only a copy of it that has all its files back.
    pub sealed: Option<SealedState>,
    pub model: Model,
    pub jobs: Jobs,
    /// Where and when each was first seen.
    pub objects: BTreeMap<ObjectId, (Window, Time)>,
    told: usize,
    cautions: usize,
}

impl Log {
    fn apply(&mut self, command: Command) -> Result<Applied, Refusal> {
        let Some(sealed) = &mut self.sealed else { return self.state.apply(command) };
        let verdict = sealed.apply(command);
        self.state = sealed.unsealed();
        verdict
    }

    fn states(&mut self) -> impl Iterator<Item = &mut State> {
        [&mut self.state].into_iter().chain(self.sealed.as_mut().map(|it| &mut it.state))
    }
}

#[derive(Default)]
pub struct Play {
    pub log: Log,
    /// As it was before each step, and how many of those are from before the last recovery.
    past: Vec<Log>,
    recovered_at: usize,
    pub epoch: u64,
    now_unix_ms: i64,
    pub told: Vec<Told>,
    /// See [`crate::promise::Promise::finals`].
    pub finals: Vec<(Time, Window)>,
    /// What the boxes keep beside the log.
    cautions: Vec<Caution>,
    pub digests: BTreeMap<Digest, Bytes>,
    pub followers: BTreeMap<Schedule, Follower>,
    pub backfills: Vec<(Time, Schedule, Window)>,
    pub counts: Counts,
}

impl Play {
    pub fn new(history: &[Step], is_sealed: bool) -> Self {
        let now_unix_ms = real::window(WINDOWS.end).start_unix_s * 1000 + PAUSE_MS;
        let mut play = Self { now_unix_ms, digests: real::digests(history), ..Self::default() };
        play.log.sealed = is_sealed.then(SealedState::default);
        play.log.apply(real::lookup_table()).expect("the state is empty");
        play.past.push(play.log.clone());
        play.request(&Action::LoadLookup, 0).expect("the table is there");
        play.past.clear();
        play
    }

    pub fn step(&mut self, Step { action, lag }: &Step) -> Check {
        self.past.push(Log { told: self.told.len(), cautions: self.cautions.len(), ..self.log.clone() });
        match *action {
            Action::Start => _ = self.start()?,
            Action::Commit => self.commit(),
            Action::CatchUp => self.catch_up()?,
            Action::Dismiss { window, .. } | Action::Expire(window) if self.log.model.was_only_touched(window) => {}
            Action::Expire(window) => self.expire(window),
            Action::Restart => self.restart()?,
            Action::Recover { lost_steps, shuffle } => self.recover(lost_steps, shuffle)?,
            _ => self.request(action, *lag)?,
        }
        self.compare()
    }

    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn tell(&mut self, action: &Action, did_change: bool) {
        self.told.push(Told {
            action: action.clone(),
            traits: self.log.model.traits(),
            did_change,
            was_given_up: false,
        });
    }

    fn request(&mut self, action: &Action, lag: usize) -> Check {
        self.send(action, lag, self.past[(self.past.len() - 1).saturating_sub(lag)].model.traits(), None)
    }

    fn send(&mut self, action: &Action, lag: usize, traits: Traits, read_at: Option<Position>) -> Check {
        let seen = &self.past[(self.past.len() - 1).saturating_sub(lag)];
        let sent_at = seen.model.now;
        // The box itself refuses this.
        if matches!(action, Action::Deliver(it) if it.is_pushed() && it.bytes.is_flawed(traits)) {
            return Ok(());
        }

        let by = Stamp { who: "operator".into(), unix_ms: self.now_unix_ms + self.past.len() as i64 };
        let commands =
            Sender { seen: &seen.state, nonce: self.log.state.position(), by, read_at }.commands(action, traits);
        let Some(first) = commands.first() else { return Ok(()) };
        let has_taken_effect = |it: &Told| it.action == *action && it.did_change && !it.was_given_up;
        let is_operators_word = matches!(first, Command::AsOf { .. }) && first.is_input();
        let is_repeat = is_operators_word && self.told[seen.told..].iter().any(has_taken_effect);
        let verdict = commands.into_iter().try_fold(Applied::Unchanged, |_, command| self.apply(command));
        let is_vetoed = verdict != Ok(Applied::Changed) && matches!(action, Action::Alter(_) | Action::Drop);
        if verdict == Err(Refusal::Overtaken) {
            ensure!(lag > 0, Kind::Answer, "a fresh request is called overtaken");
            self.count("requests that were overtaken");
        } else if !is_repeat && !is_vetoed {
            if *action == Action::Drop {
                self.log.jobs.outlive_table(&self.log.model);
            }
            let is_accepted = self.log.model.apply(action, sent_at, traits);
            ensure!(is_accepted.is_none_or(|it| it == verdict.is_ok()), Kind::Answer, "the answer is {verdict:?}");
        }
        let applied = match verdict {
            Err(Refusal::Input(input::Refusal::NeedsSplit { .. })) => {
                return self.send(action, lag, Traits { has_key: true, ..traits }, read_at);
            }
            Err(Refusal::Input(input::Refusal::ReadBefore(first))) => {
                ensure!(read_at.is_none(), Kind::Answer, "a file is refused though it was read as before");
                self.count("files that were read as before");
                let is_lenient = first.definition.starts_with(real::LENIENT);
                return self.send(
                    action,
                    lag,
                    Traits { is_lenient, are_of_first_reading: true, ..traits },
                    Some(first.at),
                );
            }
            Err(Refusal::RollNotCalled(_)) => {
                return self.call_the_roll().and_then(|()| self.send(action, lag, traits, read_at));
            }
            Err(_) => return Ok(()),
            Ok(applied) => applied,
        };
        let traits = if matches!(action, Action::Deliver(_)) { traits } else { self.log.model.traits() };
        let did_change = applied != Applied::Unchanged;
        self.told.push(Told { action: action.clone(), traits, did_change, was_given_up: false });
        if let Action::Backfill(schedule, window) = *action {
            self.backfills.push((self.log.model.tick(), schedule, window));
        }
        applied.into_job().map_or(Ok(()), |job| self.compare_pin(&job, action))
    }

    fn apply(&mut self, command: Command) -> Result<Applied, Refusal> {
        let applied = self.log.apply(cbor::decode(&cbor::encode(&command)).expect("a command can be read back"))?;
        // The model has no rule for a backfill that is taken back.
        let caution = real::with_files(&self.log.state).caution_after(&command);
        self.cautions.extend(caution.filter(|it| it.backfill.is_none()));
        Ok(applied)
    }

    /// As the leader does, once the log has refused a job for it. Every box answers.
    fn call_the_roll(&mut self) -> Check {
        let boxes = self.log.state.input().roll_to_call(real::TABLE, 0);
        ensure!(!boxes.is_empty(), Kind::Pin, "a job waits for the roll, and nobody is to be asked");
        self.count("calls of the roll");
        boxes.into_iter().try_for_each(|node| self.request(&Action::Deny(node.0), 0))
    }

    /// Whether anything was due.
    fn start(&mut self) -> Check<bool> {
        self.now_unix_ms += PAUSE_MS;
        let due = xorcast_schedule::due_commands(&self.log.state, &Default::default(), self.now_unix_ms);
        for command in &due {
            let mut verdict = self.apply(command.clone());
            if let Err(Refusal::RollNotCalled(_)) = verdict {
                self.call_the_roll()?;
                verdict = self.apply(command.clone());
            }
            if let Some(job) = verdict.ok().and_then(Applied::into_job).filter(book::Job::is_running) {
                self.compare_pin(&job, &Action::Start)?;
            }
        }
        Ok(!due.is_empty())
    }

    fn commit(&mut self) {
        let mut jobs = std::mem::take(&mut self.log.jobs);
        for job in jobs.0.iter_mut() {
            if self.log.state.is_running(&job.id) {
                let (output, stats) = (Output { parts: Vec::new() }, Default::default());
                let commit = Command::Commit {
                    job: job.id.clone(),
                    attempt: 1,
                    output,
                    stats,
                    unix_ms: self.now_unix_ms,
                    yardstick: None,
                };
                job.is_committed =
                    self.log.apply(commit).ok().and_then(Applied::into_job).is_some_and(|it| it.output().is_some());
            }
        }
        self.log.jobs = jobs;
    }

    fn catch_up(&mut self) -> Check {
        for _ in 0..TURNS_MAX {
            self.commit();
            if !self.start()? {
                return self.check_that_nothing_is_owed();
            }
        }
        Err((Kind::Progress, "the scheduler never comes to rest".into()))
    }

    fn expire(&mut self, window: Window) {
        let Log { state, jobs, .. } = &self.log;
        let reads_rows = |schedule: Option<Schedule>| schedule.and_then(Schedule::below).is_none();
        let is_read = jobs
            .0
            .iter()
            .any(|it| state.is_running(&it.id) && reads_rows(it.schedule) && it.windows().contains(&window));
        for expiring in [None, Some(window)] {
            self.now_unix_ms += PAUSE_MS;
            self.log.apply(real::aging(self.now_unix_ms, expiring)).expect("input can always age");
        }
        if !is_read {
            let model = &mut self.log.model;
            model.apply(&Action::Expire(window), model.now, model.traits());
            self.tell(&Action::Expire(window), true);
        }
    }

    fn restart(&mut self) -> Check {
        for state in self.log.states() {
            let snapshot = cbor::encode(state);
            *state = cbor::decode(&snapshot).map_err(|error| (Kind::Snapshot, error.to_string()))?;
            ensure!(cbor::encode(state) == snapshot, Kind::Snapshot, "it is written otherwise than it was read");
        }
        Ok(())
    }

    fn recover(&mut self, lost_steps: usize, shuffle: u64) -> Check {
        let kept = self.past[(self.past.len() - 1).saturating_sub(lost_steps).max(self.recovered_at)].clone();
        let lost = std::mem::replace(&mut self.log, kept);
        (self.recovered_at, self.epoch) = (self.past.len(), self.epoch + 1);
        for change in self.handed_in(&lost.state, shuffle) {
            let command = change.handed_in(self.epoch, self.log.state.rules());
            self.apply(command).map_err(|refusal| (Kind::Answer, refusal.to_string()))?;
        }
        // The log tells the state only when the recovery has ended.
        self.log.states().for_each(|state| state.begin_epoch(self.epoch));
        // What boxes have handed in must hold though the operator confirms at once.
        for table in self.log.state.unconfirmed_tables().into_keys() {
            let word = book::RestoreStep::Confirm(book::Confirmation::Table(table), Stamp::default());
            self.apply(Command::Restore(word)).map_err(|refusal| (Kind::Answer, refusal.to_string()))?;
        }
        let Log { state, model, jobs, told, cautions, .. } = &mut self.log;
        self.told[*told..].iter_mut().for_each(|it| it.was_given_up = true);
        let kept_until = model.now;
        jobs.clone_from(&lost.jobs);
        jobs.0.iter_mut().for_each(|it| it.restore(kept_until));

        let has_read_rows = |job: &Job| job.is_committed && matches!(job.read, Read::Rows { .. });
        let shows_a_table =
            self.cautions[*cautions..].iter().any(|it| it.input.is_some()) || jobs.0.iter().any(has_read_rows);
        model.recover(&lost.model, self.told[*told..].iter().map(|it| &it.action), shows_a_table);
        // The rules leave open just which windows wait, so the model is told. `check_what_was_lost` bounds that.
        let newly =
            Vec::from_iter(WINDOWS.filter(|&it| state.input().is_lost(TABLE, real::window(it)) && !model.is_lost(it)));
        newly.iter().for_each(|&window| model.lose(window));
        self.tell(&Action::Recover { lost_steps, shuffle }, true);
        if self.log.model.is_left_open { Ok(()) } else { self.check_what_was_lost(&lost, kept_until, &newly) }
    }

    fn handed_in(&self, lost: &State, shuffle: u64) -> Vec<RecoveryChange> {
        let (state, key) = (&self.log.state, |index: usize| Digest::of(&[self.epoch as u8, index as u8]));
        let cautions = self.cautions.iter().cloned().enumerate().skip(self.log.cautions);
        let mut changes =
            Vec::from_iter(cautions.map(|(index, caution)| RecoveryChange::Recall { key: key(index), caution }));
        for job in lost.latest_jobs().map(|job| job.into_owned()) {
            if job.output().is_some() && state.lacks_result(&job) {
                changes.push(RecoveryChange::Restore { committed: vec![job], started: Vec::new() });
            } else if !state.has_job(&job.id) {
                changes.push(RecoveryChange::Restore { committed: Vec::new(), started: vec![job.id] });
            }
        }
        changes.shuffle(&mut SmallRng::seed_from_u64(shuffle));
        changes.insert(0, RecoveryChange::CallTheRoll { key: key(usize::MAX), grid: BOXES.map(NodeId).collect() });
        changes
    }
}
