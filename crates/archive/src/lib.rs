//! A *volume* holds the outputs of many jobs of one schedule, its *members*. It gives back each one's exact bytes, and the
//! rows of a key without reading the others. `docs/internals/formats.md` gives the bytes.
//!
//! ```text
//! chunk 0   the index: members, sections, and each block's first and last key
//! a table   the rows of all CSV members with one header, sorted by key, in blocks of columns
//! plain     any other member, as zstd frames
//! ```
//!
//! A cell is stored as a number only if this crate prints that number as the cell's text. So no byte depends on how a
//! release writes its outputs. Nothing here has a socket or a clock.

mod block;
mod cell;
mod column;
mod csv;
mod index;
mod plan;
mod writer;

pub use csv::{cells, cells_at, header_of, keep_rows, lines, place_of, spellings};
pub use index::{Index, Rows, Table};
pub use plan::{Loose, Stock, Stored, Task, tasks};
pub use writer::{MEMBERS_MAX, Writer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a volume of results is damaged")]
pub struct Damaged;

type Decoded<T> = Result<T, Damaged>;

fn ensure(holds: bool) -> Decoded<()> {
    if holds { Ok(()) } else { Err(Damaged) }
}
