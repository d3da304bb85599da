//! A witness gives a leader the cautions and jobs that a forced recovery may have given up. Queries are left out: the log
//! forgets those by itself, and nothing must bring them back.

use std::collections::BTreeSet;

use xorcast_log::{Context, LeaderId, NoAnswer, Witnessed, old_job_ids};
use xorcast_model::cbor;
use xorcast_net::Class;

use crate::message::Request;
use crate::{Holding, Rules, held_cautions, held_results, is_query_id};

const RESULTS_PER_CALL_MAX: usize = 256;
const BATCHES_PER_CALL: usize = 8;

/// How far it has come with one leader, so that it goes on from there after a break.
#[derive(Default)]
pub struct HandIn {
    leader: Option<LeaderId>,
    /// The name of the last caution that the leader has taken, once it has been told of the witnessed entry.
    cautions_after: Option<String>,
    /// The name of the last result that the leader has taken.
    after: String,
    has_given_results: bool,
    has_given_ids: bool,
    /// The files of old IDs that the leader has taken.
    given_files: BTreeSet<String>,
}

impl HandIn {
    pub async fn resume(
        &mut self,
        context: &Context,
        leader: LeaderId,
        witnessed: Option<Witnessed>,
        job_ids: &[String],
    ) -> Result<(), NoAnswer> {
        if self.leader != Some(leader) {
            *self = Self { leader: Some(leader), ..Self::default() };
        }
        // The IDs go even if the disk fails, so that none is used twice.
        let results = match self.give_cautions(context, leader, witnessed).await {
            cautions @ (Ok(()) | Err(NoAnswer::Disk)) => self.give_results(context, leader).await.and(cautions),
            failure => failure,
        };
        if !matches!(results, Ok(()) | Err(NoAnswer::Disk)) {
            return results;
        }
        if !self.has_given_ids {
            give_ids(context, leader, job_ids).await?;
            self.has_given_ids = true;
        }
        for file in &old_job_ids::files(&*context.disk).await? - &self.given_files {
            match old_job_ids::read(&*context.disk, &file).await {
                Ok(ids) => give_ids(context, leader, &ids).await?,
                Err(error) => tracing::warn!(file, %error, "cannot hand in these IDs"),
            }
            self.given_files.insert(file);
        }
        results
    }

    /// They go first, so that results are compared with the files that count.
    async fn give_cautions(
        &mut self,
        context: &Context,
        leader: LeaderId,
        witnessed: Option<Witnessed>,
    ) -> Result<(), NoAnswer> {
        let (first, witnessed) = witnessed.map(|it| (it.first, it.last)).unzip();
        let recall = async |cautions| {
            context.call::<()>(leader.node_id, Class::Control, &Request::Recall { witnessed, cautions, first }).await
        };
        if self.cautions_after.is_none() {
            recall(Vec::new()).await?;
        }
        let after = self.cautions_after.get_or_insert_default();
        let mut names = held_cautions::names(&*context.disk).await?;
        names.retain(|name| *name > *after);
        let (mut cautions, mut bytes) = (Vec::new(), 0);
        while let Some(name) = names.pop_first() {
            match held_cautions::read(&*context.disk, &name).await {
                Ok(held) => {
                    bytes += cbor::encode(&held).len();
                    cautions.extend(held);
                }
                Err(error) => tracing::warn!(name, %error, "cannot hand in this caution"),
            }
            if bytes >= BATCHES_PER_CALL * context.pace.batch_bytes || names.is_empty() {
                recall(std::mem::take(&mut cautions)).await?;
                (*after, bytes) = (name, 0);
            }
        }
        Ok(())
    }

    async fn give_results(&mut self, context: &Context, leader: LeaderId) -> Result<(), NoAnswer> {
        if self.has_given_results {
            return Ok(());
        }
        let mut names = held_results::names(&*context.disk).await?;
        names.retain(|name| *name > self.after);
        let (mut committed, mut bytes) = (Vec::new(), 0);
        while let Some(name) = names.pop_first() {
            match held_results::read(&*context.disk, &name).await {
                Ok(Some(Holding::Output(job))) if is_query_id(&job.id) => {}
                Ok(holding) => {
                    bytes += cbor::encode(&holding).len();
                    committed.extend(holding);
                }
                Err(error) => tracing::warn!(name, %error, "cannot hand in this result"),
            }
            let is_full =
                committed.len() >= RESULTS_PER_CALL_MAX || bytes >= BATCHES_PER_CALL * context.pace.batch_bytes;
            if is_full || names.is_empty() {
                let rules = Rules::of(context.cluster_version());
                restore(context, leader, Request::to_restore(std::mem::take(&mut committed), rules)).await?;
                (self.after, bytes) = (name, 0);
            }
        }
        self.has_given_results = true;
        Ok(())
    }
}

async fn give_ids(context: &Context, leader: LeaderId, ids: &[String]) -> Result<(), NoAnswer> {
    let started = Vec::from_iter(ids.iter().filter(|id| !is_query_id(id)).cloned());
    if started.is_empty() {
        Ok(())
    } else {
        restore(context, leader, Request::Restore { committed: Vec::new(), started }).await
    }
}

/// It may queue behind a call from every other box. The link gives up if the leader goes.
async fn restore(context: &Context, leader: LeaderId, request: Request) -> Result<(), NoAnswer> {
    context.call(leader.node_id, Class::Control, &request).await
}
