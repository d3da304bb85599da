//! A box parses no SQL that has not been tried in a sandbox first. A short statement can overflow the stack, take
//! gigabytes or never end, and none of these can be caught in the process that meets it.

use std::collections::BTreeSet;

use async_trait::async_trait;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::{Engine, Outline, Query};
use xorcast_model::wire;

use crate::explain::Sketching;
use crate::{Error, Node, Result};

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
}

/// Answers a request, if it is for one kind of trial.
pub type Kind = fn(&[u8], &dyn Engine) -> Option<Bytes>;

pub const KINDS: [Kind; 5] =
    [answer::<Planning>, answer::<Typing>, answer::<Outlining>, answer::<Sketching>, answer::<TableStatement>];

pub fn answer<T: Trial>(request: &[u8], engine: &dyn Engine) -> Option<Bytes> {
    let (_, trial) = wire::decode_front::<String>(request).ok().filter(|(name, _)| name == T::NAME)?;
    Some(wire::encode(&wire::decode::<T>(trial).ok()?.run(engine)))
}

impl Node {
    pub async fn try_out<T: Trial>(&self, trial: T) -> Result<T::Finding> {
        let Some(sandbox) = &self.sandbox else {
            let engine = self.engine.clone();
            return self.cpu.planning(move || trial.run(&*engine)).await;
        };
        wire::decode(&sandbox.run(T::NAME, wire::encode(&(T::NAME, trial))).await?).map_err(Error::unavailable)?
    }
}

/// What every box of a job will do.
#[derive(Serialize, Deserialize)]
pub(crate) struct Planning(pub Query);

impl Trial for Planning {
    const NAME: &str = "planning";
    type Finding = ();

    fn run(self, engine: &dyn Engine) -> Result<()> {
        Ok(engine.plan(&self.0)?.next_step(&[]).map(drop)?)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Outlining {
    pub query: Query,
    pub all_tables: Vec<String>,
}

impl Trial for Outlining {
    const NAME: &str = "outlining";
    type Finding = Outline;

    fn run(self, engine: &dyn Engine) -> Result<Outline> {
        Ok(engine.outline(&self.query, &self.all_tables)?)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Typing(pub Query);

impl Trial for Typing {
    const NAME: &str = "typing";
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
