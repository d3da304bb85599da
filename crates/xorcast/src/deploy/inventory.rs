//! Turns a list of real boxes into a network configuration.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;

use anyhow::Result;
use serde::Deserialize;
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::{BoxConfig, Medium, NetworkConfig, SegmentConfig};

use crate::exit::bad_file;
use crate::files::read_text;

const LINK_PORT: u16 = 7301;
const GROUP_PORT: u16 = 7302;
/// In the range that RFC 2365 leaves to an organisation. Segment `i` has this address plus `i`.
const FIRST_GROUP: Ipv4Addr = Ipv4Addr::new(239, 192, 0, 1);

#[derive(Deserialize)]
struct Row {
    name: String,
    address: Ipv4Addr,
    segment: u16,
    /// Our share of the segment.
    mbps: Option<f64>,
}

/// Reads a CSV file with the columns `name`, `address`, `segment` and, unless `default_bits_per_second` is given, `mbps`.
pub fn read(path: &Path, default_bits_per_second: Option<u64>) -> Result<NetworkConfig> {
    let text = read_text(path)?;
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(text.as_bytes());
    let header = reader.headers().map_err(bad_file(path))?.iter().map(str::to_lowercase).collect();
    reader.set_headers(header);
    let mut shares = BTreeMap::new();
    let mut boxes = Vec::new();
    for (id, row) in (0..u16::MAX).zip(reader.deserialize()) {
        let Row { name, address, segment, mbps } = row.map_err(bad_file(path))?;
        let Some(share) = mbps.map(|mbps| (mbps * 1e6) as u64).or(default_bits_per_second) else {
            return Err(bad_file(path)(format!("state our share of segment {segment}, by a column `mbps` or --mbps")));
        };
        if *shares.entry(segment).or_insert(share) != share {
            return Err(bad_file(path)(format!("segment {segment} is given two different shares")));
        }
        let address = Some(SocketAddrV4::new(address, LINK_PORT));
        boxes.push(BoxConfig { id: NodeId(id), name, segment: SegmentId(segment), address });
    }
    let segment = |(id, share_bits_per_second)| {
        let group = SocketAddrV4::new((FIRST_GROUP.to_bits() + u32::from(id)).into(), GROUP_PORT);
        SegmentConfig { id: SegmentId(id), share_bits_per_second, medium: Medium::Udp { group } }
    };
    Ok(NetworkConfig { segments: shares.into_iter().map(segment).collect(), boxes })
}
