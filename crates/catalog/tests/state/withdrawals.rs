//! Which file an operator means, and that it stays out.

use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::{load, run};

fn spool_as(name: &str, id: u64) -> Command {
    let mut delivery = spooled(Source::SPOOL, id, &[WINDOW]);
    delivery.parts[0].1.name = Label::new(name, sha256(id)).to_string();
    intake(Intake::Deliver(delivery))
}

fn reject_as(name: &str) -> Command {
    let name = Label::new(name, sha256(1)).to_string();
    let rejection = Rejection { name, reason: "line 3".into(), windows: [WINDOW].into() };
    intake(Intake::Reject { source: Source::new(BOX, Source::SPOOL), sha256: sha256(1), rejection })
}

#[test]
fn a_file_that_came_under_two_names_is_withdrawn_by_either() {
    let twice = [
        [spool_as("1.csv", 1), spool_as("again.csv", 1)],
        [add(file(0, 1)), spool_as("again.csv", 1)],
        [spool_as("again.csv", 1), add(file(0, 1))],
        [reject_as("1.csv"), reject_as("again.csv")],
    ];
    for commands in twice {
        for names in [["1.csv", "again.csv"], ["again.csv", "1.csv"]] {
            let mut state = after(commands.clone());
            assert_eq!(names.map(|it| state.apply(withdraw(it))), [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
            assert_eq!((rows(&state), state.apply(spool(1, &[WINDOW]))), (vec![0], Err(Refusal::Withdrawn)));
        }
    }
}

#[test]
fn a_second_name_takes_out_no_other_file() {
    let mut state = after([spool_as("1.csv", 1), spool_as("again.csv", 1), spool_as("again.csv", 2)]);
    assert!(state.apply(withdraw("again.csv")).unwrap_err().to_string().contains("several files"));

    let mut state = after([spool_as("1.csv", 1), withdraw("1.csv"), spool_as("mended.csv", 2), spool_as("1.csv", 2)]);
    assert!(state.apply(withdraw("1.csv")).unwrap_err().to_string().contains("was withdrawn before"));
}

#[test]
fn a_file_that_0_4_0_withdrew_before_it_came_stays_out_and_one_that_was_declared_lost_counts() {
    let by = Stamp::default();
    let lost = intake(Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by });
    let cases = [
        (vec![withdraw("1.csv")], "renamed.csv"),
        (vec![withdraw(&sha256(1).to_string()), lost.clone()], "renamed.csv"),
        (vec![withdraw("1.csv"), lost], "1.csv"),
    ];
    for (words, name) in cases {
        for upgrades in [&[Rules::LATEST][..], &[Rules::Second, Rules::LATEST]] {
            let mut state = after_under(Rules::First, [receipt(WINDOW, &[1, 2])].into_iter().chain(words.clone()));
            apply(&mut state, upgrades.iter().map(|&it| Command::Recovery(RecoveryChange::Rules(it))));
            assert_eq!(state.apply(spool_as(name, 1)), Err(Refusal::Withdrawn), "{words:?}");
            assert_eq!((lacks_after(&mut state, spool(2, &[WINDOW])), rows(&state)), (String::new(), vec![5]));
        }
    }
}

#[test]
fn a_window_whose_receipt_names_a_file_after_its_withdrawal_has_given_that_up() {
    let withdraw = intake(Intake::Withdraw { node: BOX, window: nth(0), file: "2.csv".into(), by: Stamp::default() });
    assert_eq!(given_up(after([receipt(nth(0), &[2]), withdraw, spool(1, &[WINDOW]), receipt(WINDOW, &[1, 2])])), 1);
}

fn expire_all(round: i64) -> [Command; 2] {
    [expire(round << 40), expire((round << 40) + 20_000)]
}

/// A job by hand, which has ended.
fn read(state: &mut State, window: Window) -> String {
    let id = state.position().to_string();
    let submit = Command::Submit(Submission { windows: [window].into(), provisional: true, ..submission(&id) });
    apply(state, [submit, Command::Cancel { job: id.clone(), by: Stamp::default() }]);
    id
}

fn are_marked<const N: usize>(state: &State, ids: &[String; N]) -> [bool; N] {
    ids.each_ref().map(|id| state.job(id).unwrap().since_pin.has_withdrawn_input)
}

#[test]
fn an_expired_file_is_withdrawn_from_just_the_jobs_that_read_it_however_it_is_named_again() {
    let mut state = after([spool(1, &[WINDOW, NEXT])]);
    let before = read(&mut state, WINDOW);
    state.apply(spool(2, &[WINDOW, NEXT])).unwrap();
    let [first, second] = [WINDOW, NEXT].map(|it| read(&mut state, it));
    apply(&mut state, [expire(0), expire(2_000_000), spool(3, &[WINDOW])]);
    let [refilled, still_kept] = [WINDOW, NEXT].map(|it| read(&mut state, it));
    let (ids, mut remade) = ([before, refilled, first, second, still_kept], state.clone());
    apply(&mut remade, [drop_table(&state, TABLE), create(TABLE, false)]);
    apply(&mut state, expire_all(1));
    for (start, again) in
        itertools::iproduct!([state, remade], [spool(2, &[WINDOW, NEXT]), add(file(0, 2)), receipt(WINDOW, &[2])])
    {
        let mut state = start;
        apply(&mut state, [again.clone(), withdraw("2.csv")]);
        assert_eq!(are_marked(&state, &ids), [false, false, true, true, true], "{again:?}");
    }
}

#[test]
fn a_file_that_expired_under_earlier_rules_is_withdrawn_from_every_job_that_may_have_read_it() {
    for rules in [Rules::First, Rules::Second] {
        let mut state = after_under(rules, [spool(2, &[WINDOW, NEXT])]);
        let first = read(&mut state, WINDOW);
        apply(&mut state, [expire(0), expire(2_000_000)]);
        let ids = [first, read(&mut state, NEXT)];
        apply(
            &mut state,
            expire_all(1).into_iter().chain([latest_rules(), spool(2, &[WINDOW, NEXT]), withdraw("2.csv")]),
        );
        assert_eq!(are_marked(&state, &ids), [true; 2], "{rules:?}");
    }
}

#[test]
fn a_pushed_file_is_not_withdrawn_from_the_window_of_its_expired_twin() {
    let mut state = after([add(file(0, 1)), push(NEXT, File { objects: vec![object(2)], ..file(0, 1) })]);
    let ids = [WINDOW, NEXT].map(|it| read(&mut state, it));
    apply(&mut state, expire_all(1).into_iter().chain([add(file(0, 1)), withdraw("1.csv")]));
    assert_eq!(are_marked(&state, &ids), [true, false]);
}

#[test]
fn a_file_that_comes_again_after_its_expiry_adds_no_later_rows() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), load(WINDOW)]);
    let id = run(&mut state, "load", WINDOW).id;
    state.apply(spool(2, &[WINDOW])).unwrap();
    for round in 1..4 {
        apply(&mut state, expire_all(round).into_iter().chain([spool(1, &[WINDOW]), spool(2, &[WINDOW])]));
        assert_eq!(state.job(&id).unwrap().since_pin.later_rows, 5, "the file that it lacks");
    }
}
