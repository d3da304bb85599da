//! What outlives a forced recovery: withdrawals, and the sources that no folder can tell of again.

use super::{End, Fact, Listing, Model, Standing};
use crate::step::*;

impl Model {
    /// This is what the log still had, and `lost` what these requests had made of it.
    pub fn recover<'a>(&mut self, lost: &Self, requests: impl Iterator<Item = &'a Action>, shows_a_table: bool) {
        let since = std::mem::replace(&mut self.now, lost.now);
        let facts = Vec::from_iter(lost.facts.iter().filter(|it| it.0 > since).map(|it| it.1));
        let of_this_table = lost.facts.iter().filter(|it| it.0 > since).take_while(|it| it.1 != Fact::Dropped);
        let alterations = of_this_table.filter(|it| matches!(it.1, Fact::Defined(_)));
        self.facts.extend(alterations.filter(|_| self.table.is_some()));
        // With no trace of a table, nobody is counted on.
        if shows_a_table || self.facts.iter().any(|it| !matches!(it.1, Fact::Recovered | Fact::HandedIn)) {
            self.call_the_roll();
        }
        self.say(Fact::Recovered);
        self.thinned_in_lost_histories.extend(
            facts.iter().filter_map(|&it| if let Fact::Thinned(window) = it { Some((since, window)) } else { None }),
        );
        let ended = lost.listings.iter().filter_map(|it| Some((it.from, it.end?.0..=lost.now)));
        self.absent_from_lost_histories.extend(ended.chain(lost.absent_from_lost_histories.iter().cloned()));
        for action in requests {
            match *action {
                Action::StartFeeding(source) => self.announce(source),
                Action::Receipt(Receipt { source, via, is_pushed, .. }) if is_pushed || source == Source::Named => {
                    self.hear_from(source, Some(via), false)
                }
                _ => {}
            }
        }
        self.say(Fact::HandedIn);
        for listing in lost.listings.iter().chain(&lost.given_up) {
            let was_taken_out = facts.iter().any(|&it| matches!(it, Fact::TakenOut(file, ..) if file == listing.file));
            let is_withdrawn = listing.is_withdrawn && was_taken_out;
            self.given_up
                .extend((listing.from > since || is_withdrawn).then_some(Listing { is_withdrawn, ..*listing }));
        }
        for (index, &fact) in facts.iter().enumerate() {
            self.is_left_open |= matches!(fact, Fact::Withdrawn(file, false) if self.is_withdrawn(file));
            let Fact::TakenOut(file, window, target) = fact else { continue };
            let is_held = |it: &&Listing| {
                it.file == file
                    && !it.is_withdrawn
                    && matches!(it.end, None | Some((_, End::Expired | End::WrittenOff)))
            };
            let is_listed =
                self.all_listings().filter(is_held).any(|it| it.window == window && target.fits(file.1, it.name));
            let went_whole = facts.contains(&Fact::Withdrawn(file, true));
            let was_also_elsewhere =
                lost.listings.iter().any(|it| it.file == file && !it.is_by_time && it.window != window);
            self.is_left_open |= was_also_elsewhere || facts.contains(&Fact::Withdrawn(file, false));
            if self.table.is_none() || facts[..index].contains(&Fact::Dropped) {
                went_whole.then(|| self.say(Fact::WithdrawnFromALostTable(file)));
            } else if is_listed || went_whole && !self.is_pushed_whole(file) {
                if !self.is_known(file) && facts[..index].contains(&Fact::Claimed(file)) {
                    self.say(Fact::Claimed(file));
                }
                let was_pushed = facts.contains(&Fact::Pushed(file)) && !self.is_claimed(file);
                let source = match file.0 {
                    Source::Spool(node) if was_pushed => Source::Pusher(node),
                    source => source,
                };
                let is_forgotten = self.standing(source) == Standing::Unknown && !matches!(source, Source::Spool(_));
                if is_forgotten && facts.contains(&Fact::WasOwed(file)) {
                    self.hear_from(source, None, source != file.0);
                    self.say(Fact::HasPushed(source));
                }
                self.take_out(file, window, target);
            }
        }
    }

    pub fn has_withdrawn_since(&self, since: Time) -> bool {
        self.facts.iter().any(|&(at, fact)| at > since && matches!(fact, Fact::TakenOut(..)))
    }

    pub fn was_thinned_since(&self, window: Window, since: Time) -> bool {
        self.facts.iter().any(|&(at, fact)| at > since && fact == Fact::Thinned(window))
            || self.thinned_in_lost_histories.iter().any(|&(began_at, it)| began_at > since && it == window)
    }

    pub fn was_read_otherwise_since(&self, window: Window, since: Time) -> bool {
        self.all_listings().any(|it| it.window == window && matches!(it.end, Some((at, End::Withdrawn)) if at > since))
    }

    pub fn was_withdrawn(&self, listing: &Listing) -> bool {
        self.listings.iter().chain(&self.given_up).any(|it| it.from == listing.from && it.is_withdrawn && it.rows > 0)
    }
}
