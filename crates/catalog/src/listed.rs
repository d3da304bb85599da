//! The files that this box has had listed since their source's last receipt. The next receipt can leave them out, and
//! shows which are still to come.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_log::Haste;
use xorcast_model::{Digest, Window};

use crate::{Command, Delivery, Intake, Label, Line, Route, Source, input};

const SOURCES_MAX: usize = 64;
const LINES_PER_SOURCE_MAX: usize = 1_024;

/// What is missing or wrong here costs only bytes or time.
#[derive(Default)]
pub struct Listed(BTreeMap<(String, Source), OfSource>);

#[derive(Default)]
struct OfSource {
    /// By the window among whose files the log keeps each: its last.
    lines: BTreeSet<(Window, Line)>,
    /// By the last receipt. The log keeps such a file with that receipt's window.
    named: BTreeSet<Digest>,
    /// The one of them that has yet to be sent. If several seem so, the box is behind or has restarted.
    awaited: Option<Digest>,
    /// Since the last receipt.
    sent: BTreeSet<Digest>,
}

impl Listed {
    fn of(&mut self, table: &str, source: &Source) -> &mut OfSource {
        if self.0.len() > SOURCES_MAX {
            self.0.pop_first();
        }
        self.0.entry((table.to_owned(), source.clone())).or_default()
    }

    /// The log has taken this command.
    pub fn note(&mut self, command: &Command) {
        let Command::Input(input::Command::Intake { table, intake: Intake::Deliver(delivery) }) = command else {
            return;
        };
        let OfSource { lines, named, .. } = self.of(table, &delivery.source);
        if let Some((window, file)) = delivery.parts.last()
            && delivery.listed_from.is_none()
            && !named.contains(&delivery.sha256)
        {
            lines.insert((*window, (delivery.sha256, Label::bare(&file.name))));
            if lines.len() > LINES_PER_SOURCE_MAX {
                lines.pop_first();
            }
        }
    }

    /// How soon a command is needed, and its short form if it has one.
    pub fn begin(&mut self, command: &Command) -> (Haste, Option<Command>) {
        let Command::Input(input::Command::Intake { table, intake }) = command else { return (Haste::Prompt, None) };
        match intake {
            Intake::Deliver(delivery) => (self.of(table, &delivery.source).begin_file(delivery), None),
            Intake::Receipt { source, window, files, is_pushed, .. } => {
                let OfSource { lines, named, awaited, sent } = self.of(table, source);
                let mut known = std::mem::take(sent);
                known.append(named);
                *named = files.iter().take(LINES_PER_SOURCE_MAX).map(|&(sha256, _)| sha256).collect();
                *awaited = named.difference(&known).copied().exactly_one().ok();
                // A pusher may wait for this answer before it sends them.
                let haste = if awaited.is_none() || *is_pushed { Haste::Prompt } else { Haste::MoreFollows };
                let listed = Vec::from_iter(lines.extract_if(.., |it| it.0 == *window).map(|(_, line)| line));
                let short = intake.shortened(&listed);
                (haste, short.map(|intake| input::Command::Intake { table: table.clone(), intake }.into()))
            }
            _ => (Haste::Prompt, None),
        }
    }
}

impl OfSource {
    fn begin_file(&mut self, delivery: &Delivery) -> Haste {
        if self.awaited.take_if(|it| *it == delivery.sha256).is_some() {
            return Haste::Prompt;
        }
        if self.sent.len() < LINES_PER_SOURCE_MAX {
            self.sent.insert(delivery.sha256);
        }
        // Its receipt is still to come, and will take it along.
        let is_early = delivery.parts.last().is_some_and(|&(window, _)| window == delivery.arrived_in);
        if is_early && delivery.route == Route::Spooled && delivery.word.is_none() {
            Haste::Unhurried
        } else {
            Haste::Prompt
        }
    }
}
