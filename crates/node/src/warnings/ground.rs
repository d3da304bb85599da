//! A result behind a finding, committed or live, and what it was made from. `evidence` judges both kinds alike.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::OptionFuture;
use xorcast_catalog::{
    Baselines, COUNTED_BYTES_MAX, Coverage, Job, Leadership, PinnedInput, RankedSchedule, State, schedule_behind,
    scheduled_id, window_after,
};
use xorcast_live::{Page, PageId};
use xorcast_model::engine::{self, Examiner, KeyOrigin, OutputFormat, Plan, Query, RESULTS_PREFIX};
use xorcast_model::{Blob, Digest, Window, cbor};
use xorcast_warn::{Calendar, Shares, keys_in};

use super::backlog::Backlog;
use crate::live::{Made, Recipe, Rows};
use crate::small_queries::Patience;
use crate::{Error, Node, Result};

/// So many windows on either side of those that are read show the rhythm of a table of forecasts.
const NEARBY_WINDOWS: i64 = 100;

#[derive(Clone)]
pub(super) enum Ground {
    /// By its schedule, window and revision.
    Committed(Leadership, String, Window, u32),
    Live(Arc<Made>),
    /// This box's copy of an earlier result of that schedule.
    Kept(String, PageId),
}

pub(super) struct Input {
    pub ground: Ground,
    pub is_provisional: bool,
    /// What it lacks may be on its way.
    pub may_grow: bool,
}

pub(super) struct Account {
    pub schedule: String,
    pub own_time: Range<Window>,
    pub is_void: bool,
    /// More of its input may come.
    pub is_provisional: bool,
    pub may_lack_readings: bool,
    pub tables_of_readings: usize,
    /// By table, each window that should have had a result.
    pub results: BTreeMap<String, BTreeMap<Window, Option<Input>>>,
    /// By table, the windows that have rows, or may have, of which it could not read the present ones.
    pub unread: BTreeMap<String, BTreeSet<Window>>,
    /// By table of results, since when an operator has accepted its counts.
    pub accepted_from: BTreeMap<String, Window>,
    /// The tables for whose windows no receipt speaks.
    pub forecasts: BTreeMap<String, Calendar>,
    /// A live result has no files here. One that reads only its own readings has nothing.
    input: Option<PinnedInput>,
}

impl Account {
    pub fn input(&self) -> Result<&PinnedInput> {
        self.input.as_ref().ok_or_else(|| Error::invalid("its input has gone"))
    }
}

impl Ground {
    pub fn name(&self) -> String {
        match self {
            Self::Committed(_, schedule, window, revision) => scheduled_id(schedule, *window, *revision),
            Self::Live(made) => format!("{}@{} ({})", made.schedule, made.figures.label.window, made.figures.label.id),
            Self::Kept(schedule, id) if id.edition == 0 => format!("{schedule}@{} (live)", id.window),
            Self::Kept(schedule, id) => scheduled_id(schedule, id.window, id.revision()),
        }
    }

    /// Any other name stands for one content.
    pub fn may_change(&self) -> bool {
        matches!(self, Self::Kept(_, id) if id.edition == 0)
    }

    pub fn has_account(&self) -> bool {
        !matches!(self, Self::Kept(..))
    }

    pub async fn account(&self, node: &Node) -> Result<Account> {
        match self {
            Self::Committed(lead, ..) => {
                let (job, own) = (self.job().await?, lead.clone());
                let is_plain = job.pin.results.is_empty() && job.pin.range.is_none();
                let input = if is_plain { None } else { pinned_input(lead, job.id.clone()).await? };
                lead.study(move |state| committed_account(state, &own, &job, input)).await
            }
            Self::Live(made) => live_account(node, made),
            Self::Kept(..) => Err(Error::invalid(format!("this box cannot tell what {} was made from", self.name()))),
        }
    }

    async fn job(&self) -> Result<Job> {
        let (name, id) = (self.name(), self.name());
        let job = if let Self::Committed(lead, ..) = self {
            lead.study(move |it| Some(without_idle_boxes(it, it.job(&id)?))).await
        } else {
            None
        };
        job.ok_or_else(|| Error::invalid(format!("{name} has gone")))
    }

    /// Results of one shape have the same columns.
    pub async fn shape(&self) -> Result<Digest> {
        let Self::Committed(..) = self else { return Ok(Digest::of(self.name().as_bytes())) };
        let Job { sql, pin, .. } = self.job().await?;
        // A `*` has the columns of what it reads.
        let (tables, results) = (pin.reads.values().map(|it| it.table), pin.results.values().map(|it| &it.columns));
        Ok(Digest::of(&cbor::encode(&(sql, Vec::from_iter(tables), Vec::from_iter(results), pin.versions))))
    }

    pub async fn output(&self, node: &Node) -> Result<(OutputFormat, Bytes)> {
        let page = match self {
            Self::Live(made) => return Ok((OutputFormat::Csv, made.sheet.csv.clone())),
            Self::Kept(_, id) => node.live.read_page(*id).await,
            Self::Committed(_, schedule, window, revision) => {
                let (table, briefing) = (format!("{RESULTS_PREFIX}{schedule}"), node.live.briefing());
                let listed = briefing.history.get(&table).and_then(|it| it.listed.get(window));
                let id =
                    listed.map(|it| PageId::new(&table, *window, it.edition)).filter(|it| it.revision() == *revision);
                match OptionFuture::from(id.map(|id| node.live.read_page(id))).await.flatten() {
                    None => return node.whole_output(&self.job().await?).await,
                    kept => kept,
                }
            }
        };
        match page {
            Some(Page::Output(format, output, _)) => Ok((format, output)),
            _ => Err(Error::unavailable("its history has just changed")),
        }
    }

    /// The output as CSV. Of Parquet it gives only these columns, or nothing if it lacks one.
    pub async fn text(&self, node: &Node, columns: &[&String]) -> Result<Vec<u8>> {
        let (format, output) = self.output(node).await?;
        if format == OutputFormat::Csv {
            return Ok(output.into());
        }
        let (engine, columns) = (node.engine.clone(), Vec::from_iter(columns.iter().map(|&it| it.clone())));
        let names = move || {
            let columns = Vec::from_iter(columns.iter().map(String::as_str));
            engine.columns_as_csv(output, &columns, COUNTED_BYTES_MAX as usize)
        };
        Ok(node.cpu.brief(names).await?.unwrap_or_default())
    }

    pub async fn shares(&self, node: &Node, coverage: &Coverage) -> Result<Shares> {
        let lead = match self {
            Self::Committed(lead, ..) => lead,
            Self::Live(made) => return Ok(live_shares(node, made, coverage)),
            Self::Kept(..) => return Ok(Shares::new()),
        };
        let (job, id) = (self.job().await?, self.name());
        let baselines = lead.study(move |it| it.baselines(&id)).await;
        let mut shares = node.shares_of(&job, coverage, &baselines).await?;
        let may_be_moved = coverage.key_origin == Some(KeyOrigin::TimedLookup) && coverage.expected.is_none();
        if may_be_moved
            && shares.values().any(Option::is_none)
            && let Some(switched) = self.switched_keys(node, lead, &job, &coverage.key, &baselines).await?
            && switched.iter().all(|it| shares.contains_key(it))
        {
            let unmoved = Coverage { key_origin: Some(KeyOrigin::Lookup), ..coverage.clone() };
            let unmoved = node.shares_of(&job, &unmoved, &baselines).await?;
            shares.extend(unmoved.into_iter().filter(|it| !switched.contains(&it.0)));
        }
        Ok(shares)
    }

    /// Those to or from which a lookup table has moved meters, between the job and the results that it is compared with.
    async fn switched_keys(
        &self,
        node: &Node,
        lead: &Leadership,
        job: &Job,
        key: &str,
        baselines: &Baselines,
    ) -> Result<Option<BTreeSet<String>>> {
        let Some(input) = pinned_input(lead, job.id.clone()).await? else { return Ok(None) };
        let (own, key) = (job.pin.own.clone().unwrap_or(job.span()), key.to_owned());
        let spans = baselines.earlier.iter().flat_map(|it| [it.0.span()].into_iter().chain(it.0.pin.own.clone()));
        let span = spans.chain([job.span()]).fold(own, |all, it| all.start.min(it.start)..all.end.max(it.end));
        let queries = node.examine_query(&input.query, move |it, query| it.switches_sql(query, &key, span)).await?;
        let Some(queries) = queries else { return Ok(None) };
        let mut keys = BTreeSet::new();
        for sql in queries {
            let csv = self.run(node, &input, node.plan(Query { sql, ..input.query.clone() }).await?).await?;
            let switched = node.cpu.brief(move || keys_in(&csv, "switched")).await;
            keys.extend(switched.map_err(Error::invalid)?.into_iter().flatten());
        }
        // A row that names no key may have moved meters of any.
        Ok((!keys.contains("")).then_some(keys))
    }

    /// Those of the window before, with all that has come for it since. They are empty if that is not known.
    pub async fn shares_before(&self, node: &Node, coverage: &Coverage) -> Shares {
        let all = node.live.briefing().all_schedules();
        let before = |name: &String, window| {
            all.iter().find(|it| it.name == *name).map(|it| window_after(window, -i64::from(it.schedule.window_s)))
        };
        let ground = async {
            match self {
                Self::Committed(lead, name, window, _) => {
                    let window = before(name, *window)?;
                    let revision = lead.state(|it| Some(it.result(name, window)?.revision))?;
                    Some(Self::Committed(lead.clone(), name.clone(), window, revision))
                }
                Self::Live(made) => {
                    let window = before(&made.schedule, made.figures.label.window)?;
                    node.made_live(&made.schedule, Some(window)).await.ok().map(Self::Live)
                }
                Self::Kept(..) => None,
            }
        };
        let Some(ground) = ground.await else { return Shares::new() };
        ground.shares(node, coverage).await.unwrap_or_default()
    }

    /// Runs another plan over just what it read, and gives CSV.
    pub async fn run(&self, node: &Node, input: &PinnedInput, plan: Arc<dyn Plan>) -> Result<Vec<u8>> {
        self.run_with_more(node, input, plan, "", BTreeSet::new()).await
    }

    /// Also over what one table has now in `more` windows.
    pub async fn run_with_more(
        &self,
        node: &Node,
        input: &PinnedInput,
        plan: Arc<dyn Plan>,
        table: &str,
        more: BTreeSet<Window>,
    ) -> Result<Vec<u8>> {
        let (mut input, read) = (input.clone(), plan.tables());
        input.query.tables.retain(|it| read.contains(&it.name));
        input.files.retain(|table, _| read.contains(table));
        if let (Self::Committed(lead, ..), false) = (self, more.is_empty()) {
            let (name, more) = (table.to_owned(), more.clone());
            let files = lead.study_files(move |state| state.files_in(&name, &more)).await?;
            input.files.entry(table.to_owned()).or_default().extend(files);
        }
        let recipe = if let Self::Live(made) = self { made.recipe.as_ref() } else { None };
        let (pieces, _) = match recipe {
            Some(it) => {
                let (mut inputs, pages) = (it.inputs.clone(), node.live.pages_kept(&it.briefing.history).await);
                for window in more {
                    let newest =
                        pages.range(PageId::new(table, window, 0)..=PageId::new(table, window, u64::MAX)).last();
                    let rows = newest.map(|&id| Rows::Kept { id, is_provisional: false });
                    inputs.entry(table.to_owned()).or_default().insert(window, rows);
                }
                node.run_over(&it.briefing, plan, input.query.tables, &inputs, it.keys.clone()).await?
            }
            None => node.run_here(&input, plan, Patience::OfAlert).await?,
        };
        Ok(pieces.iter().map(Blob::read_all).collect::<std::io::Result<Vec<_>>>()?.concat())
    }
}

async fn pinned_input(lead: &Leadership, id: String) -> Result<Option<PinnedInput>> {
    Ok(lead.study_files(move |state| state.pinned_input(&id).ok().map(for_one_box)).await?)
}

/// One box holds each table whole.
fn for_one_box(mut input: PinnedInput) -> PinnedInput {
    input.query.tables.iter_mut().for_each(|table| table.bytes = 0);
    input.query.format = OutputFormat::Csv;
    input
}

/// A silent box keeps a result provisional, as it may have got a collector. But if it had none when it last answered, it
/// has fed no key, and any meters that have moved to it show in their keys' counts.
fn without_idle_boxes(state: &State, mut job: Job) -> Job {
    let (gaps, mut idle) = (&mut job.pin.gaps, BTreeSet::new());
    for it in &mut gaps.shortfalls {
        idle.extend(
            it.sources.extract_if(.., |own| state.input().was_denied(&it.table, &own.0)).flat_map(|it| it.1.via),
        );
    }
    gaps.shortfalls.retain(|it| !it.sources.is_empty());
    let owing = BTreeSet::from_iter(gaps.shortfalls.iter().flat_map(|it| &it.sources).flat_map(|it| it.1.via));
    if !gaps.leaves_out_files() {
        gaps.missing_boxes.retain(|it| owing.contains(it) || !idle.contains(it));
    }
    job
}

fn committed_account(state: &State, lead: &Leadership, job: &Job, input: Option<PinnedInput>) -> Result<Account> {
    let (name, window) = job.slot().ok_or_else(|| Error::invalid(format!("{} is of no schedule", job.id)))?;
    let (gaps, own_time) = (&job.pin.gaps, window..job.own_end().max(window_after(window, 1)));
    let (mut results, mut accepted_from, mut forecasts) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let mut unread = BTreeMap::new();
    for (table, pinned) in &job.pin.results {
        let (source, gaps) = (schedule_behind(table).unwrap_or_default(), gaps.results.get(table));
        let backlog = Backlog::of(state, source, &pinned.read);
        let input = |&(window, revision): &(Window, u32)| {
            let ground = Ground::Committed(lead.clone(), source.to_owned(), window, revision);
            let is_provisional = gaps.is_some_and(|it| it.provisional.contains(&window));
            let may_grow = is_provisional && backlog.may_add_to(window, revision);
            (window, Some(Input { ground, is_provisional, may_grow }))
        };
        let to_come = gaps.into_iter().flat_map(|it| &it.missing).filter(|&&it| backlog.has_rows_for(it));
        unread.insert(table.clone(), gaps.into_iter().flat_map(|it| &it.unreadable).chain(to_come).copied().collect());
        let lacking =
            gaps.into_iter().flat_map(|it| it.missing.iter().chain(&it.unreadable)).chain(&job.pin.gaps.expired);
        results.insert(table.clone(), lacking.map(|&it| (it, None)).chain(pinned.read.iter().map(input)).collect());
        accepted_from.extend(state.accepted_from(source).map(|it| (table.clone(), it)));
    }
    let span = job.span().start..job.pin.forecasts.as_ref().map_or(job.span().end, |it| it.range.end);
    for table in job.pin.reads.keys().filter(|_| job.pin.range.is_some()) {
        let (input, is_ahead) = (state.input(), span.end > own_time.end);
        let has_rows_ahead = is_ahead && input.first_filled(table, own_time.end..span.end).is_some();
        let is_forecast = match job.pin.results.is_empty() {
            true => job.pin.reads.len() > 1 && has_rows_ahead,
            false => is_ahead || !input.expects_receipts(table),
        };
        let Some(window_s) = input.table(table).filter(|_| is_forecast).map(|it| it.window_s) else { continue };
        let nearby_s = NEARBY_WINDOWS * i64::from(window_s);
        let nearby = (span.start.start_unix_s - nearby_s..span.end.start_unix_s + nearby_s).step_by(window_s as usize);
        let nearby = nearby.map(|start_unix_s| Window { start_unix_s });
        let filled = nearby.filter(|&it| input.window(table, it).stored.rows > 0).collect();
        let first = input.first_filled(table, Window::EARLIEST..span.end).unwrap_or(span.end);
        forecasts.insert(table.clone(), Calendar { window_s, owed: span.start.max(first)..span.end, filled });
    }
    let tables_of_readings = job.pin.reads.len() - forecasts.len();
    let is_short = gaps.shortfalls.iter().any(|it| !forecasts.contains_key(&it.table));
    Ok(Account {
        schedule: name.to_owned(),
        own_time,
        is_void: job.since_pin.is_void,
        is_provisional: job.is_provisional(),
        may_lack_readings: tables_of_readings > 0 && (is_short || gaps.leaves_out_files() || !gaps.expired.is_empty()),
        tables_of_readings,
        results,
        unread,
        accepted_from,
        forecasts,
        input,
    })
}

/// Like a committed result's, each is the most that its key may lack.
fn live_shares(node: &Node, made: &Made, coverage: &Coverage) -> Shares {
    let briefing = node.live.briefing();
    let usual = briefing.usual.get(&made.schedule).filter(|_| coverage.expected.is_none());
    let at_most = |(key, share): (&String, &Option<f64>)| {
        (key.clone(), share.filter(|&share| share == 1.0 || !usual.is_some_and(|it| it.may_be_too_low(key))))
    };
    made.sheet.shares.iter().map(at_most).collect()
}

/// Nothing says whether a live result has all of a table's readings.
fn live_account(node: &Node, made: &Made) -> Result<Account> {
    let (all, window) = (node.live.briefing().all_schedules(), made.figures.label.window);
    let of = all.iter().find(|it| it.name == made.schedule).ok_or_else(|| Error::invalid("a schedule has gone"))?;
    let mut account = Account {
        schedule: made.schedule.clone(),
        own_time: window..window_after(window, of.schedule.window_s.into()),
        is_void: false,
        is_provisional: true,
        may_lack_readings: made.recipe.is_none(),
        tables_of_readings: node.tables_of_readings(of),
        results: BTreeMap::new(),
        unread: BTreeMap::new(),
        accepted_from: BTreeMap::new(),
        forecasts: BTreeMap::new(),
        input: None,
    };
    let Some(Recipe { briefing, query, inputs, .. }) = &made.recipe else { return Ok(account) };
    account.input = Some(PinnedInput { query: query.clone(), files: BTreeMap::new(), results: BTreeMap::new() });
    for (table, windows) in inputs {
        let shelf = briefing.history.get(table);
        let is_unread = |&(&window, rows): &(&Window, &Option<Rows>)| match rows {
            Some(Rows::Live(_)) => false,
            Some(Rows::Kept { id, .. }) => shelf.is_none_or(|it| it.may_have_more(window, Some(id.edition))),
            None => shelf.is_none_or(|it| it.may_have_more(window, None)),
        };
        account.unread.insert(table.clone(), windows.iter().filter(is_unread).map(|it| *it.0).collect());
        if let Some(source) = schedule_behind(table) {
            let input = |rows: &Rows| match *rows {
                Rows::Live(ref made) => {
                    Input { ground: Ground::Live(made.clone()), is_provisional: true, may_grow: false }
                }
                Rows::Kept { id, is_provisional } => {
                    // An island cannot tell whose rows a job lacked. Its own results take late rows as they come.
                    let may_grow = is_provisional && id.edition != 0;
                    Input { ground: Ground::Kept(source.into(), id), is_provisional, may_grow }
                }
            };
            account.results.insert(table.clone(), windows.iter().map(|it| (*it.0, it.1.as_ref().map(input))).collect());
            account.accepted_from.extend(shelf.and_then(|it| it.accepted_from).map(|it| (table.clone(), it)));
        } else if let Some(((&first, &last), shelf)) = windows.keys().next().zip(windows.keys().last()).zip(shelf) {
            let window_s = shelf.table.as_ref().map_or(of.schedule.window_s, |it| it.window_s);
            let owed = shelf.first_filled.map_or(first, |it| it.max(first))..window_after(last, window_s.into());
            let filled = shelf.listed.keys().copied().collect();
            account.forecasts.insert(table.clone(), Calendar { window_s, owed, filled });
        }
    }
    Ok(account)
}

impl Node {
    /// Those that are neither results nor lookup tables. Beside results they are forecasts.
    pub(super) fn tables_of_readings(&self, of: &RankedSchedule) -> usize {
        let briefing = self.live.briefing();
        let tables = of.schedule.tables.iter().filter(|_| of.reach.results.is_empty());
        tables.filter(|&it| !briefing.lookups.contains_key(it)).count()
    }

    pub(super) async fn examine_query<T: Send + 'static>(
        &self,
        query: &Query,
        look: impl FnOnce(&dyn Examiner, &Query) -> engine::Result<T> + Send + 'static,
    ) -> Result<T> {
        let query = query.clone();
        self.with_examiner(move |it| look(it, &query)).await
    }

    pub(super) async fn with_examiner<T: Send + 'static>(
        &self,
        look: impl FnOnce(&dyn Examiner) -> engine::Result<T> + Send + 'static,
    ) -> Result<T> {
        let engine = self.engine.clone();
        self.cpu.planning(move || Ok(look(engine.examiner().ok_or_else(|| Error::invalid("it has no SQL"))?)?)).await
    }

    /// A key that should have a row and has none lacks all.
    async fn shares_of(&self, job: &Job, coverage: &Coverage, baselines: &Baselines) -> Result<Shares> {
        let missing = self.missing_by(job, Some(coverage), baselines).await?;
        let tally = self.tally_in_reach(job, coverage).await.filter(|_| missing.key_column.is_some());
        let tally = tally.ok_or_else(|| Error::unavailable(format!("the keys of {} cannot be counted", job.id)))?;
        let shares =
            missing.keys.into_iter().map(|it| (tally.get(&it.key).map_or(Some(1.0), |_| it.missing_share), it.key));
        Ok(shares.map(|(share, key)| (key, share)).collect())
    }

    async fn whole_output(&self, job: &Job) -> Result<(OutputFormat, Bytes)> {
        let file = self.output_of(job, 0)?;
        if file.bytes > COUNTED_BYTES_MAX {
            return Err(Error::invalid(format!("the output of {} has over {} MiB", job.id, COUNTED_BYTES_MAX >> 20)));
        }
        Ok((file.format, file.pieces.try_collect::<Vec<_>>().await?.concat().into()))
    }
}
