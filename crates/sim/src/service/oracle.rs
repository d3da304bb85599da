//! Holds the log's state, and every job's input, against the record.
//!
//! It looks at each state as a leader applies it, without using the network. Simulated time stands still until it has
//! looked, so whatever was acknowledged at an earlier instant is in that state, and in any pin that is new in it.

use std::borrow::Cow;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{AuditEntry, Gaps, Job, JobFilter, JobState, Leadership, ListedFile, PAGE_ITEMS_MAX, State};
use xorcast_model::{Digest, NodeId, Window};
use xorcast_toy::Row;

use super::Service;
use super::plot::{LOOKUP, NAMED, TABLE};
use super::record::{Backfill, Content, File, FileId, Receipt, Record};
use super::spool::Removal;
use crate::clients::check_copies;
use crate::{Promise, Regime};

const AUDIT_INTERVAL: Duration = Duration::from_millis(400);
/// Two sane clocks differ by this much at most, and one may date a file that the other expires.
const CLOCK_SPREAD: Duration = Duration::from_secs(4);
/// The scheduler judges a state, and its job is pinned in a later one.
const PIN_TIME_MAX: Duration = Duration::from_secs(1);
const FOR_EVER: Duration = Duration::from_secs(86_400);

pub type Check<T = ()> = Result<T, (Promise, String)>;
/// The rows that each file gives to a window.
pub type Input = BTreeMap<FileId, Vec<Row>>;

#[derive(Default)]
pub struct Oracle {
    /// The furthest that any leader has come.
    pub state: State,
    /// Those before it, with when each was replaced.
    pub recent_states: VecDeque<(Instant, State)>,
    /// Whether the table had a source in the state before. Several entries may lie between the two.
    had_source: bool,
    pub jobs: BTreeMap<String, Pinned>,
    pub expired: BTreeSet<Window>,
    manifests: BTreeMap<xorcast_model::Digest, bytes::Bytes>,
    /// The windows that the log has, each with its number of files and the time that this last grew, if that was seen.
    growth: BTreeMap<Window, (u64, Option<Instant>)>,
    /// The log has listed a manifest of these that none of its keepers had.
    with_a_lost_manifest: BTreeSet<Window>,
}

impl Oracle {
    fn files(&self, window: Window) -> Vec<xorcast_catalog::File> {
        with_files(&self.state).input().files(TABLE, window, None, PAGE_ITEMS_MAX)
    }
}

pub struct Pinned {
    pub job: Job,
    pub at: Instant,
    /// `None` once the log may have forgotten.
    pub input: Option<Input>,
    /// Files that the window had, and that it left out. They are not later ones if another box stores them again.
    left_out: BTreeSet<FileId>,
    /// `None` if the reference run fails.
    pub reference: Option<Vec<u8>>,
    pub was_read: bool,
}

impl Service<'_> {
    pub(super) async fn watch_for_ever(&self) {
        let follow = |mut lead: Leadership| async move {
            loop {
                let state = lead.state(State::clone);
                self.judge(self.unsealed(state).and_then(|state| self.observe(&state)));
                lead.changed().await;
            }
        };
        let watch = async |id| {
            loop {
                self.world.ask(id, FOR_EVER, async |node| node.catalog.while_leading(follow).await).await;
                // Much less than a box needs to become the leader.
                sleep(Duration::from_millis(10)).await;
            }
        };
        let audit = async {
            loop {
                sleep(AUDIT_INTERVAL).await;
                self.judge(self.audit());
            }
        };
        tokio::join!(biased; join_all(self.world.scenario.grid.nodes().map(watch)), audit);
    }

    /// More than s disks have gone back, and every box is down. No acknowledgement binds the log any longer.
    pub(super) fn forget(&self) {
        self.judge(self.audit());
        let (oracle, record) = (&mut *self.oracle.borrow_mut(), &mut *self.record.borrow_mut());
        (oracle.state, oracle.expired, oracle.growth) = Default::default();
        oracle.jobs.values_mut().for_each(|pinned| pinned.input = None);
        self.plot.windows.iter().for_each(|&window| record.forget_window(window));

        (record.known, record.established, record.expected, record.first_receipt) = Default::default();
    }

    fn unsealed(&self, mut state: State) -> Check<State> {
        for manifest in Vec::from_iter(state.input().manifests().cloned()) {
            let (object, oracle) = (&manifest.stored.object, &mut *self.oracle.borrow_mut());
            let lacks = |id| self.world.process(id).is_some_and(|it| !it.node.vault.has(object.id));
            if object.placement.keepers.iter().all(|it| lacks(it.node)) {
                // It may have no rows of a window, and only what was refused or promised for it.
                let has_it = |&it: &Window| state.input().manifests_in(TABLE, it).contains(&manifest);
                oracle.with_a_lost_manifest.extend(self.plot.windows.iter().copied().filter(has_it));
            }
            let digest = manifest.stored.digest;
            if let Entry::Vacant(entry) = oracle.manifests.entry(digest) {
                entry.insert(self.world.manifest(digest).ok_or((Promise::Durable, format!("no box made {manifest}")))?);
                self.world.history.count("manifests sealed");
            }
            let sealed = xorcast_catalog::Sealed::open(&manifest.stored, &oracle.manifests[&digest]);
            state.unseal(&manifest, sealed.map_err(|why| (Promise::Durable, format!("{manifest}: {why}")))?);
        }
        Ok(state)
    }

    fn observe(&self, state: &State) -> Check {
        if state.position() <= self.oracle.borrow().state.position() {
            return Ok(());
        }
        let earlier = std::mem::replace(&mut self.oracle.borrow_mut().state, state.clone());
        self.oracle.borrow_mut().had_source = has_source(&earlier);
        let now = (earlier.position() > 0).then(Instant::now);
        self.oracle.borrow_mut().recent_states.retain(|(at, _)| at.elapsed() <= PIN_TIME_MAX);
        self.oracle.borrow_mut().recent_states.push_back((Instant::now(), earlier));
        self.note_removals()?;
        self.plot.windows.iter().try_for_each(|&window| self.check_expiry(state, window, now))?;
        let jobs = state.jobs(&JobFilter::default(), None, PAGE_ITEMS_MAX);
        // An ID that a forced recovery has retired has no window.
        jobs.into_iter().rev().filter(|job| !job.windows.is_empty()).try_for_each(|job| self.observe_job(state, job))
    }

    fn observe_job(&self, state: &State, job: Job) -> Check {
        let known = self.oracle.borrow().jobs.get(&job.id).map(|it| (it.job.clone(), it.reference.is_none()));
        let Some((known, must_fail)) = known.filter(|(it, _)| it.submitted == job.submitted) else {
            return self.check_pin(state, job);
        };
        let kind = if job.is_provisional() { "provisional" } else { "final" };
        match &job.state {
            _ if !known.is_running() => {}
            JobState::Committed(_) if must_fail => {
                return Err((Promise::RightBytes, format!("{} commits, though the reference run fails", job.id)));
            }
            JobState::Failed(_) if must_fail => {
                self.note(format_args!("{} fails, as the reference run does", job.id));
                self.world.history.count("jobs that rightly failed");
            }
            JobState::Committed(committed) => {
                self.note(format_args!("{} commits", job.id));
                self.world.history.count(format!("results: {kind}"));
                check_copies(self.world, &job, Some(self.oracle.borrow().jobs[&job.id].at));
                let has =
                    |figures: &BTreeMap<String, u64>, name: &str| figures.get(name).is_some_and(|&figure| figure > 0);
                if committed.output.parts.iter().any(|part| part.object.excerpt.is_some()) {
                    self.world.history.count("results: with parts of an earlier output");
                }
                if has(&committed.stats.bytes, "reused") {
                    let whose = if job.schedule.is_some() { "" } else { ", by hand" };
                    self.world.history.count(format!("results: built on rounds{whose}"));
                    for (_, upset) in self.record.borrow().upsets.iter().filter(|it| job.windows.contains(&it.0)) {
                        self.world.history.count(format!("results: built on rounds, in a window with {upset:?}"));
                    }
                    let signs = ["results_reused", "tasks_moved", "rebuilt"].into_iter();
                    for sign in
                        signs.filter(|sign| has(&committed.stats.counts, sign) || has(&committed.stats.bytes, sign))
                    {
                        self.world.history.count(format!("results: built on rounds, with {sign}"));
                    }
                }
            }
            JobState::Failed(failed) if self.world.scenario.regime == Regime::Within => {
                return Err((Promise::Progress, format!("{} failed with at most s faults: {}", job.id, failed.error)));
            }
            JobState::Failed(failed) => self.note(format_args!("{} fails: {}", job.id, failed.error)),
            JobState::Running(_) | JobState::Cancelled(_) => {}
        }
        self.oracle.borrow_mut().jobs.entry(job.id.clone()).and_modify(|pinned| pinned.job = job);
        Ok(())
    }

    fn check_pin(&self, state: &State, job: Job) -> Check {
        let (id, window) = (&job.id, job.windows.first().copied().expect("it has a window"));
        self.note(format_args!("{id} is pinned ({}) and lacks [{}]", job.sql, job.pin.gaps));
        let files =
            with_files(state).pinned_input(id).map_err(|error| (Promise::Retention, format!("{id}: {error}")))?.files;
        let is_vouched_for_by_hand = job.schedule.is_none() && !is_past(self.record.borrow().first_receipt);
        let input = self.check_input(window, &files[TABLE], &job.pin.gaps, is_vouched_for_by_hand);
        let input = input.map_err(|(promise, what)| (promise, format!("job {id}: {what}")))?;
        self.check_query(state, &job, window)?;
        self.check_left_out(state, &job, window).map_err(|why| (Promise::Final, format!("job {id} {why}")))?;
        let is_stop_since_pin = |it: &AuditEntry| it.position > job.pin.position && it.what.starts_with("stopped ");
        let may_have_had_source =
            self.oracle.borrow().had_source && state.audit(None, usize::MAX).iter().any(is_stop_since_pin);
        if job.schedule.is_some() && !job.is_provisional() && !has_source(state) && !may_have_had_source {
            return Err((Promise::Final, format!("job {id} is final, and its table has no source")));
        }

        let record = self.record.borrow();
        let strays = input.iter().map(|(id, rows)| {
            let content = &record.files[id].content;
            if rows.len() == content.all_rows().len() { 0 } else { content.strays.len() as u64 }
        });
        let (strays, said) = (strays.sum::<u64>(), job.pin.set_aside_rows);
        if strays != said {
            return Err((Promise::Final, format!("job {id} says that {said} rows were set aside, not {strays}")));
        }
        let mut rows: Vec<_> = input.values().flatten().copied().collect();
        for lookup in files.get(LOOKUP).into_iter().flatten() {
            rows = xorcast_toy::joined(&rows, &record.lookups[&lookup.content]);
        }
        let verb = job.sql.split(' ').next().unwrap_or_default();
        let reference = (!xorcast_toy::overflows(&rows)).then(|| xorcast_toy::reference(verb, &rows));
        let listed = with_files(state).input().files(TABLE, window, None, PAGE_ITEMS_MAX);
        let left_out = listed.iter().filter(|it| it.rows > 0 && job.pin.gaps.left_out.contains(&it.segment));
        let left_out = left_out.map(|it| self.identify(it)).collect();
        let pinned =
            Pinned { job: job.clone(), at: Instant::now(), input: Some(input), left_out, reference, was_read: false };
        self.oracle.borrow_mut().jobs.insert(job.id, pinned);
        Ok(())
    }

    /// A window keeps the SQL and the lookup versions of its last result, unless a backfill has been asked for since.
    fn check_query(&self, state: &State, job: &Job, window: Window) -> Check {
        let is_earlier_result = |it: &Cow<Job>| it.output().is_some() && it.pin.position < job.pin.position;
        let earlier = || job.schedule.iter().flat_map(|name| state.revisions(name, window)).filter(is_earlier_result);
        // A provisional answer from no rows is never a window's first result.
        let has_result = earlier().any(|it| !it.is_provisional() || it.pin.window_rows() > 0);
        let Some(last) = earlier().next().filter(|_| has_result) else {
            return Ok(());
        };
        // Versions go by position, which means nothing once the log has forgotten.
        let last_pinned = self.oracle.borrow().jobs.get(&last.id).filter(|it| it.input.is_some()).map(|it| it.at);
        let is_since = |it: &Backfill| it.window == window && (it.granted.is_none() || it.granted >= last_pinned);
        // The query that a window took while a table was unconfirmed may be one that the lost history had replaced.
        let was_confirmed = earlier().any(|it| it.has_query_of(&last) && it.pin.gaps.doubted_tables.is_none());
        let must_keep = last_pinned.is_some() && was_confirmed && !self.record.borrow().backfills.iter().any(is_since);
        if must_keep && (&last.sql, &last.pin.versions) != (&job.sql, &job.pin.versions) {
            return Err((Promise::KeepsQuery, format!("{} has other SQL or lookup versions than {}", job.id, last.id)));
        }
        Ok(())
    }

    /// Holds at any time, whether or not a job is pinned just then.
    pub(super) fn audit(&self) -> Check {
        self.note_removals()?;
        for &window in &self.plot.windows {
            let (input, oracle) = (self.present_input(window)?, self.oracle.borrow());
            for pinned in oracle.jobs.values().filter(|it| it.job.windows.contains(&window)) {
                if let Some(earlier) = pinned.input.as_ref().filter(|_| !oracle.expired.contains(&window)) {
                    self.check_later_rows(pinned, window, earlier, &input)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn is_any_job_running(&self) -> bool {
        self.oracle.borrow().state.running_jobs().next().is_some()
    }

    pub(super) fn present_gaps(&self, window: Window) -> Gaps {
        self.oracle.borrow().state.gaps(&[TABLE.to_owned()].into(), &[window].into())
    }

    /// What a job would read now.
    pub(super) fn present_input(&self, window: Window) -> Check<Input> {
        let files = self.oracle.borrow().files(window);
        let has_no_table = self.oracle.borrow().state.input().table(TABLE).is_none();
        let input = self.check_input(window, &files, &self.present_gaps(window), has_no_table);
        input.map_err(|(promise, what)| (promise, format!("window {window}: {what}")))
    }

    fn check_later_rows(
        &self,
        Pinned { job, left_out, .. }: &Pinned,
        window: Window,
        pinned: &Input,
        present: &Input,
    ) -> Check {
        let later = present.iter().filter(|(id, _)| {
            !pinned.contains_key(id) && !left_out.contains(id) && !self.is_left_out(id, window, &job.pin.gaps)
        });
        let (rows, said) = (later.map(|(_, rows)| rows.len() as u64).sum::<u64>(), job.since_pin.later_rows);
        // A file that was taken out and listed again counts as later, too.
        let is_exact = !job.pin.gaps.leaves_out_files() && !self.record.borrow().may_have_taken_back(window);
        if said < rows || is_exact && said > rows {
            return Err((Promise::Final, format!("job {} says that {said} rows came later, not {rows}", job.id)));
        }
        Ok(())
    }

    fn is_left_out(&self, id: &FileId, window: Window, gaps: &Gaps) -> bool {
        let is_meant = |it: &ListedFile| {
            let file = &self.record.borrow().files[id];
            // Collectors reuse names in their spools, so such a file is known by the digest in its label.
            let is_same = match it.name.rsplit_once('~') {
                Some((_, digits)) => file.content.sha256.starts_with(digits),
                None => it.name == file.name,
            };
            it.window == window && id.0.is_none_or(|node| node == it.node) && is_same
        };
        if gaps.left_out_of(TABLE).files().any(is_meant) {
            return true;
        }
        let is_on_one = |node| self.world.scenario.grid.segment_of(node).is_some_and(|it| gaps.left_out.contains(&it));
        // Only its listing tells which box took a file of the named source.
        let is_listed_on_one =
            || self.oracle.borrow().files(window).iter().any(|it| it.content == id.1 && is_on_one(it.node));
        !gaps.left_out.is_empty() && id.0.map_or_else(is_listed_on_one, is_on_one)
    }

    /// The rows come from the record. The cluster only says which files it has.
    fn check_input(
        &self,
        window: Window,
        files: &[xorcast_catalog::File],
        gaps: &Gaps,
        is_exempt: bool,
    ) -> Check<Input> {
        let mut input = Input::new();
        for listed in files.iter().filter(|listed| listed.rows > 0) {
            let id = self.identify(listed);
            let (file, is_spooled) = (&self.record.borrow().files[&id], listed.name.contains('~'));
            let own_rows = file.content.rows.get(&window).cloned().unwrap_or_default();
            let rows = if is_spooled { own_rows } else { file.content.all_rows() };
            if listed.rows != rows.len() as u64 || input.insert(id, rows).is_some() {
                return Err((Promise::CountsOnce, format!("{} is listed twice, or with other rows", file.name)));
            }
        }
        let (record, oracle) = (&*self.record.borrow(), self.oracle.borrow());
        let has_expired = oracle.expired.contains(&window);
        if has_expired && !record.refilled.contains(&window) && !gaps.expired.contains(&window) {
            return Err((Promise::Retention, "its input has expired, and it does not say so".into()));
        }
        for (id, file) in record.files.iter().filter(|_| !has_expired) {
            let is_left_out = self.is_left_out(id, window, gaps);
            if is_past(file.acknowledged(window)) && !file.is_disowned && !is_left_out && !input.contains_key(id) {
                return Err((Promise::Durable, format!("{} was acknowledged, and is not listed", file.name)));
            }
            let is_remembered = file.content.rows.keys().all(|window| !oracle.expired.contains(window));
            if is_past(file.withdrawn) && is_remembered && input.contains_key(id) {
                return Err((Promise::Final, format!("{} was withdrawn, and is listed", file.name)));
            }
        }
        if gaps.is_empty() && !is_exempt {
            self.check_final(record, window, &input, has_expired)
                .map_err(|why| (Promise::Final, format!("it is final, but {why}")))?;
        }
        Ok(input)
    }

    /// The input is what the receipts name, no less and no more, but for what an operator has answered for.
    fn check_final(&self, record: &Record, window: Window, input: &Input, has_expired: bool) -> Result<(), String> {
        let lacks = |id: &FileId| {
            let file = &record.files[id];
            let is_in = match file.content.is_sound() {
                true => input.contains_key(id),
                false => record.refilled.contains(&window) || file.was_ever_pushed && input.contains_key(id),
            };
            file.content.rows.contains_key(&window) && !is_in && !file.is_disowned
        };
        let first_lacking =
            |receipt: &Receipt| receipt.files.iter().find(|id| lacks(id)).map(|id| &record.files[id].name);
        // It has sent nothing of so early a time, and this window was final before it was heard of.
        let came_afterwards = |index, since| {
            let is_early = |it: &Receipt| it.author == index && it.window <= window && is_past(it.acknowledged);
            let was_final = |Pinned { job, at, .. }: &Pinned| {
                *at <= since && !job.is_provisional() && job.slot().is_some_and(|it| it.1 == window)
            };
            !record.receipts.iter().any(is_early)
                && input.keys().all(|id| record.files[id].author != Some(index))
                && self.oracle.borrow().jobs.values().any(was_final)
        };
        for (&index, &since) in &record.known {
            if !is_past(Some(since)) || record.excused.contains(&(index, window)) || came_afterwards(index, since) {
                continue;
            }
            let receipts = || record.receipts.iter().filter(|it| (it.author, it.window) == (index, window));
            // Each names all that the earlier ones do.
            let binding = receipts().rfind(|it| is_past(it.acknowledged) && !has_expired).or(receipts().next());
            let source = &self.plot.collectors[index].source;
            if let Some(name) = first_lacking(binding.ok_or(format!("{source} has written no receipt"))?) {
                return Err(format!("it lacks {name}, which a receipt of {source} names"));
            }
        }
        for (id, rows) in input {
            let file = &record.files[id];
            let is_named = record.receipts.iter().any(|it| it.window >= window && it.files.contains(id));
            let is_excused = record.excused.iter().any(|&(index, at)| {
                // An operator stands in only for a receipt that has not come. A pushed file may be another source's.
                let is_its_receipt = |it: &Receipt| (it.author, it.window) == (index, at) && is_past(it.acknowledged);
                let stands_in = file.was_ever_pushed || has_expired || !record.receipts.iter().any(is_its_receipt);
                at >= window && self.plot.collectors[index].source.node == id.0 && stands_in
            });
            if !file.content.is_sound() && !file.was_ever_pushed {
                return Err(format!("it has {}, which is flawed", file.name));
            }
            if !is_named && !is_excused {
                return Err(format!("no receipt names {}", file.name));
            }
            if file.content.rows.get(&window) != Some(rows) && !is_excused {
                return Err(format!("it has rows of {} that belong to other windows, or to none", file.name));
            }
        }
        Ok(())
    }

    /// `now` is `None` in the first state that is seen, whose files may have come at any time.
    fn check_expiry(&self, state: &State, window: Window, now: Option<Instant>) -> Check {
        let after = Some(Window { start_unix_s: window.start_unix_s + 1 });
        let files = state.windows(TABLE, after, 1).pop().filter(|it| it.window == window).map(|it| it.totals.files);
        let is_called_expired = self.present_gaps(window).expired.contains(&window);
        let oracle = &mut *self.oracle.borrow_mut();
        let before = oracle.growth.remove(&window);
        if let Some(files) = files {
            let grew = before.filter(|(earlier, _)| files <= *earlier).map_or(now, |(_, grew)| grew);
            oracle.growth.insert(window, (files, grew));
        }
        let had_files = before.filter(|(files, _)| *files > 0);
        let has_gone = had_files.is_some() && files.is_none();
        if !(has_gone || is_called_expired && !oracle.expired.contains(&window)) {
            return Ok(());
        }
        self.note(format_args!("window {window} expires"));
        self.world.history.count("windows expired");
        oracle.expired.insert(window);
        // A forced recovery calls a window expired if it restores a scheduled result of other input than the log has.
        let is_scheduled = |it: &Pinned| it.job.schedule.is_some() && it.job.windows.contains(&window);
        let may_have_recovered = self.world.scenario.regime == Regime::Amnesia && self.world.may_have_forgotten();
        if !has_gone && may_have_recovered && oracle.jobs.values().any(is_scheduled) {
            return Ok(());
        }
        // So does a leader that gives up a manifest, which takes more than s lost disks.
        if !has_gone && self.is_given_up(oracle, state, window) {
            return Ok(());
        }
        let retention = self.plot.retention_s.map_or(FOR_EVER, Duration::from_secs);
        match had_files.and_then(|(_, grew)| Some(grew?.elapsed())).filter(|&age| age + CLOCK_SPREAD < retention) {
            Some(age) => Err((Promise::Retention, format!("window {window} expired {age:?} after its last file"))),
            None => Ok(()),
        }
    }

    fn is_given_up(&self, oracle: &Oracle, state: &State, window: Window) -> bool {
        self.world.scenario.regime == Regime::Amnesia
            && oracle.with_a_lost_manifest.contains(&window)
            && state.input().is_lost(TABLE, window)
    }

    /// Those of which the leader has given up a manifest.
    pub(super) fn given_up_windows(&self) -> BTreeSet<Window> {
        let oracle = self.oracle.borrow();
        oracle.expired.iter().copied().filter(|&it| self.is_given_up(&oracle, &oracle.state, it)).collect()
    }

    /// A file that leaves a spool has been acknowledged, unless all its rows were set aside.
    pub(super) fn note_removals(&self) -> Check {
        for node in self.world.scenario.grid.nodes() {
            for removal in self.spool(node).take_removals() {
                match removal.path.extension().is_some_and(|ending| ending == "receipt") {
                    true => self.note_removed_receipt(node, &removal),
                    false => self.note_removed_file(node, removal)?,
                }
            }
        }
        Ok(())
    }

    fn note_removed_receipt(&self, node: NodeId, Removal { path, bytes, at, .. }: &Removal) {
        let record = &mut *self.record.borrow_mut();
        let is_it = |receipt: &Receipt| {
            let collector = &self.plot.collectors[receipt.author];
            let claimed = collector.folder().join(format!(".taking/{}.receipt", receipt.window));
            collector.source.node.is_none_or(|it| it == node) && claimed == *path && receipt.text.as_bytes() == bytes
        };
        for index in Vec::from_iter((0..record.receipts.len()).filter(|&index| is_it(&record.receipts[index]))) {
            record.acknowledge_receipt(index, true, *at);
        }
    }

    fn note_removed_file(&self, node: NodeId, Removal { path, bytes, at, lines_set_aside }: Removal) -> Check {
        let id = self.learn(node, &path, bytes);
        let record = &mut *self.record.borrow_mut();
        let file = record.files.get_mut(&id).expect("it was just learnt");
        // What an earlier try set aside stays there when a later one succeeds.
        let is_listed = |&window: &Window| {
            self.oracle
                .borrow()
                .files(window)
                .iter()
                .any(|it| it.content == id.1 && id.0.is_none_or(|node| node == it.node))
        };
        let is_all_set_aside = lines_set_aside > 0 && lines_set_aside == file.content.text.lines().count();
        if is_all_set_aside && (file.content.rows.is_empty() || !file.content.rows.keys().all(is_listed)) {
            return Ok(());
        }
        if lines_set_aside < file.content.strays.len() || !file.content.is_readable {
            return Err((Promise::Durable, format!("{} left its spool, and rows of it are nowhere", file.name)));
        }
        // Another folder's empty file is another file.
        let author = file.author.map(|index| &self.plot.collectors[index]);
        if author.is_none_or(|it| it.pushes() || path.ancestors().nth(2) == Some(&it.folder())) {
            file.spooled.get_or_insert(at);
        }
        // The audit looks only at the plot's windows.
        let (oracle, oldest) =
            (self.oracle.borrow(), file.content.rows.keys().next().filter(|it| **it < self.plot.windows[0]));
        let is_lacking = |window: &&Window| !oracle.files(**window).iter().any(|it| it.content == id.1);
        match oldest.filter(|_| self.plot.retention_s.is_none() && !file.is_wrong()).filter(is_lacking) {
            Some(window) => Err((Promise::Durable, format!("{} left its spool, and {window} lacks it", file.name))),
            None => Ok(()),
        }
    }

    fn identify(&self, listed: &xorcast_catalog::File) -> FileId {
        let ids = [None, Some(listed.node)].map(|holder| (holder, listed.content));
        let known = ids.into_iter().find(|id| self.record.borrow().files.contains_key(id));
        known.unwrap_or_else(|| {
            let (path, bytes) = self.spool(listed.node).read_at(listed.content).expect("a box lists what it has read");
            self.learn(listed.node, &path, bytes)
        })
    }

    /// Bytes that no collector finished are a fragment.
    fn learn(&self, node: NodeId, path: &Path, bytes: Vec<u8>) -> FileId {
        let id = (Some(node).filter(|_| path.iter().all(|folder| folder != NAMED)), Digest::of(&bytes));
        self.record.borrow_mut().files.entry(id).or_insert_with(|| {
            let content = Content::new(String::from_utf8(bytes).expect("collectors write text"), self.plot.window_s);
            let name = format!("fragment {}", &content.sha256[..16]);
            self.world.history.count("fragments taken");
            File::new(content, None, name)
        });
        id
    }
}

pub(super) fn with_files(state: &State) -> xorcast_catalog::WithFiles<'_> {
    state.unsealed().expect("the oracle's copy has all its files back")
}

fn has_source(state: &State) -> bool {
    state.feeds(TABLE, Window::EARLIEST).iter().any(|feed| !feed.is_stopped)
}

fn is_past(at: Option<Instant>) -> bool {
    at.is_some_and(|at| at < Instant::now())
}
