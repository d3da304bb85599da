//! Files whose rows for many old windows are excerpts of one object.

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
