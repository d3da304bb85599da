//! The leader's figures lack the files of a segment that it finds badly joined to the others. It tells that segment, which is
//! then *set apart*: an island by itself, though it may still hear of the log.

use std::time::Duration;

use futures::StreamExt;
use minicbor::{Decode, Encode};
use tokio::time::{sleep, timeout};
use xorcast_model::SegmentId;
use xorcast_net::Service;

use crate::Live;
use crate::calls::Request;

const TELLING_INTERVAL: Duration = Duration::from_secs(1);
/// Most tellings may be lost, and the leader now and then tries the segment anew.
const APART_FOR: Duration = Duration::from_secs(30);

#[derive(Encode, Decode)]
struct SetApart {
    #[n(0)]
    is_for_segment: bool,
}

impl Request for SetApart {
    const SERVICE: Service = Service(109);
    type Reply = ();
}

pub(crate) fn serve(live: &Live) {
    live.serve(async |live: Live, SetApart { is_for_segment }| {
        live.is_set_apart.send_replace(true);
        if is_for_segment {
            live.ask_all(&live.neighbours(), &SetApart { is_for_segment: false }, TELLING_INTERVAL).count().await;
        }
    });
}

impl Live {
    /// The leader's side. Never returns.
    pub async fn set_apart<S: IntoIterator<Item = SegmentId>>(&self, poor_segments: impl Fn() -> S) {
        for turn in 0.. {
            let (grid, pause) = (self.link.grid(), sleep(TELLING_INTERVAL));
            let in_turn = |segment| grid.nodes_on(segment).nth(turn % grid.nodes_on(segment).count().max(1));
            let boxes = Vec::from_iter(poor_segments().into_iter().filter_map(in_turn));
            if !boxes.is_empty() {
                self.ask_all(&boxes, &SetApart { is_for_segment: true }, TELLING_INTERVAL).count().await;
            }
            pause.await;
        }
    }

    /// Never returns.
    pub(crate) async fn rejoin_when_untold(&self) {
        let mut told = self.is_set_apart.subscribe();
        while told.wait_for(|&it| it).await.map(drop).is_ok() {
            while timeout(APART_FOR.mul_f64(self.link.slowness()), told.changed()).await.is_ok() {}
            self.is_set_apart.send_replace(false);
        }
    }
}
