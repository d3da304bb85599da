//! Each source is judged in many cuttings of its rows into writes, as they are made and as a backlog. Times are in seconds.

use std::collections::BTreeMap;
use std::ops::Range;

use super::*;

const WINDOW_S: i64 = 900;
const PATIENCE: Patience = Patience { lateness_s: Some(2), silence_s: 90 };
/// Four windows, and a little on each side.
const LIFE: Range<i64> = -300..3_900;

/// When it was made, its meter, and the time that it bears.
type Row = (i64, u64, i64);

#[derive(Clone)]
struct Meters {
    keys: Range<u64>,
    pace_s: i64,
    is_staggered: bool,
    lead_s: i64,
    dead: Range<i64>,
}

fn meters(keys: Range<u64>, pace_s: i64) -> Meters {
    Meters { keys, pace_s, is_staggered: false, lead_s: 0, dead: 0..0 }
}

fn rows(groups: &[Meters]) -> Vec<Row> {
    let mut rows = Vec::new();
    for Meters { keys, pace_s, is_staggered, lead_s, dead } in groups {
        for key in keys.clone() {
            let phase_s = if *is_staggered { key as i64 * pace_s / keys.end as i64 } else { 0 };
            let times = (LIFE.start + phase_s..LIFE.end).step_by(*pace_s as usize);
            rows.extend(times.filter(|it| !dead.contains(it)).map(|it| (it, key, it + lead_s)));
        }
    }
    rows.sort_unstable();
    rows
}

fn write(front: &mut Front, rows: &[Row], now_s: i64) -> Spans {
    let sighting = |&(_, key, second): &Row| {
        let meter = key.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        Sighting { meter, unix_ms: second * 1000 }
    };
    front.observe(&Vec::from_iter(rows.iter().map(sighting)), now_s * 1000, PATIENCE, WINDOW_S as u32)
}

fn after(meters: u32, passed_unix_ms: Option<i64>) -> Front {
    Front { past: Past { meters, passed_unix_ms }, ..Front::default() }
}

/// Which windows get a receipt, as the log would judge. `box_for` gives the box for a write, from its number and time.
fn verdict(rows: &[Row], rows_per_write: usize, delay_s: i64, box_for: impl Fn(usize, i64) -> usize) -> [bool; 4] {
    let (mut fronts, mut spans, mut passed) = (BTreeMap::<_, Front>::new(), Spans::default(), None);
    let mut meters = 0;
    // The source goes on writing after the last window.
    let (earlier, last) = rows.split_at(rows.partition_point(|it| it.0 < LIFE.end - 200));
    for (number, rows) in earlier.chunks(rows_per_write).chain(last.chunks(rows_per_write)).enumerate() {
        let made_s = rows[rows.len() - 1].0;
        let front = fronts.entry(box_for(number, made_s)).or_insert_with(|| after(meters, passed));
        spans.join(&write(front, rows, made_s + delay_s), PATIENCE.silence_ms());
        assert!(front.unix_ms <= Some(made_s * 1000), "{:?} at {made_s}, in writes of {rows_per_write}", front.unix_ms);
        passed = passed.max(front.unix_ms);
        meters = front.census().map_or(meters, |it| it.after(Some(meters)));
    }
    [0, 1, 2, 3].map(|index| {
        let (start, due) = (index * WINDOW_S * 1000, ((index + 1) * WINDOW_S + 2) * 1000);
        passed >= Some(due) && spans.containing(due).is_some_and(|it| it.0 <= start)
    })
}

fn cuttings(rows: &[Row]) -> impl Iterator<Item = usize> {
    [1, 2, 3, 7, 20, 61, 333, 2_000, 20_011, usize::MAX]
        .into_iter()
        .filter(|&it| rows.len() / it < if rows.len() < 10_000 { 1_500 } else { 800 })
}

/// Also with a sender that goes on through another box, in the second window or just after it.
#[track_caller]
fn check(rows: &[Row], expected: [bool; 4]) {
    for rows_per_write in cuttings(rows) {
        for (delay_s, moves_at_s) in [(1, 9_000), (600, 9_000), (90_000, 9_000), (1, 1_000), (90_000, 1_700)] {
            let found = verdict(rows, rows_per_write, delay_s, |_, made_s| usize::from(made_s >= moves_at_s));
            assert_eq!(
                found,
                expected,
                "{} rows in writes of {rows_per_write}, {delay_s} s late, moving at {moves_at_s}",
                rows.len()
            );
        }
    }
}

#[test]
fn sound_sources_of_any_size_get_every_receipt() {
    for (count, pace_s) in [(1, 1), (1, 60), (2, 60), (3, 10), (5, 80), (20, 60), (3_000, 60)] {
        for is_staggered in [false, true] {
            check(&rows(&[Meters { is_staggered, ..meters(0..count, pace_s) }]), [true; 4]);
        }
    }
}

#[test]
fn so_do_meters_that_are_slow_or_take_turns() {
    check(&rows(&[meters(0..1, 10), meters(1..40, 300)]), [true; 4]);
    check(&rows(&[Meters { is_staggered: true, ..meters(0..8, 320) }]), [true; 4]);
    check(&rows(&[Meters { is_staggered: true, ..meters(0..900, 900) }]), [true; 4]);
}

#[test]
fn so_do_keys_that_never_come_again() {
    for pace_s in [1, 10, 60] {
        check(&Vec::from_iter((-40_000..LIFE.end).step_by(pace_s).map(|it| (it, it as u64, it))), [true; 4]);
    }
}

#[test]
fn so_does_a_source_some_of_whose_meters_stop() {
    for (staying, all) in [(1, 2), (2, 3), (10, 30)] {
        for dead in [1_000..1_150, 1_000..2_000, 1_000..9_000] {
            let rows = rows(&[meters(0..staying, 10), Meters { dead, ..meters(staying..all, 10) }]);
            for (rows_per_write, delay_s) in cuttings(&rows).flat_map(|it| [(it, 1), (it, 90_000)]) {
                assert_eq!(
                    verdict(&rows, rows_per_write, delay_s, |_, _| 0),
                    [true; 4],
                    "in writes of {rows_per_write}"
                );
            }
        }
    }
}

#[test]
fn so_does_a_sender_that_takes_any_box_for_each_write() {
    for (count, pace_s, boxes) in [(1, 30, 2), (2, 30, 2), (3, 30, 3), (10, 300, 3), (50, 30, 2), (50, 30, 5)] {
        let rows = rows(&[Meters { is_staggered: true, ..meters(0..count, pace_s) }]);
        for rows_per_write in [1, count as usize, 500] {
            let any_box = |number: usize, _| (number.wrapping_pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) % boxes;
            assert_eq!(
                verdict(&rows, rows_per_write, 5, any_box),
                [true; 4],
                "{count} meters in writes of {rows_per_write}"
            );
        }
    }
}

#[test]
fn wrong_clocks_neither_hide_an_outage_nor_make_one() {
    for (right, wrong) in [(1, 1), (2, 1), (9, 1), (12, 3), (57, 3), (200, 2), (1_960, 40)] {
        for lead_s in [-600, 200, 600, 3_600] {
            for (dead, expected) in [(0..0, [true; 4]), (1_100..1_700, [true, false, true, true])] {
                let wrong = Meters { lead_s, dead: dead.clone(), ..meters(right..right + wrong, 30) };
                // Of two meters, the slow one is taken to be right.
                if right > 1 || lead_s > 0 {
                    check(&rows(&[Meters { dead, ..meters(0..right, 30) }, wrong]), expected);
                }
            }
        }
    }
}

#[test]
fn a_wrong_clock_between_the_others_readings_does_not_hide_a_single_lost_one() {
    for (right, lead_s) in [(2, 645), (30, 645), (30, -555)] {
        let wrong = Meters { lead_s, dead: 1_190..1_210, ..meters(right..right + 1, 60) };
        check(&rows(&[Meters { dead: 1_190..1_210, ..meters(0..right, 60) }, wrong]), [true, false, true, true]);
    }
}

#[test]
fn fast_clocks_do_not_hide_an_outage_of_meters_that_are_read_in_turn() {
    let right = Meters { is_staggered: true, dead: 1_100..1_700, ..meters(0..1_800, 900) };
    let one = rows(&[right.clone(), Meters { lead_s: 600, dead: 1_100..1_700, ..meters(1_800..1_801, 30) }]);
    let some =
        Vec::from_iter(rows(&[right]).into_iter().map(|it| (it.0, it.1, it.2 + if it.1 % 100 == 0 { 600 } else { 0 })));
    [one, some].iter().for_each(|rows| check(rows, [true, false, true, true]));
}

#[test]
fn keys_that_report_for_a_while_or_begin_late_or_are_rare_leave_no_gap() {
    for key in [|second: i64| second / 60 % 8, |second| second / 30] {
        check(&Vec::from_iter(LIFE.step_by(10).map(|it| (it, key(it + 600) as u64, it))), [true; 4]);
    }
    check(&rows(&[meters(0..3, 30), Meters { dead: -900..2_000, is_staggered: true, ..meters(3..33, 30) }]), [true; 4]);
    for (busy, all) in [(1, 2), (3, 13), (1, 2_000)] {
        check(&rows(&[meters(0..busy, 5), meters(busy..all, 3_000)]), [true; 4]);
    }
}

#[test]
fn a_few_meters_that_take_over_from_others_pass_in_their_first_long_write() {
    let front = &mut Front::default();
    write(front, &[2, 3, 4, 5].map(|key| (-330, key, -330)), 9_000);
    assert_eq!(Vec::from_iter(write(front, &rows(&[meters(0..2, 30)]), 9_000).iter()), [(-300_000, 3_870_000)]);
    assert_eq!(front.unix_ms, Some(3_870_000));
}

#[test]
fn one_row_from_the_future_is_forgotten() {
    let front = &mut Front::default();
    write(front, &[(0, 1, 0), (0, 2, 0), (0, 3, 80_000)], 0);
    assert_eq!(front.lead_ms, 80_000_000);
    (0..2_000).step_by(60).for_each(|second| _ = write(front, &[(0, 1, second), (0, 2, second)], second));
    assert_eq!(front.lead_ms, 0);
}

#[test]
fn the_first_row_after_a_start_passes_nothing() {
    let front = &mut Front::default();
    write(front, &[(0, 1, 60)], 60);
    assert_eq!(front.unix_ms, None);
}

#[test]
fn nor_do_wrong_clocks_that_are_the_first_to_come_after_a_failover() {
    for (right, wrong) in [(3, 3), (9, 3), (50, 2), (1_960, 40)] {
        for (now_s, rows_per_write) in [(801, 1), (801, 999), (1_401, 1), (90_000, 1), (90_000, 999)] {
            let front = &mut after((right + wrong) as u32, Some(770_000));
            let keys = (right..right + wrong).chain(0..right);
            let rows = Vec::from_iter(keys.map(|key| (800, key, if key < right { 800 } else { 1_400 })));
            let (fast, others) = rows.split_at(wrong as usize);
            for rows in fast.chunks(rows_per_write).chain(others.chunks(rows_per_write)) {
                let spans = write(front, rows, now_s);
                assert!(front.unix_ms <= Some(800_000), "{right} meters at {now_s}");
                assert!(now_s == 1_401 || spans.containing(1_400_000).is_none());
            }
            assert_eq!(front.unix_ms, Some(800_000));
        }
    }
}

#[test]
fn nor_does_one_fast_meters_backlog() {
    for end_s in [1_500, 8_000] {
        let front = &mut after(30, Some(0));
        let rows = Vec::from_iter((600..end_s).flat_map(|second| [0, 1, 2].map(|phase| (0, phase, second))));
        assert_eq!((write(front, &rows, 9_000), front.unix_ms), (Spans::default(), None));
    }
}

/// A sound source of three meters sends the very same write, and must get its receipts.
#[test]
fn known_issue_a_sources_first_write_is_believed_though_it_is_one_fast_meters_backlog() {
    let front = &mut Front::default();
    write(front, &Vec::from_iter((0..900).flat_map(|made_s| [0, 1, 2].map(|it| (made_s, it, made_s + 600)))), 9_000);
    assert_eq!(front.unix_ms, Some(1_499_000));
}

#[test]
fn a_source_that_loses_most_of_its_meters_as_it_fails_over_gets_every_receipt() {
    let rows = rows(&[meters(0..2, 30), Meters { dead: 1_000..9_000, ..meters(2..30, 30) }]);
    for (rows_per_write, delay_s) in cuttings(&rows).flat_map(|it| [(it, 1), (it, 90_000)]) {
        let found = verdict(&rows, rows_per_write, delay_s, |_, made_s| usize::from(made_s >= 1_000));
        assert_eq!(found, [true; 4], "in writes of {rows_per_write}");
    }
}

#[test]
fn clocks_that_are_slow_by_less_than_the_silence_do_not_shorten_a_gap() {
    for right in [2, 30] {
        let rows = Vec::from_iter((0..=right).map(|key| (930, key, if key < right { 930 } else { 870 })));
        let spans = write(&mut after(right as u32 + 1, Some(780_000)), &rows, 931);
        assert_eq!(Vec::from_iter(spans.iter()), [(930_000, 930_000)]);
    }
}

#[test]
fn an_outage_does_not_bear_out_a_meter_that_was_ahead_throughout_a_boxs_first_write() {
    let right = Meters { dead: 1_000..1_300, ..meters(0..3, 10) };
    let (rows, front) = (rows(&[Meters { keys: 3..4, lead_s: 280, ..right.clone() }, right]), &mut Front::default());
    let (before, since) = rows.split_at(rows.partition_point(|it| it.0 < 1_000));
    assert!([before, since].iter().all(|rows| write(front, rows, 9_000).containing(1_100_000).is_none()));
}

#[test]
fn a_fast_meters_rows_fill_no_gap_when_they_are_sent_again() {
    let round = |second| Vec::from_iter((0..30).map(|key| (second, key, second + if key < 28 { 0 } else { 600 })));
    for (earlier_writes, from) in [(0, 27), (1, 0), (3, 0)] {
        let front = &mut after(30, Some(1_800_000));
        (0..earlier_writes).for_each(|it| _ = write(front, &round(1_800 + 30 * it), 9_000));
        for rows in [2_000, 2_030, 2_060].into_iter().flat_map(|it| [round(500).split_off(from), round(it)]) {
            assert_eq!(write(front, &rows, 9_000).containing(1_100_000), None, "after {earlier_writes} writes");
        }
    }
}

#[test]
fn a_fast_meter_is_not_borne_out_by_a_sender_that_comes_back_from_other_boxes() {
    for (back_s, keys) in [(600, 30), (900, 30), (900, 20)] {
        let round =
            |second, keys| Vec::from_iter((0..keys).map(|key| (second, key, second + if key < 28 { 0 } else { 600 })));
        let front = &mut Front::default();
        write(front, &round(0, 30), 9_000);
        assert_eq!(
            Vec::from_iter(write(front, &round(back_s + 30, keys), 9_000).iter().map(|it| it.0 / 1000)),
            [back_s + 30]
        );
    }
}

#[test]
fn missing_rows_fill_their_gap_whenever_they_come() {
    for count in [1, 2, 30] {
        let (all, front) = (rows(&[meters(0..count, 30)]), &mut Front::default());
        let (mut missing, others): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| (1_000..1_600).contains(&it.0));
        let mut spans = write(front, &others, 9_000);
        assert_eq!(spans.iter().count(), 2);
        missing.sort_by_key(|it| it.1);
        missing.chunks(7).for_each(|rows| spans.join(&write(front, rows, 9_000), PATIENCE.silence_ms()));
        assert_eq!(spans.iter().count(), 1);
    }
}

#[test]
fn a_gap_of_a_millisecond_over_the_silence_shows() {
    let sightings = [270_000, 0, 90_000, 180_001].map(|unix_ms| Sighting { meter: 1, unix_ms });
    let spans = Front::default().observe(&sightings, 3_600_000, PATIENCE, WINDOW_S as u32);
    assert_eq!(Vec::from_iter(spans.iter()), [(0, 90_000), (180_001, 270_000)]);
}

#[test]
fn a_fast_clock_covers_nothing_whether_its_rows_are_from_the_future_or_in_a_backlog() {
    for now_s in [5, 32_400] {
        let front = &mut Front::default();
        let mut spans = |rows: &[Row], now_s| Vec::from_iter(write(front, rows, now_s).iter());
        assert_eq!(spans(&[(0, 1, 0), (0, 2, 3_600)], now_s), [(0, 0)]);
        assert!(spans(&[(0, 2, 3_601)], now_s + 1_800).is_empty());
        assert_eq!(spans(&[(0, 1, 1)], now_s + 1_800), [(1_000, 1_000)]);
    }
}

#[test]
fn a_few_fast_clocks_among_many_meters_do_not_move_the_front() {
    let rows = Vec::from_iter((0..9_000).map(|key| (0, key, if key % 200 == 0 { 3_600 } else { 0 })));
    let front = &mut Front::default();
    assert_eq!(Vec::from_iter(write(front, &rows, 7_200).iter()), [(0, 0)]);
    assert_eq!((front.unix_ms, front.sample.votes_needed()), (Some(0), sample::quorum(sample::METERS_MAX)));
}

#[test]
fn a_fast_clock_does_not_bridge_a_gap_inside_a_write() {
    let right = Meters { dead: 1_000..1_300, ..meters(0..2, 10) };
    let rows = rows(&[Meters { keys: 2..3, lead_s: 450, ..right.clone() }, right]);
    assert_eq!(
        Vec::from_iter(write(&mut Front::default(), &rows, 3_890).iter()),
        [(-300_000, 990_000), (1_300_000, 3_890_000)]
    );
}

/// Writes of two minutes go to two boxes in turn, from the second window on.
fn verdict_in_turn(rows: &[Row], delay_s: i64) -> [bool; 2] {
    let (mut fronts, mut spans) = ([Front::default(), Front::default()], Spans::default());
    for (number, rows) in rows.chunk_by(|a, b| a.0.div_euclid(120) == b.0.div_euclid(120)).enumerate() {
        let made_s = rows[rows.len() - 1].0;
        let front = &mut fronts[if made_s < WINDOW_S { 0 } else { number % 2 }];
        spans.join(&write(front, rows, made_s + delay_s), PATIENCE.silence_ms());
    }
    [0, 1]
        .map(|index| spans.containing((index + 1) * WINDOW_S * 1000).is_some_and(|it| it.0 <= index * WINDOW_S * 1000))
}

#[test]
fn long_writes_through_two_boxes_leave_no_false_gap_and_hide_no_true_one() {
    for delay_s in [1, 90_000] {
        assert_eq!(verdict_in_turn(&rows(&[meters(0..1, 10), meters(1..51, 900)]), delay_s), [true; 2]);
        for lead_s in [0, 200, 400, 700] {
            let all = [Meters { lead_s, ..meters(0..1, 10) }, meters(1..51, 60)];
            let rows = rows(&all.map(|it| Meters { dead: 1_200..1_400, ..it }));
            assert_eq!(verdict_in_turn(&rows, delay_s), [true, false], "{lead_s}");
        }
    }
}

/// A backlog in writes of `write_s`, which go to the boxes in turn from its start. Then the sender goes on live, at its end.
fn gaps_of_backlog_in_turn(rows: &[Row], backlog: Range<i64>, write_s: i64, boxes: i64) -> Vec<(i64, i64)> {
    let (mut fronts, mut spans, mut passed, mut meters) = (BTreeMap::new(), Spans::default(), None, 0);
    let number = |row: &Row| match row.0 {
        it if it < backlog.start => (it - backlog.start).div_euclid(30) * boxes,
        it if it < backlog.end => (it - backlog.start) / write_s,
        it => it / 10 + 1_000,
    };
    for rows in rows.chunk_by(|a, b| number(a) == number(b)) {
        let front = fronts.entry(number(&rows[0]).rem_euclid(boxes)).or_insert_with(|| after(meters, passed));
        spans.join(&write(front, rows, backlog.end.max(rows[rows.len() - 1].0 + 1)), PATIENCE.silence_ms());
        passed = passed.max(front.unix_ms);
        meters = front.census().map_or(meters, |it| it.after(Some(meters)));
    }
    let spans = Vec::from_iter(spans.iter());
    Vec::from_iter(spans.windows(2).map(|it| (it[0].1 / 1000, it[1].0 / 1000)))
}

/// The last minutes through each box wait until the sender has gone on for a while.
#[test]
fn a_backlog_through_several_boxes_leaves_no_false_gap_wherever_the_rare_meters_fall() {
    for (write_s, boxes) in [(120, 2), (120, 3), (60, 3), (200, 2), (300, 2), (1_000, 2)] {
        for (phase_s, start_s, end_s) in [(3, 1_800, 7_200), (3, 1_740, 7_300), (400, 1_800, 7_300), (3, 2_000, 7_700)]
        {
            for (live_s, settled_s) in
                [(20 * boxes, end_s - write_s * boxes * (2 + 180 / (write_s - 10))), (1_000, end_s)]
            {
                let busy = (0..end_s + live_s).step_by(10).map(|it| (it, 0, it));
                let rare = (phase_s..end_s).step_by(900).flat_map(|it| (1..51).map(move |key| (it, key, it)));
                let mut rows = Vec::from_iter(busy.chain(rare));
                rows.sort_unstable();
                let gaps = gaps_of_backlog_in_turn(&rows, start_s..end_s, write_s, boxes);
                assert!(gaps.iter().all(|it| it.0 >= settled_s), "{gaps:?} of {end_s} s, in writes of {write_s} s");
            }
        }
    }
}

#[test]
fn a_busy_meter_that_is_set_wrong_in_such_a_backlog_hides_no_outage() {
    for (lead_s, boxes) in [(300, 2), (600, 2), (600, 3)] {
        let busy = (0..8_000).step_by(10).map(|it| (it, 0, it + if it < 2_400 { 0 } else { lead_s }));
        let others = (0..8_000).step_by(60).flat_map(|it| (1..51).map(move |key| (it, key, it)));
        let mut rows = Vec::from_iter(busy.chain(others).filter(|it| !(4_000..4_200).contains(&it.0)));
        rows.sort_unstable();
        let gaps = gaps_of_backlog_in_turn(&rows, 1_800..9_000, 120, boxes);
        assert!(gaps.iter().any(|it| it.0 <= 4_000 && it.1 >= 4_200), "{gaps:?} with a lead of {lead_s} s");
    }
}

#[test]
fn leaping_on_alone_bears_out_only_a_meter_that_once_was_right() {
    for (lead_s, is_covered) in [(0, true), (600, false)] {
        let (front, mut spans) = (&mut Front::default(), Spans::default());
        let run = |from_s: i64| Vec::from_iter((from_s..from_s + 120).step_by(10).map(|it| (it, 0, it + lead_s)));
        write(front, &[run(0), Vec::from_iter((1..51).map(|key| (0, key, 0)))].concat(), 9_000);
        (1..9).for_each(|it| spans.join(&write(front, &run(240 * it), 9_000), PATIENCE.silence_ms()));
        assert_eq!(spans.containing((250 + lead_s) * 1000).is_some(), is_covered);
    }
}

/// The spans of these writes, which each go to the box that is given with them, long after they were made.
fn spans_of_backlog(writes: impl Iterator<Item = (usize, Vec<Row>)>) -> Spans {
    let (mut fronts, mut spans, mut passed, mut meters) = (BTreeMap::new(), Spans::default(), None, 0);
    for (node, rows) in writes {
        let front = fronts.entry(node).or_insert_with(|| after(meters, passed));
        spans.join(&write(front, &rows, 9_000), PATIENCE.silence_ms());
        passed = passed.max(front.unix_ms);
        meters = front.census().map_or(meters, |it| it.after(Some(meters)));
    }
    spans
}

#[test]
fn known_issue_meters_that_each_send_their_own_backlog_leave_a_false_gap() {
    let all = rows(&[Meters { is_staggered: true, ..meters(0..20, 900) }]);
    let of = |times: Range<i64>| all.iter().copied().filter(move |it| times.contains(&it.0));
    let count_with = |missed: Vec<Vec<Row>>| {
        let [before, since] = [-300..720, 1_720..3_900].map(|times| of(times).map(|it| vec![it]));
        spans_of_backlog(before.chain(missed).chain(since).map(|it| (0, it))).iter().count()
    };
    assert_eq!(count_with(vec![of(720..1_720).collect()]), 1);
    assert!(count_with((0..20).map(|key| of(720..1_720).filter(|it| it.1 == key).collect()).collect()) > 1);
}

#[test]
fn known_issue_one_write_of_a_backlog_through_another_box_leaves_a_false_gap() {
    let all = rows(&[meters(0..2, 10), meters(2..52, 900)]);
    let count_with = |other: usize| {
        let writes = all.chunk_by(|a, b| (a.0 - 54).div_euclid(300) == (b.0 - 54).div_euclid(300));
        spans_of_backlog(writes.map(|it| (if it[0].0 == 660 { other } else { 0 }, it.to_vec()))).iter().count()
    };
    assert_eq!([0, 1].map(count_with), [1, 2]);
}
