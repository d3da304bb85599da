//! Requests that a paused box sends after their repeats.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::{load, remove};

#[test]
fn a_stale_copy_of_a_request_undoes_nothing_that_followed_its_repeat() {
    let (node, by) = (NodeId(0), Stamp::default);
    let withdraw = intake(Intake::Withdraw { whom: Whom::Box(node), window: WINDOW, file: "1.csv".into(), by: by() });
    let stop = intake(Intake::StopFeeding { whom: Whom::Box(node), by: by() });
    let lookup = load_names;
    let start = after([create("names", true), add(file(0, 1)), Command::Submit(submission("j")), load(nth(0))]);
    let cases = [
        (withdraw, add(file(0, 1))),
        (stop, add(file(0, 2))),
        (cancel(), Command::Submit(submission("j"))),
        (load(nth(1)), load(nth(2))),
        (load(nth(1)), remove("load")),
        (remove("load"), load(nth(2))),
        (lookup(3), lookup(4)),
        (
            Command::Schedules(ScheduleChange::Backfill { name: "load".into(), windows: [WINDOW].into(), by: by() }),
            lookup(4),
        ),
        (
            create("new", false),
            InputCommand::DropTable { name: "new".into(), id: start.position() + 1, by: by() }.into(),
        ),
    ];
    for (request, sequel) in cases {
        let mut state = start.clone();
        let (request, audited) = (request.as_of(state.position()), state.audit(None, 99).len());
        state.apply(request.clone()).unwrap();
        assert_eq!(state.audit(None, 99).len(), audited + 1, "{request:?}");
        state.apply(sequel).unwrap();
        let mut untouched = state.clone();
        untouched.apply(Command::ForgetQueries { ids: Vec::new() }).unwrap();
        let refusal = state.apply(request.clone()).expect_err("it must say that it did nothing");
        assert!(refusal.to_string().contains("ask again"), "{request:?}");
        assert!(state == untouched, "{request:?}");
    }
}

#[test]
fn a_request_whose_client_has_gone_does_nothing_after_any_later_one_on_its_subject() {
    let by = Stamp::default;
    let retention = |retention_s| InputCommand::SetRetention { table: TABLE.into(), retention_s, by: by() }.into();
    let withdraw =
        intake(Intake::Withdraw { whom: Whom::Box(NodeId(0)), window: WINDOW, file: "1.csv".into(), by: by() });
    let backfill =
        Command::Schedules(ScheduleChange::Backfill { name: "load".into(), windows: [WINDOW].into(), by: by() });
    let cases: [(Command, Command); 5] = [
        (retention(Some(10)), retention(Some(86_400))),
        // The later one changes nothing.
        (retention(Some(10)), retention(None)),
        (intake(Intake::VouchForSpan { span: nth(0)..nth(2), by: by() }), withdraw),
        (backfill, load(nth(2))),
        (Command::Submit(submission("j")), cancel()),
    ];
    for (stale, later) in cases {
        let mut state = after([add(file(0, 1)), Command::Submit(submission("j")), load(nth(0))]);
        let (handed_out, rules) = (state.position(), state.rules());
        state.apply(later.asked_at(u64::MAX, rules).unwrap()).unwrap();
        // Its box reads the position only now.
        let late = stale.clone().as_of(state.position());
        assert_eq!(state.apply(late.asked_at(handed_out, rules).unwrap()), Err(Refusal::Overtaken), "{stale:?}");
        state.apply(stale.asked_at(state.position(), rules).unwrap()).unwrap();
    }
}

/// The log sees the same as when it is sent after the other.
#[test]
fn known_issue_a_stale_request_that_names_no_position_undoes_a_later_one() {
    let mut state = after([]);
    let [stale, later] = [10, 86_400].map(|it| {
        let change = InputCommand::SetRetention { table: TABLE.into(), retention_s: Some(it), by: Stamp::default() };
        Command::from(change).asked_at(Position::MAX, state.rules()).unwrap()
    });
    assert_eq!([later, stale].map(|it| state.apply(it)), [Ok(Applied::Changed), Ok(Applied::Changed)]);
}

#[test]
fn stated_times_come_in_any_order() {
    let mut state = after([add(file(0, 1))]);
    let (handed_out, rules) = (state.position(), state.rules());
    for first in [2, 0] {
        let vouch = intake(Intake::VouchForSpan { span: nth(first)..nth(first + 1), by: Stamp::default() });
        state.apply(vouch.asked_at(handed_out, rules).unwrap()).unwrap();
    }
}

#[test]
fn two_requests_that_make_the_same_table_at_once_both_succeed() {
    let mut state = after([]);
    let request = create("new", false).as_of(state.position());
    assert_eq!([request.clone(), request].map(|it| state.apply(it)), [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
    let request = create("newer", false).asked_at(state.position(), state.rules()).unwrap();
    assert_eq!([request.clone(), request].map(|it| state.apply(it)), [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
}

#[test]
fn requests_of_one_kind_pass_each_other_but_neither_their_own_copies_nor_another_kind() {
    let (by, whom) = (Stamp::default, |node| Whom::Box(NodeId(node)));
    let kinds: [&dyn Fn(u16) -> Intake; 4] = [
        &|it| Intake::Withdraw { whom: whom(it), window: WINDOW, file: "1.csv".into(), by: by() },
        &|it| Intake::DeclareLost { whom: whom(it), window: None, before: nth(2), by: by() },
        &|it| Intake::StartFeeding { source: Source::new(NodeId(it), Source::SPOOL), by: by() },
        &|it| Intake::StopFeeding { whom: whom(it), by: by() },
    ];
    for (kind, other) in kinds.iter().zip(kinds.iter().cycle().skip(1)) {
        let mut state = after([0, 1, 2].map(|it| add(file(it, 1))));
        let (handed_out, rules) = (state.position(), state.rules());
        let mut ask = |deed| state.apply(intake(deed).asked_at(handed_out, rules).unwrap()).map(drop);
        let verdicts = [kind(0), kind(1), kind(0), other(2)].map(&mut ask);
        assert_eq!(verdicts, [Ok(()), Ok(()), Err(Refusal::Overtaken), Err(Refusal::Overtaken)], "{:?}", kind(0));
    }
}

#[test]
fn a_stale_request_does_not_pass_the_same_deed_in_other_words_if_its_file_or_source_is_back() {
    let (by, pusher) = (Stamp::default, Whom::Source(Source::new(NodeId(0), Source::INGEST)));
    let deeds: [&dyn Fn(Whom) -> Intake; 4] = [
        &|whom| Intake::Withdraw { whom, window: WINDOW, file: "1.csv".into(), by: by() },
        &|whom| Intake::DeclareLost { whom, window: Some(WINDOW), before: nth(2), by: by() },
        &|whom| Intake::DeclareLost { whom, window: None, before: nth(2), by: by() },
        &|whom| Intake::StopFeeding { whom, by: by() },
    ];
    for (deed, id) in deeds.iter().zip([1, 2, 2, 2]) {
        let mut state = after([add(file(0, 1))]);
        let asked = |whom| intake(deed(whom)).asked_at(state.position(), state.rules()).unwrap();
        let (stale, other) = (asked(Whom::Box(NodeId(0))), asked(pusher.clone()));
        apply(&mut state, [other, add(file(0, id))]);
        assert_eq!(state.apply(stale.clone()), Err(Refusal::Overtaken), "{stale:?}");
    }
}

#[test]
fn a_stale_write_off_does_not_pass_its_copy_and_take_the_file_that_was_sent_again() {
    let mut state = after([add(file(0, 1))]);
    let write_off = |id| {
        let (windows, lost) = ([WINDOW].into(), [ObjectId(id)].into());
        let deed = intake(Intake::WriteOff { segment: SegmentId(0), windows, lost, by: Stamp::default() });
        deed.asked_at(state.position(), state.rules()).unwrap()
    };
    let (first, stale) = (write_off(1), write_off(2));
    apply(&mut state, [first, add(File { objects: vec![object(2)], ..file(0, 1) })]);
    assert_eq!(state.apply(stale), Err(Refusal::Overtaken));
}

#[test]
fn a_request_for_a_table_that_exists_holds_up_only_what_could_drop_or_change_that() {
    let mut state = after([create("new", false)]);
    let (handed_out, rules) = (state.position(), state.rules());
    let mut ask = |change: Command| state.apply(change.asked_at(handed_out, rules).unwrap()).map(drop);
    let (intake, by) = (Intake::VouchForSpan { span: nth(0)..nth(1), by: Stamp::default() }, Stamp::default());
    let vouch = InputCommand::Intake { table: "new".into(), intake }.into();
    let drop = InputCommand::DropTable { name: "new".into(), id: handed_out, by }.into();
    assert_eq!([create("new", false), vouch, drop].map(&mut ask), [Ok(()), Ok(()), Err(Refusal::Overtaken)]);
}

#[test]
fn many_clients_submit_one_job_at_once_but_no_stale_copy_starts_it_again() {
    let mut state = after([add(file(0, 1))]);
    let request = Command::Submit(submission("j")).asked_at(state.position(), state.rules()).unwrap();
    (0..3).for_each(|_| assert!(job(&mut state, request.clone()).is_running()));
    apply(&mut state, [cancel()]);
    assert_eq!(state.apply(request), Err(Refusal::Overtaken));
}

#[test]
fn nothing_expires_by_a_retention_that_was_lowered_after_the_leader_chose_what_to_spare() {
    let mut state = after([add(file(0, 1)), expire(0)]);
    let expiry = expire(5_000);
    let stale = expiry.clone().as_of(state.position());
    apply(
        &mut state,
        [InputCommand::SetRetention { table: TABLE.into(), retention_s: Some(1), by: Stamp::default() }.into()],
    );
    assert_eq!(state.apply(stale), Err(Refusal::Overtaken));
    assert_eq!(state.apply(expiry.as_of(state.position())), Ok(Applied::Changed));
}

#[test]
fn what_the_audit_trail_says_or_forgets_decides_nothing() {
    let (mut state, note) = (after([]), |what: &str| Command::Note { what: what.into(), by: Stamp::default() });
    let request = load(nth(1)).as_of(state.position());
    apply(&mut state, [note("set schedule \"load\""), request.clone(), load(nth(2))]);
    apply(&mut state, (0..20_000).map(|_| note("exported")));
    assert_eq!(state.apply(request), Err(Refusal::Overtaken));
}
