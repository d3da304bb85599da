//! Lookup indexes, and joins with them. The input spells out a lookup table and readings with the same type of key.

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take;
use xorcast_codec::{HeadColumns, Join, JoinKind, Lookup, read_chunk};
use xorcast_model::Scratch;

use crate::codec::column;
use crate::tables::{assert_same_rows, batch, chunks_of, row_bytes};

/// All rows may have one key, and the result is then the square of this.
const ROWS_MAX: usize = 200;

/// The result must be that of comparing every row with every other.
pub fn run(input: &[u8]) {
    let Some((&[kind, key, value], rest)) = input.split_first_chunk() else { return };
    let steps = rest.as_chunks::<3>().0;
    let Some(len) = Some((steps.len() / 4).min(ROWS_MAX)).filter(|&len| len > 0) else { return };
    let kind = [JoinKind::Inner, JoinKind::Left, JoinKind::Semi, JoinKind::Anti][usize::from(kind % 4)];
    let has_values = matches!(kind, JoinKind::Inner | JoinKind::Left);
    let columns: Vec<_> =
        [key, 1, key, value].into_iter().zip(steps.chunks(len)).map(|it| column(it.0, it.1)).collect();
    let (readings, table) = (batch(columns[..2].to_vec()), batch(columns[2..3 + usize::from(has_values)].to_vec()));

    let lookup = Lookup::build(&table.schema(), 1, &|visit| visit(table.clone()), |_| Scratch::unlimited()).unwrap();
    let (schema, key) = (readings.schema(), HeadColumns { columns: vec![0], time_grain: None });
    let join = Join { schema: &schema, lookup: &lookup, kind, key: &key, keys_of: &|keys| Ok(keys.clone()) };
    let (expected, mut joined) = (compare_all(&readings, &table, kind), Vec::new());
    let all = Vec::from_iter(0..expected.num_columns());
    let mut read = |chunk: bytes::Bytes| read_chunk(&expected.schema(), &chunk, &all).map(|rows| joined.push(rows));
    join.run(&chunks_of(&readings), &mut read).unwrap();
    assert_same_rows(&joined, &expected);
}

fn compare_all(readings: &RecordBatch, table: &RecordBatch, kind: JoinKind) -> RecordBatch {
    let [wanted, listed] = [readings, table].map(|rows| row_bytes(&rows.project(&[0]).unwrap()));
    let mut pairs = Vec::new();
    for (row, key) in (0..).zip(&wanted) {
        let is_match = |&other: &u32| listed[other as usize] == *key && readings.column(0).is_valid(row as usize);
        let matches = Vec::from_iter((0..listed.len() as u32).filter(is_match));
        match (kind, matches.is_empty()) {
            (JoinKind::Inner | JoinKind::Left, false) => pairs.extend(matches.into_iter().map(|it| (row, Some(it)))),
            (JoinKind::Left | JoinKind::Anti, true) | (JoinKind::Semi, false) => pairs.push((row, None)),
            _ => {}
        }
    }
    let own = UInt32Array::from_iter_values(pairs.iter().map(|pair| pair.0));
    let other = UInt32Array::from_iter(pairs.iter().map(|pair| pair.1));
    let rows_of = |columns: &[ArrayRef], rows| Vec::from_iter(columns.iter().map(|it| take(it, rows, None).unwrap()));
    batch([rows_of(readings.columns(), &own), rows_of(&table.columns()[1..], &other)].concat())
}

/// A few meters with a reading each second, for each kind of join and type of key.
pub fn seeds() -> Vec<Vec<u8>> {
    let column = |step: fn(u8) -> [u8; 3]| (0..40).flat_map(step).collect::<Vec<u8>>();
    let columns = [
        column(|row| [0, 0, row % 4]),
        column(|row| [2, 0, u8::from(row % 4 == 0)]),
        column(|row| [0, 0, row / 2 + 1]),
        column(|row| [1, 1, row]),
    ];
    (0..32).map(|seed| [vec![seed / 8, seed % 8, seed * 7], columns.concat()].concat()).collect()
}
