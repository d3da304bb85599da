//! What a box's spool tells the log: a file a minute, and a receipt for every quarter of an hour.

use xorcast_catalog::{Command, Delivery, File, Intake, Label, Position, Route, Source, Stamp, Traits, input};
use xorcast_model::{Cell, Design, Digest, Grid, Keeper, NodeId, Object, ObjectId, Placement, Window};

pub const TABLE: &str = "readings";
const START_UNIX_S: i64 = 1_800_000_000;

pub fn create_readings() -> Command {
    let (traits, by) = (Traits { window_s: 900, ..Traits::default() }, Stamp::default());
    input::Command::CreateTable { name: TABLE.into(), definition: TABLE.into(), traits, by }.into()
}

pub fn window_of(minute: i64) -> Window {
    Window { start_unix_s: START_UNIX_S + minute / 15 * 900 }
}

pub fn intake(intake: Intake) -> Command {
    input::Command::Intake { table: TABLE.into(), intake }.into()
}

pub fn sha256(node: NodeId, minute: i64) -> Digest {
    Digest::of(name(node, minute).as_bytes())
}

fn name(node: NodeId, minute: i64) -> String {
    format!("{node}-{minute:04}.csv")
}

pub fn delivery(grid: &Grid, node: NodeId, minute: i64) -> Delivery {
    let (sha256, window, segment) = (sha256(node, minute), window_of(minute), grid.segment_of(node).unwrap());
    let blake3 = Digest::of(&sha256.0);
    let digest = Digest::of(&blake3.0);
    let noise = u128::from_le_bytes(Digest::of(&digest.0).0);
    let members = Vec::from_iter(grid.nodes_on(segment));
    let keepers = Vec::from_iter(members.iter().zip(0..).map(|(&node, shard)| Keeper { node, shard }));
    let (shards, cell) = (members.len() as u8, Cell { members, design: Design::Resolvable { r: 5 } });
    let placement = Placement { cell, first_slot: (noise >> 64) as u8 as u32, k: 10, shards, keepers };
    let bytes = 60_000 + (noise >> 80) as u64 % 60_000;
    let object =
        Object { id: ObjectId(noise as u64), digest, chunks: bytes as u32 / 10_000, bytes, placement, excerpt: None };
    let name = Label::new(&name(node, minute), sha256).to_string();
    let file = File { node, segment, name, content: blake3, rows: bytes / 5, objects: vec![object] };
    let plain =
        Delivery::new(Source::new(node, Source::SPOOL), node, Route::Spooled, [sha256, blake3], window, Position::MAX);
    Delivery { parts: vec![(window, file)], ..plain }
}

pub fn deliver(grid: &Grid, node: NodeId, minute: i64) -> Command {
    intake(Intake::Deliver(delivery(grid, node, minute)))
}

/// For the window of the first of these minutes.
pub fn receipt(node: NodeId, minutes: std::ops::Range<i64>) -> Command {
    let (source, window) = (Source::new(node, Source::SPOOL), window_of(minutes.start));
    let files = minutes.map(|minute| (sha256(node, minute), name(node, minute))).collect();
    intake(Intake::Receipt { source, via: node, window, files, is_pushed: false, seen: Position::MAX })
}
