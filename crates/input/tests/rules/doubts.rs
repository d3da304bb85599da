//! Equal and flawed files count in no final result until an operator has said what holds.

use std::time::Duration;

use itertools::Itertools;
use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

const OWN: &str = Source::SPOOL;

fn side_by_side() -> State {
    after([sent(BOX, OWN, 1), sent(OTHER, OWN, 1)].concat())
}

fn flawed(id: u64, windows: &[Window]) -> [Command; 2] {
    let delivery = Delivery { flaw: Some("no time".into()), set_aside_rows: 2, ..spooled(OWN, id, windows) };
    [deliver(delivery), receipt(WINDOW, &[id])]
}

fn unreadable(via: NodeId, id: u64) -> Command {
    let rejection =
        Rejection { name: "data.csv".into(), reason: "line 3".into(), windows: [WINDOW].into(), unpacked: None };
    intake(Intake::Reject { source: Source::new(via, OWN), via, sha256: sha256(id), rejection })
}

/// The first box's file 1 holds the window back, everybody can see that, and only two words end it.
#[track_caller]
fn assert_is_in_doubt(state: &State) {
    let has_doubts = |state: &State| by_hand(state).shortfalls.iter().any(|(_, it)| !it.doubts.is_empty());
    assert!(has_doubts(state), "{}", lacks(state));
    let refusal = state.clone().apply(dismiss()).unwrap_err().to_string();
    assert!(["1.csv", &sha256(1).to_string()[..16], "withdraw", "--keep-rows"].iter().all(|it| refusal.contains(it)));
    assert!(state.feeds(TABLE, NEXT, false).iter().flat_map(|it| &it.shortfalls).any(|it| !it.1.doubts.is_empty()));
    assert!(state.windows_awaited(TABLE, &[WINDOW].into(), NEXT, |_| Some(Duration::MAX)).contains(&WINDOW));
    for (word, fewer) in [(keep(), 0), (withdraw(&sha256(1).to_string()), 5)] {
        let mut settled = state.clone();
        settled.apply(word).unwrap();
        assert!(!has_doubts(&settled) && rows(&settled)[0] + fewer == rows(state)[0], "{}", lacks(&settled));
    }
}

#[test]
fn equal_files_of_two_sources_wait_in_any_order_and_whatever_is_said_of_the_sources() {
    for word in [give_up(BOX), stop_feeding(BOX, None), stop_feeding(OTHER, None)] {
        for order in [sent(BOX, OWN, 1), sent(OTHER, OWN, 1)].concat().into_iter().chain([word]).permutations(5) {
            assert_is_in_doubt(&after([open(1, &[], true)].into_iter().chain(order)));
        }
    }
}

#[test]
fn equal_files_wait_in_a_table_without_receipts_too() {
    let mut state = after([add(file(0, 1)), add(file(1, 1))]);
    assert_is_in_doubt(&state);
    state.apply(withdraw("1.csv")).unwrap();
    assert!(state.feeds(TABLE, NEXT, false).is_empty());
}

#[test]
fn equal_files_of_two_folders_are_withdrawn_by_their_source() {
    let mut state = after([sent(BOX, OWN, 1), sent(BOX, "sent", 1)].concat());
    assert!(lacks(&state).contains("as n000/sent has the same content"), "{}", lacks(&state));
    assert!(state.apply(withdraw("1.csv")).unwrap_err().to_string().contains("of n000/sent"));
    let (whom, by) = (Whom::new(BOX, Some("sent")), Stamp::default());
    state.apply(intake(Intake::Withdraw { whom, window: WINDOW, file: "1.csv".into(), by })).unwrap();
    assert_eq!((lacks(&state), rows(&state)), (String::new(), vec![5]));
}

#[test]
fn a_table_with_a_key_or_the_option_needs_no_word_on_equal_files() {
    for traits in [Traits { has_key: true, ..PLAIN }, Traits { counts_equal_files: true, ..PLAIN }] {
        let mut state = side_by_side();
        alter_to(&mut state, traits);
        assert_eq!((lacks(&state), rows(&state)), (String::new(), vec![10]));
    }
}

#[test]
fn files_without_rows_are_never_in_doubt() {
    let spooled = [BOX, OTHER].map(|it| deliver(Delivery { parts: Vec::new(), ..spooled_on(it, OWN, 1, &[WINDOW]) }));
    assert_eq!(lacks(&after(spooled.into_iter().chain([BOX, OTHER].map(|it| receipt_via(it, OWN, WINDOW, &[1]))))), "");
    assert!(by_hand(&after([0, 1].map(|node| add(File { rows: 0, ..file(node, 1) })))).is_whole());
}

#[test]
fn pushes_into_different_windows_are_no_pair_but_a_push_and_a_spooled_file_are_even_with_a_key() {
    assert!(by_hand(&after([add(file(0, 1)), push(NEXT, file(1, 1))])).is_whole());
    let mut state = after(sent(BOX, OWN, 1).into_iter().chain([push(NEXT, file(1, 1))]));
    assert_is_in_doubt(&state);
    alter_to(&mut state, Traits { has_key: true, ..PLAIN });
    assert_is_in_doubt(&state);
}

#[test]
fn a_word_on_equal_files_holds_in_all_their_windows_and_not_for_a_third_copy() {
    let both = |node| [deliver(spooled_on(node, OWN, 1, &[WINDOW, NEXT])), receipt_via(node, OWN, NEXT, &[1])];
    let mut state = after([both(BOX), both(OTHER)].concat());
    assert!(!state.wholeness(TABLE, NEXT, true).is_whole());
    apply(&mut state, [keep()].into_iter().chain(both(BOX)));
    assert!(state.wholeness(TABLE, NEXT, true).is_whole());
    apply(&mut state, both(NodeId(2)));
    assert!(!state.wholeness(TABLE, NEXT, true).is_whole());
}

#[test]
fn a_word_on_equal_pushes_holds_only_in_its_window() {
    let pushes = |window| [0, 1].map(|node| push(window, file(node, 1)));
    let state = after(pushes(WINDOW).into_iter().chain([keep()]).chain(pushes(NEXT)));
    assert_eq!([WINDOW, NEXT].map(|it| state.wholeness(TABLE, it, false).is_whole()), [true, false]);
}

#[test]
fn a_withdrawn_file_that_another_sources_spool_brings_waits_for_an_operator() {
    let mut state = after(sent(OTHER, OWN, 1).into_iter().chain([withdraw_from(OTHER, "1.csv")]));
    apply(&mut state, sent(BOX, OWN, 1));
    assert!(lacks(&state).contains("was withdrawn from n001"), "{}", lacks(&state));
    assert_is_in_doubt(&state);
}

#[test]
fn a_copy_that_was_withdrawn_does_not_count_unasked_in_a_table_that_is_made_again() {
    let mut state = side_by_side();
    state.apply(withdraw_from(OTHER, "1.csv")).unwrap();
    remake(&mut state);
    apply(&mut state, [sent(BOX, OWN, 1), sent(OTHER, OWN, 1)].concat());
    assert!(matches!(state.apply(dismiss()), Err(Refusal::InDoubt { .. })));
}

#[test]
fn doubts_go_with_their_window() {
    let mut state = side_by_side();
    apply(
        &mut state,
        flawed(2, &[WINDOW]).into_iter().chain([stop_feeding(BOX, None), expire(1 << 40), expire(1 << 41)]),
    );
    apply(&mut state, sent(OTHER, OWN, 1));
    assert_eq!(lacks_after(&mut state, dismiss()), "");
}

#[test]
fn nothing_but_a_word_that_says_so_keeps_a_flawed_file() {
    for word in [give_up(BOX), stop_feeding(BOX, None)] {
        for order in [flawed(1, &[WINDOW]), sent(OTHER, OWN, 2)].concat().into_iter().chain([word]).permutations(5) {
            assert_is_in_doubt(&after([open(0, &[], true)].into_iter().chain(order)));
        }
    }
}

#[test]
fn a_job_by_hand_waits_for_a_flawed_file_though_it_needs_no_receipts() {
    let [delivery, _] = flawed(1, &[WINDOW]);
    assert_is_in_doubt(&after([delivery, stop_feeding(BOX, None), add(file(0, 2))]));
}

#[test]
fn rows_that_were_kept_wait_again_for_each_new_file_of_their_window_unless_it_has_a_key() {
    let mut state = after(flawed(1, &[WINDOW]).into_iter().chain([keep(), spool(2, &[NEXT])]));
    assert_eq!(given_up(state.clone()), 1);
    for copy in [sent(BOX, OWN, 3), sent(OTHER, OWN, 4), vouched(WINDOW, 5)] {
        apply(&mut state, copy.clone());
        assert_is_in_doubt(&state);
        apply(&mut state, [keep()].into_iter().chain(copy).chain(flawed(1, &[WINDOW])));
        assert_eq!(lacks(&state), "");
    }
    alter_to(&mut state, Traits { has_key: true, ..PLAIN });
    apply(&mut state, sent(BOX, OWN, 6));
    assert_eq!(lacks(&state), "");
}

#[test]
fn a_flawed_file_holds_back_a_window_that_names_it_and_has_none_of_its_good_rows() {
    let mut state = after(flawed(1, &[NEXT]));
    assert!(matches!(state.apply(dismiss()), Err(Refusal::InDoubt { .. })));
    assert_eq!(lacks_after(&mut state, keep()), "");
}

#[test]
fn a_file_that_was_taken_and_kept_is_flawed_once_any_box_cannot_read_it() {
    for via in [BOX, OTHER] {
        assert_is_in_doubt(&after(sent(BOX, OWN, 1).into_iter().chain([unreadable(via, 1)])));
    }
    let mut state = side_by_side();
    apply(&mut state, [keep(), unreadable(BOX, 1)]);
    assert!(lacks(&state).contains("is flawed"), "{}", lacks(&state));
}

#[test]
fn a_flawed_file_that_can_be_read_whole_after_all_takes_the_place_of_its_good_rows() {
    let mut state = after(flawed(1, &[WINDOW]));
    let mut whole = spooled(OWN, 1, &[WINDOW]);
    (whole.parts[0].1.rows, whole.parts[0].1.objects) = (7, vec![object(9)]);
    assert_eq!((lacks_after(&mut state, deliver(whole)), rows(&state)), (String::new(), vec![7]));
}

#[test]
fn withdrawn_bytes_that_are_pushed_after_a_failover_are_in_doubt() {
    for source in ["@x", Source::INGEST] {
        let push = |node, id| {
            let parts = vec![(WINDOW, File { objects: vec![object(id)], ..file(node, 1) })];
            deliver(Delivery { route: Route::Pushed, ..delivery(source, parts) })
        };
        let mut state = after([push(0, 1), withdraw("1.csv"), push(1, 2)]);
        assert!(lacks(&state).contains("was withdrawn"), "{source}");
        state.apply(keep()).unwrap();
        assert!(by_hand(&state).is_whole());
    }
}

#[test]
fn with_a_key_a_withdrawal_puts_the_equal_files_of_other_sources_in_doubt() {
    let mut state = after([]);
    alter_to(&mut state, Traits { has_key: true, ..PLAIN });
    apply(&mut state, sent(BOX, Source::SPOOL, 1));
    let job = pin(&mut state, WINDOW);
    apply(&mut state, sent(OTHER, Source::SPOOL, 1));
    assert!(lacks_after(&mut state, withdraw("1.csv")).contains("was withdrawn from n000"));
    assert!(job.since(&state).has_withdrawn_input);
    assert_eq!(lacks_after(&mut state.clone(), keep()), "");
    assert_eq!(lacks_after(&mut state, withdraw_from(OTHER, "1.csv")), "");
}

#[test]
fn a_table_gains_no_key_while_a_window_has_rows_of_other_times() {
    let (window, mut spills) = (WINDOW, Spills::default());
    spills.add(NEXT);
    let mut state = after([Command::NoteSpills { table: TABLE.into(), window, spills }, add(file(0, 1))]);
    let Table { name, created_at: id, definition: from, .. } = state.table(TABLE).unwrap();
    let (traits, statement, by) = (Traits { has_key: true, ..PLAIN }, String::new(), Stamp::default());
    let alter = Command::AlterTable { name, id, from, to: "keyed".into(), traits, statement, by };
    assert!(state.apply(alter.clone()).unwrap_err().to_string().contains("rows of other windows"));

    apply(&mut state, [age(1_000_000, None, Spared::new()), age(9_000_000, Some(1), Spared::new())]);
    state.apply(alter).unwrap();
}

/// File `id` is file `content`, compressed.
fn packed(node: NodeId, id: u64, content: u64) -> Vec<Command> {
    let delivery = Delivery { unpacked: Some(sha256(content)), ..spooled_on(node, OWN, id, &[WINDOW]) };
    vec![deliver(delivery), receipt_via(node, OWN, WINDOW, &[id])]
}

#[test]
fn files_are_equal_by_their_content_after_decompression() {
    for node in [OTHER, BOX] {
        let pairs = [
            [sent(BOX, OWN, 1).to_vec(), packed(node, 2, 1)],
            [packed(BOX, 1, 2), sent(node, OWN, 2).to_vec()],
            [packed(BOX, 1, 3), packed(node, 2, 3)],
        ];
        for order in pairs.into_iter().flat_map(|pair| pair.concat().into_iter().permutations(4)) {
            assert_is_in_doubt(&after(order));
        }
    }
    assert_eq!(lacks(&after([packed(BOX, 1, 3), packed(OTHER, 2, 4)].concat())), "");
}

#[test]
fn a_compressed_file_whose_content_was_never_noted_is_still_equal_by_its_bytes() {
    assert_is_in_doubt(&after([sent(BOX, OWN, 1).to_vec(), packed(OTHER, 1, 2)].concat()));
}

#[test]
fn a_withdrawn_file_does_not_come_back_unasked_in_another_compression() {
    let [plain, gzip, zstd] = [sent(BOX, OWN, 1).to_vec(), packed(BOX, 2, 1), packed(BOX, 3, 1)];
    for (first, name, then) in [(&plain, "1.csv", &gzip), (&gzip, "2.csv", &plain), (&gzip, "2.csv", &zstd)] {
        let state = after(first.iter().cloned().chain([withdraw(name)]).chain(then.clone()));
        assert!(lacks(&state).contains("was withdrawn from"), "{}", lacks(&state));
    }
}

#[test]
fn without_receipts_a_push_that_is_listed_in_part_is_in_doubt_until_the_rest_comes() {
    let whole = Delivery { route: Route::PushedByTime, ..spooled(Source::INGEST, 1, &[nth(-1), WINDOW]) };
    let half = Delivery { parts: whole.parts[1..].to_vec(), is_complete: false, ..whole.clone() };
    for answer in [deliver(whole), withdraw("1.csv"), keep()] {
        let mut state = after([deliver(half.clone())]);
        assert!(!by_hand(&state).is_whole());
        apply(&mut state, [answer]);
        assert!(by_hand(&state).is_whole());
    }
}

#[test]
fn a_copy_that_later_options_put_into_other_windows_is_in_doubt() {
    for (has_key, window, is_whole) in [(false, NEXT, false), (true, NEXT, false), (true, WINDOW, true)] {
        let mut state = after([spool(1, &[window]), receipt(window, &[1])]);
        alter_to(&mut state, Traits { has_key, ..PLAIN });
        let copy = Delivery { unpacked: Some(sha256(1)), ..spooled(OWN, 2, &[WINDOW]) };
        apply(&mut state, [deliver(copy), receipt(WINDOW, &[2])]);
        assert_eq!(by_hand(&state).is_whole(), is_whole);
        assert_eq!(lacks_after(&mut state, keep()), "");
    }
}
