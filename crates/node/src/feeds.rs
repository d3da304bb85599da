//! A table's sources, and an operator's word on readings that will never come or should not have.

use std::collections::BTreeSet;

use xorcast_catalog::{
    Choice, Command, Doubt, Feed, Hindrance, Intake, MeantFile, NO_BOX, Rule, Shortfall, Source, Whom, input,
};
use xorcast_model::{NodeId, Window};

use crate::{Error, ErrorKind, Node, Result, api};

/// A receipt is not missed until its window has been closed this long.
const RECEIPT_DELAY_S: i64 = 3;

/// Receipts are due for the windows that start before this.
pub(crate) fn due_before(now_unix_ms: i64, window_s: u32) -> Window {
    Window { start_unix_s: now_unix_ms / 1000 - i64::from(window_s) - RECEIPT_DELAY_S + 1 }
}

fn no_box(name: &str) -> Error {
    let advice = "One that has left the grid goes by its number, as in n004";
    Error::new(ErrorKind::NotFound, format!("there is no box {name:?}. {advice}"))
}

pub(crate) fn parse_window(text: &str) -> Result<Window> {
    text.parse().map_err(Error::invalid)
}

/// A source that no folder can be named after would be owed for ever.
pub(crate) fn check_source_name(name: &str) -> Result<&str> {
    match name.split('/').any(|part| ["", "@", ".."].contains(&part)) {
        true => Err(Error::invalid(format!("{name:?} is no name for a source. Give one such as `north` or `@north`"))),
        false => Ok(name),
    }
}

impl Node {
    pub async fn feeds(&self, table: &str) -> Result<Vec<api::Feed>> {
        let (table, grid) = (self.table(table).await?, self.link.grid());
        let before = due_before(self.grid_unix_ms().await?, table.window_s);
        let doubt = |it: &Doubt| api::FileInDoubt { name: it.name.clone(), sha256: it.sha256.to_string() };
        let up = BTreeSet::from_iter(grid.nodes().filter(|&id| self.link.is_up(id)));
        let view = |feed: Feed| {
            let gap = |(window, shortfall): &(Window, Shortfall)| api::Gap {
                from: window.to_string(),
                to: Window { start_unix_s: window.close_unix_ms(table.window_s) / 1000 }.to_string(),
                is_initial: feed.is_before_its_time(*window, shortfall),
                reason: grid.with_names(&match feed.expired.contains(window) {
                    true => format!("{shortfall} since its earlier files expired"),
                    false => shortfall.to_string(),
                }),
                files_in_doubt: shortfall.doubts.iter().map(doubt).collect(),
                withdrawn_load: shortfall.withdrawn_load.as_ref().map(|it| it.name.clone()),
                is_box_away: (shortfall.lacks_receipt || shortfall.awaited_files > 0)
                    && shortfall.via.is_some_and(|it| !up.contains(&it)),
            };
            let own = api::Feed {
                node: feed.via.map(|it| grid.name(it)).unwrap_or_default(),
                source: feed.source.name.clone(),
                is_stopped: feed.is_stopped,
                is_undecided: feed.is_undecided,
                marked_through: feed.receipts.map(|(_, last)| last.to_string()),
                gaps: feed.shortfalls.iter().rev().map(gap).collect(),
                is_holder: false,
            };
            // The `drain` of 0.6.0 spares only a box that is listed here.
            let holders = feed.holders.iter().filter(|&&it| Some(it) != feed.via);
            let holder = |&it| api::Feed { node: grid.name(it), gaps: Vec::new(), is_holder: true, ..own.clone() };
            Vec::from_iter([own.clone()].into_iter().chain(holders.map(holder)))
        };
        Ok(self.catalog.feeds(table.name.clone(), before, self.deadline()).await?.into_iter().flat_map(view).collect())
    }

    /// No later result is final without this source, even if its box is down and has never seen its folder.
    pub async fn start_feeding(&self, who: &str, request: api::StartFeeding) -> Result<()> {
        let (table, name) =
            (self.table(&request.table).await?.name, request.source.as_deref().unwrap_or(Source::SPOOL));
        let source = self.source(&table, request.node.as_deref(), name).await?;
        self.take_in(&table, Intake::StartFeeding { source, by: self.stamp(who) }).await
    }

    /// Results are final without this source from now on. If it is heard from again, it feeds again.
    pub async fn stop_feeding(&self, who: &str, request: api::StopFeeding) -> Result<()> {
        let table = self.table(&request.table).await?.name;
        let whom = self.whom(&table, request.node, request.source).await?;
        self.let_go(&table, &whom).await;
        self.take_in(&table, Intake::StopFeeding { whom, by: self.stamp(who) }).await?;
        self.streams().tell_of_change(&table, None).await;
        Ok(())
    }

    /// Stands in for receipts. What comes later must be named by one again.
    pub async fn declare_lost(&self, who: &str, request: api::DeclareLost) -> Result<()> {
        let table = self.table(&request.table).await?;
        let whom = self.whom(&table.name, request.node, request.source).await?;
        let window = request.window.as_deref().map(parse_window).transpose()?;
        let (before, by) = (Window::containing(self.grid_unix_ms().await? / 1000, table.window_s), self.stamp(who));
        if let Some(open) = window.filter(|&window| window >= before) {
            let reason = format!("window {open} has not closed, so its readings may yet come");
            return Err(Error::new(ErrorKind::NotNow, reason));
        }
        if let Some(file) = request.file {
            let Whom::Source(source) = whom else { return Err(Error::invalid("a withdrawn file needs its source")) };
            if !self.catalog.rules().has(Rule::LoadDebts) {
                return Err(Error::new(
                    ErrorKind::NotNow,
                    "to give up one file, run `cluster upgrade --finalize` first",
                ));
            }
            return self.take_in(&table.name, Intake::GiveUpLoad { source, file, window, by }).await;
        }
        let declare = self.take_in(&table.name, Intake::DeclareLost { whom: whom.clone(), window, before, by });
        self.with_holders_told(&table.name, &whom, declare).await
    }

    /// Gives the file, unless it was withdrawn before or the cluster has version 1.
    pub async fn withdraw(&self, who: &str, request: api::Withdraw) -> Result<Vec<api::SettledFile>> {
        let (seen, table) = (self.catalog.position(self.deadline()).await?, self.table(&request.table).await?.name);
        let (whom, window) = (self.whom(&table, request.node, request.source).await?, parse_window(&request.window)?);
        let (mut file, mut files) = (request.file, Vec::new());
        if self.catalog.rules().has(Rule::WholeWithdrawals)
            && let Some(it) = self
                .catalog
                .withdrawal(table.clone(), whom.clone(), window, file.clone(), self.deadline())
                .await?
                .map_err(|it| self.with_names(it.into()))?
        {
            if it.is_last_copy && !request.last_copy {
                return Err(Error::invalid(self.link.grid().with_names(&format!(
                    "{} is the last copy of its {} rows, as the others have been withdrawn. If the rows are wrong, add --last-copy",
                    it.file, it.file.rows
                ))));
            }
            (file, files) = (it.text, vec![self.view_settled(&it.file, false)]);
        }
        let intake = Intake::Withdraw { whom, window, file, by: self.stamp(who) };
        self.propose(Command::from(input::Command::Intake { table, intake }).as_of(seen)).await.map(|_| files)
    }

    /// The window may be final without its refused files. Gives the files: under cluster version 1, only those that it keeps.
    pub async fn dismiss_refusals(&self, who: &str, request: api::DismissRefusals) -> Result<Vec<api::SettledFile>> {
        let api::DismissRefusals { table, window, keep_rows, node, source, all_nodes, file } = request;
        let (seen, table) = (self.catalog.position(self.deadline()).await?, self.table(&table).await?.name);
        let whom = if node.is_some() || source.is_some() { Some(self.whom(&table, node, source).await?) } else { None };
        let (window, calls_refilled, by) = (parse_window(&window)?, whom.is_none() && file.is_none(), self.stamp(who));
        let (intake, files) = if self.catalog.rules().has(Rule::WholeWithdrawals) {
            let choice = Choice { keep_rows, whom, file, is_for_all: all_nodes };
            let files = self
                .catalog
                .dismissal(table.clone(), window, choice, self.deadline())
                .await?
                .map_err(|it| self.with_names(it.into()))?;
            let mut views =
                Vec::from_iter(files.iter().map(|(file, why)| self.view_settled(file, *why != Hindrance::Refused)));
            views.dedup();
            (Intake::DismissFiles { window, files, calls_refilled, by }, views)
        } else if calls_refilled {
            let kept = if keep_rows { self.files_in_doubt(&table, window).await? } else { Vec::new() };
            (Intake::Dismiss { window, keep_rows, by }, kept)
        } else {
            return Err(Error::new(
                ErrorKind::NotNow,
                "to dismiss only some files, run `cluster upgrade --finalize` first",
            ));
        };
        self.propose(Command::from(input::Command::Intake { table, intake }).as_of(seen)).await.map(|_| files)
    }

    /// Without their rows, which a leader of version 1 cannot tell.
    async fn files_in_doubt(&self, table: &str, window: Window) -> Result<Vec<api::SettledFile>> {
        let mut files = Vec::new();
        for feed in self.catalog.feeds(table.to_owned(), input::window_after(window, 1), self.deadline()).await? {
            let doubts = feed.shortfalls.into_iter().filter(|it| it.0 == window).flat_map(|it| it.1.doubts);
            let file = |Doubt { name, sha256, .. }| MeantFile { source: feed.source.clone(), sha256, name, rows: 0 };
            files.extend(doubts.map(|doubt| self.view_settled(&file(doubt), true)));
        }
        Ok(files)
    }

    fn view_settled(&self, MeantFile { source, sha256, name, rows }: &MeantFile, is_kept: bool) -> api::SettledFile {
        let source =
            Source::describe(&source.node.map(|it| self.link.grid().name(it)).unwrap_or_default(), &source.name);
        api::SettledFile { source, name: name.clone(), sha256: sha256.to_string(), rows: *rows, is_kept }
    }

    /// A source that has no box goes by its own name, and in a job over results by `@`.
    pub(crate) fn view_given_up(&self, boxes: &BTreeSet<NodeId>, others: &Option<BTreeSet<String>>) -> Vec<String> {
        let name = |&node| match node {
            NO_BOX => Vec::from_iter(others.clone().filter(|it| !it.is_empty()).unwrap_or(["@".to_owned()].into())),
            _ => vec![self.link.grid().name(node)],
        };
        boxes.iter().flat_map(name).collect()
    }

    pub(crate) async fn take_in(&self, table: &str, intake: Intake) -> Result<()> {
        self.propose_unless_overtaken(input::Command::Intake { table: table.to_owned(), intake }.into()).await.map(drop)
    }

    async fn whom(&self, table: &str, node: Option<String>, source: Option<String>) -> Result<Whom> {
        match source {
            Some(name) => self.source(table, node.as_deref(), &name).await.map(Whom::Source),
            None => self.feeder(table, node.as_deref()).await.map(Whom::Box),
        }
    }

    async fn source(&self, table: &str, node: Option<&str>, name: &str) -> Result<Source> {
        match check_source_name(name)?.starts_with('@') {
            true => Ok(Source::named(name)),
            false => Ok(Source::new(self.feeder(table, node).await?, name)),
        }
    }

    async fn feeder(&self, table: &str, name: Option<&str>) -> Result<NodeId> {
        let name = name.ok_or_else(|| Error::invalid("name a node, or a source that starts with @"))?;
        // A box that has left the grid may still be owed, and its files may still be read.
        let (known, grid) = (self.catalog.known_feeders(table.to_owned(), self.deadline()).await?, self.link.grid());
        grid.find(name).or_else(|| known.into_iter().find(|&it| grid.name(it) == name)).ok_or_else(|| no_box(name))
    }

    pub(crate) fn view_shortfalls(&self, gaps: &xorcast_catalog::Gaps) -> Vec<api::MissingSource> {
        let grid = self.link.grid();
        let mut missing = Vec::new();
        for shortfalls in &gaps.shortfalls {
            missing.extend(shortfalls.sources.iter().map(|(source, shortfall)| api::MissingSource {
                table: shortfalls.table.clone(),
                window: shortfalls.window.to_string(),
                node: shortfall.via.map(|it| grid.name(it)).unwrap_or_default(),
                source: source.name.clone(),
                lacks_receipt: shortfall.lacks_receipt,
                reason: grid.with_names(&shortfall.to_string()),
            }));
        }
        missing
    }
}
