//! This box's time as leader, in the catalog's types.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use tokio::sync::mpsc;
use xorcast_model::cbor;

use crate::machine::{Machine, Verdict};
use xorcast_model::Cpu;

use crate::manifests::{Manifests, needed_for};
use crate::{Applied, Command, Interest, Owner, RecoveryChange, Result, State, is_query_id};

/// Given by [`crate::Catalog::lead`]. It is of no use once lost, even if the box leads again.
#[derive(Clone)]
pub struct Leadership {
    pub(crate) log: xorcast_log::Leadership,
    /// For `holders`, which finds later what does not fit in here.
    pub(crate) changed_results: mpsc::Sender<Owner>,
    pub interest: Arc<Interest>,
    pub manifests: Arc<Manifests>,
    /// Where it studies. Work without a rank is background work.
    pub(crate) cpu: Cpu,
}

impl Deref for Leadership {
    type Target = xorcast_log::Leadership;

    fn deref(&self) -> &Self::Target {
        &self.log
    }
}

impl DerefMut for Leadership {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.log
    }
}

impl Leadership {
    /// The same, with the rank of these threads.
    pub fn on(&self, cpu: Cpu) -> Self {
        Self { cpu, ..self.clone() }
    }

    /// For what a client has asked, and may take long.
    pub fn for_queries(&self) -> Self {
        self.on(self.cpu.for_queries())
    }

    /// Everything committed so far, unless another box has taken over unnoticed. The log waits for `read`.
    pub fn state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        self.log.state(|Machine(state, _)| read(state))
    }

    /// The same on a copy and on another thread, for a read that grows with files, windows or results. One that
    /// looks at files needs [`Self::study_files`].
    pub async fn study<T: Send + 'static>(&self, read: impl FnOnce(&State) -> T + Send + 'static) -> T {
        let mut state = self.state(State::clone);
        self.cpu.planning(move || state.study(read)).await
    }

    /// Never forwarded, so a leader that has been replaced commits nothing.
    pub async fn propose(&self, command: Command) -> Result<Applied> {
        // Beforehand, since whoever runs a job is stopped as soon as it has ended.
        if let Command::Commit { job, .. } = &command {
            _ = self.changed_results.try_send(Owner::Output { job: job.clone() });
        }
        let applied = loop {
            let verdict: Verdict = cbor::decode(&self.log.propose(cbor::encode(&command)).await?)?;
            match needed_for(&verdict) {
                Some(ids) => self.unseal(ids).await?,
                None => break verdict?,
            }
        };
        match (command, &applied) {
            (Command::ReplaceObject { owner: owner @ (Owner::Output { .. } | Owner::Volume { .. }), .. }, _) => {
                _ = self.changed_results.try_send(owner);
            }
            (_, &Applied::Volume(id)) => _ = self.changed_results.try_send(Owner::Volume { id }),
            _ => {}
        }
        Ok(applied)
    }

    pub(crate) async fn record(&self, change: RecoveryChange) -> Result<Applied> {
        let command = hand_in(&self.log, change);
        loop {
            let verdict: Verdict = cbor::decode(&self.log.record(command.clone()).await?)?;
            match needed_for(&verdict) {
                Some(ids) => self.unseal_or_give_up(ids).await?,
                None => return Ok(verdict?),
            }
        }
    }

    /// Has every box note a running job's ID. It must end before the job's commit.
    pub async fn have_witnessed(&self, job: &str) -> Result<()> {
        // No recovery brings a query back, and its ID would push out that of a job.
        self.have_all_witnessed(Vec::from_iter((!is_query_id(job)).then(|| job.to_owned()))).await
    }

    pub async fn have_all_witnessed(&self, jobs: Vec<String>) -> Result<()> {
        Ok(self.log.have_witnessed(jobs).await?)
    }
}

pub(crate) fn hand_in(log: &xorcast_log::Leadership, change: RecoveryChange) -> bytes::Bytes {
    cbor::encode(&change.handed_in(log.epoch(), crate::Rules::of(log.cluster_version())))
}
