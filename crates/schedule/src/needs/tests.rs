use xorcast_catalog::{Command, Refusal};
use xorcast_model::JobError;

use crate::test_log::*;

#[test]
fn all_that_is_read_together_with_an_owed_window_outlasts_its_retention() {
    for has_input in [true, false] {
        let needed = |set_up: &dyn Fn(&mut Log)| {
            let mut log = Log::new(12, &[5]);
            (0..usize::from(has_input)).for_each(|_| log.push(LOAD, 5));
            set_up(&mut log);
            log.catch_up(NOW_UNIX_MS);
            // The windows that look back from after the last are owed too.
            log.needed().map(|windows| Vec::from_iter(windows.into_iter().filter(|&it| it <= 9)))
        };
        let with_owed = |it: &[i64]| Vec::from_iter(it.iter().copied().filter(|&it| has_input || it != 5));
        assert_eq!(needed(&|_| {}), [with_owed(&[5]), vec![]]);
        assert_eq!(needed(&|it| it.set("back", &[LOAD], 3, 900, 1_800)), [with_owed(&[3, 4, 5, 6, 7]), vec![]]);
        assert_eq!(needed(&|it| it.set("join", &[LOAD, OTHER], 1, 900, 0)), [with_owed(&[5]), vec![5]]);
        let joins_results = |it: &mut Log| {
            it.set("load", &[LOAD], 1, 900, 0);
            it.set("hourly", &["results.load", OTHER], 4, 3_600, 0);
        };
        assert_eq!(needed(&joins_results), [with_owed(&[5]), vec![4, 5, 6, 7]]);
    }
}

#[test]
fn an_owed_window_keeps_what_its_own_query_reads_when_its_schedule_is_set_without_that() {
    for (tables, lookback_s, needed) in
        [(&[LOAD][..], 900, [vec![1, 2], vec![]]), (&[LOAD, OTHER], 0, [vec![2], vec![2]])]
    {
        let mut log = Log::new(3, &[2]);
        log.push(LOAD, 2);
        log.set("s", tables, 2, 900, lookback_s);
        log.catch_up(3 * 900_000);
        log.set("s", &[LOAD], 2, 900, 0);
        log.catch_up_while_input_expires();
        assert_eq!(log.needed(), needed);
        log.vouch(LOAD, 2);
        log.catch_up_while_input_expires();
        assert!(log.is_final("s", 2));
        assert_eq!(log.needed(), [[0; 0]; 2]);
    }
}

#[test]
fn a_table_that_is_joined_to_results_stays_until_those_and_the_join_have_run_again() {
    let mut log = Log::new(7, &[4, 5, 6]);
    (4..=6).for_each(|index| log.push(LOAD, index));
    log.set("load", &[LOAD], 1, 900, 0);
    log.set("sum", &["results.load"], 4, 1_800, 0);
    log.set("join", &["results.sum", OTHER], 4, 3_600, 0);
    log.catch_up_while_input_expires();
    (4..=6).for_each(|index| log.vouch(LOAD, index));
    log.catch_up_while_input_expires();
    assert!(log.is_final("join", 4));
    assert!([LOAD, OTHER].iter().all(|table| log.0.windows(table, None, 1).is_empty()));
}

#[test]
fn a_window_whose_job_cannot_read_its_input_keeps_it_for_an_hour_of_tries() {
    let mut log = Log::new(1, &[]);
    log.set("s", &[LOAD], 1, 900, 0);
    let mut now_unix_ms = NOW_UNIX_MS;
    for _ in 0..12 {
        assert_eq!(log.needed()[0], [1]);
        let job = log.start(now_unix_ms).unwrap();
        assert_eq!(log.needed()[0], [1], "the job may end before the expiry is in the log");
        let error = JobError::Query(Refusal::InputExpired(job.clone()).to_string());
        log.apply(Command::Fail { job, attempt: 1, error, unix_ms: now_unix_ms + 300_000 });
        // An outage between two tries does not count.
        now_unix_ms += 7_200_000;
    }
    assert_eq!(log.needed()[0], [0; 0]);
}
