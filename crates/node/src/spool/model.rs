//! One box's spool and the log, under random faults. The spans, the marks and the log's state are the real ones.
//!
//! Listings fail, or land late and in any order. Passes break off. At any step the box may restart, or its spool may be
//! wiped or go back to an old copy. After every step, a window that is final must have all its readings.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use rand::prelude::*;
use xorcast_catalog::{Command, File, Span, SpoolLife, Stamp, State};
use xorcast_model::{Digest, NodeId, SegmentId, Window};

use super::folder::{Entry, Readiness};
use super::progress::{self, Progress};
use super::{life, spans};

const NODE: NodeId = NodeId(0);
const WINDOWS: i64 = 6;
const SEEDS: u64 = 3_000;

#[derive(Clone, Copy, PartialEq)]
enum Losses {
    None,
    /// Every second has a reading, and in the end all files are sent again.
    Resent,
    DeclaredLost,
}

/// Readings in ascending seconds, or a marker.
#[derive(Clone)]
struct Spooled {
    number: u64,
    written_unix_s: i64,
    seconds: Vec<i64>,
    ends: Option<Window>,
}

#[derive(Clone)]
struct Disk {
    life: SpoolLife,
    files: Vec<Spooled>,
}

struct Model {
    rng: StdRng,
    window_s: u32,
    now_unix_s: i64,
    state: State,
    /// Proposals that timed out, and may yet be committed.
    in_flight: Vec<Command>,
    disk: Disk,
    copies: Vec<Disk>,
    /// `None` until the box has opened its spool.
    progress: Option<Progress>,
    /// The rows that each window has in truth, and those of each listed file.
    rows: BTreeMap<Window, u64>,
    listed: BTreeMap<(Window, String), u64>,
    failure_rate: f64,
    loss_rate: f64,
    first_wrong: Option<Window>,
}

fn table() -> String {
    "t".into()
}

/// The box was stopped, or its pass broke off.
struct BrokeOff;

impl Model {
    fn new(seed: u64, keeps_doubts: bool) -> Self {
        let (mut rng, mut state) = (StdRng::seed_from_u64(seed), State::default());
        let create =
            Command::CreateTable { name: table(), definition: table(), is_lookup: false, by: Stamp::default() };
        for command in [create].into_iter().chain(keeps_doubts.then_some(Command::AdoptDoubts)) {
            state.apply(command).unwrap();
        }
        let mut this = Self {
            window_s: *[10, 60, 900].choose(&mut rng).unwrap(),
            rng,
            now_unix_s: 0,
            state,
            in_flight: Vec::new(),
            disk: Disk { life: SpoolLife { id: 1, marked_through: Window::EARLIEST }, files: Vec::new() },
            copies: Vec::new(),
            progress: None,
            rows: BTreeMap::new(),
            listed: BTreeMap::new(),
            failure_rate: 0.0,
            loss_rate: 0.0,
            first_wrong: None,
        };
        this.drain();
        this
    }

    /// What the collector will write, in order. Files follow each other in time, and cross windows' ends freely.
    fn plan(&mut self, losses: Losses) -> Vec<Spooled> {
        let window_s = i64::from(self.window_s);
        let step_s_max =
            if losses == Losses::Resent { 1 } else { *[1, 2, window_s / 2].choose(&mut self.rng).unwrap() };
        let (is_even, has_markers): (bool, bool) = self.rng.random();
        let file_s_max = window_s * self.rng.random_range(1..=15) / 10;
        let (mut files, mut next_unix_s, mut unended) = (Vec::new(), 0, 0);
        while unended <= WINDOWS {
            let (end, mut seconds) = (next_unix_s + self.rng.random_range(1..=file_s_max), Vec::new());
            while next_unix_s < end {
                seconds.push(next_unix_s);
                *self.rows.entry(Window::containing(next_unix_s, self.window_s)).or_default() += 1;
                next_unix_s += if is_even { step_s_max } else { self.rng.random_range(1..=step_s_max) };
            }
            // The collector's clock may be ahead.
            let written_unix_s = seconds[seconds.len() - 1] + self.rng.random_range(-2..=1);
            files.push(Spooled { number: files.len() as u64, written_unix_s, seconds, ends: None });
            while (unended + 1) * window_s <= next_unix_s {
                let (number, ends) = (files.len() as u64, Some(self.window(unended)));
                unended += 1;
                let marker = Spooled { number, written_unix_s: unended * window_s, seconds: Vec::new(), ends };
                files.extend(has_markers.then_some(marker));
            }
        }
        files
    }

    fn window(&self, index: i64) -> Window {
        Window { start_unix_s: index * i64::from(self.window_s) }
    }

    fn is_final(&self, window: Window) -> bool {
        self.state.gaps(&[table()].into(), &[window].into()).is_empty()
    }

    fn marked(&self) -> Window {
        self.state.feeds("t").get(&NODE).and_then(|feed| feed.last_mark()).unwrap_or(Window::EARLIEST)
    }

    fn commit(&mut self, command: Command) {
        if let Command::AddSpooledFile { window, file, .. } = &command {
            self.listed.insert((*window, file.name.clone()), file.rows);
        }
        self.state.apply(command).unwrap();
        let listed = |window| self.listed.iter().filter(move |(key, _)| key.0 == window).map(|(_, rows)| rows);
        let wrong = self.rows.iter().find(|&(&it, &rows)| self.is_final(it) && listed(it).sum::<u64>() < rows);
        self.first_wrong = self.first_wrong.or(wrong.map(|(&window, _)| window));
    }

    /// Whether the box heard that it was committed.
    fn propose(&mut self, command: Command) -> Result<bool, BrokeOff> {
        self.meddle()?;
        if !self.rng.random_bool(self.failure_rate) {
            self.commit(command);
            return Ok(true);
        }
        match self.rng.random_range(0..4) {
            0 => self.commit(command),
            // An `OpenSpool` that is overtaken by that of a later life counts as one more loss, which is not modelled.
            1 if !matches!(command, Command::OpenSpool { .. }) => self.in_flight.push(command),
            _ => {}
        }
        Ok(false)
    }

    fn insist(&mut self, command: Command) -> Result<(), BrokeOff> {
        self.propose(command)?.then_some(()).ok_or(BrokeOff)
    }

    /// What may happen between any two steps of the box.
    fn meddle(&mut self) -> Result<(), BrokeOff> {
        if !self.in_flight.is_empty() && self.rng.random_bool(0.1) {
            let command = self.in_flight.swap_remove(self.rng.random_range(0..self.in_flight.len()));
            self.commit(command);
        }
        if self.rng.random_bool(0.1) {
            self.copies.push(self.disk.clone());
        }
        if self.rng.random_bool(self.loss_rate) {
            // A copy from after the last mark cannot be told from the folder itself, with files deleted.
            let marked = self.marked();
            let old = self.copies.iter().filter(|copy| copy.life.marked_through < marked).choose(&mut self.rng);
            let life = SpoolLife { id: self.rng.random(), marked_through: Window::EARLIEST };
            self.disk = old.filter(|_| self.rng.random()).cloned().unwrap_or(Disk { life, files: Vec::new() });
        } else if !self.rng.random_bool(self.failure_rate / 10.0) {
            return Ok(());
        }
        self.progress = None;
        Err(BrokeOff)
    }

    fn entry(&self, file: &Spooled) -> Entry {
        Entry {
            name: file.number.to_string().into(),
            readiness: Readiness::Claimed,
            ends: file.ends,
            // As if moved in this instant, so that a file's age never holds a mark back.
            since_created: Duration::ZERO,
            since_modified: Duration::ZERO,
            modified: Some(SystemTime::UNIX_EPOCH + Duration::from_secs(file.number)),
        }
    }

    fn left(&self, acknowledged: &BTreeSet<u64>) -> Vec<Entry> {
        self.disk.files.iter().filter(|it| !acknowledged.contains(&it.number)).map(|it| self.entry(it)).collect()
    }

    fn listings(&self, spooled: &Spooled) -> Vec<Command> {
        let mut by_window = BTreeMap::<_, Vec<Span>>::new();
        spans::of(&spooled.seconds, self.window_s).for_each(|(it, span)| by_window.entry(it).or_default().push(span));
        let listing = |(window, spans)| {
            let rows = spooled.seconds.iter().filter(|&&it| Window::containing(it, self.window_s) == window).count();
            let (name, segment, content) = (spooled.number.to_string(), SegmentId(0), Digest::default());
            let file = File { node: NODE, segment, name, content, rows: rows as u64, objects: Vec::new() };
            Command::AddSpooledFile { table: table(), window, file, spans, unix_ms: 0 }
        };
        by_window.into_iter().map(listing).collect()
    }

    /// As `Feed::start`.
    fn start(&mut self) -> Result<(), BrokeOff> {
        let by = Stamp { who: String::new(), unix_ms: self.now_unix_s * 1000 };
        let (window_s, life) = (self.window_s, self.disk.life);
        self.insist(Command::OpenSpool { table: table(), node: NODE, window_s, life, by })?;
        self.disk.life = life::after_mark(life, self.marked());
        self.progress = Some(Progress::new(window_s, self.marked()));
        Ok(())
    }

    fn progress(&mut self) -> &mut Progress {
        self.progress.as_mut().expect("the spool is open")
    }

    /// As `Feed::pass`.
    fn pass(&mut self) -> Result<(), BrokeOff> {
        if self.progress.is_none() {
            self.start()?;
        }
        let (now_unix_s, files_max) = (self.now_unix_s, self.rng.random_range(1..12));
        let (markers, files): (Vec<_>, Vec<_>) =
            self.disk.files.iter().take(files_max).cloned().partition(|it| it.ends.is_some());
        let mut listings: Vec<_> =
            files.iter().flat_map(|file| self.listings(file).into_iter().map(|it| (file.number, it))).collect();
        listings.shuffle(&mut self.rng);
        let mut acknowledged: BTreeSet<_> = files.iter().map(|it| it.number).collect();
        for (number, listing) in listings {
            if !self.propose(listing)? {
                acknowledged.remove(&number);
            }
        }
        for last in files.iter().filter(|it| acknowledged.contains(&it.number)).flat_map(|it| it.seconds.last()) {
            self.progress().reach(last + 1, now_unix_s);
        }
        let left = self.left(&acknowledged);
        for (marker, window) in markers.iter().flat_map(|it| Some((it, it.ends?))) {
            if progress::may_take(&self.entry(marker), &left) {
                self.insist(Command::NoteMarker { table: table(), node: NODE, window })?;
                let end_unix_s = window.close_unix_ms(self.window_s) / 1000;
                self.progress().reach(end_unix_s, now_unix_s);
                acknowledged.insert(marker.number);
            }
        }
        let left = self.left(&acknowledged);
        if let Some(through) = self.progress().due(&left, now_unix_s) {
            self.disk.life = life::after_mark(self.disk.life, through);
            self.insist(Command::Mark { table: table(), node: NODE, through, refused: Vec::new(), unix_ms: 0 })?;
            self.progress().marked = through;
        }
        self.disk.files.retain(|it| !acknowledged.contains(&it.number));
        Ok(())
    }

    fn drain(&mut self) {
        (self.failure_rate, self.loss_rate) = (0.0, 0.0);
        while self.pass().is_err() || !self.disk.files.is_empty() {}
    }

    fn provisional(&self, windows: Range<i64>) -> Vec<i64> {
        windows.filter(|&index| !self.is_final(self.window(index))).collect()
    }

    /// Returns the first window that was final while it lacked readings.
    fn run(mut self, losses: Losses) -> Result<Self, Window> {
        let plan = self.plan(losses);
        self.failure_rate = *[0.0, 0.1, 0.4].choose(&mut self.rng).unwrap();
        self.loss_rate = if losses == Losses::None { 0.0 } else { *[0.005, 0.03].choose(&mut self.rng).unwrap() };
        let pass_rate = self.rng.random_range(0.1..1.0);
        for file in &plan {
            self.now_unix_s = self.now_unix_s.max(file.written_unix_s);
            self.disk.files.push(file.clone());
            _ = self.meddle();
            if self.rng.random_bool(pass_rate) {
                _ = self.pass();
            }
        }
        // The last file again, because a box that restarts forgets how far its readings had reached.
        let last = plan.iter().rposition(|it| it.ends.is_none()).expect("there are readings");
        self.now_unix_s += 3;
        self.drain();
        self.disk.files = plan[if losses == Losses::Resent { 0 } else { last }..].into();
        self.drain();
        self.first_wrong.map_or(Ok(self), Err)
    }
}

fn run(seed: u64, losses: Losses) -> Model {
    let outcome = Model::new(seed, true).run(losses);
    outcome.unwrap_or_else(|window| panic!("seed {seed}: {window} was final without all its readings"))
}

#[test]
fn failed_listings_and_restarts_cost_no_window_its_final_result() {
    for seed in 0..SEEDS {
        assert_eq!(run(seed, Losses::None).provisional(0..WINDOWS), [0; 0], "seed {seed}");
    }
}

#[test]
fn a_lost_spool_makes_no_window_final_early_and_sending_its_files_again_mends_it() {
    for seed in 0..SEEDS {
        assert_eq!(run(seed, Losses::Resent).provisional(0..WINDOWS), [0; 0], "seed {seed}");
    }
}

#[test]
fn a_lost_spool_makes_no_window_final_early_and_one_declaration_gives_up_all_that_it_lost() {
    for seed in 0..SEEDS {
        let mut model = run(seed, Losses::DeclaredLost);
        let declare = Command::DeclareLost { table: table(), node: NODE, window: None, by: Stamp::default() };
        model.state.apply(declare).unwrap();
        assert_eq!(model.provisional(0..WINDOWS), [0; 0], "seed {seed}");
    }
}

#[test]
fn the_model_catches_the_rule_of_0_2_0() {
    for losses in [Losses::Resent, Losses::DeclaredLost] {
        let wrong = (0..SEEDS).filter(|&seed| Model::new(seed, false).run(losses).is_err()).count();
        println!("{wrong} of {SEEDS} runs had a wrong final window");
        assert!(wrong > 0);
    }
}
