//! Refused files, their copies and namesakes, receipts and operators' commands, in random orders.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use rand::prelude::*;
use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;
use crate::mending::{named, supersede};

const WINDOWS: [Window; 2] = [WINDOW, NEXT];
const FOLDERS: [&str; 2] = [Source::SPOOL, "north"];
const NAMES: [&str; 4] = ["data.csv", "data.csv", "data-mended.csv", "data-2.csv"];
const READINGS: u64 = 10;

/// A meter, and the number of one of its readings in a window.
type Reading = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Quality {
    Sound,
    ManyStrays,
    Unreadable,
}

/// One try at delivering a meter's readings.
#[derive(Debug)]
struct Try {
    meter: u64,
    quality: Quality,
    good: Range<u64>,
    windows: &'static [Window],
    name: &'static str,
    folder: &'static str,
    /// Where it has been sent.
    node: Option<NodeId>,
}

impl Try {
    fn readings(&self) -> BTreeSet<Reading> {
        self.good.clone().map(|number| (self.meter, number)).collect()
    }
}

struct Run {
    state: State,
    /// A file's place here is its id.
    files: Vec<Try>,
    /// The box by which collectors send. Those before it have left the grid.
    node: NodeId,
    /// What has been listed, and no operator has withdrawn.
    due: BTreeMap<Window, BTreeSet<Reading>>,
    random: StdRng,
    history: Vec<String>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (mut random, mut files) = (StdRng::seed_from_u64(seed), Vec::new());
        for meter in 0..random.random_range(1..=3) {
            // A collector that sends the same readings in two sound files has only itself to blame.
            for quality in [Quality::ManyStrays, Quality::ManyStrays, Quality::Unreadable, Quality::Sound] {
                let bad = if quality == Quality::Sound { 0 } else { random.random_range(1..=2) };
                let first = random.random_range(0..=bad);
                let file = Try {
                    meter,
                    quality,
                    good: first..first + READINGS - bad,
                    windows: [&WINDOWS[..], &WINDOWS[..1]].choose(&mut random).unwrap(),
                    name: NAMES.choose(&mut random).unwrap(),
                    folder: FOLDERS.choose(&mut random).unwrap(),
                    node: None,
                };
                files.extend(random.random_bool(0.6).then_some(file));
            }
        }
        Self { state: after([]), files, node: BOX, due: BTreeMap::new(), random, history: Vec::new() }
    }

    fn tell(&mut self, command: Command) -> bool {
        let said = format!("{command:?}").chars().take(160).collect::<String>();
        let verdict = self.state.apply(command);
        self.history.push(format!("{said} -> {verdict:?}"));
        self.check();
        verdict.is_ok()
    }

    fn id_of(&self, listed: &File) -> usize {
        (0..self.files.len()).find(|&id| file(0, id as u64).content == listed.content).unwrap()
    }

    fn listed(&self, window: Window) -> Vec<usize> {
        self.state.files(TABLE, window, None, 99).iter().map(|it| self.id_of(it)).collect()
    }

    fn counted(&self, window: Window) -> Vec<Reading> {
        self.listed(window).into_iter().flat_map(|id| self.files[id].readings()).collect()
    }

    fn is_final(&self, window: Window) -> bool {
        self.state.gaps(&[TABLE.into()].into(), &[window].into()).is_empty()
    }

    fn check(&mut self) {
        for window in WINDOWS {
            let (counted, is_final) = (self.counted(window), self.is_final(window));
            let (due, story) = (self.due.entry(window).or_default(), || self.history.join("\n"));
            assert!(!is_final || counted.iter().all_unique(), "{window} doubles a row: {:?}\n{}", self.files, story());
            assert!(due.iter().all(|it| counted.contains(it)), "{window} lacks a row: {:?}\n{}", self.files, story());
            due.extend(counted);
        }
    }

    /// The box may be cut off between listing a file's rows and refusing it.
    fn send(&mut self, id: usize, is_cut_off: bool) {
        let it = &mut self.files[id];
        let source = Source::new(*it.node.get_or_insert(self.node), it.folder);
        let rows = Vec::from_iter(it.windows.iter().map(|&window| (window, it.good.end - it.good.start)));
        let (is_complete, set_aside_rows) = (it.quality == Quality::Sound, READINGS - rows[0].1);
        let mut delivery =
            Delivery { source: source.clone(), is_complete, set_aside_rows, ..named(it.name, id as u64, &rows) };
        delivery.parts.iter_mut().for_each(|(_, file)| file.node = source.node);
        let (name, windows) = (it.name.into(), it.windows.iter().copied().collect());
        let rejection = Rejection { name, reason: String::new(), windows };
        if it.quality != Quality::Unreadable {
            self.tell(intake(Intake::Deliver(delivery)));
        }
        if !is_complete && !is_cut_off {
            self.tell(intake(Intake::Reject { source, sha256: sha256(id as u64), rejection }));
        }
    }

    fn vouch(&mut self, source: Source, window: Window) {
        let is_own =
            |it: &Try| (it.node, it.folder) == (Some(source.node), &source.name) && it.windows.contains(&window);
        let ids = Vec::from_iter(self.files.iter().positions(is_own).map(|id| id as u64));
        self.tell(receipt_of(source, window, &ids));
    }

    /// As a box does it.
    fn dismiss(&mut self, window: Window) -> bool {
        for PossibleCopy { mending, listings, .. } in self.state.possible_copies(TABLE, window) {
            let readings = |listed: &File| self.files[self.id_of(listed)].readings();
            if listings.iter().all(|(refused, copy)| readings(refused).is_subset(&readings(copy))) {
                self.tell(supersede(mending));
            }
        }
        self.tell(intake(Intake::Dismiss { window, by: Stamp::default() }))
    }

    fn withdraw(&mut self, id: usize) {
        let (node, file) = (self.files[id].node.unwrap(), sha256(id as u64).to_string());
        for window in WINDOWS {
            let others = self.listed(window).into_iter().filter(|&other| other != id);
            self.due.insert(window, others.flat_map(|other| self.files[other].readings()).collect());
        }
        let withdraw = intake(Intake::Withdraw { node, window: WINDOW, file, by: Stamp::default() });
        assert!(self.tell(withdraw));
    }

    /// The operator knows which files repeat others, and takes one step.
    fn decide(&mut self, window: Window) {
        let listed = self.listed(window);
        let is_repeat = |&&id: &&usize| {
            let meter = self.files[id].meter;
            self.files[id].quality != Quality::Sound
                && listed.iter().any(|&it| it != id && self.files[it].meter == meter)
        };
        match listed.iter().find(is_repeat) {
            Some(&id) => self.withdraw(id),
            None => assert!(self.tell(intake(Intake::KeepRefusedRows { window, by: Stamp::default() }))),
        }
    }

    fn step(&mut self) {
        let (node, by, before) = (self.node, Stamp::default(), nth(3));
        let (window, folder) = (*WINDOWS.choose(&mut self.random).unwrap(), *FOLDERS.choose(&mut self.random).unwrap());
        let (source, is_rare) = (self.random.random_bool(0.5).then(|| folder.to_owned()), self.random.random_bool(0.2));
        let file = self.files.iter().positions(|it| it.node.is_none_or(|it| it == node)).choose(&mut self.random);
        match self.random.random_range(0..14) {
            0..4 => file.into_iter().for_each(|id| self.send(id, is_rare)),
            4..8 => self.vouch(Source::new(node, folder), window),
            8 | 9 => _ = self.dismiss(window),
            10 => self.decide(window),
            11 => {
                let window = Some(window).filter(|_| !is_rare);
                self.tell(intake(Intake::DeclareLost { node, source, window, before, by }));
            }
            12 if is_rare => {
                self.node = NodeId(node.0 + 1);
                self.tell(Command::Departed((0..=node.0).map(NodeId).collect()));
                self.tell(intake(Intake::StopFeeding { node, source: None, by }));
            }
            _ => _ = self.tell(intake(Intake::StopFeeding { node, source, by })),
        }
    }

    /// Whatever went before, an operator can make the windows final.
    fn settle(&mut self) {
        for window in WINDOWS {
            for (node, folder) in (0..=self.node.0).map(NodeId).cartesian_product(FOLDERS) {
                self.vouch(Source::new(node, folder), window);
                let (window, by) = (Some(window), Stamp::default());
                self.tell(intake(Intake::DeclareLost { node, source: None, window, before: nth(3), by }));
            }
            assert!((0..=self.files.len()).any(|_| self.dismiss(window) || {
                self.decide(window);
                false
            }));
            assert!(self.is_final(window), "{}", self.history.join("\n"));
        }
    }
}

#[test]
fn no_order_of_files_and_commands_makes_a_final_window_lack_or_double_a_row() {
    for seed in 0..2_000 {
        let mut run = Run::new(seed);
        run.history.push(format!("seed {seed}"));
        (0..40).for_each(|_| run.step());
        run.settle();
    }
}
