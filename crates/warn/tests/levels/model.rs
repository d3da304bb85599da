//! Boards and senders against a naive model, which goes through all results from the first for every question.

use proptest::prelude::*;
use xorcast_model::SegmentId;
use xorcast_warn::{Board, Place, Sender, Topic};

use crate::harness::*;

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
    let load = prop::sample::select(
        &[Over, Over, Over, Fine, Fine, NearlyWhole, Short, Uncounted, Undecided, Absent, Dropped][..],
    );
    let loads = || prop::array::uniform3(load.clone());
    let step = prop_oneof![
        6 => prop::option::weighted(0.6, loads()).prop_map(Step::Close),
        3 => (0..3_i64, loads()).prop_map(|(back, loads)| Step::Revise(back, loads)),
        6 => Just(Step::Visit),
        5 => prop::sample::select(vec![Step::NewLeader, Step::Hang, Step::Release, Step::Haunt, Step::RestartReceiver]),
    ];
    prop::collection::vec(step, 0..60)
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
            let clears =
                [Load::Fine, Load::NearlyWhole].contains(&loads[key]) && (closed - index) * WINDOW_S < STALE_AFTER_S;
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
