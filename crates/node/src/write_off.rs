//! Gives up the files of a lost segment, so that their windows can be final without them.
//!
//! A file that some box can still read is never written off, whatever the operator believes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::Instant;
use xorcast_catalog::{Asker, Command, File, Intake, Leadership, Position, Refusal, Rule, Whom, input};
use xorcast_model::{Grid, NodeId, Object, ObjectId, SegmentId, Window, wire};
use xorcast_net::{CallError, Class};
use xorcast_vault::Unread;

use crate::feeds::parse_window;
use crate::services::WRITE_OFF;
use crate::upkeep::{Rescue, rescue_or_give_up};
use crate::{Error, ErrorKind, Node, Result, api};

/// A request begins no further window after this, so that it is answered before its client gives up.
const WORKING_TIME: Duration = Duration::from_secs(5);
/// A box that has just come back is not heard by all others at once.
const NEWS_WAIT: Duration = Duration::from_secs(2);

struct Answered {
    request: Bytes,
    answer: Bytes,
    at: Instant,
}

/// Who asks, and when their client was last known to wait.
#[derive(Clone, Copy)]
struct Operator<'a> {
    name: &'a str,
    asked_at: Position,
}

impl Operator<'_> {
    /// A leader that has been cut off has the worst view of all, and cannot commit this.
    async fn propose(self, lead: &Leadership, step: Command) -> Result<()> {
        let step = step.asked_at(self.asked_at, lead.state(|state| state.rules())).unwrap_or(step);
        Ok(lead.propose(step).await.map(drop)?)
    }

    /// No copy of the request passes this again, whatever it finds lost by then.
    async fn begin(self, lead: &Leadership, table: &str, segment: SegmentId) -> Result<Self> {
        if !lead.state(|state| state.rules().has(Rule::OrderedRequests)) {
            return Ok(self);
        }
        self.propose(lead, Command::begin_write_off(table.into(), segment)).await?;
        Ok(Self { asked_at: lead.state(|state| state.write_off_began_at(table, segment)), ..self })
    }
}

/// A client asks through several boxes at once. Each must get the counts of what was done, and not those of a repeat.
pub(crate) fn serve(node: &Node) {
    let (own, last) = (node.clone(), Arc::new(Mutex::new(None::<Answered>)));
    node.link.serve(WRITE_OFF, move |_, request| {
        let (node, last, asked_at) = (own.clone(), last.clone(), Instant::now());
        async move {
            let Ok(((who, order), rest)) = wire::decode_front::<(String, _)>(&request) else { return Bytes::new() };
            // A box of 0.8.0 sends none.
            let position = wire::decode(rest).ok().flatten().unwrap_or(Position::MAX);
            let request = request.slice(..request.len() - rest.len());
            let (worker, mut last) = (node.clone(), last.lock_owned().await);
            if let Some(same) = last.as_ref().filter(|it| it.request == request && it.at > asked_at) {
                return same.answer.clone();
            }
            let work = async move {
                let who = Operator { name: &who, asked_at: position };
                let answer = wire::encode(&worker.write_off_as_leader(who, order).await);
                *last = Some(Answered { request, answer: answer.clone(), at: Instant::now() });
                Ok(answer)
            };
            node.to_the_end(work).await.unwrap_or_default()
        }
    });
}

impl Node {
    pub async fn write_off(&self, who: &str, request: api::WriteOff) -> Result<api::WrittenOff> {
        // This waits out an election, or says who is away.
        self.catalog.position(self.deadline()).await?;
        let leader = self.catalog.leader().borrow().unwrap_or(self.link.id());
        let request = wire::encode(&(who, request, Asker::current().map(Asker::position)));
        let answer = self.link.call(leader, WRITE_OFF, Class::Control, request).await;
        let answer = answer.map_err(|error| match error {
            // Its boxes cannot be asked to read a file, so nothing would show that one is lost.
            CallError::NotServed if !self.catalog.rules().has(Rule::WholeWithdrawals) => Error::new(
                ErrorKind::NotNow,
                "nothing was written off, since the leader runs 0.6.0. Upgrade the boxes that are up. You need not finalize",
            ),
            _ => Error::unavailable(format!("the leader did not answer: {error}")),
        })?;
        wire::decode(&answer).map_err(Error::unavailable)?
    }

    async fn write_off_as_leader(&self, who: Operator<'_>, request: api::WriteOff) -> Result<api::WrittenOff> {
        let lead = self.catalog.leading().ok_or_else(|| Error::unavailable("the leader has changed"))?;
        let (end, table) = (Instant::now() + WORKING_TIME, self.table(&request.table).await?);
        if table.is_lookup {
            return Err(Refusal::from(input::Refusal::IsLookup(table.name)).into());
        }
        let open = Window::containing(self.grid_unix_ms().await? / 1000, table.window_s);
        let [only, before] = [&request.window, &request.before].map(|it| it.as_deref().map(parse_window).transpose());
        let (only, mut answer) = (only?, api::WrittenOff::default());
        let mut before = only.map(|it| input::window_after(it, 1)).or(before?);
        let request = api::WriteOff { table: table.name, ..request };
        let who = who.begin(&lead, &request.table, SegmentId(request.segment)).await?;
        let (grid, heard_by) = (self.link.grid(), Instant::now() + NEWS_WAIT);
        while Instant::now() < heard_by && !grid.nodes().all(|node| self.link.is_up(node)) {
            tokio::time::sleep(NEWS_WAIT / 40).await;
        }
        if before.is_none() {
            answer.results = self.write_off_results(&lead, who, &request).await?;
        }
        while let Some(summary) = self.catalog.windows(request.table.clone(), before, 1, self.deadline()).await?.pop()
            && only.is_none_or(|it| it == summary.window)
        {
            self.write_off_window(&lead, who, &request, summary.window, summary.window < open, &mut answer).await?;
            before = Some(summary.window);
            if only.is_none() && Instant::now() >= end {
                answer.continue_before = Some(summary.window.to_string());
                break;
            }
        }
        answer.windows.sort_by(|a, b| b.cmp(a));
        answer.windows.dedup();
        Ok(answer)
    }

    async fn write_off_window(
        &self,
        lead: &Leadership,
        who: Operator<'_>,
        request: &api::WriteOff,
        window: Window,
        is_closed: bool,
        answer: &mut api::WrittenOff,
    ) -> Result<()> {
        let (table, segment) = (&request.table, SegmentId(request.segment));
        let (manifests, mut has_all_lists) = (lead.state(|state| state.input().manifests_in(table, window)), true);
        // A segment that has left the grid, or was one of a former grid, has its files on others.
        let grid = self.link.grid();
        let is_other = |it: &SegmentId| *it != segment && grid.nodes_on(*it).next().is_some();
        // Other segments' manifests may be out of reach too.
        let mut others = BTreeSet::from_iter(manifests.iter().flat_map(|it| it.segments.clone()).filter(is_other));
        for manifest in Vec::from_iter(manifests.iter().filter(|it| !it.segments.iter().all(is_other))) {
            let is_meant = manifest.segments.contains(&segment) || kept_on(&grid, segment, &manifest.stored.object) > 0;
            match rescue_or_give_up(self, lead, manifest, request.accept_loss && is_meant, who.name).await? {
                Rescue::Readable => {}
                Rescue::OutOfReach if !is_meant => others.extend(&manifest.segments),
                Rescue::OutOfReach => {
                    answer.files_out_of_reach +=
                        manifest.totals().filter(|it| it.0 == window).map(|it| it.1.files).sum::<u64>();
                    has_all_lists = false;
                }
                Rescue::GivenUp => {
                    for (window, totals) in manifest.totals() {
                        (answer.files, answer.rows) = (answer.files + totals.files, answer.rows + totals.rows);
                        answer.windows.push(window.to_string());
                    }
                }
            }
        }
        if !has_all_lists {
            return Ok(());
        }
        let mut files = files_of(lead, table.clone(), window, others).await?;
        let has_moved_here = |it: &Object| {
            let here = kept_on(&grid, segment, it);
            let elsewhere = it.placement.keepers.len() - here;
            here >= elsewhere || elsewhere < it.placement.k.into()
        };
        files.retain(|file| file.segment == segment || file.objects.iter().any(has_moved_here));
        let unread = self.vault.unreadable(files.iter().flat_map(|file| &file.objects).collect()).await?;
        let lost = given_up(&unread, request);
        let mut origins = BTreeSet::new();
        for file in &files {
            if file.objects.iter().any(|it| lost.contains(&it.id)) {
                origins.insert(file.segment);
                (answer.files, answer.rows) = (answer.files + 1, answer.rows + file.rows);
            } else {
                answer.files_out_of_reach += u64::from(file.objects.iter().any(|it| unread.contains_key(&it.id)));
            }
        }
        if lost.is_empty() {
            return Ok(());
        }
        let summary = lead.state(|state| state.windows(table, Some(input::window_after(window, 1)), 1).pop());
        // The files go last, so that a repeat of a request that was cut short finds the window again.
        for node in summary.filter(|it| it.window == window && is_closed).map(|it| it.missing_boxes).unwrap_or_default()
        {
            if grid.segment_of(node) == Some(segment) || files.iter().any(|it| (it.node, it.segment) == (node, segment))
            {
                self.give_up_receipts(who, table, node, window).await?;
            }
        }
        answer.windows.push(window.to_string());
        for segment in origins {
            let intake =
                Intake::WriteOff { segment, windows: [window].into(), lost: lost.clone(), by: self.stamp(who.name) };
            who.propose(lead, input::Command::Intake { table: table.clone(), intake }.into()).await?;
        }
        Ok(())
    }

    /// Gives the number of outputs and volumes.
    async fn write_off_results(&self, lead: &Leadership, who: Operator<'_>, request: &api::WriteOff) -> Result<u64> {
        let (grid, segment, table) = (self.link.grid(), SegmentId(request.segment), request.table.clone());
        let results = lead.study(move |state| {
            let written_off = state.written_off_results();
            let was_there = |it: &Object| it.placement.keepers.is_empty() || kept_on(&grid, segment, it) > 0;
            let results = state.result_objects().filter(|(owner, _)| !state.is_result_of_other_tables(owner, &table));
            Vec::from_iter(results.filter(|(_, object)| was_there(object) && !written_off.contains(&object.id)))
        });
        let results = results.await;
        let lost = given_up(&self.vault.unreadable(results.iter().map(|(_, object)| object).collect()).await?, request);
        if !lost.is_empty() {
            who.propose(lead, lead.state(|state| state.writing_off_results(&lost, self.stamp(who.name)))).await?;
        }
        Ok(BTreeSet::from_iter(results.iter().filter(|it| lost.contains(&it.1.id)).map(|it| &it.0)).len() as u64)
    }

    async fn give_up_receipts(&self, who: Operator<'_>, table: &str, node: NodeId, window: Window) -> Result<()> {
        let (before, by) = (input::window_after(window, 1), self.stamp(who.name));
        let lost = Intake::DeclareLost { whom: Whom::Box(node), window: Some(window), before, by };
        match Asker::new(Some(who.asked_at)).serve(self.ingester().take_in(table, lost)).await {
            // It was only the route of an `@NAME`, which may still deliver through another box.
            Err(xorcast_ingest::Error::Refused(Refusal::Input(input::Refusal::NotFeeding { .. }))) => Ok(()),
            outcome => Ok(outcome.map(drop)?),
        }
    }
}

fn given_up(unread: &BTreeMap<ObjectId, Unread>, request: &api::WriteOff) -> BTreeSet<ObjectId> {
    unread.iter().filter(|&(_, &why)| why == Unread::Lost || request.accept_loss).map(|(&id, _)| id).collect()
}

/// How many of its keepers are on the segment, or have left the grid.
fn kept_on(grid: &Grid, segment: SegmentId, object: &Object) -> usize {
    object.placement.keepers.iter().filter(|it| grid.segment_of(it.node).is_none_or(|own| own == segment)).count()
}

async fn files_of(
    lead: &Leadership,
    table: String,
    window: Window,
    left_out: BTreeSet<SegmentId>,
) -> Result<Vec<File>> {
    let read =
        lead.study_files(move |state| state.input().files_as_of(&table, &[window].into(), Position::MAX, &left_out).0);
    Ok(read.await?)
}
