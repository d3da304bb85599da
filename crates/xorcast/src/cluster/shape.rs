//! The GRID options, and the configuration that they make.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::Result;
use clap::{Args, ValueEnum};
use xorcast_model::Grid;
use xorcast_net::{Medium, NetworkConfig};
use xorcast_node::{DesignKind, FlashCopies, Policy};

use crate::config::{Config, DATA_ROOT, NodeConfig, SPOOL_ROOT};
use crate::exit::bad_input;

const NODES_PER_SEGMENT: u16 = 8;
const MBPS: f64 = 200.0;
const MEMORY_MIB: usize = 512;
const BOXES_MAX: usize = 4000;
/// The emulator of segment `i` listens on this port plus `i`.
const FIRST_EMULATOR_PORT: u16 = 7400;
const MILLISECONDS_MAX: i64 = 2_000;
/// Calls and elections give up after about a second, and some take two round trips.
pub const ROUND_TRIP_MS_MAX: i64 = 500;
const API_PORT: u16 = 7300;

#[derive(Clone, Debug, Default, Args)]
#[command(next_help_heading = "Grid")]
pub struct GridArgs {
    /// Broadcast segments [default: 1, or as many as the input needs]
    #[arg(long, value_name = "G", value_parser = clap::value_parser!(u16).range(1..))]
    pub segments: Option<u16>,
    /// Boxes on each segment [default: 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub nodes_per_segment: Option<u16>,
    /// Each segment's capacity in Mbit/s [default: 200]
    #[arg(long, value_name = "M", allow_negative_numbers = true)]
    pub mbps: Option<f64>,
    /// The share of frames that each receiver loses, independently [default: 0]
    #[arg(long, value_name = "FRACTION", allow_negative_numbers = true)]
    pub loss: Option<f64>,
    /// The round trip between segments, up to 500 [default: 0]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u16).range(..=ROUND_TRIP_MS_MAX))]
    pub delay_ms: Option<u16>,
    /// The time that a frame takes to cross its own segment, until the cluster stops [default: 0]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u16).range(..=ROUND_TRIP_MS_MAX / 2))]
    pub segment_delay_ms: Option<u16>,
    /// The segments carry no multicast, as on LTE, until the cluster stops
    #[arg(long)]
    pub block_multicast: bool,
    /// The time that each fsync takes, or a range to draw it from [default: the disk's own]
    #[arg(long, value_name = "MIN[-MAX]", value_parser = parse_fsync_ms)]
    pub fsync_ms: Option<(u16, u16)>,
    /// Boxes that hold and map each chunk [default: automatic]
    #[arg(short, value_name = "R", value_parser = clap::value_parser!(u8).range(1..=32))]
    pub r: Option<u8>,
    /// Which sets of R boxes hold chunks [default: automatic]
    #[arg(long, requires = "r")]
    pub design: Option<DesignArg>,
    /// What an automatic R may make a box write [default: 12]
    #[arg(long, value_name = "GB")]
    pub flash_gb_per_day: Option<u32>,
    /// Whole copies of the input on flash: none, one or all. The others stay in memory while their window is fresh [default: one]
    #[arg(long, value_name = "COPIES", value_parser = flash_copies)]
    pub flash_copies: Option<FlashCopies>,
    /// The most faulty boxes that a job may ask to survive [default: 12, or as many as the boxes allow]
    #[arg(short, value_name = "S")]
    pub s: Option<u8>,
    /// Each box's memory budget [default: 512]
    #[arg(long, value_name = "MIB")]
    pub memory_mib: Option<usize>,
    /// Each box's threads for parsing, mapping and reducing
    #[arg(long, value_name = "T")]
    pub threads: Option<usize>,
}

fn flash_copies(word: &str) -> serde_json::Result<FlashCopies> {
    serde_json::from_value(word.into())
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum DesignArg {
    /// Every set of R boxes: coding gains R
    Subsets,
    /// Far fewer sets: coding gains R - 1
    Resolvable,
}

impl GridArgs {
    /// Settles the grid's size. Where it was left open, it is made large enough for `boxes`.
    pub fn fit(&self, boxes: u16) -> Self {
        let nodes_per_segment = self.nodes_per_segment.unwrap_or(match self.segments {
            Some(segments) if boxes > segments => boxes.div_ceil(segments),
            _ => NODES_PER_SEGMENT,
        });
        let segments = self.segments.unwrap_or(boxes.div_ceil(nodes_per_segment).max(1));
        Self { segments: Some(segments), nodes_per_segment: Some(nodes_per_segment), ..self.clone() }
    }

    /// Segments, and boxes on each.
    pub fn size(&self) -> (u16, u16) {
        (self.segments.unwrap_or(1), self.nodes_per_segment.unwrap_or(NODES_PER_SEGMENT))
    }

    pub fn grid(&self) -> Result<Grid> {
        let (segments, nodes_per_segment) = self.size();
        if usize::from(segments) * usize::from(nodes_per_segment) > BOXES_MAX {
            return Err(bad_input(format!("a grid has at most {BOXES_MAX} boxes")));
        }
        Ok(Grid::uniform(segments, nodes_per_segment))
    }

    pub fn bits_per_second(&self) -> Result<u64> {
        match self.mbps.unwrap_or(MBPS) {
            mbps @ 1.0..=1e6 => Ok((mbps * 1e6) as u64),
            _ => Err(bad_input("--mbps must be from 1 to 1,000,000")),
        }
    }

    /// A grid of emulated segments, dealt over `hosts`, or all on this machine if there are none.
    pub fn create_emulated(&self, dir: &Path, hosts: &[String]) -> Result<Config> {
        let mut hosts = hosts.iter().map(|host| resolve(host)).collect::<Result<Vec<_>>>()?;
        // Debian gives a machine's own name the address 127.0.1.1.
        if let Some(own) = hosts.iter().map(SocketAddr::ip).find(IpAddr::is_loopback)
            && hosts.iter().any(|host| !host.ip().is_loopback())
        {
            return Err(bad_input(format!("one host is {own} here, which the others cannot reach. Give its address")));
        }
        if hosts.is_empty() {
            // An address of its own keeps a cluster's ports apart from those of any other.
            let [a, b, c]: [u8; 3] = std::array::from_fn(|_| rand::random_range(1..255));
            hosts.push((Ipv4Addr::new(127, a, b, c), FIRST_EMULATOR_PORT).into());
        }
        let mut network =
            NetworkConfig::emulated(&self.grid()?, self.bits_per_second()?, self.loss.unwrap_or(0.0), |segment| {
                let host = hosts[usize::from(segment.0) % hosts.len()];
                SocketAddr::new(host.ip(), host.port().saturating_add(segment.0))
            });
        self.set_delay(&mut network);
        self.create(dir, network)
    }

    fn set_delay(&self, network: &mut NetworkConfig) {
        for segment in &mut network.segments {
            if let Medium::Emulated { round_trip_ms, .. } = &mut segment.medium {
                *round_trip_ms = self.delay_ms.unwrap_or(*round_trip_ms);
            }
        }
    }

    pub fn create(&self, dir: &Path, network: NetworkConfig) -> Result<Config> {
        let faults_max = self.s.unwrap_or(Policy::default_faults_max(&network.grid()));
        let policy = Policy {
            faults_max,
            r: self.r,
            design: self.design.map(Into::into),
            flash_gb_per_day: self.flash_gb_per_day,
            always_overhears: false,
            flash_copies: self.flash_copies,
        };
        let memory_mib = self.memory_mib.unwrap_or(MEMORY_MIB);
        let node = NodeConfig {
            data_root: DATA_ROOT.into(),
            spool_root: SPOOL_ROOT.into(),
            memory_mib,
            threads: self.threads,
            fsync_ms: self.fsync_ms,
            clock_offset_s: None,
        };
        Config::create(dir, policy, node, network, API_PORT)
    }

    /// Applies the options that were given to a cluster that already has data.
    pub fn amend(&self, config: &mut Config) -> Result<()> {
        let (segments, boxes) = (config.network.segments.len(), config.network.boxes.len());
        let fixed = [
            ("--segments", self.segments.map(usize::from), segments),
            ("--nodes-per-segment", self.nodes_per_segment.map(usize::from), boxes / segments),
            ("-s", self.s.map(usize::from), config.policy.faults_max.into()),
        ];
        if let Some((option, _, now)) = fixed.iter().find(|(_, given, now)| given.is_some_and(|given| given != *now)) {
            return Err(bad_input(format!("this cluster was made with {option} {now}, which cannot change")));
        }
        for segment in &mut config.network.segments {
            if let Medium::Emulated { wire_bits_per_second, loss, .. } = &mut segment.medium {
                *loss = self.loss.unwrap_or(*loss);
                if self.mbps.is_some() {
                    *wire_bits_per_second = self.bits_per_second()?;
                    segment.share_bits_per_second = *wire_bits_per_second;
                }
            }
        }
        if self.r.is_some() {
            (config.policy.r, config.policy.design) = (self.r, self.design.map(Into::into));
        }
        config.policy.flash_copies = self.flash_copies.or(config.policy.flash_copies);
        config.policy.flash_gb_per_day = self.flash_gb_per_day.or(config.policy.flash_gb_per_day);
        config.node.memory_mib = self.memory_mib.unwrap_or(config.node.memory_mib);
        config.node.threads = self.threads.or(config.node.threads);
        config.node.fsync_ms = self.fsync_ms.or(config.node.fsync_ms);
        self.set_delay(&mut config.network);
        config.save()
    }
}

impl From<DesignArg> for DesignKind {
    fn from(design: DesignArg) -> Self {
        match design {
            DesignArg::Subsets => Self::Subsets,
            DesignArg::Resolvable => Self::Resolvable,
        }
    }
}

fn parse_fsync_ms(text: &str) -> Result<(u16, u16), String> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    let range = least.parse().ok().zip(most.parse().ok());
    let range = range.filter(|&(least, most)| least <= most && i64::from(most) <= MILLISECONDS_MAX);
    range.ok_or_else(|| format!("give milliseconds up to {MILLISECONDS_MAX}, such as 300 or 10-100"))
}

fn resolve(host: &str) -> Result<SocketAddr> {
    let addresses = host.to_socket_addrs().or_else(|_| (host, FIRST_EMULATOR_PORT).to_socket_addrs());
    let address = addresses.map_err(|error| bad_input(format!("host {host:?}: {error}")))?.find(SocketAddr::is_ipv4);
    address.ok_or_else(|| bad_input(format!("host {host:?} has no IPv4 address")))
}
