//! Gathers the witnesses of a finding, for the leader and for an island alike. A key is clear only if everything that its
//! answer rests on is known for that key:
//!
//! | The answer rests on | That is known if |
//! |---|---|
//! | Readings of its own time | They are counted by key, and enough are there. Or else every source has delivered |
//! | Earlier results | Each that the query may use has enough of the key's readings, or the query sifts them itself and the rest is not on its way. All have the columns that it reads |
//! | A table of forecasts | No series that it has ever had has a hole at a time that the query may use |
//! | Joins | The key comes out of each schedule, and reaches the alert's test |

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use xorcast_archive::place_of;
use xorcast_catalog::{Coverage, Leadership, RankedSchedule, schedule_behind};
use xorcast_model::Window;
use xorcast_model::engine::{Need, Times};
use xorcast_warn::{Look, Sight, Terms, Witness, keys_in};

use super::counting;
use super::ground::{Account, Ground, Input};
use super::history::History;
use crate::{Error, ErrorKind, Node, Result};

/// Earlier results that count no readings are each examined like those of the alert's own time.
const UNCOUNTED_WINDOWS_MAX: usize = 16;
const MEMBERS_MAX: usize = 1_000;

/// It lasts until any schedule changes.
pub(super) struct Inquiry<'a> {
    pub node: &'a Node,
    pub all: &'a [RankedSchedule],
    pub terms: &'a Terms,
    /// Unless it is an island's.
    pub lead: Option<Leadership>,
    /// By schedule, and table of results that it reads.
    pub histories: BTreeMap<(String, String), History>,
}

/// One result on the stand.
struct Hearing<'a> {
    ground: &'a Ground,
    account: &'a Account,
    name: String,
    witnesses: &'a mut Vec<Witness>,
    /// The results behind it that must testify too.
    behind: &'a mut VecDeque<Ground>,
}

/// The windows of one table that can reach an answer, each with its result if it has one.
type Read<'a> = [(Window, Option<&'a Input>, Need)];

impl Hearing<'_> {
    /// A query that sifts is made to do without a short window, and not without a whole one that is out of reach.
    fn check_reach(&mut self, table: &str, used: impl IntoIterator<Item = Window>) {
        let Some(unread) = self.account.unread.get(table) else { return };
        if let Some(window) = used.into_iter().find(|it| unread.contains(it)) {
            self.lacks(format!("could not read the present rows of {table} for {window}"));
        }
    }

    fn lacks(&mut self, what: String) {
        self.witnesses.push(Witness::Lacks(format!("{} {what}", self.name)));
    }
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
            let (witnesses, behind) = (&mut witnesses, &mut ahead);
            let hearing = Hearing { ground: &ground, account: &account, name: name.clone(), witnesses, behind };
            match self.testify(hearing, is_alert).await {
                Ok(()) => {}
                Err(error) if error.kind == ErrorKind::Invalid => {
                    return Ok(Sight::Blind(format!("{name} cannot be checked: {error}")));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Sight::Through(witnesses))
    }

    async fn testify(&mut self, mut hearing: Hearing<'_>, is_alert: bool) -> Result<()> {
        let Hearing { account, .. } = hearing;
        // An alert without --when has no rows for the keys that do not fire.
        let has_rows = !is_alert || self.terms.when.is_some();
        let coverage = self.coverage_of(&account.schedule).filter(|_| has_rows);
        // One count cannot speak for the readings of two tables.
        if account.is_void || (account.may_lack_readings && (coverage.is_none() || account.tables_of_readings > 1)) {
            hearing.lacks("may lack input, and cannot tell of which keys".into());
        }
        if coverage.is_none() {
            self.hear_keys(&mut hearing, has_rows).await?;
        }
        let needs = self.needs(&mut hearing).await?;
        for (table, inputs) in &account.results {
            let needs = needs.get(table).into_iter().flatten().copied().chain(std::iter::repeat(Need::Used));
            let all = inputs.iter().zip(needs).map(|((&window, input), need)| (window, input.as_ref(), need));
            let read = Vec::from_iter(all.filter(|it| account.own_time.contains(&it.0) || it.2 != Need::Unused));
            hearing.check_reach(table, read.iter().map(|it| it.0));
            self.hear_results(&mut hearing, table, &read).await?;
            self.hear_columns(&mut hearing, table, &read).await?;
        }
        match coverage {
            Some(coverage) => self.hear_counts(hearing, &coverage).await,
            None => Ok(()),
        }
    }

    async fn hear_keys(&self, hearing: &mut Hearing<'_>, has_rows: bool) -> Result<()> {
        let Hearing { ground, account, name, .. } = hearing;
        let (csv, name) = match has_rows {
            true => (ground.text(self.node, &[&self.terms.key]).await?, name.clone()),
            false => (self.decided_keys(ground, account).await?, format!("the test of {name}")),
        };
        let key = self.terms.key.clone();
        let keys = self.node.cpu.brief(move || keys_in(&csv, &key)).await.map_err(Error::invalid)?;
        hearing.witnesses.extend(keys.map(|keys| Witness::Names(name, keys)));
        Ok(())
    }

    async fn hear_counts(&self, hearing: Hearing<'_>, coverage: &Coverage) -> Result<()> {
        let Hearing { ground, account, name, witnesses, .. } = hearing;
        let shares = ground.shares(self.node, coverage).await?;
        if self.terms.missing_max > 0.0 && account.is_provisional {
            let before = ground.shares_before(self.node, coverage).await;
            witnesses.push(Witness::of_late_readings(&name, &shares, &before));
        }
        witnesses.push(Witness::Counts(name, shares));
        Ok(())
    }

    async fn hear_results(&mut self, hearing: &mut Hearing<'_>, table: &str, read: &Read<'_>) -> Result<()> {
        let (node, account, mut earlier, mut looks) = (self.node, hearing.account, Vec::new(), Vec::new());
        for &(window, input, need) in read {
            let is_own = account.own_time.contains(&window);
            match input {
                _ if !is_own && need == Need::Sifted && !input.is_some_and(|it| it.may_grow) => continue,
                Some(input) if is_own => hearing.behind.push_back(input.ground.clone()),
                Some(input) => earlier.push(input),
                None => hearing.lacks(format!("had no rows of {table} for {window}")),
            }
            let look = |it: &Ground| Look { result: it.name(), window, may_change: it.may_change(), is_used: !is_own };
            looks.extend(input.map(|it| (look(&it.ground), &it.ground)));
        }
        let source = self.all.iter().find(|it| Some(&*it.name) == schedule_behind(table));
        let source = source.ok_or_else(|| Error::invalid(format!("the schedule of {table} is gone")))?;
        let is_provisional = earlier.iter().any(|it| it.is_provisional);
        match counting(&source.schedule, &self.terms.key) {
            _ if earlier.is_empty() => {}
            Some(_) if is_provisional && node.tables_of_readings(source) > 1 => {
                hearing.lacks(format!("looks back on {table}, which may lack input, and cannot tell of which keys"));
            }
            Some(coverage) => {
                let (from, missing_max) = (account.accepted_from.get(table).copied(), self.terms.missing_max);
                let short = self.history(account, table).shortfalls(node, coverage, looks, from, missing_max).await?;
                let says = |(key, (result, share)): (_, (_, f64))| {
                    let (name, percent) = (&hearing.name, share * 100.0);
                    (key, format!("{name} looks back on {result}, which lacks {percent:.2}% of its readings"))
                };
                hearing.witnesses.push(Witness::Doubts(short.into_iter().map(says).collect()));
            }
            None if earlier.len() <= UNCOUNTED_WINDOWS_MAX && earlier.iter().all(|it| it.ground.has_account()) => {
                hearing.behind.extend(earlier.iter().map(|it| it.ground.clone()));
            }
            None if is_provisional || self.has_key(earlier[0]).await? => {
                hearing.lacks(format!("looks back on {table}, which needs --key {} --count COLUMN", self.terms.key));
            }
            None => {}
        }
        Ok(())
    }

    /// A result of earlier SQL has its counts and its shares, and is NULL in a column that was added since.
    async fn hear_columns(&mut self, hearing: &mut Hearing<'_>, name: &str, read: &Read<'_>) -> Result<()> {
        let (node, query) = (self.node, &hearing.account.input()?.query);
        let Some(table) = query.tables.iter().find(|it| it.name == name) else { return Ok(()) };
        let columns = node.plan(query.clone()).await?.columns_read(name).unwrap_or_default();
        let results = Vec::from_iter(read.iter().filter_map(|it| Some(&it.1?.ground)));
        let lacking = self.history(hearing.account, name).lacking_column(node, table, columns, &results).await?;
        lacking.inspect(|(result, column)| hearing.lacks(format!("reads {result}, which has no column {column:?}")));
        Ok(())
    }

    fn history(&mut self, account: &Account, table: &str) -> &mut History {
        self.histories.entry((account.schedule.clone(), table.to_owned())).or_default()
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

    /// For each window of each table of results. It hears of holes in the forecasts, and in the shares that it reads.
    async fn needs(&self, hearing: &mut Hearing<'_>) -> Result<BTreeMap<String, Vec<Need>>> {
        let Hearing { ground, account, .. } = *hearing;
        let mut windows = account.results.values().flat_map(BTreeMap::keys);
        if account.forecasts.is_empty() && windows.all(|it| account.own_time.contains(it)) {
            return Ok(BTreeMap::new());
        }
        let (query, mut censuses) = (&account.input()?.query, BTreeMap::new());
        for table in account.forecasts.keys() {
            let Some((census, doubt)) = self.census(ground, account, table).await? else { continue };
            hearing.witnesses.extend(doubt.map(Witness::Lacks));
            censuses.insert(table.clone(), census);
        }
        let starts = |inputs: &BTreeMap<Window, _>| inputs.keys().map(|it| it.start_unix_s).collect();
        let mut times = Times::from_iter(account.results.iter().map(|(table, it)| (table.clone(), starts(it))));
        times.extend(censuses.iter().map(|(table, it)| (table.clone(), it.times())));
        let asked = times.clone();
        let needs = self.node.examine_query(query, move |it, query| it.needs(query, &asked)).await?;
        for (table, census) in &censuses {
            let mut used = times[table].iter().zip(&needs[table]).filter(|it| *it.1 != Need::Unused);
            let window_s = account.forecasts[table].window_s;
            hearing.check_reach(table, used.clone().map(|it| Window::containing(*it.0, window_s)));
            if let Some((start_unix_s, series)) = used.find_map(|(&time, _)| Some((time, census.lacking(time)?))) {
                let of = if series.is_empty() { String::new() } else { format!(", of series {}", series.join(", ")) };
                hearing.lacks(format!("lacks values of table {table:?} for {}{of}", Window { start_unix_s }));
            }
        }
        // The share of a live result may be NULL where its job's is not, and a test of it would drop the row.
        let has_copies =
            account.results.values().flat_map(BTreeMap::values).flatten().any(|it| !it.ground.has_account());
        if has_copies && !self.node.examine_query(query, move |it, query| it.does_without_shares(query, &times)).await?
        {
            hearing.lacks("reads missing_share, which a live result can only estimate".into());
        }
        Ok(needs)
    }
}
