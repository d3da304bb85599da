//! What a converted state must have in common with the old one.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_input::Rule;
use xorcast_legacy::Replica;
use xorcast_legacy::state as old;
use xorcast_model::{Digest, Window, cbor, engine};
use {xorcast_book as book, xorcast_input as input};

type Outcome = Result<(), String>;

macro_rules! ensure {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err(format!($($message)+));
        }
    };
}

pub struct Pair {
    old: old::State,
    new: book::State,
}

fn sorted(files: impl IntoIterator<Item = impl Into<input::File>>) -> Vec<input::File> {
    let mut files = Vec::from_iter(files.into_iter().map(Into::into));
    files.sort_by_cached_key(cbor::encode);
    files
}

/// Late rows may be joined across windows in other ways.
fn chunks(files: Vec<input::File>) -> BTreeSet<(u64, u32)> {
    let objects = files.into_iter().flat_map(|file| file.objects);
    let runs = objects.map(|it| (it.id.0, it.excerpt.map_or(0, |excerpt| excerpt.first_chunk), it.chunks));
    runs.flat_map(|(id, first, count)| (first..first + count).map(move |chunk| (id, chunk))).collect()
}

fn take_in(state: &mut book::State, table: &str, intake: input::Intake) -> Result<book::Applied, book::Refusal> {
    state.apply(input::Command::Intake { table: table.to_owned(), intake }.into())
}

impl Pair {
    /// One voter converts what it has replayed, another a snapshot, and a third is sent the result.
    pub fn of(replica: &Replica) -> Result<Self, String> {
        let converted = cbor::encode(&replica.clone().convert());
        let loaded = Replica::from_snapshot(&replica.to_snapshot()).unwrap();
        ensure!(converted == cbor::encode(&loaded.convert()), "two voters differ");
        let mut old = replica.state.clone();
        old.catch_up();
        Ok(Self { old, new: cbor::decode(&converted).unwrap() })
    }

    fn jobs(&self) -> Vec<old::Job> {
        self.old.jobs(&Default::default(), None, 1_000)
    }

    /// Those that are kept, and those that jobs have read.
    fn windows(&self) -> BTreeSet<(String, Window)> {
        let read = BTreeSet::from_iter(self.jobs().into_iter().flat_map(|job| job.windows));
        let of_table = |old::Table { name, .. }| {
            let kept = self.old.windows(&name, None, 20).into_iter().map(|it| it.window);
            kept.chain(read.iter().copied().take(20)).map(move |window| (name.clone(), window))
        };
        self.old.tables().into_iter().filter(|table| !table.is_lookup).flat_map(of_table).collect()
    }

    pub fn check_input(&self) -> Outcome {
        let input = self.new.input();
        for (table, window) in self.windows() {
            let files = sorted(self.old.files(&table, window, None, 1_000));
            ensure!(
                files == sorted(input.unsealed().unwrap().files(&table, window, None, 1_000)),
                "{window} has other files"
            );
            ensure!(files.iter().flat_map(|it| &it.objects).all(|it| input.lists(it.id)), "{window} would be swept");
            for is_scheduled in [false, true] {
                let then = self.old.gaps_in(&[table.clone()].into(), &[window].into(), None, is_scheduled);
                let now = input.wholeness(&table, window, is_scheduled);
                ensure!(then.is_empty() || !now.is_whole(), "{window} has become whole: {then}");
                ensure!(!then.is_empty() || self.is_only_stricter(&table, window, &now), "{window} was whole: {now:?}");
            }
        }
        Ok(())
    }

    /// Equal and flawed files now need an operator's word, and a schedule asks as much of a refill as a job by hand did.
    fn is_only_stricter(&self, table: &str, window: Window, now: &input::Wholeness) -> bool {
        let is_asked = |it: &input::Shortfall| {
            *it == input::Shortfall { via: it.via, doubts: it.doubts.clone(), ..Default::default() }
                && it.doubts.iter().all(|doubt| !matches!(doubt.cause, input::Cause::Other(_)))
        };
        let by_hand = self.old.gaps_in(&[table.to_owned()].into(), &[window].into(), None, false);
        now.shortfalls.iter().all(|(_, it)| is_asked(it))
            && now.refused_files.len() <= now.shortfalls.iter().map(|(_, it)| it.doubts.len()).sum()
            && !now.is_sourceless
            && (!now.is_expired || !by_hand.expired.is_empty())
    }

    pub fn check_jobs(&self) -> Outcome {
        for old in self.jobs() {
            let (id, new) = (&old.id, self.new.job(&old.id).ok_or(format!("{} is gone", old.id))?);
            ensure!((old.output(), old.is_provisional()) == (new.output(), new.is_provisional()), "{id} has changed");
            let parts = new.output().into_iter().flat_map(|output| &output.parts);
            ensure!(self.new.unlisted(&Vec::from_iter(parts.map(|it| it.object.id))).is_empty(), "{id} would be swept");
            let (then, now) = (old.since_pin, new.since_pin);
            // A withdrawal did not reach the jobs whose files a forced recovery had lost.
            let is_as_void = then.has_withdrawn_input == now.has_withdrawn_input
                || (now.has_withdrawn_input && self.has_restored(""));
            ensure!(is_as_void, "{id} was {then:?}, and is {now:?}");
            ensure!(then.later_rows <= now.later_rows, "{id} lacked more rows: {then:?}, {now:?}");
            match (self.old.pinned_input(id), self.new.unsealed().unwrap().pinned_input(id)) {
                (Ok(then), Ok(mut now)) => {
                    ensure!(then.query == engine::Query { window: None, ..now.query }, "{id} has another query");
                    for (table, files) in then.files {
                        ensure!(
                            Some(chunks(sorted(files))) == now.files.remove(&table).map(chunks),
                            "{id} has other files"
                        );
                    }
                    let read = then.results.values().flatten().map(|it| it.job_id.clone());
                    ensure!(
                        read.eq(now
                            .results
                            .iter()
                            .flat_map(|(table, it)| self.new.job_ids(table, &xorcast_book::Bundle::all_of(it)))),
                        "{id} has other results"
                    );
                }
                // It has no digest, and in a window that a forced recovery lost its totals prove nothing.
                (Ok(_), Err(_)) if then.has_withdrawn_input && self.reads_lost_window(&new) => {}
                (Ok(_), Err(refusal)) => return Err(format!("{id} can no longer be verified: {refusal}")),
                (Err(_), Ok(now)) => {
                    let has_all = |(table, files)| input::Totals::of(files).rows == old.pin.tables[table].rows;
                    ensure!(now.files.iter().all(has_all), "{id} would run on a part of its input");
                }
                (Err(_), Err(_)) => {}
            }
        }
        Ok(())
    }

    fn reads_lost_window(&self, job: &book::Job) -> bool {
        job.pin.reads.keys().any(|table| job.windows.iter().any(|&window| self.new.input().is_lost(table, window)))
    }

    pub fn check_results(&self) -> Outcome {
        for name in BTreeSet::from_iter(self.jobs().into_iter().filter_map(|job| job.schedule)) {
            for only_final in [false, true] {
                let then = Vec::from_iter(self.old.results(&name, None, only_final, 1_000).into_iter().map(|it| it.id));
                let now = Vec::from_iter(self.new.results(&name, None, only_final, 1_000).into_iter().map(|it| it.id));
                // A job that was restored after a later revision was not among its window's.
                let is_stricter = !only_final || now.iter().all(|id| then.contains(id));
                // And a stale roll-up was served over a result that was withheld.
                let were_stale = then
                    .iter()
                    .filter(|id| !now.contains(id))
                    .all(|id| self.old.job(id).unwrap().since_pin.has_revised_input);
                ensure!(
                    then == now || (is_stricter && ((only_final && were_stale) || self.has_restored(""))),
                    "the results were {then:?}, and are {now:?}"
                );
            }
            for old in self.old.results(&name, None, false, 1_000) {
                let (id, new) = (&old.id, self.new.job(&old.id).unwrap());
                let changes = old
                    .pin
                    .tables
                    .iter()
                    .filter_map(|(it, pinned)| Some((self.old.input_change(it, old.span())?, pinned)));
                let has_other_rows =
                    changes.clone().any(|(now, pinned)| now.rows.is_some_and(|rows| rows != pinned.rows));
                // The old rules withheld such a result too, though its job did not say so.
                let was_withheld = self.old.may_have_lost_successor(&old);
                ensure!(!was_withheld || new.since_pin.is_void, "{id} was withheld, and is not void");
                let was_current = old.since_pin == Default::default()
                    && !was_withheld
                    && !has_other_rows
                    && changes.clone().all(|(change, _)| change.at <= old.pin.position);
                // A roll-up now also shows that a result below it is about to run again.
                let is_outdated = new.since_pin.is_outdated && !old.pin.results.is_empty();
                let is_current = new.since_pin == book::SincePin { is_outdated, ..Default::default() }
                    && !(self.new.can_run_again(&new) && self.new.has_other_input(&new));
                ensure!(
                    !was_current
                        || is_current
                        || self.was_restored(id)
                        || (!old.pin.results.is_empty() && self.has_restored("")),
                    "{id} was current: {:?}",
                    new.since_pin
                );
                let lacks_rows =
                    has_other_rows && old.pin.gaps.left_out.is_empty() && self.old.pinned_input(id).is_ok();
                ensure!(!lacks_rows || self.new.has_other_input(&new), "{id} would not run again");
            }
        }
        Ok(())
    }

    /// The old rules called such a result current even if the log had lost its input.
    fn was_restored(&self, id: &str) -> bool {
        self.old.pinned_input(id).is_err() && self.has_restored(&format!("{id:?}"))
    }

    fn has_restored(&self, job: &str) -> bool {
        let line = format!("restored job {job}");
        self.new.audit(None, 1_000).iter().any(|it| it.what.starts_with(&line))
    }

    /// A collector may send its whole outbox again. No window may then be whole with other rows than under the old rules.
    pub fn check_files_that_come_again(&self, commands: &[old::Command]) -> Outcome {
        let under_both_rules = |command| [(command, input::Rules::V1), (command, input::Rules::V2)];
        for (command, rules) in commands.iter().rev().take(60).flat_map(under_both_rules) {
            let old::Command::Intake { table, intake: old::Intake::Deliver(first) } = command else { continue };
            if !first.is_complete || first.parts.len() > 20 {
                continue;
            }
            let again = old::Delivery { stored_after: self.old.position(), replaces: BTreeSet::new(), ..first.clone() };
            let (mut old, mut new) = (self.old.clone(), self.new.clone());
            let verdict =
                old.apply(old::Command::Intake { table: table.clone(), intake: old::Intake::Deliver(again.clone()) });
            // Other bytes that a collector's receipt names are no longer taken for a copy.
            if matches!(verdict, Err(old::Refusal::Copy { .. })) {
                continue;
            }
            new.set_rules(rules);
            let answer = take_in(&mut new, table, input::Intake::Deliver(todays(again)));
            // Version 2 has the box split a push of a spooled file. Until it has, the rows must stay as they were.
            if rules.has(Rule::KnownResends)
                && matches!(answer, Err(book::Refusal::Input(input::Refusal::NeedsSplit { .. })))
            {
                old = self.old.clone();
            }
            for &(window, _) in first.parts.iter().filter(|(it, _)| new.input().wholeness(table, *it, true).is_whole())
            {
                let then = rows_by_content(sorted(old.files(table, window, None, 1_000)));
                let now = rows_by_content(new.input().unsealed().unwrap().files(table, window, None, 1_000));
                ensure!(
                    then == now,
                    "{} sends {} again, and {window} has {now:?} for {then:?}",
                    first.source,
                    first.blake3
                );
            }
        }
        Ok(())
    }

    /// A withdrawal after the upgrade must reach every job from before it that holds the file.
    pub fn check_later_withdrawals(&self) -> Outcome {
        for (table, window) in self.windows().into_iter().take(6) {
            for old::File { node, name: file, rows, content, .. } in self.old.files(&table, window, None, 6) {
                let (mut old, mut new) = (self.old.clone(), self.new.clone());
                let intake = old::Intake::Withdraw { node, window, file: file.clone(), by: Default::default() };
                if rows == 0 || old.apply(old::Command::Intake { table: table.clone(), intake }).is_err() {
                    continue;
                }
                let (whom, by) = (input::Whom::Box(node), Default::default());
                match take_in(&mut new, &table, input::Intake::Withdraw { whom, window, file: file.clone(), by }) {
                    Err(refusal) if refusal.to_string().contains("source") => continue,
                    outcome => outcome.map_err(|refusal| format!("{file} cannot be withdrawn: {refusal}"))?,
                };
                for job in
                    old.jobs(&Default::default(), None, 1_000).iter().filter(|it| it.since_pin.has_withdrawn_input)
                {
                    // The old rules also marked jobs that were pinned after the file's rows had expired, or that have an equal file.
                    let stays = |file: &old::File| {
                        job.windows.iter().any(|&it| old.file(&table, it, file.node, &file.name).is_some())
                    };
                    let has_it = |files: &Vec<old::File>| files.iter().any(|it| it.content == content && !stays(it));

                    let came_after_expiry = !job.pin.gaps.expired.is_empty() && self.was_restored(&job.id);
                    let may_hold =
                        self.old.pinned_input(&job.id).map_or(!came_after_expiry, |it| it.files.values().any(has_it));
                    let now = new.job(&job.id).unwrap();
                    let has_equal =
                        !new.has_other_input(&now) && new.rows_in(&table, now.span()) >= Some(job.pin.window_rows());
                    let is_reached = now.since_pin.has_withdrawn_input
                        || !may_hold
                        || has_equal
                        || job.pin.window_rows() == 0
                        || !job.pin.results.is_empty();
                    ensure!(is_reached, "withdrawing {file} of {node} from {window} does not reach {}", job.id);
                }
            }
        }
        Ok(())
    }
}

fn rows_by_content(files: Vec<input::File>) -> BTreeMap<Digest, u64> {
    let mut rows = BTreeMap::new();
    files.iter().filter(|file| file.rows > 0).for_each(|file| *rows.entry(file.content).or_default() += file.rows);
    rows
}

fn todays(old: old::Delivery) -> input::Delivery {
    let route = if old.source.name == old::Source::INGEST { input::Route::Pushed } else { input::Route::Spooled };
    let plain = input::Delivery::new(
        input::Source::new(old.source.node, &old.source.name),
        old.source.node,
        route,
        [old.sha256, old.blake3],
        old.arrived_in,
        old.stored_after,
    );
    input::Delivery {
        parts: old.parts.into_iter().map(|(window, file)| (window, file.into())).collect(),
        set_aside_rows: old.set_aside_rows,
        replaces: old.replaces,
        ..plain
    }
}
