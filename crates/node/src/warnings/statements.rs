//! The options of an alert's chain as the rule takes them, and what `schedule set` and `doctor` say of those that it lacks.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_catalog::{RankedSchedule, Rule, schedule_behind};
use xorcast_warn::{Counting, Input, Omission, Statement, Statements};

use super::options::terms_of;
use crate::{Error, ErrorKind, Node, Result, api};

/// An alert, and all whose results reach it. Each comes once.
pub(super) fn chain<'a>(of: &'a RankedSchedule, all: &'a [RankedSchedule]) -> Vec<&'a RankedSchedule> {
    let (mut chain, mut next) = (vec![of], 0);
    while let Some(reader) = chain.get(next) {
        for source in reader.schedule.tables.iter().filter_map(|it| schedule_behind(it)) {
            let is_new = chain.iter().all(|it| it.name != source);
            chain.extend(all.iter().find(|it| is_new && it.name == source));
        }
        next += 1;
    }
    chain
}

pub(super) fn statements_of(
    alert: &RankedSchedule,
    all: &[RankedSchedule],
    is_half_way: bool,
    is_lookup: impl Fn(&String) -> bool,
) -> Statements {
    let key = alert.schedule.alert.as_ref().map(|it| &it.key);
    let statement = |RankedSchedule { name, schedule, reach, .. }: &RankedSchedule| {
        let counting = match &schedule.coverage {
            None => Counting::Nothing,
            Some(it) if Some(&it.key) != key => Counting::ByAnotherKey,
            Some(it) if it.expected.is_none() => Counting::Learnt,
            Some(_) => Counting::Stated,
        };
        let input = |table: &String| match schedule_behind(table) {
            Some(source) => Input::Results(source.into()),
            None if is_lookup(table) => Input::Lookup,
            None if reach.forecast_s().is_some() => Input::Forecasts,
            None => Input::Readings,
        };
        let inputs = BTreeMap::from_iter(schedule.tables.iter().map(|table| (table.clone(), input(table))));
        let reads_other_windows = reach.lookback_s > 0 || reach.ahead_s() > 0;
        (name.clone(), Statement { counting, inputs, reads_other_windows, handled: reach.handled_gaps.clone() })
    };
    let mut statements = Statements::new(alert.name.clone(), chain(alert, all).into_iter().map(statement).collect());
    statements.is_half_way = is_half_way;
    statements
}

impl Node {
    pub(super) fn is_half_way(&self) -> bool {
        !self.catalog.rules().has(Rule::StatedAllClears)
    }

    /// An author's word is kept like any option, but only with the SQL for which it was given.
    pub(crate) fn handled_gaps(
        &self,
        asked: Option<Vec<String>>,
        (sql, tables): (&str, &BTreeSet<String>),
        earlier: Option<&RankedSchedule>,
    ) -> Result<Option<BTreeSet<String>>> {
        let Some(asked) = asked else {
            return Ok(earlier.filter(|it| it.schedule.sql == sql).and_then(|it| it.reach.handled_gaps.clone()));
        };
        if self.is_half_way() {
            return Err(Error::new(ErrorKind::NotNow, "--handles-gaps needs the upgrade to be finalized"));
        }
        let known = |name: String| match tables.contains(&name) {
            true => Ok(name),
            false => Err(Error::invalid(format!("--handles-gaps names {name:?}, and the query reads only {tables:?}"))),
        };
        asked.into_iter().filter(|it| !it.is_empty()).map(known).collect::<Result<_>>().map(Some)
    }

    /// Refuses an alert that lacks a statement, and a change that would take one from an alert. A chain that lacks some
    /// already can be mended one schedule at a time, from below.
    pub(crate) async fn check_chains(&self, set: &RankedSchedule, before: &[RankedSchedule]) -> Result<()> {
        let after = Vec::from_iter(before.iter().filter(|it| it.name != set.name).chain([set]).cloned());
        let (mut now, then) = (self.omissions(&after).await?, self.omissions(before).await?);
        now.retain(|(alert, it)| !it.must_wait && (*alert == set.name || then.iter().all(|it| it.0 != *alert)));
        let Some((alert, _)) = now.first() else { return Ok(()) };
        let advice = Vec::from_iter(now.iter().filter(|it| it.0 == *alert).map(|it| &it.1.advice[..])).join(". And ");
        Err(Error::invalid(format!("alert {alert:?} must be told when a warning may be cleared: {advice}")))
    }

    /// Those that an earlier release has set, and those that have outgrown an island.
    pub(crate) async fn unstated_alerts(&self, all: &[RankedSchedule]) -> Result<Vec<api::UnprovedSchedule>> {
        let describe = |(schedule, Omission { advice, holds_all, .. })| {
            let effect = if holds_all { "clears no warning" } else { "may hold a warning for long" };
            api::UnprovedSchedule { schedule, reason: format!("it {effect}, since {advice}") }
        };
        let history = &self.live.briefing().history;
        let alerts = all.iter().filter(|it| it.schedule.alert.is_some());
        let stopping = alerts.filter_map(|it| {
            let reason = xorcast_live::excess(it, all, history)?;
            Some(api::UnprovedSchedule {
                schedule: it.name.clone(),
                reason: format!("it stops on an island: {reason}"),
            })
        });
        Ok(self.omissions(all).await?.into_iter().map(describe).chain(stopping).collect())
    }

    /// Each with its alert.
    async fn omissions(&self, all: &[RankedSchedule]) -> Result<Vec<(String, Omission)>> {
        if all.iter().all(|it| it.schedule.alert.is_none()) {
            return Ok(Vec::new());
        }
        let tables = self.catalog.tables(self.deadline()).await?;
        let is_lookup = |name: &String| tables.iter().any(|it| it.name == *name && it.is_lookup);
        let of_alert = |of: &RankedSchedule| {
            let omissions = statements_of(of, all, self.is_half_way(), is_lookup).omissions(&terms_of(&of.schedule)?);
            Some(Vec::from_iter(omissions.into_iter().map(|it| (of.name.clone(), it))))
        };
        Ok(all.iter().filter(|it| it.schedule.alert.is_some()).filter_map(of_alert).flatten().collect())
    }
}
