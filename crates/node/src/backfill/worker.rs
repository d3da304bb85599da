//! Runs the jobs of one batch, on the box that the leader asks.

use futures::{StreamExt, stream};
use minicbor::{Decode, Encode};
use xorcast_archive::Writer;
use xorcast_catalog::{PinnedInput, Volume};
use xorcast_model::engine::STAGE_SEMANTICS;
use xorcast_model::{Blob, Window, cbor, motion};

use crate::services::RUN_BATCH;
use crate::{Error, Node, Result};

/// Some fetch while others compute.
const JOBS_AT_ONCE_MAX: usize = 8;

#[derive(Encode, Decode)]
pub(super) struct Order {
    /// Another might give other bytes than the jobs will say.
    #[n(0)]
    pub engine: (u32, String),
    #[n(1)]
    pub schedule: String,
    #[n(2)]
    pub key: Option<String>,
    /// Each with its window and revision.
    #[n(3)]
    pub jobs: Vec<(Window, u32, PinnedInput)>,
}

#[derive(Encode, Decode)]
pub(super) struct Done {
    #[n(0)]
    pub volume: Option<Volume>,
    /// The bytes and the conflicting rows of each job that did not fail, until the volume was full.
    #[n(1)]
    pub outputs: Vec<Option<(u64, u64)>>,
}

pub(super) type Outcome = std::result::Result<Done, String>;

pub(super) fn serve(node: &Node) {
    let server = node.in_background();
    node.link.serve(RUN_BATCH, move |_, request| {
        let node = server.clone();
        async move {
            let done = async { node.run_order(cbor::decode_compressed(&request).map_err(Error::unavailable)?).await };
            cbor::encode::<Outcome>(&done.await.map_err(|error| error.message))
        }
    });
}

impl Node {
    pub(super) fn engine_version(&self) -> (u32, String) {
        (STAGE_SEMANTICS, self.engine.version())
    }

    async fn run_order(&self, Order { engine, schedule, key, jobs }: Order) -> Result<Done> {
        if engine != self.engine_version() {
            return Err(Error::unavailable("it runs another release"));
        }
        let _room = motion::bounded(self.room_for_volume(self.volume_weight_max())).await?;
        let first = jobs.first().map(|(.., input)| input.query.clone()).unwrap_or_default();
        let shared = &self.plan_for_here(first).await.ok();
        let run = |(window, revision, input): (Window, u32, PinnedInput)| async move {
            let output = async {
                let plan = match shared.clone().filter(|plan| plan.also_answers(&input.query)) {
                    Some(plan) => plan,
                    None => self.plan_for_here(input.query.clone()).await?,
                };
                let (pieces, conflicting_rows) = self.run_here(&input, plan).await?;
                Result::Ok((
                    pieces.iter().map(Blob::read_all).collect::<std::io::Result<Vec<_>>>()?.concat(),
                    conflicting_rows,
                ))
            };
            (
                (window, revision),
                output.await.inspect_err(|error| tracing::debug!(%window, %error, "left to a job")).ok(),
            )
        };
        let mut runs = stream::iter(Vec::from_iter(jobs.into_iter().map(run))).buffered(JOBS_AT_ONCE_MAX);
        let (mut writer, mut members, mut outputs) =
            (Writer::new(key, self.volume_weight_max()), Vec::new(), Vec::new());
        while let Some((member, output)) = runs.next().await {
            let figures = output.as_ref().map(|(bytes, conflicting_rows)| (bytes.len() as u64, *conflicting_rows));
            if let Some((bytes, _)) = output {
                let has_fitted;
                (has_fitted, writer) = self.cpu.planning(move || (writer.push(member.0, bytes), writer)).await;
                if !has_fitted {
                    break;
                }
                members.push(member);
            }
            outputs.push(figures);
        }
        drop(runs);
        let volume = if members.is_empty() { None } else { Some(self.store_volume(schedule, writer, members).await?) };
        Ok(Done { volume, outputs })
    }
}
