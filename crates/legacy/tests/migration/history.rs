//! Random runs of all that collectors, operators and a schedule could do under the old rules.

use std::collections::BTreeSet;

use rand::prelude::*;
use xorcast_legacy::Replica;
use xorcast_legacy::state::*;
use xorcast_model::*;

const TABLE: &str = "t";
const WINDOW_S: u32 = 900;
/// The windows in which each file has five rows.
const FILES: [&[i64]; 5] = [&[0], &[0], &[1], &[0, 1], &[0, 1, 2]];

struct History {
    random: StdRng,
    state: State,
    commands: Vec<Command>,
    tells_story: bool,
    departed: BTreeSet<NodeId>,
    sent: BTreeSet<(Source, usize, Window)>,
    next_object: u64,
    now_unix_ms: i64,
    /// What a forced recovery would go back to, and what the boxes would then hand in.
    backup: Option<(State, Vec<Caution>)>,
}

pub fn play(seed: u64, tells_story: bool) -> (Replica, Vec<Command>) {
    let (state, commands, departed, sent, next_object, backup) = Default::default();
    let (random, now_unix_ms) = (StdRng::seed_from_u64(seed), 10_000_000);
    let mut it = History { random, state, commands, tells_story, departed, sent, next_object, now_unix_ms, backup };
    let rules = if seed.is_multiple_of(5) { Rules::First } else { Rules::LATEST };
    it.apply(Command::Recovery(RecoveryChange::Rules(rules)));
    it.set_up();
    (0..it.random.random_range(3..40)).for_each(|_| it.step());
    let mut replica = Replica::default();
    replica.state = it.state;
    (replica, it.commands)
}

fn nth(index: i64) -> Window {
    Window { start_unix_s: index * i64::from(WINDOW_S) }
}

fn sha256(id: usize) -> Digest {
    Digest::of(&[id as u8])
}

impl History {
    fn apply(&mut self, command: Command) -> bool {
        let is_taken = self.state.apply(command.clone()).is_ok();
        self.backup.iter_mut().filter(|_| is_taken).for_each(|it| it.1.extend(self.state.caution_after(&command)));
        if self.tells_story {
            println!("{} {is_taken}: {command:?}", self.state.position());
        }
        self.commands.push(command);
        is_taken
    }

    fn take_in(&mut self, intake: Intake) {
        self.apply(Command::Intake { table: TABLE.into(), intake });
    }

    fn set_up(&mut self) {
        let by = Stamp::default;
        self.apply(Command::CreateTable { name: TABLE.into(), definition: "t".into(), is_lookup: false, by: by() });
        for (name, table) in [("load", TABLE), ("all", "results.load")] {
            let (tables, (sql, format, options)) = ([table.to_owned()].into(), Default::default());
            let window_s = if table == TABLE { WINDOW_S } else { 2 * WINDOW_S };
            let schedule =
                Schedule { sql, tables, format, options, from: nth(0), window_s, grace_ms: 0, coverage: None };
            let results = (table != TABLE).then(|| (table.to_owned(), Vec::new())).into_iter().collect();
            let (name, reach, columns) = (name.into(), Reach { results, ..Reach::default() }, Vec::new());
            self.apply(Command::Schedules(ScheduleChange::Set {
                name,
                schedule,
                priority: None,
                reach,
                columns,
                by: by(),
            }));
        }
    }

    fn object(&mut self, id: usize) -> Object {
        self.next_object += 1;
        let cell = Cell { members: Vec::new(), design: Design::Subsets { r: 1 } };
        let placement = Placement { cell, first_slot: 0, k: 1, shards: 1, keepers: Vec::new() };
        // The first two files have the same rows.
        Object {
            id: ObjectId(self.next_object),
            digest: sha256(id.max(1)),
            chunks: 3,
            bytes: 30,
            placement,
            excerpt: None,
        }
    }

    fn delivery(&mut self, source: &Source, id: usize) -> Delivery {
        let (blake3, is_late, whole) = (Digest::of(&sha256(id).0), self.random.random(), self.object(id));
        let (mut name, mut rows, mut windows) =
            (Label::new(&format!("{id}.csv"), sha256(id)).to_string(), 5, FILES[id]);
        if source.name == Source::INGEST {
            name = format!("{id}{}.csv", ["", "", "-twin"].choose(&mut self.random).unwrap());
            (rows, windows) = (5 * windows.len() as u64, &windows[..1]);
        }
        let parts = Vec::from_iter((0..).zip(windows).map(|(chunk, &index)| {
            let objects =
                vec![if is_late && windows.len() > 1 { whole.excerpt(chunk, 1, 10) } else { self.object(id) }];
            let (node, segment) = (source.node, SegmentId(source.node.0));
            self.sent.insert((source.clone(), id, nth(index)));
            (nth(index), File { node, segment, name: name.clone(), content: blake3, rows, objects })
        }));
        Delivery {
            source: source.clone(),
            sha256: sha256(id),
            blake3,
            window_s: WINDOW_S,
            arrived_in: parts[0].0,
            parts,
            is_complete: true,
            set_aside_rows: 0,
            stored_after: self.state.position(),
            replaces: BTreeSet::new(),
        }
    }

    fn receipt(&mut self, source: Source, window: Window, also: Option<usize>) {
        let sent = self.sent.iter().filter(|it| (&it.0, it.2) == (&source, window)).map(|it| it.1);
        let files = sent.chain(also).map(|id| (sha256(id), format!("{id}.csv"))).collect();
        self.take_in(Intake::Receipt { source, window, window_s: WINDOW_S, files });
    }

    fn run(&mut self, schedule: Option<&str>, window: Window) {
        let name = schedule.unwrap_or("by hand");
        let id = (1..)
            .map(|revision| format!("{name}@{window}.{revision}"))
            .find(|id| self.state.job(id).is_none())
            .unwrap();
        let table = if name == "all" { "results.load" } else { TABLE };
        let submission = Submission {
            id: id.clone(),
            sql: name.into(),
            windows: [window].into(),
            range: (name == "all").then(|| nth(0)..nth(2)),
            tables: [table.to_owned()].into(),
            results: (name == "all").then(|| (table.to_owned(), Vec::new())).into_iter().collect(),
            provisional: true,
            leave_out: self.random.random_ratio(1, 12).then_some(SegmentId(1)).into_iter().collect(),
            schedule: schedule.map(Into::into),
            by: Stamp { who: String::new(), unix_ms: self.commands.len() as i64 },
            ..Submission::default()
        };
        if self.apply(Command::Submit(submission)) {
            let output = Output { parts: vec![OutputPart { object: self.object(9), bytes: 1 }] };
            self.apply(Command::Commit { job: id, attempt: 1, output, stats: JobStats::default(), unix_ms: 0 });
        }
    }

    fn expire(&mut self) {
        let spared = (0..3).filter(|_| self.random.random()).map(nth).collect();
        self.apply(Command::Age { agreed_unix_ms: self.now_unix_ms, default_retention_s: None });
        self.now_unix_ms += 10_000;
        let (agreed_unix_ms, spared) = (self.now_unix_ms, [(TABLE.to_owned(), spared)].into());
        self.apply(Command::AgeSparing { agreed_unix_ms, default_retention_s: 1, spared });
    }

    fn back_up_or_recover(&mut self) {
        let Some((earlier, cautions)) = self.backup.take() else {
            self.backup = Some((self.state.clone(), Vec::new()));
            return;
        };
        let mut committed = std::mem::replace(&mut self.state, earlier).jobs(&JobFilter::default(), None, 1_000);
        let started = committed.iter().map(|job| job.id.clone()).collect();
        committed.retain(|job| self.state.job(&job.id).is_none() && self.random.random_ratio(5, 6));
        for caution in cautions {
            let key = self.object(0).id.0.to_le_bytes();
            self.apply(Command::Recovery(RecoveryChange::Recall { key: Digest::of(&key), caution }));
        }
        self.apply(Command::Recovery(RecoveryChange::Restore { committed, started }));
        self.apply(Command::Recovery(RecoveryChange::Open {
            identity: LogIdentity::default(),
            epoch: self.commands.len() as u64,
        }));
    }

    fn step(&mut self) {
        let (id, window) = (self.random.random_range(0..FILES.len()), nth(self.random.random_range(0..3)));
        let node = NodeId(self.random.random_range(0..3));
        let name =
            [Source::SPOOL, Source::SPOOL, Source::SPOOL, "north", Source::INGEST].choose(&mut self.random).unwrap();
        let source = Source::new(if self.departed.contains(&node) { NodeId(0) } else { node }, name);
        let (spool, by) =
            (Source::new(source.node, Source::SPOOL), Stamp { who: String::new(), unix_ms: self.now_unix_ms });
        let rejection =
            Rejection { name: format!("{id}.csv"), reason: "line 3".into(), windows: [nth(FILES[id][0])].into() };
        let intake = match self.random.random_range(0..36) {
            0..=8 => Intake::Deliver(self.delivery(&source, id)),
            9 => {
                let mut whole = self.delivery(&spool, id);
                Intake::Deliver(Delivery { parts: Vec::from_iter(whole.parts.pop()), is_complete: false, ..whole })
            }
            10 => {
                let flawed = Delivery { set_aside_rows: 2, is_complete: false, ..self.delivery(&spool, id) };
                self.take_in(Intake::Deliver(flawed));
                Intake::Reject { source: spool, sha256: sha256(id), rejection }
            }
            11 => Intake::Reread(self.delivery(&source, id)),
            12 => Intake::Reject { source: spool, sha256: sha256(id), rejection },
            13 => return self.receipt(source, window, Some(id)),
            14..=18 => {
                self.state.feeds(TABLE, nth(3)).into_iter().for_each(|feed| self.receipt(feed.source, window, None));
                return self.run(Some("load"), window);
            }
            19 | 20 => match self.state.files(TABLE, window, None, 99).choose(&mut self.random) {
                Some(file) => Intake::Withdraw { node: file.node, window, file: file.name.clone(), by },
                None => Intake::Withdraw { node, window, file: sha256(id).to_string(), by },
            },
            21 => Intake::Dismiss { window, by },
            22 => Intake::KeepRefusedRows { window, by },
            23 => Intake::DeclareLost { node, source: None, window: (id > 1).then_some(window), before: nth(2), by },
            24 => Intake::StopFeeding { node, source: None, by },
            25 => Intake::StartFeeding { source, by },
            26 | 27 => return self.expire(),
            28 | 29 => return self.run(Some("all"), nth(0)),
            30 => return self.run(None, window),
            31 => return self.run(Some("load"), window),
            32 => return self.back_up_or_recover(),
            other => return self.change_grid_or_table(other % 3, node),
        };
        self.take_in(intake);
    }

    fn change_grid_or_table(&mut self, kind: u32, node: NodeId) {
        let (Table { name, definition: from, created_at, .. }, by) =
            (self.state.table(TABLE).unwrap(), Stamp::default());
        if kind == 0 {
            self.departed.insert(node.max(NodeId(1)));
            self.apply(Command::Departed(self.departed.clone()));
        } else if kind == 1 {
            let change = TableChange::Alter { to: format!("{from}+"), from, statement: String::new() };
            self.apply(Command::ChangeTable { name, created_at, change, by });
        } else if node.0 == 0 {
            self.apply(Command::DropTable { name, by });
            self.set_up();
        }
    }
}
