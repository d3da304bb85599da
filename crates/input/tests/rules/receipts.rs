//! What makes a window whole.

use itertools::Itertools;
use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

#[test]
fn files_and_receipts_may_come_in_any_order_and_twice_and_only_the_last_of_them_makes_a_window_whole() {
    let commands = [spool(1, &[WINDOW]), spool(2, &[WINDOW, NEXT]), receipt(WINDOW, &[1, 2]), open(0, &[], false)];
    for order in commands.iter().permutations(commands.len()) {
        let mut state = after([]);
        for (done, command) in (1..).zip(&order) {
            state.apply((*command).clone()).unwrap();
            let is_whole = commands[..3].iter().all(|it| order[..done].contains(&it));
            assert_eq!(lacks_after(&mut state, (*command).clone()).is_empty(), is_whole, "{order:?}");
        }
        assert_eq!(rows(&state), [10, 5]);
    }
}

#[test]
fn a_correction_waits_for_a_receipt_of_its_window_or_a_later_one() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1])]);
    let job = pin(&mut state, WINDOW);
    assert_eq!(lacks_after(&mut state, spool(2, &[WINDOW, NEXT])), "n000 has delivered a file that no receipt names");
    assert_eq!(job.since(&state).later_rows, 5);
    assert!(!lacks_after(&mut state, receipt(Window { start_unix_s: 0 }, &[2])).is_empty());
    assert_eq!(lacks_after(&mut state, receipt(NEXT, &[2, 3])), "");
    assert_eq!(lacks_after(&mut state, receipt(WINDOW, &[4])), "n000 has not delivered \"4.csv\"");
}

#[test]
fn a_refused_file_holds_back_the_windows_whose_receipts_name_it() {
    let reject = |id| {
        let rejection =
            Rejection { name: format!("{id}.csv"), reason: "line 3".into(), windows: [NEXT].into(), unpacked: None };
        intake(Intake::Reject { source: Source::new(BOX, Source::SPOOL), via: BOX, sha256: sha256(id), rejection })
    };
    let mut state = after([spool(1, &[WINDOW]), reject(2), reject(3), receipt(WINDOW, &[1, 2])]);
    assert_eq!(lacks(&state), "n000 refused \"2.csv\" (line 3); n000 has not delivered \"2.csv\"");
    assert_eq!(lacks_after(&mut state, dismiss()), "");
}

#[test]
fn a_file_that_is_listed_in_parts_is_acknowledged_with_the_last() {
    let whole = Delivery { set_aside_rows: 3, ..spooled(Source::SPOOL, 1, &[WINDOW, NEXT]) };
    let half = Delivery { parts: whole.parts[..1].to_vec(), is_complete: false, ..whole.clone() };
    let mut state = after([receipt(WINDOW, &[1]), intake(Intake::Deliver(half))]);
    assert_eq!(lacks(&state), "n000 has not delivered \"1.csv\"");
    assert_eq!(lacks_after(&mut state, intake(Intake::Deliver(whole))), "");
    assert_eq!((pin_all(&mut state, &[WINDOW, NEXT], &[]).reading.set_aside_rows, rows(&state)), (3, vec![5, 5]));
}

/// Each of these took minutes, in which no voter answered.
#[test]
fn an_entry_costs_no_more_for_all_that_came_before_it() {
    let (mut state, began) = (after([]), std::time::Instant::now());
    for window in 0..12 {
        state
            .apply(receipt(
                Window { start_unix_s: window * 900 },
                &Vec::from_iter((1..=10_000).map(|id| id + 10_000 * window as u64)),
            ))
            .unwrap();
    }
    let year = Vec::from_iter((0..35_040).map(|index| Window { start_unix_s: NEXT.start_unix_s - index * 900 }));
    for (id, windows) in (1_000_000..).zip(year.chunks(256)) {
        let part = |(chunk, &window)| (window, File { objects: vec![object(id).excerpt(chunk, 1, 9)], ..file(1, 0) });
        let parts = (0..).zip(windows.iter().rev()).map(part).collect();
        let (is_complete, listed_from) = (windows.last() == year.last(), Some(window_after(windows[0], 900)));
        assert!(is_new(
            &mut state,
            intake(Intake::Deliver(Delivery { is_complete, listed_from, ..delivery(Source::SPOOL, parts) }))
        ));
    }
    let withdraw =
        Intake::Withdraw { whom: Whom::Box(NodeId(1)), window: WINDOW, file: "0.csv".into(), by: Stamp::default() };
    state.clone().apply(intake(withdraw)).unwrap();
    [expire(0), expire(1 << 40)].into_iter().for_each(|command| _ = state.apply(command).unwrap());
    assert_eq!(state.object_count(), 0);
    assert!(began.elapsed().as_secs() < 60, "{:?}", began.elapsed());
}

#[test]
fn a_refusal_is_remembered_for_as_long_as_a_window_waits_for_its_file() {
    let rejection = Rejection { name: "1.csv".into(), reason: "line 1".into(), windows: [NEXT].into(), unpacked: None };
    let reject =
        intake(Intake::Reject { source: Source::new(BOX, Source::SPOOL), via: BOX, sha256: sha256(1), rejection });
    let spared = [(TABLE.into(), [WINDOW].into())].into();
    let expiry = age(1 << 41, Some(10), spared);
    let mut state = after([reject, receipt(WINDOW, &[1]), expire(0), expiry]);
    assert!(lacks(&state).starts_with("n000 refused"), "{}", lacks(&state));
    assert_eq!(lacks_after(&mut state, dismiss()), "");
}
