//! What a window's close costs a leader, from the first receipt to the pinned input. No network takes part.
//!
//! With `--nocapture` it prints the times too.

use std::time::{Duration, Instant};

use xorcast_catalog::*;
use xorcast_model::meter::{Metered, taken_bytes};
use xorcast_model::*;
use xorcast_schedule::due_commands;

#[global_allocator]
static ALLOCATOR: Metered = Metered;

const TABLE: &str = "readings";
const FILES: i64 = 15;
const BOXES_PER_SEGMENT: u16 = 25;
const COMMANDS_PER_LOOK: usize = 40;

fn nth(index: i64) -> Window {
    Window { start_unix_s: index * 900 }
}

fn line(node: u16, minute: i64) -> Line {
    (Digest::of(&wire::encode(&(node, minute))), format!("2027-01-05T{:02}-{:02}.csv", minute / 60, minute % 60))
}

fn intake(intake: Intake) -> Command {
    input::Command::Intake { table: TABLE.into(), intake }.into()
}

fn listing(node: u16, minute: i64) -> Command {
    let ((sha256, name), window, via) = (line(node, minute), nth(minute / FILES), NodeId(node));
    let [blake3, rows, digest, noise] = [1, 2, 3, 4].map(|it| Digest::of(&wire::encode(&(it, sha256))));
    let (noise, segment) = (u128::from_le_bytes(noise.0) as u64, node / BOXES_PER_SEGMENT);
    let members = Vec::from_iter((0..BOXES_PER_SEGMENT).map(|it| NodeId(segment * BOXES_PER_SEGMENT + it)));
    let keepers = members.iter().zip(0..).map(|(&node, shard)| Keeper { node, shard }).collect();
    let cell = Cell { members, design: Design::Resolvable { r: 5 } };
    let placement = Placement { cell, first_slot: (noise % 625) as u32, k: 11, shards: 25, keepers };
    let (id, chunks, bytes) = (ObjectId(noise), 3 + (noise % 9) as u32, 80_000 + noise % 99_999);
    let objects = vec![Object { id, digest, chunks, bytes, placement, excerpt: None }];
    let (name, segment) = (Label::new(&name, sha256).to_string(), SegmentId(segment));
    let file = File { node: via, segment, name, content: blake3, rows: 1 + noise % 30_000, objects };
    let source = Source::new(via, Source::SPOOL);
    let plain = Delivery::new(source, via, Route::Spooled, [sha256, blake3], window, Position::MAX);
    intake(Intake::Deliver(Delivery { parts: vec![(window, file)], row_digest: Some(rows), ..plain }))
}

/// As a spool sends it: just before the window's last file.
fn receipt(node: u16, index: i64) -> Command {
    let files = Vec::from_iter((0..FILES).map(|it| line(node, index * FILES + it)));
    let (via, listed) = (NodeId(node), files[..files.len() - 1].to_vec());
    let source = Source::new(via, Source::SPOOL);
    let whole = Intake::Receipt { source, via, window: nth(index), files, is_pushed: false, seen: Position::MAX };
    intake(whole.shortened(&listed).unwrap())
}

#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    time: Duration,
    bytes: usize,
}

struct Leader {
    state: State,
    applier: Applier,
    grid: Grid,
    /// Applying, looking, pinning and listing the input.
    costs: [Cost; 4],
}

impl Leader {
    fn new(segments: u16) -> Self {
        let (state, applier, costs) = Default::default();
        let mut leader = Self { state, applier, costs, grid: Grid::uniform(segments, BOXES_PER_SEGMENT) };
        let (traits, by) = (Traits { window_s: 900, ..Traits::default() }, Stamp::default);
        leader
            .apply(input::Command::CreateTable { name: TABLE.into(), definition: "t".into(), traits, by: by() }.into());
        let schedule = Schedule {
            sql: "q".into(),
            tables: [TABLE.into()].into(),
            format: Default::default(),
            options: Default::default(),
            from: nth(0),
            window_s: 900,
            grace_ms: 3_000,
            coverage: None,
            deadline_ms: None,
            keep_s: None,
            alert: None,
        };
        let (name, reach, columns) = ("load".into(), Reach::default(), vec!["n".into()]);
        let set = ScheduleChange::Set { name, schedule, priority: None, reach, columns, by: by() };
        leader.apply(Command::Schedules(set));
        leader
    }

    fn apply(&mut self, command: Command) -> Applied {
        self.applier.apply(&mut self.state, command).unwrap()
    }

    fn measure<T>(&mut self, step: usize, work: impl FnOnce(&mut Self) -> T) -> T {
        let (began, before, outcome) = (Instant::now(), taken_bytes(), work(self));
        self.costs[step].time += began.elapsed();
        self.costs[step].bytes += taken_bytes().wrapping_sub(before);
        outcome
    }

    fn boxes(&self) -> impl Iterator<Item = u16> + use<> {
        0..self.grid.members.len() as u16
    }

    fn take_early_files(&mut self, index: i64) {
        for minute in index * FILES..(index + 1) * FILES - 1 {
            self.boxes().for_each(|node| _ = self.apply(listing(node, minute)));
        }
    }

    fn close(&mut self, index: i64) {
        let receipts = self.boxes().map(|node| receipt(node, index));
        let commands = Vec::from_iter(receipts.chain(self.boxes().map(|node| listing(node, (index + 1) * FILES - 1))));
        let (now_unix_ms, mut due) = (nth(index).close_unix_ms(900) + 1_000, Vec::new());
        self.costs = Default::default();
        for batch in commands.chunks(COMMANDS_PER_LOOK) {
            assert_eq!(due, []);
            // The scheduler has a copy while the log goes on.
            let (copy, batch) = (self.state.clone(), batch.to_vec());
            self.measure(0, |it| batch.into_iter().for_each(|command| _ = it.apply(command)));
            self.measure(0, |_| drop(copy));
            due = self.measure(1, |it| due_commands(&it.state, &it.grid, now_unix_ms));
        }
        let job = self.measure(2, |it| it.apply(due.remove(0)).into_job().unwrap());
        assert!(!job.is_provisional());
        let input = self.measure(3, |it| it.state.with_files(|state| state.pinned_input(&job.id)).0.unwrap());
        assert_eq!(input.files[TABLE].len(), self.boxes().count() * FILES as usize);
        let (output, stats) = (Output { parts: Vec::new() }, JobStats::default());
        self.apply(Command::Commit { job: job.id, attempt: 1, output, stats, unix_ms: now_unix_ms, yardstick: None });
    }
}

/// The bytes that the log's thread allocates for each command of a second window's close.
fn bytes_per_command(segments: u16) -> usize {
    let mut leader = Leader::new(segments);
    for index in 0..2 {
        leader.take_early_files(index);
        leader.close(index);
    }
    let [applying, looking, pinning, listing] = leader.costs;
    println!(
        "{segments} segments: applying {applying:?}, looks {looking:?}, the pin {pinning:?}, its input {listing:?}"
    );
    (applying.bytes + pinning.bytes) / (2 * leader.boxes().count())
}

/// It takes 68 kB. To unpack and pack a block for each command would take far more.
#[test]
fn a_command_costs_little_and_no_more_on_a_larger_grid() {
    let [few, many] = [40, 80].map(bytes_per_command);
    assert!(10 * 2 * many <= 23 * few && many < 80_000, "{few} bytes, and then {many}");
}
