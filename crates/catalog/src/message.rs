//! What catalogs say to each other. Each reply is a `Result<_, NoAnswer>` of the type that its request names.

use std::collections::BTreeSet;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_log::{LogId, Message, foreign};
use xorcast_model::{Digest, cbor};
use xorcast_net::Service;

use crate::Holding;
use crate::held_cautions::HeldCaution;
use crate::reads::Read;
use crate::{Position, Refusal, Rule, Rules};

#[derive(Encode, Decode)]
#[cbor(flat)]
pub enum Request {
    /// `(Reply, LeaderId)`: the answer, and who gave it.
    #[n(0)]
    Read(#[n(0)] Read),
    /// `Option<Job>`, once the job has ended, or after a while.
    #[n(1)]
    WaitForJob(#[n(0)] String),
    /// `Option<BTreeSet<String>>`: the names of the results that the receiver holds, unless they have this digest.
    #[n(2)]
    ListResults {
        #[n(0)]
        unless: Digest,
    },
    /// `()`. The log had these jobs by `entry`.
    #[n(3)]
    HoldResults {
        #[cbor(n(0), with = "foreign")]
        entry: LogId,
        #[n(1)]
        keep: Vec<Holding>,
        #[n(2)]
        discard: BTreeSet<String>,
    },
    /// `()`, once the receiver has it on its disk.
    #[n(4)]
    HoldCaution(#[n(0)] HeldCaution),
    /// `()`. What the sender has of a history that a forced recovery gave up.
    #[n(5)]
    Restore {
        #[n(0)]
        committed: Vec<Holding>,
        #[n(1)]
        started: Vec<String>,
    },
    /// `()`. The last entry that the sender has witnessed, and cautions that it holds, with their keys. A forced recovery
    /// may have given them up.
    #[n(6)]
    Recall {
        #[cbor(n(0), with = "foreign")]
        witnessed: Option<LogId>,
        #[n(1)]
        cautions: Vec<(Digest, HeldCaution)>,
        /// See [`xorcast_log::Witnessed`]. 0.6.0 does not say.
        #[cbor(n(2), with = "foreign")]
        first: Option<LogId>,
    },
    /// `Digest`, of the names of the results that the receiver holds. From version 3 on.
    #[n(7)]
    DigestOfResults,
    /// `Result<(), String>`, once the voters have these manifests' files back.
    #[n(20)]
    Unseal(#[n(0)] Vec<Position>),
    /// [`Self::HoldResults`] with `keep` compressed, since a volume's jobs each have their SQL. From version 4 on.
    #[n(21)]
    HoldCompressed {
        #[cbor(n(0), with = "foreign")]
        entry: LogId,
        #[n(1)]
        keep: foreign::Coded<Bytes>,
    },
    /// Likewise for the `committed` of [`Self::Restore`].
    #[n(22)]
    RestoreCompressed(#[n(0)] foreign::Coded<Bytes>),
}

impl Request {
    pub fn to_hold(entry: LogId, compressed: Bytes, rules: Rules) -> Self {
        if rules.has(Rule::CompressedHoldings) {
            return Self::HoldCompressed { entry, keep: foreign::Coded(compressed) };
        }
        let keep = cbor::decode_compressed(&compressed).expect("this box has compressed them");
        Self::HoldResults { entry, keep, discard: BTreeSet::new() }
    }

    pub fn to_restore(committed: Vec<Holding>, rules: Rules) -> Self {
        match rules.has(Rule::CompressedHoldings) {
            true => Self::RestoreCompressed(foreign::Coded(cbor::encode_compressed(&committed))),
            false => Self::Restore { committed, started: Vec::new() },
        }
    }
}

/// A read's answer, compressed. It may need manifests that are too many, or out of reach.
pub type Reply = Result<Result<foreign::Coded<Bytes>, Refusal>, String>;

impl Message for Request {
    const SERVICE: Service = Service(17);
}
