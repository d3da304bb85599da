//! Boards and senders against a naive model, which goes through all results from the first for every question.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use xorcast_model::{SegmentId, Window};
use xorcast_warn::{
    Advice, Board, Finding, Held, Judgement, Notice, Place, Scope, Sender, Sentry, Sight, Subject, Terms, Topic,
    Version, View,
};

const KEYS: [&str; 3] = ["a", "b,\"", ""];
const WINDOW_S: i64 = 60;
const STALE_AFTER_S: i64 = 120;

/// What a result has of a key.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Load {
    Over,
    Fine,
    /// It has readings, and the rule does not clear it.
    Short,
    Absent,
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
    let load = prop::sample::select(&[Over, Over, Over, Fine, Fine, Fine, Short, Short, Short, Absent][..]);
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
    let keys = |meant: &[Load]| {
        BTreeSet::from_iter(KEYS.into_iter().zip(loads).filter(|it| meant.contains(&it.1)).map(|it| it.0.to_owned()))
    };
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.write_record(["kw", "k"]).unwrap();
    keys(&[Load::Over]).iter().for_each(|key| csv.write_record([&index.to_string(), key]).unwrap());
    let version = Version { revision, gathered_unix_ms: (revision == 0).into(), ..Version::before(1, window(index)) };
    let sight = Sight::Judged(Judgement {
        clear: keys(&[Load::Fine]),
        doubts: keys(&[Load::Short]).into_iter().map(|key| (key, "it is short".into())).collect(),
        heard: Some(keys(&[Load::Over, Load::Fine, Load::Short])),
        ..Judgement::default()
    });
    Finding { sight, ..Finding::read(version, &csv.into_inner().unwrap(), &terms()).unwrap() }
}

/// Its results count readings of just these keys.
fn hearing(keys: &[&str]) -> Sight {
    Sight::Judged(Judgement { heard: Some(keys.iter().map(|&it| it.into()).collect()), ..Judgement::default() })
}

/// All keys fire, though the first has no readings.
fn from_history(index: i64) -> Finding {
    let sight = hearing(&[]);
    Finding { sight, ..finding(index, 1, [Load::Over; 3]) }
}

/// The leader's place.
fn without(segment: SegmentId) -> Place {
    Place { away: [segment].into(), ..Place::default() }
}

fn island_of(segment: SegmentId) -> Place {
    let away = (0..4).map(SegmentId).filter(|&it| it != segment).collect();
    Place { island: Some(segment), away, log_heard_unix_ms: 0 }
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
        for finding in finding.into_iter().flat_map(|it| [Finding { sight: Sight::Pending, ..it.clone() }, it]) {
            sentries.get_mut("x").unwrap().see(finding);
            board.follow(sentries, place, *unix_ms);
        }
        board.follow(sentries, place, *unix_ms);
    }
}

/// Either takes the last word. Alertmanager knows a warning by its `since` too, and forgets those that have ended.
#[derive(Default)]
struct Receiver {
    is_broker: bool,
    life: u32,
    /// It acknowledges words on this, and keeps none.
    drops: Option<Topic>,
    held: BTreeMap<(Topic, String), Notice>,
    raised: BTreeMap<Topic, usize>,
}

impl Receiver {
    /// A broker drops all but the start of its replay.
    fn read(&self, scope: &Scope) -> Held {
        let all = self.held.values().cloned();
        let notices = match scope {
            Scope::All => all.take(if self.is_broker { 1 } else { usize::MAX }).collect(),
            Scope::Topics(topics) => all.filter(|it| topics.contains(&it.topic)).collect(),
        };
        let life = (!self.is_broker).then(|| self.life.to_string());
        Held { life, notices, is_partial: self.is_broker || *scope != Scope::All }
    }

    fn advice(&self, Judge(view): &Judge, sender: &mut Sender) -> Advice {
        sender.advise(&Scope::All, self.read(&Scope::All), view)
    }

    fn take(&mut self, notices: &[Notice]) {
        for notice in notices.iter().filter(|it| Some(&it.topic) != self.drops.as_ref()) {
            let place = (notice.topic.clone(), if self.is_broker { String::new() } else { notice.since.clone() });
            let was_firing = self.held.insert(place, notice.clone()).is_some_and(|it| it.is_firing);
            *self.raised.entry(notice.topic.clone()).or_default() += usize::from(notice.is_firing && !was_firing);
            self.held.retain(|_, it| it.is_firing || self.is_broker);
        }
    }

    /// A check, and all the visits that it leads to. Gives how many words they wrote.
    fn visit(&mut self, Judge(view): &Judge, sender: &mut Sender) -> usize {
        let (mut written, mut is_check_due) = (0, true);
        for _ in 0..10 {
            let (Some(scope), _) = sender.plan(view, is_check_due) else { return written };
            let notices = sender.advise(&scope, self.read(&scope), view).notices;
            self.take(&notices);
            sender.finish(true);
            (written, is_check_due) = (written + notices.len(), is_check_due && scope != Scope::All);
        }
        panic!("it never comes to rest")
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
            if self.0[..at].iter().any(|it| it.0 > index) {
                continue;
            }
            let clears = loads[key] == Load::Fine && (closed - index) * WINDOW_S < STALE_AFTER_S;
            raised += usize::from(!is_firing && loads[key] == Load::Over);
            is_firing = loads[key] == Load::Over || (is_firing && !clears);
        }
        (is_firing, raised)
    }
}

fn check(steps: Vec<Step>, is_broker: bool) {
    let (mut naive, mut closed, mut receiver) = (Naive::default(), 0, Receiver { is_broker, ..Receiver::default() });
    let leader = |board: &Board, newest| Judge::new(board, newest, Place::default());
    let (mut judge, mut sender) = (leader(&Board::default(), 0), Sender::default());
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
                (ghost, sender) = (std::mem::replace(&mut judge, next), Sender::default());
                let last = naive.0.iter().rfind(|it| it.0 == newest);
                judge.look(closed, last.map(|it| finding(newest, naive.revisions(newest), it.2)));
            }
            Step::Visit => {
                receiver.visit(&judge, &mut sender);
                assert_eq!(receiver.visit(&judge, &mut sender), 0, "it never comes to rest");
            }
            // A broker ends one visit when the next begins.
            Step::Hang if !is_broker => {
                hanging = receiver.advice(&judge, &mut sender).notices;
                sender.finish(false);
            }
            Step::Release => {
                may_repeat |= hanging.iter().any(|it| it.is_firing);
                receiver.take(&std::mem::take(&mut hanging));
            }
            Step::Haunt => {
                // The log would not confirm it, so this is a pause just after it has.
                may_repeat |= !is_broker;
                receiver.visit(&ghost, &mut Sender::default());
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
        let (mut grid, mut of_grid) = (Judge::new(&Board::default(), 0, without(away)), Sender::default());
        grid.look(1, Some(finding(1, 1, [Over, Fine, Over])));
        receiver.visit(&grid, &mut of_grid);
        let (mut island, mut of_island) = (Judge::new(&grid.0.board, 1, island_of(away)), Sender::default());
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

        grid.0.place = Place::default();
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
        let (mut grid, mut of_grid) = (Judge::new(&Board::default(), 0, without(away)), Sender::default());
        grid.look(1, Some(finding(1, 1, [Over; 3])));
        receiver.visit(&grid, &mut of_grid);
        let told = receiver.advice(&grid, &mut of_grid).told;
        grid.0.board.note(&told);
        let mut island = Judge::new(&grid.0.board, 1, island_of(away));
        island.look(3, Some(finding(3, 0, [Fine, Absent, Absent])));
        receiver.visit(&island, &mut Sender::default());
        if changes_leader {
            (grid, of_grid) = (Judge::new(&grid.0.board, 1, without(away)), Sender::default());
        }
        // Its backlog comes, and then its history alone says that it is over.
        for (closed, finding, firing) in
            [(3, finding(2, 1, [Over; 3]), 0), (4, from_history(4), 0), (5, finding(5, 1, [Over; 3]), 1)]
        {
            grid.look(closed, Some(finding));
            receiver.visit(&grid, &mut of_grid);
            assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [firing, 1, 1], "window {closed}");
        }
    }
}

/// It has judged one window.
fn judge_at(place: Place, index: i64, loads: Loads) -> Judge {
    let mut judge = Judge::new(&Board::default(), 0, place.clone());
    judge.look(index, Some(finding(index, place.island.is_none().into(), loads)));
    judge
}

fn keys_on(board: &Board) -> [bool; 3] {
    KEYS.map(|key| board.warning(&topic(key)).is_some())
}

#[test]
fn a_receiver_that_drops_what_it_acknowledges_is_not_up_to_date() {
    for is_broker in [false, true] {
        let mut receiver = Receiver { is_broker, drops: Some(topic(KEYS[0])), ..Receiver::default() };
        let (mut judge, mut sender) = (judge_at(Place::default(), 1, [Load::Over; 3]), Sender::default());
        for (index, load, firing) in [(2, Load::Over, 1), (3, Load::Fine, 0)] {
            judge.look(index, Some(finding(index, 1, [load; 3])));
            receiver.drops = Some(topic(KEYS[0]));
            receiver.visit(&judge, &mut sender);
            assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [1 - firing, firing, firing]);
            assert!(sender.lack().unwrap().contains("\"a\" of x") && !sender.plan(&judge.0, false).1);
            receiver.drops = None;
            // One check writes it, and the next finds it.
            assert_eq!([(); 2].map(|()| receiver.visit(&judge, &mut sender)), [1, 0]);
            assert_eq!((receiver.firing(&topic(KEYS[0])), sender.lack()), (firing, None));
            assert!(sender.plan(&judge.0, false).1);
        }
    }
}

#[test]
fn a_receiver_that_holds_too_much_to_be_read_is_told_all_the_same() {
    let (judge, mut sender) = (judge_at(Place::default(), 1, [Load::Over; 3]), Sender::default());
    assert_eq!(sender.plan(&judge.0, true).0, Some(Scope::All));
    sender.finish(false);
    let scope = sender.plan(&judge.0, true).0.unwrap();
    assert_eq!(scope, Scope::Topics(KEYS.map(topic).into()));
    assert_eq!(sender.advise(&scope, Receiver::default().read(&scope), &judge.0).notices.len(), 3);
}

#[test]
fn what_one_receiver_has_had_says_nothing_of_another_at_its_address() {
    let (mut judge, mut day) = (judge_at(Place::default(), 1, [Load::Over; 3]), Receiver::default());
    let (url, labels) = ("http://room".to_owned(), BTreeMap::new());
    let first = xorcast_warn::Receiver { url, authority: None, labels, set_unix_ms: Some(1) };
    let mut sender = Sender::new(first.identity());
    day.visit(&judge, &mut sender);
    judge.0.board.note(&day.advice(&judge, &mut sender).told);
    let (mut night, mut restored) = (first.clone(), first.clone());
    night.labels.insert("team".into(), "night".into());
    restored.set_unix_ms = Some(2);
    let told = [first, night, restored].map(|it| Receiver::default().visit(&judge, &mut Sender::new(it.identity())));
    assert_eq!(told, [0, 3, 3]);
}

#[test]
fn an_island_and_the_grid_that_raise_a_key_at_once_leave_one_warning() {
    let island = judge_at(island_of(SegmentId(2)), 1, [Load::Over; 3]);
    for (revision, raised) in [(1, 1), (2, 2)] {
        let (mut grid, mut receiver) = (judge_at(without(SegmentId(2)), 0, [Load::Fine; 3]), Receiver::default());
        grid.look(1, Some(finding(1, revision, [Load::Over; 3])));
        let both = [&island, &grid].map(|it| receiver.advice(it, &mut Sender::default()).notices);
        receiver.take(&both.concat());
        receiver.visit(&grid, &mut Sender::default());
        assert_eq!((receiver.firing(&topic(KEYS[0])), receiver.raised[&topic(KEYS[0])]), (1, raised));
    }
}

#[test]
fn an_island_refills_a_receiver_with_what_it_holds_from_the_log() {
    let grid = judge_at(Place::default(), 1, [Load::Over; 3]);
    let mut island = Judge::new(&grid.0.board, 1, island_of(SegmentId(2)));
    island.look(2, Some(finding(2, 0, [Load::Short, Load::Absent, Load::Fine])));
    for is_broker in [false, true] {
        let mut receiver = Receiver { is_broker, ..Receiver::default() };
        receiver.visit(&island, &mut Sender::default());
        assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [1, 1, 0]);
    }
}

#[test]
fn a_board_that_is_handed_in_brings_its_warnings_and_its_all_clears_once() {
    use Load::*;
    let mut grid = judge_at(without(SegmentId(2)), 1, [Over, Fine, Over]);
    let mut island = Judge::new(&grid.0.board, 1, island_of(SegmentId(2)));
    island.look(2, Some(finding(2, 0, [Fine, Over, Absent])));
    let kept = island.0.board.beyond(&grid.0.board);
    assert!(grid.0.board.merge(kept.clone()));
    grid.look(3, Some(finding(3, 1, [Short; 3])));
    assert_eq!(keys_on(&grid.0.board), [false, true, true]);
    // A box that was down brings it again.
    grid.look(4, Some(finding(4, 1, [Over, Fine, Short])));
    grid.look(5, Some(finding(5, 1, [Short; 3])));
    let before = grid.0.board.clone();
    grid.0.board.merge(kept);
    assert_eq!((keys_on(&before), &before), ([true, false, true], &grid.0.board));
}

proptest! {
    #[test]
    fn boards_merge_to_the_newest_word_on_each_key_in_any_order(
        results in prop::collection::vec((0..3_usize, prop::array::uniform3(0..3_usize)), 1..8),
    ) {
        let base = judge_at(Place::default(), 1, [Load::Over; 3]).0.board;
        let mut judges = [0, 1, 2].map(|it| Judge::new(&base, 1, island_of(SegmentId(it))));
        let mut newest = [true; 3];
        for (index, (judge, loads)) in (2..).zip(results) {
            let (before, loads) = (keys_on(&judges[judge].0.board), loads.map(|it| [Load::Over, Load::Fine, Load::Short][it]));
            judges[judge].look(index, Some(finding(index, 0, loads)));
            for key in (0..3).filter(|&key| loads[key] == Load::Over || (loads[key] == Load::Fine && before[key])) {
                newest[key] = loads[key] == Load::Over;
            }
        }
        for order in [[0, 1, 2, 0], [2, 1, 0, 1], [1, 2, 2, 0]] {
            let mut board = base.clone();
            order.into_iter().for_each(|it| assert!(board.merge(judges[it].0.board.beyond(&base))));
            prop_assert_eq!(keys_on(&board), newest);
        }
    }
}

#[test]
fn an_island_that_is_stale_says_so_whatever_an_earlier_box_said_and_one_that_takes_it_in_ends_that() {
    let (own, mut broker) = (SegmentId(2), Receiver { is_broker: true, ..Receiver::default() });
    let mut first = Judge::new(&Board::default(), 0, island_of(own));
    let mut firing = |judge: &Judge| (broker.visit(judge, &mut Sender::default()), broker.firing(&stale(Some(own)))).1;
    first.look(3, None);
    assert_eq!(firing(&first), 1);
    first.look(4, Some(finding(4, 0, [Load::Fine; 3])));
    assert_eq!(firing(&first), 0);
    let mut next = Judge::new(&Board::default(), 0, island_of(own));
    next.look(7, None);
    assert_eq!(firing(&next), 1);

    let mut other = Judge::new(&next.0.board, 0, island_of(SegmentId(0)));
    other.look(8, Some(finding(8, 0, [Load::Fine; 3])));
    assert_eq!(firing(&other), 1);
    other.0.place.away.remove(&own);
    other.look(8, None);
    assert_eq!((firing(&other), other.0.board.warnings().count()), (0, 0));
}

#[test]
fn a_lone_box_and_the_grid_do_not_take_turns_over_its_staleness() {
    for is_broker in [false, true] {
        let (mut receiver, own) = (Receiver { is_broker, ..Receiver::default() }, SegmentId(2));
        let (mut lone, mut of_lone) = (Judge::new(&Board::default(), 0, island_of(own)), Sender::default());
        for index in 3..10 {
            lone.look(index, None);
            receiver.visit(&lone, &mut of_lone);
            receiver.visit(&judge_at(Place::default(), index, [Load::Fine; 3]), &mut Sender::default());
        }
        assert_eq!(receiver.raised[&stale(Some(own))], 1);
    }
}

#[test]
fn an_all_clear_that_the_board_has_shed_reaches_a_broker_that_cannot_be_read_whole() {
    let (mut judge, mut sender) = (judge_at(Place::default(), 1, [Load::Over; 3]), Sender::default());
    let mut broker = Receiver { is_broker: true, ..Receiver::default() };
    broker.visit(&judge, &mut sender);
    judge.look(2, Some(finding(2, 1, [Load::Fine; 3])));
    judge.0.board.levels.clear();
    broker.visit(&judge, &mut sender);
    assert_eq!(KEYS.map(|key| broker.firing(&topic(key))), [0; 3]);
}

#[test]
fn a_close_out_during_a_cut_leaves_what_only_an_island_has() {
    let (mut receiver, away) = (Receiver::default(), SegmentId(2));
    let grid = judge_at(without(away), 1, [Load::Over, Load::Absent, Load::Fine]);
    receiver.visit(&grid, &mut Sender::default());
    receiver.visit(&judge_at(island_of(away), 1, [Load::Absent, Load::Over, Load::Absent]), &mut Sender::default());
    for (has_islands, left) in [(true, [0, 1, 0]), (false, [0; 3])] {
        receiver.take(&receiver.read(&Scope::All).farewell(&grid.0.board, has_islands));
        assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), left);
    }
}

#[test]
fn no_word_on_a_key_by_a_clock_that_was_ahead_overrules_the_results_to_come() {
    use Load::*;
    let (mut broker, mut grid) =
        (Receiver { is_broker: true, ..Receiver::default() }, judge_at(Place::default(), 1, [Over, Fine, Fine]));
    broker.visit(&grid, &mut Sender::default());
    let mut ahead = Judge::new(&grid.0.board, 1, island_of(SegmentId(2)));
    ahead.look(1_000, Some(finding(1_000, 0, [Fine, Over, Over])));
    broker.visit(&ahead, &mut Sender::default());
    grid.look(2, Some(finding(2, 1, [Short; 3])));
    grid.0.board.merge(ahead.0.board.reckoned(&grid.0.sentries, &grid.0.place, grid.0.unix_ms));
    for (index, loads, firing) in [(3, [Short; 3], [true; 3]), (4, [Over, Fine, Short], [true, false, true])] {
        grid.look(index, Some(finding(index, 1, loads)));
        broker.visit(&grid, &mut Sender::default());
        assert_eq!((keys_on(&grid.0.board), KEYS.map(|key| broker.firing(&topic(key)) == 1)), (firing, firing));
    }
}

#[test]
fn a_box_that_doubts_its_clock_clears_nothing() {
    let grid = judge_at(Place::default(), 1, [Load::Over; 3]);
    let mut island = Judge::new(&grid.0.board, 1, island_of(SegmentId(2)));
    island.0.sentries.get_mut("x").unwrap().clock_doubt = Some("its clock is not confirmed".into());
    island.look(1_000, Some(finding(1_000, 0, [Load::Fine; 3])));
    assert_eq!(keys_on(&island.0.board), [true; 3]);
}

#[test]
fn staleness_by_a_clock_that_was_ahead_ends_with_a_fresh_result() {
    let mut ahead = Judge::new(&Board::default(), 0, island_of(SegmentId(2)));
    ahead.look(1_000, None);
    let (mut grid, mut receiver) = (judge_at(Place::default(), 5, [Load::Fine; 3]), Receiver::default());
    receiver.visit(&ahead, &mut Sender::default());
    grid.0.board.merge(ahead.0.board.reckoned(&grid.0.sentries, &grid.0.place, grid.0.unix_ms));
    grid.look(5, None);
    receiver.visit(&grid, &mut Sender::default());
    assert_eq!((grid.0.board.warnings().count(), receiver.held.len()), (0, 0));
}

#[test]
fn what_a_lost_history_told_a_receiver_is_overruled_or_taken_up() {
    use Load::*;
    let mut broker = Receiver { is_broker: true, ..Receiver::default() };
    let mut lost = judge_at(Place::default(), 1, [Over; 3]);
    broker.visit(&lost, &mut Sender::default());
    lost.look(2, Some(finding(2, 1, [Fine, Over, Short])));
    broker.visit(&lost, &mut Sender::default());
    // The alert had been set anew.
    broker.held.values_mut().for_each(|it| it.version.defined_unix_ms += 1);
    let (restored, mut sender) = (judge_at(Place::default(), 3, [Over, Fine, Short]), Sender::default());
    let scope = Scope::Topics(KEYS.map(topic).into());
    let Advice { notices, strays, .. } = sender.advise(&scope, broker.read(&scope), &restored.0);
    broker.take(&notices);
    assert_eq!(KEYS.map(|key| broker.firing(&topic(key))), [1, 0, 1]);
    assert_eq!(keys_on(&strays), [false, false, true]);
}

#[test]
fn a_dismissed_key_is_raised_again_only_by_its_own_readings() {
    let mut judge = judge_at(Place::default(), 1, [Load::Over; 3]);
    judge.0.board.dismiss(topic(KEYS[0]), Version::after(1, window(1)));
    let month = 30 * 86_400 / WINDOW_S;
    for index in [2, month, month + 1] {
        judge.look(index, Some(from_history(index)));
        assert_eq!(keys_on(&judge.0.board), [false, true, true]);
    }
    // Once it has been back, it is a key like any other.
    for load in [Load::Over, Load::Fine, Load::Short] {
        let mut judge = judge.clone();
        judge.look(month + 2, Some(finding(month + 2, 1, [load; 3])));
        assert_eq!(keys_on(&judge.0.board)[0], load == Load::Over);
        judge.look(month + 3, Some(from_history(month + 3)));
        assert_eq!(keys_on(&judge.0.board), [true; 3]);
    }
}

#[test]
fn an_island_raises_nothing_for_a_key_of_which_it_has_no_readings() {
    let mut island = Judge::new(&Board::default(), 0, island_of(SegmentId(0)));
    let sight = hearing(&[KEYS[1]]);
    island.look(1, Some(Finding { sight, ..finding(1, 0, [Load::Over; 3]) }));
    assert_eq!(Vec::from_iter(island.0.board.warnings().map(|it| it.0)), [&topic(KEYS[1])]);
}

#[test]
fn a_dismissed_warning_waits_for_a_later_window_and_a_removed_alert_ends_all() {
    let (mut judge, mut receiver) = (Judge::new(&Board::default(), 0, Place::default()), Receiver::default());
    let mut firing = |judge: &Judge| (receiver.visit(judge, &mut Sender::default()), receiver.held.len()).1;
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
    let mut judge = Judge::new(&Board::default(), 0, Place::default());
    for index in 1..=2 {
        let sight = Sight::Judged(Judgement { blind: Some("forecast has no rows".into()), ..Judgement::default() });
        judge.look(index, Some(Finding { sight, ..finding(index, 1, [Load::Fine; 3]) }));
    }
    let firing = Vec::from_iter(judge.0.board.warnings().map(|it| (it.0, &it.1.figures["reason"][..])));
    assert_eq!(firing, [(&stale(None), "forecast has no rows")]);
}

#[test]
fn a_key_is_false_only_if_all_its_rows_are() {
    let (terms, version) = (Terms { when: Some("over".into()), ..terms() }, Version::before(1, window(1)));
    let csv = b"k,over,n\na,False,4\na,True,5\nb,False,5\nc,,5\nc,False,5\n";
    let Finding { firing, safe, undecided, .. } = Finding::read(version, csv, &terms).unwrap();
    assert_eq!(firing, [("a".into(), [("n".into(), "5".into())].into())].into());
    assert_eq!((safe, undecided), (["b".into()].into(), ["c".into()].into()));
}

#[test]
fn unknown_keys_stand_while_the_next_result_is_judged_and_if_that_has_no_rows() {
    let (mut sentry, first) = (Sentry::new(terms(), window(0)), finding(1, 1, [Load::Short, Load::Fine, Load::Absent]));
    let blind = Sight::Judged(Judgement { blind: Some("it has no rows".into()), ..Judgement::default() });
    let next = |sight| Finding { sight, ..finding(2, 1, [Load::Absent; 3]) };
    for (finding, judged, unknown) in
        [(first, 1, &KEYS[..1]), (next(Sight::Pending), 1, &KEYS[..1]), (next(blind), 2, &KEYS[..2])]
    {
        sentry.see(finding);
        assert_eq!(sentry.judged_window(), Some(window(judged)));
        assert_eq!(Vec::from_iter(sentry.unknown_keys(0).map(|it| it.0)), unknown);
    }
}

#[test]
fn an_island_whose_clock_is_not_confirmed_says_so_and_goes_on_raising() {
    let mut island = Judge::new(&Board::default(), 99, island_of(SegmentId(0)));
    island.0.sentries.get_mut("x").unwrap().clock_doubt = Some("its clock".into());
    island.look(1, Some(finding(1, 0, [Load::Over, Load::Fine, Load::Fine])));
    assert_eq!(Vec::from_iter(island.0.board.warnings().map(|it| it.0)), [&stale(Some(SegmentId(0))), &topic(KEYS[0])]);
}

#[test]
fn a_board_always_fits_the_log_and_says_so_if_warnings_do_not() {
    let noise = |it: i64| xorcast_model::Digest::of(&it.to_le_bytes()).to_string();
    let mut judge = Judge::new(&Board::default(), 0, Place::default());
    for (index, keys, is_full) in [(1, 12_000, false), (2, 60_000, true)] {
        let rows = (0..keys).map(|key| format!("{},{}{}\n", &noise(key)[..8], noise(-key), noise(key + index)));
        let (csv, version) =
            ("k,kw\n".to_owned() + &String::from_iter(rows), finding(index, 1, [Load::Fine; 3]).version);
        let sight = hearing(&[]);
        judge.look(index, Some(Finding { sight, ..Finding::read(version, csv.as_bytes(), &terms()).unwrap() }));
        let sealed = judge.0.board.seal();
        let board = Board::open(Some(&sealed));
        assert!(sealed.len() < 250 << 10 && board.warnings().count() >= 12_000);
        assert_eq!(board.warnings().any(|it| *it.0 == stale(None)), is_full);
    }
}
