//! The workloads are repeatable, fit their schemas, and have the traits that the benchmarks rely on.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use tempfile::tempdir;
use xorcast_model::Window;
use xorcast_table::Table;
use xorcast_workload::{Filing, Meters, Shape, TeraSort, WINDOW};

fn meters(shape: Shape) -> Meters {
    Meters { segments: 4, nodes_per_segment: 2, rows: 900_000, shape, seed: 7, boxes: None, is_compact: false }
}

fn files(dir: &Path) -> BTreeMap<PathBuf, String> {
    let list = |dir: PathBuf| fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let paths = list(dir.join("input")).flat_map(list);
    paths.map(|path| (path.strip_prefix(dir).unwrap().into(), fs::read_to_string(&path).unwrap())).collect()
}

fn made(meters: &Meters) -> BTreeMap<PathBuf, String> {
    let dir = tempdir().unwrap();
    meters.write(dir.path(), &|_, _| ()).unwrap();
    files(dir.path())
}

/// Each row's box and cells.
fn rows(files: &BTreeMap<PathBuf, String>) -> impl Iterator<Item = (usize, Vec<&str>)> {
    files.iter().flat_map(|(path, text)| {
        let node = path.to_str().unwrap()[7..10].parse().unwrap();
        text.lines().skip(1).map(move |line| (node, line.split(',').collect()))
    })
}

#[test]
fn the_lookup_gives_each_reading_the_feeder_that_it_would_have_carried() {
    let (small, dir) = (Meters { rows: 50_000, ..meters(Shape::Metro) }, tempdir().unwrap());
    small.write_with_lookup(Default::default(), dir.path(), &|_, _| ()).unwrap();
    let (lookup, bare, whole) =
        (fs::read_to_string(dir.path().join("lookup.csv")).unwrap(), files(dir.path()), made(&small));
    let feeders: BTreeMap<_, _> = lookup.lines().skip(1).flat_map(|line| line.split_once(',')).collect();
    assert_eq!((feeders.len(), lookup.lines().count()), (2_200_000, 2_200_001));
    let joined = rows(&bare).map(|(node, cells)| (node, [&cells[..2], &[feeders[cells[1]]], &cells[2..]].concat()));
    assert!(joined.eq(rows(&whole)));
}

#[test]
fn the_bytes_depend_on_the_seed_and_not_on_threads_or_the_range_of_boxes() {
    let small = Meters { rows: 50_000, ..meters(Shape::Metro) };
    let whole = made(&small);
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let part = one_thread.install(|| made(&Meters { boxes: Some(2..5), ..small.clone() }));
    assert_eq!((whole.len(), part.len()), (8 * 15, 3 * 15));
    assert!(part.iter().all(|(path, text)| whole[path] == *text));
    assert_ne!(whole, made(&Meters { seed: 8, ..small }));
}

#[test]
fn a_compact_workload_has_the_same_rows() {
    let table = Table::parse(xorcast_workload::SCHEMA_SQL).unwrap();
    let read_back = |is_compact, names: [&str; 2]| {
        let (dir, mut text) = (tempdir().unwrap(), Vec::new());
        Meters { rows: 50_000, is_compact, ..meters(Shape::Metro) }.write(dir.path(), &|_, _| ()).unwrap();
        for batch in names.iter().flat_map(|name| table.read(dir.path().join("input/n001").join(name), name).unwrap()) {
            xorcast_table::write_csv_rows(&batch.unwrap(), &mut text).unwrap();
        }
        String::from_utf8(text).unwrap()
    };
    let plain = read_back(false, ["13.csv", "14.csv"]);
    assert!(plain.lines().count() > 100);
    assert_eq!(read_back(true, ["13.parquet", "14.csv"]), plain);
}

#[test]
fn every_file_fits_the_schema_and_the_window() {
    let (dir, last_done) = (tempdir().unwrap(), AtomicU64::new(0));
    let progress = |done, total| assert_eq!((last_done.swap(done, Ordering::Relaxed) + 1, total), (done, 120));
    let written = Meters { rows: 50_000, ..meters(Shape::Local) }.write(dir.path(), &progress).unwrap();
    let table = Table::parse(&fs::read_to_string(dir.path().join("schema.sql")).unwrap()).unwrap();
    let (mut windows, mut row_count) = (BTreeSet::<Window>::new(), 0);
    for batch in files(dir.path()).into_keys().flat_map(|path| table.read(dir.path().join(path), "file").unwrap()) {
        let batch = batch.unwrap();
        let times = batch.column(0).as_primitive::<TimestampMicrosecondType>().values();
        windows.extend(times.iter().map(|time_us| Window::containing(time_us / 1_000_000, table.window_s())));
        row_count += times.len() as u64;
    }
    assert_eq!(row_count, written.rows);
    assert_eq!(windows, [WINDOW.parse().unwrap()].into());
    assert_eq!(last_done.into_inner(), 120);
}

#[test]
fn readings_are_lost_echoed_corrected_late_and_empty_at_their_rates() {
    let files = made(&meters(Shape::Metro));
    let mut firsts = BTreeMap::new();
    let (mut count, mut echoes, mut corrections, mut nulls) = (0.0, 0.0, 0.0, 0.0);
    for (_, row) in rows(&files) {
        count += 1.0;
        nulls += f64::from(row[4].is_empty());
        if row[3] == "1" {
            corrections += 1.0;
        } else if let Some(kw) = firsts.insert((row[0], row[1]), row[4]) {
            echoes += 1.0;
            assert!(kw == row[4] || kw.is_empty() || row[4].is_empty(), "an echo has the same value");
        }
    }
    assert!((0.988..0.992).contains(&(firsts.len() as f64 / 900_000.0)));
    assert!((0.015..0.045).contains(&(echoes / count)));
    assert!((0.004..0.006).contains(&(corrections / count)));
    assert!((0.0007..0.0013).contains(&(nulls / count)));
    assert!(files[Path::new("input/n000/01.csv")].contains("T10:15:59Z"), "some rows come a file late");
}

#[test]
fn the_shape_decides_how_much_of_a_feeder_is_on_one_segment() {
    for (shape, expected) in [(Shape::Metro, 0.88..0.96), (Shape::Local, 0.93..0.99), (Shape::Scattered, 0.25..0.45)] {
        let files = made(&meters(shape));
        let mut by_feeder = BTreeMap::<&str, [u32; 4]>::new();
        rows(&files).for_each(|(node, row)| by_feeder.entry(row[2]).or_default()[node / 2] += 1);
        let at_home: u32 = by_feeder.values().map(|counts| counts.iter().max().unwrap()).sum();
        let share = f64::from(at_home) / f64::from(by_feeder.values().flatten().sum::<u32>());
        assert!(expected.contains(&share), "{shape}: {share}");
    }
}

#[test]
fn terasort_has_exactly_the_records_asked_for() {
    let dir = tempdir().unwrap();
    let written = TeraSort { boxes: 3, rows: 1000, seed: 1 }.write(dir.path(), &|_, _| ()).unwrap();
    let files = files(dir.path());
    assert!(rows(&files).all(|(_, row)| (row.len(), row[0].len(), row[1].len()) == (2, 10, 90)));
    assert_eq!(rows(&files).map(|(_, row)| row[0]).collect::<BTreeSet<_>>().len(), 1000);
    assert_eq!((written.rows, written.files), (1000, 3));
}

#[test]
fn bad_sizes_and_a_used_folder_are_refused() {
    let dir = tempdir().unwrap();
    let write = |meters: Meters| meters.write(dir.path(), &|_, _| ());
    let tiny = Meters { rows: 1, ..meters(Shape::Metro) };
    assert!(write(Meters { segments: 0, ..tiny.clone() }).is_err());
    assert!(write(Meters { boxes: Some(7..9), ..tiny.clone() }).is_err());
    write(tiny.clone()).unwrap();
    assert!(write(tiny).unwrap_err().to_string().contains("exists already"));
}

#[test]
fn an_outage_corrects_every_minute_in_the_last_file_and_meters_switch_half_way() {
    let (dir, filing) = (tempdir().unwrap(), Filing { period_s: 60, ..Filing::default() });
    let filing = Filing { corrections_share: 0.25, switched_share: 0.1, ..filing };
    Meters { rows: 150_000, ..meters(Shape::Metro) }.write_as(filing, dir.path(), &|_, _| ()).unwrap();
    let (last, earlier): (BTreeMap<_, _>, _) = files(dir.path()).into_iter().partition(|it| it.0.ends_with("14.csv"));
    let minutes = Vec::from_iter(rows(&last).filter(|(_, row)| row[3] == "2").map(|(_, row)| row[0]));
    let share = minutes.len() as f64 / (rows(&last).count() + rows(&earlier).count()) as f64;
    assert!((0.24..0.26).contains(&share) && BTreeSet::from_iter(minutes).len() == 15, "{share}");
    assert!(rows(&earlier).all(|(_, row)| row[3] != "2"));
    let feeders = BTreeSet::from_iter(rows(&earlier).map(|(_, row)| (row[1], row[2])));
    assert!((10_850..11_100).contains(&feeders.len()), "{}", feeders.len());
}

#[test]
fn an_uneven_grid_has_far_more_rows_on_its_first_segment_than_on_its_last() {
    let mut counts = [0; 4];
    rows(&made(&meters(Shape::Uneven))).for_each(|(node, _)| counts[node / 2] += 1);
    assert!(counts[0] > 2 * counts[3], "{counts:?}");
}
