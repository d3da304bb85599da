//! Map output and streams give each range exactly its rows, and refuse damage without panicking.

mod common;

use std::cell::Cell;
use std::sync::Arc;

use arrow::array::Scalar;
use arrow::array::*;
use arrow::compute::kernels::cmp::eq;
use arrow::compute::{cast, filter_record_batch, take};
use arrow::datatypes::{DataType, Int64Type, SchemaRef, TimeUnit};
use bytes::Bytes;
use common::*;
use proptest::prelude::*;
use xorcast_codec::{
    HeadColumns, Key, Lane, MapOutput, RunSet, StreamReader, TimeGrain, read_chunk, retain_runs, write_stream,
};
use xorcast_model::engine::{Mapped, Token, TokenRange};
use xorcast_model::{Blob, MemoryBudget, Scratch};
use xxhash_rust::xxh3::xxh3_64;

const MICROSECONDS: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

fn on_disk() -> Scratch {
    Scratch::new(MemoryBudget::new(0), std::env::temp_dir())
}

fn blobs(stream: &[u8]) -> Vec<Blob> {
    vec![Scratch::unlimited().keep(stream.to_vec()).unwrap()]
}

fn floor_times(times: &ArrayRef, seconds: i64) -> ArrayRef {
    let grain = seconds * if *times.data_type() == MICROSECONDS { SECOND } else { 1_000 * SECOND };
    let floor = |time: i64| time.div_euclid(grain).saturating_mul(grain);
    let floored = cast(times, &DataType::Int64).unwrap().as_primitive::<Int64Type>().unary::<_, Int64Type>(floor);
    cast(&floored, times.data_type()).unwrap()
}

/// A hash of all columns, with the first one's times rounded down to `grain_seconds`. Some are the extreme tokens.
fn tokens_of(keys: &RecordBatch, grain_seconds: Option<i64>) -> Vec<Token> {
    let mut columns = keys.columns().to_vec();
    if let Some(seconds) = grain_seconds {
        columns[0] = floor_times(&columns[0], seconds);
    }
    let keys = if columns.is_empty() { keys.clone() } else { batch(columns) };
    let token = |row: &Vec<u8>| match xxh3_64(row) {
        hash if hash >> 60 == 0 => 0,
        hash if hash >> 60 == 1 => Token::MAX,
        hash => hash as Token,
    };
    row_bytes(&keys).iter().map(token).collect()
}

/// Also returns how many rows the key was given.
fn map(
    rows: &RecordBatch,
    projection: &[usize],
    columns: &[usize],
    grain_seconds: Option<i64>,
    scratch: &Scratch,
) -> (MapOutput, usize) {
    let keyed = Cell::new(0);
    let tokens = |keys: &RecordBatch| {
        keyed.set(keyed.get() + keys.num_rows());
        Ok(tokens_of(keys, grain_seconds))
    };
    let time_grain = grain_seconds.map(|seconds| TimeGrain { column: columns[0], seconds });
    let key = Key { columns, time_grain, tokens: &tokens };
    (MapOutput::from_chunks(0, &rows.schema(), &chunks_of(rows), projection, &key, scratch).unwrap(), keyed.get())
}

fn map_rows(input: usize, rows: &RecordBatch, tokens: &[Token]) -> MapOutput {
    MapOutput::from_batches(input, &rows.schema(), std::slice::from_ref(rows), tokens, &Scratch::unlimited()).unwrap()
}

fn stream(mapped: &[&dyn Mapped], ranges: &[TokenRange]) -> Vec<u8> {
    let mut out = Vec::new();
    write_stream(mapped, ranges, &mut out).unwrap();
    out
}

fn whole_stream(rows: &RecordBatch) -> Vec<u8> {
    stream(&[&map_rows(0, rows, &vec![0; rows.num_rows()])], &[TokenRange::ALL])
}

fn read(input: usize, schema: SchemaRef, blobs: Vec<Blob>) -> Vec<RecordBatch> {
    StreamReader::new(input, schema, blobs).collect::<Result<_, _>>().unwrap()
}

/// Three tasks that share all tokens, with ranges that start at, and just after, tokens in use.
fn tasks(tokens: &[Token]) -> [Vec<TokenRange>; 3] {
    let mut firsts: Vec<Token> = tokens.iter().take(9).flat_map(|&token| [token, token.wrapping_add(1)]).collect();
    firsts.extend([0, 1 << 31]);
    firsts.sort();
    firsts.dedup();
    let lasts = firsts[1..].iter().map(|next| next - 1).chain([Token::MAX]);
    let ranges: Vec<_> = firsts.iter().zip(lasts).map(|(&first, last)| TokenRange { first, last }).collect();
    [0, 1, 2].map(|task| ranges.iter().copied().skip(task).step_by(3).collect())
}

fn assert_routed(mapped: &[&dyn Mapped], rows: &RecordBatch, tokens: &[Token]) {
    for ranges in tasks(tokens) {
        let is_own = |token: &Token| Some(ranges.iter().any(|range| (range.first..=range.last).contains(token)));
        let expected = filter_record_batch(rows, &tokens.iter().map(is_own).collect()).unwrap();
        let stream = stream(mapped, &ranges);
        assert_eq!(stream.is_empty(), expected.num_rows() == 0);
        assert_same_rows(&read(0, rows.schema(), blobs(&stream)), &expected);
    }
}

fn pick(picks: &[usize], rows: &RecordBatch) -> Vec<usize> {
    picks.iter().map(|pick| pick % rows.num_columns()).collect()
}

fn picks() -> impl Strategy<Value = Vec<usize>> {
    prop::collection::vec(0..99_usize, 0..4)
}

/// Puts one run's rows together again, and checks its times on the way.
fn rows_of_run(runs: &RunSet, run: usize, schema: &SchemaRef, columns: &[usize]) -> RecordBatch {
    let (constant, time) = (runs.constant(), runs.time());
    let mut lanes = vec![Lane::default(); schema.fields().len()];
    assert_eq!(runs.decode(run, &mut lanes).unwrap(), runs.rows(run));
    let head = |at| take(runs.heads().column(at), &UInt32Array::from(vec![run as u32; runs.rows(run)]), None).unwrap();
    let column = |column: usize| match constant.iter().position(|&it| it == column) {
        Some(at) => head(at),
        None => lanes[column].to_array(schema.field(column).data_type()).unwrap(),
    };
    if let Some(time) = time {
        assert_eq!(&floor_times(&column(time), 60), &head(constant.len()));
    }
    RecordBatch::try_new(schema.project(columns).unwrap().into(), columns.iter().copied().map(column).collect())
        .unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(600))]

    #[test]
    fn chunks_are_routed_by_any_key(
        seed: u64, projection in picks(), key in picks(), grain in prop::sample::select(&[1, 60, 90, 3_600, 86_400][..]),
    ) {
        let rows = any_table(seed);
        let (projection, key) = (pick(&projection, &rows), pick(&key, &rows));
        let has_grain = |column: &usize| *rows.column(*column).data_type() == MICROSECONDS && !key[1..].contains(column);
        let grain = key.first().is_some_and(has_grain).then_some(grain);
        let tokens = tokens_of(&rows.project(&key).unwrap(), grain);
        let [in_memory, spilled] = [Scratch::unlimited(), on_disk()].map(|it| map(&rows, &projection, &key, grain, &it).0);
        assert_routed(&[&in_memory], &rows.project(&projection).unwrap(), &tokens);
        for ranges in tasks(&tokens) {
            prop_assert_eq!(stream(&[&in_memory], &ranges), stream(&[&spilled], &ranges));
        }
    }

    #[test]
    fn batches_are_routed_and_weighed_by_their_tokens(seed: u64, key in picks()) {
        let rows = any_table(seed);
        let tokens = tokens_of(&rows.project(&pick(&key, &rows)).unwrap(), None);
        let half = rows.num_rows() / 2;
        let first = map_rows(0, &rows.slice(0, half), &tokens[..half]);
        let second = map_rows(0, &rows.slice(half, rows.num_rows() - half), &tokens[half..]);
        assert_routed(&[&first, &second], &rows, &tokens);

        let mut weighed = Vec::new();
        first.weigh(&mut |token, _| weighed.push(token)).unwrap();
        prop_assert_eq!(weighed, Vec::from_iter(std::collections::BTreeSet::from_iter(tokens[..half].iter().copied())));
    }

    #[test]
    fn a_run_set_chooses_one_cut_for_frames_of_several(seed: u64, key in picks(), projection in picks()) {
        let rows = any_table(seed);
        let tokens = tokens_of(&rows.project(&pick(&key, &rows)).unwrap(), None);
        // In another order, and with the columns out of step, the same values are cut in other ways.
        let shuffle = |(column, array): (u64, &ArrayRef)| {
            let picks = (0..array.len() as u64 / 2).map(|row| xxh3_64(&(row << 8 | column).to_le_bytes()) % array.len() as u64);
            take(array, &UInt64Array::from_iter_values(picks), None).unwrap()
        };
        let odd = batch((0..).zip(rows.columns()).map(shuffle).collect());
        let keyed = stream(&[&map_rows(0, &rows, &tokens)], &[TokenRange::ALL]);
        let mixed = [whole_stream(&odd), whole_stream(&rows), keyed].concat();
        let all = arrow::compute::concat_batches(&rows.schema(), [&odd, &rows, &rows]).unwrap();
        let projection = [pick(&projection, &rows), vec![0]].concat();
        let runs = RunSet::read(0, &rows.schema(), &blobs(&mixed), usize::MAX).unwrap().unwrap();
        let rebuild = |run| rows_of_run(&runs, run, &rows.schema(), &Vec::from_iter(0..rows.num_columns()));
        assert_same_rows(&Vec::from_iter((0..runs.len()).map(rebuild)), &all);

        let chunks = [chunks_of(&odd), chunks_of(&rows)].concat();
        let mut rebuilt = Vec::new();
        for runs in RunSet::from_chunks_as_cut(&rows.schema(), &chunks, &projection).unwrap() {
            rebuilt.extend((0..runs.len()).map(|run| rows_of_run(&runs, run, &rows.schema(), &projection)));
        }
        assert_same_rows(&rebuilt, &all.slice(0, odd.num_rows() + rows.num_rows()).project(&projection).unwrap());
    }

    #[test]
    fn damage_never_panics(seed: u64, hits in prop::collection::vec((any::<usize>(), 0..12_u32, 1..=255_u8), 30)) {
        let rows = any_table(seed);
        let (schema, all) = (rows.schema(), Vec::from_iter(0..rows.num_columns()));
        let (chunk, stream) = (chunks_of(&rows)[0].to_vec(), whole_stream(&rows));
        for (at, shift, bits) in hits {
            // Most of the structure is near the start.
            let hit = |bytes: &[u8]| {
                let mut bytes = bytes.to_vec();
                let at = (at % bytes.len()) >> shift;
                bytes[at] ^= bits;
                bytes
            };
            prop_assert!(read_chunk(&schema, &chunk[..at % chunk.len()], &all).is_err());
            prop_assert!(StreamReader::new(0, schema.clone(), blobs(&stream[..stream.len() - 1])).any(|it| it.is_err()));
            _ = read_chunk(&schema, &hit(&chunk), &all);
            let tokens = |keys: &RecordBatch| Ok(vec![0; keys.num_rows()]);
            let key = Key { columns: &all[..at % 2], time_grain: None, tokens: &tokens };
            if let Ok(mapped) = MapOutput::from_chunks(0, &schema, &[hit(&chunk).into()], &all[1..], &key, &Scratch::unlimited()) {
                write_stream(&[&mapped], &[TokenRange::ALL], &mut Vec::new()).unwrap();
            }
            StreamReader::new(0, schema.clone(), blobs(&hit(&stream))).for_each(drop);
            if let Ok(Some(runs)) = RunSet::read(0, &schema, &blobs(&hit(&stream)), usize::MAX) {
                (0..runs.len()).for_each(|run| _ = runs.decode(run, &mut vec![Lane::default(); all.len()]));
            }
        }
    }
}

#[test]
fn a_key_of_series_and_minute_is_worked_out_once_and_costs_no_bytes() {
    let rows = readings(400, 120, SECOND, 1);
    let (mapped, keyed) = map(&rows, &[0, 1, 2, 3, 4, 5], &[0, 2], Some(60), &Scratch::unlimited());
    assert_eq!(keyed, 37 * 2, "feeders and minutes");
    let stored: usize = chunks_of(&rows).iter().map(|chunk| chunk.len()).sum();
    let sent = stream(&[&mapped], &[TokenRange::ALL]).len();
    assert!(sent <= stored, "{sent} sent, {stored} stored");
    let mut weight = 0;
    mapped.weigh(&mut |_, bytes| weight += bytes as usize).unwrap();
    assert!(weight.abs_diff(sent) < sent / 10, "{weight} weighed, {sent} sent");

    let (narrow, _) = map(&rows, &[0, 2, 5], &[0, 2], Some(60), &Scratch::unlimited());
    assert!(stream(&[&narrow], &[TokenRange::ALL]).len() < sent / 2);
}

#[test]
fn sparse_rows_are_keyed_once_for_each_feeder_and_minute_and_reduced_as_numbers() {
    let rows = readings(20_000, 2, MINUTE, 1);
    let (mapped, keyed) = map(&rows, &[0, 1, 2, 3, 4, 5], &[0, 2], Some(60), &Scratch::unlimited());
    assert_eq!(keyed, 37 * 2);
    let (stored, sent) = (chunks_of(&rows).concat().len(), stream(&[&mapped], &[TokenRange::ALL]));
    assert!(sent.len() <= stored, "{} sent, {stored} stored", sent.len());

    let mut runs = RunSet::read(0, &rows.schema(), &blobs(&sent), usize::MAX).unwrap().unwrap();
    assert_eq!((runs.constant(), runs.time()), (&[2][..], Some(0)));
    let (spelling, mut lanes) = (runs.keep_numbers(1, 0).unwrap(), vec![Lane::default(); 6]);
    (0..runs.len()).for_each(|run| _ = runs.decode(run, &mut lanes).unwrap());
    let names = spelling.spell(&spelling.number(lanes.swap_remove(1)), &DataType::Utf8).unwrap();
    assert_same_rows(&[batch(vec![names])], &batch(vec![rows.column(1).clone()]));
}

#[test]
fn a_chunk_loses_the_runs_that_fail_a_test_of_their_heads() {
    let rows = readings(400, 120, SECOND, 1);
    let first_minute = floor_times(rows.column(0), 60).slice(0, 1);
    let is_early = |times: &ArrayRef| eq(&floor_times(times, 60), &Scalar::new(&first_minute)).unwrap();
    let retained = |time_grain| {
        let test = HeadColumns { columns: vec![0], time_grain };
        let retain = |chunk| retain_runs(&rows.schema(), chunk, &[&test], &|_, heads| Ok(is_early(heads.column(0))));
        let read = |chunk: Bytes| read_chunk(&rows.schema(), &chunk, &[0, 1, 2, 3, 4, 5]).unwrap();
        Vec::from_iter(chunks_of(&rows).iter().filter_map(|chunk| retain(chunk).unwrap()).map(read))
    };
    let early = filter_record_batch(&rows, &is_early(rows.column(0))).unwrap();
    assert!((1..rows.num_rows()).contains(&early.num_rows()));
    assert_same_rows(&retained(Some(TimeGrain { column: 0, seconds: 60 })), &early);
    assert_same_rows(&retained(None), &rows);
}

#[test]
fn inputs_lie_end_to_end_and_are_read_apart_in_bounded_batches() {
    let (left, right) = (readings(2_000, 120, SECOND, 2), any_table(3));
    let mapped = [(0, &left), (9, &right)].map(|(input, rows)| map_rows(input, rows, &vec![5; rows.num_rows()]));
    let both = stream(&[&mapped[1], &mapped[0]], &[TokenRange::ALL]).repeat(2);
    let blobs = vec![on_disk().keep(both.clone()).unwrap(), blobs(&[]).remove(0), blobs(&both).remove(0)];
    for (input, rows) in [(0, &left), (9, &right)] {
        let batches = read(input, rows.schema(), blobs.clone());
        assert!(batches.iter().all(|batch| batch.num_rows() < 9_000));
        assert_same_rows(&batches, &arrow::compute::concat_batches(&rows.schema(), [rows; 4]).unwrap());
    }
}

#[test]
fn short_streams_of_single_rows_are_compressed_by_column() {
    let numbers = || (0..20_000_u32).map(|row| row.wrapping_mul(0x9e37_79b9));
    let rows = batch(vec![
        Arc::new(Int64Array::from_iter_values(numbers().map(|it| i64::from(it % 251) + (1 << 40)))),
        Arc::new(StringArray::from_iter_values(
            numbers().map(|it| format!("phase {} tripped at the substation", it % 7)),
        )),
    ]);
    let mapped = map_rows(0, &rows, &Vec::from_iter(numbers()));
    let stream = stream(&[&mapped], &[TokenRange { first: 0, last: Token::MAX / 100 }]);
    let sent: usize = read(0, rows.schema(), blobs(&stream)).iter().map(RecordBatch::num_rows).sum();
    assert!(stream.len() < 5 * sent, "{} bytes for {sent} rows", stream.len());
}

fn noise(row: i64) -> i64 {
    (xxh3_64(&row.to_le_bytes()) >> 40) as i64
}

fn fixed_rows() -> RecordBatch {
    let rows = || 0..12_000_i64;
    batch(vec![
        Arc::new(TimestampMicrosecondArray::from_iter_values(rows().map(|row| (row / 100 + row % 3) * SECOND))),
        Arc::new(StringArray::from_iter_values(rows().map(|row| format!("M{:09}", noise(row % 100))))),
        Arc::new(Int64Array::from_iter(rows().map(|row| (row % 977 > 0).then(|| noise(row % 100) + noise(row) % 50)))),
        Arc::new(Float64Array::from_iter_values(rows().map(|row| (noise(row) % 900) as f64 / 10.0))),
    ])
}

/// XOR needs the same bytes from every machine, and chunks outlive the program that wrote them. A change in these sums
/// is a change of format, or of what old and new boxes would send for the same chunks.
#[test]
fn the_bytes_are_the_same_everywhere() {
    let rows = fixed_rows();
    let mapped = map_rows(0, &rows, &Vec::from_iter((0..12_000).map(|row| noise(row % 100) as Token)));
    let sums = [chunks_of(&rows).concat(), stream(&[&mapped], &[TokenRange::ALL])].map(|it| xxh3_64(&it));
    assert_eq!(sums, [10_549_209_652_088_024_833, 1_261_112_820_108_286_363]);
}

#[test]
fn the_bytes_of_sparse_rows_are_the_same_everywhere() {
    let rows = || 0..6_000_i64;
    let rows = batch(vec![
        Arc::new(TimestampMicrosecondArray::from_iter_values(rows().map(|row| (row % 19 / 18) * MINUTE))),
        Arc::new(StringArray::from_iter_values(rows().map(|row| format!("M{:09}", noise(row % 5_900))))),
        Arc::new(StringArray::from_iter_values(rows().map(|row| format!("F{:02}", noise(row % 5_900) % 50)))),
        Arc::new(Int64Array::from_iter(rows().map(|row| (row % 977 > 0).then(|| noise(-row) >> (row % 16))))),
    ]);
    let by = |column: usize| stream(&[&map(&rows, &[0, 1, 2, 3], &[column], None, &on_disk()).0], &[TokenRange::ALL]);
    assert_eq!(
        [chunks_of(&rows).concat(), by(1), by(2)].map(|it| xxh3_64(&it)),
        [3_575_020_981_936_946_716, 9_626_096_936_528_823_078, 7_519_390_981_482_516_980]
    );
}

/// The fixture has the chunks that 0.3.0 wrote for these rows, each after its length. Never write it again.
#[test]
fn chunks_of_format_1_are_read_and_shuffled_beside_new_ones() {
    let (rows, mut rest, mut chunks) = (fixed_rows(), &include_bytes!("fixtures/chunks-format-1.bin")[..], Vec::new());
    while let Some((len, later)) = rest.split_first_chunk() {
        let chunk;
        (chunk, rest) = later.split_at(u32::from_le_bytes(*len) as usize);
        chunks.push(Bytes::from_static(chunk));
    }
    assert_eq!(xxh3_64(&chunks.concat()), 12_158_291_985_035_595_750);
    let old = Vec::from_iter(chunks.iter().map(|chunk| read_chunk(&rows.schema(), chunk, &[0, 1, 2, 3]).unwrap()));
    assert_same_rows(&old, &rows);

    chunks.extend(chunks_of(&rows));
    let twice = arrow::compute::concat_batches(&rows.schema(), [&rows, &rows]).unwrap();
    let key = Key { columns: &[1], time_grain: None, tokens: &|keys| Ok(tokens_of(keys, None)) };
    for columns in [&[0, 1, 2, 3][..], &[1, 2], &[3, 0]] {
        let mapped = MapOutput::from_chunks(0, &rows.schema(), &chunks, columns, &key, &Scratch::unlimited()).unwrap();
        let expected = twice.project(columns).unwrap();
        assert_same_rows(&read(0, expected.schema(), blobs(&stream(&[&mapped], &[TokenRange::ALL]))), &expected);
    }
}

#[test]
fn a_run_set_keeps_the_series_and_gives_up_past_its_limit() {
    let rows = readings(100, 120, SECOND, 4);
    let read = |runs_max| RunSet::read(0, &rows.schema(), &blobs(&whole_stream(&rows)), runs_max).unwrap();
    let runs = read(200).unwrap();
    assert_eq!((runs.len(), runs.constant(), runs.time()), (200, &[1, 2][..], Some(0)));
    assert!(read(199).is_none());
}
