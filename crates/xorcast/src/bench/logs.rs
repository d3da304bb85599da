//! The boxes' logs, which outlast a kill and need no working grid.

use std::fs;
use std::ops::Range;

use anyhow::Result;
use chrono::DateTime;

use crate::cluster::Cluster;

pub fn read(cluster: &Cluster, node: &str) -> Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(cluster.log_path(node))?).into_owned())
}

/// Each with its time, and without its level.
pub fn entries<'a>(log: &'a str, unix_s: &Range<f64>) -> impl Iterator<Item = (f64, &'a str)> {
    let entry = |line: &'a str| {
        let (time, rest) = line.split_once(' ')?;
        let at = DateTime::parse_from_rfc3339(time).ok()?.timestamp_micros() as f64 / 1e6;
        Some((at, rest.trim_start().split_once(' ')?.1))
    };
    log.lines().filter_map(entry).filter(|(at, _)| unix_s.contains(at))
}
