//! The versions of lookup tables.

use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

fn load(id: u64, seen: Position) -> Command {
    Command::LoadLookup {
        table: "names".into(),
        set_aside_rows: None,
        files: vec![file(0, id)],
        seen,
        by: Stamp::default(),
    }
}

#[test]
fn a_version_that_was_replaced_expires_unless_it_is_spared() {
    let mut state = after([create("names", true), load(2, Position::MAX), load(3, Position::MAX), expire(0)]);
    assert_eq!(state.apply(load(3, Position::MAX)), Ok(Applied::Unchanged));
    let (spared, spared_versions) = (Spared::new(), state.overdue_versions(20_000, 10));
    let sparing = Command::Age { agreed_unix_ms: 20_000, default_retention_s: Some(10), spared, spared_versions };
    assert_eq!([sparing, expire(20_000)].map(|it| state.apply(it)), [Ok(Applied::Unchanged), Ok(Applied::Changed)]);
    assert_eq!(state.unlisted(&[2, 3].map(ObjectId)), [ObjectId(2)]);
}

#[test]
fn a_lookup_table_takes_no_files_that_were_read_by_an_earlier_definition() {
    let mut state = after([create("names", true)]);
    let (seen, drop) = (state.position, drop_table(&state, "names"));
    apply(&mut state, [drop.clone(), create("names", true)]);
    assert_eq!([load(1, seen), drop].map(|it| state.apply(it)), [Err(Refusal::Swept), Ok(Applied::Unchanged)]);
    assert_eq!(state.apply(load(1, state.position)), Ok(Applied::Changed));
}

#[test]
fn only_the_same_files_restore_a_lost_version() {
    let mut state = after([create("names", true), load(2, Position::MAX)]);
    let version = state.position;
    let restore = |id| Command::RestoreLookup {
        table: "names".into(),
        version,
        files: vec![File { objects: vec![object(9)], ..file(0, id) }],
    };
    assert_eq!([3, 2].map(|id| state.apply(restore(id))), [Err(Refusal::ObjectMoved), Ok(Applied::Changed)]);
    assert_eq!(state.unlisted(&[2, 9].map(ObjectId)), [ObjectId(2)]);
}
