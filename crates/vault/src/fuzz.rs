//! A fuzz target: packs, the requests that make them, and shards.

use bytes::Bytes;
use itertools::Itertools;
use xorcast_model::{Cell, Design, Keeper, NodeId, Object, ObjectId, Placement, wire};

use crate::fresh::Freshness;
use crate::keeper::{Chunks, KeepChunks, own_pack};
use crate::lean::{Copies, PackPolicy};
use crate::pack::{self, Index, Manifest};
use crate::shard::{Encoder, rebuild};
use crate::{FlashCopies, VaultConfig};

pub fn run(bytes: &[u8]) {
    read_pack(bytes);
    // A fuzzer cannot guess a checksum, so the input is also read as a header that has the right one.
    if let Some((&header_bytes, rest)) = bytes.split_first() {
        let (header, body) = rest.split_at(rest.len().min(header_bytes.into()));
        read_pack(&pack::assemble(header, body));
    }
    for flash_copies in [FlashCopies::None, FlashCopies::One, FlashCopies::All] {
        let policy = PackPolicy::new(&VaultConfig { flash_copies, memory_bytes_max: 1 << 20, ..Default::default() });
        if let Ok((kept, _)) = own_pack(bytes, (NodeId(0), NodeId(1)), |_| None, &Default::default(), &policy) {
            read_pack(&kept.pack);
        }
    }
    if let Ok((object, _)) = wire::decode_front::<Object>(bytes) {
        assert_eq!(wire::decode(&wire::encode(&object)).ok().as_ref(), Some(&object));
        assert!(object.locate(0).is_none_or(|(digest, _)| digest == object.whole().digest));
    }
    if let Some((numbers, chunk)) = bytes.split_first_chunk::<17>() {
        rebuild_from(&numbers[1..][..=usize::from(numbers[0] % 16)], chunk);
    }
}

fn read_pack(pack: &[u8]) {
    let Some(index) = Index::parse(pack) else { return };
    let pieces = (0..).map_while(|chunk| index.piece(chunk));
    let is_intact = pieces.into_iter().all(|(piece, range)| pack.get(range).is_some_and(|it| piece.matches(it)));
    assert_eq!(Index::verify(pack).is_some(), is_intact && index.pack_bytes() == pack.len() as u64);
}

fn rebuild_from(numbers: &[u8], chunk: &[u8]) {
    let numbers = numbers.iter().copied().unique().collect_vec();
    let encode = |&number: &u8| {
        let mut shard = Vec::new();
        Encoder::new(numbers.len() as u8, number).append_shard(chunk, &mut shard);
        shard
    };
    let shards = numbers.iter().map(encode).collect_vec();
    let mut numbered = numbers.iter().copied().zip(shards.iter().map(Vec::as_slice)).collect_vec();
    assert!(rebuild(&numbered, chunk.len()) == chunk);
    numbered[0].1 = chunk;
    assert_eq!(rebuild(&numbered, chunk.len() / 2).len(), chunk.len() / 2);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let chunks = Vec::from(["first chunk", "", "the third chunk"].map(Bytes::from));
    let manifest = Manifest::of(&chunks);
    let cell = Cell { members: (0..4).map(NodeId).collect(), design: Design::Subsets { r: 2 } };
    let keepers = (0..4).map(|shard| Keeper { node: NodeId(shard.into()), shard }).collect();
    let placement = Placement { cell, first_slot: 0, k: 2, shards: 4, keepers };
    let object = Object {
        id: ObjectId(7),
        digest: manifest.digest(),
        chunks: 3,
        bytes: manifest.bytes(),
        placement,
        excerpt: None,
    };
    let pack = pack::build(&object, &manifest, &chunks, 1, |chunk| chunk == 1).to_vec();
    let without_prefix = [&pack[4..5], &pack[pack::PREFIX_BYTES..]].concat();
    let fresh = Copies::Fresh(Freshness { topic: object.digest, open_for: std::time::Duration::from_secs(9) });
    let request = |object: &Object, copies| {
        let (object, manifest, chunks) = (object.clone(), manifest.clone(), Chunks::Whole(chunks.clone()));
        wire::encode(&KeepChunks { object, job: None, topic: None, copies, is_unhurried: false, manifest, chunks })
            .into()
    };
    let excerpt = object.excerpt(1, 2, 15);
    vec![pack, without_prefix, request(&object, Copies::Unwanted), request(&object, fresh), request(&excerpt, fresh)]
}
