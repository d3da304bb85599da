//! Files whose rows for many old windows are excerpts of one object.

use std::collections::BTreeSet;

use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

const WINDOWS: u32 = 96;

fn window(number: u32) -> Window {
    nth(i64::from(number + 1))
}

fn late(id: u64) -> Command {
    let whole = Object { chunks: WINDOWS, bytes: 50_000, ..object(id) };
    let part = |number| {
        let (rows, objects) = (30 + u64::from(number % 11), vec![whole.excerpt(number, 1, 400 + u64::from(number))]);
        (window(number), File { rows, objects, ..file(0, id) })
    };
    deliver(delivery(Source::SPOOL, (0..WINDOWS).map(part).collect()))
}

fn expire_all_but_the_first() -> [Command; 2] {
    [1 << 30, 1 << 31].map(|unix_ms| age(unix_ms, Some(10), [(TABLE.into(), [WINDOW].into())].into()))
}

#[test]
fn the_entry_takes_a_few_bytes_for_each_window_and_comes_back_the_same() {
    let encoded = cbor::encode_compressed(&late(1));
    assert!(
        encoded.len() < cbor::encode_compressed(&add(file(0, 1))).len() + 5 * WINDOWS as usize,
        "{}",
        encoded.len()
    );
    assert_eq!(cbor::decode_compressed::<Command>(&encoded).unwrap(), late(1));
}

#[test]
fn they_are_listed_once_and_pinned_like_any_others_and_their_object_lasts_as_long_as_one_of_them() {
    let mut state = after([add(file(0, 1_000))]);
    for id in 0..150 {
        assert!(is_new(&mut state, late(id)) && !is_new(&mut state, late(id)));
    }
    let job = pin(&mut state, WINDOW);
    assert!(is_new(&mut state, late(150)));
    apply(&mut state, expire_all_but_the_first());
    assert_eq!((job.objects(&state), rows(&state).len()), (Vec::from_iter((0..150).chain([1_000])), 1));
    assert!(state.lists(ObjectId(7)));
    state.apply(expire(1 << 32)).unwrap();
    assert_eq!(state.object_count(), 0);
}

#[test]
fn a_job_over_many_windows_has_a_late_file_once() {
    let mut state = after([late(1)]);
    let files = pin_all(&mut state, &[0, 1, 2, 4].map(window), &[]).files(&state).unwrap();
    assert_eq!(Vec::from_iter(files.iter().map(|it| (it.rows, it.objects[0].chunks))), [(93, 3), (34, 1)]);
}

#[test]
fn a_window_adds_under_three_bytes_to_what_the_state_keeps_of_a_file() {
    let bytes_after = |command: fn(u64) -> Command| {
        let mut state = after((0..640).map(command));
        let before = cbor::encode(&state.input).len();
        (640..1280).for_each(|id| assert!(is_new(&mut state, command(id))));
        let snapshot = cbor::encode(&state.input);
        assert!(cbor::decode::<Input>(&snapshot).unwrap() == state.input);
        (snapshot.len() - before) / 640
    };
    let (late, plain) = (bytes_after(late), bytes_after(|id| add(file(0, id))));
    assert!(late < plain + 3 * WINDOWS as usize && plain < 150, "{late} against {plain}");
}

#[test]
fn one_repair_moves_every_window_and_a_withdrawal_leaves_earlier_pins_whole() {
    let mut state = after((0..40).map(late));
    let before = pin(&mut state, WINDOW);
    let listed = Vec::from_iter(state.objects_since(0));
    assert_eq!(listed.len(), 40, "a survey meets each object once");
    let (_, old) = listed.into_iter().find(|(_, object)| object.id.0 == 7).unwrap();
    for (id, outcome) in [(777, Ok(Applied::Changed)), (777, Ok(Applied::Unchanged)), (778, Err(Refusal::ObjectMoved))]
    {
        let now = state.advance();
        assert_eq!(state.input.replace_object(TABLE, &old, &Object { id: ObjectId(id), ..old.clone() }, now), outcome);
    }
    assert_eq!(state.unlisted(&[ObjectId(7), ObjectId(777)]), [ObjectId(7)]);
    assert!(before.since(&state).is_current && pin(&mut state, window(50)).objects(&state).contains(&777));

    apply(&mut state, [withdraw("8.csv"), late(40)]);
    let after = pin(&mut state, WINDOW);
    assert_eq!(before.objects(&state), Vec::from_iter((0..40).filter(|&id| id != 7).chain([777])));
    assert_eq!(after.objects(&state), Vec::from_iter((0..41).filter(|&id| id != 7 && id != 8).chain([777])));
    assert_eq!(before.since(&state).later_rows, 30);
    let first = state.unsealed().unwrap().files(TABLE, window(9), None, 25);
    let rest = state.unsealed().unwrap().files(TABLE, window(9), Some((BOX, first[24].name.clone())), 25);
    assert_eq!((rest.len(), BTreeSet::from_iter(first.iter().chain(&rest).map(|file| &file.name)).len()), (15, 40));
}

#[test]
fn a_window_that_expires_and_is_filled_again_has_only_the_new_rows() {
    let mut state = after((0..3).map(late).chain(expire_all_but_the_first()).chain([late(3)]));
    let names = |window| {
        Vec::from_iter(state.unsealed().unwrap().files(TABLE, window, None, 10).into_iter().map(|file| file.name))
    };
    assert_eq!((names(window(0)).len(), names(window(1))), (4, vec!["3.csv".to_owned()]));
    apply(&mut state, [expire(1 << 32), expire(1 << 33)]);
    assert_eq!(state.object_count(), 0);
}
