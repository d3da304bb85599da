//! In tests, a source counts how often it is compared or copied. That shows a walk over all sources without any timing.

use std::cell::Cell;
use std::cmp::Ordering;

use xorcast_model::{Digest, NodeId, SegmentId, Window};

use crate::{Command, Delivery, File, Input, Intake, Position, Route, Source, Stamp, Traits};

thread_local! {
    static STEPS: Cell<u64> = const { Cell::new(0) };
}

impl Source {
    fn counted(&self) -> (Option<NodeId>, &str) {
        STEPS.set(STEPS.get() + 1);
        (self.node, &self.name)
    }
}

impl Clone for Source {
    fn clone(&self) -> Self {
        let (node, name) = self.counted();
        Self { node, name: name.to_owned() }
    }
}

impl Ord for Source {
    fn cmp(&self, other: &Self) -> Ordering {
        self.counted().cmp(&(other.node, &other.name))
    }
}

impl PartialOrd for Source {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Source {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

const TABLE: &str = "readings";
const WINDOW: Window = Window { start_unix_s: 900 };
const FILES: u8 = 3;

fn line(NodeId(node): NodeId, minute: u8) -> (Digest, String) {
    let name = format!("{node}-{minute}.csv");
    (Digest::of(name.as_bytes()), name)
}

fn listing(node: NodeId, minute: u8) -> Intake {
    let (source, (content, name)) = (Source::new(node, Source::SPOOL), line(node, minute));
    let file = File { node, segment: SegmentId(node.0 / 25), name, content, rows: 1, objects: Vec::new() };
    let plain = Delivery::new(source, node, Route::Spooled, [content; 2], WINDOW, Position::MAX);
    Intake::Deliver(Delivery { parts: vec![(WINDOW, file)], ..plain })
}

fn receipt(via: NodeId) -> Intake {
    let (source, files) = (Source::new(via, Source::SPOOL), (0..FILES).map(|minute| line(via, minute)).collect());
    Intake::Receipt { source, via, window: WINDOW, files, is_pushed: false, seen: Position::MAX }
}

/// Each source's last file and its receipt come in either order, and then the window is judged.
fn steps_of_a_close(sources: u16) -> u64 {
    let traits = Traits {
        is_lookup: false,
        window_s: 900,
        has_key: false,
        counts_equal_files: false,
        takes_only_announced: None,
    };
    let (mut input, mut positions, boxes) = (Input::default(), 1.., (0..sources).map(NodeId));
    let mut apply = |command| _ = input.apply(command, positions.next().unwrap()).unwrap();
    apply(Command::CreateTable { name: TABLE.into(), definition: TABLE.into(), traits, by: Stamp::default() });
    let mut take_in = |intake| apply(Command::Intake { table: TABLE.into(), intake });
    boxes.clone().flat_map(|node| (1..FILES).map(move |minute| listing(node, minute))).for_each(&mut take_in);
    let before = STEPS.get();
    for node in boxes {
        let mut last = [listing(node, 0), receipt(node)];
        last.rotate_left(usize::from(node.0 % 2));
        last.into_iter().for_each(&mut take_in);
    }
    assert!(input.data(TABLE).unwrap().wholeness(WINDOW, false).shortfalls.is_empty());
    STEPS.get() - before
}

#[test]
fn a_close_of_twice_the_sources_costs_about_twice_as_much() {
    let [few, many] = [1_000, 2_000].map(steps_of_a_close);
    assert!(10 * many <= 23 * few, "{few} steps, and then {many}");
}

#[test]
fn an_idle_table_packs_its_blocks_before_a_busy_one_that_has_more() {
    let (mut input, mut positions, traits) = (Input::default(), 1.., Traits { window_s: 900, ..Traits::default() });
    let mut apply = |command| _ = input.apply(command, positions.next().unwrap()).unwrap();
    for (table, sources) in [("idle", 2), ("busy", 5)] {
        apply(Command::CreateTable { name: table.into(), definition: table.into(), traits, by: Stamp::default() });
        (0..sources).for_each(|it| apply(Command::Intake { table: table.into(), intake: listing(NodeId(it), 0) }));
    }
    let sizes = |input: &Input| ["idle", "busy"].map(|it| input.data(it).unwrap().shelf.loose_bytes());
    let (before, [_, busy]) = (input.clone(), sizes(&input));
    input.limit_loose_blocks(busy);
    assert_eq!(sizes(&input), [0, busy]);
    input.limit_loose_blocks(0);
    assert!(sizes(&input) == [0, 0] && input == before);
}
