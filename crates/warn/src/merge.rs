//! How boards that were kept apart become one: an island's, a lost history's and the log's. Neither their order nor a
//! repeat changes what is firing.

use std::collections::BTreeMap;

use crate::board::{KEYS_BYTES_MAX, TOLD_LIVES_MAX};
use crate::{Board, Level, Place, Sentry, Version, Warning};

impl Level {
    /// A warning stands unless either has cleared it by a newer result.
    fn merged(self, other: Self) -> Self {
        let cleared = self.cleared.max(other.cleared);
        let standing = [self.warning, other.warning].into_iter().flatten().filter(|it| Some(it.version) > cleared);
        let warning = standing.reduce(|a, b| {
            let Warning { version, figures, unread, .. } = if b.version > a.version { &b } else { &a }.clone();
            let (grounded, is_orphan) = (a.grounded.max(b.grounded), a.is_orphan || b.is_orphan);
            let age = |it: &Warning| (Some(it.since) < cleared, it.since);
            let (mut first, second) = if age(&b) < age(&a) { (b, a) } else { (a, b) };
            for life in second.told.into_iter().filter(|_| second.since == first.since) {
                if !first.told.contains(&life) && first.told.len() < TOLD_LIVES_MAX {
                    first.told.push(life);
                }
            }
            Warning { version, figures, grounded, unread, is_orphan, ..first }
        });
        Self { warning, cleared }
    }
}

impl Board {
    /// False if some warnings have found no room.
    pub fn merge(&mut self, other: Self) -> bool {
        let (mut bytes, mut has_all) = (self.warnings().map(|it| it.0.bytes()).sum::<usize>(), true);
        for (topic, level) in other.levels {
            let own = self.levels.get(&topic).cloned().unwrap_or_default();
            let (was_firing, merged) = (own.warning.is_some(), own.merged(level));
            let more = if merged.warning.is_some() && !was_firing { topic.bytes() } else { 0 };
            if more > 0 && bytes + more > KEYS_BYTES_MAX {
                has_all = false;
                continue;
            }
            bytes += more;
            self.levels.insert(topic, merged);
        }
        has_all
    }

    /// The levels that are not in `base` as they are here.
    pub fn beyond(&self, base: &Self) -> Self {
        let own = self.levels.iter().filter(|(topic, level)| base.levels.get(topic) != Some(level));
        Self { levels: own.map(|(topic, level)| (topic.clone(), level.clone())).collect() }
    }

    /// As a box at that place must read a board that others have written.
    pub fn reckoned(mut self, sentries: &BTreeMap<String, Sentry>, place: &Place, now_unix_ms: i64) -> Self {
        for (topic, Level { warning, cleared }) in &mut self.levels {
            let Some(sentry) = sentries.get(&topic.alert) else { continue };
            let renew =
                |is_firing, it: &mut Version| *it = place.reckon(*it, &topic.subject, is_firing, sentry, now_unix_ms);
            for Warning { since, version, grounded, .. } in warning.iter_mut() {
                [since, version].into_iter().chain(grounded).for_each(|it| renew(true, it));
            }
            cleared.iter_mut().for_each(|it| renew(false, it));
        }
        self
    }
}
