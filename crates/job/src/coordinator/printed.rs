//! Puts together an output that the last stage's tasks have [printed](crate::printing).

use std::sync::Arc;

use bytes::Bytes;
use xorcast_model::OutputPart;
use xorcast_model::engine::{Plan, Source, StageInfo};

use super::{Phase, Run};
use crate::printing::{in_order, print};
use crate::protocol::{Failure, Outcome, StoredParts};
use crate::results::Results;
use crate::worker::CancelOnDrop;

impl Run<'_> {
    /// The results of the other tasks are the stage's dataset. They are printed here, and cut where a printed key falls between.
    pub(super) async fn join_printed(
        &mut self,
        plan: Arc<dyn Plan>,
        info: StageInfo,
        mut printed: Vec<StoredParts>,
    ) -> Outcome<Vec<OutputPart>> {
        self.timeline.enter(Phase::Output);
        self.timeline.count("tasks_printed", printed.len() as u64);
        let chunks = self.collect(&Source::Stage(info.id)).await?;
        let mut keys = Vec::from_iter(printed.iter().flat_map(|it| &it.frames).map(|frame| frame.key.clone()));
        keys.sort_unstable();
        let (resources, scratch, guard) =
            (self.env.resources.clone(), self.scratch.clone(), CancelOnDrop(Arc::default()));
        let cancelled = guard.0.clone();
        let work = move || {
            let printer =
                plan.printer(&info, &resources)?.ok_or_else(|| Failure::of_box("the stage prints nothing"))?;
            let rank = |key: &[u8]| keys.partition_point(|printed| printed[..] < *key);
            // No row's key is empty, so the header sorts first.
            let mut own = Results::new(scratch.clone());
            own.push_printed(&Bytes::new(), &plan.output_header())?;
            own.append(print(&*printer, chunks, |one, next| rank(one) != rank(next), scratch, &cancelled)?);
            Ok::<_, Failure>(own)
        };
        let own = self.env.cpu.heavy(work).await?;
        self.until_resumed().await;
        printed.push(own.store_parts(self.env, crate::passing::output_purpose(self.job.key)).await?);
        Ok(in_order(&printed))
    }
}
