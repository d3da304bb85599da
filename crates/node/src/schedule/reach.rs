//! How far beyond its window a schedule's job reads. Its SQL is proved to need nothing there, or its author says.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use xorcast_catalog::{GivenLookback, RankedSchedule, Reach, Rule, window_after};
use xorcast_model::engine::{Feeder, OutputFormat, Query, RESULTS_PREFIX, Unproved, schedule_behind};
use xorcast_model::{OwnWindow, Window};
use xorcast_schedule::ResultColumns;

use super::result_columns::query_tables;
use super::result_notes;
use crate::trial::Proving;
use crate::{Error, ErrorKind, Node, Result, api};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Stated {
    pub lookback_s: Option<u32>,
    pub lookahead_s: Option<u32>,
}

impl Stated {
    fn of(reach: &Reach) -> Self {
        Self { lookback_s: reach.given_lookback.and_then(|it| it.0), lookahead_s: reach.lookahead_s }
    }

    fn or(self, other: Self) -> Self {
        Self { lookback_s: self.lookback_s.or(other.lookback_s), lookahead_s: self.lookahead_s.or(other.lookahead_s) }
    }

    /// What its author has yet to say about such SQL.
    fn lacks(self, Unproved { reason, reason_ahead, least_lookback_s }: &Unproved, window_s: u32) -> Option<String> {
        let least_s = least_lookback_s.div_ceil(window_s).saturating_mul(window_s);
        let back = match self.lookback_s {
            Some(given_s) if given_s >= *least_lookback_s => None,
            _ if least_s > 0 => Some(format!(
                "The SQL tests for rows from {least_lookback_s} s before its window: give --lookback {least_s} or more. \
                 Every use of a table then has those rows, unless it tests for its own start"
            )),
            _ => Some(format!(
                "The SQL {reason}, so it may need other windows: give --lookback SECONDS for earlier rows (and \
                 --lookahead for later ones), or --lookback 0 to run it on the window's rows alone"
            )),
        };
        let ahead = reason_ahead.as_ref().filter(|_| self.lookahead_s.is_none()).map(|reason| {
            format!("The SQL {reason}: give --lookahead SECONDS, or --lookahead 0 to read nothing after the close")
        });
        [back, ahead].into_iter().flatten().reduce(|back, ahead| format!("{back}. {ahead}"))
    }
}

/// It is kept like any option, for as long as there is a lookahead.
pub(super) fn with_forecasts(reach: Reach, asked: Option<bool>, earlier: Option<&RankedSchedule>) -> Result<Reach> {
    let looks_ahead = reach.lookahead_s > Some(0);
    if asked == Some(true) && !looks_ahead {
        return Err(Error::invalid("--forecasts needs --lookahead SECONDS, which says how far they are read"));
    }
    let reads_forecasts = asked.or(earlier.and_then(|it| it.reach.reads_forecasts)).filter(|&it| it && looks_ahead);
    Ok(Reach { reads_forecasts, ..reach })
}

impl Node {
    /// A schedule whose query stays as it is keeps its reach, whichever release worked that out.
    pub(super) async fn reach(
        &self,
        sql: &str,
        window_s: u32,
        asked: Stated,
        earlier: Option<&RankedSchedule>,
    ) -> Result<Reach> {
        let same = earlier.filter(|it| it.schedule.sql == sql && it.schedule.window_s == window_s);
        if let Some(same) = same.filter(|_| asked == Stated::default()) {
            return Ok(same.reach.clone());
        }
        let with = |kept: Option<&RankedSchedule>| kept.map_or(asked, |it| asked.or(Stated::of(&it.reach)));
        let (stated, rules) = (with(earlier), self.catalog.rules());
        // Other SQL keeps the reach as it keeps any option, but that is no word about what it needs.
        if let Some(advice) = self.prove_local(sql, window_s).await?.and_then(|it| with(same).lacks(&it, window_s)) {
            return Err(Error::invalid(format!("this schedule needs to be told how far it reads. {advice}")));
        }
        if let Some(Reach { lookback_s: earlier_s @ 1.., given_lookback: None, .. }) = earlier.map(|it| &it.reach)
            && stated.lookback_s.is_none()
        {
            return Err(Error::invalid(format!(
                "the schedule looks back {earlier_s} s, and this SQL does not ask for that: give --lookback {earlier_s} \
                 to keep it, or --lookback 0"
            )));
        }
        if stated.lookahead_s > Some(0) && !rules.has(Rule::StatedReach) {
            return Err(Error::invalid("a --lookahead above 0 needs the upgrade to be finalized"));
        }
        Ok(Reach {
            lookback_s: stated.lookback_s.unwrap_or(0),
            given_lookback: rules.has(Rule::StatedRanges).then_some(GivenLookback(stated.lookback_s)),
            lookahead_s: stated.lookahead_s.filter(|_| rules.has(Rule::StatedReach)),
            ..Reach::default()
        })
    }

    /// Those of an earlier release, and those whose proof rested on another schedule's SQL, which has changed.
    /// Until an upgrade is finalized, the log could not record the operator's answer.
    pub async fn unproved_schedules(&self) -> Result<Vec<api::UnprovedSchedule>> {
        let all = self.catalog.ranked_schedules(self.deadline()).await?;
        let mut found = self.unstated_alerts(&all).await?;
        for of in all.iter().filter(|it| !it.reach.results.is_empty()) {
            let mut present = ResultColumns::new();
            for below in
                all.iter().filter(|it| of.reach.results.keys().any(|table| schedule_behind(table) == Some(&it.name)))
            {
                present.insert(format!("{RESULTS_PREFIX}{}", below.name), self.own_columns(below, &all).await?);
            }
            found.extend(result_notes::read_without_zones(of, &present).map(|table| api::UnprovedSchedule {
                schedule: of.name.clone(),
                reason: format!(
                    "an earlier release set it, so it takes the days of the instants in {table} in UTC, and not in their \
                     own zone. Run `xorcast schedule set --name {}` again with its SQL",
                    of.name
                ),
            }));
        }
        for RankedSchedule { name, schedule, reach, .. } in all {
            let unproved = match self.prove_local(&schedule.sql, schedule.window_s).await {
                // Its jobs fail, and say why.
                Err(error) if matches!(error.kind, ErrorKind::Invalid | ErrorKind::NotFound) => None,
                outcome => outcome?.filter(|_| self.catalog.rules().has(Rule::StatedReach)),
            };
            let Some(advice) = unproved.and_then(|it| Stated::of(&reach).lacks(&it, schedule.window_s)) else {
                continue;
            };
            let reason = format!(
                "it looks back {} s and ahead {} s, which is not proved to be enough. Run `xorcast schedule set --name {name}` \
                 again with its SQL. {advice}",
                reach.lookback_s,
                reach.lookahead_s.unwrap_or(0)
            );
            found.push(api::UnprovedSchedule { schedule: name, reason });
        }
        Ok(found)
    }

    async fn prove_local(&self, sql: &str, window_s: u32) -> Result<Option<Unproved>> {
        // No SQL reads a table without that word, and an engine without SQL has no outlines.
        if !sql.to_lowercase().contains("from") {
            return Ok(None);
        }
        let plain = self.query(sql, OutputFormat::Csv).await?;
        let query_of = |sql: &str, window_s: u32| {
            let start = Window::containing(plain.now_unix_ms / 1000, window_s);
            let window = Some(OwnWindow::Between(start..window_after(start, window_s.into())));
            Query { sql: sql.to_owned(), window, ..plain.clone() }
        };
        let (mut query, mut feeders) = (query_of(sql, window_s), BTreeMap::new());
        let mut names = Vec::from_iter(self.add_result_tables(&mut query).await?.into_keys());
        let all = if names.is_empty() { Vec::new() } else { self.catalog.ranked_schedules(self.deadline()).await? };
        while let Some(name) = names.pop() {
            if let Some(of) = all.iter().find(|it| schedule_behind(&name) == Some(&it.name))
                && let Entry::Vacant(place) = feeders.entry(name)
            {
                let mut query = query_of(&of.schedule.sql, of.schedule.window_s);
                query.tables.extend(query_tables(&of.reach.results));
                place.insert(Feeder { query, reads_other_windows: of.reach.beyond_s() > 0 });
                names.extend(of.reach.results.keys().cloned());
            }
        }
        self.try_out(Proving { query, feeders }).await
    }
}
