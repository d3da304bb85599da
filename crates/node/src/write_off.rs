//! Gives up the files of a lost segment, so that their windows can be final without them.
//!
//! The keepers are asked first. A file that can still be read is never written off, whatever the operator believes.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use xorcast_catalog::{File, Intake, PAGE_ITEMS_MAX, Refusal, Whom, WindowSummary, input};
use xorcast_model::{NodeId, Object, SegmentId, Window};
use xorcast_vault::{margin, packs_of};

use crate::feeds::parse_window;
use crate::{Node, Result, api};

/// A request begins no further window after this, so that it is answered before its client gives up.
const WORKING_TIME: Duration = Duration::from_secs(5);
/// A box that has just come back is not heard by all others at once.
const NEWS_WAIT: Duration = Duration::from_secs(2);

impl Node {
    pub async fn write_off(&self, who: &str, request: api::WriteOff) -> Result<api::WrittenOff> {
        let (end, table) = (Instant::now() + WORKING_TIME, self.table(&request.table).await?);
        if table.is_lookup {
            return Err(Refusal::from(input::Refusal::IsLookup(table.name)).into());
        }
        let open = Window::containing(self.grid_unix_ms().await? / 1000, table.window_s);
        let [only, before] = [&request.window, &request.before].map(|it| it.as_deref().map(parse_window).transpose());
        let (only, mut answer) = (only?, api::WrittenOff::default());
        let mut before = only.map(|it| input::window_after(it, 1)).or(before?);
        let request = api::WriteOff { table: table.name, ..request };
        let (grid, heard_by) = (self.link.grid(), Instant::now() + NEWS_WAIT);
        while Instant::now() < heard_by && !grid.nodes().all(|node| self.link.is_up(node)) {
            tokio::time::sleep(NEWS_WAIT / 40).await;
        }
        while let Some(summary) = self.catalog.windows(request.table.clone(), before, 1, self.deadline()).await?.pop()
            && only.is_none_or(|it| it == summary.window)
        {
            self.write_off_window(who, &request, &summary, summary.window < open, &mut answer).await?;
            before = Some(summary.window);
            if only.is_none() && Instant::now() >= end {
                answer.continue_before = Some(summary.window.to_string());
                break;
            }
        }
        Ok(answer)
    }

    async fn write_off_window(
        &self,
        who: &str,
        request: &api::WriteOff,
        summary: &WindowSummary,
        is_closed: bool,
        answer: &mut api::WrittenOff,
    ) -> Result<()> {
        let (table, segment, window) = (&request.table, SegmentId(request.segment), summary.window);
        self.give_up_manifests(request, window, answer).await?;
        let (files, grid) = (self.files_on(table, window, segment).await?, self.link.grid());
        let up = BTreeSet::from_iter(grid.nodes().filter(|&node| self.link.is_up(node)));
        let packs = files.iter().flat_map(|file| &file.objects).flat_map(packs_of);
        let packs = Vec::from_iter(packs.filter(|(_, keeper)| up.contains(&keeper.node)));
        let audit = self.vault.audit(packs).await;
        let is_unreadable = |object: &Object, without_silent_boxes: bool| {
            let is_silent = |node: NodeId| !up.contains(&node) || audit.silent.contains(&node);
            let has_lost = |node| grid.segment_of(node).is_none() || audit.lost.contains(&(object.id, node));
            margin(object, |node| has_lost(node) || (without_silent_boxes && is_silent(node))) < 0
        };
        let mut lost = BTreeSet::new();
        for file in &files {
            let own = Vec::from_iter(file.objects.iter().filter(|it| is_unreadable(it, request.accept_loss)));
            if own.is_empty() {
                answer.files_out_of_reach += u64::from(file.objects.iter().any(|it| is_unreadable(it, true)));
            } else {
                (answer.files, answer.rows) = (answer.files + 1, answer.rows + file.rows);
                lost.extend(own.iter().map(|object| object.id));
            }
        }
        if lost.is_empty() {
            return Ok(());
        }
        // The files go last, so that a repeat of a request that was cut short finds the window again.
        for &node in &summary.missing_boxes {
            if is_closed && (grid.segment_of(node) == Some(segment) || files.iter().any(|file| file.node == node)) {
                self.give_up_receipts(who, table, node, window).await?;
            }
        }
        answer.windows.push(window.to_string());
        self.take_in(table, Intake::WriteOff { segment, windows: [window].into(), lost, by: self.stamp(who) }).await
    }

    /// Files cannot be read without the manifest that lists them.
    async fn give_up_manifests(
        &self,
        request: &api::WriteOff,
        window: Window,
        answer: &mut api::WrittenOff,
    ) -> Result<()> {
        let manifests = self.catalog.manifests_in(request.table.clone(), window, self.deadline()).await?;
        for manifest in manifests.into_iter().filter(|it| it.segment() == SegmentId(request.segment)) {
            let (object, grid) = (&manifest.stored.object, self.link.grid());
            let audit = self.vault.audit(packs_of(object)).await;
            let has_lost = |node| grid.segment_of(node).is_none() || audit.lost.contains(&(object.id, node));
            if margin(object, |node| has_lost(node) || (request.accept_loss && audit.silent.contains(&node))) < 0 {
                self.propose(input::Command::Sealing(input::Sealing::GiveUp(manifest.id)).into()).await?;
                answer.windows.push(window.to_string());
            }
        }
        Ok(())
    }

    async fn give_up_receipts(&self, who: &str, table: &str, node: NodeId, window: Window) -> Result<()> {
        let (before, by) = (input::window_after(window, 1), self.stamp(who));
        let lost = Intake::DeclareLost { whom: Whom::Box(node), window: Some(window), before, by };
        match self.ingester().take_in(table, lost).await {
            // It was only the route of an `@NAME`, which may still deliver through another box.
            Err(xorcast_ingest::Error::Refused(Refusal::Input(input::Refusal::NotFeeding { .. }))) => Ok(()),
            outcome => Ok(outcome.map(drop)?),
        }
    }

    async fn files_on(&self, table: &str, window: Window, segment: SegmentId) -> Result<Vec<File>> {
        let (mut files, mut after) = (Vec::new(), None);
        loop {
            let page = self.catalog.files(table.to_owned(), window, after, PAGE_ITEMS_MAX, self.deadline()).await?;
            let Some(last) = page.last() else { return Ok(files) };
            after = Some((last.node, last.name.clone()));
            files.extend(page.into_iter().filter(|file| file.segment == segment));
        }
    }
}
