//! Work on the link's own thread, which runs on time however busy the box is. It is for telling a busy box from a
//! failed one, and must never block or take long.

use bytes::Bytes;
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
        self.shared().handlers.write().on_own_thread.insert(service);
        self.serve(service, move |from, request| std::future::ready(answer(from, request)));
    }
}
