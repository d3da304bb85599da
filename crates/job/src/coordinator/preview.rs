//! A job whose output is handed to the caller, and not kept.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use xorcast_model::JobError;
use xorcast_net::Class;

use super::{FETCHES_AT_ONCE, Run};
use crate::protocol::{Failure, Outcome};
use crate::worker::Shared;
use crate::{Env, JobSpec};

pub(super) struct Preview {
    bytes_max: u64,
    /// Of an output that the coordinator has written itself.
    pub frames: Vec<Bytes>,
}

impl Preview {
    pub fn check_size(&self, bytes: u64) -> Outcome<()> {
        let too_large = || JobError::Query(format!("the output is over the limit of {} MiB", self.bytes_max >> 20));
        if bytes > self.bytes_max { Err(Failure::Job(too_large())) } else { Ok(()) }
    }
}

pub struct Previewed {
    /// The output, by zstd.
    pub frames: Vec<Bytes>,
    pub conflicting_rows: u64,
}

pub async fn preview(worker: &Arc<Shared>, env: &Env, job: JobSpec, bytes_max: u64) -> Outcome<Previewed> {
    let mut run = Run::new(worker, env, job, false);
    run.preview = Some(Preview { bytes_max, frames: Vec::new() });
    let parts = run.all_steps().await?;
    let preview = run.preview.take().expect("it was just set");
    preview.check_size(parts.iter().map(|part| part.bytes).sum())?;
    let fetches = Vec::from_iter(parts.iter().map(|part| env.vault.fetch_all(Class::Output, &part.object)));
    let frames = [preview.frames, stream::iter(fetches).buffered(FETCHES_AT_ONCE).try_concat().await?].concat();
    Ok(Previewed { frames, conflicting_rows: run.steps.conflicts.total() })
}
