//! Windows of which a segment is cut off.

use std::time::Duration;

use tokio::time::Instant;
use xorcast_catalog::{Command, Owner, Role};
use xorcast_model::{Grid, Keeper, NodeId, SegmentId};
use xorcast_node::Node;
use xorcast_node::api::JobState;

use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_cut_off_is_left_out_until_it_is_back() {
    for cut_after_close_ms in [-5_000, 150] {
        let site = Site::start(Grid::uniform(3, 5), 2, |_| 0).await;
        site.deliver(0..15, -1).await;
        site.schedule(-1).await;
        site.deliver(0..15, 0).await;
        site.until_after_close(cut_after_close_ms.min(-200)).await;
        site.cpus.iter().for_each(|cpu| cpu.set_simulated_cost(Duration::from_millis(100)));
        site.until_after_close(cut_after_close_ms).await;
        let cut: Vec<_> = site.nodes[0].link.grid().nodes_on(SegmentId(2)).collect();
        cut.iter().for_each(|&node| site.network.cut(node));
        let (partial, whole) = if cut_after_close_ms < 0 { ("", ".2") } else { (".2", ".3") };
        let job = site.job(0, partial, 30).await;
        assert_eq!(
            (job.state, &job.left_out_segments[..], job.missing_boxes.len()),
            (JobState::Committed, &[2][..], 5)
        );
        site.assert_output(&job, 0..10).await;
        assert!(site.shares().await.contains(&("12".into(), Some(1.0))));
        cut.iter().for_each(|&node| site.network.heal(node));
        let job = site.job(0, whole, 30).await;
        assert!(!job.provisional);
        site.assert_output(&job, 0..15).await;
        site.nodes.iter().for_each(Node::shut_down);
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_of_which_nothing_can_be_read_has_no_result_until_it_can() {
    let site = Site::start(Grid::uniform(3, 5), 2, |_| 0).await;
    site.deliver(0..15, -1).await;
    site.schedule(-1).await;
    let earlier = site.job(-1, "", 30).await;
    site.deliver(10..15, 0).await;
    (10..15).for_each(|node| site.network.cut(NodeId(node)));
    site.until_after_close(30_000).await;
    assert_eq!(site.nodes[0].result("s", None, true).await.unwrap().job.job_id, earlier.job_id);
    assert_eq!(site.nodes[0].jobs(None, 10).await.unwrap().len(), 1);
    assert!(!site.nodes[0].slots().await.unwrap()[0].has_result(), "the alerts must see a missed slot");
    (10..15).for_each(|node| site.network.heal(NodeId(node)));
    site.assert_output(&site.job(0, "", 10).await, 10..15).await;
}

/// With fewer witnesses, the boxes that start the log after a power cut might not know of the job.
#[tokio::test(start_paused = true)]
async fn known_issue_a_quarter_of_the_boxes_commits_no_job_though_it_has_every_voter() {
    let site = Site::start(Grid::uniform(1, 16), 1, |_| 0).await;
    site.schedule(0).await;
    let (clients, voters): (Vec<_>, Vec<_>) =
        (0..16).partition(|&node| site.nodes[node].catalog.status().role == Role::Client);
    clients[1..].iter().for_each(|&node| site.network.cut(NodeId(node as u16)));
    site.ingest(voters[0], 0, "a").await;
    site.until_after_close(30_000).await;
    let job = site.nodes[voters[0]].jobs(None, 1).await.unwrap().remove(0);
    assert_eq!(job.state, JobState::Running);
    site.network.heal(NodeId(clients[1] as u16));
    let job = site.nodes[voters[0]].job(&job.job_id, Duration::from_secs(20)).await.unwrap();
    assert_eq!(job.state, JobState::Committed);
}

#[tokio::test(start_paused = true)]
async fn keepers_that_have_left_the_grid_do_not_hide_that_a_segment_is_lost() {
    let site = Site::start(Grid::uniform(3, 5), 2, |_| 0).await;
    site.deliver(0..15, -1).await;
    let deadline = Instant::now() + Duration::from_secs(30);
    for file in site.nodes[0].catalog.files("t".into(), window(-1), None, 99, deadline).await.unwrap() {
        let (old, mut new) = (file.objects[0].clone(), file.objects[0].clone());
        let departed = (0..new.placement.k).map(|shard| Keeper { node: NodeId(100 + u16::from(shard)), shard });
        new.placement.keepers.extend(departed);
        let owner =
            Owner::File { table: "t".into(), window: window(-1), node: file.node, name: file.name, has_ended: false };
        site.propose(Command::ReplaceObject { owner, old, new }).await;
    }
    (10..15).for_each(|node| site.network.cut(NodeId(node)));
    site.until_after_close(-5_000).await;
    site.schedule(-1).await;
    let job = site.job(-1, "", 30).await;
    assert_eq!((job.state, &job.left_out_segments[..]), (JobState::Committed, &[2][..]));
}

#[tokio::test(start_paused = true)]
async fn a_lost_route_between_two_segments_leaves_nothing_out() {
    let site = Site::start(Grid::uniform(4, 5), 2, |_| 0).await;
    site.deliver(0..20, 0).await;
    let leader = site.nodes[0].catalog.leader().borrow().unwrap();
    let [p, q] = [1, 2].map(|step| SegmentId((leader.0 / 5 + step) % 4));
    [(p, q), (q, p)].into_iter().for_each(|(from, to)| site.network.set_route_loss(from, to, 1.0));
    // Most rows of the key that all boxes share are on one end, so it is reduced there.
    let (node, heavy) = (usize::from(p.0) * 5, [(100, 1)].repeat(500));
    crate::ingest(&site.nodes[node], window(0), "b", &heavy).await.unwrap();
    site.vouch(node, 0, &heavy).await;
    site.until_after_close(0).await;
    site.schedule(0).await;
    let job = site.job(0, "", 10).await;
    assert!(!job.provisional, "{job:?}");
    let all = Vec::from_iter((0..20).flat_map(rows).chain(heavy));
    assert_eq!(crate::output(&site.nodes[0], &job.job_id, 0).await, xorcast_toy::reference("sort", &all));
}

/// Has the files of some boxes kept by just two others, which then go down with `more`. Gives the segments that are left out.
async fn left_out_after_losing(
    site: &Site,
    feeders: std::ops::Range<u16>,
    keepers: [u16; 2],
    more: &[u16],
) -> Vec<u16> {
    let deadline = Instant::now() + Duration::from_secs(30);
    keepers.iter().chain(more).for_each(|&node| site.network.cut(NodeId(node)));
    let files = site.nodes[0].catalog.files("t".into(), window(-1), None, 99, deadline).await.unwrap();
    for file in files.into_iter().filter(|it| feeders.contains(&it.node.0)) {
        let (old, mut new) = (file.objects[0].clone(), file.objects[0].clone());
        new.placement.keepers = keepers.map(|node| Keeper { node: NodeId(node), shard: 0 }).into();
        let owner =
            Owner::File { table: "t".into(), window: window(-1), node: file.node, name: file.name, has_ended: false };
        site.propose(Command::ReplaceObject { owner, old, new }).await;
    }
    site.until_after_close(-5_000).await;
    site.schedule(-1).await;
    let job = site.job(-1, "", 30).await;
    site.until_after_close(30_000).await;
    assert_eq!((job.state, site.nodes[0].jobs(None, 9).await.unwrap().len()), (JobState::Committed, 1));
    job.left_out_segments
}

#[tokio::test(start_paused = true)]
async fn a_segment_is_lost_by_the_lowered_s_that_its_boxes_store_by() {
    let site = Site::start(Grid::uniform(3, 5), 2, |_| 0).await;
    site.deliver(0..15, -1).await;
    site.nodes.iter().for_each(|node| node.note_configured_s(1));
    assert_eq!(left_out_after_losing(&site, 10..15, [13, 14], &[]).await, [2]);
}

#[tokio::test(start_paused = true)]
async fn a_small_segment_is_left_out_with_the_lost_one_that_keeps_its_files() {
    let mut grid = Grid::uniform(4, 5);
    grid.members.retain(|node, _| node.0 <= 15);
    let site = Site::start(grid, 2, |_| 0).await;
    site.deliver(0..10, -1).await;
    site.deliver(15..16, -1).await;
    assert_eq!(left_out_after_losing(&site, 15..16, [13, 14], &[10, 11, 12]).await, [3]);
}

#[tokio::test(start_paused = true)]
async fn a_small_segment_is_read_again_once_it_is_back_though_another_stays_away() {
    let mut grid = Grid::uniform(4, 5);
    grid.members.retain(|node, _| node.0 <= 16);
    let site = Site::start(grid, 2, |_| 0).await;
    site.deliver(0..10, -1).await;
    site.deliver(15..16, -1).await;
    assert_eq!(left_out_after_losing(&site, 15..16, [15, 16], &[11, 12, 13]).await, [3]);
    [15, 16].into_iter().for_each(|node| site.network.heal(NodeId(node)));
    assert!(site.job(-1, ".2", 30).await.left_out_segments.is_empty());
}

#[tokio::test(start_paused = true)]
async fn one_unreadable_file_takes_no_other_of_its_segment_with_it() {
    let site = Site::start(Grid::uniform(3, 5), 2, |_| 0).await;
    site.deliver(0..15, -1).await;
    site.nodes.iter().for_each(|node| node.note_configured_s(1));
    assert!(left_out_after_losing(&site, 11..12, [13, 14], &[]).await.is_empty());
    let job = site.job(-1, "", 0).await;
    let named = Vec::from_iter(job.left_out_files.iter().map(|it| format!("{}/{}", it.node, it.name)));
    assert_eq!((named, &job.missing_boxes[..]), (vec!["n011/a".into()], &["n011".to_owned()][..]));
    assert!(job.provisional && !job.outdated);
    site.assert_output(&job, (0..15).filter(|&it| it != 11)).await;
    [13, 14].into_iter().for_each(|node| site.network.heal(NodeId(node)));
    assert!(site.job(-1, ".2", 30).await.left_out_files.is_empty());
}

/// The cut segment's only file comes before the first result, or after it.
#[tokio::test(start_paused = true)]
async fn one_file_of_a_cut_segment_keeps_no_late_rows_of_the_others_out() {
    for was_read in [true, false] {
        let site = Site::start(Grid::uniform(3, 5), 2, |_| 0).await;
        site.deliver(0..1, -1).await;
        site.deliver(10..10 + usize::from(was_read), -1).await;
        site.schedule(-1).await;
        assert!(site.job(-1, "", 30).await.provisional);
        site.deliver(10..10 + usize::from(!was_read), -1).await;
        (10..15).for_each(|node| site.network.cut(NodeId(node)));
        site.deliver(1..10, -1).await;
        tokio::time::sleep(Duration::from_secs(15)).await;
        let job = site.nodes[0].result("s", None, true).await.unwrap().job;
        assert_eq!(job.left_out_segments, [2]);
        site.assert_output(&job, 0..10).await;
        site.nodes.iter().for_each(Node::shut_down);
    }
}

#[tokio::test(start_paused = true)]
async fn a_schedule_runs_over_the_longest_round_trip_that_is_allowed() {
    let site = Site::start(Grid::uniform(4, 2), 1, |_| 0).await;
    site.network.set_round_trip_between_segments(Duration::from_millis(500));
    site.deliver(0..8, -1).await;
    site.schedule(-1).await;
    site.assert_output(&site.job(-1, "", 30).await, 0..8).await;
}
