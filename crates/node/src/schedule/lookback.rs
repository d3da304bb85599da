//! How far before its window a schedule's job reads.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use xorcast_catalog::{GivenLookback, RankedSchedule, window_after};
use xorcast_model::engine::{Lookback, OutputFormat, Query, schedule_behind};
use xorcast_model::{OwnWindow, Window};

use super::result_columns::query_tables;
use crate::trial::LookingBack;
use crate::{Error, ErrorKind, Node, Result};

impl Node {
    /// In whole windows, and with what the operator gave. Only that passes to other SQL, which would count the rows.
    pub(super) async fn lookback_s(
        &self,
        sql: &str,
        window_s: u32,
        asked_s: Option<u32>,
        earlier: Option<&RankedSchedule>,
    ) -> Result<(u32, Option<GivenLookback>)> {
        let needed = self.needed_lookback(sql, window_s).await?;
        let given = match (asked_s, earlier) {
            (None, Some(earlier)) => self.given_lookback(earlier).await?,
            _ => Some(GivenLookback(asked_s)),
        };
        let is_given_for_this_sql = asked_s.is_some() || earlier.is_some_and(|it| it.schedule.sql == sql);
        let earlier_s = earlier.map_or(0, |it| it.reach.lookback_s);
        match given {
            // A scan without a start is meant to have one window, unless the operator says otherwise.
            _ if needed.has_unbounded_scan && given.and_then(|it| it.0).unwrap_or(0) < needed.seconds => {
                Err(Error::invalid(format!(
                    "the SQL looks back {0} s, which holds for all tables, and one use of a table has no start: add a test \
                     such as ts >= window_start(), or give --lookback {0} to read those rows too",
                    needed.seconds
                )))
            }
            Some(GivenLookback(Some(given_s))) if given_s > 0 || is_given_for_this_sql => {
                Ok((given_s.max(needed.seconds), given))
            }
            _ if needed.is_unclear => Err(Error::invalid(
                "the SQL asks for times that may lie outside its window, and does not show how far back it reads. No job \
                 reads window_end() itself, or later times: give --lookback SECONDS, which may be 0",
            )),
            None if needed.seconds < earlier_s => Err(Error::invalid(format!(
                "the schedule looks back {earlier_s} s, and this SQL does not ask for that: give --lookback \
                 {earlier_s} to keep it, or --lookback 0"
            ))),
            _ => Ok((needed.seconds, given)),
        }
    }

    /// `None` if it was not recorded, and the SQL may have been the only reason.
    async fn given_lookback(&self, of: &RankedSchedule) -> Result<Option<GivenLookback>> {
        if of.reach.given_lookback.is_some() || of.reach.lookback_s == 0 {
            return Ok(Some(of.reach.given_lookback.unwrap_or(GivenLookback(None))));
        }
        let needed_s = match self.needed_lookback(&of.schedule.sql, of.schedule.window_s).await {
            Err(error) if error.kind == ErrorKind::Invalid => 0,
            needed => needed?.seconds,
        };
        Ok((of.reach.lookback_s > needed_s).then_some(GivenLookback(Some(of.reach.lookback_s))))
    }

    async fn needed_lookback(&self, sql: &str, window_s: u32) -> Result<Lookback> {
        // No SQL reads a table without that word, and an engine without SQL has no outlines.
        if !sql.to_lowercase().contains("from") {
            return Ok(Lookback::default());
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
                let feeder = place.insert(query_of(&of.schedule.sql, of.schedule.window_s));
                feeder.tables.extend(query_tables(&of.reach.results));
                names.extend(of.reach.results.keys().cloned());
            }
        }
        let needed = self.try_out(LookingBack { query, feeders }).await?;
        Ok(Lookback { seconds: needed.seconds.div_ceil(window_s).saturating_mul(window_s), ..needed })
    }
}
