//! A file a minute from each box, with 25 keepers, and a receipt with each window's last.

use xorcast_catalog::{Delivery, File, Intake, Position, Route, Source};
use xorcast_model::*;

pub fn intakes(node: u16, minute: i64, late_windows: u32, named: i64) -> impl Iterator<Item = Intake> {
    let (window, via) = (Window { start_unix_s: minute / 15 * 900 }, NodeId(node));
    let (source, part) = (Source::new(via, Source::SPOOL), file(node, minute));
    let sha256 = |minute| Digest::of(&file(node, minute).content.0);
    let plain =
        Delivery::new(source.clone(), via, Route::Spooled, [sha256(minute), part.content], window, Position::MAX);
    let deliver = Intake::Deliver(Delivery {
        parts: late_parts(&part, window, late_windows).chain([(window, part.clone())]).collect(),
        ..plain
    });
    let receipt = (minute % 15 == 14).then(|| {
        let files = (minute + 1 - named..=minute).map(|it| (sha256(it), format!("{it}.csv"))).collect();
        Intake::Receipt { source, via, window, files, is_pushed: false, seen: 1 }
    });
    (named > 0).then_some(deliver).into_iter().chain(receipt)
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

pub fn file(node: u16, minute: i64) -> File {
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
