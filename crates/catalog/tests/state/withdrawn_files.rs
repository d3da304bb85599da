//! A withdrawn file stays out, and no receipt waits for it.

use xorcast_catalog::*;

use crate::commands::*;

#[test]
fn a_withdrawn_file_leaves_later_jobs_only_and_does_not_come_back_through_the_spool() {
    let mut state = after([spool(1, &[WINDOW]), spool(2, &[WINDOW, NEXT]), receipt(WINDOW, &[1, 3])]);
    state.apply(Command::Submit(Submission { provisional: true, ..submission("before") })).unwrap();
    assert_eq!(lacks_after(&mut state, withdraw("2.csv")), "n000 has not delivered \"3.csv\"");
    assert_eq!(lacks_after(&mut state, withdraw(&sha256(3).to_string()[..8])), "");
    assert_eq!(lacks_after(&mut state, receipt(WINDOW, &[1, 2, 3])), "");
    assert_eq!(state.apply(spool(2, &[WINDOW, NEXT])), Err(Refusal::Withdrawn));
    state.apply(Command::Submit(submission("after"))).unwrap();
    assert_eq!((pinned(&state, "before", TABLE), pinned(&state, "after", TABLE)), (vec![1, 2], vec![1]));
    assert_eq!(state.apply(spool(3, &[WINDOW])), Err(Refusal::Withdrawn), "though it had not come");
    assert_eq!((rows(&state), lacks(&state)), (vec![5, 0], String::new()));
    assert!(state.apply(withdraw("9.csv")).unwrap_err().to_string().contains("has no file"));
}

#[test]
fn a_repeated_withdrawal_does_not_take_out_the_mended_file_of_that_name() {
    let mut mended = spooled(Source::SPOOL, 2, &[WINDOW]);
    mended.parts[0].1.name = Label::new("1.csv", sha256(2)).to_string();
    let mut state = after([spool(1, &[WINDOW]), withdraw("1.csv"), intake(Intake::Deliver(mended))]);
    assert!(state.apply(withdraw("1.csv")).unwrap_err().to_string().contains("was withdrawn before"));
    assert_eq!(rows(&state), [5]);
    state.apply(withdraw(&sha256(2).to_string())).unwrap();
    assert_eq!(rows(&state), [0]);
}

#[test]
fn a_withdrawn_file_that_is_pushed_does_not_stand_in_for_the_spools_copy() {
    let (pushed, named) = (add(file(0, 2)), receipt(WINDOW, &[2]));
    for last in [[pushed.clone(), named.clone()], [named, pushed]] {
        let mut state = after([spool(2, &[WINDOW, NEXT]), withdraw("2.csv")].into_iter().chain(last));
        assert!(lacks(&state).starts_with("n000 has not delivered"), "{}", lacks(&state));
        assert_eq!(lacks_after(&mut state, spool(2, &[WINDOW, NEXT])), "");
    }
}

#[test]
fn a_file_that_is_withdrawn_by_one_window_and_pushed_into_another_does_not_make_that_one_final() {
    let withdraw = intake(Intake::Withdraw { node: BOX, window: NEXT, file: "2.csv".into(), by: Stamp::default() });
    let mut state = after([spool(2, &[WINDOW, NEXT]), receipt(WINDOW, &[2]), withdraw]);
    assert_eq!(lacks(&state), "");
    assert_eq!(lacks_after(&mut state, add(file(0, 2))), "n000 has not delivered \"2.csv\"");
    assert_eq!(lacks_after(&mut state, spool(2, &[WINDOW, NEXT])), "");
}

#[test]
fn a_file_that_is_withdrawn_before_it_comes_is_given_up_in_all_its_windows() {
    let withdraw = Intake::Withdraw { node: BOX, window: NEXT, file: "2.csv".into(), by: Stamp::default() };
    assert_eq!(
        given_up(after([spool(1, &[WINDOW]), receipt(WINDOW, &[1, 2]), receipt(NEXT, &[2]), intake(withdraw)])),
        1
    );
}

#[test]
fn a_withdrawn_file_that_comes_to_a_table_that_was_made_again_waits_for_an_operator() {
    let mut state = after([spool(1, &[WINDOW]), withdraw("1.csv")]);
    for _ in 0..2 {
        let drop = drop_table(&state, TABLE);
        apply(&mut state, [drop, create(TABLE, false)]);
    }
    apply(&mut state, [spool(1, &[WINDOW]), spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2])]);
    assert!(lacks(&state).contains("withdrawn before the table was made again"), "{}", lacks(&state));
    let keep = intake(Intake::KeepRefusedRows { window: WINDOW, by: Stamp::default() });
    for (word, expected) in [(keep, 10), (withdraw("1.csv"), 5)] {
        let mut state = state.clone();
        assert_eq!((lacks_after(&mut state, word), rows(&state)), (String::new(), vec![expected]));
    }
}
