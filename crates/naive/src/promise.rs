//! The promise itself: nothing final lacks or doubles a row, unless an operator said so.
//!
//! This knows neither the rules nor the model. It goes by what collectors and operators sent, and were told.

use itertools::Itertools;

use crate::step::*;

/// A request that the real state accepted.
#[derive(Clone)]
pub struct Told {
    pub action: Action,
    /// The table's just then, or those that a file was read by.
    pub traits: Traits,
    pub did_change: bool,
    /// In a forced recovery.
    pub was_given_up: bool,
}

impl Told {
    pub fn withdraws(&self, bytes: Bytes) -> bool {
        let Action::Withdraw { target, .. } = self.action else { return false };
        [false, true].into_iter().any(|is_twin| target.fits(bytes, bytes.name(is_twin)))
    }
}

pub struct Promise<'a> {
    pub told: &'a [Told],
    /// The windows of final scheduled jobs, each with the number of requests before it.
    pub finals: &'a [(Time, Window)],
    pub traits: Traits,
    pub window: Window,
    /// What would be final: each file, and its rows in the window.
    pub input: &'a [(Bytes, u64)],
}

type Check = Result<(), String>;

impl Promise<'_> {
    pub fn check(&self) -> Check {
        self.has_every_source()?;
        self.has_every_acknowledged_file()?;
        self.has_every_named_file()?;
        self.has_nothing_twice()?;
        self.input.iter().try_for_each(|&(bytes, _)| self.may_have(bytes))
    }

    /// Of this table, and still in the log.
    fn kept(&self) -> impl DoubleEndedIterator<Item = (Time, &Told)> {
        let is_creation = |it: &Told| matches!(it.action, Action::Create(_)) && it.did_change && !it.was_given_up;
        let first = self.told.iter().rposition(is_creation).unwrap_or(0);
        self.told.iter().enumerate().skip(first).filter(|(_, it)| !it.was_given_up)
    }

    fn said_since(&self, since: Time, is_meant: impl Fn(&Action) -> bool) -> bool {
        self.told[since..].iter().any(|it| !it.was_given_up && is_meant(&it.action))
    }

    fn deliveries(&self, bytes: Bytes) -> impl DoubleEndedIterator<Item = (Time, Delivery, Traits)> {
        self.kept().filter_map(move |(at, told)| match told.action {
            Action::Deliver(delivery) if delivery.bytes == bytes => Some((at, delivery, told.traits)),
            _ => None,
        })
    }

    fn has(&self, bytes: Bytes) -> bool {
        self.input.iter().any(|it| it.0 == bytes)
    }

    fn was_given_up(&self, source: Source) -> bool {
        self.said_since(0, |action| match *action {
            Action::DeclareLost { whom, window } => whom.covers(source) && window.is_none_or(|it| it == self.window),
            Action::StopFeeding(whom) => whom.covers(source),
            _ => false,
        })
    }

    /// It was withdrawn or written off, or its window went and an operator has called it whole again.
    fn may_be_missing(&self, bytes: Bytes, since: Time) -> bool {
        let is_dismissal = |it: &Action| matches!(*it, Action::Dismiss { window, .. } if window == self.window);
        let is_end =
            |it: &Told| it.action == Action::Expire(self.window) || matches!(it.action, Action::Recover { .. });
        let went = self.told[since..].iter().position(is_end);
        self.told.iter().any(|it| it.withdraws(bytes))
            || self.said_since(0, |it| matches!(*it, Action::WriteOff { window, .. } if window == self.window))
            || went.is_some_and(|after| self.said_since(since + after, is_dismissal))
    }

    /// This window was final before that request, and the source has sent nothing of so early a time.
    fn came_afterwards(&self, source: Source, at: Time) -> bool {
        let made_at = self.kept().next().map(|it| it.0);
        let is_early = |told: &Told| match &told.action {
            Action::Receipt(it) => it.source == source && it.window <= self.window,
            Action::Deliver(it) if it.source == source && !it.is_pushed() => it
                .entries(told.traits)
                .into_iter()
                .flatten()
                .any(|at| at <= self.window && it.bytes.rows[at] > u8::from(it.bytes.has_bad_row)),
            _ => false,
        };
        self.finals.iter().any(|&(since, window)| Some(since) > made_at && since <= at && window == self.window)
            && !self.kept().any(|(_, it)| is_early(it))
    }

    fn has_every_source(&self) -> Check {
        for (at, told) in self.told.iter().enumerate() {
            let source = match told.action {
                Action::StartFeeding(source) => source,
                Action::Receipt(Receipt { source, is_pushed, .. }) if is_pushed || !told.was_given_up => source,
                Action::Deliver(it) if !it.is_pushed() && !told.was_given_up => it.source,
                _ => continue,
            };
            let is_its_receipt = |it: &Told| matches!(&it.action, Action::Receipt(it) if (it.source, it.window) == (source, self.window));
            if !self.kept().any(|(_, it)| is_its_receipt(it))
                && !self.was_given_up(source)
                && !self.came_afterwards(source, at)
            {
                return Err(format!("{source:?} has fed the table since request {at}, and has sent no receipt"));
            }
        }
        Ok(())
    }

    fn has_every_acknowledged_file(&self) -> Check {
        for (at, told) in self.kept() {
            let Action::Deliver(delivery @ Delivery { bytes, .. }) = told.action else { continue };
            let is_owed = match delivery.whole_into(told.traits) {
                // A copy that goes by time puts its rows where they belong.
                Some(window) => {
                    window == self.window
                        && bytes.all_rows() > 0
                        && self.deliveries(bytes).all(|it| it.1.whole_into(it.2).is_some())
                }
                None => {
                    bytes.rows[self.window] > u8::from(bytes.has_bad_row)
                        && delivery.entries(told.traits).iter().any(|it| it.start == 0)
                }
            };
            if is_owed && !self.has(bytes) && !self.may_be_missing(bytes, at) {
                return Err(format!("it lacks {bytes:?}, which was acknowledged"));
            }
        }
        Ok(())
    }

    fn has_every_named_file(&self) -> Check {
        for (at, told) in self.kept() {
            let Action::Receipt(Receipt { source, window, ref lines, .. }) = told.action else { continue };
            for &(bytes, _) in
                lines.iter().filter(|it| window == self.window && it.0.rows[window] > 0 && !self.has(it.0))
            {
                let is_refusal = |it: &Told| match it.action {
                    Action::Deliver(delivery) => delivery.bytes == bytes && bytes.is_flawed(it.traits),
                    _ => matches!(it.action, Action::Reject { bytes: refused, .. } if refused == bytes),
                };
                let refused = self.kept().find(|(_, it)| is_refusal(it));
                let is_dismissal =
                    |it: &Action| matches!(*it, Action::Dismiss { window: of, keep_rows } if of == window || keep_rows);
                // A pushed file is one with that of a spool on its box.
                let is_pusher = |it| matches!(it, Source::Pusher(_));
                let mut neighbours = Source::all()
                    .filter(|&it| it == source || it.home() == source.home() && (is_pusher(it) || is_pusher(source)));
                let was_dismissed = refused.is_some_and(|(at, _)| self.said_since(at, is_dismissal));
                if !was_dismissed && !self.may_be_missing(bytes, at) && !neighbours.any(|it| self.was_given_up(it)) {
                    return Err(format!("it lacks {bytes:?}, which a receipt of {source:?} names"));
                }
            }
        }
        Ok(())
    }

    fn were_kept_since(&self, since: Option<Time>) -> bool {
        since.is_some_and(|since| self.said_since(since, |it| matches!(it, Action::Dismiss { keep_rows: true, .. })))
    }

    fn has_nothing_twice(&self) -> Check {
        for (times, bytes) in self.input.iter().map(|it| it.0).dedup_with_count().filter(|it| it.0 > 1) {
            let ways = Vec::from_iter(self.deliveries(bytes).unique_by(|it| (it.1.source, it.1.name())));
            // A user who pushes the same bytes under two names means both.
            let are_twins = times == 2 && ways.iter().any(|it| it.1.name().is_twin);
            let is_allowed = self.traits.has_key || self.traits.counts_equal_files || are_twins;
            if ways.len() < times || !is_allowed && !self.were_kept_since(Some(ways[times - 1].0)) {
                return Err(format!("it has {bytes:?} {times} times"));
            }
        }
        Ok(())
    }

    fn may_have(&self, bytes: Bytes) -> Check {
        let is_short = self.input.iter().any(|&(it, rows)| it == bytes && rows < bytes.rows[self.window].into());
        let flawed_at = self.deliveries(bytes).find(|it| bytes.is_flawed(it.2)).map(|it| it.0);
        let is_flawed = is_short || flawed_at.is_some() && self.deliveries(bytes).all(|it| bytes.is_flawed(it.2));
        let mended = Bytes { has_bad_row: false, ..bytes };
        let mended_at =
            self.deliveries(mended).next().filter(|_| self.has(mended) && !self.traits.has_key).map(|it| it.0);
        if is_flawed && !self.were_kept_since(flawed_at.max(mended_at)) {
            return Err(format!("it has {bytes:?}, which is flawed"));
        }
        let is_vouched_for = self.kept().any(|(_, told)| match &told.action {
            Action::Receipt(it) => it.lines.iter().any(|line| line.0 == bytes),
            action => matches!(action, Action::DeclareLost { .. } | Action::StopFeeding(_)),
        });
        if !is_vouched_for {
            return Err(format!("it has {bytes:?}, for which nobody has vouched"));
        }
        if is_withdrawn(self.told, bytes) { Err(format!("it has {bytes:?}, which was withdrawn")) } else { Ok(()) }
    }
}

/// Beyond doubt, and even if the log has given that up: its one source's spool had it, and nobody has brought it back.
pub fn is_withdrawn(told: &[Told], bytes: Bytes) -> bool {
    let is_withdrawal = |it: &Told| {
        it.did_change && matches!(it.action, Action::Withdraw { target, .. } if target == Target::Digest(bytes))
    };
    let Some(at) = told.iter().position(is_withdrawal) else { return false };
    let claimant = |it: &Told| match &it.action {
        Action::Deliver(it) if it.bytes == bytes => Some((it.source, it.is_pushed())),
        Action::Reject { source, bytes: it, .. } if *it == bytes => Some((*source, false)),
        Action::Receipt(it) if it.lines.iter().any(|line| line.0 == bytes) => Some((it.source, it.is_pushed)),
        _ => None,
    };
    // A log that has lost a file does not know its windows until it has come again.
    let is_in_full = |it: &Told| matches!(it.action, Action::Deliver(it) if it.bytes == bytes && it.route != Route::Spooled(Entries::FirstOfTwo));
    told[..at].iter().rev().take_while(|it| !matches!(it.action, Action::Recover { .. })).any(is_in_full)
        && !told[..at].iter().any(|it| it.action == Action::Drop && it.was_given_up)
        && told[..at].iter().filter_map(claimant).all_equal()
        && !told.iter().filter_map(claimant).any(|(_, is_pushed)| is_pushed)
        && !told[at..].iter().any(|it| matches!(it.action, Action::Dismiss { keep_rows: true, .. }))
}
