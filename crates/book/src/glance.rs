//! What a query would pin, for a box that answers it by itself. Nothing is written to the log.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_input::{File, Rule, Rules, Totals};
use xorcast_model::{Digest, Moment, Object, cbor};

use crate::findings::Kept;
use crate::{Job, Pin, PinnedInput, RankedSchedule, Refusal, State, Submission, WithFiles};

/// Of readings and lookup tables together. More are better read where they lie.
const FETCHED_MAX: Totals = Totals { files: 200, rows: 250_000, bytes: 2 << 20 };
/// Of tables whose holders pick out a few rows. The box that asks keeps a list of their objects, and names each chunk.
const SIFTED_MAX: Totals = Totals { files: 4_000, rows: 100_000_000, bytes: 256 << 20 };
/// Of outputs and volumes.
const BUNDLES_MAX: usize = 2_000;
/// Before and after a close, and at most a tenth and a half of a window.
const PRESSED_MS_MAX: [i64; 2] = [2_000, 60_000];

type Page = (Digest, Option<Vec<Object>>);

#[derive(Clone, Debug, Encode, Decode)]
pub struct Glance {
    /// As `Submit` would give it, but for the list of results.
    #[n(0)]
    pub job: Job,
    #[n(1)]
    pub input: PinnedInput,
    #[n(2)]
    pub read: Digest,
    /// The first schedule's window is closing, or has just closed and has no result yet.
    #[cbor(n(3), default)]
    pub is_pressed: bool,
    /// In place of the files of each table that is to be sifted: pages of their objects, each with its digest. A page that the
    /// asker knows is left out, and so are all while it is pressed.
    #[cbor(n(4), default)]
    pub pages: BTreeMap<String, Vec<Page>>,
}

impl Glance {
    /// The same for two pins that read the same and lack the same, wherever they are in the log.
    pub(crate) fn digest(pin: &Pin, rules: Rules) -> Digest {
        let Pin { reads, forecasts, versions, results, gaps, given_up, now_unix_ms, .. } = pin;
        let forecasts = forecasts.iter().filter(|_| rules.has(Rule::PinnedDoubts)).flat_map(|it| &it.reads);
        let reads = Vec::from_iter(reads.iter().chain(forecasts).map(|(name, it)| (name, it.table, it.read.digest)));
        let read = Digest::of(&cbor::encode(&(reads, versions, results, gaps, given_up)));
        now_unix_ms.map_or(read, |now| Digest::of(&cbor::encode(&(read, now))))
    }
}

impl WithFiles<'_> {
    /// It refuses what `Submit` would. `None` if the input is too large for one box.
    pub fn glance(&self, submission: Submission) -> Result<Option<Glance>, Refusal> {
        self.glance_to_sift(submission, &BTreeSet::new(), &BTreeSet::new())
    }

    /// The same, where the `sifted` tables of readings may be far larger.
    pub fn glance_to_sift(
        &self,
        submission: Submission,
        sifted: &BTreeSet<String>,
        known_pages: &BTreeSet<Digest>,
    ) -> Result<Option<Glance>, Refusal> {
        let state = self.at_next_position();
        let pin = state.pin(&submission)?;
        state.check_roll(&submission, &pin)?;
        let stored = Vec::from_iter(pin.tables.iter().filter(|(table, _)| !pin.results.contains_key(*table)));
        let exceeds = |most: Totals, are_sifted: bool| {
            let own = || stored.iter().filter(|(table, _)| sifted.contains(*table) == are_sifted);
            let measures: [fn(&Totals) -> u64; 3] = [|it| it.files, |it| it.rows, |it| it.bytes];
            measures.iter().any(|of| own().map(|(_, it)| of(it)).fold(0, u64::saturating_add) > of(&most))
        };
        if exceeds(FETCHED_MAX, false) || exceeds(SIFTED_MAX, true) {
            return Ok(None);
        }
        let (read, mut job) = (Glance::digest(&pin, self.rules()), Job::new(submission, pin));
        job.since_pin = state.since_pin(&job);
        let input = WithFiles { state: &state, files: self.files }.input_of(&job);
        let input = input.filter(|it| it.results.values().map(Vec::len).sum::<usize>() <= BUNDLES_MAX);
        job.pin.results.values_mut().for_each(|it| it.read = Vec::new());
        let is_pressed = state.is_result_due(job.submitted.unix_ms);
        Ok(input.map(|mut input| {
            let listed = input.files.extract_if(.., |table, _| sifted.contains(table));
            let pages = listed
                .map(|(table, files)| (table, pages_of(files, |it| !is_pressed && !known_pages.contains(it))))
                .collect();
            Glance { job, input, read, is_pressed, pages }
        }))
    }
}

/// Page k has each box's k-th file, so new files mostly leave the earlier pages as they were.
fn pages_of(files: Vec<File>, is_wanted: impl Fn(&Digest) -> bool) -> Vec<Page> {
    const PAGES_MAX: usize = 64;
    let (mut counts, mut pages) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, Vec<_>>::new());
    for file in files {
        let count = counts.entry(file.node).or_default();
        pages.entry(*count % PAGES_MAX).or_default().extend(file.objects);
        *count += 1;
    }
    let page = |objects| {
        let digest = Digest::of(&cbor::encode(&objects));
        (digest, is_wanted(&digest).then_some(objects))
    };
    pages.into_values().map(page).collect()
}

impl State {
    fn is_result_due(&self, now_unix_ms: i64) -> bool {
        self.ranked_schedules().first().is_some_and(|RankedSchedule { name, schedule, .. }| {
            let Moment { closed, open, since_close_ms, until_close_ms } = Moment::new(now_unix_ms, schedule.window_s);
            let ([before_ms, after_ms], window_ms) = (PRESSED_MS_MAX, i64::from(schedule.window_s) * 1000);
            let is_due = |window| {
                let own = window..crate::window_after(window, schedule.window_s.into());
                window >= schedule.from
                    && self.result(name, window).is_none()
                    && schedule.tables.iter().any(|it| self.rows_in(it, own.clone()).is_some())
            };
            (until_close_ms < before_ms.min(window_ms / 10) && is_due(open))
                || (since_close_ms < after_ms.min(window_ms / 2) && is_due(closed))
        })
    }

    /// That of a [`Glance`], however large the input is.
    pub fn pin_digest(&self, submission: &Submission) -> Result<Digest, Refusal> {
        Ok(Glance::digest(&self.at_next_position().pin(submission)?, self.rules()))
    }

    /// A copy to pin a job in, which is then only read.
    fn at_next_position(&self) -> Self {
        let findings = Kept(Some(self.findings.0.clone().unwrap_or_default()));
        Self { position: self.position + 1, findings, ..self.clone() }
    }
}
