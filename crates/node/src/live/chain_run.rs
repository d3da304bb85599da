//! Runs a chained schedule's query on this box, over the rows that `chain` has found. And fetches the pages of the history.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tokio::time::timeout;
use xorcast_archive::{cells_at, header_of, keep_rows, place_of, spellings};
use xorcast_catalog::{
    Bundled, PAGE_ITEMS_MAX, RankedSchedule, results_definition, schedule_behind, scheduled_id, window_after,
};
use xorcast_live::{Briefing, Due, FIGURES_BYTES_MAX, Figures, Label, Page, PageId, PageShares, progress};
use xorcast_model::engine::{
    OutputFormat, Plan, Query, QueryTable, Resources, ResultFile, RowNote, Sink, Source, check_may_go_on,
};
use xorcast_model::{Blob, OwnWindow, Window};
use xorcast_net::Class;

use super::chain::{Inputs, Made, Recipe, Rows, Setting};
use crate::schedule::result_rows::{Fetched, Reading};
use crate::small_queries::{CancelOnDrop, keeper, run_alone};
use crate::{Error, Node, Result};

/// Of a client's query.
pub(super) const RUN_TIME_MAX: Duration = Duration::from_secs(30);
/// So much text of results is in memory at once.
const TEXT_BYTES_MAX: usize = 4 << 20;
/// Of each table's chunks, and of each stage's. They spill.
const CHUNKS_BYTES_MAX: usize = 1 << 30;

/// By column, the values of which an island has readings.
pub(crate) type Keys = BTreeMap<String, BTreeSet<String>>;

/// One of the results that a query reads.
struct Output {
    result: Bundled,
    format: OutputFormat,
    text: Bytes,
    shares: PageShares,
}

impl Recipe {
    pub(super) fn new(
        setting: &Setting,
        of: &RankedSchedule,
        label: &Label,
        inputs: Inputs,
        behind: Vec<Arc<Made>>,
    ) -> Self {
        let (Setting { briefing, now_unix_ms, .. }, schedule, window) = (setting, &of.schedule, label.window);
        let table = |name: &String| {
            let stored = briefing.tables.get(name).or_else(|| briefing.history.get(name)?.table.as_ref());
            let of_results = of.reach.results.get(name).map(|columns| results_definition(name, columns));
            let definition = of_results.or(stored.map(|it| it.definition.clone()))?;
            Some(QueryTable { name: name.clone(), definition, bytes: 0 })
        };
        let tables = Vec::from_iter(schedule.tables.iter().filter_map(table));
        let own = Some(OwnWindow::Between(window..window_after(window, schedule.window_s.into())));
        let query = Query {
            sql: schedule.sql.clone(),
            tables,
            now_unix_ms: *now_unix_ms,
            window: own,
            format: OutputFormat::Csv,
        };
        let keys = if label.is_of_island { keys_in_reach(setting, &behind) } else { Keys::new() };
        Self { briefing: briefing.clone(), query, inputs, keys: keys.into(), behind }
    }
}

impl Node {
    pub(super) async fn run_chained(&self, of: &RankedSchedule, mut label: Label, recipe: &Recipe) -> Result<Figures> {
        let (Recipe { briefing, query, inputs, keys, .. }, schedule, window) = (recipe, &of.schedule, label.window);
        let plan = self.plan(query.clone()).await?;
        let (answer, conflicting_rows) =
            self.run_to_the_end(briefing, plan, query.tables.clone(), inputs, keys.clone()).await?;
        label.conflicting_rows += conflicting_rows;
        let (coverage, mut due) = (schedule.coverage.clone(), Due::default());
        due.progress =
            progress(query.now_unix_ms - window.start_unix_s * 1000, schedule.window_s, &[].into(), &[].into());
        let usual = briefing.usual.get(&of.name).filter(|it| it.is_for(schedule)).cloned();
        let compose = move || {
            let frame = |piece: &Blob| Ok(zstd::bulk::compress(&piece.read_all()?, 1)?.into());
            let frames = answer.iter().map(frame).collect::<Result<Vec<_>>>()?;
            Ok(Figures::new(label, &frames, coverage.as_ref(), usual.as_deref(), &mut due)?)
        };
        self.cpu.heavy(compose).await
    }

    /// Gives the output, and the conflicting rows. Of the history it reads only these `keys`.
    pub(crate) async fn run_over(
        &self,
        briefing: &Briefing,
        plan: Arc<dyn Plan>,
        tables: Vec<QueryTable>,
        inputs: &Inputs,
        keys: Arc<Keys>,
    ) -> Result<(Vec<Blob>, u64)> {
        let run = self.run_to_the_end(briefing, plan, tables, inputs, keys);
        timeout(RUN_TIME_MAX, run).await.map_err(|_| Error::invalid("it takes too long for one box"))?
    }

    /// The same, for a caller that limits the time.
    async fn run_to_the_end(
        &self,
        briefing: &Briefing,
        plan: Arc<dyn Plan>,
        tables: Vec<QueryTable>,
        inputs: &Inputs,
        keys: Arc<Keys>,
    ) -> Result<(Vec<Blob>, u64)> {
        let (cancel, resources) = (CancelOnDrop(Arc::default()), &self.query_room.resources);
        let resources =
            Resources { scratch: resources.scratch.for_job(), abandoned: cancel.0.clone(), ..resources.clone() };

        let mut chunks = BTreeMap::<Source, Vec<Blob>>::new();
        for table in tables {
            let own = chunks.entry(Source::Table(table.name.clone())).or_default();
            for object in briefing.lookups.get(&table.name).into_iter().flatten().flat_map(|it| &it.objects) {
                let stored = match self.live.lookup_chunks(object.digest).await {
                    Some(stored) => stored,
                    None => self.vault.fetch_all(Class::Output, object).await?,
                };
                own.extend(
                    stored.into_iter().map(|it| resources.scratch.keep(it)).collect::<std::io::Result<Vec<_>>>()?,
                );
            }
            let (reading, mut files) = (Arc::new(Reading::new(table.clone(), Some(plan.clone()))), Vec::new());
            let read = async |files, mut own| {
                let (reading, plan, resources) = (reading.clone(), plan.clone(), resources.clone());
                let read = move || {
                    read_outputs(
                        &reading,
                        files,
                        &*plan,
                        &resources,
                        &mut keeper(&mut own, &resources, CHUNKS_BYTES_MAX),
                    )?;
                    Result::Ok(own)
                };
                self.cpu.heavy(read).await
            };
            for (window, rows) in self.not_ruled_out(&plan, &table, inputs.get(&table.name)).await? {
                let (page, is_provisional) = match rows {
                    Rows::Live(made) => {
                        (Page::Output(OutputFormat::Csv, made.sheet.csv.clone(), made.sheet.page_shares(), None), true)
                    }
                    Rows::Kept { id, is_provisional } => (self.page_of_keys(id, &keys).await?, is_provisional),
                };
                match page {
                    Page::Chunks(stored) => {
                        stored.into_iter().try_for_each(keeper(own, &resources, CHUNKS_BYTES_MAX))?
                    }
                    Page::Output(format, text, shares, _) => {
                        let result =
                            Bundled { window, revision: 0, member: 0, is_provisional, dropped_columns: Vec::new() };
                        files.push(Output { result, format, text, shares });
                    }
                }
                if files.iter().map(|it| it.text.len()).sum::<usize>() >= TEXT_BYTES_MAX {
                    *own = read(take(&mut files), take(own)).await?;
                }
            }
            *own = read(files, take(own)).await?;
        }

        let run = move || {
            let mut answer = Vec::new();
            let mut keep = keeper(&mut answer, &resources, FIGURES_BYTES_MAX as usize);
            let conflicting_rows = run_alone(&*plan, chunks, &resources, CHUNKS_BYTES_MAX, &mut keep)?;
            drop(keep);
            Ok((answer, conflicting_rows))
        };
        self.cpu.heavy(run).await
    }

    /// Leaves out the results that the query rules out by their windows.
    async fn not_ruled_out(
        &self,
        plan: &Arc<dyn Plan>,
        table: &QueryTable,
        all: Option<&BTreeMap<Window, Option<Rows>>>,
    ) -> Result<BTreeMap<Window, Rows>> {
        let all = all.into_iter().flatten().filter_map(|(&window, rows)| Some((window, rows.clone()?)));
        let (plan, table, mut all) = (plan.clone(), table.clone(), BTreeMap::from_iter(all));
        if schedule_behind(&table.name).is_some() {
            let windows = Vec::from_iter(all.keys().copied());
            let mut verdicts = self.cpu.planning(move || plan.results_read(&table, &windows)).await?.into_iter();
            all.retain(|_, _| verdicts.next() != Some(false));
        }
        Ok(all)
    }

    async fn page_of_keys(&self, id: PageId, keys: &Arc<Keys>) -> Result<Page> {
        let page = self.live.read_page(id).await.ok_or_else(|| Error::unavailable("its history has just changed"))?;
        let (Page::Output(OutputFormat::Csv, text, shares, _), keys) = (page.clone(), keys.clone()) else {
            return Ok(page);
        };
        let narrow = |(text, mut shares): (Bytes, PageShares), (column, values): (&String, &BTreeSet<String>)| {
            let Some(place) = place_of(&text, column) else { return (text, shares) };
            if !shares.of_rows.is_empty() {
                let (wanted, mut cells) = (spellings(values), cells_at(&text, place));
                shares.of_rows.retain(|_| cells.next().is_some_and(|it| wanted.contains(it)));
            }
            (keep_rows(&text, place, values).into(), shares)
        };
        let (text, shares) = self.cpu.brief(move || keys.iter().fold((text, shares), narrow)).await;
        Ok(Page::Output(OutputFormat::Csv, text, shares, None))
    }

    /// For this box's segment to keep.
    pub(crate) async fn fetch_page(&self, table: String, id @ PageId { window, .. }: PageId) -> Result<Page> {
        if let Some(name) = schedule_behind(&table) {
            let job = self.find_job(&scheduled_id(name, window, id.revision())).await?;
            let output = Bytes::from(self.output_of(&job, 0)?.pieces.try_collect::<Vec<_>>().await?.concat());
            let shares =
                if id.has_shares() { self.share_column_of(&job, output.clone()).await? } else { PageShares::default() };
            return Ok(Page::Output(job.format, output, shares, None));
        }
        let (mut chunks, mut after) = (Vec::new(), None);
        loop {
            let files = self.catalog.files(table.clone(), window, after, PAGE_ITEMS_MAX, self.deadline()).await?;
            for object in files.iter().flat_map(|it| &it.objects) {
                chunks.extend(self.vault.fetch_all(Class::Repair, object).await?);
            }
            after = files.last().map(|it| (it.node, it.name.clone()));
            if files.len() < PAGE_ITEMS_MAX {
                return Ok(Page::Chunks(chunks));
            }
        }
    }
}

/// Turns them into chunks. It blocks.
fn read_outputs(
    reading: &Reading,
    all: Vec<Output>,
    plan: &dyn Plan,
    resources: &Resources,
    chunks: Sink<'_>,
) -> Result<()> {
    let has_shares = plan.reads_shares(&reading.table);
    // Each file has a cost of its own, and a forecast reads thousands.
    let are_alike = |a: &Output, b: &Output| {
        has_shares && [a.format, b.format] == [OutputFormat::Csv; 2] && header_of(&a.text) == header_of(&b.text)
    };
    let mut plain = Vec::new();
    for alike in all.chunk_by(are_alike) {
        let Output { result, format, text, shares } = &alike[0];
        let rest = alike[1..].iter().map(|it| it.text.slice(header_of(&it.text).len()..));
        let pieces = [text.clone()].into_iter().chain(rest).map(|it| resources.scratch.keep(it));
        let file = reading.file(result, pieces.collect::<std::io::Result<_>>()?, *format);
        if has_shares {
            check_may_go_on(&resources.abandoned)?;
            let row_notes = alike.iter().flat_map(Output::row_notes).collect();
            plan.read_result(&reading.table, &ResultFile { row_notes, missing_share: shares.overall, ..file }, chunks)?;
        } else {
            plain.push(Fetched::File(file, result.clone()));
        }
    }
    reading.read(plain, plan, &resources.abandoned, chunks)
}

impl Output {
    /// Of CSV, one for every row.
    fn row_notes(&self) -> impl Iterator<Item = RowNote> {
        let (Bundled { window, is_provisional, .. }, PageShares { of_rows, overall }) = (&self.result, &self.shares);
        let rows = if self.format == OutputFormat::Csv { cells_at(&self.text, 0).count() } else { of_rows.len() };
        let shares = of_rows.iter().chain(std::iter::repeat(overall)).take(rows);
        shares.map(|&missing_share| RowNote { window: *window, is_provisional: *is_provisional, missing_share })
    }
}

/// The history of other keys would give figures for feeders of which the island knows nothing.
fn keys_in_reach(setting: &Setting, behind: &[Arc<Made>]) -> Keys {
    let mut keys = Keys::new();
    for made in behind.iter().flat_map(|it| it.chain()).filter(|it| it.recipe.is_none()) {
        let coverage =
            setting.all.iter().find(|it| it.name == made.schedule).and_then(|it| it.schedule.coverage.as_ref());
        coverage.inspect(|it| keys.entry(it.key.clone()).or_default().extend(made.sheet.keys_in_reach()));
    }
    keys
}
