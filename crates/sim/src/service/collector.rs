//! Collectors. Their receipts are honest, and all else that they do is as untidy as the plot allows.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_model::{Digest, NodeId, Window};
use xorcast_node::{Node, api};
use xorcast_toy::{OVERFLOW_KEY, TimedRow};

use super::plot::{Collector, NAMED, TABLE};
use super::record::{CollectorIndex, Content, File, FileId, Receipt, Record};
use super::spool::Backup;
use super::{Service, WHO};

const STRAY_UNIX_S: [Option<i64>; 3] = [None, Some(0), Some(4_000_000_000)];
/// Enough to leave the spool's live lane.
const HISTORY_WINDOWS: i64 = 260;
/// One stray among this many rows leaves a file sound.
const ROWS_PER_STRAY: usize = 100;

impl Service<'_> {
    fn collector(&self, index: CollectorIndex) -> &Collector {
        &self.plot.collectors[index]
    }

    /// The box that it sends through now.
    pub(super) fn route(&self, index: CollectorIndex) -> NodeId {
        let collector = self.collector(index);
        self.record
            .borrow()
            .standbys
            .last()
            .copied()
            .filter(|_| collector.source.node.is_none())
            .unwrap_or(collector.node)
    }

    /// The named source cannot know what its last box has taken, and that box may go on delivering.
    pub(super) async fn fail_over(&self, to: NodeId) {
        let Some(index) = self.plot.collectors.iter().position(|it| it.source.node.is_none()) else { return };
        self.note(format_args!("{NAMED} fails over to {to}"));
        self.world.history.count("collectors: failovers");
        self.record.borrow_mut().standbys.push(to);
        self.resend(index, self.world.pick(&[0.0, 1.0])).await;
    }

    pub(super) async fn collect(&self, index: CollectorIndex, window: Window) {
        let (world, collector) = (self.world, self.collector(index));
        if collector.is_installed_late && window == self.plot.windows[0] {
            return;
        }
        let (count, is_out) = (collector.files_per_window, collector.outages.contains(&window));
        // The last file and the receipt come just after the close.
        let lag = world.up_to(Duration::from_millis(600));
        // Until its last file has come, the window's query fails.
        let overflows = self.dares(0.03);
        let file = async |number: u32| {
            sleep_until(self.plot.opening(window) + self.plot.window_length() * number / count + lag).await;
            if !(is_out && world.chance(0.5)) {
                self.write_and_send(index, window, number, overflows && [1, count].contains(&number)).await;
            }
        };
        let receipt = async {
            sleep_until(self.plot.close(window) + lag + Duration::from_millis(2)).await;
            self.vouch(index, window).await;
        };
        let correction = async {
            if self.dares(0.1) {
                sleep_until(self.plot.close(window) + lag + world.up_to(2 * self.plot.window_length())).await;
                self.correct(index, window).await;
            }
        };
        tokio::join!(biased; join_all((1..=count).map(file)), receipt, correction);
    }

    pub(super) async fn correct(&self, index: CollectorIndex, window: Window) {
        let file = self.write(index, self.rows(window, 3));
        tokio::join!(biased; self.send_untidily(index, file, 0), self.vouch(index, window));
    }

    fn rows(&self, window: Window, count: usize) -> Vec<TimedRow> {
        let times = window.start_unix_s..window.start_unix_s + i64::from(self.plot.window_s);
        let row = |_| {
            self.world.random(|rng| {
                ((rng.random_range(0..self.plot.keys), rng.random()), Some(rng.random_range(times.clone())))
            })
        };
        (0..count).map(row).collect()
    }

    async fn write_and_send(&self, index: CollectorIndex, window: Window, number: u32, has_overflow_row: bool) {
        let world = self.world;
        let mut rows = self.rows(window, if self.dares(0.02) { 0 } else { world.pick(&[1, 4, 12, 12, 60]) });
        rows.extend(
            has_overflow_row.then(|| ((OVERFLOW_KEY, world.random(|rng| rng.random())), Some(window.start_unix_s))),
        );
        // The output is then long enough for a revision to reuse some of it.
        rows.extend(self.rows(window, if (index, number) == (0, 1) && self.plot.keys > 1_000 { 2_000 } else { 0 }));
        let earlier = self.plot.windows.iter().rev().filter(|it| **it < window).nth(world.pick(&[0, 0, 0, 1]));
        // A pushed file belongs to one window, whatever its rows' times.
        let is_split = !self.collector(index).pushes() && !rows.is_empty();
        let corrected = earlier.copied().filter(|_| is_split && world.chance(0.2));
        rows.extend(corrected.map(|earlier| self.rows(earlier, 2)).unwrap_or_default());
        if is_split && self.dares(0.002) {
            world.history.count("collectors: files of history");
            // Some are too old for the first pass.
            let before = |back: i64| Window {
                start_unix_s: self.plot.windows[0].start_unix_s - 4 * back * i64::from(self.plot.window_s),
            };
            rows.extend((1..=HISTORY_WINDOWS).flat_map(|back| self.rows(before(back), 1)));
        }
        if is_split && self.dares(0.05) {
            rows.extend(self.rows(window, world.pick(&[0, ROWS_PER_STRAY, ROWS_PER_STRAY])));
            rows.push((self.rows(window, 1)[0].0, world.pick(&STRAY_UNIX_S)));
        }
        let file = self.write(index, rows);
        let further_receipt = async {
            if let Some(earlier) = corrected.filter(|_| world.chance(0.3)) {
                self.vouch(index, earlier).await;
            }
        };
        tokio::join!(biased; self.send_untidily(index, file, number), further_receipt);
    }

    /// Into the collector's outbox, which is never lost.
    fn write(&self, index: CollectorIndex, rows: Vec<TimedRow>) -> FileId {
        let damage = if !rows.is_empty() && self.dares(0.015) { "garbage\n" } else { "" };
        let content = Content::new(xorcast_toy::timed_file(&rows) + damage, self.plot.window_s);
        let (source, files) = (&self.collector(index).source, &mut self.record.borrow_mut().files);
        let (id, name) = ((source.node, Digest::of(content.text.as_bytes())), format!("file{}", files.len()));
        let counts = Vec::from_iter(
            content.rows.iter().rev().take(3).map(|(window, rows)| format!("{} of {window}", rows.len())),
        );
        let (sha256, strays) = (&content.sha256[..16], content.strays.len());
        self.note(format_args!("{source} writes {name} {sha256}: {counts:?}, {strays} strays {}", damage.trim()));
        // An empty file may have been seen before, as a fragment in any folder.
        let file = files.entry(id).or_insert(File::new(content, None, name));
        if file.author.is_none() {
            (file.author, file.spooled) = (Some(index), None);
        }
        id
    }

    async fn delay(&self) {
        if self.dares(0.15) {
            sleep(self.world.up_to(2 * self.plot.window_length())).await;
        }
    }

    /// Names are reused from window to window, so a file may replace one that the box has not taken.
    async fn send_untidily(&self, index: CollectorIndex, file: FileId, number: u32) {
        let (world, collector) = (self.world, self.collector(index));
        let name = format!("{number:02}.csv");
        let first = async {
            self.delay().await;
            match () {
                () if self.dares(0.02) => world.history.count("collectors: files not sent until the end"),
                () if collector.pushes() || self.dares(0.02) => self.push(index, file).await,
                () if self.dares(0.15) => self.write_in_place(index, file, &name).await,
                () => self.put(index, file, &name),
            }
        };
        let again = async {
            if self.dares(0.1) {
                sleep(world.up_to(3 * self.plot.window_length())).await;
                world.history.count("collectors: files sent again");
                self.send(index, file).await;
            }
        };
        let by_the_other_route = async {
            if self.dares(0.05) {
                sleep(world.up_to(3 * self.plot.window_length())).await;
                self.cross_over(index, file).await;
            }
        };
        tokio::join!(biased; first, again, by_the_other_route);
    }

    /// In a spool, under a name that is new.
    pub(super) async fn send(&self, index: CollectorIndex, file: FileId) {
        match self.collector(index).pushes() {
            true => self.push(index, file).await,
            false => self.put(index, file, &format!("again{}.csv", self.world.history.now())),
        }
    }

    /// A pusher uses its box's spool only for a file that it has vouched for, so that it stays a source.
    async fn cross_over(&self, index: CollectorIndex, file: FileId) {
        let is_vouched_for = self.record.borrow().is_vouched_for(&file, Window::EARLIEST);
        let neighbour =
            self.plot.collectors.iter().position(|it| it.source.node == file.0 && !it.pushes() && !it.has_own_folder());
        match neighbour {
            _ if !self.collector(index).pushes() => self.push(index, file).await,
            Some(neighbour) if is_vouched_for => self.send(neighbour, file).await,
            _ => return,
        }
        self.world.history.count("collectors: files sent by the other route");
    }

    fn put(&self, index: CollectorIndex, file: FileId, name: &str) {
        let (collector, file) = (self.collector(index), &self.record.borrow().files[&file]);
        self.note(format_args!("{} spools {} as {name}", collector.source, file.name));
        self.spool(self.route(index)).put(&collector.folder().join(name), file.content.text.as_bytes());
    }

    /// It may die half way, and leave a fragment.
    async fn write_in_place(&self, index: CollectorIndex, file: FileId, name: &str) {
        let (world, collector, spool) = (self.world, self.collector(index), self.spool(self.route(index)));
        let Some(inode) = spool.open(&collector.folder().join(name)) else { return self.put(index, file, name) };
        let text = self.record.borrow().files[&file].content.text.clone();
        self.note(format_args!("{} writes {} in place as {name}", collector.source, self.name_of(file)));
        let cut = world.random(|rng| rng.random_range(0..=text.len()));
        let cut = if world.chance(0.7) { text[..cut].rfind('\n').map_or(0, |end| end + 1) } else { cut };
        spool.append(inode, &text.as_bytes()[..cut]);
        sleep(world.up_to(Duration::from_secs(3))).await;
        let dies = world.chance(0.3);
        spool.append(inode, if dies { &[] } else { &text.as_bytes()[cut..] });
        spool.close(inode);
        if dies {
            world.history.count("collectors: deaths half way through a file");
            sleep(world.up_to(self.plot.window_length()).max(world.up_to(self.plot.window_length()))).await;
            self.put(index, file, name);
        }
    }

    /// A file that an operator has disowned is not pushed again, since that would bring it back.
    async fn push(&self, index: CollectorIndex, id: FileId) {
        let (delivery, window) = {
            let record = &mut *self.record.borrow_mut();
            let file = record.files.get_mut(&id).filter(|file| !file.is_disowned);
            let Some((window, file)) = file.and_then(|file| Some((file.last_window()?, file))) else { return };
            file.was_ever_pushed = true;
            (self.upload(&file.name, &file.content.text), window)
        };
        let source = Some(self.collector(index)).filter(|it| it.has_own_folder()).map(|it| it.source.name.as_str());
        let ingest = async |node: &Node| node.ingest_as(WHO, TABLE, source, Some(window), vec![delivery.clone()]).await;
        if self.request(Some(self.route(index)), &format!("push of {}", delivery.name), ingest).await.is_some() {
            let (record, now) = (&mut *self.record.borrow_mut(), Instant::now());
            let file = record.files.get_mut(&id).expect("it was written");
            file.pushed.get_or_insert(now);
            if let Some(author) = file.author.filter(|&author| self.collector(author).pushes()) {
                record.hear_from(author, false, now);
            }
        }
    }

    /// Each receipt names every file so far with rows of its window, and perhaps an empty one.
    async fn vouch(&self, index: CollectorIndex, window: Window) {
        let collector = self.collector(index);
        if collector.outages.contains(&window) {
            return;
        }
        let receipt = {
            let record = &mut *self.record.borrow_mut();
            let is_named = |file: &File| {
                let is_empty = file.content.text.is_empty() && !collector.pushes();
                file.author == Some(index) && (file.content.rows.contains_key(&window) || is_empty)
            };
            let named: Vec<_> = record.files.iter().filter(|(_, file)| is_named(file)).collect();
            // The box hashes a file that is written in place as soon as a receipt has its name.
            let name = || format!("{:02}.csv", self.world.pick(&[1, 2, 3]));
            let lines: String =
                named.iter().map(|(_, file)| format!("{}  {}\n", file.content.sha256, name())).collect();
            let text = if lines.is_empty() { "none\n".to_owned() } else { lines };
            let names = Vec::from_iter(named.iter().map(|(_, file)| &file.name));
            self.note(format_args!("{} vouches for {window}: {names:?}", collector.source));
            let files = named.into_iter().map(|(&id, _)| id).collect();
            record.receipts.push(Receipt { author: index, window, files, text, acknowledged: None });
            record.receipts.len() - 1
        };
        for _ in 0..if self.dares(0.1) { 2 } else { 1 } {
            self.delay().await;
            self.send_receipt(receipt).await;
        }
    }

    async fn send_receipt(&self, index: usize) {
        let (collector, route, window, text) = {
            let receipt = &self.record.borrow().receipts[index];
            (self.collector(receipt.author), self.route(receipt.author), receipt.window, receipt.text.clone())
        };
        if !collector.pushes() {
            return self.spool(route).put(&collector.folder().join(format!("{window}.receipt")), text.as_bytes());
        }
        let request = api::SendReceipt { table: TABLE.into(), window: window.to_string(), text, ..Default::default() };
        let send = async |node: &Node| node.push_receipt(request.clone()).await;
        if self.request(Some(route), &format!("receipt for {window}"), send).await.is_some() {
            self.record.borrow_mut().acknowledge_receipt(index, false, Instant::now());
        }
    }

    /// Replaces a box's spool with nothing, or with a backup of it.
    pub(super) async fn lose_a_spool(&self) {
        let (world, node) = (self.world, self.route(self.any_collector()));
        let backup = if world.chance(0.5) { self.spool(node).back_up() } else { Backup::default() };
        sleep(world.up_to(self.plot.window_length()).max(world.up_to(2 * self.plot.window_length()))).await;
        self.note(format_args!("{node} loses its spool"));
        world.history.count("collectors: spools lost or restored");
        self.spool(node).restore(&backup);
        self.record.borrow_mut().expected.retain(|&index| self.collector(index).node != node);
        // A folder that never became a source may have been an archive.
        self.stop_expecting(|it| it.node == node && it.has_own_folder());
    }

    /// Those of which the log knows no more than a folder.
    fn stop_expecting(&self, is_meant: impl Fn(&Collector) -> bool) {
        let Record { known, expected, established, .. } = &mut *self.record.borrow_mut();
        let stays = |index: &CollectorIndex| established.contains(index) || !is_meant(self.collector(*index));
        known.retain(|index, _| stays(index));
        expected.retain(stays);
    }

    /// Sends what has not been acknowledged, and that share of the rest. Says whether anything was still owed. Of a
    /// window's receipts, the last is enough.
    pub(super) async fn resend(&self, index: CollectorIndex, share: f64) -> bool {
        let (collector, spool) = (self.collector(index), self.spool(self.route(index)));
        // Collectors that share a box do not wait for each other.
        if spool.is_settling_in(&collector.folder()) {
            return true;
        }
        let (mut files, mut receipts, mut owes) = (Vec::new(), Vec::new(), spool.is_settling());
        let mut is_sent = |acknowledged: Option<Instant>| {
            owes |= acknowledged.is_none();
            acknowledged.is_none() || self.world.chance(share)
        };
        for (&id, file) in self.record.borrow().files.iter().filter(|(_, file)| file.author == Some(index)) {
            let can_be_sent = !collector.pushes() || file.last_window().is_some();
            let is_wanted = can_be_sent && !file.is_wrong();
            files.extend(
                (is_wanted && is_sent(if collector.pushes() { file.pushed } else { file.spooled })).then_some(id),
            );
        }
        for &window in &self.plot.windows {
            let all = &self.record.borrow().receipts;
            let last = all.iter().rposition(|it| (it.author, it.window) == (index, window));
            receipts.extend(last.filter(|&last| is_sent(all[last].acknowledged)));
        }
        let files = join_all(files.into_iter().map(|file| self.send(index, file)));
        tokio::join!(biased; files, join_all(receipts.into_iter().map(|receipt| self.send_receipt(receipt))));
        owes
    }
}
