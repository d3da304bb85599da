//! Abridged chunks come back byte for byte, and names that were heard before take next to nothing.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::filter_record_batch;
use bytes::Bytes;
use proptest::prelude::*;
use xorcast_codec::Roster;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::common::*;

#[derive(Default)]
struct Ends {
    own: Roster,
    theirs: Roster,
}

impl Ends {
    /// Gives the bytes a row on the air.
    fn send(&mut self, rows: &RecordBatch) -> Option<f64> {
        let chunks = chunks_of(rows);
        let abridged = Bytes::from(self.own.abridge(&rows.schema(), &chunks)?);
        assert!(self.theirs.restore(&abridged).unwrap() == chunks);
        Some(abridged.len() as f64 / rows.num_rows() as f64)
    }
}

/// All but about one row in `ratio`.
fn most_of(rows: &RecordBatch, ratio: u64, seed: u64) -> RecordBatch {
    let is_kept = |row: u64| Some(row == 0 || !xxh3_64(&(row ^ seed << 32).to_le_bytes()).is_multiple_of(ratio));
    filter_record_batch(rows, &(0..rows.num_rows() as u64).map(is_kept).collect()).unwrap()
}

fn renamed(rows: &RecordBatch, spell: impl Fn(u128) -> String) -> RecordBatch {
    let mut columns = rows.columns().to_vec();
    let names = rows.column(1).as_string::<i32>().iter().map(|name| spell(xxh3_128(name.unwrap().as_bytes())));
    columns[1] = Arc::new(StringArray::from_iter_values(names));
    batch(columns)
}

fn uuid(n: u128) -> String {
    let digits = format!("{n:032x}");
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-")
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]

    #[test]
    fn any_chunks_come_back_and_damage_never_panics(seeds: [u64; 2], hits: [(usize, u8); 20]) {
        let (tables, mut ends) = (seeds.map(|seed| any_table(seed | 0x200)), Ends::default());
        for (turn, ratio) in [2, 9, 2, 1_000, 3].into_iter().enumerate() {
            ends.send(&most_of(&tables[turn / 2 % 2], ratio, turn as u64));
        }
        let (rows, mut own) = (&tables[0], Roster::default());
        let mut abridge = |rows| own.abridge(&tables[0].schema(), &chunks_of(rows));
        let (Some(first), Some(second)) = (abridge(&most_of(rows, 9, 0)), abridge(rows)) else { return Ok(()) };
        for (at, bits) in hits {
            let (mut theirs, mut damaged) = (Roster::default(), second.clone());
            damaged[at % second.len()] ^= bits;
            theirs.restore(&first.clone().into()).unwrap();
            prop_assert!(theirs.restore(&damaged.into()).ok().is_none_or(|chunks| chunks == chunks_of(rows)));
        }
    }
}

// The readings' values take 19 bits.
const KNOWN_BYTES_MAX: f64 = 2.75;

#[test]
fn known_names_take_next_to_nothing_however_they_are_spelled() {
    type Spell = fn(u128) -> String;
    let spellings: [(Spell, f64); 5] = [
        (|n| format!("M{:09}", n % 10_u128.pow(9)), 5.7),
        (|n| format!("{:018}", n % 10_u128.pow(18)), 9.5),
        (|n| format!("eui-{:016X}", n as u64), 10.0),
        (uuid, 18.9),
        (|n| format!("{:o} High St", n as u32), 9.0),
    ];
    for (spell, stored_bytes_max) in spellings {
        let (rows, mut ends) = (renamed(&readings(10_000, 1, MINUTE, 1), spell), Ends::default());
        let stored = chunks_of(&rows).concat().len() as f64 / rows.num_rows() as f64;
        let sent = [0, 1, 2, 3].map(|minute| ends.send(&most_of(&rows, 16, minute)).unwrap());
        assert!(
            stored <= stored_bytes_max && sent[0] <= stored + 0.2 && sent[3] <= KNOWN_BYTES_MAX,
            "{stored} {sent:?}"
        );
    }
}

#[test]
fn meters_without_a_feeder_that_take_turns_are_soon_known() {
    let (rows, mut ends) = (readings(60_000, 1, MINUTE, 2).project(&[0, 1, 4, 5]).unwrap(), Ends::default());
    let sent = [0, 1, 2, 0].map(|turn| ends.send(&rows.slice(turn * 19_000, 19_000)).unwrap());
    assert!(sent[2] > 4.0 && sent[3] < KNOWN_BYTES_MAX + 0.2, "{sent:?}");
}

#[test]
fn a_roster_that_is_full_starts_again_at_both_ends() {
    let (mut ends, minute) = (Ends::default(), |seed| renamed(&readings(50_000, 1, MINUTE, seed), uuid));
    let sent = [1, 1, 2, 3, 1, 1].map(|seed| ends.send(&minute(seed)).unwrap() < KNOWN_BYTES_MAX);
    assert_eq!(sent, [false, true, false, false, false, true]);
}

#[test]
fn series_are_sent_as_they_are_and_a_roster_out_of_step_says_so() {
    assert!(Ends::default().send(&readings(100, 60, SECOND, 3)).is_none());
    let (rows, mut own) = (readings(1_000, 1, MINUTE, 3), Roster::default());
    let [_, second] = [(); 2].map(|()| own.abridge(&rows.schema(), &chunks_of(&rows)).unwrap());
    assert!(Roster::default().restore(&second.into()).is_err());
}
