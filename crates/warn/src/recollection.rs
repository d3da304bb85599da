//! For a receiver that forgets what has ended. A warning that has gone from there is sent again. That is put off only for as long
//! as a box on the other side of a cut may have ended it, and cannot have said so.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::{Digest, Moment};

use crate::{Figures, Notice, Subject, Told, Topic, Version, View};

/// After a cut, the boxes hand an island's all-clears to the log within so long.
const HAND_IN_MS: i64 = 60_000;

#[derive(Default)]
pub(crate) struct Recollection {
    /// It changes when the receiver starts, or is set, since it may then have nothing.
    life: u32,
    seen: BTreeMap<Topic, Seen>,
    /// The leader may have told these to a former receiver at this address, whose farewell can end them at any time.
    /// None is `seen` until it was read as lacking, or a time without a cut has let that farewell through.
    inherited: BTreeSet<Topic>,
    /// When there last was a cut. A new sender may follow on one.
    cut_unix_ms: Option<i64>,
}

struct Seen {
    /// That of the board's warning. It says nothing of the key's next.
    since: Version,
    /// The last that was there or, once it has gone, the latest that can have ended it.
    version: Version,
    has_gone: bool,
}

impl Recollection {
    /// Call it also while the receiver cannot be read.
    pub fn note_cut(&mut self, View { place, unix_ms, .. }: &View) {
        if self.cut_unix_ms.is_none() || place.island.is_some() || !place.away.is_empty() {
            self.cut_unix_ms = Some(*unix_ms);
        }
    }

    /// Adds the warnings that have ended to those that are `firing`, as far as the receiver was read.
    pub fn complete(&mut self, life: &str, firing: &mut Vec<Notice>, view: &View, is_read: impl Fn(&Topic) -> bool) {
        let life = u32::from_le_bytes(*Digest::of(life.as_bytes()).0.first_chunk().expect("a digest is longer"));
        if self.life != life {
            let all = view.board.warnings().map(|it| it.0).chain(firing.iter().map(|it| &it.topic));
            let inherited = all.filter(|_| view.place.island.is_none()).cloned().collect();
            (self.life, self.seen, self.inherited) = (life, BTreeMap::new(), inherited);
        }
        self.seen.retain(|topic, seen| view.board.warning(topic).is_some_and(|it| it.since == seen.since));
        // An earlier sender has seen these there.
        for (topic, it) in view.board.warnings().filter(|it| it.1.told.contains(&life)) {
            self.seen.entry(topic.clone()).or_insert(Seen { since: it.since, version: it.since, has_gone: false });
        }
        let present = BTreeMap::from_iter(firing.iter().map(|it| (it.topic.clone(), it.version)));
        self.note_cut(view);
        let is_cut_recent = self.cut_unix_ms.is_some_and(|it| (0..HAND_IN_MS).contains(&(view.unix_ms - it)));
        let is_there = |it: &Topic| present.contains_key(it) || !is_read(it);
        self.inherited.retain(|it| is_cut_recent && !self.seen.contains_key(it) && is_there(it));
        // No other box knows better whether the grid is stale.
        let is_leaders = |it: &Topic| view.place.island.is_none() && it.subject == Subject::Stale(None);
        let has_gone = |it: &Topic| is_read(it) && !present.contains_key(it) && !is_leaders(it);
        for (topic, seen) in self.seen.iter_mut().filter(|it| is_cut_recent && has_gone(it.0)) {
            if !std::mem::replace(&mut seen.has_gone, true) {
                seen.version = latest_end(topic, view).map_or(seen.version, |it| it.max(seen.version));
            }
            let (topic, since, figures) = (topic.clone(), seen.since.name(), Figures::new());
            firing.push(Notice { topic, is_firing: false, since, version: seen.version, figures, unknown: None });
        }
        for (topic, version) in present.into_iter().filter(|it| !self.inherited.contains(&it.0)) {
            let since = view.board.warning(&topic).map(|it| it.since).filter(|&since| since <= version);
            self.seen.extend(since.map(|since| (topic, Seen { since, version, has_gone: false })));
        }
    }

    /// For the board, so that the next sender knows what has gone.
    pub fn told(&self, view: &View) -> Told {
        let untold = view.board.warnings().filter(|it| !it.1.told.contains(&self.life) && self.seen.contains_key(it.0));
        Told { life: self.life, warnings: untold.map(|(topic, it)| (topic.clone(), it.since)).collect() }
    }
}

/// An island may have ended a key's warning by the live result of any window that has closed. No earlier result may undo that.
fn latest_end(topic: &Topic, view: &View) -> Option<Version> {
    let terms = &view.sentries.get(&topic.alert).filter(|_| matches!(topic.subject, Subject::Key(_)))?.terms;
    Some(Version::before(terms.defined_unix_ms, Moment::new(view.unix_ms, terms.window_s).closed))
}
