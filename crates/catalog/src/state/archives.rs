//! Keeps the copies in an archive folder inside a spool from becoming final, whatever their bytes.
//!
//! No receipt names a copy, so only an operator's word could vouch for it. That is refused until the folder is known to be a
//! collector's.

use xorcast_model::{NodeId, Window};

use super::tables::TableData;
use super::{Label, Refusal};

impl TableData {
    /// Before an operator stands in for the receipts of these sources, in the windows that are meant.
    pub(super) fn check_is_no_archive(
        &self,
        node: NodeId,
        source: Option<&str>,
        is_meant: impl Fn(Window) -> bool,
    ) -> Result<(), Refusal> {
        let doubtful = self.ledger.of(node).and_then(|ledger| ledger.doubtful_file(source, is_meant));
        let Some((folder, window, content)) = doubtful else { return Ok(()) };
        let listing = self.of_box_in(&[window].into(), node, |file| content.is_listed_as(file)).pop();
        let name = listing.map(|(_, file)| Label::bare(&file.name)).unwrap_or_default();
        Err(Refusal::Invalid(format!(
            "folder {folder:?} of {node} may be an archive, as no receipt has named a file of its own. If so, its file \
             {name:?} in window {window} is a copy. If the original is in `refused/`, keep that. Withdraw the copy, move the \
             folder out of the spool, and then put any such original into the spool again. If a collector \
             writes there, say so first with `xorcast table start-feeding --source {folder}`"
        )))
    }
}
