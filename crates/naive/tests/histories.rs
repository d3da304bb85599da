//! About half a minute of histories on four cores. The program plays more.

use rayon::prelude::*;
use xorcast_input::Rules;
use xorcast_naive::rows::{self, Rule};
use xorcast_naive::{Kind, loads, play_seed};

const SEEDS: u64 = 8_000;

#[test]
fn the_state_agrees_with_the_model_and_keeps_its_promise() {
    let played: Result<Vec<_>, _> = (0..SEEDS).into_par_iter().map(play_seed).collect();
    let counts = played.unwrap_or_else(|failure| panic!("{}", failure.shrunk()));
    // Histories in which nothing becomes final would check little.
    for outcome in ["jobs: final", "roll-ups: final", "final after an expiry", "final after a forced recovery"] {
        let times: u64 = counts.iter().filter_map(|counts| counts.get(outcome)).sum();
        assert!(times > SEEDS / 50, "{outcome}: {times}");
    }
    let ended_early = counts.iter().filter(|counts| counts.contains_key(xorcast_naive::ENDED_EARLY)).count();
    assert!(ended_early as f64 <= SEEDS as f64 * xorcast_naive::ENDED_EARLY_SHARE_MAX, "{ended_early} ended early");
}

fn failures<const N: usize>(seeds: [u64; N]) -> [Option<Kind>; N] {
    seeds.map(|seed| play_seed(seed).err().map(|it| it.kind))
}

#[test]
fn a_recovery_does_not_withdraw_a_file_that_was_only_written_off() {
    assert_eq!(failures([74_016_284]), [None]);
}

#[test]
fn a_left_out_file_is_not_subtracted_from_a_later_table() {
    assert_eq!(failures([74_050_106, 74_062_288]), [None; 2]);
}

/// The recovery lost both a new key and a later withdrawal, and the withdrawal was handed in first.
#[test]
fn a_recovery_leaves_no_copy_of_withdrawn_bytes_out_of_doubt() {
    assert_eq!(failures([74_012_145]), [None]);
}

#[test]
fn an_outdated_result_whose_window_was_refilled_short_is_named() {
    assert_eq!(failures([74_044_709, 74_054_357, 74_073_183, 74_079_362]), [None; 4]);
}

/// After an expiry and a write-off, or once a file that the job left out has been read again or doubted, and taken out.
#[test]
fn known_issue_a_result_can_be_called_outdated_though_it_has_all_rows() {
    assert_eq!(failures([74_028_711, 74_038_371, 74_062_943, 74_083_217, 74_090_466]), [Some(Kind::Current); 5]);
    assert_eq!(failures([74_094_286, 140_028_846, 140_030_950]), [Some(Kind::Current); 3]);
}

#[test]
fn known_issue_a_file_that_comes_back_after_a_recovery_can_await_a_receipt_that_it_has() {
    assert_eq!(failures([74_027_457]), [Some(Kind::Wholeness)]);
}

/// A box was stopped, denied a folder and fell silent.
#[test]
fn the_scheduler_asks_for_no_empty_window_that_the_log_refuses() {
    assert_eq!(failures([75_025_325]), [None]);
}

#[test]
fn acknowledged_rows_stay_and_count_once_and_withdrawn_ones_stay_out() {
    let played: Result<Vec<_>, _> =
        (0..SEEDS).into_par_iter().map(|seed| rows::play_seed(seed, Rules::default())).collect();
    let counts = played.unwrap_or_else(|breach| panic!("{}", breach.story));
    for outcome in [
        "acknowledged files that came again",
        "final rows of collectors",
        "final rows of loads",
        "final rows of streams",
    ] {
        let histories = counts.iter().filter(|counts| counts.contains_key(outcome)).count() as u64;
        assert!(histories > SEEDS / 50, "{outcome}: {histories}");
    }
}

#[test]
fn the_same_checks_find_the_faults_of_version_1() {
    for rule in [Rule::RowsStay, Rule::RowsCountOnce, Rule::WithdrawnRowsStayOut] {
        let breaks_it = |seed| rows::play_seed(seed, Rules::V1).is_err_and(|breach| breach.rule == rule);
        assert!((0..SEEDS).into_par_iter().any(breaks_it), "{rule:?}");
    }
}

#[test]
fn a_withdrawn_load_is_owed_until_a_later_word() {
    let played: Result<Vec<_>, _> = (0..SEEDS).into_par_iter().map(loads::play_seed).collect();
    let counts = played.unwrap_or_else(|story| panic!("{story}"));
    for outcome in ["windows in debt", "whole after a withdrawal"] {
        assert!(counts.iter().filter(|counts| counts[outcome] > 0).count() as u64 > SEEDS / 10, "{outcome}");
    }
}

#[test]
fn a_folder_that_goes_and_comes_back_is_neither_new_nor_an_archive() {
    assert_eq!(failures([78_010_172, 77_020_374]), [None; 2]);
}

#[test]
fn a_withdrawal_of_a_written_off_file_is_recalled_and_an_expired_twin_keeps_its_reading() {
    assert_eq!(failures([75_007_649, 92_005_179, 77_005_711]), [None; 3]);
}

/// In one, a push is replaced by its copy on a segment that the job left out. In the other, a recovery keeps only the twin
/// that the job left out.
#[test]
fn a_job_is_not_blamed_for_rows_that_its_window_still_has_in_a_file_that_it_left_out() {
    assert_eq!(failures([77_016_131, 78_016_821]), [None; 2]);
}

#[test]
fn a_twin_that_was_written_off_can_be_withdrawn_after_the_other() {
    assert_eq!(failures([110_009_772]), [None]);
}

/// The log has it only as a push, and the lost history withdrew it by the name of its spool's copy.
#[test]
fn a_recovery_withdraws_a_file_that_went_whole_under_any_name() {
    assert_eq!(failures([130_049_864]), [None]);
}

#[test]
fn a_recalled_withdrawal_does_not_bring_back_a_source_that_was_stopped() {
    assert_eq!(failures([130_009_583, 130_070_089]), [None; 2]);
}

#[test]
fn a_partial_receipt_ends_an_operators_word_that_a_window_is_refilled() {
    assert_eq!(failures([130_048_482, 130_032_195]), [None; 2]);
}

/// Its only file was written off in a lost history, and has since been read otherwise.
#[test]
fn a_result_of_no_rows_holds_no_withdrawn_file() {
    assert_eq!(failures([92_004_933]), [None]);
}

/// Which side is wrong has not been settled.
#[test]
fn known_issue_the_state_and_the_model_disagree_on_these_histories() {
    let seeds = [141_026_837, 141_015_429, 141_033_102, 141_039_926, 141_010_290, 141_020_833];
    let kinds = [Kind::Answer, Kind::Rows, Kind::Wholeness, Kind::Wholeness, Kind::Pin, Kind::Current];
    assert_eq!(failures(seeds), kinds.map(Some));
}
