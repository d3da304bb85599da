//! What a box knows of a live result and those behind it, as the rule takes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use xorcast_catalog::{RankedSchedule, schedule_behind, window_after};
use xorcast_live::{Briefing, Page, PageId, Shelf};
use xorcast_model::engine::RESULTS_PREFIX;
use xorcast_model::{SegmentId, Window};
use xorcast_warn::{Input, Link, LinkKind, Read, Record, Statement, Statements, Terms};

use super::ground::{Draft, Ground, Grounds};
use crate::live::{Made, Rows};
use crate::{Error, Node, Result};

/// The segments that each of an island's own earlier results was made from, if they were once enough.
#[derive(Default)]
pub(super) struct PageSegments(BTreeMap<PageId, BTreeSet<SegmentId>>);

struct Clerk<'a> {
    briefing: &'a Briefing,
    all: &'a [RankedSchedule],
    terms: &'a Terms,
    statements: &'a Statements,
    /// The island's own earlier results that were made from all the segments which it has now.
    full_pages: &'a PageSegments,
}

pub(super) async fn draft(
    node: &Node,
    (all, terms, statements): (&[RankedSchedule], &Terms, &Statements),
    full_pages: &mut PageSegments,
    top: Arc<Made>,
) -> Result<Draft> {
    full_pages.renew(node, &top).await;
    let (briefing, mut counting) = (node.live.briefing(), Vec::new());
    let unread = &BTreeSet::from_iter(node.link.grid().segments()) - &top.figures.label.segments;
    let clerk = Clerk { briefing: &briefing, all, terms, statements, full_pages };
    let mut draft = Draft::walk(Ground::Live(top), statements, |ground, is_newest, behind| {
        let counts = statements.of(ground.schedule()).is_some_and(Statement::counts_by_key);
        counting.extend((is_newest && counts && terms.missing_max > 0.0).then(|| ground.clone()));
        clerk.record(ground, is_newest, behind)
    })?;
    // Nothing says whether a live result has all that it will get.
    for ground in counting {
        let before = match &ground {
            Ground::Live(made) => {
                let window_s = clerk.schedule(&made.schedule)?.schedule.window_s;
                let window = window_after(made.figures.label.window, -i64::from(window_s));
                node.made_for_alert(&made.schedule, window).await.ok()
            }
            _ => None,
        };
        draft.before.insert(ground.name(), before.into_iter().map(Ground::Live).collect());
        draft.before_cut.insert(ground.name(), last_uncut(&briefing, ground.schedule()));
    }
    draft.chain.unread = unread;
    Ok(draft)
}

/// A box has them only if some schedule looks back on them.
fn last_uncut(briefing: &Briefing, schedule: &str) -> Vec<Ground> {
    let table = format!("{RESULTS_PREFIX}{schedule}");
    let Some(Shelf { uncut, listed, .. }) = briefing.history.get(&table) else { return Vec::new() };
    let kept = |&window| Some(Ground::Kept(schedule.into(), PageId::new(&table, window, listed.get(&window)?.edition)));
    uncut.iter().filter_map(kept).collect()
}

impl PageSegments {
    async fn renew(&mut self, node: &Node, top: &Made) {
        let (mut known, segments) = (std::mem::take(&mut self.0), &top.figures.label.segments);
        let inputs = top.chain().into_iter().flat_map(|it| &it.recipe).flat_map(|it| it.inputs.values());
        let own = inputs.flat_map(BTreeMap::values).flatten().filter_map(|rows| match rows {
            Rows::Kept { id, .. } if id.edition == 0 => Some(*id),
            _ => None,
        });
        for id in BTreeSet::from_iter(own) {
            let made_from = match known.remove(&id).filter(|it| segments.is_subset(it)) {
                None if let Some(Page::Output(.., made_from)) = node.live.read_page(id).await => made_from,
                known => known,
            };
            self.0.extend(made_from.filter(|it| segments.is_subset(it)).map(|it| (id, it)));
        }
    }
}

impl Clerk<'_> {
    fn schedule(&self, name: &str) -> Result<&RankedSchedule> {
        self.all.iter().find(|it| it.name == name).ok_or_else(|| Error::invalid(format!("schedule {name:?} has gone")))
    }

    fn record(&self, ground: &Ground, is_newest: bool, behind: &mut Grounds) -> Result<Record> {
        let (of, recipe) = match ground {
            Ground::Live(made) => (self.schedule(&made.schedule)?, made.recipe.as_ref()),
            _ => (self.schedule(ground.schedule())?, None),
        };
        let window = match ground {
            Ground::Live(made) => made.figures.label.window,
            Ground::Kept(_, PageId { window, .. }) | Ground::Committed(_, window, _) => *window,
        };
        let mut reads = BTreeMap::new();
        for (table, input) in self.statements.of(&of.name).iter().flat_map(|it| &it.inputs) {
            let shelf = recipe.and_then(|it| it.briefing.history.get(table));
            let (windows, mut read) = (recipe.and_then(|it| it.inputs.get(table)), Read::of(input.clone()));
            match (input, windows) {
                (Input::Lookup, _) => {}
                (Input::Results(_), Some(windows)) => {
                    let link = |(&at, rows): (&Window, &Option<Rows>)| Link {
                        window: at,
                        result: rows.as_ref().map(|it| ground_of(table, it).join(behind)),
                        kind: self.kind(at, rows, window, of, shelf),
                    };
                    read.links = windows.iter().map(link).collect();
                }
                // A box keeps a result without what that was made from.
                (Input::Results(_), None) => read.links.push(Link { window, result: None, kind: LinkKind::OutOfReach }),
                (Input::Readings | Input::Forecasts, _) => {
                    read.is_short = [true, of.reach.beyond_s() > 0];
                    read.is_out_of_reach = windows.into_iter().flatten().any(|(&at, it)| is_outdated(shelf, at, it));
                }
            }
            reads.insert(table.clone(), read);
        }
        let unconfirmed = of.schedule.tables.iter().find(|&it| is_newest && self.briefing.unconfirmed.contains(it));
        let flaw = unconfirmed.map(|table| format!("reads table {table:?}, which is not confirmed"));
        let flaw = self.is_void(ground).then(|| "is void".into()).or(flaw);
        let is_of_earlier_sql = recipe.is_some_and(|it| it.query.sql != of.schedule.sql);
        Ok(Record { schedule: of.name.clone(), is_of_earlier_sql, flaw, reads, ..Record::default() })
    }

    fn is_void(&self, ground: &Ground) -> bool {
        let Ground::Kept(schedule, id) = ground else { return false };
        let shelf = self.briefing.history.get(&format!("{RESULTS_PREFIX}{schedule}"));
        shelf.and_then(|it| it.listed.get(&id.window)).is_some_and(|it| it.is_void)
    }

    fn kind(
        &self,
        at: Window,
        rows: &Option<Rows>,
        own: Window,
        of: &RankedSchedule,
        shelf: Option<&Shelf>,
    ) -> LinkKind {
        let is_recent =
            (own.start_unix_s - at.start_unix_s - i64::from(of.schedule.window_s)) * 1000 < self.terms.stale_after_ms;
        match rows {
            _ if (own..window_after(own, of.schedule.window_s.into())).contains(&at) => LinkKind::Own,
            _ if is_outdated(shelf, at, rows) => LinkKind::OutOfReach,
            Some(Rows::Kept { id, .. }) if id.edition == 0 && !self.full_pages.0.contains_key(id) => LinkKind::Growing,
            // An island cannot tell whose rows a job lacked.
            Some(Rows::Kept { id, is_provisional: true }) if id.edition != 0 && is_recent => LinkKind::Growing,
            _ => LinkKind::Other,
        }
    }
}

fn ground_of(table: &str, rows: &Rows) -> Ground {
    match rows {
        Rows::Live(made) => Ground::Live(made.clone()),
        Rows::Kept { id, .. } => Ground::Kept(schedule_behind(table).unwrap_or_default().into(), *id),
    }
}

/// Whether a job would read other rows.
fn is_outdated(shelf: Option<&Shelf>, window: Window, rows: &Option<Rows>) -> bool {
    match rows {
        Some(Rows::Live(_)) => false,
        Some(Rows::Kept { id, .. }) => shelf.is_none_or(|it| it.may_have_more(window, Some(id.edition))),
        None => shelf.is_none_or(|it| it.may_have_more(window, None)),
    }
}
