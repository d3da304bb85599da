//! The races of sealing, played on the state alone.

use bytes::Bytes;
use xorcast_catalog::*;
use xorcast_model::{Digest, Grid, NodeId, ObjectId};

use crate::collector::*;

type Verdict = std::result::Result<Applied, Refusal>;

struct Log {
    state: State,
    applier: Applier,
    grid: Grid,
}

impl Log {
    /// Two segments of two boxes, each of which has delivered a file.
    fn new() -> Self {
        let mut log = Self { state: State::default(), applier: Applier::default(), grid: Grid::uniform(2, 2) };
        log.apply(create_readings()).unwrap();
        (0..4).for_each(|node| _ = log.deliver(node, 0).unwrap());
        log
    }

    fn apply(&mut self, command: Command) -> Verdict {
        self.applier.apply(&mut self.state, command)
    }

    fn deliver(&mut self, node: u16, minute: i64) -> Verdict {
        self.apply(deliver(&self.grid, NodeId(node), minute))
    }

    fn change(&mut self, change: Sealing) -> Verdict {
        self.apply(input::Command::Sealing(change).into())
    }

    fn stored(&self, bytes: &[u8], number: i64) -> Stored {
        let object = delivery(&self.grid, NodeId(0), -number).parts.remove(0).1.objects.remove(0);
        Stored { object, digest: Digest::of(bytes) }
    }

    /// The first segment's blocks.
    fn draft(&self, number: i64) -> (Sealing, Bytes) {
        let (input, seen) = (self.state.input(), self.state.position());
        let draft = input.drafts(i64::MAX, seen, seen).next().unwrap();
        let bytes = input.contents_of(&draft).to_bytes();
        (Sealing::Seal(draft, self.stored(&bytes, number)), bytes)
    }

    fn seal(&mut self) -> (Position, Bytes) {
        let (seal, bytes) = self.draft(1);
        self.change(seal).unwrap();
        (self.state.position(), bytes)
    }

    fn files(&self) -> u64 {
        self.state.input().window(TABLE, window_of(0)).stored.files
    }
}

const TOO_LATE: Verdict = Err(Refusal::ObjectMoved);

#[test]
fn a_seal_loses_to_a_rival_a_later_file_and_a_sweep() {
    let mut log = Log::new();
    let (overtaken, _) = log.draft(1);
    log.deliver(0, 1).unwrap();
    assert_eq!(log.change(overtaken), TOO_LATE);

    let [(swept, bytes), (first, _), (rival, _)] = [2, 3, 4].map(|number| log.draft(number));
    let ids = vec![log.stored(&bytes, 2).object.id];
    assert_eq!(log.apply(Command::Condemn { ids: ids.clone() }), Ok(Applied::Condemned(ids)));
    assert_eq!(log.change(swept), Err(Refusal::Swept));
    assert_eq!([log.change(first), log.change(rival)], [Ok(Applied::Changed), TOO_LATE]);

    let sealed = Sealed::open(&log.stored(&bytes, 3), &bytes).unwrap();
    let ids = Vec::from_iter(sealed.object_ids().into_iter().chain([log.stored(&bytes, 3).object.id]));
    assert_eq!((ids.len(), log.apply(Command::Condemn { ids })), (4, Ok(Applied::Condemned(Vec::new()))));
}

#[test]
fn a_command_that_needs_a_manifest_changes_nothing_until_its_very_bytes_are_back() {
    let mut log = Log::new();
    let (id, bytes) = log.seal();
    log.deliver(0, 1).unwrap();
    log.deliver(2, 1).unwrap();
    let before = log.state.clone();
    assert_eq!(log.deliver(1, 0), Err(input::Refusal::Sealed(vec![id]).into()));
    assert_eq!((log.state.input(), log.state.position()), (before.input(), before.position() + 1));

    assert!(log.change(Sealing::Unseal(id, log.draft(2).1.into())).is_err());
    log.change(Sealing::Unseal(id, bytes.into())).unwrap();
    assert!(matches!(log.deliver(1, 0), Ok(Applied::Delivered(it)) if !it.is_new));
    assert_eq!(log.files(), 6);
}

#[test]
fn a_file_is_known_when_its_source_has_moved_and_in_doubt_when_another_source_brings_it() {
    let mut log = Log::new();
    let through = |log: &Log, node, source: &str| {
        let (mut moved, first) = (delivery(&log.grid, NodeId(node), 1), delivery(&log.grid, NodeId(0), 1));
        (moved.source, moved.sha256, moved.blake3) = (Source::named(source), first.sha256, first.blake3);
        (moved.parts[0].1.content, moved.parts[0].1.rows) = (first.blake3, 1);
        intake(Intake::Deliver(moved))
    };
    log.apply(through(&log, 0, "@a")).unwrap();
    for (source, files, is_in_doubt) in [("@a", 5, false), ("@b", 6, true)] {
        let (id, bytes) = log.seal();
        assert_eq!(log.apply(through(&log, 3, source)), Err(input::Refusal::Sealed(vec![id]).into()));
        log.change(Sealing::Unseal(id, bytes.into())).unwrap();
        log.apply(through(&log, 3, source)).unwrap();
        let shortfalls = log.state.input().wholeness(TABLE, window_of(0), false).shortfalls;
        assert_eq!((log.files(), shortfalls.iter().any(|(_, it)| !it.doubts.is_empty())), (files, is_in_doubt));
    }
}

#[test]
fn of_two_repairs_of_a_manifest_only_the_first_counts_and_none_lists_what_was_swept() {
    let mut log = Log::new();
    let (manifest, bytes) = log.seal();
    let old = Vec::from_iter(Sealed::open(&log.stored(&bytes, 1), &bytes).unwrap().object_ids());
    let mend = |log: &Log, new: u64| {
        let (stored, objects) = (log.stored(&bytes, new as i64), Some(vec![old[0], ObjectId(new)]));
        Sealing::Mend(Mended { manifest, stored, objects })
    };
    log.apply(Command::Condemn { ids: vec![ObjectId(2)] }).unwrap();
    assert_eq!([2, 3, 4].map(|new| log.change(mend(&log, new))), [Err(Refusal::Swept), Ok(Applied::Changed), TOO_LATE]);
    assert_eq!(log.state.unlisted(&[old[0], old[1], ObjectId(3), ObjectId(4)]), [old[1], ObjectId(4)]);
}

#[test]
fn the_sources_of_a_manifest_that_is_given_up_owe_their_receipts_again() {
    let mut log = Log::new();
    (0..4).for_each(|node| _ = log.apply(receipt(NodeId(node), 0..1)).unwrap());
    let (id, _) = log.seal();
    log.change(Sealing::GiveUp(id)).unwrap();
    let owing = log.state.input().wholeness(TABLE, window_of(0), true).shortfalls;
    assert_eq!(Vec::from_iter(owing.iter().filter_map(|(source, _)| source.node)), [0, 1].map(NodeId));
}

#[test]
fn late_rows_in_a_manifest_that_is_given_up_cost_no_other_source_its_receipt() {
    let mut log = Log::new();
    let mut late = delivery(&log.grid, NodeId(1), 1);
    late.parts.insert(0, (window_of(-15), late.parts[0].1.clone()));
    log.apply(crate::collector::intake(input::Intake::Deliver(late))).unwrap();
    for node in (0..4).map(NodeId) {
        log.apply(receipt(node, -15..-15)).unwrap();
        log.apply(receipt(node, 0..1 + i64::from(node.0 == 1))).unwrap();
    }
    let (id, _) = log.seal();
    log.change(Sealing::GiveUp(id)).unwrap();
    let owing = log.state.input().wholeness(TABLE, window_of(-15), true).shortfalls;
    assert_eq!(Vec::from_iter(owing.iter().filter_map(|(source, _)| source.node)), [NodeId(1)]);
}
