//! Queries.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;

#[test]
fn only_a_query_that_has_ended_is_forgotten_and_its_output_freed() {
    let [done, running, by_hand] = ["0".repeat(32), "1".repeat(32), "mine".into()].map(|it| format!(".sql/{it}"));
    let mut state = after([add(file(0, 1))]);
    let audited = state.audit(None, 10).len();
    for id in [&done, &running, &by_hand] {
        state.apply(Command::Submit(submission(id))).unwrap();
    }
    assert_eq!(state.audit(None, 10).len(), audited + 1);
    for (id, object_id) in [(&done, 7), (&by_hand, 8)] {
        let output = Output { parts: vec![OutputPart { object: object(object_id), bytes: 1 }] };
        let commit = Command::Commit {
            job: id.clone(),
            attempt: 1,
            output,
            stats: JobStats::default(),
            unix_ms: 0,
            yardstick: None,
        };
        state.apply(commit).unwrap();
    }
    assert_eq!(state.ended_queries(), [done.as_str()]);
    let ids = vec![done, running.clone(), by_hand.clone()];
    assert_eq!(state.apply(Command::ForgetQueries { ids: ids.clone() }), Ok(Applied::Changed));
    assert_eq!(state.apply(Command::ForgetQueries { ids }), Ok(Applied::Unchanged));
    let left = state.jobs(&JobFilter::default(), None, 10);
    assert_eq!(Vec::from_iter(left.into_iter().map(|job| job.id)), [by_hand, running]);
    assert_eq!(state.unlisted(&[1, 7, 8].map(ObjectId)), [ObjectId(7)]);
}

#[test]
fn no_number_or_size_of_waiting_queries_keeps_a_scheduled_job_out() {
    for (sql_bytes, most) in [(1, 10_000), (1 << 20, 32)] {
        let mut state = after([add(file(0, 1))]);
        let query =
            |id| Command::Submit(Submission { sql: "q".repeat(sql_bytes), ..submission(&format!(".sql/{id:032}")) });
        assert_eq!((0..=most).take_while(|&id| state.apply(query(id)).is_ok()).count(), most);
        let scheduled = Submission { schedule: Some("s".into()), provisional: true, ..submission("j") };
        assert!(job(&mut state, Command::Submit(scheduled)).is_running());
    }
}

#[test]
fn a_query_of_the_open_window_is_refused_even_if_the_table_has_no_receipts() {
    let query = |unix_ms| {
        let by = Stamp { who: "ops".into(), unix_ms };
        after([add(file(0, 1))]).apply(Command::Submit(Submission { by, ..submission(&format!(".sql/{:032}", 0)) }))
    };
    assert!(matches!(query(1_799_999), Err(Refusal::Incomplete(_))));
    assert!(query(1_800_000).is_ok());
}

#[test]
fn a_job_over_many_windows_has_a_late_file_once() {
    let part = |index: u32| (nth(index.into()), File { objects: vec![object(1).excerpt(index, 1, 9)], ..file(0, 1) });
    let mut state = after([intake(Intake::Deliver(delivery(Source::SPOOL, (0..96).map(part).collect())))]);
    let windows = (1..96).filter(|&index| index != 50).map(nth).collect();
    state.apply(Command::Submit(Submission { windows, provisional: true, ..submission("j") })).unwrap();
    let expected = [object(1).excerpt(1, 49, 49 * 9), object(1).excerpt(51, 45, 45 * 9)];
    assert!(state.unsealed().unwrap().pinned_input("j").unwrap().objects(TABLE).eq(&expected));
}

#[test]
fn a_table_owes_nothing_for_the_shorter_windows_of_another() {
    let at = |start_unix_s| Window { start_unix_s };
    let query = |windows: &[i64]| {
        let mut state = after([create("weather", false)].into_iter().chain(vouched(nth(1), 1)));
        let (tables, windows) =
            ([TABLE, "weather"].map(String::from).into(), windows.iter().copied().map(at).collect());
        state.apply(Command::Submit(Submission { tables, windows, ..submission(&format!(".sql/{:032}", 0)) }))
    };
    assert!(query(&[900, 1200, 1500]).is_ok());
    assert!(matches!(query(&[900, 1200, 1500, 1800]), Err(Refusal::Incomplete(_))));
    assert!(matches!(query(&[1200]), Err(Refusal::Incomplete(_))));
}

#[test]
fn a_query_names_the_boxes_that_were_given_up() {
    let (source, by) = (Source::new(NodeId(1), Source::INGEST), Stamp::default());
    let (whom, window) = (Whom::Source(source.clone()), Some(WINDOW));
    let announce = Intake::StartFeeding { source, by: by.clone() };
    let words = [announce, Intake::DeclareLost { whom, window, before: nth(9), by }].map(intake);
    let mut state = after(vouched(WINDOW, 1).into_iter().chain(words));
    let query = job(&mut state, Command::Submit(submission(&format!(".sql/{:032}", 0))));
    assert_eq!(query.pin.given_up, [NodeId(1)].into());
}

#[test]
fn a_query_with_a_doubt_is_taken_and_its_job_is_provisional() {
    let query = Submission { doubts: Some(vec!["a gap".into()]), ..submission(&format!(".sql/{:032}", 0)) };
    assert_eq!(job(&mut after([add(file(0, 1))]), Command::Submit(query)).pin.gaps.to_string(), "a gap");
}

#[test]
fn a_job_by_hand_does_not_vouch_for_a_gap_between_loads_beside_a_collector() {
    let (files, by) =
        ([0, 2].map(|it| delivery("@load", vec![(nth(it), file(0, it as u64))])).into(), Stamp::default());
    let loaded = after([intake(Intake::Load { files, by: by.clone() })]);
    let mut collected = loaded.clone();
    let excuse = Intake::DeclareLost { whom: Whom::Box(BOX), window: None, before: nth(3), by };
    apply(&mut collected, vouched(nth(3), 3).into_iter().chain([intake(excuse)]));
    let is_taken = |state: &State, range| {
        let job = Submission { windows: [].into(), range: Some(range), ..submission("bill") };
        state.clone().apply(Command::Submit(job)).is_ok()
    };
    assert!(is_taken(&loaded, nth(0)..nth(3)) && is_taken(&collected, nth(2)..nth(4)));
    assert!(!is_taken(&collected, nth(0)..nth(3)));
}
