//! Which file an operator means, that it stays out, and which jobs hold it.

use xorcast_input::*;

use crate::commands::*;

#[test]
fn a_withdrawn_file_leaves_later_jobs_only_and_does_not_come_back_through_the_spool() {
    let mut state = after([spool(1, &[WINDOW]), spool(2, &[WINDOW, NEXT]), receipt(WINDOW, &[1, 3])]);
    let before = pin(&mut state, WINDOW);
    assert_eq!(lacks_after(&mut state, withdraw("2.csv")), "n000 has not delivered \"3.csv\"");
    assert_eq!(lacks_after(&mut state, withdraw(&sha256(3).to_string()[..8])), "");
    assert_eq!(lacks_after(&mut state, receipt(WINDOW, &[1, 2, 3])), "");
    assert_eq!(state.apply(spool(2, &[WINDOW, NEXT])), Err(Refusal::Withdrawn));
    let after = pin(&mut state, WINDOW);
    assert_eq!((before.objects(&state), after.objects(&state)), (vec![1, 2], vec![1]));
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
    let withdraw =
        intake(Intake::Withdraw { whom: Whom::Box(BOX), window: NEXT, file: "2.csv".into(), by: Stamp::default() });
    let mut state = after([spool(2, &[WINDOW, NEXT]), receipt(WINDOW, &[2]), withdraw]);
    assert_eq!(lacks(&state), "");
    assert_eq!(lacks_after(&mut state, add(file(0, 2))), "n000 has not delivered \"2.csv\"");
    assert_eq!(lacks_after(&mut state, spool(2, &[WINDOW, NEXT])), "");
}

#[test]
fn a_file_that_is_withdrawn_before_it_comes_is_given_up_in_all_its_windows() {
    let withdraw = Intake::Withdraw { whom: Whom::Box(BOX), window: NEXT, file: "2.csv".into(), by: Stamp::default() };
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
    let keep = keep();
    for (word, expected) in [(keep, 10), (withdraw("1.csv"), 5)] {
        let mut state = state.clone();
        assert_eq!((lacks_after(&mut state, word), rows(&state)), (String::new(), vec![expected]));
    }
}

fn spool_as(name: &str, id: u64) -> Command {
    let mut delivery = spooled(Source::SPOOL, id, &[WINDOW]);
    delivery.parts[0].1.name = Label::new(name, sha256(id)).to_string();
    intake(Intake::Deliver(delivery))
}

fn reject_as(name: &str) -> Command {
    let name = Label::new(name, sha256(1)).to_string();
    let rejection = Rejection { name, reason: "line 3".into(), windows: [WINDOW].into(), unpacked: None };
    intake(Intake::Reject { source: Source::new(BOX, Source::SPOOL), via: BOX, sha256: sha256(1), rejection })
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
fn a_window_whose_receipt_names_a_file_after_its_withdrawal_has_given_that_up() {
    let withdraw =
        intake(Intake::Withdraw { whom: Whom::Box(BOX), window: nth(0), file: "2.csv".into(), by: Stamp::default() });
    assert_eq!(given_up(after([receipt(nth(0), &[2]), withdraw, spool(1, &[WINDOW]), receipt(WINDOW, &[1, 2])])), 1);
}

fn expire_all(round: i64) -> [Command; 2] {
    [expire(round << 40), expire((round << 40) + 20_000)]
}

fn are_marked<const N: usize>(state: &State, jobs: &[Pin; N]) -> [bool; N] {
    jobs.each_ref().map(|job| job.since(state).has_withdrawn_input)
}

#[test]
fn an_expired_file_is_withdrawn_from_just_the_jobs_that_read_it_however_it_is_named_again() {
    let mut state = after([spool(1, &[WINDOW, NEXT])]);
    let before = pin(&mut state, WINDOW);
    state.apply(spool(2, &[WINDOW, NEXT])).unwrap();
    let [first, second] = [WINDOW, NEXT].map(|it| pin(&mut state, it));
    apply(&mut state, [expire(0), expire(2_000_000), spool(3, &[WINDOW])]);
    let [refilled, still_kept] = [WINDOW, NEXT].map(|it| pin(&mut state, it));
    let (jobs, mut remade) = ([before, refilled, first, second, still_kept], state.clone());
    apply(&mut remade, [drop_table(&state, TABLE), create(TABLE, false)]);
    apply(&mut state, expire_all(1));
    for (start, again) in
        itertools::iproduct!([state, remade], [spool(2, &[WINDOW, NEXT]), add(file(0, 2)), receipt(WINDOW, &[2])])
    {
        let mut state = start;
        apply(&mut state, [again.clone(), withdraw("2.csv")]);
        assert_eq!(are_marked(&state, &jobs), [false, false, true, true, true], "{again:?}");
    }
}

#[test]
fn a_pushed_file_is_not_withdrawn_from_the_window_of_its_expired_twin() {
    let mut state = after([add(file(0, 1)), push(NEXT, File { objects: vec![object(2)], ..file(0, 1) })]);
    let jobs = [WINDOW, NEXT].map(|it| pin(&mut state, it));
    apply(&mut state, expire_all(1).into_iter().chain([add(file(0, 1)), withdraw("1.csv")]));
    assert_eq!(are_marked(&state, &jobs), [true, false]);
}

#[test]
fn a_file_that_comes_again_after_its_expiry_adds_no_later_rows() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1])]);
    let job = pin(&mut state, WINDOW);
    state.apply(spool(2, &[WINDOW])).unwrap();
    for round in 1..4 {
        apply(&mut state, expire_all(round).into_iter().chain([spool(1, &[WINDOW]), spool(2, &[WINDOW])]));
        assert_eq!(job.since(&state).later_rows, 5, "the file that it lacks");
    }
}

#[test]
fn the_name_of_rows_that_were_set_aside_does_not_take_out_their_file() {
    let flawed = Delivery { flaw: Some("times".into()), set_aside_rows: 1, ..spooled(Source::SPOOL, 1, &[WINDOW]) };
    let mut state = after([deliver(flawed)]);
    let refusal = state.apply(withdraw(&by_hand(&state).refused_files[0].name)).unwrap_err();
    assert!(refusal.to_string().contains("--keep-rows"), "{refusal}");
}

#[test]
fn a_withdrawal_leaves_a_whole_retention_for_the_mended_file() {
    let mut state = after([spool(1, &[WINDOW, NEXT]), spool(2, &[WINDOW, NEXT]), expire(3_000_000)]);
    apply(&mut state, [withdraw("1.csv"), expire(4_000_000), expire(4_009_000)]);
    assert_eq!(rows(&state), [5, 5]);
    state.apply(expire(4_011_000)).unwrap();
    assert!(rows(&state).is_empty());
}
