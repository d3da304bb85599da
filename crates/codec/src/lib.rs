//! The column codec: how rows are stored, mapped and sent. `docs/internals/formats.md` gives the bytes.
//!
//! Rows are cut into *runs*, typically one series for one minute. A run's *head* has the values that all its rows
//! share, and its *body* has the rest. A body depends on nothing outside it, so it is compressed once, at ingest, and
//! then copied undecoded all the way to the reducer.
//!
//! ```text
//! batches --ChunkWriter--> chunks --MapOutput--> runs by token --write_stream--> streams --StreamReader--> batches
//!                                                                                        `--RunSet-------> lanes
//! ```
//!
//! The schema is not stored, and the order of rows is not kept.

mod arrays;
mod bits;
mod block;
mod bodies;
mod chunk;
mod clock;
mod cut;
mod frame;
mod groups;
mod hex;
mod index;
mod intake;
mod integers;
mod keys;
mod lane;
mod layout;
mod lookup;
mod map;
mod merge;
mod names;
mod packed;
mod pattern;
mod pile;
mod reader;
mod record;
mod roster;
mod run_set;
mod runs;
mod scatter;
mod series;
mod smooth;
mod sparse;
mod spelling;
mod stream;
mod templates;
mod terse;

pub use chunk::{
    ChunkWriter, HeadColumns, SORT_BYTES_MAX, check_widening, count_rows, opened_len, read_chunk, read_chunks,
    retain_runs,
};
pub use lane::Lane;
pub use layout::TimeGrain;
pub use lookup::{Join, JoinKind, Lookup};
pub use map::{Key, MapOutput};
pub use reader::StreamReader;
pub use roster::Roster;
pub use run_set::RunSet;
pub use spelling::Spelling;
pub use stream::{write_slots, write_stream};
use xorcast_model::engine::EngineError;

/// The bytes are not what any writer gives for this schema.
#[derive(Debug)]
struct Damaged;

type Decoded<T> = Result<T, Damaged>;

impl From<Damaged> for EngineError {
    fn from(Damaged: Damaged) -> Self {
        Self::Local("a chunk or stream is damaged".into())
    }
}

fn ensure(holds: bool) -> Decoded<()> {
    if holds { Ok(()) } else { Err(Damaged) }
}
