//! The rules for input. They are a pure function of the commands applied, and know nothing of the log or of jobs.
//!
//! There are three kinds of facts: about a source (`source`), a file (`file`) and a window (`window`). What a file means
//! for its windows is a function of its facts (`effect`). Every change to a file goes through `TableData::edit`, which
//! keeps the sum of that function for each window. So no command draws a conclusion that another must remember to undo,
//! and neither `wholeness` nor `reading` looks at any file.
//!
//! On a large grid the files of old windows leave the voters (`manifest`, `sealing`). No rule knows of that.

mod arrival;
mod beginnings;
mod calendar;
mod change;
mod command;
mod content;
mod coverage;
mod debts;
mod delivery;
mod denials;
mod dismissal;
mod effect;
mod expiry;
mod feeders;
mod file;
mod files;
mod fingerprints;
mod first_reading;
pub mod import;
mod input;
mod intake;
mod label;
mod left_out;
mod listing;
mod live;
mod load;
mod lookup;
mod lost_covers;
mod lost_spool;
mod manifest;
mod marks;
mod mended_copy;
mod namesakes;
mod objects;
mod older;
mod operator;
pub mod persistent;
mod reading;
mod receipt;
mod recovery;
mod refills;
mod returns;
mod rules;
mod sealing;
mod shelf;
mod short_receipt;
mod shortfall;
mod skipped;
mod source;
mod spans;
mod spills;
mod stream;
mod table;
mod times;
mod transplant;
mod untraced;
mod vouchers;
mod wholeness;
mod wide_files;
mod window;
mod withdrawal;

pub use calendar::{Feed, RANGE_WINDOWS_MAX, WindowSummary, WindowsNeeded, starts, window_after};
pub use command::{Applied, Command, Refusal, Stamp};
pub use content::{Content, File, Totals};
pub use debts::WithdrawnLoad;
pub use denials::Denial;
pub use dismissal::{Choice, Hindrance};
pub use expiry::{DEFAULT_RETENTION_S, Spared};
pub use feeders::ONLY_ANNOUNCED;
pub use file::MeantFile;
pub use files::Files;
pub use first_reading::FirstReading;
pub use input::{Input, Touched};
pub use intake::{Delivered, Delivery, Folder, Intake, Rejection, Route};
pub use label::Label;
pub use left_out::{EarlierListings, LeftOut, ListedFile, ListedFiles, SetAsideByFile};
pub use live::{NamedFile, Withdrawals};
pub use load::{LOAD_PARTS_MAX, too_large};
pub use lookup::LookupVersion;
pub use lost_spool::FolderIds;
pub use manifest::{Manifest, Mended, Sealed, Stored, needed_by};
pub use marks::{Mark, Marks};
pub use namesakes::{OldPackedFiles, like_old_packed_file_of};
pub use objects::Owner;
pub use reading::{Reading, SincePin, WindowState};
pub use recovery::{Caution, POSITION_BITS, WithdrawnFile, was_recovered_between};
pub use rules::{Rule, Rules};
pub use sealing::{Draft, Sealing};
pub use short_receipt::Line;
pub use shortfall::{Cause, Doubt, RefusedFile, Shortfall, Wholeness};
pub use skipped::{SkipCount, SkipCounts, Skips};
pub use source::{NO_BOX, Source, Whom};
pub use spans::Spans;
pub use spills::Spills;
pub use stream::{Census, Hold, Stream, Unvouched, Word};
pub use table::{Table, Traits};
pub use transplant::Transplant;
pub use wide_files::{WIDE_PARTS_MAX, WIDE_WINDOWS_MIN};
pub use window::Removal;
pub use withdrawal::Withdrawal;

/// The most items in one page of a listing.
pub const PAGE_ITEMS_MAX: usize = 1_000;
pub const NAME_BYTES_MAX: usize = 255;
pub const RECEIPT_FILES_MAX: usize = 10_000;

/// Counts the commands applied so far.
pub type Position = u64;
/// The position at which a table was made. One that is made again is another table.
pub type TableId = Position;

type Verdict = Result<Applied, Refusal>;

fn changed(did_change: bool) -> Verdict {
    Ok(if did_change { Applied::Changed } else { Applied::Unchanged })
}

fn check_name(what: &str, name: &str) -> Result<(), Refusal> {
    if name.is_empty() || name.len() > NAME_BYTES_MAX {
        return Err(Refusal::Invalid(format!("{what} must have 1 to {NAME_BYTES_MAX} bytes")));
    }
    Ok(())
}
