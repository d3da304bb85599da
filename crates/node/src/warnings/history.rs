//! What the results that a query reads may lack: some keys' readings, or a column that was added later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use xorcast_catalog::Coverage;
use xorcast_live::tally;
use xorcast_model::engine::QueryTable;
use xorcast_model::{Digest, Window};
use xorcast_warn::{Ledger, Look};

use super::ground::Ground;
use crate::{Error, Node, Result};

const FETCHES_AT_ONCE_MAX: usize = 16;

/// What an alert remembers of one schedule's reading of one table of results, so that it reads each result once.
#[derive(Default)]
pub(super) struct History {
    ledger: Arc<Mutex<Ledger>>,
    /// The table's definition, and the columns that are read.
    wanted: (String, Vec<usize>),
    /// By the name of a result, its shape.
    shapes: BTreeMap<String, Digest>,
    /// By shape, one of those columns that it lacks.
    lacking: BTreeMap<Digest, Option<String>>,
}

impl History {
    /// By key, its newest short result and the share that this lacks.
    pub async fn shortfalls(
        &self,
        node: &Node,
        coverage: &Coverage,
        looks: Vec<(Look, &Ground)>,
        accepted_from: Option<Window>,
        missing_max: f64,
    ) -> Result<BTreeMap<String, (String, f64)>> {
        let (looks, grounds): (Vec<_>, Vec<_>) = looks.into_iter().unzip();
        let (ledger, looks) = (self.ledger.clone(), Arc::new(looks));
        let (own, wanted) = (ledger.clone(), looks.clone());
        let lacking = node.cpu.brief(move || own.lock().turn_to(&wanted)).await;
        let enter = |place: usize| enter(node, grounds[place], coverage.clone(), ledger.clone());
        let entries = stream::iter(Vec::from_iter(lacking.into_iter().map(enter)));
        entries.buffer_unordered(FETCHES_AT_ONCE_MAX).try_collect::<()>().await?;
        Ok(node.cpu.brief(move || ledger.lock().shortfalls(&looks, accepted_from, missing_max)).await)
    }

    /// The last of these results that lacks one of the columns, with that column.
    pub async fn lacking_column(
        &mut self,
        node: &Node,
        table: &QueryTable,
        columns: Vec<usize>,
        results: &[&Ground],
    ) -> Result<Option<(String, String)>> {
        let (wanted, mut shapes, mut found) = ((table.definition.clone(), columns), BTreeMap::new(), None);
        if std::mem::replace(&mut self.wanted, wanted) != self.wanted {
            self.lacking.clear();
        }
        for ground in results {
            let name = ground.name();
            let shape = if let Some(&known) = self.shapes.get(&name) { known } else { ground.shape().await? };
            if !self.lacking.contains_key(&shape) {
                let ((format, output), table, columns) =
                    (ground.output(node).await?, table.clone(), self.wanted.1.clone());
                let lacking = node.with_examiner(move |it| it.lacking_column(&table, &columns, format, output)).await?;
                self.lacking.insert(shape, lacking);
            }
            found = self.lacking[&shape].clone().map(|column| (name.clone(), column)).or(found);
            shapes.insert(name, shape);
        }
        let in_use = BTreeSet::from_iter(shapes.values());
        self.lacking.retain(|shape, _| in_use.contains(shape));
        self.shapes = shapes;
        Ok(found)
    }
}

async fn enter(node: &Node, ground: &Ground, coverage: Coverage, ledger: Arc<Mutex<Ledger>>) -> Result<()> {
    let columns = Vec::from_iter([&coverage.key, &coverage.count].into_iter().chain(&coverage.expected));
    let (csv, name) = (ground.text(node, &columns).await?, ground.name());
    let enter = move || {
        // Earlier SQL may lack the columns, and its keys then count as missing.
        let counts = tally(&csv, &coverage).unwrap_or_default();
        let due = coverage.of_expected().and_then(|it| tally(&csv, &it).ok());
        let rows = counts.iter().map(|(key, count)| (key, count, due.as_ref().and_then(|it| it.get(key))));
        ledger.lock().enter(name, rows)
    };
    node.cpu.brief(enter).await.map_err(|reason| Error::invalid(format!("its history is too large: {reason}")))
}
