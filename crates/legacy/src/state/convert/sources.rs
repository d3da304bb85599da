//! Sources, and who has vouched for each window.

use std::collections::BTreeMap;

use xorcast_input::import::{self, SourceFacts, Voucher};
use xorcast_input::{self as input};
use xorcast_model::{NodeId, Window};

use crate::state::Source;
use crate::state::ledger::Ledger;
use crate::state::standing::Standing;

/// A folder whose name starts with `@` was its box's own. It keeps its debts under another name, since
/// one box's receipts must not pass for another's.
pub fn source_of(node: NodeId, name: &str) -> input::Source {
    let name = if name.starts_with('@') { format!("old-{name}") } else { name.to_owned() };
    input::Source { node: Some(node), name }
}

impl Ledger {
    pub(super) fn converted_sources(&self) -> BTreeMap<input::Source, SourceFacts> {
        let all = self.boxes().flat_map(|(node, ledger)| ledger.sources.iter().map(move |it| (node, ledger, it)));
        let converted = all.map(|(node, ledger, source)| {
            let standing = match source.standing {
                Standing::Presumed => import::Standing::Presumed,
                Standing::Feeding if !source.name.starts_with('.') && source.receipts.is_none() => {
                    import::Standing::Undecided([(node, false)].into())
                }
                Standing::Feeding | Standing::Announced => import::Standing::Feeding,
                Standing::Stopped => import::Standing::Stopped { owed_before: Window::EARLIEST },
                Standing::Retired { owed_before } => import::Standing::Stopped { owed_before },
            };
            let is_feeding = standing == import::Standing::Feeding;
            let facts = SourceFacts {
                standing,
                is_collector: is_feeding && (source.is_spool() || source.is_announced()),
                via: Some(node),
                receipts: source.receipts,
                resumed_with: source.receipts.filter(|_| is_feeding).map(|(first, _)| first),
                own_files: source.files,
                excused_before: Some(source.excused_before).filter(|&it| it > Window::EARLIEST),
                has_held_files: source.has_held_files,
                has_held_sources: source.name == Source::SPOOL && ledger.source_names().any(|it| !it.starts_with('.')),
                ..SourceFacts::default()
            };
            (source_of(node, &source.name), facts)
        });
        let mut sources = BTreeMap::from_iter(converted);
        // The collector goes on under its own name, and is owed before its box has told of it.
        let folders = self.boxes().flat_map(|(node, ledger)| ledger.source_names().map(move |name| (node, name)));
        for (node, name) in folders.filter(|(_, name)| name.starts_with('@')) {
            if let Some(heir) =
                sources[&source_of(node, name)].successor(xorcast_input::Rules::V1).filter(SourceFacts::is_owed)
            {
                let heir =
                    SourceFacts { own_files: 0, is_collector: heir.standing == import::Standing::Feeding, ..heir };
                sources.entry(input::Source::new(node, name)).or_insert(heir);
            }
        }
        sources
    }

    pub(super) fn vouchers(&self, window: Window) -> BTreeMap<input::Source, Voucher> {
        let all = self.boxes().flat_map(|(node, ledger)| ledger.sources.iter().map(move |source| (node, source)));
        let vouched = all.filter_map(|(node, source)| {
            let account = source.accounts.get(&window).filter(|account| account.is_vouched_for())?;
            Some((
                source_of(node, &source.name),
                if account.has_receipt { Voucher::Receipt } else { Voucher::Operator },
            ))
        });
        vouched.collect()
    }
}
