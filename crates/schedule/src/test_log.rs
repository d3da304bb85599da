//! A log on which the scheduler's own jobs commit at once.

use xorcast_catalog::*;
use xorcast_model::*;

use crate::{due_commands, needed_input};

pub const LOAD: &str = "load";
pub const OTHER: &str = "other";
/// Long after the retention of the first windows.
pub const NOW_UNIX_MS: i64 = 200 * 900_000;

pub fn nth(index: i64) -> Window {
    Window { start_unix_s: index * 900 }
}

pub struct Log(pub State);

impl Log {
    /// Two tables have windows 1 to `last` from box 0, but for those of the first that are `unsent`.
    pub fn new(last: i64, unsent: &[i64]) -> Self {
        let mut log = Self(State::default());

        for table in [LOAD, OTHER] {
            log.create(table);
            for index in (1..=last).filter(|it| table == OTHER || !unsent.contains(it)) {
                log.push(table, index);
                log.vouch(table, index);
            }
        }
        log
    }

    pub fn apply(&mut self, command: impl Into<Command>) {
        self.0.apply(command.into()).unwrap();
    }

    pub fn create(&mut self, table: &str) {
        self.create_with(table, Traits { window_s: 900, ..Traits::default() });
    }

    pub fn create_with(&mut self, table: &str, traits: Traits) {
        let (name, definition, by) = (table.into(), table.into(), Stamp::default());
        self.apply(input::Command::CreateTable { name, definition, traits, by });
    }

    pub fn drop_table(&mut self, table: &str) {
        let id = self.0.input().table_id(table).unwrap();
        self.apply(input::Command::DropTable { name: table.into(), id, by: Stamp::default() });
    }

    pub fn alter(&mut self, table: &str) {
        let Table { name, created_at: id, definition: from, .. } = self.0.input().table(table).unwrap();
        let (traits, statement, by) = Default::default();
        self.apply(input::Command::AlterTable { name, id, to: format!("wider {from}"), from, traits, statement, by });
    }

    pub fn push(&mut self, table: &str, index: i64) {
        self.push_from(0, table, index, index);
    }

    /// Each box has a segment of its own.
    pub fn push_from(&mut self, node: u16, table: &str, index: i64, id: i64) {
        self.apply(pushing(node, table, index, id));
    }

    pub fn vouch(&mut self, table: &str, index: i64) {
        let files = vec![(Digest::of(&index.to_le_bytes()), index.to_string())];
        let (source, window) = (Source::new(NodeId(0), Source::INGEST), nth(index));
        let intake = Intake::Receipt { source, window, via: NodeId(0), is_pushed: true, seen: Position::MAX, files };
        self.apply(input::Command::Intake { table: table.into(), intake });
    }

    pub fn set(&mut self, name: &str, tables: &[&str], from: i64, window_s: u32, lookback_s: u32) {
        self.apply(setting(name, tables, from, window_s, lookback_s));
    }

    pub fn remove(&mut self, name: &str) {
        self.apply(Command::Schedules(ScheduleChange::Remove { name: name.into(), by: Stamp::default() }));
    }

    pub fn backfill(&mut self, name: &str, index: i64) {
        let (name, windows, by) = (name.into(), [nth(index)].into(), Stamp::default());
        self.apply(Command::Schedules(ScheduleChange::Backfill { name, windows, by }));
        self.catch_up(NOW_UNIX_MS);
    }

    pub fn result(&self, schedule: &str) -> Job {
        self.0.results(schedule, None, false, 1).remove(0)
    }

    /// Submits the first job that is due, and gives its ID.
    pub fn start(&mut self, now_unix_ms: i64) -> Option<String> {
        let commands = due_commands(&self.0, &Grid::default(), now_unix_ms);
        self.0.apply(commands.into_iter().next()?).unwrap().into_job().map(|job| job.id)
    }

    pub fn commit(&mut self, job: String) {
        let (output, stats) = (Output { parts: Vec::new() }, JobStats::default());
        self.apply(Command::Commit { job, attempt: 1, output, stats, unix_ms: 0, yardstick: None });
    }

    pub fn catch_up(&mut self, now_unix_ms: i64) {
        while let Some(job) = self.start(now_unix_ms) {
            self.commit(job);
        }
    }

    /// Of each table, while the box is away.
    pub fn needed(&mut self) -> [Vec<i64>; 2] {
        self.age(0, None, Spared::new());
        let needed = needed_input(&self.0, NOW_UNIX_MS, &|_| None);
        [LOAD, OTHER].map(|name| needed.get(name).into_iter().flatten().map(|it| it.start_unix_s / 900).collect())
    }

    pub fn expire(&mut self) {
        self.age(0, None, Spared::new());
        let spared = needed_input(&self.0, NOW_UNIX_MS, &|_| None);
        self.age(NOW_UNIX_MS, Some(DEFAULT_RETENTION_S), spared);
    }

    fn age(&mut self, agreed_unix_ms: i64, default_retention_s: Option<u64>, spared: Spared) {
        self.apply(input::Command::Age {
            agreed_unix_ms,
            default_retention_s,
            spared,
            spared_versions: Default::default(),
        });
    }

    /// Input expires before, during and after each job.
    pub fn catch_up_while_input_expires(&mut self) {
        self.expire();
        while let Some(job) = self.start(NOW_UNIX_MS) {
            self.expire();
            self.commit(job);
            self.expire();
        }
    }

    pub fn is_final(&self, schedule: &str, index: i64) -> bool {
        self.0.results(schedule, Some(nth(index)), true, 1).iter().any(|job| job.windows.contains(&nth(index)))
    }
}

pub fn pushing(node: u16, table: &str, index: i64, id: i64) -> Command {
    let (node, segment) = (NodeId(node), SegmentId(node));
    let (content, source) = (Digest::of(&id.to_le_bytes()), Source::new(node, Source::INGEST));
    let file = File { node, segment, name: id.to_string(), content, rows: 5, objects: vec![] };
    let plain = Delivery::new(source, node, Route::Pushed, [content, content], nth(index), Position::MAX);
    let delivery = Delivery { parts: vec![(nth(index), file)], ..plain };
    input::Command::Intake { table: table.into(), intake: Intake::Deliver(delivery) }.into()
}

/// Its SQL is the names of its tables.
pub fn setting(name: &str, tables: &[&str], from: i64, window_s: u32, lookback_s: u32) -> Command {
    let (columns, tables) = (vec!["n".to_owned()], tables.iter().map(|&it| it.to_owned()));
    let results = tables.clone().filter(|it| schedule_behind(it).is_some()).map(|it| (it, columns.clone()));
    let reach = Reach {
        lookback_s,
        step_s: (window_s != 900).then_some(900),
        results: results.collect(),
        given_lookback: None,
        lookahead_s: None,
        reads_forecasts: None,
        handled_gaps: None,
    };
    let (sql, (format, options, by)) = (tables.clone().collect(), Default::default());
    let (tables, from) = (tables.collect(), nth(from));
    let schedule = Schedule {
        sql,
        tables,
        format,
        options,
        from,
        window_s,
        grace_ms: 0,
        coverage: None,
        deadline_ms: None,
        keep_s: None,
        alert: None,
    };
    let name = name.into();
    Command::Schedules(ScheduleChange::Set { name, schedule, priority: None, reach, columns, by })
}
