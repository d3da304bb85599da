//! Histories of loads beside a collector. A twin keeps a word for each window, where the real state keeps runs of time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xorcast_input::{self as input, Command, Input, Intake, Position, Route, Source, Stamp, Whom};
use xorcast_model::{Digest, NodeId, ObjectId, SegmentId, cbor};

use crate::Counts;
use crate::real::{self, TABLE, window};
use crate::step::Window;

const WINDOWS: Range<Window> = 0..8;
const LOADERS: [&str; 2] = ["@a", "@b"];
const COLLECTOR: &str = "@c";

/// Its bits are the windows in which it has a row. All files have the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct File {
    number: u8,
    loader: usize,
    windows: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Load { file: File, replaces: Option<File> },
    State(Range<Window>),
    Withdraw(File),
    Keep(Window),
    DeclareLost { loader: usize, only: Option<Window> },
    GiveUp { file: File, only: Option<Window> },
    Receipt(Window),
    ExcuseCollector,
    Restart,
}

impl File {
    fn has(self, window: Window) -> bool {
        self.windows >> window & 1 == 1
    }

    fn windows(self) -> impl Iterator<Item = Window> {
        WINDOWS.filter(move |&it| self.has(it))
    }

    fn sha256(self) -> Digest {
        Digest::of(&[self.number])
    }
}

#[derive(Default)]
struct Twin {
    /// With whether each is in doubt, as it was withdrawn before.
    listed: BTreeMap<File, bool>,
    ever_loaded: BTreeSet<File>,
    stated: BTreeSet<Window>,
    lost: BTreeSet<(usize, Window)>,
    /// With whether each has been given up.
    debts: BTreeMap<(File, Window), bool>,
    replaced: BTreeSet<File>,
    /// The windows for which each has paid.
    paid: BTreeSet<(File, Window)>,
    receipts: BTreeSet<Window>,
    /// They lay between loads with no receipt among them, and have had none since.
    outages: BTreeSet<Window>,
    is_collector_excused: bool,
}

impl Twin {
    fn has_rows(&self, window: Window) -> bool {
        self.listed.keys().any(|it| it.has(window))
    }

    fn is_back(&self, file: File) -> bool {
        self.listed.get(&file) == Some(&true)
    }

    fn has_debt(&self, window: Window, is_given_up: bool) -> bool {
        self.debts.iter().any(|(&(_, it), &given_up)| (it, given_up) == (window, is_given_up))
    }

    fn is_gap(&self, window: Window) -> bool {
        let is_lost = self.lost.iter().any(|it| it.1 == window) || self.has_debt(window, true);
        !(self.has_rows(window) || self.stated.contains(&window) || is_lost)
    }

    fn is_in_history(&self, window: Window) -> bool {
        let is_known =
            |&it: &Window| self.has_rows(it) || self.stated.contains(&it) || self.debts.keys().any(|key| key.1 == it);
        let has_ended =
            self.receipts.first().map_or(!(window..WINDOWS.end).any(|it| is_known(&it)), |&it| it <= window);
        (0..=window).any(|it| is_known(&it)) && !has_ended || self.outages.contains(&window)
    }

    fn is_whole(&self, window: Window) -> bool {
        let is_collected = self.is_collector_excused || self.receipts.contains(&window);
        let has_its_word = match self.receipts.is_empty() {
            true => !self.is_gap(window),
            false => is_collected && !(self.is_gap(window) && self.is_in_history(window)),
        };
        has_its_word
            && !self.has_debt(window, false)
            && !self.listed.keys().any(|&it| it.has(window) && self.is_back(it))
    }

    fn follow(&mut self, step: &Step) {
        match *step {
            Step::Load { file, replaces } => self.load(file, replaces),
            Step::State(ref span) => {
                self.stated.extend(span.clone());
                let paid = self.debts.keys().filter(|it| span.contains(&it.1) && !self.is_back(it.0));
                Vec::from_iter(paid.copied()).iter().for_each(|it| _ = self.debts.remove(it));
            }
            Step::Withdraw(file) if self.listed.remove(&file).is_some() => {
                self.note_outages(|stretch| stretch.clone().any(|it| file.has(it)));
                self.owe(file)
            }
            Step::Keep(window) => {
                for (&file, is_in_doubt) in self.listed.iter_mut().filter(|it| it.0.has(window) && *it.1) {
                    *is_in_doubt = false;
                    self.debts.retain(|key, _| key.0 != file);
                }
            }
            Step::DeclareLost { loader, only } if self.ever_loaded.iter().any(|it| it.loader == loader) => {
                let is_meant = |it: Window| only.map_or(self.is_in_history(it), |only| only == it);
                let gaps = WINDOWS.filter(|&it| is_meant(it) && self.is_gap(it) && !self.has_debt(it, false));
                self.lost.extend(Vec::from_iter(gaps.map(|it| (loader, it))));
                for (&(file, window), is_given_up) in &mut self.debts {
                    *is_given_up |= file.loader == loader && only.is_none_or(|it| it == window);
                }
            }
            Step::GiveUp { file, only } => {
                for (&(owed, window), is_given_up) in &mut self.debts {
                    *is_given_up |= owed == file && only.is_none_or(|it| it == window);
                }
            }
            Step::Receipt(window) => _ = (self.receipts.insert(window), self.outages.remove(&window)),
            Step::ExcuseCollector => self.is_collector_excused |= !self.receipts.is_empty(),
            _ => {}
        }
    }

    fn load(&mut self, file: File, replaces: Option<File>) {
        if let Some(old) = replaces {
            let is_owed = self.debts.keys().any(|it| it.0 == old);
            let is_back = self.is_back(old) || old == file;
            let is_repeat = self.listed.contains_key(&file) && self.replaced.contains(&old);
            let has_paid = self.paid.iter().any(|it| it.0 == file) && self.replaced.contains(&old);
            if old.loader != file.loader || if is_owed { is_back } else { !is_repeat && !has_paid } {
                return;
            }
            self.paid.extend(self.debts.extract_if(.., |key, _| key.0 == old).map(|(key, _)| (file, key.1)));
            self.replaced.insert(old);
        }
        let was_withdrawn = !self.ever_loaded.insert(file);
        self.listed.entry(file).or_insert(was_withdrawn);
        self.note_outages(|stretch| file.has(stretch.start - 1) || file.has(stretch.end));
    }

    fn note_outages(&mut self, is_new: impl Fn(&Range<Window>) -> bool) {
        let loaded = Vec::from_iter(WINDOWS.filter(|&it| self.has_rows(it)));
        for stretch in loaded.windows(2).map(|pair| pair[0] + 1..pair[1]).filter(is_new) {
            if !stretch.clone().any(|it| self.receipts.contains(&it)) {
                self.outages.extend(stretch);
            }
        }
    }

    fn owe(&mut self, file: File) {
        let is_empty = |&it: &Window| {
            self.stated.contains(&it) && !self.has_rows(it) && self.receipts.first().is_none_or(|&first| it < first)
        };
        let beside =
            |own: Window| (0..own).rev().take_while(is_empty).chain((own + 1..WINDOWS.end).take_while(is_empty));
        let earlier = self.debts.keys().filter(|it| it.0 == file).map(|it| it.1);
        let own = || file.windows().chain(self.paid.iter().filter(|it| it.0 == file).map(|it| it.1));
        let owed = Vec::from_iter(own().flat_map(beside).chain(own()).chain(earlier));
        self.debts.extend(owed.into_iter().map(|window| ((file, window), false)));
    }
}

/// The promise, by the steps alone: a window that has lost a file is whole only after a later word that can mean it.
fn lacks_a_word(history: &[(Step, bool)], index: Window) -> bool {
    history.iter().enumerate().any(|(at, (step, did_change))| {
        let Step::Withdraw(withdrawn) = *step else { return false };
        let is_word = |(step, _): &(Step, bool)| match *step {
            Step::Load { replaces, .. } => replaces == Some(withdrawn),
            Step::State(ref span) => span.contains(&index),
            Step::Keep(window) => withdrawn.has(window),
            Step::DeclareLost { loader, only } => loader == withdrawn.loader && only.is_none_or(|it| it == index),
            Step::GiveUp { file, only } => file == withdrawn && only.is_none_or(|it| it == index),
            _ => false,
        };
        *did_change && withdrawn.has(index) && !history[at..].iter().any(is_word)
    })
}

fn intake_of(step: &Step, now: Position) -> Option<Intake> {
    let by = Stamp { unix_ms: window(WINDOWS.end).start_unix_s * 1000, ..Stamp::default() };
    let (via, before, whom) = (NodeId(0), window(WINDOWS.end), |name| Whom::Source(Source::named(name)));
    Some(match *step {
        Step::Load { file, replaces } => {
            let (source, content) = (Source::named(LOADERS[file.loader]), Digest::of(&file.sha256().0));
            let part = |index| {
                let objects = vec![real::object(ObjectId(now << 8 | index as u64), via, content, 1)];
                let name = "day.csv".to_owned();
                (window(index), input::File { node: via, segment: SegmentId(0), name, content, rows: 1, objects })
            };
            let plain = input::Delivery::new(source, via, Route::Loaded, [file.sha256(), content], before, now);
            let load = Intake::Load {
                files: vec![input::Delivery { parts: file.windows().map(part).collect(), ..plain }],
                by,
            };
            match replaces {
                Some(old) => Intake::Replacement { load: Box::new(load), replaced: vec![old.sha256().to_string()] },
                None => load,
            }
        }
        Step::State(ref span) => Intake::VouchForSpan { span: window(span.start)..window(span.end), by },
        Step::Withdraw(it) => {
            let (whom, file) = (whom(LOADERS[it.loader]), it.sha256().to_string());
            Intake::Withdraw { whom, window: window(it.windows().next()?), file, by }
        }
        Step::Keep(index) => Intake::Dismiss { window: window(index), keep_rows: true, by },
        Step::DeclareLost { loader, only } => {
            Intake::DeclareLost { whom: whom(LOADERS[loader]), window: only.map(window), before, by }
        }
        Step::GiveUp { file, only } => {
            let source = Source::named(LOADERS[file.loader]);
            Intake::GiveUpLoad { source, file: file.sha256().to_string(), window: only.map(window), by }
        }
        Step::Receipt(index) => {
            let (source, window) = (Source::named(COLLECTOR), window(index));
            Intake::Receipt { source, via, window, files: Vec::new(), is_pushed: true, seen: now }
        }
        Step::ExcuseCollector => Intake::DeclareLost { whom: whom(COLLECTOR), window: None, before, by },
        Step::Restart => return None,
    })
}

fn history(seed: u64) -> Vec<Step> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let files = Vec::from_iter((0..rng.random_range(2..7)).map(|number| {
        let windows = rng.random::<u8>() & rng.random::<u8>() & rng.random::<u8>() | 1 << rng.random_range(WINDOWS);
        File { number, loader: usize::from(rng.random_bool(0.2)), windows }
    }));
    let (has_collector, length) = (rng.random_bool(0.4), rng.random_range(5..40));
    let step = |_| {
        let [file, other] = [(); 2].map(|()| files[rng.random_range(0..files.len())]);
        let window = rng.random_range(WINDOWS);
        match rng.random_range(0..if has_collector { 24 } else { 20 }) {
            0..5 => Step::Load { file, replaces: None },
            5..9 => Step::Load { file, replaces: Some(other) },
            9..11 => Step::State(window..rng.random_range(window + 1..=WINDOWS.end)),
            11..15 => Step::Withdraw(file),
            15..17 => Step::Keep(window),
            17 | 18 if other < file => Step::GiveUp { file, only: rng.random_bool(0.6).then_some(window) },
            17 | 18 => Step::DeclareLost { loader: file.loader, only: rng.random_bool(0.6).then_some(window) },
            19 => Step::Restart,
            20..23 => Step::Receipt(window),
            _ => Step::ExcuseCollector,
        }
    };
    (0..length).map(step).collect()
}

fn play(history: &[Step]) -> Result<Counts, String> {
    let (mut real, mut twin, mut told, mut counts) = (Input::default(), Twin::default(), Vec::new(), Counts::new());
    let traits = input::Traits { window_s: real::WINDOW_S, ..Default::default() };
    let create = Command::CreateTable { name: TABLE.into(), definition: TABLE.into(), traits, by: Stamp::default() };
    real.apply(create, 1).expect("it is new");
    for (now, step) in (2..).zip(history) {
        let verdict =
            intake_of(step, now).map(|intake| real.apply(Command::Intake { table: TABLE.into(), intake }, now));
        if verdict.is_none() {
            real = cbor::decode(&cbor::encode(&real)).map_err(|error| error.to_string())?;
        }
        twin.follow(step);
        told.push((step.clone(), matches!(verdict, Some(Ok((input::Applied::Changed, _))))));
        for index in WINDOWS {
            let is_owed =
                real.wholeness(TABLE, window(index), false).shortfalls.iter().any(|it| it.1.withdrawn_load.is_some());
            let is_whole = real.wholeness(TABLE, window(index), true).is_whole();
            if is_whole && lacks_a_word(&told, index) {
                return Err(format!("window {index} is whole without a withdrawn file, and nobody has said so"));
            } else if (is_whole, is_owed) != (twin.is_whole(index), twin.has_debt(index, false)) {
                return Err(format!(
                    "the twin does not agree that window {index} is whole: {is_whole}, and in debt: {is_owed}"
                ));
            }
            let has_lost_a_file = twin.ever_loaded.iter().any(|it| it.has(index) && !twin.listed.contains_key(it));
            *counts.entry("windows in debt").or_default() += u64::from(is_owed);
            *counts.entry("whole after a withdrawal").or_default() += u64::from(is_whole && has_lost_a_file);
        }
    }
    Ok(counts)
}

/// A failure comes with the shortest history that shows one.
pub fn play_seed(seed: u64) -> Result<Counts, String> {
    let mut history = history(seed);
    play(&history).map_err(|mut what| {
        for index in (0..history.len()).rev() {
            let step = history.remove(index);
            match play(&history) {
                Err(shorter) => what = shorter,
                Ok(_) => history.insert(index, step),
            }
        }
        format!("FAILED seed {seed}\n  {what}{}", String::from_iter(history.iter().map(|it| format!("\n    {it:?}"))))
    })
}
