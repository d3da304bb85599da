//! A query's plan, as the cluster sees it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::datatypes::{Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use xorcast_model::engine::{
    EngineError, KeyOrigin, Lender, NamedValues, OUT_OF_MEMORY, OutputFormat, Plan, Printer, Query, QueryTable,
    Resources, Result, ResultFile, Reuse, Sink, Source, Stage, StageId, StageInfo, Step,
};
use xorcast_model::meter::metered;
use xorcast_model::{Blob, Digest, Window};
use xorcast_table::{ParquetWriter, Table, csv_header};

use crate::cut::{self, Cut, InputSpec, Sizes, StageSpec};
use crate::error::{failed, invalid};
use crate::leaf::collect_sources;
use crate::print::SqlPrinter;
use crate::results::{self, Uses};
use crate::reuse;
use crate::run::{self, Limits, Lookups, Sides, SqlStage};
use crate::sql::{self, Compiled};

#[derive(Clone)]
pub struct SqlPlan {
    pub query: Compiled,
    format: OutputFormat,
    table_bytes: BTreeMap<String, u64>,
    pub output: SchemaRef,
    lookups: Arc<Lookups>,
    /// For the results that it reads.
    sort_bytes_max: usize,
    /// Of the SQL and the tables' definitions. A query that reads the time has none.
    fingerprint: Option<Digest>,
    definitions: BTreeMap<String, String>,
    tables: Arc<[Table]>,
    /// The map of another query, which the first stage has in place of its own.
    lent: Option<InputSpec>,
    lost_bets: StageId,
}

impl SqlPlan {
    pub fn new(query: &Query, lookups: Arc<Lookups>, sort_bytes_max: usize) -> Result<Self> {
        let tables: Vec<Table> = query.tables.iter().map(|table| Table::parse(&table.definition)).try_collect()?;
        let sizes = tables.iter().zip(&query.tables).map(|(table, pinned)| (table.name().to_owned(), pinned.bytes));
        let compiled = sql::compile(query, &tables).map_err(invalid)?;
        run::check(&compiled.plan).map_err(invalid)?;
        let columns = compiled.header.iter().zip(compiled.plan.schema().fields());
        let fields = columns.map(|(name, field)| Field::new(name, field.data_type().clone(), true)).collect_vec();
        let plan = Self {
            query: compiled,
            format: query.format,
            table_bytes: sizes.collect(),
            output: Arc::new(Schema::new(fields)),
            lookups,
            sort_bytes_max,
            fingerprint: reuse::of_query(query, &tables),
            definitions: query.tables.iter().map(|table| (table.name.clone(), table.definition.clone())).collect(),
            tables: tables.into(),
            lent: None,
            lost_bets: 0,
        };
        plan.cut(Sizes::default())?;
        Ok(plan)
    }

    fn spec(&self, info: &StageInfo) -> Result<StageSpec> {
        let cut = self.cut(Sizes { behind: info.id, measured: &[] })?;
        let spec = cut.stages.into_iter().nth(cut::ordinal(info.id));
        spec.filter(|spec| spec.info() == *info).ok_or_else(planned_otherwise)
    }

    fn write(&self, plan: LogicalPlan, limits: Limits, file: Sink<'_>) -> Result<()> {
        match self.format {
            OutputFormat::Csv => {
                file(self.output_header())?;
                run::execute(plan, limits, &mut |batch| file(run::csv_rows(&batch, self.output.fields().len())?))
            }
            OutputFormat::Parquet => {
                let mut writer = ParquetWriter::new(&self.output)?;
                run::execute(plan, limits, &mut |batch| {
                    file(writer.write(&run::relabel(&batch, &self.output)?)?.into())
                })?;
                file(writer.finish()?.into())
            }
        }
    }

    fn bets_on_short_rows(&self, behind: StageId) -> bool {
        let walk = self.query.plan.apply_with_subqueries(|node| {
            let is_join = matches!(node, LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_));
            Ok(if is_join { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        });
        behind & cut::SHORT_ROWS_BET == 0 && matches!(walk, Ok(TreeNodeRecursion::Stop))
    }

    fn cut(&self, sizes: Sizes) -> Result<Cut> {
        cut::cut(&self.query, self.format, &self.table_bytes, sizes, self.lent.as_ref()).map_err(invalid)
    }
}

fn planned_otherwise() -> EngineError {
    EngineError::Local("this box plans the query differently: do all boxes run the same version?".into())
}

impl Plan for SqlPlan {
    fn tables(&self) -> Vec<String> {
        self.query.tables.clone()
    }

    fn next_step(&self, finished: &[(StageId, u64)]) -> Result<Step> {
        let cut = self.cut(Sizes { behind: self.lost_bets, measured: finished })?;
        if let Some(stage) = cut.stages.iter().find(|stage| finished.iter().all(|(id, _)| *id != stage.id)) {
            return Ok(Step::Run(stage.info()));
        }
        let mut sources = Vec::new();
        collect_sources(&cut.finish.ok_or_else(planned_otherwise)?, false, &mut sources);
        Ok(Step::Finish(sources))
    }

    fn losing(self: Arc<Self>, bets: StageId) -> Arc<dyn Plan> {
        Arc::new(Self { lost_bets: self.lost_bets | bets & cut::BET_BITS, ..Arc::unwrap_or_clone(self) })
    }

    fn bet_lost_by(&self, failure: &str) -> Option<StageId> {
        (failure.starts_with(OUT_OF_MEMORY) && self.bets_on_short_rows(self.lost_bets)).then_some(cut::SHORT_ROWS_BET)
    }

    fn printer(&self, info: &StageInfo, resources: &Resources) -> Result<Option<Arc<dyn Printer>>> {
        SqlPrinter::of(self.spec(info)?.print, resources)
    }

    fn writer_after(&self, info: &StageInfo) -> Option<StageInfo> {
        let cut = self.cut(Sizes { behind: info.id, measured: &[(info.id, u64::MAX / 4)] }).ok()?;
        let [last, sample, writer] = cut.stages.get(cut::ordinal(info.id)..)? else { return None };
        let (result, splitters, written) = (Source::Stage(info.id), Source::Stage(sample.id), writer.info());
        let is_plain = last.id == info.id && sample.role == cut::Role::Samples && writer.inputs.len() == 1;
        (is_plain && written.writes_output && written.inputs == [result] && written.sides == [splitters])
            .then_some(written)
    }

    fn splitters(
        &self,
        writer: &StageInfo,
        sample: &[Bytes],
        parts: usize,
        resources: &Resources,
    ) -> Result<Vec<Bytes>> {
        run::splitters(&self.spec(writer)?.inputs[0], sample, parts, resources)
    }

    fn reuse(&self, info: &StageInfo) -> Option<Reuse> {
        Some(reuse::of_stage(self.fingerprint?, &self.spec(info).ok()?))
    }

    fn meaning(&self) -> String {
        let mut steps = vec![self.query.order.iter().join(", ")];
        _ = self.query.plan.apply_with_subqueries(|node| {
            // The step that keeps one row of each key reads every column.
            if sql::with_copies(node).is_some() {
                return Ok(TreeNodeRecursion::Jump);
            }
            steps.push(node.display().to_string());
            Ok(TreeNodeRecursion::Continue)
        });
        steps.join("\n")
    }

    fn also_answers(&self, query: &Query) -> bool {
        self.fingerprint.is_some() && self.fingerprint == reuse::of_query(query, &self.tables)
    }

    fn borrowing(&self, lender: &Lender) -> Option<Arc<dyn Plan>> {
        let agrees = |it: &QueryTable| self.definitions.get(&it.name).is_none_or(|own| *own == it.definition);
        if !lender.query.tables.iter().all(agrees) {
            return None;
        }
        let lenders = Self::new(&lender.query, self.lookups.clone(), self.sort_bytes_max).ok()?;
        let lent = cut::lent_by(lenders.spec(&lender.info).ok()?)?;
        let plan = Self { lent: Some(lent.clone()), ..self.clone() };
        let (own, borrowed) = (self.cut(Sizes::ALL_LARGE).ok()?.stages, plan.cut(Sizes::ALL_LARGE).ok()?.stages);
        // A further stage would store and shuffle again what was borrowed.
        let is_gain = borrowed.len() <= own.len() && cut::has_map(borrowed.first()?, &lent);
        // The lender's streams go to the stage that really runs first, and a bet may put another in front.
        let first = plan.cut(Sizes { behind: plan.lost_bets, measured: &[] }).ok()?.stages.into_iter().next()?;
        (is_gain && cut::has_map(&first, &lent)).then(|| Arc::new(plan) as Arc<dyn Plan>)
    }

    fn stage(&self, info: &StageInfo, sides: Vec<Vec<Blob>>, resources: &Resources) -> Result<Arc<dyn Stage>> {
        let (spec, sides) = (self.spec(info)?, Sides::new(&info.sides, sides, resources, &self.lookups));
        let sides = sides.betting_on_short_rows(self.bets_on_short_rows(info.id));
        Ok(Arc::new(metered(resources.working_bytes_max, || SqlStage::new(spec, &sides, resources))?))
    }

    fn finish(
        &self,
        finished: &[(StageId, u64)],
        sources: &[Source],
        inputs: Vec<Vec<Blob>>,
        resources: &Resources,
        cancelled: &AtomicBool,
        file: Sink<'_>,
    ) -> Result<()> {
        let plan =
            self.cut(Sizes { behind: self.lost_bets, measured: finished })?.finish.ok_or_else(planned_otherwise)?;
        let sides = Sides::new(sources, inputs, resources, &self.lookups).until(cancelled);
        metered(resources.working_bytes_max, || {
            self.write(sides.bind_all(plan).map_err(failed)?, Limits::of_task(resources, cancelled), file)
        })
    }

    fn empty_cell(&self) -> xorcast_model::engine::EmptyCell {
        crate::empty_cell::of(&self.query.plan)
    }

    fn output_header(&self) -> Bytes {
        csv_header(&self.output).into()
    }

    fn columns_read(&self, table: &str) -> Option<Vec<usize>> {
        Some(Uses::of(&self.query.plan, table).columns())
    }

    fn values_read(&self, table: &str) -> NamedValues {
        let definition = self.definitions.get(table).and_then(|it| Table::parse(it).ok());
        definition.map(|it| Uses::of(&self.query.plan, table).named_values(&it)).unwrap_or_default()
    }

    fn results_read(&self, table: &QueryTable, windows: &[Window]) -> Result<Vec<bool>> {
        let (uses, table) = (Uses::of(&self.query.plan, &table.name), Table::parse(&table.definition)?);
        Ok(uses.may_read(&table, windows))
    }

    fn reads_shares(&self, table: &QueryTable) -> bool {
        let column = Table::parse(&table.definition).ok().and_then(|it| xorcast_table::share_column(&it));
        column.is_some_and(|it| Uses::of(&self.query.plan, &table.name).columns().contains(&it))
    }

    fn cells_read(&self, table: &QueryTable, header: &[u8]) -> Result<xorcast_model::engine::WantedCells> {
        Uses::of(&self.query.plan, &table.name).cells(&Table::parse(&table.definition)?, header)
    }

    fn read_result(&self, table: &QueryTable, file: &ResultFile, chunks: Sink<'_>) -> Result<()> {
        let uses = Uses::of(&self.query.plan, &table.name);
        results::read(&Table::parse(&table.definition)?, file, Some(&uses), self.sort_bytes_max, chunks)
    }

    fn result_columns(&self) -> Vec<String> {
        let mut columns = xorcast_table::result_columns(&self.output);
        for (column, note) in columns.iter_mut().zip(&self.query.notes) {
            note.iter().for_each(|it| *column = it.put_on(column));
        }
        columns
    }

    fn key_origins(&self) -> Vec<KeyOrigin> {
        crate::key_origin::of_outputs(&self.query)
    }

    fn explain(&self) -> String {
        let cut = match self.cut(Sizes { behind: self.lost_bets, measured: &[] }) {
            Ok(cut) => cut,
            Err(error) => return error.to_string(),
        };
        // Only rounds gain by that bet.
        match cut.stages.iter().map(|stage| stage.bets.small_results).find(|&bet| bet != 0) {
            Some(bet) => Arc::new(self.clone()).losing(bet).explain(),
            None => crate::explain::explain(&cut),
        }
    }
}
