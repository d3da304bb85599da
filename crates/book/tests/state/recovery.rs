//! What a forced recovery takes back.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;
use crate::results::{receipt, run, scheduled, set, withdraw};
use crate::roll_ups;

fn confirm_all() -> Command {
    Command::Restore(RestoreStep::Confirm(Confirmation::All, Stamp::default()))
}

#[test]
fn the_last_revision_is_the_result_in_whatever_order_a_forced_recovery_takes_them_back() {
    let (ids, mut lost) = (["s@w", "s@w.2", "s@w.10"], after([]));
    for (number, id) in (1..).zip(ids) {
        apply(&mut lost, [add(file(0, number)), receipt(number)]);
        assert_eq!(run(&mut lost, scheduled(id))[1], id);
    }
    let restore = |committed, started| Command::Recovery(RecoveryChange::Restore { committed, started });
    for order in itertools::Itertools::permutations(ids.into_iter(), ids.len()) {
        // A witness that holds no output may come first, and know only some of the IDs.
        for retired in [&[][..], &ids[2..], &ids] {
            let mut state = after([restore(Vec::new(), retired.iter().map(ToString::to_string).collect())]);
            apply(&mut state, order.iter().map(|id| restore(vec![lost.job(id).unwrap()], Vec::new())));
            assert_eq!(state.results("s", None, true, 1)[0].id, ids[2], "{order:?} after {retired:?}");
            assert!(ids.iter().all(|id| state.job(id).unwrap().output().is_some()));
        }
    }
}

#[test]
fn a_window_is_not_final_again_on_less_input_than_a_recovered_result_read() {
    let mut state = after([add(file(0, 1)), receipt(1)]);
    let mut lost = state.clone();
    run(&mut lost, scheduled("s@w"));
    apply(&mut lost, [add(file(0, 2)), receipt(2)]);
    run(&mut lost, scheduled("s@w.2"));
    let restore =
        |id| Command::Recovery(RecoveryChange::Restore { committed: vec![lost.job(id).unwrap()], started: Vec::new() });
    let is_whole = |state: &State| state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).is_empty();
    apply(&mut state, [restore("s@w")]);
    assert!(is_whole(&state), "it read just what the log has");
    apply(&mut state, [restore("s@w.2")]);
    assert_eq!(run(&mut state, scheduled("s@w.3")), ["s@w.2", "s@w.2"]);
    let dismiss = intake(Intake::Dismiss { keep_rows: false, window: WINDOW, by: Stamp::default() });
    apply(&mut state, [add(file(0, 2)), receipt(1), receipt(2), dismiss]);
    assert_eq!(run(&mut state, scheduled("s@w.4")), ["s@w.4", "s@w.4"]);
}

#[test]
fn a_file_whose_withdrawal_went_in_a_forced_recovery_is_in_no_final_result() {
    let mended = [file(0, 2), File { objects: vec![Object { bytes: 7, ..object(2) }], ..file(0, 2) }];
    for mended in mended {
        let mut state = after([add(file(0, 1)), receipt(1)]);
        run(&mut state, scheduled("s@w"));
        let mut lost = state.clone();
        apply(&mut lost, [withdraw(1), add(mended.clone()), receipt(2)]);
        run(&mut lost, scheduled("s@w.2"));
        let restore = RecoveryChange::Restore { committed: vec![lost.job("s@w.2").unwrap()], started: Vec::new() };
        let dismiss = intake(Intake::Dismiss { keep_rows: false, window: WINDOW, by: Stamp::default() });
        apply(&mut state, [Command::Recovery(restore), add(mended), receipt(2), dismiss]);
        let is_whole = |state: &State| state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).is_empty();
        assert!(!is_whole(&state));
        apply(&mut state, [withdraw(1)]);
        assert!(is_whole(&state));
    }
}

#[test]
fn a_final_result_is_withheld_while_a_later_one_may_have_been_lost() {
    let mut state = after([add(file(0, 1)), receipt(1), set("s", None)]);
    let id = format!("s@{WINDOW}");
    assert_eq!(run(&mut state, scheduled(&id))[1], id);
    let started = vec![format!("{id}.2")];
    apply(&mut state, [Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started })]);
    assert_eq!([true, false].map(|only_final| state.results("s", None, only_final, 1).len()), [0, 1]);
    apply(&mut state, [intake(Intake::Dismiss { keep_rows: false, window: WINDOW, by: Stamp::default() })]);
    assert_eq!(state.results("s", None, true, 1)[0].id, id);
}

#[test]
fn a_file_that_was_stored_by_a_history_that_was_given_up_is_not_listed() {
    let mut state = after([]);
    let of_lost_history = state.position() + 100;
    state.begin_epoch(1);
    let deliver = |stored_after| {
        intake(Intake::Deliver(Delivery { stored_after, ..delivery(Source::SPOOL, vec![(WINDOW, file(0, 1))]) }))
    };
    assert_eq!(state.apply(deliver(of_lost_history)), Err(Refusal::Swept));
    assert!(state.apply(deliver(state.position())).is_ok());
}

/// What a box would hand in of a command that was applied to `lost`.
fn recalled(lost: &mut State, command: Command) -> Command {
    lost.apply(command.clone()).unwrap();
    let (key, caution) =
        (Digest::of(&lost.position().to_le_bytes()), lost.unsealed().unwrap().caution_after(&command).unwrap());
    Command::Recovery(RecoveryChange::Recall { key, caution })
}

#[test]
fn a_withdrawal_that_is_recalled_takes_out_its_file_and_no_twin_and_only_once() {
    let twin = File { name: "twin.csv".into(), objects: vec![object(9)], ..file(0, 1) };
    for (others, left) in [(vec![], vec![]), (vec![add(twin)], vec!["twin.csv"])] {
        let mut state = after([add(file(0, 1))].into_iter().chain(others));
        let names = |state: &State| {
            Vec::from_iter(
                state.input().unsealed().unwrap().files(TABLE, WINDOW, None, 9).into_iter().map(|it| it.name),
            )
        };
        let recall = recalled(&mut state.clone(), withdraw(1));
        apply(&mut state, [recall.clone()]);
        assert_eq!(names(&state), left);
        assert!(state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).expired.contains(&WINDOW));
        apply(&mut state, [add(file(0, 1)), recall]);
        assert_eq!(names(&state).len(), left.len() + 1, "an operator has undone it since");
    }
}

#[test]
fn a_spooled_file_that_came_and_was_withdrawn_in_lost_entries_is_not_taken_again() {
    let spooled = intake(Intake::Deliver(delivery(Source::SPOOL, vec![(WINDOW, file(0, 1)), (nth(2), file(0, 1))])));
    for is_in_log in [true, false] {
        let mut lost = after([spooled.clone()]);
        let mut state = after(is_in_log.then(|| spooled.clone()));
        apply(&mut state, [recalled(&mut lost, withdraw(1))]);
        let again = Delivery { stored_after: Position::MAX, ..delivery(Source::SPOOL, vec![(nth(2), file(0, 1))]) };
        assert_eq!(state.apply(intake(Intake::Deliver(again))), Err(xorcast_input::Refusal::Withdrawn.into()));
        assert!(
            [WINDOW, nth(2)].iter().all(|&window| state
                .input()
                .unsealed()
                .unwrap()
                .files(TABLE, window, None, 1)
                .is_empty())
        );
    }
}

#[test]
fn a_restored_result_that_holds_a_withdrawn_file_is_not_final_even_in_an_empty_log() {
    let mut lost = after([add(file(0, 1)), receipt(1)]);
    assert_eq!(run(&mut lost, scheduled("s@w")), ["s@w", "s@w"]);
    let restore = RecoveryChange::Restore { committed: vec![lost.job("s@w").unwrap()], started: Vec::new() };
    let (restore, recall) = (Command::Recovery(restore), recalled(&mut lost, withdraw(1)));
    for order in [[restore.clone(), recall.clone()], [recall, restore]] {
        let mut state = State::default();
        apply(&mut state, order);
        assert_eq!([true, false].map(|only_final| state.results("s", None, only_final, 1).len()), [0, 1]);
    }
}

#[test]
fn an_announced_source_is_owed_in_a_table_that_is_made_again_after_a_recovery() {
    let source = Source::new(NodeId(3), Source::INGEST);
    let announce = intake(Intake::StartFeeding { source: source.clone(), by: Stamp::default() });
    let mut state = State::default();
    apply(&mut state, [recalled(&mut after([]), announce), create(TABLE, false)]);
    assert_eq!(state.feeds(TABLE, WINDOW)[0].source, source);
}

#[test]
fn after_lost_entries_each_box_is_counted_on_until_it_has_denied_a_folder_again() {
    let (grid, key) = ([0, 1].map(NodeId), Digest::of(b""));
    let call = Command::Recovery(RecoveryChange::CallTheRoll { key, grid: grid.into() });
    let deny = intake(Intake::RollCall { presumed: [].into(), without: grid.into() });
    let lacking = |state: &State| state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).missing_boxes;
    let mut state = after([add(file(0, 1)), receipt(1), deny.clone(), call.clone()]);
    assert_eq!(lacking(&state), grid.into());
    assert_eq!(state.input().unheard(TABLE, grid.into_iter()), grid.map(|node| (node, true)));
    apply(&mut state, [deny, call]);
    assert_eq!(lacking(&state), [].into());
}

fn restore(state: &mut State, committed: impl IntoIterator<Item = Job>) {
    state.begin_epoch(1);
    let committed = committed.into_iter().collect();
    state.apply(Command::Recovery(RecoveryChange::Restore { committed, started: Vec::new() })).unwrap();
}

#[test]
fn a_restored_result_is_void_once_its_file_has_come_again_and_been_withdrawn() {
    let mut state = after([set("s", None)]);
    let mut lost = state.clone();
    apply(&mut lost, [vouched(WINDOW, 1), vouched(WINDOW, 2)].concat());
    run(&mut lost, scheduled("s@w"));
    run(&mut lost, submission("bill"));
    let files = [vouched(WINDOW, 1), vouched(WINDOW, 2)].concat();
    state.begin_epoch(1);
    for early in [0, 2, 4] {
        let mut state = state.clone();
        apply(&mut state, files[..early].to_vec());
        restore(&mut state, lost.jobs(&JobFilter::default(), None, 9));
        apply(&mut state, files[early..].to_vec());
        apply(&mut state, [confirm_all()]);
        let since = |state: &State| ["s@w", "bill"].map(|id| state.job(id).unwrap().since_pin);
        assert_eq!(since(&state), [SincePin::default(); 2], "they have these rows");
        apply(&mut state, [withdraw(2)]);
        assert!(since(&state).iter().all(|it| it.has_withdrawn_input) && state.results("s", None, true, 1).is_empty());
    }
}

#[test]
fn a_lost_successor_withholds_a_result_though_its_schedule_was_lost_too() {
    let early = after(vouched(WINDOW, 1));
    let (mut lost, [first, second]) = (early.clone(), [1, 2].map(|it| scheduled_id("s", WINDOW, it)));
    run(&mut lost, scheduled(&first));
    let restore = |committed, started| Command::Recovery(RecoveryChange::Restore { committed, started });
    let (result, id) = (restore(vec![lost.job(&first).unwrap()], vec![]), restore(vec![], vec![second]));
    for order in [[result.clone(), id.clone()], [id, result]] {
        let mut state = early.clone();
        apply(&mut state, order);
        assert_eq!([true, false].map(|only_final| state.results("s", None, only_final, 1).len()), [0, 1]);
    }
}

#[test]
fn roll_ups_stand_as_they_did_in_whatever_order_they_come_back() {
    let early = after(
        [vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([roll_ups::load(nth(0)), roll_ups::sum()]),
    );
    let mut lost = roll_ups::rolled_up(early.clone());
    apply(&mut lost, vouched(nth(1), 3));
    roll_ups::run(&mut lost, "load", nth(1));
    let jobs = lost.jobs(&JobFilter::default(), None, 9);
    for order in itertools::Itertools::permutations(jobs.iter().cloned(), jobs.len()) {
        let mut state = early.clone();
        restore(&mut state, order);
        apply(&mut state, vouched(nth(1), 3));
        apply(&mut state, [confirm_all()]);
        assert!(jobs.iter().all(|job| state.job(&job.id).unwrap().since_pin == job.since_pin));
        assert!(state.results("sum", None, false, 1)[0].since_pin.has_revised_input);
    }
}

#[test]
fn a_result_that_may_have_lost_its_successor_is_void_to_every_reader_until_its_window_is_called_whole() {
    let files = [vouched(nth(0), 1), vouched(nth(1), 2)].concat();
    let mut state = roll_ups::rolled_up(after(files.into_iter().chain([roll_ups::load(nth(0)), roll_ups::sum()])));
    let started = vec![scheduled_id("load", nth(1), 99)];
    apply(&mut state, [Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started })]);
    let are_void = |state: &State| ["load", "sum"].map(|it| state.results(it, None, false, 1)[0].since_pin.is_void);
    assert_eq!(are_void(&state), [true; 2]);
    assert_eq!(Vec::from_iter(state.troubles().into_iter().map(|it| it.kind)), [TroubleKind::Expired(nth(1))]);
    apply(&mut state, [intake(Intake::Dismiss { keep_rows: false, window: nth(1), by: Stamp::default() })]);
    assert_eq!(are_void(&state), [false; 2]);
}

#[test]
fn the_feed_hears_of_a_lost_successor_though_the_table_was_lost_too() {
    let (mut lost, mut state) = (after(vouched(WINDOW, 1)), State::default());
    let [first, second] = [1, 2].map(|it| scheduled_id("s", WINDOW, it));
    run(&mut lost, scheduled(&first));
    restore(&mut state, lost.job(&first));
    apply(&mut state, [Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started: vec![second] })]);
    let feed = state.changes("s", Cursor::default(), 9).unwrap().unwrap();
    assert_eq!(feed.changes.last().unwrap().standing, Some(Standing::Void));
}

#[test]
fn a_restored_result_that_matches_an_expired_window_is_void_once_its_file_is_withdrawn() {
    let filled = || vouched(WINDOW, 1).into_iter();
    let mut state = after(filled().chain([expire(1 << 40), expire(1 << 41)]));
    let mut lost = state.clone();
    apply(&mut lost, filled());
    apply(&mut lost, [intake(Intake::Dismiss { keep_rows: false, window: WINDOW, by: Stamp::default() })]);
    run(&mut lost, scheduled("s@w"));
    restore(&mut state, lost.job("s@w"));
    apply(&mut state, [add(file(0, 1)), withdraw(1)]);
    assert!(state.job("s@w").unwrap().since_pin.is_void);
}

#[test]
fn a_recovery_takes_back_that_results_are_kept_for_ever() {
    let mut brief = roll_ups::load(nth(0));
    let Command::Schedules(ScheduleChange::Set { schedule, .. }) = &mut brief else { unreachable!() };
    schedule.keep_s = Some(3_600);
    // The results of a schedule that was removed never expire.
    for (lifting, keep_s) in [(roll_ups::load(nth(0)), Some(None)), (roll_ups::remove("load"), None)] {
        let (mut state, lost) = (after([brief.clone()]), after([brief.clone(), lifting.clone()]));
        let recall = |caution| Command::Recovery(RecoveryChange::Recall { key: Digest::default(), caution });
        apply(&mut state, lost.unsealed().unwrap().caution_after(&lifting).map(recall));
        assert_eq!(state.schedules().get("load").map(|it| it.keep_s), keep_s);
    }
}

#[test]
fn a_withdrawal_voids_a_restored_roll_up_though_the_result_below_it_was_lost() {
    let mut state = after([roll_ups::load(nth(0)), roll_ups::sum()]);
    apply(&mut state, [vouched(nth(0), 1), vouched(nth(1), 2)].concat());
    let mut lost = state.clone();
    let below = [0, 1].map(|index| roll_ups::run(&mut lost, "load", nth(index)));
    let roll_up = roll_ups::run(&mut lost, "sum", nth(0));
    state.begin_epoch(1);
    let (committed, started) = (vec![below[0].clone(), roll_up.clone()], vec![below[1].id.clone()]);
    apply(&mut state, [Command::Recovery(RecoveryChange::Restore { committed, started })]);
    assert_eq!(state.results("sum", None, true, 1).len(), 1);
    apply(&mut state, [roll_ups::withdraw(nth(1), 2)]);
    assert!(state.job(&roll_up.id).unwrap().since_pin.has_withdrawn_input);
    assert_eq!(state.results("sum", None, true, 1), []);
}

#[test]
fn a_write_off_outdates_no_final_result_but_later_rows_do() {
    let mut state = after([add(file(0, 1)), receipt(1)]);
    run(&mut state, scheduled("s@w"));
    let (windows, lost) = ([WINDOW].into(), [ObjectId(1)].into());
    apply(&mut state, [intake(Intake::WriteOff { segment: SegmentId(0), windows, lost, by: Stamp::default() })]);
    let mut expired = state.clone();
    apply(&mut expired, [expire(1 << 40), expire(1 << 41)]);
    assert_eq!([&state, &expired].map(|it| it.job("s@w").unwrap().since_pin), [SincePin::default(); 2]);
    apply(&mut state, [add(file(0, 2))]);
    assert!(state.job("s@w").unwrap().since_pin.is_outdated);
}

fn hand_in(state: &mut State, command: Command) {
    let Command::Recovery(change) = command else { unreachable!() };
    state.apply(change.handed_in(1, state.rules())).unwrap();
}

#[test]
fn a_result_of_the_lost_history_stays_void_if_the_log_has_the_file_that_was_withdrawn_from_it() {
    let mut state = after([add(file(0, 1)), receipt(1)]);
    let mut lost = state.clone();
    apply(&mut lost, (0..20).map(|_| Command::Note { what: String::new(), by: Stamp::default() }));
    run(&mut lost, scheduled("s@w"));
    let restore = RecoveryChange::Restore { committed: vec![lost.job("s@w").unwrap()], started: Vec::new() };
    hand_in(&mut state, recalled(&mut lost, withdraw(1)));
    hand_in(&mut state, Command::Recovery(restore.clone()));
    state.begin_epoch(1);
    apply(&mut state, [confirm_all()]);
    assert!(state.job("s@w").unwrap().since_pin.has_withdrawn_input);
    hand_in(&mut state, Command::Recovery(restore));
    assert!(state.unconfirmed_tables().is_empty(), "a box that is late begins no epoch");
}

#[test]
fn a_recalled_withdrawal_is_no_file_that_came_before_a_recalled_alteration() {
    let mut state = after([add(file(0, 1)), receipt(1)]);
    let (mut lost, id) = (state.clone(), state.input().table_id(TABLE).unwrap());
    let (traits, by) = (Traits { window_s: 900, ..Traits::default() }, Stamp::default());
    let (name, from, to, statement) = (TABLE.into(), TABLE.into(), "wider".into(), String::new());
    hand_in(&mut state, recalled(&mut lost, withdraw(1)));
    let alter = InputCommand::AlterTable { name, id, from, to, traits, statement, by };
    hand_in(&mut state, recalled(&mut lost, alter.into()));
    assert!(state.holds_spools(TABLE));
    assert_eq!(state.apply(confirm_all()), Ok(Applied::Changed));
}

#[test]
fn no_input_and_no_lookup_version_expires_while_its_table_is_unconfirmed() {
    let mut state = after([add(file(0, 1)), create("names", true), load_names(2), load_names(3)]);
    state.begin_epoch(1);
    apply(&mut state, [expire(1 << 40), expire(1 << 41)]);
    assert_eq!(state.objects().count(), 3);
    apply(&mut state, [confirm_all(), expire(1 << 41)]);
    assert_eq!(state.objects().count(), 1);
}

#[test]
fn later_rows_are_not_counted_against_rows_that_a_recovery_lost() {
    let mut state = after([]);
    let mut lost = after([add(file(0, 1)), add(file(0, 2))]);
    run(&mut lost, scheduled("s@w"));
    restore(&mut state, lost.job("s@w"));
    let later_rows = |state: &State| state.job("s@w").unwrap().since_pin.known_later_rows();
    assert_eq!(later_rows(&state), Some(0));
    apply(&mut state, [add(file(0, 3))]);
    assert_eq!(later_rows(&state), None);
}

#[test]
fn a_push_undoes_no_withdrawal_while_its_table_is_unconfirmed() {
    for is_confirmed in [false, true] {
        let mut state = after([add(file(0, 1)), receipt(1)]);
        state.begin_epoch(1);
        apply(&mut state, [withdraw(1)].into_iter().chain(is_confirmed.then(confirm_all)));
        apply(&mut state, [add(file(0, 1)), confirm_all()]);
        assert_eq!(state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).is_empty(), is_confirmed);
    }
}
