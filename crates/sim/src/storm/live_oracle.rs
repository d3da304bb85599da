//! Holds live results against the files that collectors wrote, and the final results after a storm too.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::Instant;
use xorcast_catalog::Label;
use xorcast_model::{NodeId, Object, Window};
use xorcast_node::{Node, api};
use xorcast_toy::{Row, TimedRow};
use xorcast_vault::margin;

use super::{REQUEST_WAIT, SCHEDULE, TABLE, WHO, WINDOW_S, insist};
use crate::Promise;
use crate::script::until;
use crate::service::SPOOL_ROOT;
use crate::world::World;

/// The spools that cannot tell whether a file is whole wait 90 s.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(240);
/// A box syncs its notes within this, and its spool within 5 s.
const SYNCED_AFTER_MS: i64 = 4_000;

pub struct Written {
    pub node: NodeId,
    name: String,
    rows: Vec<TimedRow>,
    sha256: String,
}

pub struct Oracle<'a> {
    world: &'a World<'a>,
    verb: &'a str,
    lookup: Option<Vec<Row>>,
    /// By the digits of its SHA-256 that a live result names, with the time of its delivery.
    files: RefCell<BTreeMap<String, (Rc<Written>, i64)>>,
    withdrawn: RefCell<BTreeMap<String, i64>>,
    /// Where the log had each file's rows before the blow.
    listed: RefCell<BTreeMap<(Window, String), Vec<Object>>>,
}

impl Written {
    pub fn new(node: NodeId, name: String, rows: Vec<TimedRow>) -> Self {
        let sha256 = ring::digest::digest(&ring::digest::SHA256, xorcast_toy::timed_file(&rows).as_bytes());
        Self { node, name, rows, sha256: hex::encode(sha256) }
    }

    fn rows_in(&self, window: Window) -> impl Iterator<Item = Row> {
        self.rows
            .iter()
            .filter(move |it| it.1.map(|at| Window::containing(at, WINDOW_S)) == Some(window))
            .map(|it| it.0)
    }
}

fn path_of(name: &str) -> PathBuf {
    Path::new(SPOOL_ROOT).join(TABLE).join(name)
}

impl<'a> Oracle<'a> {
    pub fn new(world: &'a World<'a>, verb: &'a str, lookup: Option<Vec<Row>>) -> Self {
        for premises in world.premises.values() {
            premises.spool.let_see();
            premises.spool.make_folder(&Path::new(SPOOL_ROOT).join(TABLE));
        }
        let (files, withdrawn, listed) = Default::default();
        Self { world, verb, lookup, files, withdrawn, listed }
    }

    pub fn deliver(&self, file: Written) -> Rc<Written> {
        let file = Rc::new(file);
        self.put(file.node, &file.name, &xorcast_toy::timed_file(&file.rows));
        self.files.borrow_mut().insert(file.sha256[..32].to_owned(), (file.clone(), self.world.unix_ms()));
        file
    }

    pub fn vouch(&self, node: NodeId, window: Window, files: &[Rc<Written>]) {
        let lines = files.iter().map(|it| format!("{}  {}\n", it.sha256, it.name));
        self.put(node, &format!("{window}.receipt"), &lines.collect::<String>());
    }

    pub fn send_again(&self, file: &Written, node: NodeId) -> (NodeId, PathBuf) {
        let name = format!("{}-again", file.name);
        self.put(node, &name, &xorcast_toy::timed_file(&file.rows));
        (node, path_of(&name))
    }

    pub fn take_away(&self, node: NodeId, path: &Path) {
        _ = self.world.premises[&node].spool.mount().remove(path);
    }

    /// So that no crash takes it back.
    fn put(&self, node: NodeId, name: &str, text: &str) {
        self.world.premises[&node].spool.put_durably(&path_of(name), text.as_bytes());
    }

    pub fn newest_of(&self, node: NodeId) -> Rc<Written> {
        let files = self.files.borrow();
        files.values().filter(|it| it.0.node == node).max_by_key(|it| it.1).expect("each box has files").0.clone()
    }

    pub async fn withdraw_one(&self, window: Window) -> Rc<Written> {
        let (world, file) = (self.world, self.newest_of(self.world.any_box()));
        let (table, node, window) = (TABLE.into(), Some(file.node.to_string()), window.to_string());
        let request = api::Withdraw { table, node, source: None, window, file: file.name.clone(), last_copy: true };
        insist(world, file.node, async |node| node.withdraw(WHO, request.clone()).await).await;
        self.withdrawn.borrow_mut().insert(file.sha256[..32].to_owned(), world.unix_ms());
        file
    }

    pub async fn note_listings(&self, windows: &[Window]) {
        for &window in windows {
            let list = async |node: &Node| {
                Ok(node.catalog.files(TABLE.into(), window, None, 1_000, Instant::now() + REQUEST_WAIT).await?)
            };
            let files = insist(self.world, NodeId(0), list).await.into_iter();
            self.listed.borrow_mut().extend(files.map(|it| ((window, Label::bare(&it.name)), it.objects)));
        }
    }

    /// What a box listed just before it lost power may be unknown until the log is back.
    pub fn note_crash(&self, boxes: &[NodeId]) {
        let (files, now_ms) = (self.files.borrow(), self.world.unix_ms());
        let recent = files.values().filter(|(it, at)| boxes.contains(&it.node) && now_ms < at + SYNCED_AFTER_MS);
        let recent = BTreeSet::from_iter(recent.map(|it| &it.0.name));
        self.listed.borrow_mut().retain(|(_, name), _| !recent.contains(name));
    }

    pub fn origins(&self, digests: &BTreeSet<String>) -> BTreeSet<NodeId> {
        digests.iter().map(|it| self.files.borrow()[it].0.node).collect()
    }

    pub fn broke_progress(&self, what: String) {
        self.world.history.broke(Promise::Progress, what);
    }

    fn reference<'f>(&self, window: Window, files: impl Iterator<Item = &'f Rc<Written>>) -> Vec<u8> {
        let rows = Vec::from_iter(files.flat_map(|it| it.rows_in(window)));
        xorcast_toy::reference(
            self.verb,
            &self.lookup.as_ref().map_or(rows.clone(), |it| xorcast_toy::joined(&rows, it)),
        )
    }

    /// Gives a live result's label and the digests of its files, or why there is none.
    pub async fn check_exact(
        &self,
        node: NodeId,
        query: &api::LiveQuery,
    ) -> Result<(xorcast_live::Label, BTreeSet<String>), String> {
        let ask = async |node: &Node| {
            let (label, file) = node.live_result(query).await?;
            let output = file.pieces.try_collect::<Vec<_>>().await?.concat();
            Ok::<_, xorcast_node::Error>((node.live_input(label.id.clone()).await?.files, label, output))
        };
        let answer = self.world.ask(node, REQUEST_WAIT, ask).await.ok_or(format!("{node} does not answer"))?;
        let (named, label, output) = answer.map_err(|error| format!("{node}: {error}"))?;
        let (history, files, id) = (&self.world.history, self.files.borrow(), &label.id);
        let digests = BTreeSet::from_iter(named.iter().map(|it| it.sha256.clone()));
        history.count(format!("live results checked, of an island: {}", label.is_of_island));
        if digests.len() < named.len() {
            history.broke(Promise::CountsOnce, format!("{id} counts a file twice"));
        }
        // The boxes' clocks may be 2 s ahead.
        let was_known =
            |at_ms: i64| at_ms + 2_000 < label.log_heard_unix_ms || (label.is_of_island && at_ms < label.as_of_unix_ms);
        if self.withdrawn.borrow().iter().any(|(digest, &at_ms)| digests.contains(digest) && was_known(at_ms)) {
            history.broke(Promise::RightBytes, format!("{id} holds a file that is known to be withdrawn"));
        }
        if output != self.reference(label.window, digests.iter().map(|it| &files[it].0)) {
            history
                .broke(Promise::RightBytes, format!("{id} differs from the reference run on the files that it names"));
        }
        Ok((label, digests))
    }

    /// What the side's live result should have and does not: files in its spools, and listed ones that it can read.
    pub async fn lacks(&self, side: &[NodeId], window: Window, is_calm: bool) -> Option<String> {
        let query =
            api::LiveQuery { schedule: SCHEDULE.into(), window: Some(window.to_string()), ..Default::default() };
        let (label, digests) = match self.check_exact(self.world.pick(side), &query).await {
            Ok(answer) => answer,
            Err(why) => return Some(why),
        };
        let is_due = |file: &Written| {
            let is_spooled = self.world.premises[&file.node].spool.waiting().iter().any(|it| it.ends_with(&file.name));
            let listed = self.listed.borrow().get(&(window, file.name.clone())).cloned();
            let can_read =
                |objects: Vec<Object>| objects.iter().all(|it| margin(it, |node| !side.contains(&node)) >= 0);
            // A side that has the log leaves out what a job would.
            is_calm || (label.is_of_island && (is_spooled || listed.is_some_and(can_read)))
        };
        let (files, withdrawn) = (self.files.borrow(), self.withdrawn.borrow());
        let lacking = files.iter().filter(|(digest, _)| !digests.contains(*digest) && !withdrawn.contains_key(*digest));
        let mut lacking =
            lacking.map(|it| &it.1.0).filter(|it| side.contains(&it.node) && it.rows_in(window).next().is_some());
        lacking.find(|it| is_due(it)).map(|it| format!("{} lacks {}", label.id, it.name))
    }

    pub async fn check_final(&self, window: Window) {
        let withdrawn = self.withdrawn.borrow().clone();
        let expected = self
            .reference(window, self.files.borrow().iter().filter(|it| !withdrawn.contains_key(it.0)).map(|it| &it.1.0));
        let fetch = async |node: &Node| {
            let id = node.result(SCHEDULE, Some(window), false).await.ok()?.job.job_id;
            Some(node.output(&id, 0).await.ok()?.pieces.try_collect::<Vec<_>>().await.ok()?.concat())
        };
        let is_right =
            async || self.world.ask(NodeId(0), REQUEST_WAIT, fetch).await.flatten().as_ref() == Some(&expected);
        if !until(CATCH_UP_LIMIT, is_right).await {
            self.world.history.broke(Promise::CountsOnce, format!("{window} has no final result with each row once"));
        }
    }
}
