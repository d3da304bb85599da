//! Roll-ups that reach to where the results below them begin, or have expired.

use xorcast_book::*;

use crate::commands::*;
use crate::roll_ups::{load, run, set, sum, withdraw};

/// `load` begins half way through the first window of `sum`.
fn with_sums() -> State {
    let mut state = after((1..4).flat_map(|it| vouched(nth(it), it as u64)).chain([load(nth(1)), sum()]));
    (1..4).for_each(|it| _ = run(&mut state, "load", nth(it)));
    assert_eq!([0, 2].map(|it| run(&mut state, "sum", nth(it)).is_provisional()), [true, false]);
    state
}

#[test]
fn a_lookback_excuses_the_window_in_which_a_schedule_began_and_nothing_else_of_it() {
    let mut state = with_sums();
    apply(&mut state, [set("top", &["results.sum"], nth(0), 1_800, 3_600)]);
    assert_eq!([0, 2].map(|it| run(&mut state, "top", nth(it)).is_provisional()), [true, false]);
    apply(&mut state, [withdraw(nth(1), 1)]);
    assert!(run(&mut state, "top", nth(2)).is_provisional());
}

#[test]
fn a_backfill_says_that_a_roll_up_of_expired_results_cannot_run() {
    let mut state = with_sums();
    let Command::Schedules(mut keeping) = load(nth(1)) else { unreachable!() };
    let ScheduleChange::Set { schedule, .. } = &mut keeping else { unreachable!() };
    schedule.keep_s = Some(3_600);
    let expiry = Command::ExpireResults { schedule: "load".into(), before: nth(2) };
    apply(&mut state, [Command::Schedules(keeping), expiry]);
    let plan = state.backfill_plan("sum", nth(0), nth(4)).unwrap();
    assert_eq!((plan.expired, plan.windows), ([nth(0)].into(), [nth(2)].into()));
}
