//! A box parses no SQL that has not been tried in a sandbox first. A short statement can overflow the stack, take
//! gigabytes or never end, and none of these can be caught in the process that meets it.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::{Engine, Outline, Query};
use xorcast_model::{meter, wire};

use crate::explain::Sketching;
use crate::{Error, Node, Result};

/// Two queries run at once, the leader plans each as coordinator and as worker, and a stage copies its part again.
const PLANS_IN_MEMORY: usize = 10;
/// The box holds it for as long as its request lasts.
const FINDING_BYTES_MAX: usize = 4 << 20;

/// Work on a user's text.
pub trait Trial: Serialize + DeserializeOwned + Send + 'static {
    const NAME: &str;
    type Finding: Serialize + DeserializeOwned + Send + 'static;

    fn run(self, engine: &dyn Engine) -> Result<Self::Finding>;
}

/// Where work can be stopped, and can die alone.
#[async_trait]
pub trait Sandbox: Send + Sync {
    /// What [`answer`] gives there. Work that passes a limit is `Invalid`. Dropping the future stops it.
    /// The kinds take turns, so that a flood of one, such as a read token's `explain`, holds up no other for long.
    async fn run(&self, kind: &'static str, request: Bytes) -> Result<Bytes>;

    /// What the box may have resident. The whole grid has one setting.
    fn box_memory_bytes(&self) -> usize;
}

/// Answers a request, if it is for one kind of trial.
pub type Kind = fn(&[u8], &dyn Engine) -> Option<Bytes>;

pub const KINDS: [Kind; 7] = [
    answer::<Planning>,
    answer::<Numbering>,
    answer::<Typing>,
    answer::<Outlining>,
    answer::<Proving>,
    answer::<Sketching>,
    answer::<TableStatement>,
];

pub fn answer<T: Trial>(request: &[u8], engine: &dyn Engine) -> Option<Bytes> {
    let (_, trial) = wire::decode_front::<String>(request).ok().filter(|(name, _)| name == T::NAME)?;
    let finding = wire::encode(&wire::decode::<T>(trial).ok()?.run(engine));
    let too_long = || Error::invalid(format!("the SQL's plan takes over {} MiB to spell out", FINDING_BYTES_MAX >> 20));
    Some(if finding.len() > FINDING_BYTES_MAX { wire::encode(&Err::<(), _>(too_long())) } else { finding })
}

impl Node {
    pub async fn try_out<T: Trial>(&self, trial: T) -> Result<T::Finding> {
        let Some(sandbox) = &self.sandbox else {
            let engine = self.engine.clone();
            return self.cpu.planning(move || trial.run(&*engine)).await;
        };
        wire::decode(&sandbox.run(T::NAME, wire::encode(&(T::NAME, trial))).await?).map_err(Error::unavailable)?
    }

    /// Refuses a query for whose plan the boxes have no room.
    pub(crate) async fn try_plan(&self, query: Query) -> Result<Planned> {
        let planned = self.try_out(Planning(query)).await?;
        match self.sandbox.as_ref().map(|it| it.box_memory_bytes() / PLANS_IN_MEMORY) {
            Some(bytes_max) if planned.peak_bytes > bytes_max => Err(Error::invalid(format!(
                "the SQL takes {} MiB to plan, and may take {}, a tenth of a box's memory: put long lists and constants \
                 in a lookup table, or raise memory_mib",
                planned.peak_bytes.div_ceil(1 << 20),
                bytes_max >> 20
            ))),
            _ => Ok(planned),
        }
    }
}

/// What every box of a job will do.
#[derive(Serialize, Deserialize)]
struct Planning(Query);

#[derive(Serialize, Deserialize)]
pub(crate) struct Planned {
    pub tables: Vec<String>,
    pub output_header: Bytes,
    pub result_columns: Vec<String>,
    pub key_origins: Vec<xorcast_model::engine::KeyOrigin>,
    peak_bytes: usize,
}

impl Trial for Planning {
    const NAME: &str = "planning";
    type Finding = Planned;

    fn run(self, engine: &dyn Engine) -> Result<Planned> {
        let (plan, peak_bytes) = meter::peak_of(|| engine.plan(&self.0).and_then(|it| it.next_step(&[]).map(|_| it)));
        Ok(plan.map(|it| Planned {
            tables: it.tables(),
            output_header: it.output_header(),
            result_columns: it.result_columns(),
            key_origins: it.key_origins(),
            peak_bytes,
        })?)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Outlining {
    pub query: Query,
    pub all_tables: Vec<String>,
}

impl Trial for Outlining {
    const NAME: &str = "outlining";
    /// With the memory that planning took.
    type Finding = (Outline, usize);

    fn run(self, engine: &dyn Engine) -> Result<Self::Finding> {
        let (outline, peak_bytes) = meter::peak_of(|| engine.outline(&self.query, &self.all_tables));
        Ok((outline?, peak_bytes))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Proving {
    pub query: Query,
    pub feeders: BTreeMap<String, xorcast_model::engine::Feeder>,
}

impl Trial for Proving {
    const NAME: &str = "proving";
    type Finding = Option<xorcast_model::engine::Unproved>;

    fn run(self, engine: &dyn Engine) -> Result<Self::Finding> {
        Ok(engine.prove_local(&self.query, &self.feeders)?)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Typing(pub Query);

impl Trial for Typing {
    const NAME: &str = "typing";
    type Finding = BTreeMap<String, String>;

    fn run(self, engine: &dyn Engine) -> Result<Self::Finding> {
        Ok(engine.parameter_types(&self.0)?)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Numbering(pub Query);

impl Trial for Numbering {
    const NAME: &str = "numbering";
    type Finding = BTreeSet<String>;

    fn run(self, engine: &dyn Engine) -> Result<BTreeSet<String>> {
        Ok(engine.numeric_parameters(&self.0)?)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum TableStatement {
    Create(String),
    Alter(String),
}

impl Trial for TableStatement {
    const NAME: &str = "table statement";
    /// The table's name.
    type Finding = String;

    fn run(self, engine: &dyn Engine) -> Result<String> {
        Ok(match self {
            Self::Create(statement) => engine.parse_table(&statement)?.name,
            Self::Alter(statement) => engine.altered_table(&statement)?,
        })
    }
}
