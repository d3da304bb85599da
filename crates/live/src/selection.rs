//! Which of the files that an island knows of count in a window. Where the log might count a file twice, this counts it once.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use xorcast_catalog::{Position, Table, Withdrawals};
use xorcast_model::{Digest, Window};

use crate::Note;

/// The table and its withdrawals are as they were at `briefed_at`. All the notes can be read.
pub(crate) fn select(
    mut notes: Vec<Note>,
    window: Window,
    table: &Table,
    withdrawals: &Withdrawals,
    briefed_at: Position,
) -> Vec<Note> {
    let definition = Digest::of(table.definition.as_bytes());
    let withdrawn_anywhere = BTreeSet::from_iter(withdrawals.files.iter().map(|&(sha256, _)| sha256));
    notes.retain(|note| {
        let is_of_table =
            table.created_at <= note.stored_after && (note.stored_after <= briefed_at || note.definition == definition);
        let holder = note.source.holder();
        // An operator who withdrew one of two equal files meant the other to stay. A copy that comes later is in doubt.
        let is_withdrawn = match note.is_listed {
            true => withdrawals.files.contains(&(note.sha256, holder.clone())),
            false => withdrawn_anywhere.contains(&note.sha256),
        };
        is_of_table && !is_withdrawn && !withdrawals.parts.contains(&(window, note.sha256, holder))
    });
    let identity = |note: &Note| (note.sha256, table.counts_equal_files.then(|| note.source.holder()));
    notes.sort_by_cached_key(|note| {
        (identity(note), Reverse((note.is_by_time, note.is_listed, note.stored_after)), note.source.clone())
    });
    notes.dedup_by_key(|note| identity(note));
    notes
}

#[cfg(test)]
mod tests {
    use xorcast_catalog::Source;
    use xorcast_model::NodeId;

    use super::*;

    const WINDOW: Window = Window { start_unix_s: 900 };

    fn note(node: u16, content: &str, is_listed: bool) -> Note {
        let (source, sha256) = (Source::new(NodeId(node), Source::SPOOL), Digest::of(content.as_bytes()));
        Note { source, sha256, is_listed, is_by_time: true, stored_after: 10, ..Note::default() }
    }

    fn table() -> Table {
        Table { created_at: 5, definition: "t".into(), ..Table::default() }
    }

    #[test]
    fn equal_files_count_once_unless_the_table_says_otherwise() {
        let pushed = Note { source: Source::new(NodeId(1), Source::INGEST), is_by_time: false, ..note(1, "a", true) };
        let notes = vec![pushed, note(2, "a", false), note(1, "a", false), note(1, "a", true)];
        assert_eq!(select(notes.clone(), WINDOW, &table(), &Withdrawals::default(), 20), [note(1, "a", true)]);
        let counting = Table { counts_equal_files: true, ..table() };
        let both = [note(1, "a", true), note(2, "a", false)];
        assert_eq!(select(notes, WINDOW, &counting, &Withdrawals::default(), 20), both);
    }

    #[test]
    fn a_withdrawal_takes_out_later_copies_but_not_the_twin_that_was_kept() {
        let (gone, moved) = (note(1, "a", true), note(1, "b", true));
        let withdrawals = Withdrawals {
            files: [(gone.sha256, gone.source.clone())].into(),
            parts: [(WINDOW, moved.sha256, moved.source.clone())].into(),
        };
        let mut notes = vec![gone, moved, note(1, "a", false), note(3, "a", false)];
        assert_eq!(select(notes.clone(), WINDOW, &table(), &withdrawals, 20), []);
        notes.push(note(2, "a", true));
        assert_eq!(select(notes, WINDOW, &table(), &withdrawals, 20), [note(2, "a", true)]);
    }

    #[test]
    fn files_of_an_earlier_or_a_later_table_of_that_name_do_not_count() {
        let read = |content, stored_after, definition: &str| Note {
            stored_after,
            definition: Digest::of(definition.as_bytes()),
            ..note(1, content, true)
        };
        let notes = vec![read("a", 4, "t"), read("b", 30, "other"), read("c", 30, "t")];
        assert_eq!(select(notes, WINDOW, &table(), &Withdrawals::default(), 20), [read("c", 30, "t")]);
    }
}
