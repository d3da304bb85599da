//! Receipts that come through a folder which has taken another's place.

use xorcast_input::*;

use crate::commands::*;

const DOUBT: &str = "has a new spool";

/// Just before the next window begins.
pub fn folder(source: &str, id: u64) -> Command {
    let inner = Vec::from_iter(Some(source).filter(|&it| it != Source::SPOOL));
    let mut command = open(0, &inner, inner.is_empty());
    let Command::Intake { intake: Intake::OpenSpool { ids, .. }, .. } = &mut command else { unreachable!() };
    *ids = Some(FolderIds { by_source: [(source.into(), id)].into(), now_unix_ms: NEXT.start_unix_s * 1000 });
    command
}

fn after_loss(source: &str) -> State {
    after([folder(source, 1), folder(source, 2)])
}

#[test]
fn a_window_of_which_nothing_came_through_the_old_folder_needs_an_operators_word_before_or_after() {
    let all = intake(Intake::DeclareLost { whom: Whom::Box(BOX), window: None, before: NEXT, by: Stamp::default() });
    for word in [give_up(BOX), all, intake(Intake::GiveUp { before: NEXT, by: Stamp::default() })] {
        for source in [Source::SPOOL, "north"] {
            let (mut early, mut late) = (after_loss(source), after_loss(source));
            apply(&mut late, [sent(BOX, source, 1), sent(BOX, source, 1)].concat());
            assert!(lacks(&late).contains(DOUBT));
            assert_eq!(lacks_after(&mut late, word.clone()), "");
            apply(&mut early, [word.clone()]);
            for mut state in [early, late] {
                apply(&mut state, sent(BOX, source, 1));
                assert_eq!((lacks(&state), given_up(state)), (String::new(), 1));
            }
        }
    }
}

#[test]
fn that_word_excuses_no_file_which_the_receipt_leaves_out() {
    let mut state = after_loss(Source::SPOOL);
    apply(&mut state, [spool(1, &[WINDOW]), receipt(WINDOW, &[]), give_up(BOX), give_up(BOX)]);
    assert_eq!(lacks(&state), "n000 has delivered a file that no receipt names");
}

#[test]
fn other_windows_need_no_operator() {
    let ([old, new], [file, vouch]) = ([1, 2].map(|id| folder(Source::SPOOL, id)), sent(BOX, Source::SPOOL, 1));
    let stop = stop_feeding(BOX, None);
    for history in [
        [&old, &old, &old, &file, &vouch],
        [&old, &file, &vouch, &new, &vouch],
        [&old, &vouch, &new, &file, &vouch],
        [&old, &file, &new, &file, &vouch],
        [&old, &stop, &new, &file, &vouch],
    ] {
        let state = after(history.map(Command::clone));
        assert_eq!((lacks(&state), given_up(state)), (String::new(), 0));
    }
    assert!(after([old.clone(), new.clone(), receipt(NEXT, &[])]).wholeness(TABLE, NEXT, true).is_whole());

    let mut remade = after([old]);
    remake(&mut remade);
    apply(&mut remade, [new, file, vouch]);
    assert_eq!(lacks(&remade), "");
}

#[test]
fn neither_an_earlier_stop_nor_a_file_that_ends_in_the_next_window_hides_the_loss() {
    let resumed = vec![stop_feeding(BOX, None), start_feeding(BOX, Source::SPOOL), receipt(nth(0), &[])];
    for before in [resumed, vec![spool(2, &[WINDOW, NEXT])]] {
        let mut state = after([vec![folder(Source::SPOOL, 1)], before, vec![folder(Source::SPOOL, 2)]].concat());
        apply(&mut state, sent(BOX, Source::SPOOL, 1));
        assert!(lacks(&state).contains(DOUBT));
    }
}

/// The table's folder, and perhaps one inside it without a receipt.
fn undecided(table_id: u64, north: Option<(u64, bool)>) -> Command {
    let contents = Folder { has_files: north.is_some_and(|it| it.1), has_receipt: false };
    let mut command = open_with(0, &Vec::from_iter(north.map(|_| "north")), contents, false);
    let Command::Intake { intake: Intake::OpenSpool { ids, .. }, .. } = &mut command else { unreachable!() };
    let by_source = north.map(|it| ("north".into(), it.0)).into_iter().chain([(Source::SPOOL.into(), table_id)]);
    *ids = Some(FolderIds { by_source: by_source.collect(), now_unix_ms: NEXT.start_unix_s * 1000 });
    command
}

#[test]
fn a_folder_that_is_lost_with_its_files_before_its_first_receipt_needs_an_operators_word() {
    let is_in_doubt = |history: &[Command], id| {
        let history = history.iter().cloned().chain([folder("north", id)]).chain(sent(BOX, "north", 1));
        lacks(&after(history)).contains(DOUBT)
    };
    let [with_files, empty] = [true, false].map(|it| undecided(7, Some((1, it))));
    assert!(is_in_doubt(std::slice::from_ref(&with_files), 2));
    assert!(is_in_doubt(&[with_files.clone(), undecided(7, Some((2, false)))], 2));
    assert!(!is_in_doubt(std::slice::from_ref(&with_files), 1) && !is_in_doubt(&[empty], 2));

    let waits_for_it = |table_id| lacks(&after([with_files.clone(), undecided(table_id, None)])).contains("north");
    assert!(waits_for_it(8), "the whole spool was lost");
    assert!(!waits_for_it(7), "an archive was moved away");
}
