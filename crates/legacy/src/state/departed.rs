//! A file is known by its box. When a box has left the grid, its collector may send the same files through another.
//!
//! They count as if the first box had got them again. A copy that comes the same way as the first takes its place. Before
//! one that comes another way, the new box inherits the first, and the rules for one box do the rest.

use std::collections::BTreeSet;

use itertools::Itertools;
use xorcast_model::{Digest, NodeId, ObjectId, Window};

use super::content::{Content, Progress};
use super::{Delivery, File, Label, Rules, Source, State};

/// What a box that has left knew of some bytes.
pub(super) struct DepartedCopy {
    pub node: NodeId,
    /// Release 0.3.0 knew a file only by its BLAKE3.
    pub key: Digest,
    pub content: Content,
}

impl State {
    pub(super) fn departed_besides(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.additions.departed.iter().copied().filter(move |&other| other != node)
    }

    pub(super) fn departed_copies(&self, table: &str, heir: NodeId, digests: &[Digest]) -> Vec<DepartedCopy> {
        let copy = |(node, &key): (NodeId, &Digest)| {
            Some(DepartedCopy { node, key, content: self.tables.get(table)?.ledger.of(node)?.content(key)? })
        };
        self.departed_besides(heir).cartesian_product(digests).filter_map(copy).collect()
    }

    pub(super) fn was_withdrawn_from_departed(&self, table: &str, node: NodeId, digests: [Digest; 2]) -> bool {
        self.departed_copies(table, node, &digests).iter().any(|it| it.content.progress == Progress::Withdrawn)
    }

    /// A spool sets aside a file that was withdrawn from a box that has left, so its own receipts must not wait for that.
    pub(super) fn inherit_withdrawal(&mut self, table: &str, &Delivery { ref source, sha256, blake3, .. }: &Delivery) {
        let own = self.tables[table].ledger.content((source.node, sha256)).unwrap_or_default();
        let is_new = self.follows(Rules::Fourth) && own.progress == Progress::Awaited && own.windows.is_empty();
        if is_new && self.was_withdrawn_from_departed(table, source.node, [sha256, blake3]) {
            let ledger = self.tables.get_mut(table).expect("it has the copy").ledger.of_mut(source.node);
            let index = ledger.hear_from(&source.name);
            ledger.windows_awaiting(sha256).into_iter().for_each(|window| ledger.strike_off(window, sha256));
            ledger.update(sha256, index, |content| content.progress = Progress::Withdrawn);
        }
    }

    /// Before a delivery is listed.
    pub(super) fn inherit_copy(&mut self, table: &str, delivery: &mut Delivery) {
        let (heir, digests) = (&delivery.source, [delivery.sha256, delivery.blake3]);
        let is_pushed = heir.name == Source::INGEST;
        let came_otherwise =
            |it: &DepartedCopy| it.content.is_split == is_pushed || (!is_pushed && it.key != digests[0]);
        let mut copies = self.departed_copies(table, heir.node, &digests).into_iter();
        let copy = copies.find(|it| self.follows(Rules::Third) && !it.content.windows.is_empty() && came_otherwise(it));
        let inherited = copy.map(|copy| self.inherit(table, heir, &digests, copy)).unwrap_or_default();
        // A spool has read the file by the table's present definition.
        delivery.replaces.extend(inherited.into_iter().filter(|_| !is_pushed));
    }

    /// Makes a departed box's listings of a file the heir's, unless that has its own. Gives their objects.
    pub(super) fn inherit(
        &mut self,
        table: &str,
        heir: &Source,
        digests: &[Digest],
        copy: DepartedCopy,
    ) -> Vec<ObjectId> {
        let DepartedCopy { node, key, content: old } = copy;
        let (data, now) = (self.tables.get_mut(table).expect("it has the copy"), self.position);
        let listings = data.of_box_in(&old.windows.iter().copied().collect(), node, |file| old.is_listed_as(file));
        // The heir may have a pushed file of the same name.
        let name_of = |it: &File| if old.is_split { it.name.clone() } else { Label::new(&it.name, key).to_string() };
        let own = digests.iter().filter_map(|&it| data.ledger.of(heir.node)?.content(it));
        if { own }.any(|it| !it.windows.is_empty())
            || !listings.iter().map(|(window, file)| (window, name_of(file))).all_unique()
            || listings.iter().any(|(window, file)| data.file(*window, heir.node, &name_of(file)).is_some())
        {
            return Vec::new();
        }
        let set_aside = |(at, file): &(Window, File)| data.windows[at].set_aside_rows.get(&(node, file.name.clone()));
        let set_aside_rows = listings.iter().find_map(set_aside).copied();
        data.retire(&listings, now);
        for (window, file) in &listings {
            self.objects.list(&file.objects);
            let file = File { node: heir.node, name: name_of(file), ..file.clone() };
            data.add(*window, file, set_aside_rows.unwrap_or(0), now);
        }
        data.late.settle();
        let departed = data.ledger.of_mut(node);
        departed.update(key, old.source, |content| content.windows.clear());
        let (rejection, ledger) = (departed.rejection(key).cloned(), data.ledger.of_mut(heir.node));
        let index = ledger.hear_from(&heir.name);
        ledger.update(key, index, |content| content.inherit(old));
        rejection.into_iter().for_each(|it| ledger.reject(&heir.name, key, it));
        self.pass_on_guards(table, (node, key), (heir.node, key));
        listings.iter().flat_map(|(_, file)| &file.objects).map(|object| object.id).collect()
    }

    /// A file has just been listed. In its windows, it takes the place of the same bytes from a box that has left. A pushed
    /// one, which comes with its window and name, stands for only one of several twins.
    pub(super) fn succeed_departed(
        &mut self,
        table: &str,
        heir: NodeId,
        digests @ [sha256, _]: [Digest; 2],
        pushed: Option<(Window, String)>,
    ) {
        let pushed = pushed.filter(|_| self.follows(Rules::Third));
        for DepartedCopy { node, key, content: old } in self.departed_copies(table, heir, &digests) {
            let data = self.tables.get_mut(table).expect("it has the copy");
            let Some(new) = data.ledger.of(heir).and_then(|ledger| ledger.content(sha256)) else { return };
            let windows = pushed.as_ref().map_or_else(|| BTreeSet::from_iter(new.windows), |it| [it.0].into());
            let (mut gone, mut twins) = (data.of_box_in(&windows, node, |file| old.is_listed_as(file)), Vec::new());
            if let Some((_, name)) = &pushed {
                gone.sort_by_key(|(_, file)| file.name != *name);
                twins = gone.split_off(gone.len().min(1));
            }
            data.retire(&gone, self.position);
            data.ledger.of_mut(node).update(key, old.source, |content| {
                content.windows.retain(|it| !windows.contains(it));
                content.windows.extend(twins.iter().map(|&(window, _)| window));
            });
            self.pass_on_guards(table, (node, key), (heir, sha256));
        }
    }
}
