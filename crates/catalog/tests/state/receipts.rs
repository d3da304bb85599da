//! What makes a result final, and what makes a file count once.

use itertools::Itertools;
use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;

pub const NEXT: Window = Window { start_unix_s: 1_800 };
pub const BOX: NodeId = NodeId(0);

pub fn sha256(id: u64) -> Digest {
    Digest::of(&file(0, id).content.0)
}

pub fn open(node: u16, folders: &[&str], holds_files: bool) -> Command {
    let folders = folders.iter().map(|&name| name.into()).collect();
    intake(Intake::OpenSpool { node: NodeId(node), folders, holds_files, grid: vec![BOX..=NodeId(node)] })
}

pub fn spooled(source: &str, id: u64, windows: &[Window]) -> Delivery {
    let name = Label::new(&format!("{id}.csv"), sha256(id)).to_string();
    let part = |(index, &window)| {
        (window, File { name: name.clone(), objects: vec![object(id + 100 * index as u64)], ..file(0, id) })
    };
    delivery(source, windows.iter().enumerate().map(part).collect())
}

pub fn spool(id: u64, windows: &[Window]) -> Command {
    intake(Intake::Deliver(spooled(Source::SPOOL, id, windows)))
}

pub fn receipt_of(source: Source, window: Window, ids: &[u64]) -> Command {
    let files = ids.iter().map(|&id| (sha256(id), format!("{id}.csv"))).collect();
    intake(Intake::Receipt { source, window, window_s: 900, files })
}

pub fn receipt(window: Window, ids: &[u64]) -> Command {
    receipt_of(Source::new(BOX, Source::SPOOL), window, ids)
}

pub fn withdraw(file: &str) -> Command {
    intake(Intake::Withdraw { node: BOX, window: WINDOW, file: file.into(), by: Stamp::default() })
}

pub fn dismiss() -> Command {
    intake(Intake::Dismiss { window: WINDOW, by: Stamp::default() })
}

pub fn lacks(state: &State) -> String {
    state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).to_string().replace(&format!("for {WINDOW}, "), "")
}

pub fn lacks_after(state: &mut State, command: Command) -> String {
    state.apply(command).unwrap();
    lacks(state)
}

pub fn rows(state: &State) -> Vec<u64> {
    state.windows(TABLE, None, 10).iter().rev().map(|summary| summary.totals.rows).collect()
}

#[test]
fn files_and_receipts_may_come_in_any_order_and_twice_and_only_the_last_of_them_makes_a_window_whole() {
    let commands = [spool(1, &[WINDOW]), spool(2, &[WINDOW, NEXT]), receipt(WINDOW, &[1, 2]), open(0, &[], false)];
    for order in commands.iter().permutations(commands.len()) {
        let mut state = after([]);
        for (done, command) in (1..).zip(&order) {
            state.apply((*command).clone()).unwrap();
            let is_whole = commands[..3].iter().all(|it| order[..done].contains(&it));
            assert_eq!(lacks_after(&mut state, (*command).clone()).is_empty(), is_whole, "{order:?}");
        }
        assert_eq!(rows(&state), [10, 5]);
    }
}

#[test]
fn a_correction_waits_for_a_receipt_of_its_window_or_a_later_one() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), Command::Submit(submission("j"))]);
    assert_eq!(lacks_after(&mut state, spool(2, &[WINDOW, NEXT])), "n000 has delivered a file that no receipt names");
    assert_eq!(state.job("j").unwrap().since_pin.later_rows, 5);
    assert!(!lacks_after(&mut state, receipt(Window { start_unix_s: 0 }, &[2])).is_empty());
    assert_eq!(lacks_after(&mut state, receipt(NEXT, &[2, 3])), "");
    assert_eq!(lacks_after(&mut state, receipt(WINDOW, &[4])), "n000 has not delivered \"4.csv\"");
}

#[test]
fn every_box_and_folder_owes_a_receipt_until_it_is_denied_or_stopped() {
    let mut state = after([open(2, &["a", "b"], false), spool(1, &[WINDOW]), receipt(WINDOW, &[1])]);
    let owing = |state: &State| {
        state.feeds(TABLE, NEXT).iter().filter(|it| !it.shortfalls.is_empty()).map(|it| &it.source).join(" ")
    };
    assert_eq!(owing(&state), "n001 n002/a n002/b");
    state.apply(intake(Intake::RollCall { presumed: [].into(), without: [BOX, NodeId(1)].into() })).unwrap();
    state.apply(receipt_of(Source::new(NodeId(2), "a"), WINDOW, &[])).unwrap();
    state.apply(open(2, &["a"], true)).unwrap();
    assert_eq!(owing(&state), "n002/b n002");
    let stop = |source: &str| {
        intake(Intake::StopFeeding { node: NodeId(2), source: Some(source.into()), by: Stamp::default() })
    };
    assert_eq!(lacks_after(&mut state, stop(".")), "n002/b has sent no receipt");
    assert_eq!(lacks_after(&mut state, stop("b")), "");
    assert!(matches!(state.apply(stop("c")), Err(Refusal::NotFeeding { .. })));
}

#[test]
fn a_table_without_receipts_is_final_by_hand_and_never_by_a_schedule() {
    let mut state = after([add(file(0, 1))]);
    assert!(!job(&mut state, Command::Submit(submission("j"))).is_provisional());
    assert_eq!(lacks(&state), "n000/.ingest has sent no receipt");
    state.apply(add(file(1, 2))).unwrap();
    state.apply(receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[1])).unwrap();
    let refusal = state.apply(Command::Submit(submission("k"))).unwrap_err().to_string();
    assert!(refusal.ends_with("n001/.ingest has sent no receipt"), "{refusal}");
    for node in [BOX, NodeId(1)] {
        state.apply(intake(Intake::StopFeeding { node, source: None, by: Stamp::default() })).unwrap();
    }
    assert_eq!(lacks(&state), "table \"readings\" has no source");
}

#[test]
fn the_same_bytes_by_both_routes_count_once_where_the_spool_puts_them() {
    for windows in [&[WINDOW][..], &[WINDOW, NEXT]] {
        let pushed = add(File { objects: vec![object(9)], ..file(0, 1) });
        for order in [pushed, spool(1, windows), receipt(WINDOW, &[1])].into_iter().permutations(3) {
            let state = after(order.iter().chain(&order).cloned());
            assert_eq!((rows(&state), lacks(&state)), (vec![5; windows.len()], String::new()), "{order:?}");
        }
    }
}

#[test]
fn two_pushed_files_with_the_same_bytes_both_count() {
    let mut state = after([add(file(0, 1))]);
    let twin = add(File { name: "copy".into(), objects: vec![object(2)], ..file(0, 1) });
    let said = Delivered { is_new: true, earlier: Vec::new(), twin: Some("1.csv".into()) };
    assert_eq!((state.apply(twin), rows(&state)), (Ok(Applied::Delivered(said)), vec![10]));
    state.apply(withdraw("copy")).unwrap();
    assert_eq!(rows(&state), [5]);
}

#[test]
fn a_pushers_receipt_names_each_twin_and_each_window_of_the_same_bytes() {
    let twin = || add(File { name: "copy".into(), objects: vec![object(2)], ..file(0, 1) });
    let naming = |window, names: &[&str]| {
        let files = names.iter().map(|&name| (sha256(1), name.into())).collect();
        intake(Intake::Receipt { source: Source::new(BOX, Source::INGEST), window, window_s: 900, files })
    };
    let mut state = after([add(file(0, 1)), naming(WINDOW, &["1.csv", "copy"])]);
    assert_eq!(lacks(&state), "n000/.ingest has not delivered \"1.csv or copy\"");
    assert_eq!(lacks_after(&mut state.clone(), twin()), "");
    assert_eq!((lacks_after(&mut state, withdraw("copy")), rows(&state)), (String::new(), vec![5]));

    let mut state = after([add(file(0, 1)), twin(), naming(WINDOW, &["1.csv"])]);
    assert_eq!(lacks(&state), "n000/.ingest has delivered a file that no receipt names");
    assert_eq!(lacks_after(&mut state, naming(WINDOW, &["1.csv", "copy"])), "");

    let mut state = after([push(NEXT, File { objects: vec![object(2)], ..file(0, 1) }), naming(WINDOW, &["1.csv"])]);
    assert_eq!(lacks(&state), "n000/.ingest has not delivered \"1.csv\"");
    assert_eq!(lacks_after(&mut state, add(file(0, 1))), "");
}

#[test]
fn a_push_does_not_stand_in_for_a_file_that_a_spool_would_split() {
    let mut state = after([add(File { objects: vec![object(9)], ..file(0, 1) }), receipt(WINDOW, &[1])]);
    assert_eq!(lacks(&state), "n000 has not delivered \"1.csv\"");
    assert_eq!(lacks_after(&mut state, spool(1, &[WINDOW, NEXT])), "");
}

#[test]
fn a_pusher_stays_a_source_when_its_only_file_is_withdrawn() {
    assert_eq!(lacks(&after([add(file(0, 1)), withdraw("1.csv")])), "n000/.ingest has sent no receipt");
}

#[test]
fn a_file_that_spans_an_expired_window_and_a_kept_one_can_fill_the_first_again() {
    let mut state = after([spool(1, &[WINDOW, NEXT]), expire(0), expire(2_000_000), receipt(WINDOW, &[1]), dismiss()]);
    assert_eq!((lacks(&state), rows(&state)), ("n000 has not delivered \"1.csv\"".into(), vec![0, 5]));
    assert_eq!((lacks_after(&mut state, spool(1, &[WINDOW, NEXT])), rows(&state)), (String::new(), vec![5, 5]));
}

#[test]
fn a_withdrawn_file_leaves_later_jobs_only_and_does_not_come_back_through_the_spool() {
    let mut state = after([spool(1, &[WINDOW]), spool(2, &[WINDOW, NEXT]), receipt(WINDOW, &[1, 3])]);
    state.apply(Command::Submit(Submission { provisional: true, ..submission("before") })).unwrap();
    assert_eq!(lacks_after(&mut state, withdraw("2.csv")), "n000 has not delivered \"3.csv\"");
    assert_eq!(lacks_after(&mut state, withdraw(&sha256(3).to_string()[..8])), "");
    assert_eq!(lacks_after(&mut state, receipt(WINDOW, &[1, 2, 3])), "");
    assert_eq!(state.apply(spool(2, &[WINDOW, NEXT])), Err(Refusal::Withdrawn));
    state.apply(Command::Submit(submission("after"))).unwrap();
    assert_eq!((pinned(&state, "before", TABLE), pinned(&state, "after", TABLE)), (vec![1, 2], vec![1]));
    assert_eq!(state.apply(spool(3, &[WINDOW])), Err(Refusal::Withdrawn), "though it had not come");
    assert_eq!((rows(&state), lacks(&state)), (vec![5, 0], String::new()));
    assert!(state.apply(withdraw("9.csv")).unwrap_err().to_string().contains("has no file"));
}

#[test]
fn a_refused_file_holds_back_the_windows_whose_receipts_name_it() {
    let reject = |id| {
        let rejection = Rejection { name: format!("{id}.csv"), reason: "line 3".into(), windows: [NEXT].into() };
        intake(Intake::Reject { source: Source::new(BOX, Source::SPOOL), sha256: sha256(id), rejection })
    };
    let mut state = after([spool(1, &[WINDOW]), reject(2), reject(3), receipt(WINDOW, &[1, 2])]);
    assert_eq!(lacks(&state), "n000 refused \"2.csv\" (line 3); n000 has not delivered \"2.csv\"");
    assert_eq!(lacks_after(&mut state, dismiss()), "");
}

#[test]
fn an_operator_vouches_for_what_has_come_and_not_for_what_comes_later() {
    let lost =
        intake(Intake::DeclareLost { node: BOX, source: None, window: None, before: NEXT, by: Stamp::default() });
    let mut state = after([spool(1, &[WINDOW])]);
    assert_eq!(lacks_after(&mut state, lost), "");
    assert!(!state.gaps(&[TABLE.into()].into(), &[NEXT].into()).is_empty());
    assert_eq!(lacks_after(&mut state, spool(2, &[WINDOW])), "n000 has delivered a file that no receipt names");
}

#[test]
fn an_operator_cannot_excuse_a_file_that_a_receipt_leaves_out_whichever_comes_first() {
    let by = Stamp::default;
    let stop = intake(Intake::StopFeeding { node: BOX, source: None, by: by() });
    let declare = intake(Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by: by() });
    let other_source = receipt_of(Source::new(NodeId(1), Source::INGEST), WINDOW, &[]);
    for excuse in [stop, declare] {
        let start = [other_source.clone(), spool(1, &[WINDOW]), spool(2, &[WINDOW])];
        assert_eq!(lacks_after(&mut after(start.clone()), excuse.clone()), "");
        for order in [excuse, receipt(WINDOW, &[2])].into_iter().permutations(2) {
            let mut state = after(start.iter().chain(&order).cloned());
            assert_eq!(lacks(&state), "n000 has delivered a file that no receipt names", "{order:?}");
            assert_eq!(lacks_after(&mut state, withdraw("1.csv")), "");
        }
    }
}

#[test]
fn a_file_that_is_listed_in_parts_is_acknowledged_with_the_last() {
    let whole = Delivery { set_aside_rows: 3, ..spooled(Source::SPOOL, 1, &[WINDOW, NEXT]) };
    let half = Delivery { parts: whole.parts[..1].to_vec(), is_complete: false, ..whole.clone() };
    let mut state = after([receipt(WINDOW, &[1]), intake(Intake::Deliver(half))]);
    assert_eq!(lacks(&state), "n000 has not delivered \"1.csv\"");
    assert_eq!(lacks_after(&mut state, intake(Intake::Deliver(whole))), "");
    let both = Submission { windows: [WINDOW, NEXT].into(), provisional: true, ..submission("j") };
    assert_eq!((job(&mut state, Command::Submit(both)).pin.set_aside_rows, rows(&state)), (3, vec![5, 5]));
}

#[test]
fn a_lost_file_that_comes_again_takes_the_place_of_its_listing() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), Command::Submit(submission("j"))]);
    let mut again = spooled(Source::SPOOL, 1, &[WINDOW]);
    again.parts[0].1.objects = vec![object(2)];
    let asked = Delivered { earlier: vec![object(1)], ..Delivered::default() };
    assert_eq!(state.apply(intake(Intake::Deliver(again.clone()))), Ok(Applied::Delivered(asked)));
    again.replaces.insert(ObjectId(1));
    assert_eq!(state.apply(intake(Intake::Deliver(again))), Ok(Applied::Delivered(Delivered::default())));
    assert_eq!((pinned(&state, "j", TABLE), state.unlisted(&[1, 2].map(ObjectId))), (vec![2], vec![ObjectId(1)]));
}

#[test]
fn an_expired_window_says_so_and_takes_no_stale_listing() {
    let stale = Delivery { stored_after: 2, ..delivery(Source::INGEST, vec![(WINDOW, file(0, 1))]) };
    let mut state = after([intake(Intake::Deliver(stale.clone())), expire(i64::MAX - 20_000)]);
    assert_eq!(rows(&state), [5], "input is dated before it can expire");
    state.apply(expire(i64::MAX)).unwrap();
    assert_eq!(state.apply(Command::Submit(submission("j"))), Err(Refusal::WindowExpired(WINDOW)));
    assert_eq!(state.apply(intake(Intake::Deliver(stale))), Err(Refusal::Swept));
    state.apply(add(file(0, 2))).unwrap();
    assert!(state.apply(Command::Submit(submission("j"))).unwrap_err().to_string().contains("has expired"));
    state.apply(dismiss()).unwrap();
    assert!(!job(&mut state, Command::Submit(submission("j"))).is_provisional());
}

#[test]
fn a_file_without_rows_is_remembered_while_older_windows_expire() {
    let empty = Delivery { parts: Vec::new(), arrived_in: NEXT, ..spooled(Source::SPOOL, 2, &[NEXT]) };
    let mut state = after([spool(1, &[WINDOW]), intake(Intake::Deliver(empty)), expire(0), expire(2_000_000)]);
    state.apply(receipt(NEXT, &[2])).unwrap();
    assert!(state.gaps(&[TABLE.into()].into(), &[NEXT].into()).is_empty() && rows(&state) == [0]);
}

#[test]
fn a_day_of_files_without_rows_and_the_newest_older_ones_outlast_the_windows_in_which_they_came() {
    let empty = |id, start_unix_s| {
        let arrived_in = Window { start_unix_s };
        intake(Intake::Deliver(Delivery { parts: Vec::new(), arrived_in, ..spooled(Source::SPOOL, id, &[NEXT]) }))
    };
    for last in [258, 600] {
        let (oldest, early) = (empty(2, -90_000), (3..last).map(|id| empty(id, 0)));
        let late = empty(last, NEXT.start_unix_s);
        let mut state = after(early.chain([oldest, late, expire(0), expire(3_000_000), spool(1, &[WINDOW])]));
        assert_eq!(rows(&state), [5]);
        let named = receipt(WINDOW, &Vec::from_iter(1..=last));
        assert_eq!(lacks_after(&mut state, named), "n000 has not delivered \"2.csv\"");
    }
}

#[test]
fn a_withdrawn_file_stays_out_when_its_last_window_has_expired() {
    let mut state = after([spool(2, &[WINDOW, NEXT]), withdraw("2.csv"), expire(0), spool(1, &[WINDOW])]);
    state.apply(expire(3_000_000)).unwrap();
    assert_eq!(rows(&state), [5]);
    assert_eq!(state.apply(spool(2, &[WINDOW, NEXT])), Err(Refusal::Withdrawn));
}

#[test]
fn a_further_receipt_does_not_wait_for_a_late_file_whose_own_window_has_expired() {
    let earlier = Window { start_unix_s: 0 };
    let mut state = after([spool(1, &[earlier]), spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2]), expire(0)]);
    state.apply(expire(1_000_000)).unwrap();
    assert_eq!((lacks_after(&mut state, receipt(WINDOW, &[1, 2])), rows(&state)), (String::new(), vec![5]));
}

#[test]
fn a_pushed_window_is_not_whole_while_the_spool_lists_the_same_file_in_parts() {
    let named = receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[1]);
    let mut state = after([add(File { objects: vec![object(9)], ..file(0, 1) }), named, receipt(WINDOW, &[])]);
    assert_eq!(lacks(&state), "");
    let whole = spooled(Source::SPOOL, 1, &[WINDOW, NEXT]);
    let newer = Delivery { parts: whole.parts[1..].to_vec(), is_complete: false, ..whole.clone() };
    assert_eq!(lacks_after(&mut state, intake(Intake::Deliver(newer))), "n000 has not delivered \"1.csv\"");
    assert_eq!(lacks_after(&mut state, intake(Intake::Deliver(whole))), "");
}

pub fn alter(state: &mut State) {
    let change = TableChange::Alter { from: TABLE.into(), to: "wider".into(), statement: String::new() };
    let created_at = state.table(TABLE).unwrap().created_at;
    state.apply(Command::ChangeTable { name: TABLE.into(), created_at, change, by: Stamp::default() }).unwrap();
}

#[test]
fn a_file_that_is_read_again_is_neither_late_nor_withdrawn_and_makes_no_other_look_stale() {
    let files = [spool(1, &[WINDOW]), spool(2, &[WINDOW]), spool(3, &[WINDOW, NEXT])];
    let mut state = after(files.into_iter().chain([receipt(WINDOW, &[1, 2, 3]), Command::Submit(submission("j"))]));
    alter(&mut state);
    let stored_after = state.position();
    for id in [1, 2] {
        let again = intake(Intake::Reread(Delivery { stored_after, ..spooled(Source::SPOOL, id, &[WINDOW]) }));
        assert_eq!(state.apply(again), Ok(Applied::Changed));
    }
    assert_eq!(state.job("j").unwrap().since_pin, SincePin::default());
    let pushed = intake(Intake::Reread(delivery(Source::INGEST, vec![(WINDOW, File { rows: 10, ..file(0, 3) })])));
    assert!(state.apply(pushed).unwrap_err().to_string().contains("put it into the spool again"));
    state.apply(withdraw("1.csv")).unwrap();
    assert_eq!(state.job("j").unwrap().since_pin, SincePin { has_withdrawn_input: true, ..SincePin::default() });
}

#[test]
fn a_file_that_is_read_again_is_kept_as_long_as_a_new_one() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), expire(2_000_000)]);
    alter(&mut state);
    apply(
        &mut state,
        [intake(Intake::Reread(spooled(Source::SPOOL, 1, &[WINDOW]))), expire(2_009_000), expire(2_011_000)],
    );
    assert_eq!(rows(&state), [5]);
    state.apply(expire(2_020_000)).unwrap();
    assert!(rows(&state).is_empty());
}

#[test]
fn an_operators_word_is_safe_to_repeat() {
    let stop = intake(Intake::StopFeeding { node: BOX, source: Some("a".into()), by: Stamp::default() });
    let mut state = after([open(0, &["a"], true), spool(1, &[WINDOW]), receipt(WINDOW, &[1, 2])]);
    for command in [withdraw("1.csv"), withdraw("2.csv"), stop] {
        assert_eq!([(); 2].map(|()| state.apply(command.clone())), [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
    }
    assert!(state.apply(withdraw("3.csv")).is_err());
}

#[test]
fn a_repeated_withdrawal_does_not_take_out_the_mended_file_of_that_name() {
    let mut mended = spooled(Source::SPOOL, 2, &[WINDOW]);
    mended.parts[0].1.name = Label::new("1.csv", sha256(2)).to_string();
    let mut state = after([spool(1, &[WINDOW]), withdraw("1.csv"), intake(Intake::Deliver(mended))]);
    assert!(state.apply(withdraw("1.csv")).unwrap_err().to_string().contains("was withdrawn before"));
    assert_eq!(rows(&state), [5]);
    state.apply(withdraw(&sha256(2).to_string())).unwrap();
    assert_eq!(rows(&state), [0]);
}

#[test]
fn a_source_that_an_operator_has_announced_is_owed_though_its_box_once_had_no_folder() {
    let denial = intake(Intake::RollCall { presumed: [].into(), without: [NodeId(1)].into() });
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), denial.clone()]);
    let source = Source::new(NodeId(1), Source::SPOOL);
    state.apply(intake(Intake::StartFeeding { source, by: Stamp::default() })).unwrap();
    assert_eq!(lacks_after(&mut state, denial), "n001 has sent no receipt");
}

#[test]
fn a_spools_receipt_is_for_the_table_that_the_spool_knows() {
    let mut state = after([]);
    let (source, seen) = (Source::new(BOX, "north"), state.position());
    let receipt = intake(Intake::SpooledReceipt { source, window: WINDOW, window_s: 900, files: Vec::new(), seen });
    for command in [receipt.clone(), drop_table(&state, TABLE), create(TABLE, false)] {
        state.apply(command).unwrap();
    }
    assert_eq!(state.apply(receipt), Err(Refusal::Swept));
}

#[test]
fn a_job_keeps_its_input_when_a_lost_file_is_stored_again_in_other_bytes() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), Command::Submit(submission("j"))]);
    let mut again = Delivery { replaces: [ObjectId(1)].into(), ..spooled(Source::SPOOL, 1, &[WINDOW]) };
    again.parts[0].1.objects = vec![Object { bytes: 104, ..object(2) }];
    state.apply(intake(Intake::Deliver(again))).unwrap();
    assert_eq!(pinned(&state, "j", TABLE), [2]);
}

/// Each of these took minutes, in which no voter answered.
#[test]
fn an_entry_costs_no_more_for_all_that_came_before_it() {
    let (mut state, began) = (after([]), std::time::Instant::now());
    for window in 0..12 {
        state
            .apply(receipt(
                Window { start_unix_s: window * 900 },
                &Vec::from_iter((1..=10_000).map(|id| id + 10_000 * window as u64)),
            ))
            .unwrap();
    }
    let year = Vec::from_iter((0..35_040).map(|index| Window { start_unix_s: NEXT.start_unix_s - index * 900 }));
    for (id, windows) in (1_000_000..).zip(year.chunks(256)) {
        let part = |(chunk, &window)| (window, File { objects: vec![object(id).excerpt(chunk, 1, 9)], ..file(1, 0) });
        let parts = (0..).zip(windows.iter().rev()).map(part).collect();
        let is_complete = windows.last() == year.last();
        assert!(is_new(
            &mut state,
            intake(Intake::Deliver(Delivery { is_complete, ..delivery(Source::SPOOL, parts) }))
        ));
    }
    let withdraw = Intake::Withdraw { node: NodeId(1), window: WINDOW, file: "0.csv".into(), by: Stamp::default() };
    state.clone().apply(intake(withdraw)).unwrap();
    [expire(0), expire(1 << 40)].into_iter().for_each(|command| _ = state.apply(command).unwrap());
    assert_eq!(state.object_count(), 0);
    assert!(began.elapsed().as_secs() < 60, "{:?}", began.elapsed());
}

#[test]
fn a_lookup_version_stays_while_a_window_that_read_it_may_run_again() {
    let load = |id| Command::LoadLookup { table: "names".into(), files: vec![file(0, id)], by: Stamp::default() };
    let tables = [TABLE.into(), "names".into()].into();
    let scheduled = Submission { tables, schedule: Some("s".into()), provisional: true, ..submission("j") };
    let mut state = after([create("names", true), load(2), spool(1, &[WINDOW])]);
    let lookups = job(&mut state, Command::Submit(scheduled.clone())).pin.versions;
    for command in [commit(1, 10), load(3), expire(0), expire(20_000)] {
        state.apply(command).unwrap();
    }
    state.apply(Command::Submit(Submission { id: "again".into(), lookups, ..scheduled })).unwrap();
    assert_eq!(pinned(&state, "again", "names"), [2]);
}

#[test]
fn a_file_that_an_earlier_release_listed_counts_once_and_can_be_named_when_it_comes_again() {
    let old = spooled(Source::SPOOL, 1, &[WINDOW]).parts.remove(0).1;
    let old = File { name: Label::new("1.csv", old.content).to_string(), objects: vec![object(7)], ..old };
    let mut state = after([
        Command::StartFeeding { table: TABLE.into(), node: BOX, from: Window::EARLIEST },
        Command::AddFile { table: TABLE.into(), window: WINDOW, file: old, unix_ms: 0 },
    ]);
    assert!(lacks_after(&mut state, receipt(WINDOW, &[1])).contains("a file that no receipt names"));
    assert_eq!((lacks_after(&mut state, spool(1, &[WINDOW, NEXT])), rows(&state)), (String::new(), vec![5, 5]));
}

#[test]
fn a_file_that_the_last_release_listed_can_be_pushed_again_after_its_receipt() {
    let mut state = after([Command::AddFile { table: TABLE.into(), window: WINDOW, file: file(0, 1), unix_ms: 0 }]);
    let files = vec![(Digest::of(&file(0, 1).content.0), "1.csv".into())];
    let receipt = Intake::Receipt { source: Source::new(BOX, Source::INGEST), window: WINDOW, window_s: 900, files };
    assert!(lacks_after(&mut state, intake(receipt)).contains("has not delivered"));
    assert_eq!((lacks_after(&mut state, add(file(0, 1))), rows(&state)), (String::new(), vec![5]));
}

#[test]
fn a_withdrawn_file_that_is_pushed_does_not_stand_in_for_the_spools_copy() {
    let (pushed, named) = (add(file(0, 2)), receipt(WINDOW, &[2]));
    for last in [[pushed.clone(), named.clone()], [named, pushed]] {
        let mut state = after([spool(2, &[WINDOW, NEXT]), withdraw("2.csv")].into_iter().chain(last));
        assert!(lacks(&state).starts_with("n000 has not delivered"), "{}", lacks(&state));
        assert_eq!(lacks_after(&mut state, spool(2, &[WINDOW, NEXT])), "");
    }
}

#[test]
fn a_word_about_one_source_does_not_give_up_a_box_whose_sources_are_unknown() {
    let mut state = after([open(1, &[], true), receipt_of(Source::new(NodeId(1), Source::SPOOL), WINDOW, &[])]);
    let (node, by, own) = (BOX, Stamp::default(), Some(Source::SPOOL.to_owned()));
    let lost =
        |source| intake(Intake::DeclareLost { node, source, window: Some(WINDOW), before: NEXT, by: by.clone() });
    for command in [lost(own.clone()), intake(Intake::StopFeeding { node, source: own, by: by.clone() })] {
        assert!(state.apply(command).unwrap_err().to_string().contains("has not yet said which sources it has"));
    }
    assert_eq!(lacks(&state), "n000 has sent no receipt");
    assert_eq!(lacks_after(&mut state, lost(None)), "");
}

#[test]
fn a_file_that_is_withdrawn_by_one_window_and_pushed_into_another_does_not_make_that_one_final() {
    let withdraw = intake(Intake::Withdraw { node: BOX, window: NEXT, file: "2.csv".into(), by: Stamp::default() });
    let mut state = after([spool(2, &[WINDOW, NEXT]), receipt(WINDOW, &[2]), withdraw]);
    assert_eq!(lacks(&state), "");
    assert_eq!(lacks_after(&mut state, add(file(0, 2))), "n000 has not delivered \"2.csv\"");
    assert_eq!(lacks_after(&mut state, spool(2, &[WINDOW, NEXT])), "");
}

#[test]
fn a_pusher_that_an_operator_has_announced_is_owed_until_it_is_stopped() {
    let (source, by) = (Source::new(NodeId(1), Source::INGEST), Stamp::default());
    let mut state = after([intake(Intake::StartFeeding { source, by: by.clone() }), add(file(0, 1))]);
    assert!(matches!(state.apply(Command::Submit(submission("j"))), Err(Refusal::Incomplete(_))));
    let own = receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[1]);
    assert_eq!(lacks_after(&mut state, own), "n001/.ingest has sent no receipt");
    assert_eq!(lacks_after(&mut state, intake(Intake::StopFeeding { node: NodeId(1), source: None, by })), "");
}

#[test]
fn a_table_that_is_made_again_has_the_sources_that_owed_receipts() {
    let pusher = receipt_of(Source::new(NodeId(1), Source::INGEST), WINDOW, &[]);
    let mut state = after([open(0, &["north"], true), pusher, add(file(2, 1))]);
    let drop = drop_table(&state, TABLE);
    apply(&mut state, [drop, create(TABLE, false), open(0, &["north"], false)]);
    state.apply(receipt_of(Source::new(BOX, "north"), WINDOW, &[])).unwrap();
    assert_eq!(
        lacks(&state),
        "n000 has sent no receipt; n001/.ingest has sent no receipt; n002/.ingest has sent no receipt"
    );
}

#[test]
fn a_pusher_of_a_dropped_table_owes_receipts_only_once_the_next_one_has_any() {
    let mut state = after([add(file(1, 1))]);
    let drop = drop_table(&state, TABLE);
    apply(&mut state, [drop, create(TABLE, false), add(file(0, 2)), Command::Submit(submission("j"))]);
    let own = receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[2]);
    assert_eq!(lacks_after(&mut state, own), "n001/.ingest has sent no receipt");
}

#[test]
fn a_file_of_0_3_0_whose_rows_now_fall_into_other_windows_counts_once_when_it_comes_again() {
    let old = spooled(Source::SPOOL, 1, &[WINDOW]).parts.remove(0).1;
    let old = File { name: Label::new("1.csv", old.content).to_string(), objects: vec![object(7)], ..old };
    let listed = Command::AddFile { table: TABLE.into(), window: WINDOW, file: old, unix_ms: 0 };
    assert_eq!(rows(&after([listed, spool(1, &[NEXT])])), [0, 5]);
}

#[test]
fn a_file_that_was_declared_lost_counts_if_it_turns_up() {
    let lost =
        Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by: Stamp::default() };
    let state = after([receipt(WINDOW, &[1]), intake(lost), spool(1, &[WINDOW])]);
    assert_eq!((rows(&state), lacks(&state)), (vec![5], String::new()));
}

#[test]
fn known_issue_a_folder_that_is_made_while_its_box_is_down_is_not_owed() {
    let mut state = after([open(0, &[], true), spool(1, &[WINDOW]), receipt(WINDOW, &[1])]);
    assert_eq!(lacks(&state), "");
    assert!(lacks_after(&mut state, open(0, &["new"], true)).contains("new"));
}

/// The boxes of which a job over the first window is known to lack rows.
pub fn given_up(mut state: State) -> usize {
    state.apply(Command::Submit(submission("j"))).unwrap();
    state.baselines("j").given_up.len()
}

#[test]
fn a_file_that_is_withdrawn_before_it_comes_is_given_up_in_all_its_windows() {
    let withdraw = Intake::Withdraw { node: BOX, window: NEXT, file: "2.csv".into(), by: Stamp::default() };
    assert_eq!(
        given_up(after([spool(1, &[WINDOW]), receipt(WINDOW, &[1, 2]), receipt(NEXT, &[2]), intake(withdraw)])),
        1
    );
}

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

#[test]
fn a_forced_recovery_leaves_a_file_of_two_windows_unnamed_in_the_first_too() {
    let mut state = after([spool(1, &[WINDOW, NEXT]), receipt(WINDOW, &[1]), receipt(NEXT, &[1])]);
    let mut lost = state.clone();
    let scheduled = Submission { schedule: Some("s".into()), provisional: true, ..submission("j") };
    apply(&mut lost, [spool(2, &[WINDOW]), Command::Submit(scheduled), commit(1, 10)]);
    let restore = RecoveryChange::Restore { committed: vec![lost.job("j").unwrap()], started: Vec::new() };
    let dismiss = intake(Intake::Dismiss { window: WINDOW, by: Stamp::default() });
    apply(&mut state, [Command::Recovery(restore), dismiss]);
    let (mut box_is_gone, by) = (state.clone(), Stamp::default());
    state.apply(spool(2, &[WINDOW])).unwrap();
    assert_ne!(lacks_after(&mut state, receipt(WINDOW, &[2])), "");
    let stand_in = Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by };
    assert_eq!(lacks_after(&mut box_is_gone, intake(stand_in)), "");
}
