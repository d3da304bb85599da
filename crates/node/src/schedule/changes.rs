//! A schedule's feed of changes, by which a client keeps a copy of its results.

use std::time::Duration;

use minicbor::{Decode, Encode};
use tokio::time::{Instant, timeout_at};
use xorcast_catalog::{Change, Changes, Cursor, PAGE_ITEMS_MAX, Standing, State};
use xorcast_net::Service;

use super::no_schedule;
use super::watch::Watch;
use crate::services::CHANGES;
use crate::{Error, Node, Result, api};

#[derive(Encode, Decode)]
pub(super) struct Feed {
    #[n(0)]
    schedule: String,
    #[n(1)]
    after: Cursor,
}

impl Watch for Feed {
    const SERVICE: Service = CHANGES;
    type Found = ();
    type Memory = ();

    fn has_news(&self, state: &State, (): &mut ()) -> bool {
        state.has_changes(&self.schedule, self.after)
    }

    fn look(&self, _: &State) -> Option<()> {
        Some(())
    }
}

impl Node {
    /// A page of what follows the cursor. It is empty if nothing comes within the wait.
    pub async fn changes(&self, query: &api::ChangesQuery) -> Result<api::Changes> {
        let deadline = Instant::now() + Duration::from_millis(query.wait_ms);
        let cursor = query.cursor.as_deref().filter(|text| !text.is_empty()).map(str::parse).transpose();
        let feed =
            Feed { schedule: query.schedule.clone(), after: cursor.map_err(Error::invalid)?.unwrap_or_default() };
        let mut page = self.page_of(&feed).await?;
        if page.changes.is_empty() && query.wait_ms > 0 && timeout_at(deadline, self.watch_for(&feed)).await.is_ok() {
            page = self.page_of(&feed).await?;
        }
        Ok(api::Changes { changes: page.changes.into_iter().map(view).collect(), cursor: page.cursor.to_string() })
    }

    async fn page_of(&self, Feed { schedule, after }: &Feed) -> Result<Changes> {
        let page = self.catalog.changes(schedule.clone(), *after, PAGE_ITEMS_MAX, self.deadline()).await??;
        page.ok_or_else(|| no_schedule(schedule))
    }
}

fn view(
    Change { job_id, window, is_provisional, committed_unix_ms, standing, cursor, is_revision, is_of_confirmation }: Change,
) -> api::Change {
    let kind = match standing {
        None => api::ChangeKind::Committed,
        Some(Standing::Outdated) => api::ChangeKind::Outdated,
        Some(Standing::Void) => api::ChangeKind::Void,
        Some(Standing::Current) => api::ChangeKind::Current,
    };
    let provisional = is_provisional || kind == api::ChangeKind::Void;
    api::Change {
        kind,
        job_id,
        window: window.to_string(),
        provisional,
        committed_unix_ms,
        cursor: cursor.map(|it| it.to_string()),
        is_revision,
        of_confirmation: is_of_confirmation == Some(true),
    }
}
