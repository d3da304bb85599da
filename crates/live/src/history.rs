//! What chains of schedules read beside live results: the earlier results that they look back on, and tables of forecasts.
//! The briefing lists it, and `pages` gets it onto every box's disk.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_catalog::{RankedSchedule, Rule, State, Table, schedule_behind, window_after};
use xorcast_model::engine::SHARE_COLUMN;
use xorcast_model::{Grid, Window};

use crate::{last_uncut, life_s};

/// Each goes to every segment. A row for each of 25,000 feeders fits.
pub(crate) const PAGE_BYTES_MAX: u64 = 1 << 20;
/// Of all pages, before they are compressed to about a quarter. Four weeks of 5,000 feeders' quarter hours fit.
const BYTES_MAX: u64 = 1 << 30;
const TOO_MUCH: &str = "which is too much for every box to keep";
/// So long a cut can go by the forecasts from before it. They are listed that far beyond what their readers look ahead.
const AHEAD_S: i64 = 7 * 86_400;
const AHEAD_WINDOWS_MAX: i64 = 1_000;
/// Added to the edition of a result whose page has its missing shares.
pub(crate) const WITH_SHARES: u64 = 1 << 32;

/// By table. A stored format.
pub type History = BTreeMap<String, Shelf>;

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Shelf {
    /// How far back from now its readers may need it.
    #[n(0)]
    pub span_s: i64,
    /// Unless it is a table of results.
    #[n(1)]
    pub table: Option<Table>,
    #[n(2)]
    pub listed: BTreeMap<Window, Listed>,
    /// Why it is not kept.
    #[n(3)]
    pub obstacle: Option<String>,
    /// Only 0.8.0 reads it. Unless it is early, that takes the listed windows to have every series that a table of forecasts had.
    #[n(5)]
    pub first_filled: Option<Window>,
    /// The windows that have rows, but too many to be listed.
    #[cbor(n(6), default)]
    pub too_large: BTreeSet<Window>,
    /// Of a table of forecasts: later windows are not listed.
    #[n(7)]
    pub horizon: Option<Window>,
    /// Of results that count by a key: see [`last_uncut`].
    #[cbor(n(8), default)]
    pub uncut: Vec<Window>,
}

impl Shelf {
    /// Whether a box that has this edition of a window's page, or none, may lack rows that a job would read. Its own live
    /// result stands for any.
    pub fn may_have_more(&self, window: Window, kept: Option<u64>) -> bool {
        match (self.listed.get(&window), kept) {
            (_, Some(0)) => false,
            (Some(listed), _) => kept != Some(listed.edition),
            (None, Some(_)) => true,
            // A later window may have got its result since the listing.
            (None, None) => {
                self.too_large.contains(&window)
                    || self.horizon.is_some_and(|it| it < window)
                    || (self.table.is_none() && self.listed.range(window..).next().is_none())
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Listed {
    /// A result's revision, perhaps with its shares, or when a table's window last changed. It is never 0.
    #[n(0)]
    pub edition: u64,
    #[n(1)]
    pub is_provisional: bool,
    #[cbor(n(2), default)]
    pub is_void: bool,
}

/// Why a schedule has no live results, if it has none.
pub fn obstacle(of: &RankedSchedule, all: &[RankedSchedule], history: &History) -> Option<String> {
    first_obstacle(of, all, history, &mut BTreeSet::new())
}

/// The obstacle, if it is the size of a history.
pub fn excess(of: &RankedSchedule, all: &[RankedSchedule], history: &History) -> Option<String> {
    obstacle(of, all, history).filter(|it| it.ends_with(TOO_MUCH))
}

/// Many paths may lead to one schedule, so `seen` has those that were met.
fn first_obstacle<'a>(
    of: &'a RankedSchedule,
    all: &'a [RankedSchedule],
    history: &History,
    seen: &mut BTreeSet<&'a str>,
) -> Option<String> {
    if of.reach.is_one_window() || !seen.insert(&of.name) {
        return None;
    } else if of.reach.results.is_empty() {
        return Some(format!(
            "schedule {:?} reads several windows of readings, so it has no live results. One that reads another schedule's results has",
            of.name
        ));
    }
    of.schedule.tables.iter().find_map(|table| {
        let is_kept = needs_shelf(of, table, all);
        let own = history.get(table).filter(|_| is_kept).and_then(|it| it.obstacle.as_ref());
        let own = own.map(|reason| format!("schedule {:?} has no live results, since {reason}", of.name));
        match schedule_behind(table).and_then(|name| all.iter().find(|it| it.name == name)) {
            Some(source) => own.or_else(|| first_obstacle(source, all, history, seen)),
            None => own,
        }
    })
}

/// Results of its own window alone are there as live ones.
fn needs_shelf(reader: &RankedSchedule, table: &str, all: &[RankedSchedule]) -> bool {
    let source = schedule_behind(table).and_then(|name| all.iter().find(|it| it.name == name));
    source.is_none_or(|it| reader.reach.lookback_s > 0 || it.schedule.window_s != reader.schedule.window_s)
}

/// For the chains that can run, the first schedule's first.
pub(crate) fn list(state: &State, grid: &Grid, now_unix_s: i64) -> History {
    let (all, mut history) = (state.ranked_schedules(), History::new());
    // Boxes of an earlier release would keep none of it.
    if !state.rules().has(Rule::Warnings) {
        return history;
    }
    let tables_of = |reader: &'_ RankedSchedule| {
        let is_lookup = |name: &str| state.input().table(name).is_some_and(|it| it.is_lookup);
        Vec::from_iter(
            reader.schedule.tables.iter().filter(|it| needs_shelf(reader, it, &all) && !is_lookup(it)).cloned(),
        )
    };
    let chains =
        Vec::from_iter(all.iter().filter(|it| obstacle(it, &all, &history).is_none() && !it.reach.is_one_window()));
    for reader in &chains {
        // A live result may be asked for a few windows back.
        let span_s = i64::from(reader.reach.lookback_s) + life_s(reader.schedule.window_s);
        for table in tables_of(reader) {
            let shelf = history.entry(table).or_default();
            shelf.span_s = shelf.span_s.max(span_s);
        }
    }
    // To count them takes a segment up to 13 outputs for each page. A `*` may pass them on to another query.
    let has_shares = chains.iter().any(|it| it.schedule.sql.to_lowercase().contains(SHARE_COLUMN));
    let mut bytes_left = BYTES_MAX;
    for (name, shelf) in &mut history {
        let source = schedule_behind(name).and_then(|name| all.iter().find(|it| it.name == name));
        shelf.table = state.input().table(name);
        shelf.first_filled =
            (shelf.table.is_some() && !state.rules().has(Rule::StatedAllClears)).then_some(Window::EARLIEST);
        shelf.horizon = shelf.table.as_ref().map(|Table { window_s, .. }| {
            let readers = chains.iter().filter(|it| it.schedule.tables.contains(name));
            let reach_s =
                readers.map(|it| i64::from(it.schedule.window_s) + i64::from(it.reach.lookahead_s.unwrap_or(0))).max();
            let ahead_s = reach_s.unwrap_or(0) + AHEAD_S.min(AHEAD_WINDOWS_MAX * i64::from(*window_s));
            Window::containing(now_unix_s + ahead_s, *window_s)
        });
        if let Some(RankedSchedule { name, schedule, .. }) = source.filter(|it| it.schedule.coverage.is_some()) {
            shelf.uncut = last_uncut(state, grid, name, Window::containing(now_unix_s, schedule.window_s));
        }
        let pages = match (source, shelf.table.as_ref().zip(shelf.horizon)) {
            (Some(source), _) => Ok(results(state, source, has_shares, now_unix_s - shelf.span_s, now_unix_s)),
            (None, Some((table, horizon))) => forecasts(state, table, now_unix_s - shelf.span_s, now_unix_s, horizon),
            (None, None) => Err(format!("table {name:?} is gone")),
        };
        let pages = pages.and_then(|pages| match pages.iter().map(|it| it.2).sum::<u64>() {
            _ if pages.last().is_some_and(|it| it.2 > PAGE_BYTES_MAX) => {
                Err(format!("{name} has over {} MiB in a window, {TOO_MUCH}", PAGE_BYTES_MAX >> 20))
            }
            bytes if bytes > bytes_left => {
                Err(format!("with {name} the history has over {} MiB, {TOO_MUCH}", BYTES_MAX >> 20))
            }
            bytes => Ok((bytes_left -= bytes, pages).1),
        });
        match pages {
            Ok(pages) => {
                shelf.too_large = pages.iter().filter(|it| it.2 > PAGE_BYTES_MAX).map(|it| it.0).collect();
                shelf.listed = pages.into_iter().filter(|it| it.2 <= PAGE_BYTES_MAX).map(|it| (it.0, it.1)).collect()
            }
            Err(reason) => shelf.obstacle = Some(reason),
        }
    }
    let running = chains.into_iter().filter(|it| obstacle(it, &all, &history).is_none());
    let needed = Vec::from_iter(running.flat_map(tables_of));
    history.retain(|name, shelf| needed.contains(name) || shelf.obstacle.is_some());
    history
}

/// In order, each with its bytes.
type Pages = Vec<(Window, Listed, u64)>;

fn steps(from_unix_s: i64, to_unix_s: i64, window_s: u32) -> impl Iterator<Item = Window> {
    let starts = (Window::containing(from_unix_s, window_s).start_unix_s..=to_unix_s).step_by(window_s as usize);
    starts.map(|start_unix_s| Window { start_unix_s })
}

fn results(state: &State, of: &RankedSchedule, has_shares: bool, from_unix_s: i64, now_unix_s: i64) -> Pages {
    let [from, to] = [from_unix_s, now_unix_s].map(|it| Window::containing(it, of.schedule.window_s));
    let void = state.void_results(&of.name, &(from..window_after(to, 1)));
    let page = |window| {
        let (job, is_void) = (state.result(&of.name, window)?, void.contains(&window));
        Some((
            window,
            Listed {
                edition: u64::from(job.revision) + if has_shares { WITH_SHARES } else { 0 },
                is_provisional: job.is_provisional() || is_void,
                is_void,
            },
            job.output_bytes()?,
        ))
    };
    steps(from_unix_s, now_unix_s, of.schedule.window_s).filter_map(page).collect()
}

/// Readings that are still to come cannot be kept ahead of a cut.
fn forecasts(
    state: &State,
    Table { name, window_s, .. }: &Table,
    from_unix_s: i64,
    now_unix_s: i64,
    horizon: Window,
) -> Result<Pages, String> {
    let page = |window| {
        let own = state.input().window(name, window);
        (own.stored.rows > 0).then_some((
            window,
            Listed { edition: own.changed_at, is_provisional: false, is_void: false },
            own.stored.bytes,
        ))
    };
    let pages = Pages::from_iter(steps(from_unix_s, horizon.start_unix_s, *window_s).filter_map(page));
    let next = window_after(Window::containing(now_unix_s, *window_s), (*window_s).into());
    match pages.last() {
        Some(last) if last.0 > next => Ok(pages),
        _ => Err(format!(
            "table {name:?} has no rows ahead of the clock. Beside results, a live one reads only lookup tables and forecasts"
        )),
    }
}

#[test]
fn a_box_of_0_8_0_is_not_told_that_a_table_of_forecasts_had_no_earlier_series() {
    use xorcast_catalog::{Command, Reach, Rules, Schedule, ScheduleChange, Stamp, Traits, input};
    use xorcast_model::cbor;

    #[derive(Decode)]
    struct OldShelf(#[n(5)] Option<Window>);

    let (mut state, columns) = (State::default(), vec!["n".to_owned()]);
    for name in ["readings", "stations"] {
        let traits = Traits { window_s: 900, ..Traits::default() };
        let create =
            input::Command::CreateTable { name: name.into(), definition: name.into(), traits, by: Stamp::default() };
        state.apply(create.into()).unwrap();
    }
    for (name, tables) in [("load", &["readings"][..]), ("over", &["results.load", "stations"])] {
        let tables = tables.iter().map(|&it| it.to_owned());
        let results = tables.clone().filter(|it| schedule_behind(it).is_some()).map(|it| (it, columns.clone()));
        let schedule = Schedule {
            sql: "q".into(),
            tables: tables.collect(),
            format: Default::default(),
            options: Default::default(),
            from: Window { start_unix_s: 0 },
            window_s: 900,
            grace_ms: 0,
            coverage: None,
            deadline_ms: None,
            keep_s: None,
            alert: None,
        };
        let (reach, columns) = (Reach { results: results.collect(), ..Reach::default() }, columns.clone());
        let set =
            ScheduleChange::Set { name: name.into(), schedule, priority: None, reach, columns, by: Stamp::default() };
        state.apply(Command::Schedules(set)).unwrap();
    }
    state.set_rules(Rules::V3);
    let shelf = &list(&state, &Grid::uniform(2, 2), 900_000)["stations"];
    let OldShelf(first_filled) = cbor::decode(&cbor::encode(shelf)).unwrap();
    assert!(first_filled.is_some_and(|it| it.start_unix_s < 900_000 - shelf.span_s));
}
