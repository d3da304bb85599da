//! Measures the input's state on the full grid: 400 boxes, a file a minute each, 25 keepers a file.
//!
//! `input_size [BOXES [LATE [HOURS]]]`: with LATE, each file also has about 35 rows for each of so many earlier windows.
//! Past 24 hours, input expires. Windows are sealed as a leader would, and the manifests' bytes are only counted.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use xorcast_input::*;
use xorcast_model::*;

fn main() {
    let number = |place| std::env::args().nth(place).map(|word| word.parse::<u16>().expect("a number"));
    let (boxes, late_windows, hours) =
        (number(1).unwrap_or(400), number(2).unwrap_or(0), number(3).map_or(24, i64::from));
    let (mut input, mut position, mut log_bytes) = (Input::default(), 0, 0);
    let (mut total, mut slowest) = (Duration::ZERO, Duration::ZERO);
    let (mut manifest_bytes, mut misses) = (0, 0);
    let mut apply = |input: &mut Input, command: Command| {
        log_bytes += cbor::encode(&command).len();
        position += 1;
        let began = Instant::now();
        misses += needed_by(|| input.apply(command, position).unwrap()).1.len();
        (total, slowest) = (total + began.elapsed(), slowest.max(began.elapsed()));
        position
    };
    let traits = Traits { window_s: 900, ..Traits::default() };
    apply(&mut input, Command::CreateTable { name: "t".into(), definition: "t".into(), traits, by: Stamp::default() });
    for minute in 0..hours * 60 {
        let intakes = (0..boxes).flat_map(|node| intakes(node, minute, late_windows.into()));
        intakes.for_each(|intake| _ = apply(&mut input, Command::Intake { table: "t".into(), intake }));
        let (agreed_unix_ms, default_retention_s, (spared, spared_versions)) =
            (minute * 60_000, Some(DEFAULT_RETENTION_S), Default::default());
        let seen = apply(&mut input, Command::Age { agreed_unix_ms, default_retention_s, spared, spared_versions });
        if input.unsealed_files() > 1 << 16 {
            for draft in Vec::from_iter(input.drafts(agreed_unix_ms - 20 * 60_000, seen, seen).take(128)) {
                let bytes = input.contents_of(&draft).to_bytes();
                manifest_bytes += bytes.len();
                let mut object = file(draft.segment.0 * 25, -minute).objects.remove(0);
                object.placement.keepers.truncate(13);
                apply(
                    &mut input,
                    Command::Sealing(Sealing::Seal(draft, Stored { object, digest: Digest::of(&bytes) })),
                );
            }
        }
    }
    println!(
        "{} files: {} MB of commands in {total:?}, the slowest {slowest:?}",
        i64::from(boxes) * hours * 60,
        log_bytes / 1_000_000
    );
    println!(
        "{} manifests of {} MB, {} files unsealed, {misses} false matches",
        input.manifests().count(),
        manifest_bytes / 1_000_000,
        input.unsealed_files()
    );
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmRSS")).for_each(|line| println!("{line}"));

    let (none, now) = (BTreeSet::new(), position + 1);
    for count in [1, 96] {
        let windows = BTreeSet::from_iter((hours * 4 - count..hours * 4).map(|it| Window { start_unix_s: it * 900 }));
        timed("whole windows", || windows.iter().filter(|&&it| input.wholeness("t", it, true).is_whole()).count());
        timed("files pinned", || input.read("t", &windows, &none, now).unwrap().read.totals.files as usize);
        timed("files listed", || input.with_files(|it| it.files_as_of("t", &windows, now, &none).0.len()).0);
    }
    timed("tables of a clone", || input.clone().tables().len());
    timed("bytes of snapshot", || cbor::encode(&input).len());
}

fn intakes(node: u16, minute: i64, late_windows: u32) -> impl Iterator<Item = Intake> {
    let (window, via) = (Window { start_unix_s: minute / 15 * 900 }, NodeId(node));
    let (source, part) = (Source::new(via, Source::SPOOL), file(node, minute));
    let sha256 = |minute| Digest::of(&file(node, minute).content.0);
    let deliver = Intake::Deliver(Delivery {
        source: source.clone(),
        via,
        sha256: sha256(minute),
        blake3: part.content,
        route: Route::Spooled,
        arrived_in: window,
        parts: late_parts(&part, window, late_windows).chain([(window, part.clone())]).collect(),
        listed_from: None,
        is_complete: true,
        flaw: None,
        set_aside_rows: 0,
        has_optional_column: false,
        stored_after: Position::MAX,
        replaces: Default::default(),
        word: None,
        unpacked: None,
    });
    let receipt = (minute % 15 == 14).then(|| {
        let files = (minute - 14..=minute).map(|it| (sha256(it), format!("{it}.csv"))).collect();
        Intake::Receipt { source, via, window, files, is_pushed: false, seen: 1 }
    });
    [deliver].into_iter().chain(receipt)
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
