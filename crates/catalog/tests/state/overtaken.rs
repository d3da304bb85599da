//! Requests that a paused box sends after their repeats.

use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::{load, remove};

#[test]
fn a_stale_copy_of_a_request_undoes_nothing_that_followed_its_repeat() {
    let (node, by) = (NodeId(0), Stamp::default);
    let withdraw = intake(Intake::Withdraw { node, window: WINDOW, file: "1.csv".into(), by: by() });
    let stop = intake(Intake::StopFeeding { node, source: None, by: by() });
    let lookup = |id| Command::LoadLookup { table: "names".into(), files: vec![file(0, id)], by: by() };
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
        (create("new", false), Command::DropTable { name: "new".into(), by: by() }),
    ];
    for (request, sequel) in cases {
        let mut state = after([create("names", true), add(file(0, 1)), Command::Submit(submission("j")), load(nth(0))]);
        let (request, audited) = (request.as_of(state.position()), state.audit(None, 99).len());
        state.apply(request.clone()).unwrap();
        assert_eq!(state.audit(None, 99).len(), audited + 1, "{request:?}");
        state.apply(sequel).unwrap();
        let mut untouched = state.clone();
        untouched.apply(latest_rules()).unwrap();
        let refusal = state.apply(request.clone()).expect_err("it must say that it did nothing");
        assert!(refusal.to_string().contains("ask again"), "{request:?}");
        assert!(state == untouched, "{request:?}");
    }
}

#[test]
fn a_lookup_table_takes_no_files_that_were_read_by_an_earlier_definition() {
    let mut state = after([create("names", true)]);
    let load = Command::LoadLookup { table: "names".into(), files: vec![file(0, 1)], by: Stamp::default() };
    let (seen, drop) = (state.position(), drop_table(&state, "names"));
    apply(&mut state, [drop, create("names", true)]);
    assert_eq!(state.apply(load.clone().as_of(seen)), Err(Refusal::Swept));
    assert_eq!(state.apply(load.as_of(state.position())), Ok(Applied::Changed));
}

#[test]
fn two_requests_that_make_the_same_table_at_once_both_succeed() {
    let mut state = after([]);
    let request = create("new", false).as_of(state.position());
    assert_eq!([request.clone(), request].map(|it| state.apply(it)), [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
}

#[test]
fn nothing_expires_by_a_retention_that_was_lowered_after_the_leader_chose_what_to_spare() {
    let mut state = after([add(file(0, 1)), expire(0)]);
    let expiry = Command::AgeSparing { agreed_unix_ms: 20_000, default_retention_s: 100, spared: Spared::new() };
    let stale = expiry.clone().as_of(state.position());
    apply(&mut state, [Command::SetRetention { table: TABLE.into(), retention_s: Some(1), by: Stamp::default() }]);
    assert_eq!(state.apply(stale), Err(Refusal::Overtaken));
    assert_eq!(state.apply(expiry.as_of(state.position())), Ok(Applied::Changed));
}
