//! The main job's input: one window of readings as each box receives them, a file a minute.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Int32Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use arrow::datatypes::SchemaRef;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use rayon::prelude::*;
use xorcast_table::{ParquetWriter, Table, csv_header, write_csv_rows};

use crate::folder::{Folder, Progress, Written, require};
use crate::grid::{FEEDERS_PER_BOX, METER_NUMBERS, Shape, Site, lay_out};
use crate::meter::Meter;
use crate::{BARE_SCHEMA_SQL, FEEDER_LOAD_SQL, SCHEMA_SQL, WINDOW_S, WINDOW_START_UNIX_S, random_for, register};

const BOXES_MAX: usize = 65_536;
const DAY_S: usize = 86_400;
const LOST_SHARE: f64 = 0.01;
const CORRECTED_SHARE: f64 = 0.005;
const CORRECTION_DELAY_S: f64 = 120.0;
const MEAN_DELAY_S: f64 = 1.5;
const MEAN_DELAY_PERIODS: f64 = 1.0 / 3.0;
const NULL_SHARE: f64 = 0.001;

/// Meters that report at a steady rate.
#[derive(Clone, Debug)]
pub struct Meters {
    pub segments: usize,
    pub nodes_per_segment: usize,
    /// In the whole grid. Losses, echoes and corrections together add about 2.5%.
    pub rows: u64,
    pub shape: Shape,
    pub seed: u64,
    /// Writes only these boxes' files, which are the same as in the whole.
    pub boxes: Option<Range<usize>>,
    /// Writes all but the last file as Parquet, which has the same rows in a seventh of the space.
    pub is_compact: bool,
}

/// How a collector writes its readings down.
#[derive(Clone, Copy, Debug)]
pub struct Filing {
    pub start_unix_s: i64,
    /// The readings fill this time, at the rate that gives [`Meters::rows`] in 15 minutes.
    pub window_s: usize,
    /// From one reading of a meter to the next. There are as many times more meters.
    pub period_s: usize,
    /// Each file has the rows that arrived in this time.
    pub file_s: usize,
    /// This share of each file's rows is from some window of the day before.
    pub late_share: f64,
    /// About this share of all rows comes in the last file, as after an outage, and corrects readings of every minute.
    pub corrections_share: f64,
    /// This share of the meters is switched to another feeder half way through the window.
    pub switched_share: f64,
}

impl Default for Filing {
    fn default() -> Self {
        Self {
            start_unix_s: WINDOW_START_UNIX_S,
            window_s: WINDOW_S,
            period_s: 1,
            file_s: 60,
            late_share: 0.0,
            corrections_share: 0.0,
            switched_share: 0.0,
        }
    }
}

struct Arrival {
    /// Orders the rows that arrive in one second.
    fraction: u32,
    second: u16,
    revision: u8,
    site: u32,
    values: [Option<i32>; 3],
}

impl Meters {
    pub fn write(&self, dir: &Path, progress: Progress<'_>) -> io::Result<Written> {
        self.write_from(WINDOW_START_UNIX_S, dir, progress)
    }

    /// The same readings, in the 15 minutes from this time on.
    pub fn write_from(&self, start_unix_s: i64, dir: &Path, progress: Progress<'_>) -> io::Result<Written> {
        self.write_as(Filing { start_unix_s, ..Filing::default() }, dir, progress)
    }

    pub fn write_as(&self, filing: Filing, dir: &Path, progress: Progress<'_>) -> io::Result<Written> {
        self.write_all(false, filing, dir, progress)
    }

    /// The same readings without their feeders, which the job then takes from the table in `lookup.sql` and
    /// `lookup.csv`. Its answer is the same.
    pub fn write_with_lookup(&self, filing: Filing, dir: &Path, progress: Progress<'_>) -> io::Result<Written> {
        self.write_all(true, filing, dir, progress)
    }

    fn write_all(&self, has_lookup: bool, filing: Filing, dir: &Path, progress: Progress<'_>) -> io::Result<Written> {
        require((1..=WINDOW_S).contains(&filing.window_s), "a window has 1 to 900 seconds")?;
        require(filing.window_s.is_multiple_of(filing.file_s), "a file's seconds must divide the window's")?;
        require(WINDOW_S.is_multiple_of(filing.period_s), "the period must divide 900")?;
        require((0.0..=1.0).contains(&filing.late_share), "the share of late rows must be from 0 to 1")?;
        require((0.0..=0.5).contains(&filing.corrections_share), "the share of corrections must be from 0 to 0.5")?;
        require((0.0..=1.0).contains(&filing.switched_share), "the share of switched meters must be from 0 to 1")?;
        require(!has_lookup || filing.switched_share == 0.0, "a lookup table gives each meter one feeder")?;
        let box_count = self.segments.saturating_mul(self.nodes_per_segment);
        let boxes = self.boxes.clone().unwrap_or(0..box_count);
        let meter_count = (self.rows / (WINDOW_S / filing.period_s) as u64).max(1);
        require((1..=BOXES_MAX).contains(&box_count), "a grid has 1 to 65,536 boxes")?;
        require(!boxes.is_empty() && boxes.end <= box_count, "the range of boxes must lie inside the grid")?;
        require(self.rows > 0 && meter_count <= METER_NUMBERS as u64 / 10, "a window has 1 to 1e8 meters")?;
        let (definition, job) = match has_lookup {
            true => (
                BARE_SCHEMA_SQL,
                FEEDER_LOAD_SQL.replace("FROM readings", "FROM readings JOIN meters USING (meter_id)"),
            ),
            false => (SCHEMA_SQL, FEEDER_LOAD_SQL.to_owned()),
        };
        let folder = Folder::create(dir, definition, &job, boxes.len() * filing.window_s / filing.file_s, progress)?;
        let schema = Table::parse(definition).map_err(io::Error::other)?.schema();
        let heard = lay_out(self.segments, self.nodes_per_segment, meter_count as usize, self.shape, self.seed);
        if has_lookup {
            register::write(dir, &heard, self.seed)?;
        }
        boxes
            .into_par_iter()
            .with_max_len(1)
            .try_for_each(|node| self.write_box(filing, node, &heard[node], &schema, &folder))?;
        Ok(folder.finish())
    }

    fn feeders(&self) -> usize {
        self.segments * self.nodes_per_segment * FEEDERS_PER_BOX
    }

    fn write_box(
        &self,
        Filing { start_unix_s, window_s, period_s, file_s, late_share, corrections_share, switched_share }: Filing,
        node: usize,
        sites: &[Site],
        schema: &SchemaRef,
        folder: &Folder,
    ) -> io::Result<()> {
        let random = &mut random_for(self.seed, "box", node);
        let mut meters: Vec<_> = sites.iter().map(|site| Meter::new(self.seed, site.meter_number)).collect();
        let switched = sites.iter().map(|site| site.switched(switched_share, self.feeders(), self.seed));
        // A meter's second place has its names after the switch.
        let names: Vec<_> = sites.iter().copied().chain(switched).map(|site| site.names()).collect();
        let mut outage_random = random_for(self.seed, "outage", node);
        let mut arrivals: Vec<Vec<Arrival>> = (0..window_s).map(|_| Vec::new()).collect();
        let mut late_random = random_for(self.seed, "late", node);
        let mut late_s = || {
            let is_late = late_share > 0.0 && late_random.random_bool(late_share);
            if is_late { (late_random.random_range(1..=DAY_S / WINDOW_S) * WINDOW_S) as i64 } else { 0 }
        };
        let files = window_s / file_s;
        for file in 0..files {
            let mut row_count = 0;
            let seconds = (file * file_s..(file + 1) * file_s).map(|second| {
                if second.is_multiple_of(period_s) {
                    let mean_delay_s = MEAN_DELAY_S.max(period_s as f64 * MEAN_DELAY_PERIODS);
                    for (site, meter) in meters.iter_mut().enumerate() {
                        let (values, site) = (meter.read(period_s), site + sites.len() * (2 * second / window_s));
                        send(values, site, second, mean_delay_s, random, &mut arrivals);
                        if outage_random.random_bool(corrections_share / (1.0 - corrections_share)) {
                            arrivals[window_s - 1].push(last_correction(values, site, second, &mut outage_random));
                        }
                    }
                }
                let mut rows = std::mem::take(&mut arrivals[second]);
                rows.sort_by_key(|row| row.fraction);
                row_count += rows.len();
                batch(|| start_unix_s - late_s(), &rows, &names, schema)
            });
            let (ending, content) = if self.is_compact && file + 1 < files {
                ("parquet", parquet(schema, seconds)?)
            } else {
                ("csv", csv(schema, seconds)?)
            };
            folder.write(node, file, ending, &content, row_count)?;
        }
        Ok(())
    }
}

fn csv(schema: &SchemaRef, batches: impl Iterator<Item = RecordBatch>) -> io::Result<Vec<u8>> {
    let mut file = csv_header(schema);
    for batch in batches {
        write_csv_rows(&batch, &mut file).map_err(io::Error::other)?;
    }
    Ok(file)
}

fn parquet(schema: &SchemaRef, batches: impl Iterator<Item = RecordBatch>) -> io::Result<Vec<u8>> {
    let (mut writer, mut file) = (ParquetWriter::new(schema).map_err(io::Error::other)?, Vec::new());
    for batch in batches {
        file.extend(writer.write(&batch).map_err(io::Error::other)?);
    }
    file.extend(writer.finish().map_err(io::Error::other)?);
    Ok(file)
}

/// Files a reading, and perhaps its correction, under the second when each arrives. All do so within the window.
fn send(
    values: [i32; 3],
    site: usize,
    second: usize,
    mean_delay_s: f64,
    random: &mut SmallRng,
    arrivals: &mut [Vec<Arrival>],
) {
    if random.random_bool(LOST_SHARE) {
        return;
    }
    for revision in 0..1 + u8::from(random.random_bool(CORRECTED_SHARE)) {
        let delay_s = random.sample::<f64, _>(Exp1) * mean_delay_s + f64::from(revision) * CORRECTION_DELAY_S;
        let values = values.map(|value| {
            let change = if revision > 0 { random.random_range(-40..40) } else { 0 };
            (!random.random_bool(NULL_SHARE)).then_some(value + change)
        });
        let fraction = (delay_s * 2f64.powi(32)) as u64 as u32;
        let arrival = Arrival { fraction, second: second as u16, revision, site: site as u32, values };
        arrivals[(second + delay_s as usize).min(arrivals.len() - 1)].push(arrival);
    }
}

fn last_correction(values: [i32; 3], site: usize, second: usize, random: &mut SmallRng) -> Arrival {
    let values = values.map(|value| Some(value + random.random_range(-40..40)));
    Arrival { fraction: random.random(), second: second as u16, revision: 2, site: site as u32, values }
}

fn batch(
    mut start_unix_s: impl FnMut() -> i64,
    rows: &[Arrival],
    names: &[[String; 2]],
    schema: &SchemaRef,
) -> RecordBatch {
    let times = rows.iter().map(|row| (start_unix_s() + i64::from(row.second)) * 1_000_000);
    let name = |index: usize| StringArray::from_iter_values(rows.iter().map(|row| &names[row.site as usize][index]));
    let mut columns: Vec<ArrayRef> =
        vec![Arc::new(TimestampMicrosecondArray::from_iter_values(times)), Arc::new(name(0))];
    if schema.column_with_name("feeder_id").is_some() {
        columns.push(Arc::new(name(1)));
    }
    columns.push(Arc::new(Int32Array::from_iter_values(rows.iter().map(|row| row.revision.into()))));
    for (index, field) in schema.fields()[columns.len()..].iter().enumerate() {
        let units: Decimal128Array = rows.iter().map(|row| row.values[index].map(i128::from)).collect();
        columns.push(Arc::new(units.with_data_type(field.data_type().clone())));
    }
    RecordBatch::try_new(schema.clone(), columns).expect("these are the columns of schema.sql")
}
