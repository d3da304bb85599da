//! A result behind a finding, committed or live, and the walk that finds them all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::OptionFuture;
use xorcast_catalog::{COUNTED_BYTES_MAX, Leadership, scheduled_id};
use xorcast_live::{Page, PageId};
use xorcast_model::Window;
use xorcast_model::engine::{OutputFormat, RESULTS_PREFIX};
use xorcast_warn::{Chain, LinkKind, Record, Statements};

use crate::live::Made;
use crate::{Error, Node, Result};

/// From one result to another, in all of a chain. Only lookbacks on lookbacks come near it.
const LINKS_MAX: usize = 200_000;

#[derive(Clone)]
pub(super) enum Ground {
    /// By its schedule, window and revision.
    Committed(String, Window, u32),
    Live(Arc<Made>),
    /// This box's copy of an earlier result of that schedule.
    Kept(String, PageId),
}

/// By name.
pub(super) type Grounds = BTreeMap<String, Ground>;

/// A chain whose records have yet to get their tallies.
#[derive(Default)]
pub(super) struct Draft {
    pub chain: Chain,
    /// Of each record.
    pub grounds: Grounds,
    /// By the name of a record that has a `before`, the results for that.
    pub before: BTreeMap<String, Vec<Ground>>,
    /// Likewise for its `before_cut`.
    pub before_cut: BTreeMap<String, Vec<Ground>>,
}

impl Draft {
    /// `account` is told whether a result is among the newest, and adds those that it links to.
    pub fn walk(
        top: Ground,
        statements: &Statements,
        mut account: impl FnMut(&Ground, bool, &mut Grounds) -> Result<Record>,
    ) -> Result<Self> {
        let mut draft = Self { chain: Chain { top: top.name(), ..Chain::default() }, ..Self::default() };
        let (mut seen, mut links) = ([BTreeSet::new(), BTreeSet::new()], 0);
        let (mut newest, mut earlier) = (vec![top], Vec::new());
        while let Some((ground, is_newest)) =
            newest.pop().map(|it| (it, true)).or_else(|| Some((earlier.pop()?, false)))
        {
            if draft.grounds.contains_key(&ground.name()) {
                continue;
            }
            let mut behind = Grounds::new();
            let mut record = account(&ground, is_newest, &mut behind)?;
            let examined =
                Vec::from_iter(record.examined(statements).map(|(table, link)| (table.clone(), link.clone())));
            record.reads.values_mut().for_each(|it| it.links = Vec::new());
            links += examined.len();
            if links > LINKS_MAX {
                return Err(Error::invalid(format!(
                    "its lookbacks read over {LINKS_MAX} results, and are not said to handle gaps with --handles-gaps"
                )));
            }
            for (table, link) in examined {
                let is_newest = is_newest && link.kind == LinkKind::Own;
                let name = link.result.as_ref().filter(|_| link.kind != LinkKind::OutOfReach);
                let new = name.filter(|&it| seen[usize::from(is_newest)].insert(it.clone()));
                if is_newest { &mut newest } else { &mut earlier }.extend(new.and_then(|it| behind.remove(it)));
                record.reads.entry(table).and_modify(|it| it.links.push(link));
            }
            draft.chain.records.insert(ground.name(), record);
            draft.grounds.insert(ground.name(), ground);
        }
        Ok(draft)
    }
}

impl Ground {
    pub fn name(&self) -> String {
        match self {
            Self::Committed(schedule, window, revision) => scheduled_id(schedule, *window, *revision),
            Self::Live(made) => format!("{}@{} ({})", made.schedule, made.figures.label.window, made.figures.label.id),
            Self::Kept(schedule, id) if id.edition == 0 => format!("{schedule}@{} (live)", id.window),
            Self::Kept(schedule, id) => scheduled_id(schedule, id.window, id.revision()),
        }
    }

    /// Gives its name.
    pub fn join(self, grounds: &mut Grounds) -> String {
        let name = self.name();
        grounds.insert(name.clone(), self);
        name
    }

    pub fn schedule(&self) -> &String {
        match self {
            Self::Committed(schedule, ..) | Self::Kept(schedule, _) => schedule,
            Self::Live(made) => &made.schedule,
        }
    }

    /// Any other name stands for one content.
    pub fn may_change(&self) -> bool {
        matches!(self, Self::Kept(_, id) if id.edition == 0)
    }

    pub async fn output(&self, node: &Node, lead: Option<&Leadership>) -> Result<(OutputFormat, Bytes)> {
        let id = match self {
            Self::Live(made) => return Ok((OutputFormat::Csv, made.sheet.csv.clone())),
            Self::Kept(_, id) => Some(*id),
            Self::Committed(schedule, window, revision) => {
                let (table, briefing) = (format!("{RESULTS_PREFIX}{schedule}"), node.live.briefing());
                let listed = briefing.history.get(&table).and_then(|it| it.listed.get(window));
                listed.map(|it| PageId::new(&table, *window, it.edition)).filter(|it| it.revision() == *revision)
            }
        };
        match (OptionFuture::from(id.map(|id| node.live.read_page(id))).await.flatten(), self, lead) {
            (Some(Page::Output(format, output, ..)), ..) => Ok((format, output)),
            (_, Self::Committed(..), Some(lead)) => stored_output(node, lead, self.name()).await,
            _ => Err(Error::unavailable("its history has just changed")),
        }
    }
}

async fn stored_output(node: &Node, lead: &Leadership, id: String) -> Result<(OutputFormat, Bytes)> {
    let job = lead.study(move |it| it.job(&id).ok_or_else(|| Error::invalid(format!("{id} has gone")))).await?;
    let file = node.output_of(&job, 0)?;
    if file.bytes > COUNTED_BYTES_MAX {
        return Err(Error::invalid(format!("the output of {} has over {} MiB", job.id, COUNTED_BYTES_MAX >> 20)));
    }
    Ok((file.format, file.pieces.try_collect::<Vec<_>>().await?.concat().into()))
}
