//! Holds the real state against the model, and against the promise.

use std::collections::BTreeMap;

use itertools::Itertools;
use xorcast_book::{self as book, Cursor, Standing};

use crate::model::Listing;
use crate::play::{Log, Play};
use crate::promise::{Promise, is_withdrawn};
use crate::real::{self, LOOKUP, TABLE};
use crate::results::{Job, Read};
use crate::step::*;
use crate::{Check, Kind, ensure};

/// A client that keeps a copy of a schedule's results by its feed of changes.
#[derive(Default)]
pub struct Follower {
    cursor: Cursor,
    epoch: u64,
    copy: BTreeMap<Window, (String, Standing)>,
}

fn rows_by_file<'a>(listings: impl Iterator<Item = &'a Listing>) -> Vec<(Bytes, u64)> {
    Listing::content(listings).into_iter().map(|(bytes, rows, ..)| (bytes, rows)).collect()
}

macro_rules! agree {
    ($kind:expr, $real:expr, $model:expr, $($what:tt)*) => {
        let (real, model) = (&$real, &$model);
        ensure!(real == model, $kind, "{}\n   real: {real:?}\n  model: {model:?}", format_args!($($what)*));
    };
}

impl Play {
    pub fn compare(&mut self) -> Check {
        self.check_objects()?;
        if self.log.model.table.is_some() {
            WINDOWS.into_iter().try_for_each(|window| self.compare_window(window))?;
        }
        if self.log.model.is_left_open {
            return Ok(());
        }
        self.log.jobs.0.iter().filter(|job| job.is_committed).try_for_each(|job| self.compare_job(job))?;
        for schedule in Schedule::ALL {
            schedule.windows().try_for_each(|window| self.compare_what_is_served(schedule, window))?;
            self.follow(schedule)?;
        }
        Ok(())
    }

    /// A sweep may delete no object of a file that counts, and every object of a window that has expired since.
    fn check_objects(&mut self) -> Check {
        let Log { state, sealed, model, objects, .. } = &mut self.log;
        for window in WINDOWS {
            let ids = Vec::from_iter(real::files(state, window).iter().flat_map(|file| &file.objects).map(|it| it.id));
            let voters = sealed.as_ref().map_or(&*state, |it| &it.state);
            ensure!(voters.unlisted(&ids).is_empty(), Kind::Objects, "a sweep would delete rows of window {window}");
            ids.into_iter().for_each(|id| _ = objects.entry(id).or_insert((window, model.now)));
        }
        let gone = Vec::from_iter(objects.iter().filter(|(_, it)| model.was_emptied_since(it.0, it.1)).map(|it| *it.0));
        ensure!(state.unlisted(&gone) == gone, Kind::Objects, "an object outlives its window");
        Ok(())
    }

    fn compare_window(&mut self, window: Window) -> Check {
        let Log { state, model, .. } = &self.log;
        let input = &real::rows_by_file(&real::files(state, window), &self.digests);
        let wholeness = |is_scheduled| state.input().wholeness(TABLE, real::window(window), is_scheduled);
        if wholeness(true).is_whole() {
            let promise = Promise { finals: &self.finals, told: &self.told, traits: model.traits(), window, input };
            promise.check().map_err(|why| (Kind::Promise, format!("window {window} is whole, but {why}")))?;
        }
        if model.is_left_open {
            return Ok(());
        }
        agree!(Kind::Rows, *input, rows_by_file(model.live().filter(|it| it.window == window)), "window {window}");
        for is_scheduled in [true, false] {
            let (wholeness, verdict) = (wholeness(is_scheduled), model.verdict(window, is_scheduled));
            let real = (wholeness.is_whole(), real::verdict(&wholeness, &self.digests));
            agree!(Kind::Wholeness, real, (verdict.is_whole(), verdict), "window {window}, scheduled: {is_scheduled}");
        }
        Ok(())
    }

    /// Only the step that has `asked` for the job can have it leave anything out.
    pub fn compare_pin(&mut self, real: &book::Job, asked: &Action) -> Check {
        let (Log { state, model, jobs, .. }, id) = (&self.log, &real.id);
        let schedule = Schedule::ALL.into_iter().find(|it| real.schedule.as_deref() == Some(it.name()));
        let window = real::index_of(*real.windows.first().expect("a job has a window"));
        ensure!(WINDOWS.contains(&window), Kind::Pin, "{id} is for a window of which nothing was said");
        let windows = schedule.map_or(vec![window], |it| it.reads(window));
        let without = if let Action::RunByHand { without, .. } = *asked { without } else { None };
        let skips_a_file = matches!(asked, Action::RunWithoutAFile(_));
        let said = (
            Vec::from_iter(real.pin.gaps.left_out.iter().map(|it| it.0)),
            real.pin.gaps.left_out_of(TABLE).files().count(),
        );
        agree!(
            Kind::Pin,
            said,
            (Vec::from_iter(without), usize::from(skips_a_file)),
            "what {id} says that it leaves out"
        );
        let (mut read, mut is_provisional) = jobs.pin(model, schedule, &windows, without);
        if skips_a_file {
            read.skip_the_oldest_file();
            is_provisional = true;
        }
        let pinned =
            real::with_files(state).pinned_input(id).map_err(|refusal| (Kind::Pin, format!("{id}: {refusal}")))?;

        match &read {
            Read::Rows { listings, .. } => {
                let unasked = Vec::from_iter(windows.iter().flat_map(|&it| model.unasked(it)));
                ensure!(is_provisional || unasked.is_empty(), Kind::Pin, "{id} is final without asking {unasked:?}");
                let files = real::rows_by_file(&pinned.files[TABLE], &self.digests);
                agree!(Kind::Pin, files, rows_by_file(listings.iter()), "the files of {id}");
                let mut definitions = pinned.query.tables.iter().map(|it| &it.definition).filter(|it| *it != LOOKUP);
                agree!(
                    Kind::Pin,
                    definitions.next().cloned(),
                    state.input().table(TABLE).map(|it| it.definition),
                    "the table of {id}"
                );
            }
            Read::Results(results) => {
                let ids = pinned
                    .results
                    .iter()
                    .flat_map(|(table, bundles)| state.job_ids(table, &xorcast_book::Bundle::all_of(bundles)));
                let ids = Vec::from_iter(ids.sorted());
                agree!(
                    Kind::Pin,
                    ids,
                    Vec::from_iter(results.iter().map(|it| it.id.clone())),
                    "the results that {id} reads"
                );
            }
        }
        let is_provisional = is_provisional || self.reads_a_void_result(&read);
        agree!(Kind::Pin, real.is_provisional(), is_provisional, "whether {id} is provisional: {}", real.pin.gaps);
        if schedule.is_some() && !is_provisional && matches!(read, Read::Rows { .. }) {
            windows.iter().for_each(|&it| self.log.model.note_final(it));
            self.finals.extend(windows.iter().map(|&it| (self.told.len(), it)));
        }

        let (query, pinned_at) = ((real.sql.clone(), real.pin.versions.get(LOOKUP).copied()), self.log.model.tick());
        let (id, revision, is_committed, was_restored, outlived_at) = (id.clone(), real.revision, false, false, None);
        let job = Job {
            id,
            schedule,
            window,
            revision,
            query,
            pinned_at,
            read,
            is_provisional,
            is_committed,
            was_restored,
            outlived_at,
            left_outdated_at: None,
        };
        self.check_rerun(&job)?;
        self.count(match (schedule.and_then(Schedule::below), is_provisional) {
            (None, false) => "jobs: final",
            (None, true) => "jobs: provisional",
            (Some(_), false) => "roll-ups: final",
            (Some(_), true) => "roll-ups: provisional",
        });
        if !is_provisional && self.epoch > 0 {
            self.count("final after a forced recovery");
        }
        if !is_provisional && self.log.model.has_ever_expired(window) {
            self.count("final after an expiry");
        }
        self.log.jobs.0.push(job);
        Ok(())
    }

    /// Only a backfill gives a window another query or table, and no rerun is for input that has expired.
    fn check_rerun(&self, job: &Job) -> Check {
        let Some(last) = job.schedule.and_then(|it| self.log.jobs.results(it, job.window).next()) else {
            return Ok(());
        };
        let table = |job: &Job| if let Read::Rows { table, .. } = job.read { table } else { None };
        let is_since =
            |&(at, schedule, window): &_| at > last.pinned_at && (Some(schedule), window) == (job.schedule, job.window);
        ensure!(job.revision > last.revision, Kind::Rerun, "{} comes after {}", job.id, last.id);
        if !self.backfills.iter().any(is_since) {
            agree!(
                Kind::Rerun,
                (&job.query, table(job)),
                (&last.query, table(last)),
                "the query and table of {}",
                job.id
            );
        }
        let has_gone = |&window: &Window| self.log.model.is_expired(window) || self.log.model.is_lost(window);
        ensure!(
            table(job).is_none() || !job.windows().iter().any(has_gone),
            Kind::Rerun,
            "{} reads input that has gone",
            job.id
        );
        Ok(())
    }

    fn compare_job(&self, job: &Job) -> Check {
        let (Log { state, model, jobs, .. }, id) = (&self.log, &job.id);
        let real =
            state.job(id).filter(|it| it.output().is_some()).ok_or((Kind::Served, format!("{id} has gone")))?.since_pin;
        // Of an expired window, the log knows no segments.
        if matches!(job.read, Read::Rows { without: Some(_), .. } | Read::Rows { skipped: Some(_), .. })
            && model.has_ever_expired(job.window)
        {
            return Ok(());
        }
        let is_orphaned = self.rests_on_a_lost_successor(job);
        let differs = jobs.is_outdated(model, job) && !jobs.lacks_nothing(model, job);
        let is_outdated = differs || real.has_withdrawn_input || is_orphaned;
        agree!(Kind::Current, real.is_outdated, is_outdated, "whether {id} is outdated");
        // A log that has lost a job's files cannot tell which of them a withdrawal meant.
        let holds = jobs.has_withdrawn_input(model, job);
        let was_meant = |listing: &Listing| {
            self.told.iter().any(|it| it.did_change && it.withdraws(listing.file.1))
                || model.listings.iter().any(|it| it.file == listing.file && it.is_withdrawn)
        };
        let may_hold = || {
            job.may_hold_any_withdrawn_file(model)
                || job.listings().iter().any(was_meant) && jobs.has_other_rows(model, job)
        };
        agree!(
            Kind::Withdrawn,
            real.has_withdrawn_input,
            holds || real.has_withdrawn_input && may_hold(),
            "whether {id} holds a withdrawn file"
        );
        let may_be_left_behind = is_outdated && matches!(job.read, Read::Results(_));
        agree!(
            Kind::Withdrawn,
            real.is_void,
            real.has_withdrawn_input || is_orphaned && job.schedule.is_some() || real.is_void && may_be_left_behind,
            "whether {id} is void"
        );
        let (said, least) = (real.later_rows, jobs.later_rows(model, job));
        ensure!(
            (said >= least || real.known_later_rows().is_none() && self.epoch > 0) && (is_outdated || said == 0),
            Kind::LaterRows,
            "{id} has {said} later rows, not {least}"
        );
        Ok(())
    }

    fn rests_on_a_lost_successor(&self, job: &Job) -> bool {
        self.log.jobs.may_have_lost_a_successor(&self.log.model, job)
            || matches!(&job.read, Read::Results(results) if results.iter().any(|it| self.rests_on_a_lost_successor(it)))
    }

    fn compare_what_is_served(&self, schedule: Schedule, window: Window) -> Check {
        let Log { state, jobs, .. } = &self.log;
        let served = |only_final| {
            let newest = state.results(schedule.name(), Some(real::window(window)), only_final, 1).pop();
            newest.filter(|it| it.windows.contains(&real::window(window))).map(|it| it.id)
        };
        let id = |job: Option<&Job>| job.map(|it| it.id.clone());
        agree!(Kind::Served, served(false), id(jobs.results(schedule, window).next()), "the last result");
        let is_sound = |job: &&Job| self.standing(job) != Standing::Void;
        let last_final = jobs.results(schedule, window).find(|job| !job.is_provisional).filter(is_sound);
        agree!(Kind::Served, served(true), id(last_final), "the final result");
        let held = last_final
            .into_iter()
            .flat_map(Job::listings)
            .find(|it| it.rows > 0 && is_withdrawn(&self.told, it.file.1))
            .map(|it| it.file);
        ensure!(
            held.is_none(),
            Kind::Promise,
            "{:?} is served as final with a withdrawn file: {held:?}",
            id(last_final)
        );
        Ok(())
    }

    fn follow(&mut self, schedule: Schedule) -> Check {
        let (Log { state, model, jobs, .. }, follower) = (&self.log, self.followers.entry(schedule).or_default());
        let ask = |cursor| state.changes(schedule.name(), cursor, usize::MAX);
        if std::mem::replace(&mut follower.epoch, self.epoch) < self.epoch
            && !ask(follower.cursor).is_ok_and(|it| it.is_some())
        {
            *follower = Follower { epoch: self.epoch, ..Follower::default() };
        }
        let page = ask(follower.cursor).map_err(|refusal| (Kind::Feed, refusal.to_string()))?.unwrap_or_default();
        follower.cursor = page.cursor;
        for change in page.changes {
            follower.copy.insert(real::index_of(change.window), (change.job_id, change.standing.unwrap_or_default()));
        }
        for job in schedule.windows().filter_map(|window| jobs.results(schedule, window).next()) {
            // It may hear only with a later commit that a result is good again.
            let copy = self.followers[&schedule].copy.get(&job.window).cloned().unwrap_or_default();
            let is_void_needlessly = state.job(&job.id).is_some_and(|it| it.since_pin.has_withdrawn_input)
                && !jobs.has_withdrawn_input(model, job);
            let least = match is_void_needlessly {
                false => self.standing(job),
                true if jobs.is_outdated(model, job) => Standing::Outdated,
                true => Standing::Current,
            };
            let standing = std::cmp::max_by_key(least, copy.1, |&it| it as u8);
            agree!(Kind::Feed, copy, (job.id.clone(), standing), "a follower's copy");
        }
        Ok(())
    }

    /// `compare_job` has checked what the real state says of it.
    pub fn standing(&self, job: &Job) -> Standing {
        match self.log.state.job(&job.id).map(|it| it.since_pin).unwrap_or_default() {
            since if since.is_void => Standing::Void,
            since if since.is_outdated => Standing::Outdated,
            _ => Standing::Current,
        }
    }

    /// `compare_job` says when one may be.
    pub fn reads_a_void_result(&self, read: &Read) -> bool {
        matches!(read, Read::Results(results) if results.iter().any(|it| self.standing(it) == Standing::Void))
    }
}
