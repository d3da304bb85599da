//! The history that a seed stands for. It is drawn without a look at any state, so any part of it is a history too.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::step::*;

type Move = fn(&mut Author);

/// Each with its weight. A seed does without about a third of them, so that the rest meet more often.
const MOVES: [(u32, Move); 23] = [
    (10, Author::collect_a_window),
    (6, Author::send_a_file),
    (5, Author::send_again),
    (4, Author::send_a_copy),
    (2, Author::send_a_mended_copy),
    (3, Author::vouch),
    (2, Author::reject),
    (3, Author::open_spool),
    (4, Author::withdraw),
    (4, Author::dismiss),
    (3, Author::declare_lost),
    (3, Author::start_or_stop),
    (1, Author::write_off),
    (2, Author::alter),
    (1, Author::remake),
    (3, Author::expire),
    (3, Author::meddle_with_jobs),
    (8, Author::run_jobs),
    (3, Author::repeat),
    (2, |it| it.add(Action::Restart)),
    (1, Author::recover),
    (2, Author::fall_silent),
    (2, Author::forget_and_go_on),
];

struct Author {
    rng: SmallRng,
    steps: Vec<Step>,
    sources: Vec<Source>,
    /// Only so many windows get rows.
    windows: usize,
    /// What each source would name in a receipt.
    written: Vec<Delivery>,
}

pub fn history(seed: u64) -> Vec<Step> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (count, windows, length) = (rng.random_range(1..=3), rng.random_range(1..=4), rng.random_range(15..70));
    let sources = Source::all().chain([Source::Named; 2]).choose_multiple(&mut rng, count);
    let moves = Vec::from_iter(MOVES.iter().filter(|(weight, _)| *weight >= 8 || rng.random_bool(0.65)));
    let mut author = Author { rng, steps: Vec::new(), sources, windows, written: Vec::new() };
    author.set_up();
    while author.steps.len() < length {
        let (_, make) = moves.choose_weighted(&mut author.rng, |it| it.0).expect("two are always there");
        make(&mut author);
    }
    author.add(Action::CatchUp);
    author.steps
}

impl Author {
    fn add(&mut self, action: Action) {
        let lag = if self.chance(0.04) { self.rng.random_range(1..6) } else { 0 };
        self.steps.push(Step { action, lag });
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.rng.random_bool(chance)
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there is a choice").clone()
    }

    fn window(&mut self) -> Window {
        self.rng.random_range(0..self.windows)
    }

    /// Now and then another of the same box, which may take the same files by another route.
    fn source(&mut self) -> Source {
        let source = self.pick(&self.sources.clone());
        let node = self.route_of(source);
        let neighbours = [Source::Spool(node), Source::Pusher(node), Source::Folder(node), Source::Named];
        if self.chance(0.1) { self.pick(&neighbours) } else { source }
    }

    fn route_of(&mut self, source: Source) -> BoxId {
        source.home().unwrap_or_else(|| self.rng.random_range(BOXES))
    }

    fn whom(&mut self, source: Source) -> Whom {
        if self.chance(0.3) { Whom::Box(self.route_of(source)) } else { Whom::One(source) }
    }

    fn pushes(&mut self, source: Source) -> bool {
        matches!(source, Source::Pusher(_)) || source == Source::Named && self.chance(0.2)
    }

    fn set_up(&mut self) {
        let [has_key, counts_equal_files, takes_only_announced] = [0.2, 0.1, 0.2].map(|it| self.chance(it));
        self.add(Action::Create(Traits { has_key, counts_equal_files, takes_only_announced, ..Traits::default() }));
        if takes_only_announced {
            self.add_untidily(self.sources.iter().copied().map(Action::StartFeeding).collect());
        }
        let [load, pairs, roll_up, top] = Schedule::ALL;
        let choices: [&[Schedule]; 5] = [&[], &[load], &[load, pairs], &[load, roll_up], &[load, roll_up, top]];
        for &schedule in self.pick(&choices) {
            self.add(Action::SetSchedule(schedule));
        }
    }

    fn delivery(&mut self, source: Source, bytes: Bytes) -> Delivery {
        let route = if self.pushes(source) {
            let own = bytes.rows.iter().rposition(|&rows| rows > 0).filter(|_| self.chance(0.95));
            Route::Pushed { window: own.unwrap_or_else(|| self.window()), is_twin: self.chance(0.1) }
        } else if self.chance(0.15) {
            Route::Spooled(self.pick(&[Entries::Two, Entries::FirstOfTwo]))
        } else {
            Route::Spooled(Entries::One)
        };
        Delivery { source, via: self.route_of(source), bytes, route }
    }

    fn write(&mut self, source: Source, window: Window) -> Delivery {
        let mut rows = [0; WINDOWS.end];
        if self.chance(0.95) {
            let late = self.rng.random_range(0..=window);
            rows[late] = u8::from(self.chance(0.5));
            rows[window] = self.rng.random_range(1..=3);
        }
        let (has_bad_row, has_optional_column) = (rows[window] > 0 && self.chance(0.12), self.chance(0.2));
        let bytes = Bytes { number: self.written.len() as u8, rows, has_bad_row, has_optional_column };
        let delivery = self.delivery(source, bytes);
        self.written.push(delivery);
        delivery
    }

    fn some_file(&mut self) -> Delivery {
        let (source, window) = (self.source(), self.window());
        self.written.choose(&mut self.rng).copied().unwrap_or_else(|| self.write(source, window))
    }

    fn receipt(&mut self, source: Source, window: Window) -> Action {
        let is_named = |it: &&Delivery| match it.route {
            Route::Pushed { window: into, .. } => into == window,
            Route::Spooled(_) => it.bytes.rows[window] > 0 || it.bytes.all_rows() == 0,
        };
        let named = Vec::from_iter(self.written.iter().filter(|it| it.source == source).filter(is_named).copied());
        let is_pushed = named.iter().any(|it| it.is_pushed()) || self.pushes(source);
        let lines = named.iter().map(|it| (it.bytes, it.name())).collect();
        Action::Receipt(Receipt { source, via: self.route_of(source), window, lines, is_pushed })
    }

    /// In any order, and some of it never arrives.
    fn add_untidily(&mut self, mut actions: Vec<Action>) {
        actions.shuffle(&mut self.rng);
        for action in actions {
            if self.chance(0.93) {
                self.add(action);
            }
        }
    }

    fn collect_a_window(&mut self) {
        let (window, mut actions) = (self.window(), Vec::new());
        for source in self.sources.clone() {
            actions.extend(self.chance(0.85).then(|| Action::Deliver(self.write(source, window))));
            actions.push(self.receipt(source, window));
        }
        self.add_untidily(actions);
        if self.chance(0.5) {
            self.add(Action::CatchUp);
        }
    }

    fn fill_again(&mut self, window: Window) {
        let files = self.written.iter().filter(|it| it.bytes.rows[window] > 0);
        let mut actions = Vec::from_iter(files.copied().map(Action::Deliver));
        actions.extend(self.sources.clone().into_iter().map(|source| self.receipt(source, window)));
        self.add_untidily(actions);
        if self.chance(0.8) {
            self.add(Action::Dismiss { window, keep_rows: false });
        }
    }

    fn send_a_file(&mut self) {
        let (source, window) = (self.source(), self.window());
        let delivery = self.write(source, window);
        self.add(Action::Deliver(delivery));
    }

    fn send_again(&mut self) {
        let Delivery { source, bytes, .. } = self.some_file();
        let delivery = self.delivery(source, bytes);
        self.add(Action::Deliver(delivery));
    }

    fn send_as_its_own(&mut self, source: Source, bytes: Bytes) {
        let delivery = self.delivery(source, bytes);
        self.written.push(delivery);
        self.add(Action::Deliver(delivery));
        if let Some(window) = bytes.rows.iter().rposition(|&rows| rows > 0).filter(|_| self.chance(0.6)) {
            let receipt = self.receipt(source, window);
            self.add(receipt);
        }
    }

    fn send_a_copy(&mut self) {
        let (source, bytes) = (self.source(), self.some_file().bytes);
        self.send_as_its_own(source, bytes);
    }

    fn send_a_mended_copy(&mut self) {
        if let Some(&bad) = self.written.iter().filter(|it| it.bytes.has_bad_row).choose(&mut self.rng) {
            let source = if self.chance(0.7) { bad.source } else { self.source() };
            self.send_as_its_own(source, Bytes { has_bad_row: false, ..bad.bytes });
        }
    }

    fn vouch(&mut self) {
        let (source, window) = (self.source(), self.window());
        let receipt = self.receipt(source, window);
        self.add(receipt);
    }

    fn reject(&mut self) {
        let file @ Delivery { source, via, bytes, .. } = self.some_file();
        if !file.is_pushed() {
            self.add(Action::Reject { source, via, bytes });
        }
    }

    fn open_spool(&mut self) {
        let source = self.source();
        let (node, mut folders) = (self.route_of(source), Vec::new());
        for folder in [Source::Folder(node), Source::Named] {
            if self.chance(if self.sources.contains(&folder) { 0.8 } else { 0.15 }) {
                folders.push((folder, self.pick(&[Holds::Nothing, Holds::Files, Holds::Receipt])));
            }
        }
        let holds_files = self.sources.contains(&Source::Spool(node)) && self.chance(0.7);
        self.add(Action::OpenSpool { node, folders, holds_files });
        self.add_untidily(BOXES.filter(|&other| other != node).map(Action::Deny).collect());
    }

    fn fall_silent(&mut self) {
        let node = self.rng.random_range(BOXES);
        self.add(Action::Silence(node));
        if self.chance(0.7) {
            self.add(Action::Deny(node));
        }
    }

    /// The named source has lost its list, and vouches for a new file alone.
    fn forget_and_go_on(&mut self) {
        if self.sources.contains(&Source::Named) {
            let window = self.window();
            let new @ Delivery { source, via, bytes, .. } = self.write(Source::Named, window);
            let receipt = Receipt { source, via, window, lines: vec![(bytes, new.name())], is_pushed: new.is_pushed() };
            self.add_untidily(vec![Action::Deliver(new), Action::Receipt(receipt)]);
        }
    }

    fn withdraw(&mut self) {
        let (file, any) = (self.some_file(), self.window());
        let window = WINDOWS.filter(|&it| file.bytes.rows[it] > 0).choose(&mut self.rng).unwrap_or(any);
        let target = self.pick(&[Target::Digest(file.bytes), Target::Digest(file.bytes), Target::Name(file.name())]);
        let whom = self.whom(file.source);
        self.add(Action::Withdraw { whom, window, target });
    }

    fn dismiss(&mut self) {
        let (window, keep_rows) = (self.window(), self.chance(0.6));
        self.add(Action::Dismiss { window, keep_rows });
    }

    fn declare_lost(&mut self) {
        let source = self.source();
        let (whom, window) = (self.whom(source), self.chance(0.7).then(|| self.window()));
        self.add(Action::DeclareLost { whom, window });
    }

    fn start_or_stop(&mut self) {
        let source = self.source();
        let choices = [Action::StartFeeding(source), Action::StopFeeding(self.whom(source))];
        let action = self.pick(&choices);
        self.add(action);
    }

    fn write_off(&mut self) {
        let (segment, window) = (segment_of(self.some_file().via), self.window());
        self.add(Action::WriteOff { segment, window });
    }

    fn alter(&mut self) {
        let is_on = self.chance(0.7);
        let choices = [
            Alteration::AddColumn,
            Alteration::AddKey,
            Alteration::TakeOnlyAnnounced(self.chance(0.5)),
            Alteration::CountEqualFiles(is_on),
            Alteration::BeLenient(is_on),
            Alteration::BeLenient(is_on),
        ];
        let alteration = self.pick(&choices);
        self.add(Action::Alter(alteration));
    }

    fn remake(&mut self) {
        self.add(Action::Commit);
        for schedule in Schedule::ALL.into_iter().rev() {
            if self.steps.iter().any(|it| it.action == Action::SetSchedule(schedule)) {
                self.add(Action::RemoveSchedule(schedule));
            }
        }
        self.add(Action::Drop);
        self.set_up();
        let window = self.window();
        self.fill_again(window);
    }

    fn expire(&mut self) {
        let window = self.window();
        self.add(Action::Expire(window));
        if self.chance(0.5) {
            self.fill_again(window);
        }
    }

    fn meddle_with_jobs(&mut self) {
        let (schedule, window) = (self.pick(&Schedule::ALL), self.window());
        let choices = [
            Action::LoadLookup,
            Action::SetSchedule(schedule),
            Action::RemoveSchedule(schedule),
            Action::Backfill(schedule, window - window % schedule.length()),
            Action::Backfill(Schedule::Load, window),
            Action::RunByHand { window, without: None },
            Action::RunByHand { window, without: Some(self.rng.random_range(0..2)) },
            Action::RunWithoutAFile(window),
        ];
        let action = self.pick(&choices);
        self.add(action);
    }

    fn run_jobs(&mut self) {
        let action = self.pick(&[Action::Start, Action::Commit, Action::CatchUp]);
        self.add(action);
    }

    /// A request that timed out arrives once more.
    fn repeat(&mut self) {
        let back = self.rng.random_range(1..=self.steps.len().min(12));
        let Step { action, lag } = self.steps[self.steps.len() - back].clone();
        self.steps.push(Step { action, lag: lag + back });
    }

    fn recover(&mut self) {
        let (lost_steps, shuffle) = (self.rng.random_range(1..15), self.rng.random_range(0..100));
        self.add(Action::Recover { lost_steps, shuffle });
        if lost_steps + 1 >= self.steps.len() {
            self.set_up();
        }
        self.add_untidily(BOXES.map(Action::Deny).collect());
        if self.chance(0.7) {
            let window = self.window();
            self.fill_again(window);
        }
    }
}
