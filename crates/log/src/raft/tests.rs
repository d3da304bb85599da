//! The storage under damage, and the parts of Raft that need no cluster.

use std::sync::Arc;

use openraft::RaftLogReader;
use openraft::entry::RaftEntry;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftSnapshotBuilder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use xorcast_model::{Cpu, cbor};
use xorcast_store::MemoryDisk;

use super::diary::Diary;
use super::election::{Support, Tally};
use super::log::Log;
use super::machine::Machine;
use super::*;
use crate::lineage::Turn;
use crate::message::{self, NoAnswer, Request};
use crate::{CLUSTER_VERSIONS, Config, LogIdentity};

async fn open(disk: &MemoryDisk) -> (AbortOnDropHandle<()>, Log) {
    let disk = disk.mount();
    let (log, file) = Log::load(&*disk, None).await.unwrap();
    let writer = log.clone();
    (AbortOnDropHandle::new(tokio::spawn(async move { writer.write_for_ever(&*disk, file).await })), log)
}

async fn open_machine(disk: &MemoryDisk) -> Machine {
    Machine::load(Arc::new(Diary::default()), disk.mount(), Cpu::simulated(), CancellationToken::new()).await.unwrap()
}

struct EmptyDisks;

impl StoreBuilder<Types, Log, Machine, AbortOnDropHandle<()>> for EmptyDisks {
    async fn build(&self) -> Result<(AbortOnDropHandle<()>, Log, Machine), openraft::StorageError<Types>> {
        let disk = MemoryDisk::new(0);
        let (writer, log) = open(&disk).await;
        Ok((writer, log, open_machine(&disk).await))
    }
}

#[tokio::test(start_paused = true)]
async fn the_storage_passes_the_suite_of_openraft() {
    Runtime::scope(0, Suite::test_all(EmptyDisks)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_covers_what_was_applied_when_it_was_asked_for_and_is_installed_only_as_that() {
    let mut machine = open_machine(&MemoryDisk::new(0)).await;
    let ids = [0, 1].map(|index| LogId::new(Vote::new(1, NodeId(0)).leader_id, index));
    let entries = |id| futures::stream::iter([Ok((Entry::new_blank(id), None))]);
    machine.apply(entries(ids[0])).await.unwrap();
    let mut builder = machine.get_snapshot_builder().await;
    machine.apply(entries(ids[1])).await.unwrap();
    let Snapshot { meta, snapshot } = builder.build_snapshot().await.unwrap();
    assert_eq!(meta.last_log_id, Some(ids[0]));

    let mut other = open_machine(&MemoryDisk::new(0)).await;
    let later = SnapshotMeta { last_log_id: Some(ids[1]), ..meta.clone() };
    other.install_snapshot(&later, snapshot.clone()).await.unwrap_err();
    other.install_snapshot(&meta, snapshot).await.unwrap();
    assert_eq!(other.applied(), Some(ids[0]));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_has_the_whole_state_on_disk_and_on_another_box() {
    let commands = ["a", "b"].map(|text| Proposal::new(Kind::Command, text.into(), 0));
    let (disk, leader) = (MemoryDisk::new(0), Vote::new(1, NodeId(0)).leader_id);
    let entry = |(index, command)| Ok((Entry::new_normal(LogId::new(leader, index), command), None));
    let mut machine = open_machine(&disk).await;
    machine.apply(futures::stream::iter((0..).zip(commands.clone()).map(entry))).await.unwrap();
    let Snapshot { meta, snapshot } = machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
    let mut other = open_machine(&MemoryDisk::new(0)).await;
    other.install_snapshot(&meta, snapshot).await.unwrap();
    for copy in [other, open_machine(&disk).await] {
        let mut replica = copy.replica.borrow().clone();
        assert_eq!(replica.apply(&Diary::default(), &commands[0]).unwrap(), "a", "a retry gets the first verdict");
        assert_eq!(replica.apply(&Diary::default(), &Proposal::new(Kind::Command, "c".into(), 0)).unwrap(), "abc");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_anywhere_leaves_a_prefix_of_the_log() {
    let disk = MemoryDisk::new(0);
    let (_writer, mut log) = open(&disk).await;
    let vote = Vote::new(1, NodeId(0));
    let ids: Vec<_> = (0..5).map(|index| LogId::new(vote.leader_id, index)).collect();
    log.save_vote(&vote).await.unwrap();
    log.blocking_append(ids.iter().copied().map(Entry::new_blank)).await.unwrap();
    let image = disk.snapshot();
    for offset in 0..=disk.used_bytes() as usize {
        disk.roll_back(&image);
        let is_damaged = disk.corrupt("catalog/log", Some(offset));
        let entries = open(&disk).await.1.try_get_log_entries(..).await.unwrap();
        assert!(ids.starts_with(&entries.iter().map(|entry| entry.log_id).collect::<Vec<_>>()));
        assert_eq!(entries.len() < ids.len(), is_damaged);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tentative_entry_is_stored_only_with_its_successor_and_a_lone_first_entry_is_dropped() {
    let disk = MemoryDisk::new(0);
    let (vote, (_writer, mut log)) = (Vote::new(1, NodeId(0)), open(&disk).await);
    let ids = [0, 1, 2, 3].map(|index| LogId::new(vote.leader_id, index));
    let stored = async || {
        let copy = MemoryDisk::new(0);
        copy.roll_back(&disk.snapshot());
        open(&copy).await.1.last()
    };
    log.blocking_append([Entry::new_blank(ids[0])]).await.unwrap();
    assert_eq!(stored().await, None);
    log.blocking_append([Entry::new_blank(ids[1])]).await.unwrap();
    log.set_tentative(Some(Entry::new_blank(ids[2])));
    log.save_vote(&vote).await.unwrap();
    assert_eq!([log.last(), stored().await], [Some(ids[1]); 2]);
    log.blocking_append([Entry::new_blank(ids[3])]).await.unwrap();
    assert_eq!(stored().await, Some(ids[3]));
}

#[tokio::test(start_paused = true)]
async fn all_receivers_share_one_copy_of_the_snapshot() {
    let disk = MemoryDisk::new(0);
    let mut machine = open_machine(&disk).await;
    let first = Entry::new_blank(LogId::new(Vote::new(1, NodeId(0)).leader_id, 0));
    machine.apply(futures::stream::iter([Ok((first, None))])).await.unwrap();
    machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
    let one = machine.get_current_snapshot().await.unwrap().unwrap();
    // Reading the file again would now give other memory.
    assert!(disk.corrupt("catalog/snapshot", None));
    let other = machine.get_current_snapshot().await.unwrap().unwrap();
    assert_eq!(one.snapshot.as_ptr(), other.snapshot.as_ptr());
}

#[test]
fn a_record_of_a_later_version_is_an_error_and_not_damage() {
    let body = [3, 0];
    let file = [&2u32.to_le_bytes()[..], &Digest::of(&body).0, &body].concat();
    assert!(record::take(&mut file.into()).unwrap_err().to_string().contains("format version 3"));
}

#[test]
fn a_late_retry_does_not_undo_what_followed_it() {
    let mut replica = Replica::new(&Diary::default());
    let verdicts = ["make ", "drop ", "make ", "read"]
        .map(|text| replica.apply(&Diary::default(), &Proposal::new(Kind::Command, text.into(), 0)).unwrap());
    assert_eq!(verdicts, ["make ", "make drop ", "make ", "make drop read"]);
}

#[test]
fn an_entry_a_snapshot_and_a_message_of_a_later_cluster_version_are_refused() {
    let (later, mut replica) = (CLUSTER_VERSIONS.end() + 1, Replica::new(&Diary::default()));
    let upgrade = Proposal::new(Kind::Turn, cbor::encode(&Turn::Upgrade(later)), 0);
    assert!(replica.apply(&Diary::default(), &upgrade).unwrap_err().to_string().contains("cluster version"));
    replica.lineage.version = later;
    assert!(Replica::from_snapshot(&Diary::default(), &replica.to_snapshot()).is_err());
    let request = cbor::encode(&(later, later, LogIdentity::default(), "of a kind that is yet to come"));
    assert_eq!(message::unseal::<Request>(&request, &Config::new(0, 0), 0).err(), Some(NoAnswer::OtherVersion));
}

#[test]
fn a_box_that_is_too_old_may_only_ask_how_things_stand() {
    let (old, mut new) = (Config::new(0, 0), Config::new(0, 0));
    let version = *CLUSTER_VERSIONS.end();
    new.release.cluster_versions = version..=version + 1;
    let refusal =
        |request, from, to, version| message::unseal::<Request>(&message::seal(&request, from), to, version).err();
    for (from, to) in [(&old, &new), (&new, &old)] {
        assert_eq!(refusal(Request::Support, from, to, version), None);
        assert_eq!(refusal(Request::Support, from, to, version + 1), Some(NoAnswer::OtherVersion));
        assert_eq!(refusal(Request::Report, from, to, version + 1), None);
    }
}

#[tokio::test(start_paused = true)]
async fn the_worker_of_a_raft_that_was_replaced_applies_nothing() {
    let mut replaced = open_machine(&MemoryDisk::new(0)).await;
    let successor = replaced.for_new_instance();
    let first = Entry::new_blank(LogId::new(Vote::new(1, NodeId(0)).leader_id, 0));
    replaced.apply(futures::stream::iter([Ok((first, None))])).await.unwrap_err();
    assert_eq!(successor.applied(), None);
}

#[test]
fn an_election_is_won_only_by_voters_that_granted_and_then_confirmed() {
    let proven = Support::Proven { run: 1 };
    let voters = |nodes: std::ops::Range<u16>| nodes.map(NodeId).collect();
    let mut tally = Tally::new(vec![voters(0..3), voters(2..5)], None, NodeId(0), proven);
    tally.grant(NodeId(2), proven);
    assert!(!tally.is_granted(), "a change of voters needs both majorities");
    [3, 4].into_iter().for_each(|node| tally.grant(NodeId(node), proven));
    [(2, 3), (4, 4)].into_iter().for_each(|(node, grants)| tally.confirm(NodeId(node), grants));
    assert!(tally.is_granted() && !tally.is_won(), "n004 granted too late to stand in for n003");
    tally.confirm(NodeId(3), 3);
    assert!(tally.was_won_with(NodeId(3), 1) && !tally.was_won_with(NodeId(3), 2));
}
