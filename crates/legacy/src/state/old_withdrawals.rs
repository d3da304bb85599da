//! Release 0.4.0 only struck off a file that was withdrawn before it had come, as it did one that was declared lost. Only
//! the second should count if it turns up, and the audit trail tells them apart.

use xorcast_model::{Digest, NodeId, Window};

use super::content::Progress;
use super::{AUDIT_ENTRIES_MAX, Delivery, Label, State};

impl State {
    pub(super) fn adopt_unseen_withdrawals(&mut self) {
        for (table, node, window, digests) in self.unseen_and_struck_off() {
            let (files, is_sole_cause) = self.withdrawals_from(&table, node, window);
            for sha256 in digests.into_iter().filter(|_| !files.is_empty()) {
                if is_sole_cause || files.iter().any(|file| Label::gives_digest(file.trim_matches('"'), sha256)) {
                    self.withdraw_unlisted(&table, node, sha256, window).expect("the table has windows");
                } else {
                    // The ledger has forgotten its name, which it will bring.
                    files.iter().for_each(|it| self.additions.withdrawn_if_named.add(&table, node, sha256, it.clone()));
                }
            }
        }
    }

    fn unseen_and_struck_off(&self) -> Vec<(String, NodeId, Window, Vec<Digest>)> {
        let mut found = Vec::new();
        for (table, data) in &self.tables {
            for ((node, ledger), &window) in itertools::iproduct!(data.ledger.boxes(), data.windows.keys()) {
                let is_unseen = |&sha256: &Digest| {
                    ledger.content(sha256).is_none_or(|it| it.progress == Progress::Awaited && it.windows.is_empty())
                };
                let digests = Vec::from_iter(ledger.struck_off(window).into_iter().filter(is_unseen));
                found.extend((!digests.is_empty()).then(|| (table.clone(), node, window, digests)));
            }
        }
        found
    }

    /// What operators called the files, in quotes, and whether nothing else can have struck one off.
    fn withdrawals_from(&self, table: &str, node: NodeId, window: Window) -> (Vec<String>, bool) {
        let created_at = self.tables[table].table.created_at;
        let deeds = self.audit.iter().filter(|it| it.position > created_at).map(|it| it.what.as_str());
        let (place, of_box) =
            (format!("table {table:?}, window {window}"), format!("{node} left out of table {table:?}, "));
        let ending = format!(" of {node} from {place}");
        let files = deeds.clone().filter_map(|what| what.strip_prefix("withdrew file ")?.strip_suffix(&ending));
        let strikes_off = |what: &str| {
            let is_loss = what.contains(&of_box) && (what.ends_with(&place) || what.contains(", before "));
            is_loss || (what.starts_with("dismissed") && what.ends_with(&place))
        };
        (files.map(str::to_owned).collect(), self.audit.len() < AUDIT_ENTRIES_MAX && !deeds.clone().any(strikes_off))
    }

    pub(super) fn was_withdrawn_by_name(&self, table: &str, Delivery { source, sha256, parts, .. }: &Delivery) -> bool {
        let mut names = self.additions.withdrawn_if_named.of_box(table, source.node).filter(|(it, _)| it == sha256);
        let Some((_, file)) = parts.first() else { return false };
        names.any(|(_, quoted)| {
            [Label::bare(&file.name), file.name.clone()].iter().any(|it| format!("{it:?}") == *quoted)
        })
    }
}
