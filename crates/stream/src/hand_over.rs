//! Whatever ends or copies a box or a source first has the rows listed that boxes have answered for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use minicbor::{Decode, Encode};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, cbor};
use xorcast_net::{Class, Service};

use crate::stream::Event;
use crate::{Shared, Streams};

const HAND_OVER: Service = Service(124);
const WAIT_MAX: Duration = Duration::from_secs(8);
/// Within the time that systemd gives a service to stop.
const STOP_WAIT_MAX: Duration = Duration::from_secs(60);
/// A box that is not taken out of the grid after all takes writes again.
const CLOSED_FOR: Duration = Duration::from_secs(120);

/// What a box does with its streams, once their rows are listed.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum HandOver {
    #[n(0)]
    GoOn,
    /// It tells the log that it holds nothing of this table, or of one of its sources. Other streams are left alone.
    #[n(1)]
    LetGo {
        #[n(0)]
        table: String,
        #[n(1)]
        source: Option<String>,
    },
    /// It lets go of all, and takes no more writes.
    #[n(2)]
    Leave,
}

pub(crate) fn serve(shared: &Arc<Shared>) {
    let own = Arc::downgrade(shared);
    shared.ingester.link.serve(HAND_OVER, move |_, request| {
        let asked = own.upgrade().zip(cbor::decode(&request).ok());
        async move {
            let Some((shared, how)) = asked else { return Default::default() };
            cbor::encode(&shared.hand_over(how).await.err())
        }
    });
}

impl Streams {
    /// Gives the boxes that answer, and what each has against it. One that is dead or slow is not waited for long.
    pub async fn hand_over(
        &self,
        boxes: impl IntoIterator<Item = NodeId>,
        how: HandOver,
    ) -> BTreeMap<NodeId, Option<String>> {
        let link = &self.0.ingester.link;
        let boxes = Vec::from_iter(boxes.into_iter().filter(|&id| link.is_up(id)));
        let answers = link.multicall(&boxes, HAND_OVER, Class::Control, cbor::encode(&how));
        let answers: Vec<_> = answers.take_until(sleep(WAIT_MAX.mul_f64(link.slowness()))).collect().await;
        answers.into_iter().filter_map(|(id, answer)| Some((id, cbor::decode(&answer.ok()?).ok()?))).collect()
    }

    /// Before a clean stop. Gives whether the box now holds no rows.
    pub async fn close(&self) -> bool {
        let shared = &self.0;
        shared.close();
        tokio::select! { biased;
            _ = timeout(STOP_WAIT_MAX, shared.hand_over(HandOver::GoOn)) => {}
            () = shared.ingester.live.until_adrift() => {}
        }
        shared.journal.is_empty()
    }
}

impl Shared {
    pub fn is_closed(&self) -> bool {
        *self.closed_until.lock() > Some(Instant::now())
    }

    fn close(&self) {
        *self.closed_until.lock() = Some(Instant::now() + CLOSED_FOR);
    }

    async fn hand_over(&self, how: HandOver) -> Result<(), String> {
        if how == HandOver::Leave {
            for stream in self.all_streams() {
                if stream.has_collector().await {
                    return Err(format!(
                        "collects {} for {}: stop `xorcast collect`, let its folder in the spool's .streams run empty, and remove that, or move it to the collector's next box",
                        stream.source.name, stream.table
                    ));
                }
            }
            self.close();
        }
        let mut streams = self.all_streams();
        if let HandOver::LetGo { table, source } = &how {
            streams.retain(|it| it.table == *table && source.as_ref().is_none_or(|name| *name == it.source.name));
        }
        let lets_go = how != HandOver::GoOn;
        let each = streams.into_iter().map(|stream| async move {
            if !self.is_closed() {
                stream.until_collected().await;
            }
            let (done, is_done) = oneshot::channel();
            _ = stream.events.send(Event::HandOver { lets_go, done });
            _ = is_done.await;
        });
        join_all(each).await;
        Ok(())
    }
}
