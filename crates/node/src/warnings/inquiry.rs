//! Reads the results behind a finding, and has `xorcast_warn::judge` decide. The leader and an island differ only in who
//! drafts the chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use xorcast_catalog::{COUNTED_BYTES_MAX, Leadership, RankedSchedule, results_definition, schedule_behind};
use xorcast_model::engine::OutputFormat;
use xorcast_warn::{Columns, Finding, Judgement, Ledger, Sight, Statements, Tally, Terms, judge};

use super::briefed::{self, PageSegments};
use super::cuts::Hearing;
use super::ground::{Draft, Ground};
use super::pinned;
use super::statements::{chain, statements_of};
use crate::{Error, ErrorKind, Node, Result};

const FETCHES_AT_ONCE_MAX: usize = 16;
/// One for each key and result. A week of 12,000 feeders' quarter hours fits, in 40 MB.
const COUNTS_MAX: usize = 10_000_000;

/// It lasts until any schedule changes.
pub(super) struct Inquiry<'a> {
    pub node: &'a Node,
    pub terms: &'a Terms,
    of: &'a RankedSchedule,
    all: &'a [RankedSchedule],
    /// Unless it is an island's.
    lead: Option<Leadership>,
    files: Arc<Mutex<Files>>,
    full_pages: PageSegments,
}

/// Each result is read once, unless it may change.
#[derive(Default)]
struct Files {
    ledger: Ledger,
    /// By the result's name, with a column that its readers have and it has not.
    tallies: BTreeMap<String, (Arc<Tally>, Option<String>)>,
}

impl<'a> Inquiry<'a> {
    pub fn new(
        node: &'a Node,
        of: &'a RankedSchedule,
        all: &'a [RankedSchedule],
        terms: &'a Terms,
        lead: Option<Leadership>,
    ) -> Self {
        let (files, full_pages) = Default::default();
        Self { node, terms, of, all, lead, files, full_pages }
    }

    /// The rows of an alert's result.
    pub async fn read(&self, ground: &Ground, version: xorcast_warn::Version) -> Result<Finding> {
        let ((_, csv), terms) = (ground.output(self.node, self.lead.as_ref()).await?, self.terms.clone());
        self.node.cpu.brief(move || Finding::read(version, &csv, &terms)).await.map_err(Error::invalid)
    }

    /// `finding` has the rows of `top`.
    pub async fn judge(&mut self, top: Ground, finding: Finding) -> Result<Finding> {
        let finding = Arc::new(finding);
        let judgement = match self.judgement(top, finding.clone()).await {
            Err(error) if error.kind == ErrorKind::Invalid => Judgement::blind(error.message, &finding),
            judgement => judgement?,
        };
        Ok(Finding { sight: Sight::Judged(judgement), ..Arc::unwrap_or_clone(finding) })
    }

    async fn judgement(&mut self, top: Ground, finding: Arc<Finding>) -> Result<Judgement> {
        let (statements, terms) = (Arc::new(self.statements()), self.terms.clone());
        let Draft { mut chain, grounds, before, before_cut } = match (top, &self.lead) {
            (Ground::Live(made), _) => {
                briefed::draft(self.node, (self.all, &terms, &statements), &mut self.full_pages, made).await?
            }
            (top, Some(lead)) => {
                let (grid, terms, statements) = (self.node.link.grid(), terms.clone(), statements.clone());
                let hearing = Hearing::of(self.node, finding.version.window, &terms);
                lead.study(move |state| pinned::draft((state, &grid, &hearing), &terms, &statements, top)).await?
            }
            (_, None) => return Err(Error::invalid("an island judges only live results")),
        };
        let usual =
            BTreeMap::from_iter(before.values().chain(before_cut.values()).flatten().map(|it| (it.name(), it.clone())));
        self.forget_all_but(|name| grounds.get(name).or(usual.get(name)).is_some_and(|it| !it.may_change()));
        self.enter_all(grounds.values()).await?;
        // Without one of these, a key is merely excused less.
        for ground in usual.values() {
            _ = self.enter_all([ground]).await;
        }
        let files = self.files.clone();
        let decide = move || {
            let Files { ledger, tallies } = &*files.lock();
            let tally = |ground: &Ground| Some(tallies.get(&ground.name())?.0.clone());
            for (name, record) in &mut chain.records {
                let (own, lacking) =
                    tallies.get(name).ok_or_else(|| Error::unavailable(format!("{name} is unread")))?;
                record.flaw = record.flaw.take().or(lacking.as_ref().map(|it| format!("has no column {it:?}")));
                record.before = before.get(name).map(|it| it.iter().filter_map(tally).collect());
                record.before_cut = before_cut.get(name).into_iter().flatten().filter_map(tally).collect();
                record.tally = own.clone();
            }
            Result::Ok(judge(&terms, &statements, &chain, ledger, &finding))
        };
        self.node.cpu.brief(decide).await
    }

    fn statements(&self) -> Statements {
        let briefing = self.node.live.briefing();
        let is_half_way = self.lead.is_some() && self.node.is_half_way();
        statements_of(self.of, self.all, is_half_way, |table| match &self.lead {
            Some(lead) => lead.state(|it| it.input().table(table).is_some_and(|it| it.is_lookup)),
            None => briefing.tables.get(table).is_some_and(|it| it.is_lookup),
        })
    }

    fn forget_all_but(&self, is_wanted: impl Fn(&String) -> bool) {
        let files = &mut *self.files.lock();
        files.tallies.retain(|name, _| is_wanted(name));
        // Keys that have gone keep their places until then.
        if files.ledger.keys() > 2 * files.tallies.values().map(|it| it.0.keys()).max().unwrap_or(0) {
            *files = Files::default();
        }
    }

    async fn enter_all(&self, grounds: impl IntoIterator<Item = &Ground>) -> Result<()> {
        let new = grounds.into_iter().filter(|it| !self.files.lock().tallies.contains_key(&it.name()));
        let entries = stream::iter(Vec::from_iter(new.map(|it| self.enter(it))));
        entries.buffer_unordered(FETCHES_AT_ONCE_MAX).try_collect().await
    }

    async fn enter(&self, ground: &Ground) -> Result<()> {
        let (format, output) = ground.output(self.node, self.lead.as_ref()).await?;
        let (chain, key) = (chain(self.of, self.all), self.terms.key.clone());
        let own = chain.iter().find(|it| it.name == *ground.schedule());
        let coverage = own.and_then(|it| it.schedule.coverage.clone()).filter(|it| it.key == key);
        let (count, expected) = coverage.map(|it| (it.count, it.expected)).unzip();
        let columns = Columns { key, count, expected: expected.flatten() };
        // A schedule loses no column that a reader has, so the longest list has all.
        let tables = chain.iter().flat_map(|it| &it.reach.results);
        let widest = tables.filter(|it| schedule_behind(it.0) == Some(ground.schedule())).max_by_key(|it| it.1.len());
        let definition = widest.map(|(table, columns)| results_definition(table, columns));
        let (engine, files, name) = (self.node.engine.clone(), self.files.clone(), ground.name());
        let enter = move || {
            let lacking =
                definition.map(|it| engine.lacking_column(&it, format, output.clone())).transpose()?.flatten();
            let csv = match format {
                OutputFormat::Csv => output,
                OutputFormat::Parquet => {
                    let names = [&columns.key].into_iter().chain(&columns.count).chain(&columns.expected);
                    let names = Vec::from_iter(names.map(String::as_str));
                    engine.columns_as_csv(output, &names, COUNTED_BYTES_MAX as usize)?.unwrap_or_default().into()
                }
            };
            let Files { ledger, tallies } = &mut *files.lock();
            let tally = ledger.tally(&csv, &columns).map_err(|reason| Error::invalid(format!("{name}: {reason}")))?;
            if (tallies.len() + 1) * ledger.keys() > COUNTS_MAX {
                return Err(Error::invalid(format!("the keys of its history times its windows are over {COUNTS_MAX}")));
            }
            tallies.insert(name, (tally.into(), lacking));
            Ok(())
        };
        self.node.cpu.brief(enter).await
    }
}
