//! The feed of changes, and the windows that the scheduler need not look at.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::{load, ranked, remove, rolled_up, run, set, withdraw};

/// Reads to the end, a few entries at a time.
fn follow(state: &State, name: &str, cursor: &mut Cursor) -> Vec<Change> {
    let mut all = Vec::new();
    loop {
        let page = state.changes(name, *cursor, 2).unwrap().unwrap();
        *cursor = page.cursor.to_string().parse().unwrap();
        if page.changes.is_empty() {
            return all;
        }
        all.extend(page.changes);
    }
}

#[test]
fn the_feed_tells_of_an_older_windows_revision_and_of_each_result_that_stops_being_current() {
    let (mut state, mut cursors) = (rolled_up(after([])), [Cursor::default(); 2]);
    let mut news = |state: &State| {
        [(0, "load"), (1, "total")]
            .map(|(index, name)| Vec::from_iter(follow(state, name, &mut cursors[index]).iter().map(|it| it.standing)))
    };
    assert_eq!(news(&state), [vec![None, None], vec![None]]);
    for (commands, standing) in [
        (vec![push(nth(0), file(0, 3)), push(nth(0), file(0, 4))], Standing::Outdated),
        (vec![withdraw(nth(0), 3), withdraw(nth(0), 4)], Standing::Current),
        (vec![withdraw(nth(0), 1)], Standing::Void),
    ] {
        apply(&mut state, commands);
        assert_eq!(news(&state), [[Some(standing)]; 2]);
    }
    run(&mut state, "load", nth(0));
    assert_eq!(news(&state), [vec![None], vec![]]);
}

#[test]
fn the_feed_tells_when_an_outdated_roll_up_can_no_longer_follow() {
    let (mut state, mut cursor) = (rolled_up(after([])), Cursor::default());
    run(&mut state, "load", nth(0));
    follow(&state, "total", &mut cursor);
    apply(&mut state, ["total", "sum", "load"].map(remove).into_iter().chain([load(nth(0))]));
    let told = follow(&state, "total", &mut cursor).into_iter().map(|it| it.standing);
    assert!(told.eq([Standing::Void, Standing::Outdated].map(Some)));
}

#[test]
fn a_cursor_of_another_schedule_or_of_a_lost_history_is_refused() {
    let mut state = rolled_up(after([]));
    let (mut lost, [mut early, mut late, mut other]) = (state.clone(), [Cursor::default(); 3]);
    follow(&lost, "load", &mut early);
    run(&mut lost, "load", nth(0));
    follow(&lost, "load", &mut late);
    follow(&lost, "sum", &mut other);
    state.begin_epoch(1);
    for entries in 0..2 {
        assert!([late, other].iter().all(|&cursor| state.changes("load", cursor, 9).is_err()));
        assert_eq!(follow(&state, "load", &mut early).len(), entries);
        run(&mut state, "load", nth(0));
    }
    assert_eq!(state.changes("none", early, 9), Ok(None));
}

#[test]
fn of_any_number_of_windows_only_those_that_changed_are_left_to_look_at() {
    let mut state = after([load(nth(0))]);
    for index in 0..3_000 {
        apply(&mut state, vouched(nth(index), index as u64));
    }
    let unsettled = |state: &State| Vec::from_iter(state.unsettled_windows(&ranked(state, "load"), nth(9_000)));
    assert_eq!(unsettled(&state).len(), 3_000);
    unsettled(&state).into_iter().for_each(|window| _ = run(&mut state, "load", window));
    assert_eq!(unsettled(&state), []);
    apply(&mut state, vouched(nth(7), 9_999));
    assert_eq!(unsettled(&state), [nth(7)]);
}

/// The files behind each job are kept here as a plain list.
#[test]
fn in_any_history_the_feed_and_the_later_rows_agree_with_the_files_behind_each_result() {
    let schedules = [("load", 0, 1), ("sum", 0, 2), ("total", 0, 2), ("back", 1, 1)];
    for seed in 0..200 {
        let (mut random, mut state) = (StdRng::seed_from_u64(seed), rolled_up(after([])));
        state.apply(set("back", &[TABLE], nth(0), 900, 900)).unwrap();
        let (mut files, mut cursors) = (vec![(0, 1), (1, 2)], [Cursor::default(); 4]);
        let mut behind = BTreeMap::from([
            (("load", 0), vec![1]),
            (("load", 1), vec![2]),
            (("sum", 0), vec![1, 2]),
            (("total", 0), vec![1, 2]),
        ]);
        let mut copy = BTreeMap::new();
        for id in 3..60 {
            let (index, (name, back, length)) = (random.random_range(0..2), schedules[random.random_range(0..4)]);
            let within = |files: &[(i64, u64)], range: std::ops::Range<i64>| {
                Vec::from_iter(files.iter().filter(|it| range.contains(&it.0)).map(|it| it.1))
            };
            match random.random_range(0..6) {
                0 => {
                    apply(&mut state, vouched(nth(index), id));
                    files.push((index, id));
                }
                1 if files.len() > 2 => {
                    let (index, id) = files.remove(random.random_range(2..files.len()));
                    apply(&mut state, [withdraw(nth(index), id)]);
                }
                _ => {
                    let index = index / length * length;
                    run(&mut state, name, nth(index));
                    let read = match name {
                        "sum" => [behind[&("load", 0)].clone(), behind[&("load", 1)].clone()].concat(),
                        "total" => behind[&("sum", 0)].clone(),
                        _ => within(&files, index - back..index + length),
                    };
                    behind.insert((name, index), read);
                }
            }
            state = cbor::decode(&cbor::encode(&state)).unwrap();
            for ((name, back, length), cursor) in schedules.into_iter().zip(&mut cursors) {
                copy.extend(follow(&state, name, cursor).into_iter().map(|it| ((name, it.window), it)));
                let unsettled = Vec::from_iter(state.unsettled_windows(&ranked(&state, name), nth(9)));
                for (&(_, index), read) in behind.range((name, 0)..(name, 9)) {
                    let (now, told) = (within(&files, index - back..index + length), &copy[&(name, nth(index))]);
                    let Job { id, since_pin, .. } = state.results(name, Some(nth(index)), false, 1).remove(0);
                    let later_rows = 5 * now.iter().filter(|it| !read.contains(it)).count() as u64;
                    let is_void = read.iter().any(|it| !now.contains(it));
                    assert_eq!((since_pin.later_rows, since_pin.is_void), (later_rows, is_void), "seed {seed}, {id}");
                    assert_eq!(
                        (&told.job_id, told.standing.unwrap_or_default()),
                        (&id, since_pin.into()),
                        "seed {seed}"
                    );
                    assert!(!since_pin.is_outdated || unsettled.contains(&nth(index)), "seed {seed}, {id}");
                }
            }
        }
    }
}
