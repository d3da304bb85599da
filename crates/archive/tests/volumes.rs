use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::prelude::*;
use xorcast_archive::{Index, Writer, keep_rows};
use xorcast_model::Window;
use xorcast_model::engine::{WantedCells, WantedValues};

fn volume(outputs: &[Vec<u8>], key: Option<&str>) -> (Index, BTreeMap<u32, Bytes>) {
    let mut writer = Writer::new(key.map(str::to_owned), 64 << 20);
    for (index, output) in (0..).zip(outputs) {
        assert!(writer.push(Window { start_unix_s: index / 2 }, output.clone()));
    }
    let chunks = writer.finish().unwrap();
    (Index::read(&chunks[0]).unwrap(), (0..).zip(chunks).collect())
}

fn wanted(place: usize, text: &str, are_integers: bool) -> WantedCells {
    let values = WantedValues { texts: [text.to_owned()].into(), are_integers };
    WantedCells { places: (0..4).collect(), values: [(place, values)].into() }
}

fn random_output(rng: &mut SmallRng) -> Vec<u8> {
    const ODD: [&str; 12] = [
        "",
        "\"\"",
        "-0.0",
        "007",
        "1e-07",
        "nan",
        "\"a,\"\"b\nc\"",
        "é",
        "True",
        "-9223372036854775808",
        "1.",
        "0.10",
    ];
    let mut text = ["at,key,a,b\n", "at,key,a,c\n"].choose(rng).unwrap().to_string();
    for _ in 0..*[0, 1, 30, 4_000].choose(rng).unwrap() {
        let mut cell = |limit: i64| match rng.random_range(0..10) {
            0 => ODD.choose(rng).unwrap().to_string(),
            1 => rng.random::<f64>().to_string(),
            2 => (rng.random::<i64>() >> rng.random_range(0..63)).to_string(),
            _ => rng.random_range(-limit..limit).to_string(),
        };
        let cells = [cell(20), cell(1_000), cell(1 << 40)].join(",");
        text += &format!("2027-{:02}-31T23:59:{:02}Z,{cells}\n", rng.random_range(0..15), rng.random_range(0..62));
    }
    match rng.random_range(0..12) {
        0 => text[..text.len() - 1].into(),
        1 => (text + "a \"short\n").into(),
        2 => (0..rng.random_range(0..3_000)).map(|_| rng.random()).collect(),
        _ => text.into(),
    }
}

#[test]
fn any_bytes_come_back_and_a_key_gives_just_its_rows() {
    for seed in 0..20 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let outputs = Vec::from_iter((0..rng.random_range(1..12)).map(|_| random_output(rng)));
        let (index, chunks) = volume(&outputs, Some("key"));
        for (member, output) in (0..).zip(&outputs) {
            let needed = index.chunks_of(&[member]).into_iter().map(|it| (it, chunks[&it].clone())).collect();
            assert_eq!(&index.unpack(&[member], &needed).unwrap()[0], output);
            let Some(table) = index.table_of(member).map(|it| &index.tables()[it]) else { continue };
            for key in ["7", "", "a,\"b\nc", "absent"] {
                let wanted = wanted(1, key, false);
                let read = Vec::from_iter(table.chunks_with(&wanted).iter().map(|it| chunks[it].clone()));
                assert!(read.len() <= 3, "{} of {}", read.len(), chunks.len());
                let lines = |csv: &[u8]| BTreeSet::from_iter(csv.split(|&it| it == b'\n').map(<[u8]>::to_vec));
                let rows = table.select(&read, &wanted, |it| it == member).unwrap();
                assert_eq!(lines(&rows.csv), lines(&keep_rows(output, 1, &wanted.values[&1].texts)), "{seed}");
            }
        }
    }
}

#[test]
fn an_integer_is_looked_up_only_where_it_has_one_spelling() {
    for (output, rows) in [("k,v\n7,1\n8,2\n", 1), ("k,v\n7.0,1\n8,2\n", 2)] {
        let ((index, chunks), wanted) = (volume(&[output.into()], Some("k")), wanted(0, "7", true));
        assert_eq!(index.tables()[0].select(&[chunks[&1].clone()], &wanted, |_| true).unwrap().members.len(), rows);
    }
}

#[test]
fn damage_gives_an_error_and_never_other_bytes() {
    let output = Vec::from("k,at,v\nb,2027-01-05T10:15:00Z,1.5\na,,\"x,y\"\n");
    let (_, chunks) = volume(std::slice::from_ref(&output), None);
    for (number, bit) in chunks.iter().flat_map(|(&number, it)| (0..8 * it.len()).map(move |bit| (number, bit))) {
        let (mut chunks, mut damaged) = (chunks.clone(), chunks[&number].to_vec());
        damaged[bit / 8] ^= 1 << (bit % 8);
        chunks.insert(number, damaged.into());
        let read = Index::read(&chunks[&0]).and_then(|index| index.unpack(&[0], &chunks));
        assert!(read.is_err() || read.unwrap()[0] == output);
    }
}

/// Release 0.6.0 wrote these chunks. Never make them anew.
#[test]
fn a_stored_volume_gives_the_bytes_that_went_in() {
    let outputs = [
        "feeder,minute,kw,note\nF2,2027-01-05T10:15:00Z,-0.050,\nF1,2027-01-05T10:16:00Z,230.1,\"a,b\"\nF1,,1e-07,\"\"\n",
        "feeder,minute,kw,note\nF1,2027-01-05T10:16:00Z,12,x\nF1,2027-01-05T10:17:00Z,14,x\n",
        "not\nCSV",
    ];
    let chunks = BTreeMap::from_iter(
        (0..).zip(include_str!("volume-0.6.0.hex").lines().map(|line| Bytes::from(hex::decode(line).unwrap()))),
    );
    assert_eq!(Index::read(&chunks[&0]).unwrap().unpack(&[0, 1, 2], &chunks).unwrap(), outputs.map(Vec::from));
}

#[test]
fn an_output_without_rows_may_lie_between_those_of_other_columns() {
    let outputs = ["a,b\n1,2\n", "b,a\n", "a,b\n3,4\n", "a,a\n", "a,b\n5,6\n"].map(|it| it.as_bytes().to_vec());
    let (index, chunks) = volume(&outputs, None);
    assert_eq!(index.unpack(&[0, 1, 2, 3, 4], &chunks).unwrap(), outputs);
    let (index, chunks) = volume(&outputs[1..], None);
    assert_eq!(index.unpack(&[1, 0, 3], &chunks).unwrap(), [2, 1, 4].map(|it| outputs[it].clone()));
}
