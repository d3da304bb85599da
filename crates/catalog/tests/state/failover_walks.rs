//! The same few files through three boxes that leave, return and are stopped, in random orders.

use std::collections::BTreeSet;

use itertools::Itertools;
use rand::prelude::*;
use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;

const WINDOWS: [Window; 2] = [WINDOW, NEXT];

fn listings(state: &State) -> Vec<(Window, File)> {
    WINDOWS
        .iter()
        .flat_map(|&window| state.files(TABLE, window, None, 99).into_iter().map(move |it| (window, it)))
        .collect()
}

/// One step. It never says that two files both count.
fn step(random: &mut StdRng, serial: u64, departed: &mut BTreeSet<NodeId>) -> Vec<Command> {
    let (node, id, by) = (NodeId(random.random_range(0..3)), random.random_range(1..3), Stamp::default());
    let source = Source::new(node, [Source::SPOOL, "north", Source::INGEST][random.random_range(0..3)]);
    let windows = if id == 1 || source.name == Source::INGEST { &WINDOWS[..1] } else { &WINDOWS };
    let receipts = windows.iter().map(|&window| receipt_of(source.clone(), window, &[id]));
    let one = match random.random_range(0..12) {
        0..5 if !departed.contains(&node) => {
            let mut delivery = Delivery { source: source.clone(), ..spooled("", id, windows) };
            for (index, (_, file)) in (0..).zip(&mut delivery.parts) {
                (file.node, file.objects) = (node, vec![object(serial * 2 + index)]);
                file.rows = 10 / windows.len() as u64;
            }
            return [intake(Intake::Deliver(delivery))]
                .into_iter()
                .chain(receipts.take(random.random_range(0..4)))
                .collect();
        }
        5 => intake(Intake::Withdraw { node, window: WINDOW, file: sha256(id).to_string(), by }),
        6 => intake(Intake::StopFeeding { node, source: None, by }),
        7 => intake(Intake::DeclareLost { node, source: None, window: None, before: nth(3), by }),
        8 => {
            *departed = &*departed ^ &[node].into();
            Command::Departed(departed.clone())
        }
        9 => dismiss(),
        _ => Command::Submit(submission(&serial.to_string())),
    };
    vec![one]
}

#[test]
fn no_file_is_dropped_unasked_and_none_is_final_twice_once_one_of_its_boxes_has_left() {
    for seed in 0..3_000 {
        let (mut random, mut state, mut departed) = (StdRng::seed_from_u64(seed), after([]), BTreeSet::new());
        for serial in 0..25 {
            for command in step(&mut random, serial, &mut departed) {
                let is_withdrawal = matches!(command, Command::Intake { intake: Intake::Withdraw { .. }, .. });
                let before = listings(&state);
                _ = state.apply(command);
                let now = listings(&state);
                let is_kept = |(_, old): &(Window, File)| now.iter().any(|(_, it)| it.content == old.content);
                assert!(is_withdrawal || before.iter().all(is_kept), "seed {seed}, step {serial}");
                let pairs = now.iter().filter(|(window, _)| *window == WINDOW).tuple_combinations();
                let is_doubled = { pairs }.any(|((_, one), (_, other))| {
                    one.content == other.content && (departed.contains(&one.node) || departed.contains(&other.node))
                });
                // A source's files that have not come are told first.
                let waits = || ["may be a copy", "has not delivered"].iter().any(|it| lacks(&state).contains(it));
                assert!(!is_doubled || waits(), "seed {seed}, step {serial}: {now:?}");
            }
        }
    }
}
