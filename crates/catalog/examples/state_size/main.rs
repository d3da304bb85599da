//! Measures the heap that a voter's state takes.
//!
//! `state_size [BOXES [LATE [HOURS [DAYS]]]]`: first come DAYS of a schedule's results, and then HOURS of files, of which the
//! last 24 are kept. With LATE, each file also has about 35 rows for each of so many earlier windows. Windows are sealed as
//! a leader would, and the manifests' bytes are only counted.

mod files;

use std::time::{Duration, Instant};

use xorcast_catalog::*;
use xorcast_model::meter::{Metered, counting_what_stays, taken_bytes};
use xorcast_model::*;

use self::files::{file, intakes};

#[global_allocator]
static ALLOCATOR: Metered = Metered;

const WINDOW_MINUTES: i64 = 15;
/// With 180,000 rows each.
const OUTPUTS_PER_VOLUME: i64 = 6;

#[derive(Default)]
struct Voter {
    state: State,
    applier: Applier,
    log_bytes: usize,
    manifest_bytes: usize,
    false_matches: usize,
    slowest: Duration,
}

fn main() {
    let number = |place, default| std::env::args().nth(place).map_or(default, |it| it.parse().expect("a number"));
    let [boxes, late_windows, hours, days]: [i64; 4] = [number(1, 400), number(2, 0), number(3, 24), number(4, 0)];
    let (mut voter, first) = (Voter::new(), days * 24 * 60);
    // These windows have no files. Years of single ones would be remembered, where a large grid remembers an hour's.
    let last_minutes = (WINDOW_MINUTES - 1..first).step_by(WINDOW_MINUTES as usize);
    measure("results", || last_minutes.for_each(|minute| voter.play(minute, 1, 0, 0)));
    let minutes = first..first + hours * 60;
    measure("files", || minutes.for_each(|it| voter.play(it, boxes as u16, late_windows as u32, WINDOW_MINUTES)));

    let Voter { state, log_bytes, manifest_bytes, false_matches, slowest, .. } = &voter;
    let (manifests, unsealed) = (state.input().manifests().count(), state.input().unsealed_files());
    println!("{} MB of commands, of which the slowest took {slowest:?}", log_bytes / 1_000_000);
    println!("{manifests} manifests, {} MB ever sealed, {unsealed} files unsealed", manifest_bytes / 1_000_000);
    println!("{false_matches} commands were dropped, since they needed a manifest");
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmRSS")).for_each(|line| println!("{line}"));
    let snapshot = measure("a snapshot", || cbor::encode(state));
    println!("it has {} MB", snapshot.len() / 1_000_000);
    measure("the state loaded from it", || cbor::decode::<State>(&snapshot).unwrap());
}

fn measure<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (before, began) = (taken_bytes(), Instant::now());
    let outcome = counting_what_stays(work);
    println!("{what}: {:.1} MB of heap, in {:.1?}", taken_bytes().wrapping_sub(before) as f64 / 1e6, began.elapsed());
    outcome
}

impl Voter {
    fn new() -> Self {
        let (mut voter, by) = (Self::default(), Stamp::default);
        let traits = Traits { window_s: 900, ..Traits::default() };
        voter.apply(input::Command::CreateTable { name: "t".into(), definition: "t".into(), traits, by: by() });
        let schedule = Schedule {
            sql: "q".into(),
            tables: ["t".into()].into(),
            format: Default::default(),
            options: Default::default(),
            from: Window { start_unix_s: 0 },
            window_s: 900,
            grace_ms: 0,
            coverage: None,
            deadline_ms: None,
            keep_s: None,
            alert: None,
        };
        let (name, reach, columns) = ("load".into(), Reach::default(), vec!["n".into()]);
        voter.apply(Command::Schedules(ScheduleChange::Set {
            name,
            schedule,
            priority: None,
            reach,
            columns,
            by: by(),
        }));
        voter
    }

    fn apply(&mut self, command: impl Into<Command>) {
        let command = command.into();
        self.log_bytes += cbor::encode(&command).len();
        let began = Instant::now();
        match self.applier.apply(&mut self.state, command) {
            Err(Refusal::Input(input::Refusal::Sealed(_))) => self.false_matches += 1,
            verdict => _ = verdict.unwrap(),
        }
        self.slowest = self.slowest.max(began.elapsed());
    }

    /// A receipt has so many files `named`.
    fn play(&mut self, minute: i64, boxes: u16, late_windows: u32, named: i64) {
        for intake in (0..boxes).flat_map(|node| intakes(node, minute, late_windows, named)) {
            self.apply(input::Command::Intake { table: "t".into(), intake });
        }
        if (minute + 1) % WINDOW_MINUTES == 0 {
            self.run_job(minute / WINDOW_MINUTES);
        }
        let (agreed_unix_ms, default_retention_s) = (minute * 60_000, Some(DEFAULT_RETENTION_S));
        let (spared, spared_versions) = Default::default();
        self.apply(input::Command::Age { agreed_unix_ms, default_retention_s, spared, spared_versions });
        self.seal(minute);
    }

    fn run_job(&mut self, index: i64) {
        let (nth, object) = (|it| Window { start_unix_s: it * 900 }, |node| file(node, -index - 1).objects.remove(0));
        let (job, noise) = (scheduled_id("load", nth(index), 1), object(0).id.0);
        let unix_ms = nth(index).close_unix_ms(900) + (noise % 3_000) as i64;
        self.apply(Command::Submit(Submission {
            id: job.clone(),
            sql: "q".into(),
            windows: [nth(index)].into(),
            tables: ["t".into()].into(),
            schedule: Some("load".into()),
            provisional: true,
            by: Stamp { who: SCHEDULER.into(), unix_ms },
            ..Default::default()
        }));
        let output = Output { parts: vec![OutputPart { object: object(0), bytes: noise >> 41 }] };
        let counts = (0..100).map(|it| (format!("count {it}"), noise.wrapping_mul(noise ^ it) >> 32)).collect();
        let (stats, unix_ms) = (JobStats { counts, ..Default::default() }, unix_ms + (noise % 1_999) as i64);
        let yardstick = self.state.yardstick(&job).map(Box::new);
        self.apply(Command::Commit { job, attempt: 1, output, stats, unix_ms, yardstick });
        if (index + 1) % OUTPUTS_PER_VOLUME == 0 {
            let members = (index + 1 - OUTPUTS_PER_VOLUME..=index).map(|it| (nth(it), 1)).collect();
            let (weight, objects) = (noise >> 38, vec![object((noise % 2_000) as u16 | 1)]);
            self.apply(Command::AddVolume(Volume { id: 0, schedule: "load".into(), members, weight, objects }));
        }
    }

    fn seal(&mut self, minute: i64) {
        let (config, input, seen) = (Config::new(12, 0), self.state.input(), self.state.position());
        let (mut excess, mut seals) = (input.unsealed_files().saturating_sub(config.unsealed_files_max), Vec::new());
        let mut drafts = input.drafts(minute * 60_000 - config.seal_after.as_millis() as i64, seen, seen);
        while excess > 0
            && let Some(draft) = drafts.next()
        {
            let sealed = input.contents_of(&draft);
            let (bytes, mut object) = (sealed.to_bytes(), file(draft.segment.0 * 25 + 2, -minute).objects.remove(0));
            object.placement.keepers.truncate(13);
            excess = excess.saturating_sub(sealed.file_count());
            self.manifest_bytes += bytes.len();
            seals.push(Sealing::Seal(draft, Stored { object, digest: Digest::of(&bytes) }));
        }
        drop(drafts);
        seals.into_iter().for_each(|seal| self.apply(input::Command::Sealing(seal)));
    }
}
