//! The operator, who sets the service up, meddles with it, and settles what collectors cannot.

use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use rand::Rng;
use tokio::time::Instant;
use xorcast_catalog::Source;
use xorcast_catalog::input::Unvouched;
use xorcast_model::{Digest, NodeId, Window};
use xorcast_node::{Node, api};

use super::oracle::Pinned;
use super::plot::{LOOKUP, NAMED, OTHER_SCHEDULE, SCHEDULE, TABLE};
use super::record::{Backfill, CollectorIndex, File, FileId};
use super::{Service, WHO};
use crate::clients::JOB_DEADLINE;
use crate::script::{PROGRESS_LIMIT, until};
use crate::world::CLOCK_ERROR_MS_MAX;
use crate::{Promise, Regime};

/// Mostly one keyed stage, as the main job has.
const VERBS: [&str; 9] = ["group", "group", "group", "group", "group", "filter", "combine", "rekey", "sort"];
pub const LONG_RETENTION_S: u64 = 86_400;

impl Service<'_> {
    pub(super) async fn set_up(&self) {
        let create = async |definition: String| {
            let create = async |node: &Node| node.create_table(WHO, definition.clone()).await;
            self.request(None, "create table", create).await.is_some()
        };
        let is_set_up = async || {
            create(format!("{TABLE} {}{}", self.plot.window_s, if self.plot.is_announced { " announced" } else { "" }))
                .await
                && self.announce_if_needed(0..self.plot.collectors.len()).await
                && create(format!("{LOOKUP} lookup")).await
                && self.load_lookup().await
                && self.set_retention(self.plot.retention_s.unwrap_or(LONG_RETENTION_S)).await
                && self.set_schedule(SCHEDULE).await
                && (self.world.chance(0.85) || self.set_schedule(OTHER_SCHEDULE).await)
        };
        if !until(PROGRESS_LIMIT, is_set_up).await {
            self.world.history.broke(Promise::Progress, "the service could not be set up".into());
        }
        // Any other folder becomes a source with its first receipt.
        let folders = (0..self.plot.collectors.len()).filter(|&index| self.plot.collectors[index].has_own_folder());
        join_all(folders.filter(|_| self.world.chance(0.6)).map(|index| self.announce(index))).await;
    }

    /// One thing that an operator or an analyst may do at any time.
    pub(super) async fn meddle(&self) {
        // Mostly the windows that have work kept from their rounds.
        let begun = self.plot.windows.partition_point(|&window| self.plot.opening(window) <= Instant::now());
        let window = self.world.pick(if self.world.chance(0.3) {
            &self.plot.windows
        } else {
            &self.plot.windows[begun.saturating_sub(2)..begun.max(1)]
        });
        let collector = self.any_collector();
        match self.world.random(|rng| rng.random_range(0..10)) {
            0 | 1 => _ = self.load_lookup().await,
            2 => _ = self.set_schedule(SCHEDULE).await,
            3 => _ = self.submit(window).await,
            4 => {
                let source = &self.plot.collectors[collector].source;
                self.declare_lost(source, self.world.chance(0.5), window).await;
            }
            5 => self.mend(window, &[]).await,
            6 => self.backfill(window).await,
            7 => self.stop_feeding(&self.plot.collectors[collector].source).await,
            _ => self.withdraw_any(window).await,
        }
    }

    pub(super) async fn withdraw_any(&self, window: Window) {
        let files = self.files_of(window, |_, _| true);
        if !files.is_empty() {
            let file = self.world.pick(&files);
            self.withdraw(file, window).await;
            // Its collector does not know, and may send it again.
            let author = self.record.borrow().files[&file].author;
            if let Some(author) = author.filter(|_| self.world.chance(0.5)) {
                self.send(author, file).await;
            }
        }
    }

    pub(super) async fn load_lookup(&self) -> bool {
        let rows = vec![(0, self.world.random(|rng| rng.random()))];
        let text = xorcast_toy::file(&rows);
        self.record.borrow_mut().lookups.insert(Digest::of(text.as_bytes()), rows);
        let delivery = self.upload(&format!("lookup{}", self.world.history.now()), &text);
        let load = async |node: &Node| node.ingest(WHO, LOOKUP, None, vec![delivery.clone()]).await;
        self.request(None, "load the lookup table", load).await.is_some()
    }

    fn query(&self) -> String {
        let (verb, joins) = (self.world.pick(&VERBS), self.world.chance(0.8));
        if joins { format!("{verb} {TABLE} {LOOKUP}") } else { format!("{verb} {TABLE}") }
    }

    pub(super) async fn set_schedule(&self, name: &str) -> bool {
        let (from, grace_s) = (Some(self.plot.windows[0].to_string()), Some(self.world.pick(&[0.3, 1.0, 3.0])));
        let request = api::SetSchedule { name: name.into(), sql: self.query(), from, grace_s, ..Default::default() };
        let set = async |node: &Node| node.set_schedule(WHO, request.clone()).await;
        self.request(None, &format!("schedule {name}: {}", request.sql), set).await.is_some()
    }

    /// Its old windows must keep their queries, and still get their corrections.
    pub(super) async fn remove_and_set_again(&self) {
        // This one is mostly cancelled.
        self.load_lookup().await;
        self.backfill(self.plot.windows[0]).await;
        let remove = async |node: &Node| node.remove_schedule(WHO, SCHEDULE.into()).await;
        self.request(None, "remove the schedule", remove).await;
        self.world.history.count("operators: schedules removed and set again");
        self.record.borrow_mut().cancel_backfills(self.oracle.borrow().jobs.values().map(|it| &it.job));
        self.some_time().await;
        self.must("set the schedule again", async || self.set_schedule(SCHEDULE).await).await;
    }

    pub(super) async fn set_retention(&self, retention_s: u64) -> bool {
        let request = api::SetRetention { table: TABLE.into(), retention_s };
        let set = async |node: &Node| node.set_retention(WHO, request.clone()).await;
        self.request(None, &format!("keep for {retention_s} s"), set).await.is_some()
    }

    async fn backfill(&self, window: Window) {
        let index = {
            let (state, backfills) = (&self.oracle.borrow().state, &mut self.record.borrow_mut().backfills);
            let lookup_version = state.input().lookup_versions(LOOKUP).into_keys().next_back().unwrap_or(0);
            let asked_at = state.position();
            backfills.push(Backfill { window, asked_at, lookup_version, granted: None, may_be_cancelled: false });
            backfills.len() - 1
        };
        let next = Window { start_unix_s: window.start_unix_s + i64::from(self.plot.window_s) };
        let request = api::Backfill {
            name: SCHEDULE.into(),
            from: window.to_string(),
            to: Some(next.to_string()),
            accept_fewer_rows: false,
        };
        let backfill = async |node: &Node| node.backfill(WHO, request).await;
        let answer = self.world.ask(self.world.box_for_attempt(2), JOB_DEADLINE, backfill).await;
        self.note(format_args!("backfill of {window}: {answer:?}"));
        if answer.is_some_and(|answer| answer.is_ok_and(|it| !it.windows.is_empty())) {
            self.world.history.count("operators: backfills");
            self.record.borrow_mut().backfills[index].granted = Some(Instant::now());
        }
    }

    /// Gives the job's ID if it was accepted.
    pub(super) async fn submit(&self, window: Window) -> Option<String> {
        let (job_id, windows) = (format!("by-hand-{}", self.world.history.now()), vec![window.to_string()]);
        let deadline_s = Some(JOB_DEADLINE.as_secs_f64());
        let request = api::Submit {
            job_id,
            sql: self.query(),
            windows,
            deadline_s,
            provisional: true,
            new_id: self.world.may_have_forgotten(),
            ..Default::default()
        };
        let submit = async |node: &Node| node.submit(WHO, request.clone()).await;
        Some(self.request(None, &format!("submit {} for {window}", request.job_id), submit).await?.job_id)
    }

    async fn declare_lost(&self, source: &Source, is_for_its_box: bool, window: Window) {
        let name = Some(source.name.clone()).filter(|_| !is_for_its_box || source.node.is_none());
        let collectors = self.plot.collectors.iter().enumerate();
        let meant =
            collectors.filter(|(_, it)| it.source == *source || name.is_none() && it.source.node == source.node);
        self.record.borrow_mut().excused.extend(meant.map(|(index, _)| (index, window)));
        let (node, window) = (source.node.map(|node| node.to_string()), Some(window.to_string()));
        let request = api::DeclareLost { table: TABLE.into(), node, source: name, window, file: None };
        self.request(None, &format!("{request:?}"), async |it| it.declare_lost(WHO, request.clone()).await).await;
    }

    pub(super) async fn announce(&self, index: CollectorIndex) -> bool {
        let Source { node, name } = self.plot.collectors[index].source.clone();
        let request =
            api::StartFeeding { table: TABLE.into(), node: node.map(|it| it.to_string()), source: Some(name) };
        let start = async |it: &Node| it.start_feeding(WHO, request.clone()).await;
        let is_announced = self.request(None, &format!("{request:?}"), start).await.is_some();
        if is_announced {
            self.world.history.count("operators: folders announced");
            self.record.borrow_mut().hear_from(index, false, Instant::now());
        }
        is_announced
    }

    /// In a table that takes no other folder.
    pub(super) async fn announce_if_needed(&self, collectors: impl Iterator<Item = CollectorIndex>) -> bool {
        let spooling = collectors.filter(|&it| self.plot.is_announced && !self.plot.collectors[it].pushes());
        !join_all(spooling.map(|index| self.announce(index))).await.contains(&false)
    }

    /// With every source retired, nobody vouches for a window that runs again.
    pub(super) async fn retire_all_sources(&self) {
        self.world.history.count("operators: all sources retired");
        join_all(self.plot.collectors.iter().map(|it| self.stop_feeding(&it.source))).await;
        self.backfill(self.world.pick(&self.plot.windows)).await;
    }

    async fn stop_feeding(&self, source: &Source) {
        if let Some(index) = self.plot.collectors.iter().position(|it| it.source == *source) {
            self.record.borrow_mut().stopped.push(index);
            self.record.borrow_mut().excused.extend(self.plot.windows.iter().map(|&window| (index, window)));
        }
        let (node, source) = (source.node.map(|node| node.to_string()), Some(source.name.clone()));
        let request = api::StopFeeding { table: TABLE.into(), node, source };
        let stop = async |it: &Node| it.stop_feeding(WHO, request.clone()).await;
        self.request(None, &format!("{request:?}"), stop).await;
    }

    async fn withdraw(&self, id: FileId, window: Window) {
        let (digest, binds) = {
            let record = &mut *self.record.borrow_mut();
            let file = record.files.get_mut(&id).expect("it was written");
            file.is_disowned = true;
            // A push that is under way may bring it back.
            (file.content.sha256.clone(), file.spooled.is_some() && !file.was_ever_pushed)
        };
        let (node, source) = (id.0.map(|node| node.to_string()), id.0.is_none().then(|| NAMED.to_owned()));
        let request = api::Withdraw {
            table: TABLE.into(),
            node,
            source,
            window: window.to_string(),
            file: digest,
            last_copy: true,
        };
        let withdraw = async |node: &Node| node.withdraw(WHO, request.clone()).await;
        if self.request(None, &format!("withdraw {} from {window}", self.name_of(id)), withdraw).await.is_some() {
            self.world.history.count("operators: files withdrawn or struck off");
            // The log may have forgotten the file meanwhile.
            let is_bound = |file: &&mut File| binds && file.spooled.is_some();
            if let Some(file) = self.record.borrow_mut().files.get_mut(&id).filter(is_bound) {
                file.withdrawn.get_or_insert(Instant::now());
            }
        }
    }

    /// The receipt that would have named it is lost, and this window's own came too early for it.
    async fn keep(&self, id: FileId, window: Window) {
        let (table, file) = (TABLE.into(), Some(self.record.borrow().files[&id].content.sha256.clone()));
        let request =
            api::DismissRefusals { table, window: window.to_string(), keep_rows: true, file, ..Default::default() };
        self.request(None, &format!("{request:?}"), async |node| node.dismiss_refusals(WHO, request.clone()).await)
            .await;
    }

    fn files_of(&self, window: Window, is_wanted: impl Fn(&FileId, &File) -> bool) -> Vec<FileId> {
        let files = &self.record.borrow().files;
        let wanted = files.iter().filter(|(id, file)| file.content.rows.contains_key(&window) && is_wanted(id, file));
        wanted.map(|(&id, _)| id).collect()
    }

    /// Withdraws the files that are wrong, and declares lost the receipts that will never come. It touches no file and
    /// no collector that is in order, so it cannot cover up for the cluster.
    pub(super) async fn mend(&self, window: Window, dead: &[NodeId]) {
        let input = self.present_input(window).unwrap_or_default();
        let gaps = self.present_gaps(window);
        // A first try that must come to nothing: it stands in only for a receipt that has not come.
        for (source, shortfall) in gaps.shortfalls.iter().flat_map(|it| &it.sources) {
            let lacks_only_names =
                shortfall.unnamed_files > 0 && !shortfall.lacks_receipt && shortfall.awaited_files == 0;
            if lacks_only_names {
                self.world.history.count("operators: words for a file that a receipt left out");
                self.declare_lost(source, false, window).await;
                self.judge(self.audit());
            }
        }
        let holders = Vec::from_iter(gaps.shortfalls.iter().flat_map(|it| &it.sources).map(|it| it.0.node));
        let is_in_the_way = |id: &FileId| input.contains_key(id) || holders.contains(&id.0);
        let wrong = self.files_of(window, |id, file| file.is_wrong() && is_in_the_way(id));
        join_all(wrong.into_iter().map(|id| self.withdraw(id, window))).await;
        for (source, shortfall) in gaps.shortfalls.iter().flat_map(|it| &it.sources) {
            let index = self.plot.collectors.iter().position(|it| it.source == *source);
            if source.node.is_some_and(|node| dead.contains(&node)) {
                // Nobody can stand in for a folder that may be an archive.
                OptionFuture::from(index.filter(|_| shortfall.is_undecided).map(|it| self.announce(it))).await;
                for &window in self.plot.windows.iter().filter(|&&it| it >= window) {
                    self.declare_lost(source, true, window).await;
                }
                if shortfall.unnamed_files > 0 && !shortfall.lacks_receipt {
                    let unnamed = self.files_of(window, |id, _| {
                        id.0 == source.node
                            && input.contains_key(id)
                            && !self.record.borrow().is_vouched_for(id, window)
                    });
                    join_all(unnamed.into_iter().map(|id| self.withdraw(id, window))).await;
                }
            } else if let Some(collector) = index.map(|index| &self.plot.collectors[index]) {
                // Its files of a later window may correct this one.
                for &outage in collector.outages.iter().filter(|&&outage| outage >= window) {
                    self.declare_lost(source, false, outage).await;
                    let corrects = |id: &FileId, file: &File| {
                        (file.author == index && !file.is_wrong() && file.content.rows.contains_key(&outage))
                            && (outage > window && shortfall.unnamed_files > 0 && input.contains_key(id))
                    };
                    join_all(self.files_of(window, corrects).into_iter().map(|id| self.keep(id, window))).await;
                }
            }
        }
    }

    /// No operator is needed for a window that began after the source's newest folder had delivered.
    fn may_have_lost_files(&self, source: &Source, window: Window) -> bool {
        let collector = self.plot.collectors.iter().find(|it| it.source == *source);
        let boxes = source.node.map_or_else(|| self.boxes_of_named_source(), |node| vec![node]);
        boxes.into_iter().map(|node| self.spool(node)).filter(|it| it.was_lost()).any(|spool| {
            let back_at = collector.and_then(|it| spool.back_at(&it.folder()));
            back_at.is_none_or(|it| self.plot.opening(window) <= it + Duration::from_millis(CLOCK_ERROR_MS_MAX as u64))
        })
    }

    /// Those on which it has had a folder.
    fn boxes_of_named_source(&self) -> Vec<NodeId> {
        let first = self.plot.collectors.iter().filter(|it| it.source.node.is_none()).map(|it| it.node);
        first.chain(self.record.borrow().standbys.clone()).collect()
    }

    /// Once collectors owe nothing. Says that a window is whole again after expiry or a lost spool, and retires the
    /// sources that no collector stands behind, where a spool cannot have accounted for them.
    pub(super) async fn tidy_up(&self, window: Window) {
        let gaps = self.present_gaps(window);
        for (source, shortfall) in gaps.shortfalls.iter().flat_map(|it| &it.sources) {
            let is_doubted = shortfall.unvouched == Some(Unvouched::SpoolWasLost);
            if is_doubted && !self.may_have_lost_files(source, window) {
                let why = format!("the receipt of {source} for {window} is doubted, though its spool was in order");
                self.world.history.broke(Promise::Progress, why);
            } else if is_doubted && shortfall.awaited_files == 0 {
                self.world.history.count("operators: receipts of a new spool accepted");
                self.declare_lost(source, false, window).await;
            }
            let is_stray_push = |(id, file): (&FileId, &File)| {
                let has_expired = file.content.rows.keys().any(|it| self.oracle.borrow().expired.contains(it));
                id.0 == source.node && file.was_ever_pushed && (has_expired || file.is_wrong())
            };
            let has_cause = source.name == Source::INGEST && self.record.borrow().files.iter().any(is_stray_push);
            // The table's folder around the named source is a source too, until an operator says otherwise.
            let is_around_named = (source.name == Source::SPOOL && !self.plot.is_announced)
                && source.node.is_some_and(|it| self.boxes_of_named_source().contains(&it));
            if (has_cause || is_around_named) && self.plot.collectors.iter().all(|it| it.source != *source) {
                self.stop_feeding(source).await;
            }
        }
        let is_unconfirmed = !self.oracle.borrow().state.unconfirmed_tables().is_empty();
        if is_unconfirmed && self.world.may_have_forgotten() {
            self.load_lookup().await;
            crate::script::confirm_tables(self.world).await;
        }
        if !gaps.expired.is_empty() {
            self.record.borrow_mut().refilled.push(window);
            let request = api::DismissRefusals {
                table: TABLE.into(),
                window: window.to_string(),
                all_nodes: true,
                ..Default::default()
            };
            let dismiss = async |node: &Node| node.dismiss_refusals(WHO, request.clone()).await;
            self.request(None, &format!("call {window} whole again"), dismiss).await;
        }
    }

    /// With more than s disks lost, a job may wait for input that is gone, and hold up others until its deadline.
    pub(super) async fn cancel_hopeless_jobs(&self) {
        let is_hopeless =
            |it: &&Pinned| it.job.is_running() && it.job.schedule.is_some() && it.at.elapsed() > JOB_DEADLINE;
        let ids: Vec<_> = self.oracle.borrow().jobs.values().filter(is_hopeless).map(|it| it.job.id.clone()).collect();
        for id in ids.iter().filter(|_| self.world.scenario.regime == Regime::Amnesia) {
            self.request(None, &format!("cancel {id}"), async |node| node.cancel(WHO, id).await).await;
        }
    }

    /// More than s disks may have gone back, so the log may wait for an operator's word.
    pub(super) async fn revive_the_log(&self) {
        let answers = async || {
            if until(Duration::from_secs(4), async || crate::script::log_answers(self.world).await).await {
                return true;
            }
            self.world.history.count("forced recoveries");
            self.request(None, "force recovery", async |node| node.recover(WHO).await).await;
            false
        };
        if !until(PROGRESS_LIMIT, answers).await {
            self.world.history.broke(Promise::Progress, "an operator could not recover the log".into());
        }
    }
}
