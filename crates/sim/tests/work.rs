//! The rounds do no work twice, and take no air from the files. Every result is checked.

use xorcast_sim::{Figures, MainJob, run_main_job};

const GRID: &str = "--segments 6 --files 6 --file-gap 5 --deadline 15";

fn figures<const N: usize>(options: [&str; N]) -> [Figures; N] {
    let run = |options| {
        let (outcome, figures) = run_main_job(&MainJob::from_options(&format!("{GRID} {options}")), 0);
        assert_eq!(outcome.violation, None, "{options}");
        assert!(figures.final_result.is_some() || options == INGEST, "{options}: {figures}");
        figures
    };
    std::thread::scope(|scope| options.map(|it| scope.spawn(move || run(it))).map(|it| it.join().unwrap()))
}

const CALM: &str = "--boxes 8";
const INGEST: &str = "--boxes 8 --no-schedule --patience 5";

/// The shares of the input that are shuffled and reduced on top of what a calm window takes.
fn done_again(grid: &str, trouble: &str) -> [f64; 2] {
    let [calm, troubled] = figures([grid, &format!("{grid} {trouble}")]);
    let more = |bytes: fn(&Figures) -> u64| (bytes(&troubled) as f64 - bytes(&calm) as f64) / calm.input_bytes as f64;
    [more(|it| it.shuffled_bytes), more(|it| it.bytes_reduced_again)]
}

#[track_caller]
fn assert_costs_little(grid: &str, trouble: &str) {
    let [shuffled, reduced] = done_again(grid, trouble);
    assert!(shuffled + reduced < 0.25, "{trouble} shuffles {shuffled:.2} of the input again, and reduces {reduced:.2}");
}

/// Its layer is an eighteenth of the input, and has rows in two of the six minutes.
#[test]
fn a_withdrawn_file_costs_only_its_layer_and_its_minutes() {
    let [shuffled, reduced] = done_again(CALM, "--withdraw");
    assert!(shuffled < 0.05 && reduced < 0.4, "{shuffled:.2} is shuffled again, and {reduced:.2} reduced");
}

/// A smaller one would keep shards on other segments, and so would not be left out.
#[test]
fn a_segment_that_is_left_out_costs_only_its_keys() {
    assert_costs_little("--boxes 25 --meters 4000", "--leave-out 16%");
}

/// Its rows must be rebuilt from shards, and they are a sixth of the input.
#[test]
fn a_dark_segment_that_keeps_shards_elsewhere_costs_no_other_segment_its_shuffle() {
    let [shuffled, _] = done_again(CALM, "--leave-out 16%");
    assert!(shuffled < 0.45, "{shuffled:.2} is shuffled again");
}

#[test]
fn a_late_file_costs_only_its_minutes() {
    assert_costs_little(CALM, "--late-by 8");
}

#[test]
fn a_new_leader_shuffles_nothing_again() {
    assert_costs_little(CALM, "--strike-leader");
}

#[test]
fn faulty_boxes_cost_only_their_shares() {
    assert_costs_little(CALM, "--faults 2");
}

#[test]
fn work_ahead_of_the_pin_does_not_delay_the_last_files() {
    let [alone, with_rounds] = figures([INGEST, CALM]).map(|it| it.timeline.last_listing().unwrap());
    assert!(with_rounds < alone.mul_f64(1.15), "{with_rounds:?} against {alone:?}");
}

#[test]
fn small_layers_take_a_few_calls_for_each_pair_of_segments() {
    let [calls] = figures(["--boxes 16 --meters 1000"]).map(|it| it.traffic.calls_for_far_rows());
    assert!(calls <= 4 * 6 * 5, "{calls} calls");
}
