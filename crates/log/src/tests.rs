//! The whole log, with the smallest of applications. Its faults are tested with the real one, in `catalog`.

use std::sync::Arc;
use std::time::Duration;

use openraft::entry::RaftEntry;
use openraft::raft::AppendEntriesRequest;
use xorcast_model::{Cpu, Grid, NodeId};
use xorcast_net::Class;
use xorcast_net::sim::Network;
use xorcast_store::MemoryDisk;

use crate::message::{Appended, Report, Request};
use crate::raft::diary::{Diary, FATAL_COMMAND};
use crate::raft::{Entry, Vote};
use crate::{Config, LogId, NoAnswer, ReplicatedLog};

#[tokio::test(start_paused = true)]
async fn a_voter_takes_no_entry_after_a_hole_and_no_commit_past_its_log() {
    let network = Network::new(Grid::uniform(1, 3), 1);
    let logs = [0, 1, 2].map(|node| {
        let (link, disk) = (network.attach(NodeId(node)), MemoryDisk::new(0).mount());
        ReplicatedLog::start(link, disk, Cpu::simulated(), Config::new(1, 1), Arc::new(Diary::default()))
    });
    let log = &logs[0];
    log.found(None, log.deadline()).await.unwrap();
    let (_, last) = log.propose("a".into(), &mut log.deadline()).await.unwrap();
    tokio::time::sleep_until(log.deadline()).await;

    let (follower, beyond) = (NodeId((last.leader_id.node_id.0 + 1) % 3), LogId::new(last.leader_id, last.index + 9));
    let append = async |entries, leader_commit| {
        let vote = Vote { leader_id: last.leader_id, committed: true };
        let request = Request::Append(AppendEntriesRequest { vote, prev_log_id: Some(last), entries, leader_commit });
        log.context.call::<Appended>(follower, Class::Control, &request).await.map(drop)
    };
    assert_eq!(append(vec![Entry::new_blank(beyond)], None).await, Err(NoAnswer::Malformed));
    assert_eq!(append(Vec::new(), Some(beyond)).await, Ok(()));
    let report: Report = log.context.call(follower, Class::Control, &Request::Report).await.unwrap();
    assert_eq!([report.last, report.witnessed], [Some(last); 2]);
    assert_eq!(log.propose("b".into(), &mut log.deadline()).await.unwrap().0, "ab");
}

#[tokio::test(start_paused = true)]
async fn known_issue_an_entry_that_panics_stops_the_log_at_every_start() {
    for (command, serves_again) in [(&b"a"[..], true), (FATAL_COMMAND, false)] {
        let (network, disks) = (Network::new(Grid::uniform(1, 3), 1), [0, 1, 2].map(MemoryDisk::new));
        let start = |node: u16, seed| {
            let (link, disk) = (network.attach(NodeId(node)), disks[usize::from(node)].mount());
            ReplicatedLog::start(link, disk, Cpu::simulated(), Config::new(1, seed), Arc::new(Diary::default()))
        };
        let logs = [0, 1, 2].map(|node| start(node, 1));
        logs[0].found(None, logs[0].deadline()).await.unwrap();
        _ = logs[0].propose(command.into(), &mut logs[0].deadline()).await;
        logs.iter().for_each(ReplicatedLog::shut_down);
        let logs = [0, 1, 2].map(|node| start(node, 2));
        let mut deadline = logs[0].deadline() + Duration::from_secs(60);
        assert_eq!(logs[0].propose("b".into(), &mut deadline).await.is_ok(), serves_again);
    }
}
