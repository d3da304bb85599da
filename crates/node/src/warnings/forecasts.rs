//! Takes the census of a table of forecasts, and keeps the roster of its series in the log.

use std::sync::Arc;

use xorcast_catalog::{SCHEDULER, window_after};
use xorcast_live::{EARLIER_FORECAST_WINDOWS, PageId, ROSTERS};
use xorcast_model::Window;
use xorcast_model::engine::{Plan, Query};
use xorcast_warn::{Calendar, Census, Roster, RosterName, Rosters};

use super::evidence::Inquiry;
use super::ground::{Account, Ground};
use crate::{Error, ErrorKind, Result};

/// So many are read in one run, beside those that the query reads.
const MORE_WINDOWS_MAX: usize = EARLIER_FORECAST_WINDOWS as usize;
/// Without news, a roster is stored so seldom. An island's pages must still reach back to it.
const STORED_EVERY_WINDOWS: i64 = EARLIER_FORECAST_WINDOWS / 2;

/// The windows with rows before those that a result has read.
struct Earlier {
    /// In order, each with where the log was when it last changed.
    windows: Vec<(Window, u64)>,
    /// Where the log is now, unless they are a box's copies.
    position: Option<u64>,
    /// Of copies: whether one of these is not on this box, and before when none are kept though the table had rows.
    lacking: Vec<(Window, u64)>,
    kept_from: Option<Window>,
}

/// One result's reading of one such table.
struct Count<'a> {
    inquiry: &'a Inquiry<'a>,
    ground: &'a Ground,
    account: &'a Account,
    table: &'a str,
    calendar: &'a Calendar,
    plan: Arc<dyn Plan>,
}

impl Inquiry<'_> {
    /// `None` if the query does not read the table. It comes with the reason why it may lack series, if it may.
    pub(super) async fn census(
        &self,
        ground: &Ground,
        account: &Account,
        table: &str,
    ) -> Result<Option<(Census, Option<String>)>> {
        let (query, name) = (&account.input()?.query, table.to_owned());
        let Some(sql) = self.node.examine_query(query, move |it, query| it.census_sql(query, &name)).await? else {
            return Ok(None);
        };
        let (plan, calendar) = (self.node.plan(Query { sql, ..query.clone() }).await?, &account.forecasts[table]);
        Count { inquiry: self, ground, account, table, calendar, plan }.with_all_series().await.map(Some)
    }

    fn roster(&self, name: &RosterName) -> Roster {
        let setting = match &self.lead {
            Some(lead) => lead.state(|it| it.setting(ROSTERS)),
            None => self.node.live.briefing().settings.get(ROSTERS).cloned(),
        };
        Rosters::open(setting.as_ref().map(|it| &it.value[..])).0.remove(name).unwrap_or_default()
    }

    /// Gives the reason if the log has no room for it. An island stores none, and keeps its pages instead.
    async fn store(&self, name: &RosterName, roster: &Roster) -> Result<Option<String>> {
        let is_read = |name: &RosterName| {
            self.all.iter().any(|it| it.name == name.schedule && it.schedule.tables.contains(&name.table))
        };
        let merge = |sealed: Option<&[u8]>| {
            let mut all = Rosters::open(sealed);
            all.0.retain(|name, _| is_read(name));
            all.merge(name.clone(), roster.clone());
            all.seal().map(Some).map_err(Error::invalid)
        };
        match if self.lead.is_some() { self.node.change_setting(SCHEDULER, ROSTERS, merge).await } else { Ok(()) } {
            Err(error) if error.kind == ErrorKind::Invalid => Ok(Some(error.message)),
            outcome => outcome.map(|()| None),
        }
    }
}

impl Count<'_> {
    async fn with_all_series(&self) -> Result<(Census, Option<String>)> {
        let (inquiry, schedule, earlier) = (self.inquiry, &self.account.schedule, self.earlier().await);
        let nearby_from = window_after(self.calendar.owed.start, -self.seconds(EARLIER_FORECAST_WINDOWS));
        let (old, nearby) = earlier.windows.split_at(earlier.windows.partition_point(|it| it.0 < nearby_from));
        let mut census = self.read(nearby).await?;
        let name = RosterName { schedule: schedule.clone(), table: self.table.into(), columns: census.columns.clone() };
        let mut stored = inquiry.roster(&name);
        let accepted_from = inquiry.lead.as_ref().and_then(|lead| lead.state(|it| it.accepted_from(schedule)));
        let mut roster = stored.clone().accepted_from(accepted_from);
        if earlier.may_hide_series(&roster) {
            let reason = format!("this box cannot tell which series table {:?} has had", self.table);
            return Ok((census, Some(reason)));
        }
        let position = earlier.position.or(roster.read_to.map(|it| it.1)).unwrap_or(0);
        let unread = Vec::from_iter(old.iter().copied().filter(|it| roster.has_not_read(it.0, it.1)));
        // Each step is stored, or a long history would begin again whenever time runs out.
        for windows in unread.chunks(MORE_WINDOWS_MAX) {
            self.read(windows).await?.enrol(&mut roster);
            roster.read_to = windows.last().map(|it| (window_after(it.0, self.seconds(1)), position));
            if let Some(reason) = inquiry.store(&name, &roster).await? {
                return Ok((census, Some(reason)));
            }
            stored = Roster::default();
        }
        census.enrol(&mut roster);
        let due_from = window_after(self.calendar.owed.start, -self.seconds(STORED_EVERY_WINDOWS));
        if stored == roster && roster.read_to.is_some_and(|it| it.0 > due_from) {
            return Ok((census, None));
        }
        roster.read_to = Some((self.calendar.owed.start, position));
        Ok((census, inquiry.store(&name, &roster).await?))
    }

    fn seconds(&self, windows: i64) -> i64 {
        windows * i64::from(self.calendar.window_s)
    }

    async fn read(&self, more: &[(Window, u64)]) -> Result<Census> {
        let (node, table, more) = (self.inquiry.node, self.table, more.iter().map(|it| it.0).collect());
        let csv = self.ground.run_with_more(node, self.account.input()?, self.plan.clone(), table, more).await?;
        let calendar = self.calendar.clone();
        let census = node.cpu.brief(move || Census::read(&csv, &calendar)).await;
        census.map_err(|reason| Error::invalid(format!("table {table:?}: {reason}")))
    }

    async fn earlier(&self) -> Earlier {
        let (live, table, end) = (&self.inquiry.node.live, self.table.to_owned(), self.calendar.owed.start);
        if let Ground::Committed(lead, ..) = self.ground {
            let list = move |state: &xorcast_catalog::State| {
                let all = state.input().kept_windows(&table, Window::EARLIEST..end);
                let filled = all.map(|it| (it, state.input().window(&table, it))).filter(|it| it.1.stored.rows > 0);
                let windows = filled.map(|it| (it.0, it.1.changed_at)).collect();
                Earlier { windows, position: Some(state.position()), lacking: Vec::new(), kept_from: None }
            };
            return lead.study(list).await;
        }
        let briefing = live.briefing();
        let (pages, shelf) = (live.pages_kept(&briefing.history).await, briefing.history.get(&table));
        let windows =
            Vec::from_iter(shelf.iter().flat_map(|it| it.listed.range(..end)).map(|it| (*it.0, it.1.edition)));
        let lacking = windows.iter().copied().filter(|it| !pages.contains(&PageId::new(&table, it.0, it.1))).collect();
        let heard_unix_s = live.log_heard_unix_ms().unwrap_or(self.inquiry.node.best_unix_ms()) / 1000;
        let kept_from = Window { start_unix_s: heard_unix_s - shelf.map_or(0, |it| it.span_s) };
        let has_had_older = shelf.is_none_or(|it| it.first_filled.is_some_and(|first| first < kept_from));
        Earlier { windows, position: None, lacking, kept_from: has_had_older.then_some(kept_from) }
    }
}

impl Earlier {
    fn may_hide_series(&self, roster: &Roster) -> bool {
        let known_to = roster.read_to.map(|it| it.0).max(roster.since);
        self.kept_from > known_to || self.lacking.iter().any(|it| roster.has_not_read(it.0, it.1))
    }
}
