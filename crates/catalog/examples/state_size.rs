//! Measures the state after a day of the full grid: 400 boxes, a file a minute each, 25 keepers a file.
//!
//! `state_size [BOXES [LATE]]`: with LATE, each file also has about 35 rows for each of so many earlier windows.

use std::time::Instant;

use xorcast_catalog::{Command, Delivery, File, Intake, Route, Source, Stamp, State, Submission, Traits, input};
use xorcast_model::*;

fn main() {
    let number = |place| std::env::args().nth(place).map(|word| word.parse::<u16>().expect("a number"));
    let (boxes, late_windows) = (number(1).unwrap_or(400), number(2).unwrap_or(0));
    let mut state = State::default();
    let traits = Traits { window_s: 900, ..Traits::default() };
    let create = input::Command::CreateTable { name: "t".into(), definition: "t".into(), traits, by: Stamp::default() };
    state.apply(create.into()).unwrap();
    let (mut log_bytes, mut slowest) = (0, std::time::Duration::ZERO);
    let began = Instant::now();
    for minute in 0..24 * 60 {
        for node in 0..boxes {
            let window = Window { start_unix_s: minute / 15 * 900 };
            let (source, part) = (Source::new(NodeId(node), Source::SPOOL), file(node, minute));
            let sha256 = |minute| Digest::of(&file(node, minute).content.0);
            let deliver = Intake::Deliver(Delivery {
                source: source.clone(),
                sha256: sha256(minute),
                blake3: part.content,
                route: Route::Spooled,
                via: NodeId(node),
                listed_from: None,
                flaw: None,
                has_optional_column: false,
                arrived_in: window,
                parts: late_parts(&part, window, late_windows.into()).chain([(window, part.clone())]).collect(),
                is_complete: true,
                set_aside_rows: 0,
                stored_after: state.position(),
                replaces: Default::default(),
                word: None,
                unpacked: None,
            });
            let receipt = (minute % 15 == 14).then(|| {
                let files = (minute - 14..=minute).map(|it| (sha256(it), format!("{it}.csv"))).collect();
                Intake::Receipt { source, via: NodeId(node), window, files, is_pushed: false, seen: state.position() }
            });
            for intake in [deliver].into_iter().chain(receipt) {
                let command = Command::Input(input::Command::Intake { table: "t".into(), intake });
                log_bytes += cbor::encode(&command).len();
                let applying = Instant::now();
                state.apply(command).unwrap();
                slowest = slowest.max(applying.elapsed());
            }
        }
    }
    println!(
        "{} files: {} MB of commands in {:?}, the slowest {slowest:?}",
        usize::from(boxes) * 24 * 60,
        log_bytes / 1_000_000,
        began.elapsed()
    );
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmRSS")).for_each(|line| println!("{line}"));

    let windows = [Window { start_unix_s: 0 }].into();
    state
        .apply(Command::Submit(Submission {
            id: "j".into(),
            provisional: true,
            windows,
            tables: ["t".into()].into(),
            ..Default::default()
        }))
        .unwrap();
    timed("files pinned", || state.unsealed().unwrap().pinned_input("j").unwrap().files["t"].len());
    timed("a clone at position", || state.clone().position() as usize);
    timed("bytes of snapshot", || cbor::encode(&state).len());
    let snapshot = cbor::encode(&state);
    timed("loaded at position", || cbor::decode::<State>(&snapshot).unwrap().position() as usize);
}

fn timed(what: &str, work: impl FnOnce() -> usize) {
    let began = Instant::now();
    println!("{what}: {} in {:?}", work(), began.elapsed());
}

fn late_parts(file: &File, own: Window, windows: u32) -> impl Iterator<Item = (Window, File)> {
    let first = &file.objects[0];
    let whole =
        Object { id: ObjectId(!first.id.0), digest: Digest::of(&first.digest.0), chunks: windows, ..first.clone() };
    (0..windows).map(move |number| {
        let noise = u128::from_le_bytes(Digest::of(&wire::encode(&(whole.id, number))).0);
        let rows = u64::from((noise as u64).count_ones()) + 3;
        let objects = vec![whole.excerpt(number, 1, 12 * rows + (noise >> 64) as u64 % 64)];
        let window = Window { start_unix_s: own.start_unix_s - 900 * i64::from(windows - number) };
        (window, File { rows, objects, ..file.clone() })
    })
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
