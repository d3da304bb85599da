//! One description of the whole network, for all boxes and emulators. The keys stand apart from it.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::{fmt, io};

use ring::rand::{SecureRandom, SystemRandom};
use serde::{Deserialize, Serialize};
use xorcast_model::{Grid, Member, NodeId, SegmentId};

use crate::protocol::Topology;

/// Below this, heartbeats alone would fill a segment.
const SHARE_BITS_PER_SECOND_MIN: u64 = 1_000_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkConfig {
    pub segments: Vec<SegmentConfig>,
    pub boxes: Vec<BoxConfig>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SegmentConfig {
    pub id: SegmentId,
    /// Our share of the segment, framing included. All boxes together stay within it.
    pub share_bits_per_second: u64,
    pub medium: Medium,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Medium {
    /// A real segment, with its multicast address.
    Udp { group: SocketAddrV4 },
    /// An emulator process, which runs on the same machine as the segment's boxes.
    Emulated {
        /// Where other emulators and the control client reach it.
        address: SocketAddr,
        wire_bits_per_second: u64,
        /// The share of frames that each receiver loses, independently.
        loss: f64,
        /// The round trip between segments. A frame from another segment takes half of it to arrive.
        #[serde(default)]
        round_trip_ms: u16,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BoxConfig {
    pub id: NodeId,
    pub name: String,
    pub segment: SegmentId,
    /// The box's own address and UDP port. An emulated segment needs none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<SocketAddrV4>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad network configuration: {0}")]
pub struct ConfigError(pub(crate) String);

impl From<ConfigError> for io::Error {
    fn from(error: ConfigError) -> Self {
        Self::new(io::ErrorKind::InvalidInput, error)
    }
}

impl NetworkConfig {
    /// `grid` on emulated segments, whose whole capacity is ours.
    pub fn emulated(
        grid: &Grid,
        bits_per_second: u64,
        loss: f64,
        address_of: impl Fn(SegmentId) -> SocketAddr,
    ) -> Self {
        let segment = |id| SegmentConfig {
            id,
            share_bits_per_second: bits_per_second,
            medium: Medium::Emulated {
                address: address_of(id),
                wire_bits_per_second: bits_per_second,
                loss,
                round_trip_ms: 0,
            },
        };
        let boxes = grid.members.iter().map(|(&id, member)| BoxConfig {
            id,
            name: member.name.clone(),
            segment: member.segment,
            address: None,
        });
        Self { segments: grid.segments().into_iter().map(segment).collect(), boxes: boxes.collect() }
    }

    /// `grid` on emulators at consecutive ports of one machine.
    pub fn emulated_on(grid: &Grid, bits_per_second: u64, loss: f64, host: IpAddr, first_port: u16) -> Self {
        Self::emulated(grid, bits_per_second, loss, |segment| SocketAddr::new(host, first_port + segment.0))
    }

    pub fn grid(&self) -> Grid {
        let member = |config: &BoxConfig| (config.id, Member { name: config.name.clone(), segment: config.segment });
        Grid { members: self.boxes.iter().map(member).collect() }
    }

    pub(crate) fn topology(&self) -> Result<Topology, ConfigError> {
        self.validate()?;
        Ok(Topology::new(self.grid(), |id| self.segment(id).map_or(0, |segment| segment.share_bits_per_second)))
    }

    pub fn segment(&self, id: SegmentId) -> Result<&SegmentConfig, ConfigError> {
        let found = self.segments.iter().find(|segment| segment.id == id);
        found.ok_or_else(|| ConfigError(format!("there is no segment {}", id.0)))
    }

    pub fn find_box(&self, id: NodeId) -> Result<&BoxConfig, ConfigError> {
        self.boxes.iter().find(|config| config.id == id).ok_or_else(|| ConfigError(format!("there is no box {id}")))
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        let refuse = |reason: String| Err(ConfigError(reason));
        let is_real = |segment: &SegmentConfig| matches!(segment.medium, Medium::Udp { .. });
        let mut segment_ids = BTreeSet::new();
        for segment in &self.segments {
            let id = segment.id.0;
            if !segment_ids.insert(id) {
                return refuse(format!("segment {id} is listed twice"));
            }
            if segment.share_bits_per_second < SHARE_BITS_PER_SECOND_MIN {
                return refuse(format!("the share of segment {id} is below {SHARE_BITS_PER_SECOND_MIN} bit/s"));
            }
            if is_real(segment) != is_real(&self.segments[0]) {
                return refuse("real and emulated segments cannot be mixed".into());
            }
            match segment.medium {
                Medium::Udp { group } if !group.ip().is_multicast() => {
                    return refuse(format!("{group} of segment {id} is not a multicast address"));
                }
                Medium::Emulated { loss, .. } if !(0.0..1.0).contains(&loss) => {
                    return refuse(format!("the loss of segment {id} must be at least 0 and below 1"));
                }
                Medium::Emulated { wire_bits_per_second, .. } if wire_bits_per_second < SHARE_BITS_PER_SECOND_MIN => {
                    return refuse(format!("the wire of segment {id} is below {SHARE_BITS_PER_SECOND_MIN} bit/s"));
                }
                _ => {}
            }
        }
        let (mut ids, mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for config in &self.boxes {
            let name = &config.name;
            if !ids.insert(config.id) || !names.insert(name) || config.address.is_some_and(|at| !addresses.insert(at)) {
                return refuse(format!("box {name} has the number, name or address of another"));
            }
            if config.id.0 == u16::MAX {
                return refuse(format!("the number of box {name} must be below {}", u16::MAX));
            }
            if is_real(self.segment(config.segment)?) && config.address.is_none() {
                return refuse(format!("box {name} is on a real segment and needs an address"));
            }
        }
        Ok(())
    }
}

/// A secret that all boxes share. It is written as hex, and never shown by `Debug`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterKey {
    pub name: String,
    #[serde(with = "hex")]
    pub secret: [u8; 32],
}

impl ClusterKey {
    pub fn generate(name: impl Into<String>) -> Self {
        let mut secret = [0; 32];
        SystemRandom::new().fill(&mut secret).expect("the operating system has a source of randomness");
        Self { name: name.into(), secret }
    }
}

impl fmt::Debug for ClusterKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ClusterKey").field("name", &self.name).finish_non_exhaustive()
    }
}

/// The keys that a box accepts, and the one that it sends with. To rotate, add the new key on every box,
/// then send with it on every box, then remove the old one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRing {
    pub send_with: String,
    pub keys: Vec<ClusterKey>,
}

impl KeyRing {
    pub fn single(key: ClusterKey) -> Self {
        Self { send_with: key.name.clone(), keys: vec![key] }
    }

    pub fn generate() -> Self {
        Self::single(ClusterKey::generate("first"))
    }

    pub fn sending_key(&self) -> Result<&ClusterKey, ConfigError> {
        let found = self.keys.iter().find(|key| key.name == self.send_with);
        found.ok_or_else(|| ConfigError(format!("there is no key named {}", self.send_with)))
    }
}
