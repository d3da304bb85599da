//! Waits at the leader until its state has something, so that the entry that brings it wakes the request.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use tokio::time::{sleep, timeout};
use xorcast_catalog::State;
use xorcast_model::cbor::{self, Cbor};
use xorcast_net::{Class, Service};

use crate::Node;

/// After this long the leader says that there is nothing yet, and is asked again.
const WATCH_MAX: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) trait Watch: Cbor + Send + Sync + 'static {
    const SERVICE: Service;
    type Found: Cbor + Send;
    /// What one glimpse leaves for the next.
    type Memory: Default + Send;

    /// Whether a look could find anything. The log waits for this at every entry, so it must cost next to nothing.
    fn has_news(&self, state: &State, memory: &mut Self::Memory) -> bool;

    fn look(&self, state: &State) -> Option<Self::Found>;
}

/// What is committed is final, so even a leader that has been replaced may tell of it.
pub(super) fn serve<W: Watch>(node: &Node) {
    let catalog = node.catalog.clone();
    node.link.serve(W::SERVICE, move |_, request| {
        let lead = catalog.lead().now_or_never();
        let watch = async move {
            let (mut lead, watch) = (lead?, Arc::new(cbor::decode::<W>(&request).ok()?));
            let (mut lost, mut memory) = (std::pin::pin!(lead.lost()), W::Memory::default());
            loop {
                let own = watch.clone();
                if lead.state(|state| watch.has_news(state, &mut memory))
                    && let Some(found) = lead.study(move |state| own.look(state)).await
                {
                    return Some(found);
                }
                tokio::select! { biased;
                    () = &mut lost => return None,
                    () = lead.changed() => {}
                }
            }
        };
        timeout(WATCH_MAX, watch).map(|found| cbor::encode_compressed(&found.ok().flatten()))
    });
}

impl Node {
    pub(super) async fn watch_for<W: Watch>(&self, watch: &W) -> W::Found {
        let mut leader = self.catalog.leader();
        loop {
            let asked = *leader.borrow_and_update();
            let ask = async {
                let reply = self.link.call(asked?, W::SERVICE, Class::Control, cbor::encode(watch)).await;
                cbor::decode_compressed::<Option<W::Found>>(&reply.ok()?).ok()?
            };
            tokio::select! { biased;
                answer = timeout(2 * WATCH_MAX, ask) => if let Ok(Some(found)) = answer { return found },
                () = leader.wait_for(|now| *now != asked).map(drop) => continue,
            }
            // A box learns of a new leader when it has something to ask the log.
            tokio::select! { biased;
                () = leader.wait_for(|now| now.is_some() && *now != asked).map(drop) => {}
                _ = join(self.catalog.position(self.deadline()), sleep(RETRY_DELAY)) => {}
            }
        }
    }
}
