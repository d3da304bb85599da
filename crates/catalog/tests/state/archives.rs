//! Copies in an archive folder inside a spool.

use itertools::Itertools;
use xorcast_catalog::*;

use crate::commands::*;

#[test]
fn a_folder_beside_an_announced_collector_may_be_an_archive() {
    let announce = Intake::StartFeeding { source: Source::new(BOX, "north"), by: Stamp::default() };
    let deliver = |source, id, rows| {
        let mut delivery = spooled(source, id, &[WINDOW]);
        delivery.parts[0].1.rows = rows;
        intake(Intake::Deliver(delivery))
    };
    let mut state = after([intake(announce), deliver("north", 1, 5), deliver("archive", 2, 10)]);
    let stop = Intake::StopFeeding { node: BOX, source: Some("archive".into()), by: Stamp::default() };
    assert!(state.apply(intake(stop)).unwrap_err().to_string().contains("may be an archive"));
}

/// With other bytes than file 1, and its rows.
fn compressed(folder: &str) -> Command {
    let mut copy = spooled(folder, 2, &[WINDOW, NEXT]);
    for ((_, part), (_, original)) in copy.parts.iter_mut().zip(spooled(folder, 1, &[WINDOW, NEXT]).parts) {
        part.objects[0].digest = original.objects[0].digest;
    }
    intake(Intake::Deliver(copy))
}

fn original(folder: &str) -> Command {
    intake(Intake::Deliver(spooled(folder, 1, &[WINDOW, NEXT])))
}

#[test]
fn the_original_counts_and_its_archived_copy_does_not_in_any_order() {
    for folder in [Source::SPOOL, "north"] {
        let named = receipt_of(Source::new(BOX, folder), WINDOW, &[1]);
        for order in [original(folder), compressed("sent"), named].into_iter().permutations(3) {
            let mut state = after([]);
            for command in order.iter().chain(&order) {
                let verdict = state.apply(command.clone());
                assert!(verdict.is_ok() || *command == compressed("sent"), "{verdict:?}");
            }
            let stop = Intake::StopFeeding { node: BOX, source: Some("sent".into()), by: Stamp::default() };
            _ = state.apply(intake(stop));
            assert_eq!((lacks(&state), rows(&state)), (String::new(), vec![5, 5]), "{order:?}");
            assert_eq!(state.files(TABLE, WINDOW, None, 9)[0].content, file(0, 1).content);
        }
    }
}

#[test]
fn no_operator_vouches_for_the_same_rows_in_two_folders_of_which_neither_is_known() {
    let lost = Intake::DeclareLost { node: BOX, source: None, window: None, before: NEXT, by: Stamp::default() };
    let mut state = after([compressed("sent"), original("north"), intake(lost)]);
    assert!(lacks(&state).contains("the same rows as a file from another folder"), "{}", lacks(&state));
    assert_eq!((lacks_after(&mut state, withdraw("2.csv")), rows(&state)), (String::new(), vec![5, 5]));
}

#[test]
fn an_archived_file_with_further_rows_does_not_give_way() {
    let part = intake(Intake::Deliver(spooled(Source::SPOOL, 1, &[WINDOW])));
    let state = after([compressed("sent"), part, receipt(WINDOW, &[1])]);
    assert!(lacks(&state).contains("may be a copy") && rows(&state) == [10, 5], "{}", lacks(&state));
}

#[test]
fn known_issue_a_compressed_copy_counts_in_provisional_results_until_its_collectors_folder_is_known() {
    assert_eq!(rows(&after([original("north"), compressed("sent")])), [10, 10]);
}
