//! Measures the state after a day of the full grid: 400 boxes, a file a minute each, 25 keepers a file.

use std::time::Instant;

use xorcast_catalog::{Command, Delivery, File, Intake, Source, Stamp, State, Submission};
use xorcast_model::*;

fn main() {
    let mut state = State::default();
    let create =
        Command::CreateTable { name: "t".into(), definition: "t".into(), is_lookup: false, by: Stamp::default() };
    state.apply(create).unwrap();
    let (mut log_bytes, mut slowest) = (0, std::time::Duration::ZERO);
    let began = Instant::now();
    for minute in 0..24 * 60 {
        for node in 0..400 {
            let window = Window { start_unix_s: minute / 15 * 900 };
            let (source, part) = (Source::new(NodeId(node), Source::SPOOL), file(node, minute));
            let sha256 = |minute| Digest::of(&file(node, minute).content.0);
            let deliver = Intake::Deliver(Delivery {
                source: source.clone(),
                sha256: sha256(minute),
                blake3: part.content,
                window_s: 900,
                arrived_in: window,
                parts: vec![(window, part)],
                is_complete: true,
                set_aside_rows: 0,
                stored_after: 1,
                replaces: Default::default(),
            });
            let receipt = (minute % 15 == 14).then(|| {
                let files = (minute - 14..=minute).map(|it| (sha256(it), format!("{it}.csv"))).collect();
                Intake::Receipt { source, window, window_s: 900, files }
            });
            for intake in [deliver].into_iter().chain(receipt) {
                let command = Command::Intake { table: "t".into(), intake };
                log_bytes += wire::encode(&command).len();
                let applying = Instant::now();
                state.apply(command).unwrap();
                slowest = slowest.max(applying.elapsed());
            }
        }
    }
    println!(
        "576,000 files: {} MB of commands in {:?}, the slowest {slowest:?}",
        log_bytes / 1_000_000,
        began.elapsed()
    );
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmRSS")).for_each(|line| println!("{line}"));

    let windows = [Window { start_unix_s: 95 * 900 }].into();
    state
        .apply(Command::Submit(Submission {
            id: "j".into(),
            windows,
            tables: ["t".into()].into(),
            ..Default::default()
        }))
        .unwrap();
    timed("files pinned", || state.pinned_input("j").unwrap().files["t"].len());
    timed("a clone at position", || state.clone().position() as usize);
    timed("bytes of snapshot", || wire::encode(&state).len());
}

fn timed(what: &str, work: impl FnOnce() -> usize) {
    let began = Instant::now();
    println!("{what}: {} in {:?}", work(), began.elapsed());
}

fn file(node: u16, minute: i64) -> File {
    let name = format!("readings-{minute:04}.csv");
    let content = Digest::of(format!("{node}{name}").as_bytes());
    let digest = Digest::of(&content.0);
    let noise = u128::from_le_bytes(Digest::of(&digest.0).0);
    let members: Vec<_> = (0..25).map(|member| NodeId(node / 25 * 25 + member)).collect();
    let keepers = members.iter().zip(0..).map(|(&node, shard)| Keeper { node, shard }).collect();
    let cell = Cell { members, design: Design::Resolvable { r: 5 } };
    let placement = Placement { cell, first_slot: (noise >> 64) as u16 as u32, k: 10, shards: 25, keepers };
    let bytes = 500_000 + (noise >> 80) as u64 % 500_000;
    let object =
        Object { id: ObjectId(noise as u64), digest, chunks: bytes as u32 / 20_000, bytes, placement, excerpt: None };
    File {
        node: NodeId(node),
        segment: SegmentId(node / 25),
        name,
        content,
        rows: bytes * 2 / 5,
        objects: vec![object],
    }
}
