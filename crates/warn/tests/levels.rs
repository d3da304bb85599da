//! Boards and senders against a naive model, which goes through all results from the first for every question.

use std::collections::BTreeMap;

use proptest::prelude::*;
use xorcast_model::{SegmentId, Window};
use xorcast_warn::{
    Board, Finding, Notice, Place, Recollection, Sentry, Sight, Subject, Terms, Topic, Version, View, Witness,
};

const KEYS: [&str; 3] = ["a", "b,\"", ""];
const WINDOW_S: i64 = 60;
const STALE_AFTER_S: i64 = 120;

/// What a result has of a key.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Load {
    Over,
    Fine,
    /// It lacks no more than the alert allows.
    NearlyWhole,
    Short,
    Uncounted,
    Absent,
    /// It has its readings, and the next schedule dropped it.
    Dropped,
}

type Loads = [Load; 3];

#[derive(Clone, Debug)]
enum Step {
    /// A window closes, and gets this result or none.
    Close(Option<Loads>),
    /// The result of so many windows before the newest one is revised.
    Revise(i64, Loads),
    NewLeader,
    Visit,
    /// A visit whose words hang on their way.
    Hang,
    Release,
    /// A leader that has been replaced visits with what it knew.
    Haunt,
    RestartReceiver,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    use Load::*;
    let load =
        prop::sample::select(&[Over, Over, Over, Fine, Fine, NearlyWhole, Short, Uncounted, Absent, Dropped][..]);
    let loads = || prop::array::uniform3(load.clone());
    let step = prop_oneof![
        6 => prop::option::weighted(0.6, loads()).prop_map(Step::Close),
        3 => (0..3_i64, loads()).prop_map(|(back, loads)| Step::Revise(back, loads)),
        6 => Just(Step::Visit),
        5 => prop::sample::select(vec![Step::NewLeader, Step::Hang, Step::Release, Step::Haunt, Step::RestartReceiver]),
    ];
    prop::collection::vec(step, 0..60)
}

fn terms() -> Terms {
    let (window_s, stale_after_ms) = (WINDOW_S as u32, STALE_AFTER_S * 1000);
    Terms { key: "k".into(), when: None, missing_max: 0.05, window_s, stale_after_ms, defined_unix_ms: 1 }
}

fn window(index: i64) -> Window {
    Window { start_unix_s: index * WINDOW_S }
}

fn topic(key: &str) -> Topic {
    Topic { alert: "x".into(), subject: Subject::Key(key.into()) }
}

fn stale(island: Option<SegmentId>) -> Topic {
    Topic { alert: "x".into(), subject: Subject::Stale(island) }
}

/// Revision 0 is live.
fn finding(index: i64, revision: u32, loads: Loads) -> Finding {
    let (mut csv, mut shares) = (csv::Writer::from_writer(Vec::new()), BTreeMap::new());
    csv.write_record(["kw", "k"]).unwrap();
    for (key, load) in KEYS.into_iter().zip(loads) {
        shares.extend(match load {
            Load::Over => csv.write_record([&index.to_string(), key]).ok().map(|()| (key.into(), Some(0.5))),
            Load::Fine | Load::Dropped => Some((key.into(), Some(0.0))),
            Load::NearlyWhole => Some((key.into(), Some(0.05))),
            Load::Short => Some((key.into(), Some(0.0501))),
            Load::Uncounted => Some((key.into(), None)),
            Load::Absent => None,
        });
    }
    let names = KEYS.into_iter().zip(loads).filter(|it| it.1 != Load::Dropped).map(|it| it.0.into());
    let names = names.chain(["another".into()]).collect();
    let version = Version { revision, gathered_unix_ms: (revision == 0).into(), ..Version::before(1, window(index)) };
    let sight = Sight::Through(vec![Witness::Names("forecast".into(), names), Witness::Counts("load".into(), shares)]);
    Finding { sight, ..Finding::read(version, revision > 1, &csv.into_inner().unwrap(), &terms()).unwrap() }
}

/// The leader, or an island's first box.
#[derive(Clone)]
struct Judge(View);

impl Judge {
    fn new(board: &Board, presumed: i64, place: Place) -> Self {
        let sentries = [("x".into(), Sentry::new(terms(), window(presumed)))].into();
        Self(View { board: Board::open(Some(&board.clone().seal())), sentries, place, unix_ms: 0 })
    }

    /// Just after that window's close. A finding comes first without what is behind it.
    fn look(&mut self, closed: i64, finding: Option<Finding>) {
        let View { board, sentries, place, unix_ms } = &mut self.0;
        *unix_ms = window(closed).close_unix_ms(WINDOW_S as u32) + 1;
        let island = if let Place::Island(segment) = place { Some(*segment) } else { None };
        for finding in finding.into_iter().flat_map(|it| [Finding { sight: Sight::Pending, ..it.clone() }, it]) {
            sentries.get_mut("x").unwrap().see(finding);
            board.follow(sentries, island, *unix_ms);
        }
        board.follow(sentries, island, *unix_ms);
    }
}

/// Either takes the last word. Alertmanager knows a warning by its `since` too, and forgets those that have ended.
#[derive(Default)]
struct Receiver {
    is_broker: bool,
    life: u32,
    held: BTreeMap<(Topic, String), Notice>,
    raised: BTreeMap<Topic, usize>,
}

impl Receiver {
    fn plan(&self, Judge(view): &Judge, recollection: &mut Recollection) -> Vec<Notice> {
        let held = Vec::from_iter(self.held.values().cloned());
        view.notices(&if self.is_broker { held } else { recollection.complete(&self.life.to_string(), held, view) })
    }

    fn take(&mut self, notices: &[Notice]) {
        for notice in notices {
            let place = (notice.topic.clone(), if self.is_broker { String::new() } else { notice.since.clone() });
            let was_firing = self.held.insert(place, notice.clone()).is_some_and(|it| it.is_firing);
            *self.raised.entry(notice.topic.clone()).or_default() += usize::from(notice.is_firing && !was_firing);
            self.held.retain(|_, it| it.is_firing || self.is_broker);
        }
    }

    fn visit(&mut self, judge: &Judge, recollection: &mut Recollection) -> usize {
        let notices = self.plan(judge, recollection);
        self.take(&notices);
        recollection.note(&notices);
        notices.len()
    }

    fn firing(&self, topic: &Topic) -> usize {
        self.held.values().filter(|it| it.is_firing && it.topic == *topic).count()
    }
}

/// Each result with its window, and the last that had closed when it came.
#[derive(Default)]
struct Naive(Vec<(i64, i64, Loads)>);

impl Naive {
    fn newest(&self) -> i64 {
        self.0.iter().map(|it| it.0).max().unwrap_or(0)
    }

    fn revisions(&self, index: i64) -> u32 {
        self.0.iter().filter(|it| it.0 == index).count() as u32
    }

    /// Whether it fires, and how often it has been raised.
    fn level(&self, key: usize) -> (bool, usize) {
        let (mut is_firing, mut raised) = (false, 0);
        for (at, &(index, closed, loads)) in self.0.iter().enumerate() {
            if self.0[..at].iter().any(|it| it.0 > index) || (closed - index) * WINDOW_S >= STALE_AFTER_S {
                continue;
            }
            raised += usize::from(!is_firing && loads[key] == Load::Over);
            is_firing =
                loads[key] == Load::Over || (is_firing && ![Load::Fine, Load::NearlyWhole].contains(&loads[key]));
        }
        (is_firing, raised)
    }
}

fn check(steps: Vec<Step>, is_broker: bool) {
    let (mut naive, mut closed, mut receiver) = (Naive::default(), 0, Receiver { is_broker, ..Receiver::default() });
    let leader = |board: &Board, newest| Judge::new(board, newest, Place::Leader([].into()));
    let (mut judge, mut recollection) = (leader(&Board::default(), 0), Recollection::default());
    let (mut ghost, mut hanging, mut may_repeat) = (judge.clone(), Vec::new(), false);
    for step in steps.into_iter().chain([Step::Visit]) {
        let before = [0, 1, 2].map(|key| receiver.firing(&topic(KEYS[key])));
        let mut result = None;
        match step {
            Step::Close(loads) => (closed, result) = (closed + 1, loads.map(|it| (closed + 1, it))),
            Step::Revise(back, loads) => {
                result = Some((naive.newest() - back, loads)).filter(|it| naive.revisions(it.0) > 0)
            }
            Step::NewLeader => {
                let (newest, next) = (naive.newest(), leader(&judge.0.board, naive.newest()));
                (ghost, recollection) = (std::mem::replace(&mut judge, next), Recollection::default());
                let last = naive.0.iter().rfind(|it| it.0 == newest);
                judge.look(closed, last.map(|it| finding(newest, naive.revisions(newest), it.2)));
            }
            Step::Visit => {
                receiver.visit(&judge, &mut recollection);
                assert_eq!(receiver.visit(&judge, &mut recollection), 0, "it never comes to rest");
            }
            // A broker ends one visit when the next begins.
            Step::Hang if !is_broker => hanging = receiver.plan(&judge, &mut recollection),
            Step::Release => {
                may_repeat |= hanging.iter().any(|it| it.is_firing);
                receiver.take(&std::mem::take(&mut hanging));
            }
            Step::Haunt => {
                // The log would not confirm it, so this is a pause just after it has.
                may_repeat |= !is_broker;
                receiver.visit(&ghost, &mut Recollection::default());
            }
            Step::RestartReceiver => (receiver.life, receiver.held, may_repeat) = (receiver.life + 1, [].into(), true),
            Step::Hang => {}
        }
        naive.0.extend(result.map(|(index, loads)| (index, closed, loads)));
        judge.look(closed, result.map(|(index, loads)| finding(index, naive.revisions(index), loads)));

        let is_on_board = |topic: &Topic| judge.0.board.warnings().any(|it| it.0 == topic);
        let is_stale = (closed - naive.newest()) * WINDOW_S >= STALE_AFTER_S;
        assert_eq!(is_on_board(&stale(None)), is_stale);
        assert!(!matches!(step, Step::Visit) || receiver.firing(&stale(None)) == usize::from(is_stale));
        for (key, topic) in KEYS.map(topic).iter().enumerate() {
            let ((is_firing, raised), now) = (naive.level(key), receiver.firing(topic));
            assert_eq!(is_on_board(topic), is_firing, "{topic:?}");
            assert!(may_repeat || receiver.raised.get(topic).is_none_or(|&it| it <= raised), "{topic:?} came twice");
            match step {
                Step::Visit => assert_eq!(now, usize::from(is_firing), "{topic:?}"),
                Step::RestartReceiver => {}
                // Only the end of an earlier warning may still come.
                _ => assert!(now >= before[key] || !is_firing || raised > 1, "{topic:?} had a false all-clear"),
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    #[test]
    fn alertmanager_has_what_the_naive_model_has(steps in steps()) {
        check(steps, false);
    }

    #[test]
    fn a_broker_has_what_the_naive_model_has(steps in steps()) {
        check(steps, true);
    }
}

#[test]
fn the_grid_and_an_island_each_speak_of_their_own_keys() {
    use Load::*;
    for is_broker in [false, true] {
        let (mut receiver, away) = (Receiver { is_broker, ..Receiver::default() }, SegmentId(2));
        let (mut grid, mut of_grid) =
            (Judge::new(&Board::default(), 0, Place::Leader([away].into())), Recollection::default());
        grid.look(1, Some(finding(1, 1, [Over, Fine, Over])));
        receiver.visit(&grid, &mut of_grid);
        let (mut island, mut of_island) = (Judge::new(&grid.0.board, 1, Place::Island(away)), Recollection::default());
        let mut both = |closed, on_grid: Option<Loads>, on_island: Option<Loads>| {
            grid.look(closed, on_grid.map(|it| finding(closed, 1, it)));
            island.look(closed, on_island.map(|it| finding(closed, 0, it)));
            for _ in 0..2 {
                receiver.visit(&island, &mut of_island);
                receiver.visit(&grid, &mut of_grid);
            }
            let topics = KEYS.map(topic).into_iter().chain([stale(None), stale(Some(away))]);
            Vec::from_iter(topics.map(|it| (receiver.firing(&it), receiver.raised.get(&it).copied().unwrap_or(0))))
        };
        let none = (0, 0);
        assert_eq!(
            both(2, Some([Absent, Absent, Over]), Some([Over, Over, Absent])),
            [(1, 1), (1, 1), (1, 1), none, none]
        );
        assert_eq!(
            both(3, Some([Absent, Short, Fine]), Some([Fine, Short, Absent])),
            [(0, 1), (1, 1), (0, 1), none, none]
        );
        both(4, Some([Absent, Absent, Fine]), None);
        assert_eq!(both(5, Some([Absent, Absent, Fine]), None), [(0, 1), (1, 1), (0, 1), none, (1, 1)]);

        grid.0.place = Place::Leader([].into());
        grid.look(6, Some(finding(6, 1, [Fine, Over, Fine])));
        receiver.visit(&grid, &mut of_grid);
        assert_eq!(
            Vec::from_iter(receiver.held.values().filter(|it| it.is_firing).map(|it| &it.topic)),
            [&topic(KEYS[1])]
        );
        assert_eq!(receiver.raised[&topic(KEYS[1])], 1);
    }
}

#[test]
fn what_an_island_has_cleared_is_raised_again_only_by_newer_readings() {
    use Load::*;
    for (is_broker, changes_leader) in [(false, false), (false, true), (true, true)] {
        let (mut receiver, away) = (Receiver { is_broker, ..Receiver::default() }, SegmentId(2));
        let (mut grid, mut of_grid) =
            (Judge::new(&Board::default(), 0, Place::Leader([away].into())), Recollection::default());
        grid.look(1, Some(finding(1, 1, [Over; 3])));
        receiver.visit(&grid, &mut of_grid);
        let told = of_grid.told(&grid.0);
        grid.0.board.note(&told);
        let mut island = Judge::new(&grid.0.board, 1, Place::Island(away));
        island.look(3, Some(finding(3, 0, [Fine, Absent, Absent])));
        receiver.visit(&island, &mut Recollection::default());
        if changes_leader {
            (grid, of_grid) = (Judge::new(&grid.0.board, 1, Place::Leader([away].into())), Recollection::default());
        }
        // Its backlog comes, and then its history alone says that it is over.
        let without_readings =
            Sight::Through(vec![Witness::Counts("load".into(), [(KEYS[0].into(), Some(1.0))].into())]);
        let from_history = Finding { sight: without_readings, ..finding(4, 1, [Over; 3]) };
        for (closed, finding, firing) in
            [(3, finding(2, 1, [Over; 3]), 0), (4, from_history, 0), (5, finding(5, 1, [Over; 3]), 1)]
        {
            grid.look(closed, Some(finding));
            receiver.visit(&grid, &mut of_grid);
            assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [firing, 1, 1], "window {closed}");
        }
    }
}

#[test]
fn an_island_raises_nothing_for_a_key_of_which_it_has_no_readings() {
    let mut island = Judge::new(&Board::default(), 0, Place::Island(SegmentId(0)));
    let shares = [(KEYS[0].into(), Some(1.0)), (KEYS[1].into(), None)].into();
    let sight = Sight::Through(vec![Witness::Counts("load".into(), shares)]);
    island.look(1, Some(Finding { sight, ..finding(1, 0, [Load::Over; 3]) }));
    assert_eq!(Vec::from_iter(island.0.board.warnings().map(|it| it.0)), [&topic(KEYS[1])]);
}

#[test]
fn a_dismissed_warning_waits_for_a_later_window_and_a_removed_alert_ends_all() {
    let (mut judge, mut receiver) = (Judge::new(&Board::default(), 0, Place::Leader([].into())), Receiver::default());
    let mut firing = |judge: &Judge| (receiver.visit(judge, &mut Recollection::default()), receiver.held.len()).1;
    judge.look(1, Some(finding(1, 1, [Load::Over; 3])));
    assert_eq!(firing(&judge), 3);
    judge.0.board.dismiss(topic(KEYS[0]), Version::after(1, window(1)));
    judge.look(1, Some(finding(1, 2, [Load::Over; 3])));
    assert_eq!(firing(&judge), 2);
    judge.look(2, Some(finding(2, 1, [Load::Over; 3])));
    assert_eq!(firing(&judge), 3);
    judge.0.sentries.clear();
    judge.look(2, None);
    assert_eq!(firing(&judge), 0);
}

#[test]
fn an_alert_behind_an_empty_forecast_goes_stale() {
    let mut judge = Judge::new(&Board::default(), 0, Place::Leader([].into()));
    for index in 1..=2 {
        let sight = Sight::Through(vec![Witness::Names("forecast".into(), [].into())]);
        judge.look(index, Some(Finding { sight, ..finding(index, 1, [Load::Fine; 3]) }));
    }
    let firing = Vec::from_iter(judge.0.board.warnings().map(|it| (it.0, &it.1.figures["reason"][..])));
    assert_eq!(firing, [(&stale(None), "forecast has no rows")]);
}

#[test]
fn a_condition_that_is_null_clears_nothing() {
    let (terms, version) = (Terms { when: Some("over".into()), ..terms() }, Version::before(1, window(1)));
    let csv = b"k,over,n\na,True,5\nb,False,5\nc,,5\n";
    let finding = Finding::read(version, false, csv, &terms).unwrap();
    assert_eq!(finding.firing, [("a".into(), [("n".into(), "5".into())].into())].into());
    let shares = ["a", "b", "c"].map(|key| (key.into(), Some(0.0))).into();
    let mut sentry = Sentry::new(terms, window(0));
    sentry.see(Finding { sight: Sight::Through(vec![Witness::Counts("it".into(), shares)]), ..finding });
    assert_eq!(Vec::from_iter(sentry.unknown_keys(0).map(|it| it.0)), ["c"]);
}

#[test]
fn a_board_always_fits_the_log_and_says_so_if_warnings_do_not() {
    let noise = |it: i64| xorcast_model::Digest::of(&it.to_le_bytes()).to_string();
    let mut judge = Judge::new(&Board::default(), 0, Place::Leader([].into()));
    for (index, keys, is_full) in [(1, 12_000, false), (2, 60_000, true)] {
        let rows = (0..keys).map(|key| format!("{},{}{}\n", &noise(key)[..8], noise(-key), noise(key + index)));
        let (csv, version) =
            ("k,kw\n".to_owned() + &String::from_iter(rows), finding(index, 1, [Load::Fine; 3]).version);
        let sight = Sight::Through(Vec::new());
        judge.look(index, Some(Finding { sight, ..Finding::read(version, false, csv.as_bytes(), &terms()).unwrap() }));
        let sealed = judge.0.board.seal();
        let board = Board::open(Some(&sealed));
        assert!(sealed.len() < 250 << 10 && board.warnings().count() >= 12_000);
        assert_eq!(board.warnings().any(|it| *it.0 == stale(None)), is_full);
    }
}
