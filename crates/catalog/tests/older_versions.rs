//! Under an older cluster version, voters of its release and of this one apply the same entries. See `fixtures/README.md`.

use xorcast_catalog::{Applier, Command, Rules, State};
use xorcast_model::{Digest, cbor, wire};

type ShortDigest = [u8; 4];
/// A new epoch or else a command, its verdict, and the state after it.
type Entry = (Option<u64>, Vec<u8>, ShortDigest, ShortDigest);

fn short_digest(bytes: &[u8]) -> ShortDigest {
    *Digest::of(bytes).0.first_chunk().unwrap()
}

fn first_difference(rules: Rules, snapshot: &[u8], entries: &[Entry]) -> Option<String> {
    let (mut state, mut applier) = (cbor::decode::<State>(snapshot).unwrap(), Applier::default());
    state.set_rules(rules);
    entries.iter().enumerate().find_map(|(index, (epoch, bytes, stored_verdict, stored_state))| {
        let command = epoch.is_none().then(|| cbor::decode::<Command>(bytes).unwrap());
        let differs = |what: &str| Some(format!("entry {index}: {what}, after {command:?}"));
        if let Some(epoch) = *epoch {
            state.begin_epoch(epoch);
            applier = Applier::default();
        } else if let Some(command) = &command {
            let verdict = applier.apply(&mut state, command.clone());
            if short_digest(&cbor::encode(&verdict)) != *stored_verdict {
                return differs(&format!("the verdict is now {verdict:?}"));
            }
        }
        if short_digest(&cbor::encode(&state)) == *stored_state { None } else { differs("the snapshot differs") }
    })
}

#[track_caller]
fn assert_replays(rules: Rules, stored: &[u8]) {
    let logs: Vec<(Vec<u8>, Vec<Entry>)> = wire::decode_compressed(stored).unwrap();
    let differences = Vec::from_iter(logs.iter().filter_map(|(snapshot, log)| first_difference(rules, snapshot, log)));
    let shortest = differences.iter().min_by_key(|it| it.len());
    assert_eq!(shortest, None, "{} of {} logs differ", differences.len(), logs.len());
}

#[test]
fn the_logs_of_0_6_0_give_the_same_verdicts_and_snapshots_at_every_entry() {
    assert_replays(Rules::V1, include_bytes!("fixtures/logs-0.6.0.bin"));
}

#[test]
fn the_logs_of_0_7_0_give_the_same_verdicts_and_snapshots_at_every_entry() {
    assert_replays(Rules::V2, include_bytes!("fixtures/logs-0.7.0.bin"));
}

#[test]
fn the_logs_of_0_8_0_give_the_same_verdicts_and_snapshots_at_every_entry() {
    assert_replays(Rules::V3, include_bytes!("fixtures/logs-0.8.0.bin"));
}
