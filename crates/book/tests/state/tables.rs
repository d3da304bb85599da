//! Jobs over tables that change, expire and grow.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;

fn alter(name: &str, id: Position, to: &str) -> Command {
    let (traits, statement, by) = Default::default();
    InputCommand::AlterTable { name: name.into(), id, from: name.into(), to: to.into(), traits, statement, by }.into()
}

#[test]
fn a_restored_table_takes_no_file_that_was_read_before_the_restore() {
    let bytes = cbor::encode(&after([]));
    let mut state = after([]);
    let (id, seen) = (state.input().table_id(TABLE).unwrap(), state.position() + 1);
    let (key, point, digest, (settings, by)) = (1, String::from("p"), Digest::of(&bytes), Default::default());
    let steps = [
        RestoreStep::Begin { key, point: point.clone() },
        RestoreStep::Piece { key, index: 0, bytes },
        RestoreStep::Finish { key, point, digest, taken_unix_ms: 0, settings, by },
    ];
    let drop = InputCommand::DropTable { name: TABLE.into(), id, by: Stamp::default() };
    apply(&mut state, [alter(TABLE, id, "other options"), drop.into()]);
    apply(&mut state, steps.map(Command::Restore));
    let read_at = |stored_after| {
        intake(Intake::Deliver(Delivery { stored_after, ..delivery(Source::INGEST, vec![(nth(1), file(0, 1))]) }))
    };
    assert_eq!(state.apply(read_at(seen)), Err(Refusal::Swept));
    state.apply(read_at(state.position())).unwrap();
}

#[test]
fn a_change_is_for_one_table_and_shuts_out_files_that_were_read_before_it() {
    let mut state = after([add(file(0, 1)), Command::Submit(submission("j"))]);
    let (created_at, stored_after) = (state.input().table(TABLE).unwrap().created_at, state.position());
    let drop = Command::from(InputCommand::DropTable { name: TABLE.into(), id: created_at, by: Stamp::default() });
    let alter = |to| alter(TABLE, created_at, to);
    state.apply(alter("wider")).unwrap();
    assert!(matches!(state.apply(alter("other")), Err(Refusal::Invalid(_))));
    assert_eq!(state.unsealed().unwrap().pinned_input("j").unwrap().query.tables[0].definition, TABLE);
    let stale = Delivery { stored_after, ..delivery(Source::SPOOL, vec![(WINDOW, file(0, 2))]) };
    assert_eq!(state.apply(intake(Intake::Deliver(stale))), Err(Refusal::Swept));

    for command in [cancel(), drop.clone(), create(TABLE, false)] {
        state.apply(command).unwrap();
    }
    assert_eq!(state.apply(drop), Ok(Applied::Unchanged));
    assert!(state.input().table(TABLE).is_some());
}

#[test]
fn an_expired_window_is_needed_wherever_it_starts() {
    let at = |offset_s: i64| Window { start_unix_s: WINDOW.start_unix_s + offset_s };
    let state = after([push(at(0), file(0, 1)), push(at(4_000), file(0, 2)), expire(0), expire(1_000_000)]);
    assert!(state.windows(TABLE, None, 10).is_empty());
    let needed = |from, to| state.input().windows_needed(TABLE, at(from)..at(to), at(90_000)).unwrap().within;
    assert_eq!(needed(0, 9_000), [at(0), at(4_000)].into());
    assert_eq!(needed(900, 3_600), [].into());
}

#[test]
fn the_same_lookup_file_restores_a_lost_version_and_makes_a_new_one_after_a_new_column() {
    let stored_as = |id| vec![File { objects: vec![Object { bytes: 100 + id, ..object(id) }], ..file(0, 1) }];
    let load = |id| {
        InputCommand::LoadLookup {
            table: "names".into(),
            set_aside_rows: None,
            files: stored_as(id),
            seen: Position::MAX,
            by: Stamp::default(),
        }
        .into()
    };
    let reader = Submission { tables: ["names".into()].into(), ..submission("j") };
    let mut state = after([create("names", true), load(1), Command::Submit(reader)]);
    let version = *state.input().lookup_versions("names").keys().next().unwrap();
    state.apply(InputCommand::RestoreLookup { table: "names".into(), version, files: stored_as(2) }.into()).unwrap();
    assert_eq!((pinned(&state, "j", "names"), state.unlisted(&[1, 2].map(ObjectId))), (vec![2], vec![ObjectId(1)]));
    assert_eq!(state.apply(load(3)), Ok(Applied::Unchanged));
    state.apply(alter("names", state.input().table_id("names").unwrap(), "wider")).unwrap();
    assert_eq!([4, 5].map(|id| state.apply(load(id))), [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
}

#[test]
fn packed_windows_read_the_same_and_take_little_room() {
    let in_window = |id: u64| {
        let window = Window { start_unix_s: WINDOW.start_unix_s + id as i64 / 6_000 };
        push(window, file(id as u16 % 400, id))
    };
    let mut state = after((0..6_000).map(in_window).chain([Command::Submit(submission("j"))]));
    let input = state.unsealed().unwrap().pinned_input("j").unwrap();
    for id in 6_000..120_000 {
        state.apply(in_window(id)).unwrap();
    }
    let snapshot = cbor::encode(&state);
    assert!(snapshot.len() < 95 * 120_000, "120,000 files take {} bytes", snapshot.len());
    assert_eq!(cbor::decode::<State>(&snapshot).unwrap().unsealed().unwrap().pinned_input("j").unwrap(), input);
    assert!(!is_new(&mut state, in_window(5)));
}

fn is_new(state: &mut State, command: Command) -> bool {
    let Applied::Delivered(delivered) = state.apply(command).unwrap() else { panic!("it is no delivery") };
    delivered.is_new
}
