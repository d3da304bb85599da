//! Plays histories under the old rules, converts their states, and compares what the old and the new one say.

mod compare;
mod history;
mod untraced;

use xorcast_legacy::Replica;
use xorcast_legacy::state::Command;
use xorcast_model::wire;

use crate::compare::Pair;

const HISTORIES: u64 = 1_000;

fn check(replica: &Replica, commands: &[Command]) -> Result<(), String> {
    let pair = Pair::of(replica)?;
    pair.check_input()?;
    pair.check_jobs()?;
    pair.check_results()?;
    pair.check_files_that_come_again(commands)?;
    pair.check_later_withdrawals()
}

#[track_caller]
fn assert_none(failures: Vec<String>) {
    assert!(failures.is_empty(), "{} differ:\n{}", failures.len(), failures[..failures.len().min(20)].join("\n"));
}

#[test]
fn every_stored_log_says_the_same_once_it_is_converted() {
    let stored: [&[u8]; 2] =
        [include_bytes!("../fixtures/logs-0.5.0.bin"), include_bytes!("../fixtures/logs-third-rules.bin")];
    let logs = stored.into_iter().flat_map(|it| wire::decode_compressed::<Vec<(Vec<Command>, Vec<u8>)>>(it).unwrap());
    let of_0_4_0 = wire::decode_compressed(include_bytes!("../fixtures/commands-0.4.0.bin")).unwrap();
    let failures = logs.map(|(commands, _)| commands).chain([of_0_4_0]).enumerate().filter_map(|(log, commands)| {
        let (mut replica, step) = (Replica::default(), commands.len().div_ceil(8));
        (1..=commands.len()).find_map(|count| {
            _ = replica.apply_once(count as u64, commands[count - 1].clone());
            let outcome = (commands.len() - count).is_multiple_of(step).then(|| check(&replica, &commands[..count]));
            outcome?.err().map(|error| format!("log {log} after {count} commands: {error}"))
        })
    });
    assert_none(failures.collect());
}

/// `XORCAST_HISTORIES=7..8` plays those seeds, and tells the story of a single one.
#[test]
fn random_histories_say_the_same_once_they_are_converted() {
    let chosen = std::env::var("XORCAST_HISTORIES").ok().map(|range| {
        let (first, end) = range.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let seeds = chosen.unwrap_or(0..HISTORIES);
    let failures = seeds.clone().filter_map(|seed| {
        let (replica, commands) = history::play(seed, seeds.end - seeds.start == 1);
        check(&replica, &commands).err().map(|error| format!("seed {seed}, {} commands: {error}", commands.len()))
    });
    assert_none(failures.collect());
}
