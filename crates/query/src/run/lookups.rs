//! Joins chunks with lookups, and keeps the large lookups from stage to stage.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use parking_lot::Mutex;
use xorcast_codec::{HeadColumns, Join, JoinKind, Lookup};
use xorcast_model::engine::{self, Resources, Sink, Source};
use xorcast_model::{Digest, MemoryBudget};

use super::pass::head_columns;
use super::{Limits, Sides, execute, relabel};
use crate::error::{external, failed};
use crate::leaf::{self, Joined, Leaf, Origin, stored_schema};
use crate::sql::SESSION;

/// Lookups may hold this fraction of the scratch memory. One that is larger by itself is searched on disk.
const BUDGET_FRACTION: usize = 4;
const KEPT_MAX: usize = 8;
/// A smaller one is built again in a few milliseconds.
const KEPT_BYTES_MIN: usize = 256 << 10;

/// The joins of one scan, ready to run.
#[derive(Clone)]
pub struct Joiner(Arc<[Step]>);

struct Step {
    schema: SchemaRef,
    lookup: Arc<Lookup>,
    kind: JoinKind,
    columns: HeadColumns,
    /// Over `columns` alone.
    key: Vec<Arc<dyn PhysicalExpr>>,
}

impl Joiner {
    /// Also gives the source whose chunks it takes.
    pub fn new<'a>(mut joined: &'a Joined, sides: &Sides) -> Result<(Self, &'a Source)> {
        let mut steps = Vec::new();
        loop {
            let (leaf, scan) = Leaf::of(&joined.rows).expect("a join is folded into a leaf");
            let (columns, schema) = head_columns(leaf, scan, &joined.key.iter().collect_vec())?;
            let key =
                joined.key.iter().map(|part| SESSION.create_physical_expr(part.clone(), &schema)).try_collect()?;
            let lookup = sides.lookups.get(joined, sides)?;
            steps.insert(0, Step { schema: leaf.schema.clone(), lookup, kind: joined.kind, columns, key });
            match &leaf.origin {
                Origin::Joined(earlier) => joined = earlier,
                Origin::Stored(source) => return Ok((Self(steps.into()), source)),
                _ => unreachable!("a join is folded into stored rows"),
            }
        }
    }

    pub fn run(&self, chunks: &[Bytes], out: Sink<'_>) -> engine::Result<()> {
        run(&self.0, chunks, out)
    }
}

fn run(steps: &[Step], chunks: &[Bytes], out: Sink<'_>) -> engine::Result<()> {
    let Some((Step { schema, lookup, kind, columns, key }, later)) = steps.split_first() else {
        return chunks.iter().cloned().try_for_each(out);
    };
    let keys_of = |heads: &RecordBatch| {
        let part = |part: &Arc<dyn PhysicalExpr>| Ok(("", part.evaluate(heads)?.into_array(heads.num_rows())?));
        RecordBatch::try_from_iter(key.iter().map(part).collect::<Result<Vec<_>>>().map_err(failed)?).map_err(failed)
    };
    Join { schema, lookup, kind: *kind, key: columns, keys_of: &keys_of }
        .run(chunks, &mut |chunk| run(later, &[chunk], out))
}

/// The lookups that this box has built, the last used last.
#[derive(Default)]
pub struct Lookups(Mutex<Vec<(Name, Arc<Slot>)>>);

/// Locked while it is built, so that it is built once.
type Slot = Mutex<Option<Arc<Lookup>>>;

/// All that a lookup's rows depend on.
#[derive(Default, PartialEq)]
struct Name {
    key_columns: usize,
    /// Plans compare their leaves by name alone, so the plans inside those are listed too.
    plans: Vec<LogicalPlan>,
    joins: Vec<(JoinKind, Vec<Expr>)>,
    chunks: Vec<Digest>,
}

impl Name {
    /// Returns false if the plan reads anything but tables.
    fn add(&mut self, plan: &LogicalPlan, sides: &Sides) -> Result<bool> {
        self.plans.push(plan.clone());
        let walk = plan.apply_with_subqueries(|node| {
            let is_named = match Leaf::of(node).map(|(leaf, _)| &leaf.origin) {
                Some(Origin::Stored(table @ Source::Table(_))) => {
                    for chunk in sides.chunks(table)?.iter() {
                        self.chunks.push(Digest::of(&chunk.read_all()?));
                    }
                    self.chunks.push(Digest::default());
                    true
                }
                Some(Origin::Side(plan)) => self.add(plan, sides)?,
                Some(Origin::Joined(joined)) => {
                    self.joins.push((joined.kind, joined.key.clone()));
                    self.add(&joined.rows, sides)? && self.add(&joined.lookup, sides)?
                }
                _ => !matches!(node, LogicalPlan::TableScan(_)),
            };
            Ok(if is_named { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
        });
        Ok(walk? != TreeNodeRecursion::Stop)
    }
}

impl Lookups {
    fn get(&self, joined: &Joined, sides: &Sides) -> Result<Arc<Lookup>> {
        let mut name = Name { key_columns: joined.key.len(), ..Name::default() };
        if !name.add(&joined.lookup, sides)? {
            return build(joined, sides);
        }
        let slot = {
            let mut kept = self.0.lock();
            let known = kept.extract_if(.., |(other, _)| *other == name).next();
            let (name, slot) = known.unwrap_or((name, Arc::default()));
            kept.push((name, slot.clone()));
            slot
        };
        let built = {
            let mut held = slot.lock();
            let sound = held.take().filter(|it| !it.is_damaged());
            sound.map_or_else(|| build(joined, sides), Ok).inspect(|lookup| *held = Some(lookup.clone()))
        };
        drop(slot);
        self.trim(memory_bytes_max(sides.resources));
        built
    }

    fn trim(&self, mut room_bytes: usize) {
        let (mut kept, mut count) = (self.0.lock(), 0);
        kept.reverse();
        kept.retain(|(_, slot)| {
            // Whoever is building it trims afterwards.
            if Arc::strong_count(slot) > 1 {
                return true;
            }
            let Some(lookup) = slot.lock().clone().filter(|it| it.bytes() >= KEPT_BYTES_MIN) else { return false };
            let Some(rest) = room_bytes.checked_sub(lookup.memory_bytes()) else { return false };
            (room_bytes, count) = (rest, count + 1);
            count <= KEPT_MAX
        });
        kept.reverse();
    }
}

fn memory_bytes_max(resources: &Resources) -> usize {
    resources.scratch.budget().limit_bytes() / BUDGET_FRACTION
}

fn build(joined: &Joined, sides: &Sides) -> Result<Arc<Lookup>> {
    let (plan, schema) = (sides.bind_all(joined.lookup.clone())?, stored_schema(joined.lookup.schema()));
    let resources = sides.resources;
    let scan = |visit: super::Emit<'_>| {
        execute(plan.clone(), Limits::of(resources), &mut |batch| visit(relabel(&batch, &schema)?))
    };
    // It may outlive the job, so it has a spill file of its own.
    let scratch_for = |bytes| match bytes <= memory_bytes_max(resources) {
        true => resources.scratch.for_job(),
        false => resources.scratch.with_budget(MemoryBudget::new(0)),
    };
    Lookup::build(&schema, joined.key.len(), &scan, scratch_for).map(Arc::new).map_err(external)
}

/// The joiner of the plan's scan, if that has joins.
pub fn of_map(plan: &LogicalPlan, sides: &Sides) -> Result<Option<Joiner>> {
    leaf::joins(plan).first().map(|joined| Ok(Joiner::new(joined, sides)?.0)).transpose()
}
