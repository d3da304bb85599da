//! What can be asked of the input, and what comes of it.

use std::collections::BTreeSet;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Object, ObjectId, Window, cbor};

use crate::{
    Delivered, Doubt, File, FirstReading, Intake, Position, Sealing, Source, Spared, Spills, TableId, Traits, Whom,
};

/// Who asked, and when by the clock of the box that they asked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Stamp {
    #[n(0)]
    pub who: String,
    #[n(1)]
    pub unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Command {
    /// A definition that the table has or has had changes nothing.
    #[n(0)]
    CreateTable {
        #[n(0)]
        name: String,
        #[n(1)]
        definition: String,
        #[n(2)]
        traits: Traits,
        #[n(3)]
        by: Stamp,
    },
    #[n(1)]
    AlterTable {
        #[n(0)]
        name: String,
        #[n(1)]
        id: TableId,
        #[n(2)]
        from: String,
        #[n(3)]
        to: String,
        #[n(4)]
        traits: Traits,
        #[n(5)]
        statement: String,
        #[n(6)]
        by: Stamp,
    },
    #[n(2)]
    DropTable {
        #[n(0)]
        name: String,
        #[n(1)]
        id: TableId,
        #[n(2)]
        by: Stamp,
    },
    /// `None` returns the table to the default.
    #[n(3)]
    SetRetention {
        #[n(0)]
        table: String,
        #[n(1)]
        retention_s: Option<u64>,
        #[n(2)]
        by: Stamp,
    },
    /// Makes a new version, unless these are the current one's contents. They were read by the definition at `seen`.
    #[n(4)]
    LoadLookup {
        #[n(0)]
        table: String,
        #[n(1)]
        files: Vec<File>,
        #[n(2)]
        seen: Position,
        #[n(3)]
        by: Stamp,
        /// From version 2 on.
        #[n(4)]
        set_aside_rows: Option<u64>,
    },
    /// The same files, stored anew, take the place of a version that is lost.
    #[n(5)]
    RestoreLookup {
        #[n(0)]
        table: String,
        #[n(1)]
        version: Position,
        #[n(2)]
        files: Vec<File>,
    },
    /// A file that is about to be listed under `window` has rows of other windows.
    #[n(6)]
    NoteSpills {
        #[n(0)]
        table: String,
        #[n(1)]
        window: Window,
        #[n(2)]
        spills: Spills,
    },
    #[n(7)]
    Intake {
        #[n(0)]
        table: String,
        #[n(1)]
        intake: Intake,
    },
    /// Dates the input that has come since the last such command. With a retention, each window that has had nothing new
    /// for that long expires, and so does each lookup version that was replaced that long ago, unless it is spared.
    #[n(8)]
    Age {
        #[n(0)]
        agreed_unix_ms: i64,
        #[n(1)]
        default_retention_s: Option<u64>,
        #[n(2)]
        spared: Spared,
        #[n(3)]
        spared_versions: BTreeSet<Position>,
    },
    #[n(20)]
    Sealing(#[n(0)] Sealing),
}

impl Command {
    /// The audit trail's line.
    pub fn describe(&self) -> Option<(Stamp, String)> {
        let (by, what) = match self {
            Self::CreateTable { name, by, .. } => (by, format!("created table {name:?}")),
            Self::AlterTable { name, statement, by, .. } => (by, format!("altered table {name:?} with {statement:?}")),
            Self::DropTable { name, by, .. } => (by, format!("dropped table {name:?}")),
            Self::SetRetention { table, retention_s, by } => {
                let retention = retention_s.map_or("the default".into(), |seconds| format!("{seconds} s"));
                (by, format!("set the retention of table {table:?} to {retention}"))
            }
            Self::LoadLookup { table, by, .. } => (by, format!("loaded a new version of table {table:?}")),
            Self::Intake { table, intake } => intake.describe(table)?,
            Self::Sealing(_) | Self::RestoreLookup { .. } | Self::NoteSpills { .. } | Self::Age { .. } => return None,
        };
        Some((by.clone(), what))
    }

    /// What an operator's command is about. A stale copy of it must not undo what followed another with the same subject.
    pub fn subject(&self) -> Option<Digest> {
        let subject = match self {
            Self::CreateTable { name, .. } => cbor::encode(&("create", name)),
            Self::SetRetention { table, .. } => cbor::encode(&("retention", table)),
            Self::LoadLookup { table, .. } => cbor::encode(&("load", table)),
            Self::Intake { table, intake } => match intake {
                Intake::Withdraw { whom, window, file, .. } => cbor::encode(&("withdraw", table, whom, window, file)),
                Intake::Dismiss { window, .. } | Intake::DismissFiles { window, .. } => {
                    cbor::encode(&("dismiss", table, window))
                }
                Intake::DeclareLost { whom, window, .. } => cbor::encode(&("lost", table, whom, window)),
                Intake::GiveUpLoad { source, file, window, .. } => {
                    cbor::encode(&("lost load", table, source, file, window))
                }
                Intake::VouchForSpan { span, .. } => cbor::encode(&("span", table, span)),
                Intake::StartFeeding { source, .. } => cbor::encode(&("start", table, source)),
                Intake::StopFeeding { whom, .. } => cbor::encode(&("stop", table, whom)),
                _ => return None,
            },
            _ => return None,
        };
        Some(Digest::of(&subject))
    }

    /// Those that it would list.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        let (files, deliveries): (&[_], &[_]) = match self {
            Self::LoadLookup { files, .. } | Self::RestoreLookup { files, .. } => (files, &[]),
            Self::Intake { intake, .. } => match intake.unwrapped() {
                Intake::Deliver(delivery) => (&[], std::slice::from_ref(delivery)),
                Intake::Load { files, .. } => (&[], files),
                _ => (&[], &[]),
            },
            _ => (&[], &[]),
        };
        let manifest = if let Self::Sealing(change) = self { change.object() } else { None };
        let parts = deliveries.iter().flat_map(|it| &it.parts);
        files.iter().chain(parts.map(|(_, file)| file)).flat_map(|file| &file.objects).chain(manifest)
    }

    /// The same, with those in a mended manifest.
    pub fn object_ids(&self) -> impl Iterator<Item = ObjectId> {
        let mended = if let Self::Sealing(Sealing::Mend(it)) = self { it.objects.as_deref() } else { None };
        self.objects().map(|object| object.id).chain(mended.into_iter().flatten().copied())
    }

    /// How far the log had come when its sender last looked at the table, if it rests on that.
    pub fn prepared_at(&self) -> Option<Position> {
        match self {
            Self::LoadLookup { seen, .. } => Some(*seen),
            Self::Intake { intake, .. } => match intake.unwrapped() {
                Intake::Deliver(delivery) => Some(delivery.stored_after),
                Intake::Load { files, .. } => files.iter().map(|it| it.stored_after).min(),
                Intake::Receipt { seen, .. } | Intake::Stream { seen, .. } => Some(*seen),
                _ => None,
            },
            _ => None,
        }
    }

    /// The table and the windows for which it brings files.
    pub fn filled_windows(&self) -> Option<(&str, BTreeSet<Window>)> {
        let Self::Intake { table, intake } = self else { return None };
        let files = match intake.unwrapped() {
            Intake::Deliver(delivery) => std::slice::from_ref(delivery),
            Intake::Load { files, .. } => files,
            _ => return None,
        };
        Some((table, files.iter().flat_map(|it| &it.parts).map(|(window, _)| *window).collect()))
    }

    pub fn opens_a_spool(&self) -> bool {
        matches!(self, Self::Intake { intake: Intake::OpenSpool { .. }, .. })
    }

    /// Whether applying it twice is the same as applying it once.
    pub fn is_idempotent(&self) -> bool {
        let Self::Intake { intake, .. } = self else { return false };
        matches!(
            intake.unwrapped(),
            Intake::Deliver(_) | Intake::Receipt { .. } | Intake::Reject { .. } | Intake::RollCall { .. }
        ) || matches!(intake, Intake::Stream { .. } | Intake::Denials { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Applied {
    #[n(0)]
    Changed,
    /// It was so already.
    #[n(1)]
    Unchanged,
    #[n(2)]
    Delivered(#[n(0)] Delivered),
    /// The folders of a spool whose files may be taken.
    #[n(3)]
    Sources(#[n(0)] BTreeSet<String>),
}

/// A refused command changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[cbor(flat)]
pub enum Refusal {
    #[error("there is no table {0:?}")]
    #[n(0)]
    NoTable(#[n(0)] String),
    #[error("table {0:?} already exists, with another definition")]
    #[n(1)]
    TableExists(#[n(0)] String),
    #[error("{0:?} is a lookup table: it is loaded whole, not in windows")]
    #[n(2)]
    IsLookup(#[n(0)] String),
    #[error("{0:?} is not a lookup table: its files belong to windows")]
    #[n(3)]
    NotLookup(#[n(0)] String),
    #[error("this box already delivered a file {name:?} for window {window}, with other content")]
    #[n(4)]
    FileDiffers {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        window: Window,
        #[n(2)]
        name: String,
    },
    #[error("the object has moved or expired")]
    #[n(5)]
    ObjectMoved,
    #[error("{whom} does not feed table {table:?}")]
    #[n(6)]
    NotFeeding {
        #[n(0)]
        table: String,
        #[n(1)]
        whom: Whom,
    },
    #[error("{0}")]
    #[n(7)]
    Invalid(#[n(0)] String),
    #[error("it was stored too long ago and has been swept: store it again")]
    #[n(8)]
    Swept,
    #[error("an operator has withdrawn a file with these bytes")]
    #[n(9)]
    Withdrawn,
    #[error("{name:?} came through the spool before the table gained a column: put it into the spool again")]
    #[n(10)]
    NeedsSplit {
        #[n(0)]
        name: String,
    },
    #[error(
        "in window {window}, {}. For each, run `table withdraw` if it is wrong or its rows have come twice. If all their \
         rows count, add --keep-rows",
        list_doubts(files)
    )]
    #[n(11)]
    InDoubt {
        #[n(0)]
        window: Window,
        #[n(1)]
        files: Vec<(Source, Doubt)>,
    },
    #[error("the files that this receipt leaves out are not those that are listed")]
    #[n(20)]
    NeedsWholeReceipt,
    /// It can be applied once these manifests have been unsealed.
    #[error("the lists of some old files have yet to be fetched: try again")]
    #[n(21)]
    Sealed(#[n(0)] Vec<Position>),
    /// The box must read the file in this way, and deliver it again.
    #[error("these bytes have been read otherwise meanwhile: send them again")]
    #[n(12)]
    ReadBefore(#[n(0)] FirstReading),
}

fn list_doubts(files: &[(Source, Doubt)]) -> String {
    files.iter().map(|(source, doubt)| format!("{source} has delivered {doubt}")).join("; ")
}
