//! The leader's figures lack the files of a segment that it finds badly joined to the others. It tells that segment, which is
//! then *set apart*: an island by itself, though it may still hear of the log. An island's coordinator tells all its boxes
//! to *pass over* such a segment, so that they agree on who coordinates whom.
//!
//! That word has to cross the bad uplink, and so do the questions that lead to it. So a box that has readers judges for itself too.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use minicbor::{Decode, Encode};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, SegmentId, cbor};
use xorcast_net::{Lateness, Service};

use crate::Live;
use crate::calls::Request;

const TELLING_INTERVAL: Duration = Duration::from_secs(1);
/// Most tellings may be lost, and the leader now and then tries the segment anew.
const APART_FOR: Duration = Duration::from_secs(30);
/// In a row. They take longer than a segment stalls, or than a cut takes to show.
const FAILED_TRIALS_MIN: u32 = 4;

#[derive(Encode, Decode)]
struct SetApart {
    #[n(0)]
    is_for_segment: bool,
}

impl Request for SetApart {
    const SERVICE: Service = Service(109);
    type Reply = ();
}

#[derive(Encode, Decode)]
struct PassOver(#[n(0)] BTreeSet<SegmentId>);

impl Request for PassOver {
    const SERVICE: Service = Service(171);
    type Reply = ();
}

pub(crate) fn serve(live: &Live) {
    live.serve(async |live: Live, PassOver(segments)| {
        live.passed_over.send_modify(|it| it.extend(segments.into_iter().map(|segment| (segment, Instant::now()))));
    });
    live.serve(async |live: Live, SetApart { is_for_segment }| {
        if !live.is_set_apart.send_replace(true) {
            tracing::info!("this box's segment is badly joined to the others, so it gives live results of its own");
        }
        // Shards that went across the uplink would hold up its offers, and be out of its island's reach.
        let grid = live.link.grid();
        let far = grid.nodes().filter(|&node| !live.is_near(node) && live.is_apart());
        far.for_each(|node| live.link.note_late(node, Lateness::Costly));
        if is_for_segment {
            live.ask_all(&live.neighbours(), &SetApart { is_for_segment: false }, TELLING_INTERVAL).count().await;
        }
    });
}

impl Live {
    /// Never returns.
    pub async fn set_apart(&self, poor_segments: impl Fn() -> BTreeSet<SegmentId>) {
        tokio::join!(biased; self.tell_poor_segments(poor_segments), self.try_own_uplink());
    }

    /// Only while somebody reads here, and polls go unanswered.
    async fn try_own_uplink(&self) {
        let mut failed = 0;
        loop {
            self.desk.until_read().await;
            let pause = sleep(TELLING_INTERVAL);
            let is_beside_leader = self.catalog.leader().borrow().is_some_and(|it| self.is_near(it));
            let is_in_doubt = !is_beside_leader && (failed > 0 || self.link.has_had_unanswered());
            match if is_in_doubt { self.link.fails_only_afar().await } else { Some(false) } {
                Some(true) if failed + 1 >= FAILED_TRIALS_MIN => {
                    let request = SetApart { is_for_segment: false };
                    self.ask_all(&self.neighbours(), &request, TELLING_INTERVAL).count().await;
                }
                Some(true) => failed += 1,
                Some(false) => failed = 0,
                None => {}
            }
            pause.await;
        }
    }

    /// The coordinator's side.
    async fn tell_poor_segments(&self, poor_segments: impl Fn() -> BTreeSet<SegmentId>) {
        loop {
            let (grid, pause, poor) = (self.link.grid(), sleep(TELLING_INTERVAL), poor_segments());
            // Most frames are lost on the way, and any box that hears of it tells its neighbours.
            let boxes = Vec::from_iter(poor.iter().flat_map(|&segment| grid.nodes_on(segment)));
            // An island must not set apart a segment that has the log.
            if self.is_adrift() && !poor.is_empty() {
                let (all, request) = (grid.nodes().filter(|&it| self.link.is_up(it)), cbor::encode(&PassOver(poor)));
                let told =
                    self.link.multicall_by_segment(&Vec::from_iter(all), PassOver::SERVICE, PassOver::CLASS, request);
                _ = timeout(TELLING_INTERVAL, told.count()).await;
            } else if !boxes.is_empty() {
                self.ask_all(&boxes, &SetApart { is_for_segment: true }, TELLING_INTERVAL).count().await;
            }
            pause.await;
            let lasts = APART_FOR.mul_f64(self.link.slowness());
            self.passed_over.send_if_modified(|it| it.extract_if(.., |_, at| at.elapsed() >= lasts).count() > 0);
        }
    }

    /// The first box may be behind a bad uplink itself, and then tell nobody. So the first of another segment looks too.
    pub fn looks_out_for_island(&self) -> bool {
        let (grid, me, first) = (self.link.grid(), self.link.id(), || self.first_box());
        let second =
            |first| grid.nodes().find(|&it| grid.segment_of(it) != grid.segment_of(first) && self.is_in_reach(it));
        self.is_adrift() && !self.is_apart() && (first() == me || second(first()) == Some(me))
    }

    /// A leader never leaves its own segment out, whatever the last one said of it.
    pub fn is_apart(&self) -> bool {
        (*self.is_set_apart.borrow() && !self.catalog.leader().borrow().is_some_and(|it| self.is_near(it)))
            || self.is_passed_over(self.link.id())
    }

    pub(crate) fn is_passed_over(&self, node: NodeId) -> bool {
        let passed_over = self.passed_over.borrow();
        self.is_adrift() && self.link.grid().segment_of(node).is_some_and(|it| passed_over.contains_key(&it))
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
