//! Work on the link's own thread, which runs on time however busy the box is. It is for telling a busy box from a
//! failed one, and must never block or take long.

use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use tokio_util::task::AbortOnDropHandle;
use xorcast_model::NodeId;

use crate::{Link, Service};

impl Link {
    /// The work stops when this is dropped, and never ends if the link stops first.
    pub async fn on_own_thread<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        match AbortOnDropHandle::new(self.shared().own_runtime().spawn(work)).await {
            Ok(outcome) => outcome,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => std::future::pending().await,
        }
    }

    pub fn serve_on_own_thread(
        &self,
        service: Service,
        answer: impl Fn(NodeId, Bytes) -> Bytes + Send + Sync + 'static,
    ) {
        let mut handlers = self.shared().handlers.write();
        if !self.shared().stop.is_cancelled() {
            handlers.on_own_thread.insert(service, Arc::new(move |from, request| ready(answer(from, request)).boxed()));
        }
    }
}
