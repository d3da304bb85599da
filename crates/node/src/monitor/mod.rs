//! How a box and its cluster are doing. The leader works out what needs the whole log, and sends only the answer.

mod diagnosis;
mod metrics;
mod redundancy;
mod slots;

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};
use xorcast_catalog::Leadership;
use xorcast_model::{NodeId, wire};
use xorcast_net::{Class, Service};

pub use self::diagnosis::Diagnosis;
pub use self::redundancy::Redundancy;
pub use self::slots::{Slot, SlotState};
use crate::services::{REDUNDANCY, SLOTS, UNREAD_COLUMNS};
use crate::{Error, Node, Result};

/// Within the time that clients give a box. The survey goes on, and so the next one has less to ask.
const SURVEY_WAIT_MAX: Duration = Duration::from_secs(15);

pub(crate) fn serve(node: &Node) {
    let own = node.clone();
    node.link.serve(UNREAD_COLUMNS, move |_, request| {
        let table = wire::decode::<String>(&request).unwrap_or_default();
        let unread = own.unread_columns().into_iter().filter(|(it, _)| it.to_lowercase() == table);
        std::future::ready(wire::encode(&Vec::from_iter(unread.flat_map(|(_, names)| names))))
    });
    let own = node.clone();
    node.link.serve(SLOTS, move |_, _| {
        let (lead, now_unix_ms) = (own.leadership(), (own.clock)());
        async move {
            let Some(lead) = lead else { return wire::encode(&None::<Vec<Slot>>) };
            wire::encode(&Some(lead.for_queries().study(move |state| slots::recent(state, now_unix_ms)).await))
        }
    });
    let own = node.clone();
    node.link.serve(REDUNDANCY, move |_, keeper| {
        let own = own.clone();
        async move {
            let Some(lost) = own.leadership().map(|lead| lead.lost()) else { return wire::encode(&None::<Redundancy>) };
            tokio::select! { biased;
                () = lost => wire::encode(&None::<Redundancy>),
                redundancy = own.copies.current(SURVEY_WAIT_MAX, wire::decode(&keeper).ok()) => wire::encode(&redundancy),
            }
        }
    });
}

impl Node {
    /// The latest closed windows of every schedule, newest first.
    pub async fn slots(&self) -> Result<Vec<Slot>> {
        self.ask_leader(SLOTS, Bytes::new(), self.deadline(), "the leader did not answer").await
    }

    /// Has the boxes confirm their copies now. It walks every object, so it is for operators and not for scraping.
    pub async fn redundancy(&self) -> Result<Redundancy> {
        self.redundancy_of(None).await
    }

    /// With a `keeper`, no object counts as exposed unless that box keeps one that is. A leader of 0.6.0 counts all.
    pub async fn redundancy_of(&self, keeper: Option<NodeId>) -> Result<Redundancy> {
        let request = keeper.map(|it| wire::encode(&it)).unwrap_or_default();
        let failure = "the leader has not finished asking the boxes for their copies";
        self.ask_leader(REDUNDANCY, request, self.deadline() + SURVEY_WAIT_MAX, failure).await
    }

    fn leadership(&self) -> Option<Leadership> {
        self.catalog.lead().now_or_never()
    }

    async fn ask_leader<T: DeserializeOwned>(
        &self,
        service: Service,
        request: Bytes,
        deadline: Instant,
        failure: &str,
    ) -> Result<T> {
        // This waits out an election, or says who is away.
        self.catalog.tables(self.deadline()).await?;
        let leader = *self.catalog.leader().borrow();
        let ask = async {
            let answer = self.link.call(leader?, service, Class::Control, request).await.ok()?;
            wire::decode::<Option<T>>(&answer).ok()?
        };
        let answer = timeout_at(deadline, ask).await.ok().flatten();
        answer.ok_or_else(|| Error::unavailable(failure))
    }
}
