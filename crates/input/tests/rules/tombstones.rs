//! Content that was withdrawn or dismissed reaches no final result unasked, under any name, packing or route.

use xorcast_input::*;

use crate::commands::*;

#[track_caller]
fn assert_in_doubt(state: &State, why: &str) {
    assert!(lacks(state).contains(why), "{}", lacks(state));
}

#[test]
fn with_a_key_a_withdrawal_reaches_a_copy_that_is_packed_otherwise() {
    let packed = |via, id| deliver(Delivery { unpacked: Some(sha256(9)), ..spooled_on(via, ".", id, &[WINDOW]) });
    for copy in [packed(OTHER, 2), deliver(spooled_on(OTHER, ".", 9, &[WINDOW]))] {
        let mut state = after([packed(BOX, 1), copy]);
        alter_to(&mut state, Traits { has_key: true, ..PLAIN });
        apply(&mut state, [withdraw("1.csv")]);
        assert_in_doubt(&state, "was withdrawn from n000");
    }
}

#[test]
fn a_withdrawal_reaches_a_copy_that_has_expired() {
    let copy = || deliver(spooled_on(OTHER, ".", 1, &[WINDOW]));
    let state = after([copy(), expire(0), expire(2_000_000), spool(1, &[WINDOW]), withdraw("1.csv"), copy()]);
    assert_in_doubt(&state, "was withdrawn from n000");
}

#[test]
fn a_withdrawn_twin_that_fails_over_is_in_doubt_until_it_is_withdrawn_again() {
    let pushed = |node, name: &str| {
        let parts = vec![(WINDOW, File { name: name.into(), ..file(node, 1) })];
        deliver(Delivery { route: Route::Pushed, ..delivery("@x", parts) })
    };
    let mut state = after([pushed(0, "a"), pushed(0, "copy"), withdraw("copy"), pushed(1, "a")]);
    assert!(by_hand(&state).is_whole());
    apply(&mut state, [pushed(1, "copy")]);
    assert_in_doubt(&state, "was withdrawn");
    apply(&mut state, [withdraw("copy")]);
    assert!(by_hand(&state).is_whole() && rows(&state) == [5]);
}

#[test]
fn a_dismissed_file_that_can_be_read_after_all_may_repeat_its_mended_copy() {
    let rejection = Rejection { name: "1.csv".into(), reason: "no".into(), windows: [WINDOW].into(), unpacked: None };
    let reject = intake(Intake::Reject { source: Source::new(BOX, "."), via: BOX, sha256: sha256(1), rejection });
    for via in [BOX, OTHER] {
        let mut state = after([reject.clone(), spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2]), dismiss()]);
        apply(&mut state, sent(via, ".", 1));
        assert_in_doubt(&state, "was dismissed");
        assert_eq!(lacks_after(&mut state, keep()), "");
    }
}

#[test]
fn a_push_that_would_undo_the_withdrawal_of_a_named_source_must_name_it() {
    let mut state = after([deliver(spooled("@x", 1, &[WINDOW, NEXT])), withdraw("1.csv")]);
    assert!(state.apply(add(file(0, 1))).unwrap_err().to_string().contains("--source @x"));
    apply(&mut state, [deliver(Delivery { route: Route::Pushed, ..delivery("@x", vec![(WINDOW, file(0, 1))]) })]);
    apply(&mut state, [deliver(spooled("@x", 1, &[WINDOW, NEXT])), receipt_via(BOX, "@x", WINDOW, &[1]), keep()]);
    assert_eq!((rows(&state), lacks(&state)), (vec![5, 5], String::new()));
}

#[test]
fn a_dismissal_leaves_alone_a_refused_file_that_holds_nothing_back() {
    let reject = |via| {
        let rejection =
            Rejection { name: "1.csv".into(), reason: "no".into(), windows: [WINDOW].into(), unpacked: None };
        intake(Intake::Reject { source: Source::new(via, "."), via, sha256: sha256(1), rejection })
    };
    let state = after([reject(BOX), reject(OTHER), receipt(WINDOW, &[1]), receipt_via(OTHER, ".", WINDOW, &[])]);
    let files = state.unsealed().unwrap().dismissal(TABLE, WINDOW, &Choice::default()).unwrap();
    assert_eq!(Vec::from_iter(files.iter().map(|it| it.0.source.node)), [Some(BOX)]);
}

fn refuse(id: u64, unpacked: Option<u64>) -> Command {
    let (name, unpacked) = (format!("{id}.csv"), unpacked.map(sha256));
    let rejection = Rejection { name, reason: "no".into(), windows: [WINDOW].into(), unpacked };
    intake(Intake::Reject { source: Source::new(BOX, "."), via: BOX, sha256: sha256(id), rejection })
}

#[test]
fn withdrawing_a_refused_file_reaches_its_content_in_any_packing() {
    let copy = || deliver(Delivery { unpacked: Some(sha256(9)), ..spooled(".", 2, &[WINDOW]) });
    for commands in [[copy(), withdraw("1.csv")], [withdraw("1.csv"), copy()], [dismiss(), copy()]] {
        let mut state = after([refuse(1, Some(9)), receipt(WINDOW, &[1, 2])]);
        alter_to(&mut state, Traits { has_key: true, ..PLAIN });
        apply(&mut state, commands);
        assert_in_doubt(&state, "withdrawn");
    }
}

#[test]
fn a_refused_file_that_can_be_read_after_all_waits_if_a_mended_copy_may_have_come() {
    let repacked = deliver(Delivery { unpacked: Some(sha256(1)), ..spooled(".", 3, &[WINDOW]) });
    for again in [sent(BOX, ".", 1), sent(OTHER, ".", 1), [repacked, receipt(WINDOW, &[3])]] {
        let mut state = after([refuse(1, None)].into_iter().chain(sent(BOX, ".", 2)));
        alter(&mut state);
        apply(&mut state, again);
        assert_in_doubt(&state, "may be its mended copy");
        assert_eq!(lacks_after(&mut state, keep()), "");
    }
}

#[test]
fn refused_files_that_can_be_read_after_all_need_no_operator_beside_their_fellows() {
    let fellows = [spool(4, &[WINDOW]), refuse(1, None), refuse(2, None), spool(3, &[WINDOW])];
    let mut state = after(fellows.into_iter().chain([receipt(WINDOW, &[1, 2, 3, 4])]).chain(sent(OTHER, ".", 6)));
    apply(&mut state, [spool(5, &[WINDOW, NEXT]), receipt(NEXT, &[5])]);
    alter(&mut state);
    apply(&mut state, [spool(1, &[WINDOW]), spool(2, &[WINDOW])]);
    assert_eq!(lacks(&state), "");
}

/// A receipt gives only the digest of the packed bytes, so the log cannot tell that the two are equal.
#[test]
fn known_issue_withdrawing_a_compressed_file_that_never_came_leaves_a_copy_of_another_name_and_packing() {
    let copy = deliver(Delivery { unpacked: Some(sha256(9)), ..spooled(".", 2, &[WINDOW]) });
    let mut state = after([copy, receipt(WINDOW, &[1, 2])]);
    alter_to(&mut state, Traits { has_key: true, ..PLAIN });
    assert_eq!((lacks_after(&mut state, withdraw("1.csv")), rows(&state)), (String::new(), vec![5]));
}

#[test]
fn a_receipt_that_names_a_returned_file_with_all_later_ones_ends_its_doubt() {
    for (earlier, is_whole) in [(vec![], true), (sent(BOX, ".", 3).into(), false)] {
        let mut state = after([refuse(1, None), spool(2, &[WINDOW])].into_iter().chain(earlier));
        alter(&mut state);
        apply(&mut state, [spool(1, &[WINDOW]), spool(4, &[WINDOW]), receipt(WINDOW, &[1, 2, 4])]);
        assert_eq!((lacks(&state).is_empty(), lacks(&state).contains("mended copy")), (is_whole, !is_whole));
        assert_eq!(lacks_after(&mut state, keep()), "");
    }
}

#[test]
fn withdrawing_a_compressed_file_that_never_came_reaches_its_sources_file_of_that_name() {
    let (source, files) = (Source::new(BOX, "."), vec![(sha256(1), "2.csv.gz".into()), (sha256(2), "2.csv".into())]);
    let named =
        intake(Intake::Receipt { source, via: BOX, window: WINDOW, files, is_pushed: false, seen: Position::MAX });
    for commands in [[spool(2, &[WINDOW]), withdraw("2.csv.gz")], [withdraw("2.csv.gz"), spool(2, &[WINDOW])]] {
        let mut state = after([named.clone()].into_iter().chain(commands));
        assert_in_doubt(&state, "may be the only copy");
        let withdrawal = state.unsealed().unwrap().withdrawal(TABLE, &Whom::Box(BOX), WINDOW, "2.csv".into());
        assert!(withdrawal.unwrap().unwrap().is_last_copy);
        assert_eq!(lacks_after(&mut state, keep()), "");
    }
}

#[test]
fn a_file_with_the_window_and_the_rows_of_a_compressed_one_of_release_0_5_is_in_doubt() {
    for (name, rows, is_whole) in
        [("9.csv.gz", 5, false), ("other.csv.zst", 5, false), ("9.csv.gz", 4, true), ("9.csv", 5, true)]
    {
        let (mut state, table) = (State { position: 9, ..State::default() }, after([]).table(TABLE).unwrap());
        let head = import::Head { is_by_time: true, added_at: 5, ..Default::default() };
        let old = import::FileFacts {
            source: Source::new(BOX, "."),
            progress: import::Progress::Acknowledged,
            listings: vec![import::Listing::new(head, &[(WINDOW, File { rows, ..file(0, 1) })])],
            names: vec![name.into()],
            named_through: Some(WINDOW),
            ..Default::default()
        };
        state.input.import(import::TableImport { table, ..Default::default() }, [(WINDOW, old)].into_iter(), 9);
        state.input.set_rules(Rules::V3);
        apply(&mut state, sent(OTHER, ".", 9));
        assert_eq!(by_hand(&state).is_whole(), is_whole);
    }
}

#[test]
fn known_issue_a_lost_file_that_version_1_misread_is_refused_when_it_comes_again() {
    let mut state = after([]);
    state.input.set_rules(Rules::V1);
    apply(&mut state, [spool(1, &[WINDOW])]);
    state.input.set_rules(Rules::V2);
    let mut again = Delivery { replaces: [object(1).id].into(), ..spooled(".", 1, &[WINDOW]) };
    again.parts[0].1.rows += 1;
    assert!(matches!(state.apply(deliver(again)), Err(Refusal::ReadBefore(_))));
}
