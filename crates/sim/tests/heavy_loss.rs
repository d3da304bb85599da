//! A third of the frames between segments are lost, and leaders are struck.

use std::time::Duration;

use rayon::prelude::*;
use xorcast_sim::{Promise, run_under_heavy_loss, run_with_short_terms};

#[test]
fn jobs_end_in_time_while_boxes_are_struck_at_random() {
    (0..4).into_par_iter().for_each(|seed| assert_eq!(run_under_heavy_loss(seed).violation, None, "seed {seed}"));
}

/// Each leader must store the output anew, and the loss makes that outlast its term.
#[test]
fn known_issue_heavy_loss_holds_up_a_job_whose_leaders_are_all_struck_soon() {
    let broken = |is_lossy| -> Vec<_> {
        let run = |seed| run_with_short_terms(seed, Duration::from_millis(100), is_lossy).violation;
        (0..12).into_par_iter().filter_map(run).map(|violation| violation.promise).collect()
    };
    assert_eq!(broken(false), []);
    let broken = broken(true);
    assert!(!broken.is_empty() && broken.iter().all(|promise| *promise == Promise::Progress), "{broken:?}");
}
