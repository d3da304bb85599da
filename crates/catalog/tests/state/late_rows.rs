//! Files whose rows for many old windows are excerpts of one object.

use std::collections::BTreeSet;

use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;

const WINDOWS: u32 = 96;

fn window(number: u32) -> Window {
    Window { start_unix_s: 900 * i64::from(number + 1) }
}

fn late(id: u64) -> Command {
    let whole = Object { chunks: WINDOWS, bytes: 50_000, ..object(id) };
    let part = |number| {
        let (rows, objects) = (30 + u64::from(number % 11), vec![whole.excerpt(number, 1, 400 + u64::from(number))]);
        (window(number), File { rows, objects, ..file(0, id) })
    };
    intake(Intake::Deliver(delivery(Source::SPOOL, (0..WINDOWS).map(part).collect())))
}

#[test]
fn the_entry_takes_a_few_bytes_for_each_window_and_comes_back_the_same() {
    let encoded = wire::encode(&late(1));
    assert!(encoded.len() < wire::encode(&add(file(0, 1))).len() + 5 * WINDOWS as usize, "{}", encoded.len());
    assert_eq!(wire::decode::<Command>(&encoded).unwrap(), late(1));
}

#[test]
fn they_are_listed_once_and_pinned_like_any_others_and_their_object_lasts_as_long_as_one_of_them() {
    let mut state = after([add(file(0, 1_000))]);
    for id in 0..150 {
        assert!(is_new(&mut state, late(id)) && !is_new(&mut state, late(id)));
    }
    job(&mut state, Command::Submit(Submission { provisional: true, ..submission("j") }));
    assert!(is_new(&mut state, late(150)));
    let mut ids = pinned(&state, "j", TABLE);
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter((0..150).chain([1_000])));
    let namesake = File { name: "7.csv".into(), ..file(0, 2_000) };
    assert!(matches!(state.apply(push(window(5), namesake)), Err(Refusal::FileDiffers { .. })));

    for now_unix_ms in [1e9 as i64, 2e9 as i64] {
        state.apply(expire(now_unix_ms)).unwrap();
    }
    assert_eq!(state.windows(TABLE, None, 100).len(), 1, "the running job keeps its window");
    assert_eq!(state.unlisted(&[ObjectId(7)]), []);
    state.apply(cancel()).unwrap();
    state.apply(expire(3e9 as i64)).unwrap();
    assert_eq!(state.unlisted(&[ObjectId(7)]), [ObjectId(7)]);
}

#[test]
fn a_window_adds_under_three_bytes_to_what_the_state_keeps_of_a_file() {
    let bytes_after = |command: fn(u64) -> Command| {
        let mut state = after((0..640).map(command));
        let before = wire::encode(&state).len();
        (640..1280).for_each(|id| assert!(is_new(&mut state, command(id))));
        // A snapshot keeps the rules apart.
        let mut decoded = wire::decode::<State>(&wire::encode(&state)).unwrap();
        [&mut decoded, &mut state].into_iter().for_each(|it| _ = it.apply(latest_rules()));
        assert!(decoded == state);
        (wire::encode(&state).len() - before) / 640
    };
    let (late, plain) = (bytes_after(late), bytes_after(|id| add(file(0, id))));
    assert!(late < plain + 3 * WINDOWS as usize, "{late} against {plain}");
}

#[test]
fn one_repair_moves_every_window_and_a_withdrawal_leaves_earlier_pins_whole() {
    let mut state = after((0..40).map(late));
    let submit =
        |state: &mut State, id| job(state, Command::Submit(Submission { provisional: true, ..submission(id) }));
    submit(&mut state, "before");
    let listed = Vec::from_iter(state.objects());
    assert_eq!(listed.len(), 40, "a survey meets each object once");
    let (owner, old) = listed.into_iter().find(|(_, object)| object.id.0 == 7).unwrap();
    let new = Object { id: ObjectId(777), ..old.clone() };
    for applied in [Applied::Changed, Applied::Unchanged] {
        let (owner, old, new) = (owner.clone(), old.clone(), new.clone());
        assert_eq!(state.apply(Command::ReplaceObject { owner, old, new }).unwrap(), applied);
    }
    assert_eq!(state.unlisted(&[ObjectId(7), ObjectId(777)]), [ObjectId(7)]);
    assert_eq!(state.file(TABLE, window(50), NodeId(0), "7.csv").unwrap().objects[0].id.0, 777);

    let (node, file, by) = (NodeId(0), "8.csv".into(), Stamp::default());
    state.apply(intake(Intake::Withdraw { node, window: window(3), file, by })).unwrap();
    assert!(is_new(&mut state, late(40)));
    submit(&mut state, "after");
    let ids = |job| BTreeSet::from_iter(pinned(&state, job, TABLE));
    assert_eq!(ids("before"), (0..40).filter(|&id| id != 7).chain([777]).collect());
    assert_eq!(ids("after"), (0..41).filter(|&id| id != 7 && id != 8).chain([777]).collect());
    assert_eq!(state.job("before").unwrap().since_pin.later_rows, 30);
    let first = state.files(TABLE, window(9), None, 25);
    let rest = state.files(TABLE, window(9), Some((node, first[24].name.clone())), 25);
    assert_eq!((rest.len(), BTreeSet::from_iter(first.iter().chain(&rest).map(|file| &file.name)).len()), (15, 40));
}

#[test]
fn a_window_that_expires_and_is_filled_again_has_only_the_new_rows() {
    let mut state = after((0..3).map(late));
    job(&mut state, Command::Submit(Submission { provisional: true, ..submission("j") }));
    [1e9 as i64, 2e9 as i64].into_iter().for_each(|now_unix_ms| drop(state.apply(expire(now_unix_ms)).unwrap()));
    assert!(is_new(&mut state, late(3)));
    let names = |window| Vec::from_iter(state.files(TABLE, window, None, 10).into_iter().map(|file| file.name));
    assert_eq!((names(window(0)).len(), names(window(1))), (4, vec!["3.csv".to_owned()]));
    state.apply(cancel()).unwrap();
    [3e9 as i64, 4e9 as i64].into_iter().for_each(|now_unix_ms| drop(state.apply(expire(now_unix_ms)).unwrap()));
    assert_eq!(state.object_count(), 0);
}
