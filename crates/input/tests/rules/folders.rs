//! Sources with names of their own, and folders that are not sources yet.

use itertools::Itertools;
use xorcast_input::*;

use crate::commands::*;

const FILES: Folder = Folder { has_files: true, has_receipt: false };

fn beside_a_collector() -> State {
    after(sent(BOX, Source::SPOOL, 1).into_iter().chain([open_with(0, &["old"], FILES, true)]))
}

fn may_take(state: &mut State, folder: Folder) -> bool {
    state.apply(open_with(0, &["old"], folder, true)).unwrap() == Applied::Sources(["old".into()].into())
}

#[test]
fn a_named_sources_file_counts_once_through_any_boxes_in_any_order() {
    for order in [sent(BOX, "@north", 1), sent(OTHER, "@north", 1)].concat().into_iter().permutations(4) {
        let folders = [start_feeding(BOX, "@north"), open(0, &["@north"], false), open(1, &["@north"], false)];
        let state = crate::feeders::announced(folders.into_iter().chain(order));
        assert_eq!((lacks(&state), rows(&state)), (String::new(), vec![5]));
    }
}

#[test]
fn a_word_about_a_box_does_not_give_up_a_named_source_but_finds_its_files() {
    let mut state = after([receipt(WINDOW, &[]), deliver(spooled("@north", 1, &[WINDOW]))]);
    apply(&mut state, [give_up(BOX), stop_feeding(BOX, None), withdraw("1.csv")]);
    assert_eq!(lacks(&state), "@north has sent no receipt");
    assert_eq!(state.apply(deliver(spooled_on(OTHER, "@north", 1, &[WINDOW]))), Err(Refusal::Withdrawn));
}

#[test]
fn a_folder_is_a_source_once_it_has_a_receipt_or_is_announced() {
    let mut state = beside_a_collector();
    assert!(
        !may_take(&mut state, FILES) && lacks(&state).contains("n000/old has sent no receipt, so its files are left")
    );
    assert!(state.feeds(TABLE, NEXT, false)[1].is_undecided);
    assert!(may_take(&mut state.clone(), Folder { has_receipt: true, ..FILES }));
    state.apply(start_feeding(BOX, "old")).unwrap();
    assert!(may_take(&mut state, FILES));
}

#[test]
fn no_operator_gives_up_a_folders_files_unawares() {
    let mut state = beside_a_collector();
    assert_ne!(lacks_after(&mut state, give_up(BOX)), "");
    let mut state = after([open_with(0, &["north"], FILES, false)]);
    assert!(state.apply(give_up(BOX)).unwrap_err().to_string().contains("start-feeding --source north"));
}

#[test]
fn an_archive_holds_nothing_back_once_it_is_stopped_or_moved_out() {
    let mut state = beside_a_collector();
    assert_eq!(lacks_after(&mut state.clone(), open(0, &[], true)), "");
    state.apply(stop_feeding(BOX, Some("old"))).unwrap();
    assert!(!may_take(&mut state, FILES) && lacks(&state).is_empty());
}

#[test]
fn a_stopped_source_is_among_the_feeds_while_its_file_holds_a_window_back() {
    let mut state = after([sent(BOX, Source::SPOOL, 1), sent(OTHER, Source::SPOOL, 2)].concat());
    apply(&mut state, [spool(3, &[WINDOW]), stop_feeding(BOX, None)]);
    let feed = state.feeds(TABLE, NEXT, false).remove(0);
    assert_eq!((feed.via, feed.is_stopped, feed.shortfalls[0].1.unnamed_files), (Some(BOX), true, 1));
    state.apply(withdraw("3.csv")).unwrap();
    assert_eq!(state.feeds(TABLE, NEXT, false).len(), 1);
}

#[test]
fn a_folder_that_is_made_while_its_box_is_down_is_not_owed() {
    let mut state = after([open(0, &[], true), spool(1, &[WINDOW]), receipt(WINDOW, &[1])]);
    assert_eq!(lacks(&state), "");
    assert!(lacks_after(&mut state, open(0, &["new"], true)).contains("new"));
}

#[test]
fn a_source_that_may_fail_over_to_a_box_says_nothing_of_that_boxs_own() {
    let mut state = after([open(0, &["@x"], false), receipt_via(BOX, "@x", WINDOW, &[])]);
    assert_eq!(lacks(&state), "n000 has sent no receipt");
    state.apply(stop_feeding(BOX, Some(Source::SPOOL))).unwrap();
    assert_eq!(lacks_after(&mut state, open(0, &["@x"], false)), "");
    assert_eq!(state.may_feed_by_now(TABLE, 1), [].into());
    apply(&mut state, [open(0, &["@x"], true)]);
    assert!(state.is_feeding(TABLE, &Source::new(BOX, Source::SPOOL)));
}

#[test]
fn a_named_source_starts_a_roll_call_only_if_some_box_has_a_folder() {
    let unheard = |state: &State| state.unheard(TABLE, [OTHER].into_iter()).len();
    let pushed = Delivery { route: Route::PushedByTime, ..spooled("@x", 1, &[WINDOW]) };
    let mut state = after([deliver(pushed), start_feeding(BOX, "@x")]);
    assert_eq!(unheard(&state), 0);
    state.apply(open(0, &["@x"], false)).unwrap();
    assert_eq!(unheard(&state), 1);
}

#[test]
fn an_archive_is_forgotten_with_its_folder() {
    let found = open_with(0, &["old"], Folder { has_files: true, has_receipt: false }, true);
    let mut state = after([found.clone(), receipt(WINDOW, &[]), stop_feeding(BOX, Some("old"))]);
    assert_eq!(lacks_after(&mut state, found.clone()), "");
    apply(&mut state, [open(0, &[], true), found]);
    assert!(!by_hand(&state).is_whole());
}
