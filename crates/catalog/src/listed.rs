//! The files that this box has had listed since their source's last receipt. The next receipt can leave them out.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::{Digest, Window};

use crate::{Command, Intake, Label, Line, Source, input};

const SOURCES_MAX: usize = 64;
const LINES_PER_SOURCE_MAX: usize = 1_024;

/// What is missing or wrong here only makes a receipt longer, or has it sent twice.
#[derive(Default)]
pub struct Listed(BTreeMap<(String, Source), OfSource>);

#[derive(Default)]
struct OfSource {
    /// By the window among whose files the log keeps each: its last.
    lines: BTreeSet<(Window, Line)>,
    /// By the last receipt. The log keeps such a file with that receipt's window.
    named: BTreeSet<Digest>,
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
        let Command::Input(input::Command::Intake { table, intake: Intake::Deliver(delivery) }) = command else { return };
        let OfSource { lines, named } = self.of(table, &delivery.source);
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

    pub fn shorten(&mut self, command: &Command) -> Option<Command> {
        let Command::Input(input::Command::Intake { table, intake }) = command else { return None };
        let Intake::Receipt { source, window, files, .. } = intake else { return None };
        let OfSource { lines, named } = self.of(table, source);
        *named = files.iter().take(LINES_PER_SOURCE_MAX).map(|&(sha256, _)| sha256).collect();
        let listed = Vec::from_iter(lines.extract_if(.., |it| it.0 == *window).map(|(_, line)| line));
        Some(input::Command::Intake { table: table.clone(), intake: intake.shortened(&listed)? }.into())
    }
}
