//! A command's bytes in the log.
//!
//! Listings go in compressed batches, and differ in a dozen places, each of which costs a few bytes besides its own. So
//! from version 3 on, what differs comes first and only once. The command follows with blanks in those places.

use std::mem::{replace, take};

use bytes::Bytes;
use xorcast_model::wire::{self, Malformed};
use xorcast_model::{Digest, NodeId, ObjectId, cbor};

use crate::{Command, Delivery, Intake, Label, Rule, Rules, input};

/// No CBOR begins with it.
const LISTING: u8 = 0xff;

// A stored format that cannot grow. A new field of a listing stays in the command.
/// The box, whether it is the source's, the SHA-256, the BLAKE3 and the digest of the rows.
type Particulars = (u16, bool, Digest, Digest, Option<Digest>, Vec<OfPart>);
/// The rows, and whether the name has a [`Label`]'s digits.
type OfPart = (u64, bool, Vec<Option<OfObject>>);
/// The ID, the digest, the chunks, the bytes and the first slot. An excerpt has none.
type OfObject = ([u8; 8], Digest, u32, u64, u32);

pub fn encode(command: &Command, rules: Rules) -> Bytes {
    let short = || {
        let mut rest = command.clone();
        let particulars = take_particulars(delivery_in(&mut rest)?);
        let bytes = [&[LISTING], &wire::encode(&particulars)[..], &cbor::encode(&rest)].concat();
        (decode(&bytes).ok()? == *command).then(|| bytes.into())
    };
    let is_listing = matches!(command, Command::Input(input::Command::Intake { intake: Intake::Deliver(_), .. }));
    (is_listing && rules.has(Rule::ShortPath)).then(short).flatten().unwrap_or_else(|| cbor::encode(command))
}

pub fn decode(bytes: &[u8]) -> Result<Command, Malformed> {
    let Some(listing) = bytes.strip_prefix(&[LISTING]) else { return cbor::decode(bytes) };
    let (particulars, rest) = wire::decode_front(listing)?;
    let mut command = cbor::decode(rest)?;
    fill_in(delivery_in(&mut command).ok_or_else(|| Malformed::because("it is no listing"))?, particulars);
    Ok(command)
}

fn delivery_in(command: &mut Command) -> Option<&mut Delivery> {
    match command {
        Command::Input(input::Command::Intake { intake: Intake::Deliver(delivery), .. }) => Some(delivery),
        _ => None,
    }
}

fn take_particulars(delivery: &mut Delivery) -> Particulars {
    let Delivery { source, via, sha256, blake3, row_digest, parts, .. } = delivery;
    let parts = parts.iter_mut().map(|(_, file)| {
        (file.node, file.content) = Default::default();
        let label = Label::new(&file.name, *sha256);
        let is_labelled = label.to_string() == file.name;
        if is_labelled {
            file.name = label.name;
        }
        let objects = file.objects.iter_mut().map(|it| {
            it.excerpt.is_none().then(|| {
                let id = replace(&mut it.id, ObjectId(0)).0.to_le_bytes();
                (
                    id,
                    take(&mut it.digest),
                    take(&mut it.chunks),
                    take(&mut it.bytes),
                    take(&mut it.placement.first_slot),
                )
            })
        });
        (take(&mut file.rows), is_labelled, objects.collect())
    });
    let (parts, is_own) = (parts.collect(), source.node.take_if(|node| node == via).is_some());
    (take(via).0, is_own, take(sha256), take(blake3), row_digest.take(), parts)
}

fn fill_in(delivery: &mut Delivery, (via, is_own, sha256, blake3, row_digest, parts): Particulars) {
    (delivery.via, delivery.sha256, delivery.blake3, delivery.row_digest) = (NodeId(via), sha256, blake3, row_digest);
    if is_own {
        delivery.source.node = Some(NodeId(via));
    }
    for ((_, file), (rows, is_labelled, objects)) in delivery.parts.iter_mut().zip(parts) {
        (file.node, file.content, file.rows) = (NodeId(via), blake3, rows);
        if is_labelled {
            file.name = Label::new(&file.name, sha256).to_string();
        }
        for (it, own) in file.objects.iter_mut().zip(objects) {
            let Some((id, digest, chunks, bytes, first_slot)) = own else { continue };
            (it.id, it.digest, it.chunks, it.bytes) = (ObjectId(u64::from_le_bytes(id)), digest, chunks, bytes);
            it.placement.first_slot = first_slot;
        }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::{Cell, Design, Keeper, Object, Placement, SegmentId, Window};

    use super::*;
    use crate::{File, Route, Source};

    fn listing(index: u16, change: impl FnOnce(&mut Delivery)) -> Command {
        let (node, window) = (NodeId(300 + index), Window { start_unix_s: 1_800_000_000 });
        let [sha256, blake3, rows, digest, noise] = [0, 1, 2, 3, 4].map(|it| Digest::of(&[it, index as u8]));
        let noise = u128::from_le_bytes(noise.0) as u64;
        let keepers = Vec::from_iter((0..25).map(|shard| Keeper { node: NodeId(300 + u16::from(shard)), shard }));
        let cell = Cell { members: keepers.iter().map(|it| it.node).collect(), design: Design::Resolvable { r: 5 } };
        let placement = Placement { cell, first_slot: (noise % 625) as u32, k: 11, shards: 25, keepers };
        let (id, chunks, bytes) = (ObjectId(noise), 3 + (noise % 9) as u32, 80_000 + noise % 99_999);
        let objects = vec![Object { id, digest, chunks, bytes, placement, excerpt: None }];
        let name = Label::new("2027-01-05T10-14.csv", sha256).to_string();
        let file = File { node, segment: SegmentId(12), name, content: blake3, rows: noise % 30_000, objects };
        let source = Source::new(node, Source::SPOOL);
        let mut delivery = Delivery::new(source, node, Route::Spooled, [sha256, blake3], window, 70_000);
        (delivery.parts, delivery.row_digest) = (vec![(window, file)], Some(rows));
        change(&mut delivery);
        input::Command::Intake { table: "readings".into(), intake: Intake::Deliver(delivery) }.into()
    }

    #[test]
    fn a_listing_takes_little_more_than_its_digests() {
        let bytes_each = |rules| {
            let batch = Vec::from_iter((0..12).flat_map(|it| encode(&listing(it, |_| {}), rules)));
            cbor::encode_compressed(<&minicbor::bytes::ByteSlice>::from(&batch[..])).len() / 12
        };
        let (before, now) = (bytes_each(Rules::V2), bytes_each(Rules::V3));
        assert!(now < 105 && before > 130, "{before} {now}");
    }

    #[test]
    fn every_listing_comes_back_the_same_and_older_versions_have_none_of_this() {
        let changes: [fn(&mut Delivery); 7] = [
            |_| {},
            |it| it.source.node = None,
            |it| it.source.node = Some(NodeId(7)),
            |it| it.parts[0].1.node = NodeId(7),
            |it| it.parts[0].1.name = "a~0123456789abcdef".into(),
            |it| it.parts[0].1.objects[0] = it.parts[0].1.objects[0].excerpt(1, 1, 5),
            |it| it.parts.push(it.parts[0].clone()),
        ];
        for command in changes.map(|change| listing(0, change)) {
            assert_eq!(decode(&encode(&command, Rules::V3)).unwrap(), command);
            assert_eq!(encode(&command, Rules::V2), cbor::encode(&command));
        }
    }
}
