//! Lists a file's rows, once.
//!
//! In a spool a file is its content. A pushed file is its name, because a user who names two files means both. Where
//! the same bytes come both ways they count once, in the windows where the spool puts them, whichever came first.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Object, ObjectId, Window};

use super::content::{Content, Progress};
use super::equal_files::Cause;
use super::withdrawn_input::Holding;
use super::{Applied, File, Position, Refusal, Rules, Source, State, Verdict, check_name};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    pub source: Source,
    pub sha256: Digest,
    pub blake3: Digest,
    pub window_s: u32,
    /// A file without rows is remembered for at least as long as this window is.
    pub arrived_in: Window,
    /// The file's rows, by window. A pushed file has one part.
    #[serde(with = "super::delivered_parts")]
    pub parts: Vec<(Window, File)>,
    /// With these parts, all of the file is in. Only then is it acknowledged.
    pub is_complete: bool,
    /// Rows of the file that belong to no window.
    pub set_aside_rows: u64,
    /// A position that the log had reached before the objects were stored. It shows that this is no stale repeat of a
    /// listing that has since been dropped, and whose objects may have been swept.
    pub stored_after: Position,
    /// Objects of an earlier delivery that their keepers do not confirm. The new ones take their place.
    pub replaces: BTreeSet<ObjectId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delivered {
    pub is_new: bool,
    /// The objects of earlier deliveries that stand for this one. Listed is not stored: ask their keepers.
    pub earlier: Vec<Object>,
    /// Another pushed file of the window that has the same bytes. Both count.
    pub twin: Option<String>,
}

impl State {
    pub(super) fn deliver(&mut self, table: &str, mut delivery: Delivery) -> Verdict {
        self.check_delivery(table, &delivery)?;
        let archived = self.check_is_no_copy(table, &delivery)?;
        let before = self.tables[table].ledger.content((delivery.source.node, delivery.sha256)).unwrap_or_default();
        self.inherit_copy(table, &mut delivery);
        self.note_repeat(table, &delivery);
        let Delivery { ref source, sha256, blake3, window_s, is_complete, set_aside_rows, arrived_in, .. } = delivery;
        let (node, is_pushed, position) = (source.node, source.name == Source::INGEST, self.position);
        let is_split_anew = !is_pushed && self.follows(Rules::Second) && self.was_split_otherwise(table, &delivery);
        let ledger = self.windowed_mut(table)?.ledger.of_mut(node);
        let index = ledger.hear_from(&source.name);
        ledger.learn_sha256(blake3, sha256);
        let known = ledger.content(sha256);
        let (was_split, mut windows) =
            known.as_ref().map_or_else(Default::default, |it| (it.is_split && !is_split_anew, it.windows.clone()));
        // A long history takes many entries, and each must cost no more than its own windows.
        let mut concerned = BTreeSet::from_iter(windows.iter().copied());
        if was_split && !is_pushed {
            concerned = delivery.parts.iter().map(|&(window, _)| window).filter(|it| concerned.contains(it)).collect();
        }
        let mut earlier = known.as_ref().map(|it| self.listings(table, node, it, &concerned)).unwrap_or_default();
        if let Some(((_, listed), (_, file))) = earlier.first().zip(delivery.parts.first())
            && (was_split || !is_pushed)
        {
            self.note_names(table, node, sha256, [&listed.name, &file.name]);
        }
        let expired = known.as_ref().map(|it| it.expired.clone()).unwrap_or_default();
        let was_whole = was_split && known.is_some_and(|it| it.progress == Progress::Acknowledged);
        let shape = |listings: &[(Window, File)]| Vec::from_iter(listings.iter().map(|(at, file)| (*at, file.rows)));
        if !is_pushed && !was_split && shape(&earlier) != shape(&delivery.parts) {
            let is_cut_short = !is_complete && self.follows(Rules::Second);
            self.take_back(table, &earlier, &[])?;
            let ledger = self.windowed_mut(table)?.ledger.of_mut(node);
            for (window, file) in earlier.drain(..).filter(|_| is_cut_short) {
                ledger.await_rest(index, window, sha256, &file.name);
            }
            windows.clear();
        }
        // A push cannot add to a file that a spool has begun to list, since it does not split its rows.
        let is_settled = was_whole || (is_pushed && !earlier.is_empty() && was_split);
        let mut delivered = Delivered::default();
        let own_name = delivery.parts.first().map(|(_, file)| file.name.clone());
        let pushed = delivery.parts.first().filter(|_| is_pushed).map(|(window, file)| (*window, file.name.clone()));
        let mut standing_in = if is_settled && is_pushed { earlier.clone() } else { Vec::new() };
        let changed_windows = Vec::from_iter(delivery.parts.iter().map(|&(window, _)| window));
        for (window, file) in delivery.parts {
            let mut in_window = earlier.iter().filter(|(at, _)| *at == window).map(|(_, listed)| listed);
            let twin = in_window.clone().next().map(|listed| listed.name.clone());
            match in_window.find(|listed| !is_pushed || was_split || listed.name == file.name) {
                Some(listed) if listed.objects == file.objects => {}
                Some(listed)
                    if listed.objects.iter().any(|object| delivery.replaces.contains(&object.id))
                        && (listed.rows == file.rows || !is_pushed) =>
                {
                    standing_in.retain(|(at, _)| *at != window);
                    self.objects.unlist(&listed.objects);
                    self.objects.list(&file.objects);
                    let file = File { name: listed.name.clone(), ..file };
                    let data = self.windowed_mut(table)?;
                    data.touch(window, window_s, false);
                    data.window_with(window, node, &file.name, position).replace(file, position);
                }
                Some(_) if is_settled && is_pushed => {}
                Some(listed) => standing_in.push((window, listed.clone())),
                None if is_settled && (is_pushed || !expired.contains(&window)) => {}
                None => {
                    (delivered.is_new, delivered.twin) = (true, twin);
                    self.objects.list(&file.objects);
                    let data = self.windowed_mut(table)?;
                    data.touch(window, window_s, !is_pushed);
                    data.add(window, file, set_aside_rows, position);
                    windows.push(window);
                }
            }
        }
        delivered.earlier = standing_in.into_iter().flat_map(|(_, file)| file.objects).collect();
        let (data, is_without_rows) = (self.windowed_mut(table)?, windows.is_empty() && is_complete);
        if is_without_rows {
            data.touch(arrived_in, window_s, true);
        }
        data.ledger.of_mut(node).update(sha256, index, |content| {
            if is_without_rows {
                content.named_through = content.named_through.max(Some(arrived_in));
            }
            content.set_blake3(blake3);
            let listed = BTreeSet::from_iter(&windows);
            content.expired.retain(|window| !listed.contains(window));
            (content.windows, content.is_split) = (windows, was_split || !is_pushed);
            if !is_settled {
                content.progress = if is_complete { Progress::Acknowledged } else { Progress::Awaited };
            }
        });
        if let Some(name) = own_name.as_ref().filter(|_| is_pushed && delivered.is_new) {
            data.ledger.of_mut(node).await_again(sha256, name);
        }
        let is_all_there = is_complete || set_aside_rows > 0;
        if let Some(name) = own_name.filter(|_| delivered.is_new && is_all_there && self.rules() == Rules::Second) {
            self.windowed_mut(table)?.await_dismissal(node, sha256, &name);
        }
        if delivered.is_new {
            self.succeed_departed(table, node, [sha256, blake3], pushed);
        }
        if !is_pushed && !is_settled {
            match is_complete {
                true => self.release_taken(table, (node, sha256)),
                false if set_aside_rows > 0 => self.guard_unfinished(table, (node, sha256), &changed_windows),
                false => {}
            }
        }
        if let Some(&window) = changed_windows.last().filter(|_| delivered.is_new || before.windows.is_empty()) {
            self.look_for_equal_files(table, (node, sha256), window, before.has_passed_to_heir());
        }
        let data = self.windowed_mut(table)?;
        archived.into_iter().for_each(|it| data.doubt((node, sha256), (node, it), Cause::SameRows));
        data.ledger.review_equal_files(|it| it == sha256);
        self.replace_archived_copies(table, node)?;
        self.review_refused_rows(table, node, changed_windows);
        self.pack_idle_windows();
        Ok(Applied::Delivered(delivered))
    }

    pub(super) fn check_delivery(&mut self, table: &str, delivery: &Delivery) -> Result<(), Refusal> {
        let Delivery { source, parts, stored_after, .. } = delivery;
        self.check_is_of_this_history(*stored_after)?;
        self.condemned.check(parts.iter().flat_map(|(_, file)| &file.objects))?;
        let was_withdrawn = self.was_withdrawn_from_departed(table, source.node, [delivery.sha256, delivery.blake3])
            || self.was_withdrawn_by_name(table, delivery);
        let data = self.windowed_mut(table)?;
        data.check_sources(source.node, [&source.name])?;
        let ascends = parts.is_sorted_by(|a, b| a.0 < b.0);
        if !ascends || parts.iter().any(|(_, file)| (file.node, file.content) != (source.node, delivery.blake3)) {
            return Err(Refusal::Invalid("the parts of a delivery must be of one file, in order".into()));
        }
        // A file that 0.3.0 listed is under its BLAKE3, even if a receipt has named its SHA-256 since.
        let known = data
            .ledger
            .of(source.node)
            .and_then(|ledger| ledger.content(delivery.blake3).or(ledger.content(delivery.sha256)));
        let own = known.as_ref().filter(|it| it.progress != Progress::Awaited);
        let is_withdrawn = own.map_or(was_withdrawn, |content| content.progress == Progress::Withdrawn);
        if is_withdrawn && source.name != Source::INGEST {
            self.inherit_withdrawal(table, delivery);
            return Err(Refusal::Withdrawn);
        }
        for (window, file) in parts {
            check_name("a file's name", &file.name)?;
            let may_be_stale =
                data.tombstones.has_had(*window) || data.windows.get(window).is_some_and(|it| it.has_withdrawn());
            if *stored_after < data.defined_at().max(if may_be_stale { data.last_removal } else { 0 }) {
                return Err(Refusal::Swept);
            }
            let listed = data.file(*window, file.node, &file.name);
            // A listing that the ledger does not know as this file's would be overwritten, under the jobs that pinned it.
            let is_known =
                known.as_ref().is_some_and(|content| content.windows.contains(window) && content.is_listed_as(file));
            if listed.is_some_and(|listed| listed.content != file.content || !is_known) {
                return Err(Refusal::FileDiffers { node: file.node, window: *window, name: file.name.clone() });
            }
        }
        Ok(())
    }

    /// Whether 0.3.0 listed this file with other rows in some window. It read some times differently.
    fn was_split_otherwise(&self, table: &str, Delivery { source, blake3, parts, is_complete, .. }: &Delivery) -> bool {
        let Some(old) = self.tables[table].ledger.of(source.node).and_then(|it| it.content(*blake3)) else {
            return false;
        };
        // A history comes in several deliveries, newest windows first.
        let is_covered = |window: &Window| *is_complete || parts.first().is_some_and(|(first, _)| first <= window);
        let listings =
            self.listings(table, source.node, &old, &old.windows.iter().copied().filter(is_covered).collect());
        listings.iter().any(|(at, listed)| !parts.iter().any(|(window, file)| (window, file.rows) == (at, listed.rows)))
    }

    /// A box's listings of this content, in order of window.
    pub(super) fn listings(
        &self,
        table: &str,
        node: NodeId,
        content: &Content,
        windows: &BTreeSet<Window>,
    ) -> Vec<(Window, File)> {
        self.tables[table].of_box_in(windows, node, |file| content.is_listed_as(file))
    }

    /// A spooled file goes from all its windows. A pushed one may have twins, which stay.
    pub(super) fn withdraw_listing(
        &mut self,
        table: &str,
        node: NodeId,
        sha256: Digest,
        window: Window,
        name: &str,
    ) -> Result<(), Refusal> {
        let content = self.windowed_mut(table)?.ledger.of_mut(node).content(sha256).expect("it is listed");
        let listings = self.listings(table, node, &content, &content.windows.iter().copied().collect()).into_iter();
        let (gone, kept): (Vec<_>, Vec<_>) =
            listings.partition(|(at, file)| content.is_split || (*at == window && file.name == name));
        match self.follows(Rules::Third) {
            true => self.mark_holders_of_gone_copies(table, (sha256, &content), window, &gone),
            false => self.mark_holders_of_former_copy(table, sha256, &gone),
        }
        self.take_back(table, &gone, if content.is_split { &content.expired } else { &[] })?;
        let ledger = self.windowed_mut(table)?.ledger.of_mut(node);
        gone.iter().for_each(|&(window, _)| ledger.strike_off(window, sha256));
        ledger.update(sha256, content.source, |content| {
            let last = content.windows.iter().copied().max();
            content.windows = kept.iter().map(|&(at, _)| at).collect();
            if content.windows.is_empty() {
                // It is remembered for as long as that window is.
                content.named_through = content.named_through.max(last);
                (content.progress, content.is_split, content.expired) = (Progress::Withdrawn, false, Vec::new());
            }
        });
        self.windowed_mut(table)?.ledger.review_equal_files(|it| it == sha256);
        self.review_refused_rows(table, node, gone.into_iter().map(|(window, _)| window));
        self.pack_idle_windows();
        Ok(())
    }

    /// Retires the listings of one file, and marks the jobs that hold them or its rows of the `expired` windows.
    pub(super) fn take_back(
        &mut self,
        table: &str,
        listings: &[(Window, File)],
        expired: &[Window],
    ) -> Result<(), Refusal> {
        let Some((_, file)) = listings.first() else { return Ok(()) };
        let (now, departed) = (self.position, self.additions.departed.clone());
        let data = self.windowed_mut(table)?;
        data.retire(listings, now);
        let is_same =
            |other: &File| other.content == file.content && (other.node == file.node || departed.contains(&other.node));
        let mut holdings = data.former_holdings(listings.iter().map(|&(window, _)| window), is_same);
        let added_at = holdings.values().flatten().map(|holding| holding.pins.start).min().unwrap_or(now);
        holdings
            .extend(expired.iter().map(|&it| (it, vec![Holding { pins: added_at..now, segment: Some(file.segment) }])));
        self.mark_holders(table, &holdings);
        Ok(())
    }
}
