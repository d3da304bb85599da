//! Gathers the witnesses of a finding, for the leader and for an island alike. A key is clear only if everything that its
//! answer rests on is known for that key:
//!
//! | The answer rests on | That is known if |
//! |---|---|
//! | Readings of its own time | They are counted by key, and enough are there. Or else every source has delivered |
//! | Earlier results | Each that the query may use has enough of the key's readings, or the query sifts them itself |
//! | A table of forecasts | It has no hole at a time that the query may use |
//! | Joins | The key comes out of each schedule, and reaches the alert's test |

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use xorcast_archive::{cells, header_of, place_of};
use xorcast_catalog::{Coverage, RankedSchedule, schedule_behind};
use xorcast_live::tally;
use xorcast_model::Window;
use xorcast_model::engine::{Need, Query, Times};
use xorcast_warn::{Census, Ledger, Look, Sight, Terms, Witness, keys_in};

use super::counting;
use super::ground::{Account, Ground, Input};
use crate::{Error, ErrorKind, Node, Result};

/// Earlier results that count no readings are each examined like those of the alert's own time.
const UNCOUNTED_WINDOWS_MAX: usize = 16;
const MEMBERS_MAX: usize = 1_000;
const FETCHES_AT_ONCE_MAX: usize = 16;

/// What one alert remembers between its findings: by schedule, table that it looks back on, and that one's present columns.
pub(super) type Ledgers = BTreeMap<(String, String, Columns), Arc<Mutex<Ledger>>>;

type Columns = BTreeSet<Vec<u8>>;

pub(super) struct Inquiry<'a> {
    pub node: &'a Node,
    pub all: &'a [RankedSchedule],
    pub terms: &'a Terms,
    pub ledgers: Ledgers,
}

impl Inquiry<'_> {
    pub async fn sight(&mut self, alert: Ground) -> Result<Sight> {
        let (mut witnesses, mut seen, mut ahead) = (Vec::new(), BTreeSet::new(), VecDeque::from([alert]));
        while let Some(ground) = ahead.pop_front() {
            let (name, is_alert) = (ground.name(), seen.is_empty());
            if !seen.insert(name.clone()) {
                continue;
            } else if seen.len() > MEMBERS_MAX {
                return Ok(Sight::Blind(format!("it is made from over {MEMBERS_MAX} results that count no readings")));
            }
            let account = match ground.account(self.node).await {
                Err(error) if error.kind == ErrorKind::Invalid => return Ok(Sight::Blind(error.message)),
                account => account?,
            };
            for (table, inputs) in &account.results {
                if !inputs.range(account.own_time.clone()).any(|it| it.1.is_some()) {
                    return Ok(Sight::Blind(format!("{name} had no rows of {table} for its window")));
                }
            }
            match self.testify(&ground, &account, is_alert, &mut witnesses).await {
                Ok(behind) => ahead.extend(behind),
                Err(error) if error.kind == ErrorKind::Invalid => {
                    return Ok(Sight::Blind(format!("{name} cannot be checked: {error}")));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Sight::Through(witnesses))
    }

    /// Gives the results behind it that must testify too.
    async fn testify(
        &mut self,
        ground: &Ground,
        account: &Account,
        is_alert: bool,
        witnesses: &mut Vec<Witness>,
    ) -> Result<Vec<Ground>> {
        let (node, name, mut behind) = (self.node, ground.name(), Vec::new());
        // An alert without --when has no rows for the keys that do not fire.
        let has_rows = !is_alert || self.terms.when.is_some();
        let coverage = self.coverage_of(&account.schedule).filter(|_| has_rows);
        // One count cannot speak for the readings of two tables.
        if account.is_void || (account.may_lack_readings && (coverage.is_none() || account.tables_of_readings > 1)) {
            witnesses.push(Witness::Lacks(format!("{name} may lack input, and cannot tell of which keys")));
        }
        if coverage.is_none() {
            let (csv, name) = match has_rows {
                true => (ground.text(node, &[&self.terms.key]).await?, name.clone()),
                false => (self.decided_keys(ground, account).await?, format!("the test of {name}")),
            };
            let key = self.terms.key.clone();
            let keys = node.cpu.brief(move || keys_in(&csv, &key)).await.map_err(Error::invalid)?;
            witnesses.extend(keys.map(|keys| Witness::Names(name, keys)));
        }

        let (needs, hole) = self.needs(ground, account).await?;
        witnesses.extend(hole.map(Witness::Lacks));
        for (table, inputs) in &account.results {
            let is_own = |window: &Window| account.own_time.contains(window);
            let needs = needs.get(table).into_iter().flatten().copied().chain(std::iter::repeat(Need::Used));
            let read = inputs.iter().zip(needs).filter(|((window, _), need)| is_own(window) || *need == Need::Used);
            let (mut earlier, mut looks) = (Vec::new(), Vec::new());
            for ((&window, input), _) in read {
                match input {
                    Some(input) if is_own(&window) => behind.push(input.ground.clone()),
                    Some(input) => earlier.push(input),
                    None => witnesses.push(Witness::Lacks(format!("{name} had no rows of {table} for {window}"))),
                }
                let look = |it: &Ground| Look {
                    result: it.name(),
                    window,
                    may_change: it.may_change(),
                    is_used: !is_own(&window),
                };
                looks.extend(input.iter().map(|it| (look(&it.ground), &it.ground)));
            }
            let source = self.all.iter().find(|it| Some(&*it.name) == schedule_behind(table));
            let source = source.ok_or_else(|| Error::invalid(format!("the schedule of {table} is gone")))?;
            let lacks = |what: &str| Witness::Lacks(format!("{name} looks back on {table}, {what}"));
            let is_provisional = earlier.iter().any(|it| it.is_provisional);
            match counting(&source.schedule, &self.terms.key) {
                _ if earlier.is_empty() => {}
                Some(_) if is_provisional && node.tables_of_readings(source) > 1 => {
                    witnesses.push(lacks("which may lack input, and cannot tell of which keys"));
                }
                Some(coverage) => {
                    let short = self.shortfalls(account, table, coverage, looks).await?;
                    let says = |(key, (result, share)): (_, (_, f64))| {
                        (
                            key,
                            format!("{name} looks back on {result}, which lacks {:.2}% of its readings", share * 100.0),
                        )
                    };
                    witnesses.push(Witness::Doubts(short.into_iter().map(says).collect()));
                }
                None if earlier.len() <= UNCOUNTED_WINDOWS_MAX && earlier.iter().all(|it| it.ground.has_account()) => {
                    behind.extend(earlier.iter().map(|it| it.ground.clone()));
                }
                None if is_provisional || self.has_key(earlier[0]).await? => {
                    witnesses.push(lacks(&format!("which needs --key {} --count COLUMN", self.terms.key)));
                }
                None => {}
            }
        }
        if let Some(coverage) = coverage {
            let shares = ground.shares(node, &coverage).await?;
            if self.terms.missing_max > 0.0 && account.is_provisional {
                let before = ground.shares_before(node, &coverage).await;
                witnesses.push(Witness::of_late_readings(&name, &shares, &before));
            }
            witnesses.push(Witness::Counts(name, shares));
        }
        Ok(behind)
    }

    fn coverage_of(&self, schedule: &str) -> Option<Coverage> {
        counting(&self.all.iter().find(|it| it.name == schedule)?.schedule, &self.terms.key).cloned()
    }

    async fn has_key(&self, input: &Input) -> Result<bool> {
        Ok(place_of(&input.ground.text(self.node, &[&self.terms.key]).await?, &self.terms.key).is_some())
    }

    async fn decided_keys(&self, ground: &Ground, account: &Account) -> Result<Vec<u8>> {
        let (key, query) = (self.terms.key.clone(), &account.input()?.query);
        let plan = self.node.examine_query(query, move |it, query| it.plan_decided_keys(query, &key)).await?;
        ground.run(self.node, account.input()?, plan).await
    }

    /// For each window of each table of results. And the first hole in its forecasts, or in the shares that it reads.
    async fn needs(&self, ground: &Ground, account: &Account) -> Result<(BTreeMap<String, Vec<Need>>, Option<String>)> {
        let mut windows = account.results.values().flat_map(BTreeMap::keys);
        if account.forecasts.is_empty() && windows.all(|it| account.own_time.contains(it)) {
            return Ok(Default::default());
        }
        let (query, mut censuses) = (&account.input()?.query, BTreeMap::new());
        for (table, calendar) in account.forecasts.clone() {
            let name = table.clone();
            let Some(sql) = self.node.examine_query(query, move |it, query| it.census_sql(query, &name)).await? else {
                continue;
            };
            let (plan, earlier) = (self.node.plan(Query { sql, ..query.clone() }).await?, calendar.just_before());
            let csv = ground.run_with_more(self.node, account.input()?, plan, &table, earlier).await?;
            let census = self.node.cpu.brief(move || Census::read(&csv, &calendar)).await;
            censuses
                .insert(table.clone(), census.map_err(|reason| Error::invalid(format!("table {table:?}: {reason}")))?);
        }
        let starts = |inputs: &BTreeMap<Window, _>| inputs.keys().map(|it| it.start_unix_s).collect();
        let mut times = Times::from_iter(account.results.iter().map(|(table, it)| (table.clone(), starts(it))));
        times.extend(censuses.iter().map(|(table, it)| (table.clone(), it.times())));
        // A box's copy of the history has no shares, so a test of them would drop all of it.
        let has_copies =
            account.results.values().flat_map(BTreeMap::values).flatten().any(|it| !it.ground.has_account());
        let asked = times.clone();
        if has_copies && !self.node.examine_query(query, move |it, query| it.does_without_shares(query, &asked)).await?
        {
            let reason = format!("{} reads missing_share, which is NULL in a live result's history", ground.name());
            return Ok((BTreeMap::new(), Some(reason)));
        }
        let asked = times.clone();
        let needs = self.node.examine_query(query, move |it, query| it.needs(query, &asked)).await?;
        let hole = censuses.iter().find_map(|(table, census)| {
            let is_hole = |&(&time, &need): &(&i64, &Need)| need != Need::Unused && census.lacks(time);
            let time = Window { start_unix_s: *times[table].iter().zip(&needs[table]).find(is_hole)?.0 };
            Some(format!("{} lacks values of table {table:?} for {time}", ground.name()))
        });
        Ok((needs, hole))
    }

    async fn shortfalls(
        &mut self,
        account: &Account,
        table: &str,
        coverage: &Coverage,
        looks: Vec<(Look, &Ground)>,
    ) -> Result<BTreeMap<String, (String, f64)>> {
        let (node, (looks, grounds)): (_, (Vec<_>, Vec<_>)) = (self.node, looks.into_iter().unzip());
        let columns = match looks.iter().position(|it| !it.is_used) {
            Some(own) => columns_of(&grounds[own].text(node, &[&coverage.key]).await?),
            None => Columns::new(),
        };
        let ledger =
            self.ledgers.entry((account.schedule.clone(), table.to_owned(), columns.clone())).or_default().clone();
        let (own, looks) = (ledger.clone(), Arc::new(looks));
        let wanted = looks.clone();
        let lacking = node.cpu.brief(move || own.lock().turn_to(&wanted)).await;
        let enter = |place: usize| enter(node, grounds[place], coverage.clone(), columns.clone(), ledger.clone());
        let entries = stream::iter(Vec::from_iter(lacking.into_iter().map(enter)));
        entries.buffer_unordered(FETCHES_AT_ONCE_MAX).try_collect::<()>().await?;
        let (from, missing_max) = (account.accepted_from.get(table).copied(), self.terms.missing_max);
        Ok(node.cpu.brief(move || ledger.lock().shortfalls(&looks, from, missing_max)).await)
    }
}

fn columns_of(csv: &[u8]) -> Columns {
    cells(header_of(csv).trim_ascii_end()).map(<[u8]>::to_vec).collect()
}

async fn enter(
    node: &Node,
    ground: &Ground,
    coverage: Coverage,
    present: Columns,
    ledger: Arc<Mutex<Ledger>>,
) -> Result<()> {
    let columns = Vec::from_iter([&coverage.key, &coverage.count].into_iter().chain(&coverage.expected));
    let (csv, name) = (ground.text(node, &columns).await?, ground.name());
    let enter = move || {
        // A column that earlier SQL lacks is NULL to the query, so its keys count as missing.
        let counts = tally(&csv, &coverage).ok().filter(|_| present.is_subset(&columns_of(&csv))).unwrap_or_default();
        let due = coverage.of_expected().and_then(|it| tally(&csv, &it).ok());
        let rows = counts.iter().map(|(key, count)| (key, count, due.as_ref().and_then(|it| it.get(key))));
        ledger.lock().enter(name, rows)
    };
    node.cpu.brief(enter).await.map_err(|reason| Error::invalid(format!("its history is too large: {reason}")))
}
