//! For a receiver that forgets what has ended. A warning that was seen there, and has gone, was cleared by a box that knew better.

use std::collections::BTreeMap;

use xorcast_model::{Digest, Moment};

use crate::{Figures, Notice, Subject, Told, Topic, Version, View};

#[derive(Default)]
pub(crate) struct Recollection {
    /// It changes when the receiver starts, or is set, since it may then have nothing.
    life: u32,
    seen: BTreeMap<Topic, Seen>,
}

struct Seen {
    /// That of the board's warning. It says nothing of the key's next.
    since: Version,
    /// The last that was there or, once it has gone, the latest that can have ended it.
    version: Version,
    has_gone: bool,
}

impl Recollection {
    /// Adds the warnings that have ended to those that are `firing`, as far as the receiver was read.
    pub fn complete(&mut self, life: &str, firing: &mut Vec<Notice>, view: &View, is_read: impl Fn(&Topic) -> bool) {
        let life = u32::from_le_bytes(*Digest::of(life.as_bytes()).0.first_chunk().expect("a digest is longer"));
        if self.life != life {
            *self = Self { life, seen: BTreeMap::new() };
        }
        self.seen.retain(|topic, seen| view.board.warning(topic).is_some_and(|it| it.since == seen.since));
        // An earlier sender has seen these there.
        for (topic, it) in view.board.warnings().filter(|it| it.1.told.contains(&life)) {
            self.seen.entry(topic.clone()).or_insert(Seen { since: it.since, version: it.since, has_gone: false });
        }
        let present = BTreeMap::from_iter(firing.iter().map(|it| (it.topic.clone(), it.version)));
        // No other box knows better whether the grid is stale.
        let is_leaders = |it: &Topic| view.place.island.is_none() && it.subject == Subject::Stale(None);
        let has_gone = |it: &Topic| is_read(it) && !present.contains_key(it) && !is_leaders(it);
        for (topic, seen) in self.seen.iter_mut().filter(|it| has_gone(it.0)) {
            if !std::mem::replace(&mut seen.has_gone, true) {
                seen.version = latest_end(topic, view).map_or(seen.version, |it| it.max(seen.version));
            }
            let (topic, since, figures) = (topic.clone(), seen.since.name(), Figures::new());
            firing.push(Notice { topic, is_firing: false, since, version: seen.version, figures, unknown: None });
        }
        for (topic, version) in present {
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
