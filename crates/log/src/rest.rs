//! The leader's side of a [rest](crate::raft::rest).

use std::time::Duration;

use futures::FutureExt;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::raft::rest::{SLOW_BEAT, Wakefulness};
use crate::version;
use crate::voter::Voter;

/// So many usual heartbeats announce it, as one may be lost.
const DROWSY_HEARTBEATS: u32 = 3;

pub fn is_possible(context: &Context, voter: &Voter) -> bool {
    let have_caught_up = voter.metrics(|it| {
        let mut up = it.replication.iter().flatten().filter(|(node, _)| context.link.is_up(**node));
        up.all(|(_, matched)| matched.map(|it| it.index) == it.last_log_index)
    });
    *voter.peers.rest.is_allowed.borrow() && version::has_newer_links(context.cluster_version()) && have_caught_up
}

/// Returns once there is work, or most voters' answers are `late`.
pub async fn take(context: &Context, voter: &Voter, late: Duration) {
    let (rest, heartbeat) = (&voter.peers.rest, context.pace.heartbeat);
    let (mut changes, mut is_allowed, mut state) =
        (voter.raft.data_metrics(), rest.is_allowed.subscribe(), rest.state.subscribe());
    let (last, silence_max) = (voter.metrics(|it| it.last_log_index), heartbeat * SLOW_BEAT + late);
    let silence = || voter.metrics(|it| it.last_quorum_acked.map_or(Duration::MAX, |at| at.elapsed()));
    let is_undisturbed = || {
        voter.metrics(|it| it.last_log_index == last)
            && is_possible(context, voter)
            && silence() < silence_max
            && voter.wish.lock().is_none()
            && voter.peers.pulse.hand_over_age().is_none()
    };
    let disturbed = async {
        while is_undisturbed() {
            tokio::select! { biased;
                Ok(()) = changes.changed() => {}
                _ = is_allowed.changed() => {}
                () = sleep(silence_max.saturating_sub(silence())) => {}
            }
        }
    };
    let beat = async {
        sleep(heartbeat * DROWSY_HEARTBEATS).await;
        rest.state.send_replace(Wakefulness::Resting);
        voter.raft.runtime_config().heartbeat(false);
        loop {
            // The round of a read stands for one.
            sleep((heartbeat * SLOW_BEAT).saturating_sub(silence())).await;
            if silence() >= heartbeat * (SLOW_BEAT - 1) {
                _ = voter.raft.trigger().heartbeat().await;
                sleep(heartbeat * SLOW_BEAT).await;
            }
        }
    };
    let waking = Waking(voter);
    rest.state.send_replace(Wakefulness::Drowsy);
    tokio::select! { biased;
        () = state.wait_for(|it| *it == Wakefulness::Awake).map(drop) => {}
        () = disturbed => {}
        () = beat => {}
    }
    drop(waking);
    // The age of the last answer says nothing until a new one could have come.
    let is_answered = async { while silence() > late && changes.changed().await.is_ok() {} };
    _ = timeout(late, is_answered).await;
}

/// Ends a rest however its task ends.
struct Waking<'a>(&'a Voter);

impl Drop for Waking<'_> {
    fn drop(&mut self) {
        self.0.peers.rest.state.send_replace(Wakefulness::Awake);
        self.0.raft.runtime_config().heartbeat(true);
    }
}
