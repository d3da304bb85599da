//! Keeps the copies in an archive folder inside a spool from becoming final, whatever their bytes.
//!
//! No receipt names a copy, so only an operator's word could vouch for it. That is refused until the folder is known to be a
//! collector's.

use xorcast_model::{NodeId, Window};

use super::box_ledger::BoxLedger;
use super::content::{Content, Progress, SourceIndex};
use super::tables::TableData;
use super::{Label, Refusal, Source};

impl BoxLedger {
    /// Whether this may be an archive: nobody has announced the folder, and no receipt of its has named a file of its own.
    pub(super) fn may_be_archive(&self, index: SourceIndex) -> bool {
        let source = self.source(index);
        let has_named_own = || self.contents().any(|(_, it)| it.source == index && is_named(&it));
        !(source.name.starts_with('.') || source.is_announced() || (source.receipts.is_some() && has_named_own()))
    }

    /// Whether a collector has delivered a file through another folder than this.
    pub(super) fn has_collector_besides(&self, index: SourceIndex) -> bool {
        self.contents().filter(|(_, it)| it.source != index).any(|(_, content)| {
            let source = self.source(content.source);
            let is_collectors = source.name == Source::SPOOL || source.is_announced();
            source.is_spool() && if is_collectors { content.progress != Progress::Awaited } else { is_named(&content) }
        })
    }

    /// A file for which an operator's word would vouch, though its folder may be an archive beside a collector.
    fn doubtful_file(&self, name: Option<&str>, is_meant: impl Fn(Window) -> bool) -> Option<(&str, Window, Content)> {
        let chosen = self.chosen(name).into_iter();
        chosen.filter(|&it| self.may_be_archive(it) && self.has_collector_besides(it)).find_map(|index| {
            let source = self.source(index);
            self.contents().filter(|(_, it)| it.source == index).find_map(|(_, content)| {
                let window = content.unnamed().find(|&it| is_meant(it) && !source.has_sent_receipt(it))?;
                Some((source.name.as_str(), window, content))
            })
        })
    }
}

fn is_named(content: &Content) -> bool {
    content.named_through.is_some() && !content.windows.is_empty()
}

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
