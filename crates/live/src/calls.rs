//! Typed calls between boxes.

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use tokio::time::sleep;
use xorcast_model::NodeId;
use xorcast_model::cbor::{self, Cbor};
use xorcast_net::{Class, Service};

use crate::Live;

// 100 is the notes' spray, and 101 to 107, 109, 110, 156, 157 and 181 are these.
pub(crate) trait Request: Cbor + Send + 'static {
    const SERVICE: Service;
    const CLASS: Class = Class::Control;
    type Reply: Cbor;
}

impl Live {
    pub(crate) fn serve<R: Request, F>(&self, answer: impl Fn(Live, R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let live = self.clone();
        self.link.serve(R::SERVICE, move |_, request| {
            let answering = cbor::decode(&request).map(|request| answer(live.clone(), request));
            async move {
                let Ok(answering) = answering else { return Bytes::new() };
                cbor::encode(&answering.await)
            }
        });
    }

    /// `None` if the box has gone.
    pub(crate) async fn call<R: Request>(&self, node: NodeId, request: &R) -> Option<R::Reply> {
        cbor::decode(&self.link.call(node, R::SERVICE, R::CLASS, cbor::encode(request)).await.ok()?).ok()
    }

    /// The replies that come in time.
    pub(crate) fn ask_all<R: Request>(
        &self,
        nodes: &[NodeId],
        request: &R,
        wait: Duration,
    ) -> impl Stream<Item = (NodeId, R::Reply)> + use<R> {
        let replies = self.link.multicall(nodes, R::SERVICE, R::CLASS, cbor::encode(request));
        let replies = replies.filter_map(async |(node, reply)| Some((node, cbor::decode(&reply.ok()?).ok()?)));
        replies.take_until(sleep(wait.mul_f64(self.link.slowness())))
    }
}
