use xorcast_catalog::*;
use xorcast_model::*;

use super::*;
use crate::due::Outlook;

const LOAD: &str = "load";
const OTHER: &str = "other";
/// Long after the retention of the first windows.
const NOW_UNIX_MS: i64 = 200 * 900_000;

fn nth(index: i64) -> Window {
    Window { start_unix_s: index * 900 }
}

struct Log(State);

impl Log {
    /// Two tables have windows 1 to `last` from box 0, but for those of the first that are `unsent`.
    fn new(last: i64, unsent: &[i64]) -> Self {
        let mut log = Self(State::default());
        log.apply(Command::Recovery(RecoveryChange::Rules(Rules::LATEST)));
        for table in [LOAD, OTHER] {
            let by = Stamp::default();
            log.apply(Command::CreateTable { name: table.into(), definition: table.into(), is_lookup: false, by });
            for index in (1..=last).filter(|it| table == OTHER || !unsent.contains(it)) {
                log.push(table, index);
                log.vouch(table, index);
            }
        }
        log
    }

    fn apply(&mut self, command: Command) {
        self.0.apply(command).unwrap();
    }

    fn push(&mut self, table: &str, index: i64) {
        let (content, source) = (Digest::of(&index.to_le_bytes()), Source::new(NodeId(0), Source::INGEST));
        let file =
            File { node: source.node, segment: SegmentId(0), name: "f".into(), content, rows: 5, objects: vec![] };
        let delivery = Delivery {
            source,
            sha256: content,
            blake3: content,
            window_s: 900,
            arrived_in: nth(index),
            parts: vec![(nth(index), file)],
            is_complete: true,
            set_aside_rows: 0,
            stored_after: Position::MAX,
            replaces: Default::default(),
        };
        self.apply(Command::Intake { table: table.into(), intake: Intake::Deliver(delivery) });
    }

    fn vouch(&mut self, table: &str, index: i64) {
        let files = vec![(Digest::of(&index.to_le_bytes()), "f".into())];
        let (source, window) = (Source::new(NodeId(0), Source::INGEST), nth(index));
        let intake = Intake::Receipt { source, window, window_s: 900, files };
        self.apply(Command::Intake { table: table.into(), intake });
    }

    fn set(&mut self, name: &str, tables: &[&str], from: i64, window_s: u32, lookback_s: u32) {
        let (columns, tables) = (vec!["n".to_owned()], tables.iter().map(|&it| it.to_owned()));
        let results = tables.clone().filter(|it| schedule_behind(it).is_some()).map(|it| (it, columns.clone()));
        let reach = Reach { lookback_s, step_s: (window_s != 900).then_some(900), results: results.collect() };
        let (sql, format, options, by) = Default::default();
        let (tables, from) = (tables.collect(), nth(from));
        let schedule = Schedule { sql, tables, format, options, from, window_s, grace_ms: 0, coverage: None };
        let name = name.into();
        self.apply(Command::Schedules(ScheduleChange::Set { name, schedule, priority: None, reach, columns, by }));
    }

    /// Submits the first job that is due, and gives its ID.
    fn start(&mut self, now_unix_ms: i64) -> Option<String> {
        let (grid, down, arrivals) = &Default::default();
        let commands = Outlook { state: &self.0, grid, down, arrivals, faults_max: 1, now_unix_ms }.commands();
        self.0.apply(commands.into_iter().next()?).unwrap().into_job().map(|job| job.id)
    }

    fn commit(&mut self, job: String) {
        let (output, stats) = (Output { parts: Vec::new() }, JobStats::default());
        self.apply(Command::Commit { job, attempt: 1, output, stats, unix_ms: 0 });
    }

    fn catch_up(&mut self, now_unix_ms: i64) {
        while let Some(job) = self.start(now_unix_ms) {
            self.commit(job);
        }
    }

    /// Of each table, while the box is away.
    fn needed(&mut self) -> [Vec<i64>; 2] {
        self.apply(Command::Age { agreed_unix_ms: 0, default_retention_s: None });
        let needed = needed_input(&self.0, NOW_UNIX_MS, &|_| None);
        [LOAD, OTHER].map(|name| needed.get(name).into_iter().flatten().map(|it| it.start_unix_s / 900).collect())
    }

    fn expire(&mut self) {
        self.apply(Command::Age { agreed_unix_ms: 0, default_retention_s: None });
        let spared = needed_input(&self.0, NOW_UNIX_MS, &|_| None);
        self.apply(Command::AgeSparing {
            agreed_unix_ms: NOW_UNIX_MS,
            default_retention_s: DEFAULT_RETENTION_S,
            spared,
        });
    }

    /// Input expires before, during and after each job.
    fn catch_up_while_input_expires(&mut self) {
        self.expire();
        while let Some(job) = self.start(NOW_UNIX_MS) {
            self.expire();
            self.commit(job);
            self.expire();
        }
    }

    fn is_final(&self, schedule: &str, index: i64) -> bool {
        self.0.results(schedule, Some(nth(index)), true, 1).iter().any(|job| job.windows.contains(&nth(index)))
    }
}

#[test]
fn all_that_is_read_together_with_an_owed_window_outlasts_its_retention() {
    for has_input in [true, false] {
        let needed = |set_up: &dyn Fn(&mut Log)| {
            let mut log = Log::new(12, &[5]);
            (0..usize::from(has_input)).for_each(|_| log.push(LOAD, 5));
            set_up(&mut log);
            log.catch_up(NOW_UNIX_MS);
            // The windows that look back from after the last are owed too.
            log.needed().map(|windows| Vec::from_iter(windows.into_iter().filter(|&it| it <= 9)))
        };
        let with_owed = |it: &[i64]| Vec::from_iter(it.iter().copied().filter(|&it| has_input || it != 5));
        assert_eq!(needed(&|_| {}), [with_owed(&[5]), vec![]]);
        assert_eq!(needed(&|it| it.set("back", &[LOAD], 3, 900, 1_800)), [with_owed(&[3, 4, 5, 6, 7]), vec![]]);
        assert_eq!(needed(&|it| it.set("join", &[LOAD, OTHER], 1, 900, 0)), [with_owed(&[5]), vec![5]]);
        let joins_results = |it: &mut Log| {
            it.set("load", &[LOAD], 1, 900, 0);
            it.set("hourly", &["results.load", OTHER], 4, 3_600, 0);
        };
        assert_eq!(needed(&joins_results), [with_owed(&[5]), vec![4, 5, 6, 7]]);
    }
}

#[test]
fn an_owed_window_keeps_what_its_own_query_reads_when_its_schedule_is_set_without_that() {
    for (tables, lookback_s, needed) in
        [(&[LOAD][..], 900, [vec![1, 2], vec![]]), (&[LOAD, OTHER], 0, [vec![2], vec![2]])]
    {
        let mut log = Log::new(3, &[2]);
        log.push(LOAD, 2);
        log.set("s", tables, 2, 900, lookback_s);
        log.catch_up(3 * 900_000);
        log.set("s", &[LOAD], 2, 900, 0);
        log.catch_up_while_input_expires();
        assert_eq!(log.needed(), needed);
        log.vouch(LOAD, 2);
        log.catch_up_while_input_expires();
        assert!(log.is_final("s", 2));
        assert_eq!(log.needed(), [[0; 0]; 2]);
    }
}

#[test]
fn a_table_that_is_joined_to_results_stays_until_those_and_the_join_have_run_again() {
    let mut log = Log::new(7, &[4, 5, 6]);
    (4..=6).for_each(|index| log.push(LOAD, index));
    log.set("load", &[LOAD], 1, 900, 0);
    log.set("sum", &["results.load"], 4, 1_800, 0);
    log.set("join", &["results.sum", OTHER], 4, 3_600, 0);
    log.catch_up_while_input_expires();
    (4..=6).for_each(|index| log.vouch(LOAD, index));
    log.catch_up_while_input_expires();
    assert!(log.is_final("join", 4));
    assert!([LOAD, OTHER].iter().all(|table| log.0.windows(table, None, 1).is_empty()));
}

#[test]
fn a_window_whose_job_cannot_read_its_input_keeps_it_for_an_hour_of_tries() {
    let mut log = Log::new(1, &[]);
    log.set("s", &[LOAD], 1, 900, 0);
    let mut now_unix_ms = NOW_UNIX_MS;
    for _ in 0..12 {
        assert_eq!(log.needed()[0], [1]);
        let job = log.start(now_unix_ms).unwrap();
        assert_eq!(log.needed()[0], [1], "the job may end before the expiry is in the log");
        let error = JobError::Query(Refusal::InputExpired(job.clone()).to_string());
        log.apply(Command::Fail { job, attempt: 1, error, unix_ms: now_unix_ms + 300_000 });
        // An outage between two tries does not count.
        now_unix_ms += 7_200_000;
    }
    assert_eq!(log.needed()[0], [0; 0]);
}
