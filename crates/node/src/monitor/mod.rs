//! How a box and its cluster are doing. The leader works out what needs the whole log, and sends only the answer.

mod diagnosis;
mod metrics;
mod redundancy;
mod slots;

use bytes::Bytes;
use futures::FutureExt;
use serde::de::DeserializeOwned;
use tokio::time::timeout_at;
use xorcast_catalog::{Leadership, State};
use xorcast_model::wire;
use xorcast_net::{Class, Service};

pub use self::diagnosis::Diagnosis;
pub use self::redundancy::Redundancy;
pub use self::slots::{Slot, SlotState};
use crate::services::{REDUNDANCY, SLOTS};
use crate::{Error, Node, Result};

pub(crate) fn serve(node: &Node) {
    let own = node.clone();
    node.link.serve(SLOTS, move |_, _| {
        std::future::ready(wire::encode(
            &own.if_leading(|lead| lead.state(|state| slots::recent(state, (own.clock)()))),
        ))
    });
    let own = node.clone();
    node.link.serve(REDUNDANCY, move |_, _| {
        let own = own.clone();
        async move {
            let (log, judge) = (own.if_leading(|lead| (lead.state(State::clone), lead.voters())), own.clone());
            let count = move || log.map(|(state, voters)| redundancy::count(&judge, &state, &voters));
            wire::encode(&own.cpu.brief(count).await)
        }
    });
}

impl Node {
    /// The latest closed windows of every schedule, newest first.
    pub async fn slots(&self) -> Result<Vec<Slot>> {
        self.ask_leader(SLOTS).await
    }

    /// Walks every stored object, so it is for operators and not for scraping.
    pub async fn redundancy(&self) -> Result<Redundancy> {
        self.ask_leader(REDUNDANCY).await
    }

    fn if_leading<T>(&self, read: impl FnOnce(Leadership) -> T) -> Option<T> {
        self.catalog.lead().now_or_never().map(read)
    }

    async fn ask_leader<T: DeserializeOwned>(&self, service: Service) -> Result<T> {
        // This waits out an election, or says who is away.
        self.catalog.tables(self.deadline()).await?;
        let leader = *self.catalog.leader().borrow();
        let ask = async {
            let answer = self.link.call(leader?, service, Class::Control, Bytes::new()).await.ok()?;
            wire::decode::<Option<T>>(&answer).ok()?
        };
        let answer = timeout_at(self.deadline(), ask).await.ok().flatten();
        answer.ok_or_else(|| Error::unavailable("the leader did not answer"))
    }
}
