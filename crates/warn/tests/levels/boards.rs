//! What one judge makes of its results.

use xorcast_model::{Digest, SegmentId};
use xorcast_warn::{Board, Finding, Judgement, Level, Place, Sender, Sentry, Sight, Terms, Version};

use crate::harness::*;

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
fn the_warnings_of_an_alert_that_a_recovery_has_lost_stay_until_it_is_set_again() {
    for is_broker in [false, true] {
        let (mut judge, mut receiver) =
            (judge_at(Place::default(), 1, [Load::Over; 3]), Receiver { is_broker, ..Receiver::default() });
        let mut firing = |judge: &Judge| {
            receiver.visit(judge, &mut Sender::default());
            KEYS.map(|key| receiver.firing(&topic(key)))
        };
        assert_eq!(firing(&judge), [1; 3]);
        judge.0.board.orphan();
        judge.0.sentries.clear();
        judge.look(2, None);
        assert_eq!(firing(&judge), [1; 3]);
        assert!(judge.0.doubt(&topic(KEYS[0])).unwrap().contains("set that again"));
        judge.0.sentries.insert("x".into(), Sentry::new(Terms { defined_unix_ms: 9, ..terms() }, window(2)));
        let mut new = finding(3, 1, [Load::Over, Load::Short, Load::Fine]);
        new.version.defined_unix_ms = 9;
        judge.look(3, Some(new));
        assert_eq!(firing(&judge), [1, 1, 0]);
        judge.0.sentries.clear();
        judge.look(4, None);
        assert_eq!(firing(&judge), [0; 3]);
        assert_eq!(receiver.raised[&topic(KEYS[0])], 1);
    }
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
    let (terms, version) = (terms(), Version::before(1, window(1)));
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
    for (finding, judged, unknown) in [
        (first, 1, &KEYS[..1]),
        (next(Sight::Pending), 1, &KEYS[..1]),
        (next(blind), 2, &[KEYS[0], KEYS[1], "other"][..]),
    ] {
        sentry.see(finding);
        assert_eq!(sentry.judged_window(), Some(window(judged)));
        assert_eq!(Vec::from_iter(sentry.unknown_keys(0).map(|it| it.0)), unknown);
    }
}

#[test]
fn a_board_always_fits_the_log_and_says_so_if_warnings_do_not() {
    let noise = |it: i64| Digest::of(&it.to_le_bytes()).to_string();
    let mut judge = Judge::new(&Board::default(), 0, Place::default());
    for (index, keys, is_full) in [(1, 12_000, false), (2, 60_000, true)] {
        let rows = (0..keys).map(|key| format!("{},{}{}\n", &noise(key)[..8], noise(-key), noise(key + index)));
        let (csv, version) =
            ("k,kw\n".to_owned() + &String::from_iter(rows), finding(index, 1, [Load::Fine; 3]).version);
        let sight = hearing(&[]);
        judge.look(
            index,
            Some(Finding {
                sight,
                ..Finding::read(version, csv.as_bytes(), &Terms { when: None, ..terms() }).unwrap()
            }),
        );
        let sealed = judge.0.board.seal();
        let board = Board::open(Some(&sealed));
        assert!(sealed.len() < 250 << 10 && board.warnings().count() >= 12_000);
        assert_eq!(board.warnings().any(|it| *it.0 == stale(None)), is_full);
    }
}

#[test]
fn a_full_board_sheds_what_would_excuse_a_key_before_any_all_clear_or_dismissal() {
    let mut judge = judge_at(Place::default(), 1, [Load::Over; 3]);
    judge.look(2, Some(finding(2, 1, [Load::Over, Load::Fine, Load::Over])));
    let mut board = judge.0.board;
    board.dismiss(topic(KEYS[2]), Version::after(1, window(2)));
    let mut level = board.levels[&topic(KEYS[0])].clone();
    for key in 0..12_000 {
        let noise = Digest::of(&i64::to_le_bytes(key)).to_string();
        let segments =
            (0..32u8).map(|at| SegmentId((at * 8 + noise.as_bytes()[usize::from(at) % noise.len()] % 8).into()));
        level.warning.as_mut().unwrap().unread = segments.collect();
        board.levels.insert(topic(&noise[..8]), level.clone());
    }
    let board = Board::open(Some(&board.seal()));
    assert!(board.warnings().count() > 12_000 && board.warnings().all(|it| it.1.unread.is_empty()));
    assert!(KEYS[1..].iter().all(|key| matches!(board.levels.get(&topic(key)), Some(Level { cleared: Some(_), .. }))));
}

#[test]
fn a_condition_that_is_null_clears_nothing() {
    let mut judge = judge_at(Place::default(), 1, [Load::Over; 3]);
    judge.look(2, Some(finding(2, 1, [Load::Over, Load::Fine, Load::Undecided])));
    assert_eq!(keys_on(&judge.0.board), [true, false, true]);
    assert_eq!(Vec::from_iter(judge.0.sentries["x"].unknown_keys(0).map(|it| it.0)), [KEYS[2]]);
}
