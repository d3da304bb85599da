//! The lookup table that gives each meter's feeder, for readings that do not.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use rand::Rng;

use crate::grid::{METER_NUMBERS, Site};
use crate::{LOOKUP_SQL, random_for};

/// The meters of 400 boxes. A smaller grid has a table of this size too, as one district of a utility would.
const METERS_MIN: usize = 2_200_000;

/// Writes `lookup.sql` and `lookup.csv`.
pub(crate) fn write(dir: &Path, heard: &[Vec<Site>], seed: u64) -> io::Result<()> {
    let mut sites = BTreeMap::from_iter(heard.iter().flatten().map(|&site| (site.meter_number, site)));
    let (random, known) = (&mut random_for(seed, "register", 0), Vec::from_iter(sites.values().copied()));
    while sites.len() < METERS_MIN {
        let (meter_number, neighbour) = (random.random_range(0..METER_NUMBERS), random.random_range(0..known.len()));
        sites.entry(meter_number).or_insert(Site { meter_number, ..known[neighbour] });
    }
    fs::write(dir.join("lookup.sql"), LOOKUP_SQL)?;
    let mut file = BufWriter::new(fs::File::create(dir.join("lookup.csv"))?);
    writeln!(file, "meter_id,feeder_id")?;
    sites.values().try_for_each(|site| writeln!(file, "{}", site.names().join(",")))?;
    file.flush()
}
