//! After a restore, or a forced recovery without most boxes, the grid cannot tell whether a job's ID has had an output.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use xorcast_catalog::{GridClock, Rule};
use xorcast_model::Window;

use crate::{Error, ErrorKind, Node, Result};

/// The log has no clock of its own, and must record when it forgot.
pub(crate) fn lend_clock(node: &Node) {
    let own = node.clone();
    let clock: Arc<GridClock> = Arc::new(move || {
        let node = own.clone();
        async move { node.settled_unix_ms().await }.boxed()
    });
    node.catalog.tell_time_by(&clock);
    node.spawn(std::future::pending().map(move |()| drop(clock)));
}

impl Node {
    /// For an ID that the log does not have. It passes if its job reads a window that no lost job can have read.
    pub(crate) async fn check_is_first_run(
        &self,
        id: &str,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
    ) -> Result<()> {
        // A leader of 0.6.0 does not know the question.
        if !self.catalog.rules().has(Rule::KeptCautions) {
            return Ok(());
        }
        let latest = windows.last().copied().max(range.map(|it| it.start));
        let until = self.catalog.ids_unknown_until(self.deadline()).await?;
        if until.is_none() || until < latest {
            return Ok(());
        }
        let message = format!(
            "a restore or a forced recovery has lost jobs, so {id:?} may have had an output already. If you have never \
             used this ID, add --new-id, which is new_id in the API. For jobs over later windows, an admin can run \
             `xorcast confirm --jobs-ahead` once"
        );
        Err(Error::new(ErrorKind::NotNow, message))
    }
}
