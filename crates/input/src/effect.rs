//! What a file means for its windows, as a function of its facts.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::{Digest, NodeId, SegmentId, Window};

use crate::file::{Claim, FileFacts, Progress};
use crate::listing::Part;
use crate::window::{Expiries, Removal};
use crate::{Content, Position, Route, Source};

const IN_PART: &str = "has come only in part (if its `ingest` has failed, run that again)";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Effect {
    /// The window must be able to find the file, and perhaps visit it when it expires.
    Mention {
        is_visited: bool,
    },
    Stored(SegmentId, NodeId, Content),
    /// It is part of what an expired window has had.
    Known(Content),
    /// A job counts these rows unless it also reads the file's `previous` window.
    SetAside {
        segment: SegmentId,
        previous: Option<Window>,
        rows: u64,
    },
    Removal(Removal),
    Note(Source, Note),
}

/// Something that may keep a window from being whole.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum Note {
    #[n(0)]
    Unnamed,
    /// It would be unnamed, but for an operator's word.
    #[n(1)]
    Excused,
    /// The window does without some of its rows.
    #[n(2)]
    GivenUp,
    /// A receipt names it, it has not come, and an operator has struck it off.
    #[n(3)]
    StruckOff,
    #[n(4)]
    Awaited {
        #[n(0)]
        names: String,
    },
    #[n(5)]
    Refused {
        #[n(0)]
        sha256: Digest,
        #[n(1)]
        name: String,
        #[n(2)]
        reason: String,
        #[n(3)]
        is_awaited: bool,
    },
    #[n(6)]
    Flawed {
        #[n(0)]
        sha256: Digest,
        #[n(1)]
        name: String,
        #[n(2)]
        reason: String,
        #[n(3)]
        kept_at: Option<Position>,
    },
    #[n(7)]
    Suspect {
        #[n(0)]
        sha256: Digest,
        #[n(1)]
        name: String,
        #[n(2)]
        why: String,
    },
    #[n(8)]
    Shared {
        #[n(0)]
        sha256: Digest,
        #[n(1)]
        name: String,
        #[n(2)]
        likenesses: [Digest; 2],
        #[n(3)]
        is_by_time: bool,
        #[n(4)]
        is_kept: bool,
    },
    /// Of the files with this content, it came first.
    #[n(9)]
    Original(#[n(0)] Digest),
}

impl FileFacts {
    /// Sorted. The facts have caught up with `expiries`.
    pub(crate) fn effects(&self, expiries: &Expiries) -> Vec<(Window, Effect)> {
        let mut by_window = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        self.parts().for_each(|part| by_window.entry(part.window).or_default().0.push(part));
        self.claims.iter().for_each(|claim| by_window.entry(claim.window).or_default().1.push(claim));
        self.rejected_in.keys().for_each(|&window| _ = by_window.entry(window).or_default());
        let mut last_uses = BTreeMap::new();
        self.parts().for_each(|part| last_uses.extend(part.wholes().map(|object| (object.id, part.window))));
        let last_uses = BTreeSet::from_iter(last_uses.into_values());

        let (mut all, mut effects, mut previous) = (Vec::new(), Vec::new(), None);
        for (window, (parts, claims)) in by_window {
            let live = Vec::from_iter(parts.iter().copied().filter(|part| expiries.is_live(part)));
            let is_kept = parts.iter().any(|part| !expiries.has_taken(part));
            if is_kept || !claims.is_empty() || self.rejected_in.contains_key(&window) {
                effects.push(Effect::Mention { is_visited: self.is_shared || last_uses.contains(&window) });
            }
            effects
                .extend(live.iter().map(|it| Effect::Stored(it.head.segment, it.head.node, it.content(self.blake3))));
            if let Some(part) = live.first().filter(|_| self.set_aside_rows > 0) {
                let (segment, previous) = (part.head.segment, previous.replace(window));
                effects.push(Effect::SetAside { segment, previous, rows: self.set_aside_rows });
            }
            effects.extend(known(&parts, expiries).map(|part| Effect::Known(part.content(self.blake3))));
            effects.extend(parts.iter().filter_map(|part| removal(part, self.blake3, expiries)).map(Effect::Removal));

            let mut notes = self.naming(window, live.len(), &claims);
            self.add_doubts(window, live.iter().find(|part| part.rows > 0), !claims.is_empty(), &mut notes);
            let is_written_off = parts.iter().any(|it| it.head.is_written_off && !expiries.has_taken(it));
            notes.extend((is_written_off && live.is_empty()).then_some(Note::GivenUp));
            notes.extend(self.refusal(window, false).filter(|_| self.rejected_in.contains_key(&window)));
            effects.extend(notes.into_iter().map(|note| Effect::Note(self.source.clone(), note)));
            for claim in claims {
                let notes = self.owing(claim, &parts, live.len());
                effects.extend(notes.into_iter().map(|note| Effect::Note(claim.source.clone(), note)));
            }
            effects.sort();
            all.extend(effects.drain(..).map(|effect| (window, effect)));
        }
        all
    }

    pub fn is_named_in(&self, window: Window) -> bool {
        self.named_through.is_some_and(|it| window <= it || self.route == Route::PushedByTime)
    }

    /// A note for each of so many listings in a window that no receipt names.
    fn naming(&self, window: Window, listings: usize, claims: &[&Claim]) -> Vec<Note> {
        let is_named = self.is_named_in(window);
        let by_later_line = usize::from(self.route != Route::Pushed || self.pushed_apart_at.is_none());
        let named = if is_named { claims.iter().map(|it| it.names.len()).max().unwrap_or(by_later_line) } else { 0 };
        let note = if self.is_excused(window) { Note::Excused } else { Note::Unnamed };
        vec![note; listings.saturating_sub(named)]
    }

    /// What a receipt still lacks.
    fn owing(&self, claim: &Claim, parts: &[Part], live: usize) -> Vec<Note> {
        let is_met = match self.progress {
            Progress::Withdrawn => return vec![Note::GivenUp],
            Progress::Awaited => false,
            // A push puts all of a file into one window, whatever its rows' times, so it cannot stand in for a spool.
            Progress::Acknowledged if self.route == Route::Pushed => claim.is_pushed && live >= claim.names.len(),
            Progress::Acknowledged => live > 0 || !parts.iter().any(|part| self.belongs(part)),
        };
        match (is_met, self.struck_off.contains_key(&claim.window)) {
            (true, _) => Vec::new(),
            (false, true) => vec![Note::GivenUp, Note::StruckOff],
            (false, false) => {
                let awaited = Note::Awaited { names: claim.names.join(" or ") };
                [awaited].into_iter().chain(self.refusal(claim.window, true)).collect()
            }
        }
    }

    /// Whether the file, as it is read by time, has rows in this part's window.
    pub fn belongs(&self, part: &Part) -> bool {
        part.head.is_by_time && part.head.withdrawn_at.is_none() && part.head.added_at > self.table
    }

    fn refusal(&self, window: Window, is_awaited: bool) -> Option<Note> {
        let (name, reason) = self.rejection.clone().filter(|_| !self.struck_off.contains_key(&window))?;
        Some(Note::Refused { sha256: self.sha256, name, reason, is_awaited })
    }

    fn add_doubts(&self, window: Window, rows: Option<&Part>, is_claimed: bool, notes: &mut Vec<Note>) {
        let (sha256, kept_at) = (self.sha256, self.kept.get(&window).copied());
        if let Some(reason) = self.flaw.clone().filter(|_| rows.is_some() || is_claimed) {
            notes.extend(kept_at.map(|_| Note::GivenUp));
            // Where it has no good rows, no later file can repeat them.
            let kept_at = kept_at.map(|at| if rows.is_some() { at } else { Position::MAX });
            notes.push(Note::Flawed { sha256, name: self.name(), reason, kept_at });
        }
        let Some(part) = rows else { return };
        let in_part = || self.pushed_in_part_at.map(|_| IN_PART.to_owned());
        if let Some(why) = self.suspicion.clone().or_else(in_part).filter(|_| kept_at.is_none()) {
            notes.push(Note::Suspect { sha256, name: self.name(), why });
        }
        if self.is_shared {
            let (is_by_time, is_kept) = (part.head.is_by_time, kept_at.is_some());
            for likenesses in [self.likenesses()].into_iter().chain(self.row_digest.map(|it| [it; 2])) {
                notes.push(Note::Shared { sha256, name: self.name(), likenesses, is_by_time, is_kept });
            }
            notes.extend(self.copied_at.map(|_| Note::Original(sha256)));
        }
    }

    /// The windows in which it has such a note.
    pub(crate) fn noted(&self, expiries: &Expiries, is_meant: impl Fn(&Source, &Note) -> bool) -> Vec<Window> {
        let effects = self.effects(expiries).into_iter();
        effects
            .filter(|(_, it)| matches!(it, Effect::Note(source, note) if is_meant(source, note)))
            .map(|it| it.0)
            .collect()
    }
}

/// Of a file's parts in an expired window, those that count in what it has had. One that has come again counts once.
fn known<'a>(parts: &'a [Part<'a>], expiries: &'a Expiries) -> impl Iterator<Item = &'a Part<'a>> {
    let counts = |part: &&Part| {
        part.head.ended_at.is_none() && expiries.get(part.window).is_some_and(|it| part.head.added_at > it.known_from)
    };
    let is_by_time = parts.iter().rfind(counts).is_some_and(|newest| newest.head.is_by_time);
    let alike = parts.iter().rev().filter(counts).filter(move |part| part.head.is_by_time == is_by_time);
    alike.unique_by(move |part| if is_by_time { "" } else { part.head.name.as_str() })
}

fn removal(part: &Part, blake3: Digest, expiries: &Expiries) -> Option<Removal> {
    let head = Some(part.head).filter(|it| part.rows > 0 && (it.withdrawn_at.is_some() || it.is_written_off))?;
    let (from, until) = (head.added_at, expiries.end_of(part)?);
    Some(Removal {
        from,
        until,
        segment: head.segment,
        rows: part.rows,
        withdrawn_at: head.withdrawn_at,
        digest: part.content(blake3).digest,
    })
}
