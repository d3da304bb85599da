//! An ordinary day, in which nothing needs an operator.

use std::time::{Duration, UNIX_EPOCH};

use super::{File, Spools, WINDOW_S};
use crate::harness::eventually;

const BOXES: usize = 30;
const FAULTY: usize = 12;
const WINDOWS: i64 = 3;
const FILE_S: i64 = 5;

/// Each window's first file also corrects a reading of the window before.
fn file(spools: &Spools, node: &str, start: i64, is_correcting: bool) -> File {
    let correction = format!("{},{node},100\n", spools.time(start - 1));
    let readings = spools.file(&format!("{start}.csv"), node, start..start + FILE_S);
    readings.followed_by(if is_correcting { &correction } else { "" })
}

#[test]
fn corrections_cross_the_close_while_a_dozen_boxes_come_and_go() {
    let names = Vec::from_iter((0..BOXES).map(|index| format!("n{index:03}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let spools = Spools::on(&format!("--segments 2 --nodes-per-segment {} -s {FAULTY}", BOXES / 2), &names);
    let first = spools.next_window();
    let corrects = |start: i64| start % WINDOW_S == 0 && start > first * WINDOW_S;
    let files = |node, starts: &[i64]| Vec::from_iter(starts.iter().map(|&it| file(&spools, node, it, corrects(it))));
    let vouch = |node, window, files: Vec<File>| spools.drop_in(node, &spools.receipt(window, &Vec::from_iter(&files)));

    let faults = [("kill", "restart"), ("pause", "resume"), ("cut", "heal"), ("slow", "heal")];
    for (turn, start) in (first * WINDOW_S..(first + WINDOWS + 1) * WINDOW_S).step_by(FILE_S as usize).enumerate() {
        let victims = Vec::from_iter((0..FAULTY).map(|it| names[(turn * 11 + it * 7) % BOXES]));
        let groups = || faults.iter().zip(victims.chunks(FAULTY / faults.len()));
        groups().for_each(|((strike, _), group)| spools.fault(&format!("{strike} {}", group.join(" "))));
        let end = UNIX_EPOCH + Duration::from_secs((spools.start_unix_s + start + FILE_S) as u64);
        std::thread::sleep(end.duration_since(std::time::SystemTime::now()).unwrap_or_default());
        for (index, &node) in names.iter().enumerate() {
            spools.drop_in(node, &files(node, &[start])[0]);
            if start % WINDOW_S != 0 {
                vouch(node, start / WINDOW_S, files(node, &[start - FILE_S, start]));
            } else if corrects(start) && index % 2 == 0 {
                // The other half leave it to the next window's receipt to name the correction.
                vouch(node, start / WINDOW_S - 1, files(node, &[start - WINDOW_S, start - FILE_S, start]));
            }
        }
        groups().for_each(|((_, mend), group)| spools.fault(&format!("{mend} {}", group.join(" "))));
    }

    eventually("all is taken", || names.iter().all(|node| spools.waiting(node).is_empty()));
    let corrected = String::from_iter(names.iter().map(|node| format!("{node},11,110\n")));
    for window in first..first + WINDOWS {
        spools.result(window, "", |rows, _| rows == corrected);
        for rows in spools.new_finals(window) {
            let is_whole =
                |(row, node): (&str, &&str)| [",10,10", ",11,110"].iter().any(|it| row == format!("{node}{it}"));
            assert!(
                rows.lines().count() == BOXES && rows.lines().zip(&names).all(is_whole),
                "a final result is {rows}"
            );
        }
    }
    assert!(names.iter().all(|node| !spools.folder(node).join("refused").exists()));
}
