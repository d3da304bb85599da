//! A final result that a late file has outdated stays so, though the log loses that file.

use tokio::time::{Duration, Instant};
use xorcast_catalog::*;
use xorcast_model::NodeId;

use crate::collector::*;
use crate::harness::*;
use crate::identity::{VOTERS, output};

const COLLECTOR: NodeId = NodeId(7);

impl Cluster {
    async fn say(&self, command: Command) {
        self.client().propose(command, within(10)).await.unwrap();
    }

    async fn deliver_minute(&self, minute: i64) {
        self.say(deliver(&self.network.grid(), COLLECTOR, minute)).await;
    }

    /// Schedule `s` has a final result for each of the first two windows.
    async fn with_final_results() -> Self {
        let cluster = Self::of_eight().await;
        cluster.say(create_readings()).await;
        for minute in [0, 15] {
            cluster.deliver_minute(minute).await;
            cluster.say(receipt(COLLECTOR, minute..minute + 1)).await;
            let (job, windows) = (scheduled_id("s", window_of(minute), 1), [window_of(minute)].into());
            let (id, tables, schedule) = (job.clone(), [TABLE.into()].into(), Some("s".into()));
            cluster.say(Command::Submit(Submission { id, windows, tables, schedule, ..Submission::default() })).await;
            let (output, stats) = (output("first"), Default::default());
            cluster.say(Command::Commit { job, attempt: 1, output, stats, unix_ms: 0, yardstick: None }).await;
        }
        wait(3).await;
        cluster
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_stays_outdated_though_the_voters_go_back_as_soon_as_its_late_file_is_acknowledged() {
    let mut cluster = Cluster::with_final_results().await;
    let images = cluster.images();
    // The leader pauses after it has told all boxes of the first.
    for minute in [1, 16] {
        cluster.deliver_minute(minute).await;
    }
    cluster.reimage(&VOTERS, Some(&images));
    wait(10).await;
    cluster.force().await;
    cluster.say(Command::Restore(RestoreStep::Confirm(Confirmation::All, Stamp::default()))).await;
    let state = cluster.running[&cluster.leader()].lead().await.state(State::clone);
    for window in [0, 15].map(window_of) {
        assert_eq!(state.input().window(TABLE, window).stored.files, 1, "the late file is lost");
        assert!(state.since_pin(&state.result("s", window).unwrap()).is_outdated, "{window}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_first_late_file_of_a_window_waits_for_another_box() {
    let cluster = Cluster::with_final_results().await;
    let others = cluster.disks.iter().filter(|(node, _)| !VOTERS.contains(node));
    others.for_each(|(_, disk)| disk.set_sync_latency(Duration::from_millis(200)));
    let time = async |minute| {
        wait(5).await;
        let began = Instant::now();
        cluster.deliver_minute(minute).await;
        began.elapsed()
    };
    let [on_time, first, second] = [time(30).await, time(1).await, time(2).await];
    assert!(first > on_time + Duration::from_millis(150) && second < on_time + Duration::from_millis(50));
}
