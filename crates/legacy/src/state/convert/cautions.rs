//! What a box hands in after a forced recovery, of an operator's words to an earlier release.

use xorcast_model::wire;
use {xorcast_book as book, xorcast_input as input};

use super::sources::source_of;
use crate::state::cautions::{WithdrawnFile, Word};
use crate::state::recovery::recovery_stamp;
use crate::state::{Caution, Source};

/// From a file in a box's `cautions` folder, after the entry that it names. There is none if it cannot be read.
pub fn caution(content: &[u8]) -> Vec<book::Caution> {
    let Ok(Caution { table, deed: (what, unix_ms), word }) = wire::decode(content) else { return Vec::new() };
    let (input, void_jobs) = match word {
        Word::Feeds(Source { node, name }) => {
            (input::Caution::Feeds { table, source: source_of(node, &name) }, Vec::new())
        }
        Word::Pushes(via) => {
            (input::Caution::Pushes { table, source: source_of(via, Source::INGEST), via }, Vec::new())
        }
        Word::Withdrawn { table_created_at: table_id, window, files, void_jobs } => {
            let files = files.into_iter().map(|WithdrawnFile { source, sha256, twins }| input::WithdrawnFile {
                source: source_of(source.node, &source.name),
                sha256,
                twins,
                is_owed: None,
            });
            // It does not say when. It names the jobs that hold the file instead.
            let (at, files, removals) = (0, files.collect(), Vec::new());
            (input::Caution::Withdrawn { table, table_id, window, at, files, removals }, void_jobs)
        }
    };
    vec![book::Caution {
        input: Some(input),
        deed: Some((recovery_stamp(unix_ms).into(), what)),
        void_jobs,
        ..Default::default()
    }]
}
