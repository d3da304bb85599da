//! Whoever uses the results.

use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::sleep;
use xorcast_model::Window;
use xorcast_node::{ErrorKind, Node, api};

use super::Service;
use super::oracle::{Check, Pinned};
use super::plot::SCHEDULE;
use crate::Promise;

const PATIENCE: Duration = Duration::from_secs(5);

impl Service<'_> {
    pub(super) async fn read_for_ever(&self) {
        loop {
            sleep(Duration::from_secs(1)).await;
            self.read_new_outputs().await;
            let (window, provisional) = (self.world.pick(&self.plot.windows), self.world.chance(0.5));
            self.judge(self.result(window, provisional).await.map(drop));
        }
    }

    /// Whether all could be read.
    pub(super) async fn read_new_outputs(&self) -> bool {
        let is_new = |it: &&Pinned| it.job.output().is_some() && it.input.is_some() && !it.was_read;
        let ids: Vec<_> = self.oracle.borrow().jobs.values().filter(is_new).map(|it| it.job.id.clone()).collect();
        let mut has_read_all = true;
        for id in ids {
            has_read_all &= self.read_output(&id).await;
        }
        has_read_all
    }

    pub(super) async fn read_output(&self, id: &str) -> bool {
        let read = async |node: &Node| node.output(id, 0).await.ok()?.pieces.try_collect::<Vec<_>>().await.ok();
        let Some(pieces) = self.world.ask(self.world.box_for_attempt(2), PATIENCE, read).await.flatten() else {
            return false;
        };
        let oracle = &mut *self.oracle.borrow_mut();
        let pinned = oracle.jobs.get_mut(id).expect("it was seen to be pinned");
        self.world.history.count("outputs compared with the reference");
        if Some(pieces.concat()) != pinned.reference {
            self.world.history.broke(Promise::RightBytes, format!("job {id} differs from the reference run"));
        }
        pinned.was_read = true;
        true
    }

    /// A window that has had a final result keeps one, unless rows of it were taken back.
    pub(super) async fn result(&self, window: Window, provisional: bool) -> Check<Option<api::Job>> {
        let is_final_result = |it: &Pinned| {
            let is_result = it.job.schedule.as_deref() == Some(SCHEDULE)
                && it.job.output().is_some()
                && it.job.windows.contains(&window);
            is_result && it.input.is_some() && !it.job.is_provisional()
        };
        let is_owed = || {
            self.oracle.borrow().jobs.values().any(is_final_result)
                && (provisional || !self.record.borrow().may_have_taken_back(window))
        };
        let (was_owed, ask) = (is_owed(), async |node: &Node| node.result(SCHEDULE, Some(window), provisional).await);
        match self.world.ask(self.world.any_box(), PATIENCE, ask).await {
            Some(Ok(result)) if result.job.provisional && !provisional => {
                Err((Promise::Final, format!("{} is provisional, and was served as final", result.job.job_id)))
            }
            Some(Ok(result)) => Ok(Some(result.job)),
            Some(Err(error)) if error.kind == ErrorKind::NotNow && was_owed && is_owed() => {
                Err((Promise::Durable, format!("window {window} has had a final result, but: {error}")))
            }
            _ => Ok(None),
        }
    }
}
