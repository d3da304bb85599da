//! How often the log's boxes speak, and how long they wait. On a thin link all of it stretches.

use std::time::Duration;

use xorcast_net::Link;

const HEARTBEAT_MIN: Duration = Duration::from_millis(100);
/// A heartbeat and its reply, on the wire.
const HEARTBEAT_BYTES: u64 = 250;
/// Heartbeats take a twentieth of the leader's segment at most.
const HEARTBEAT_SHARE_DIVISOR: u32 = 20;
/// And reads a quarter for a moment, and a fortieth in the long run.
const READ_SHARE_DIVISOR: u32 = 4;
const LASTING_READ_SHARE_DIVISOR: u32 = 40;
const SURVEY_BYTES_PER_BOX: u64 = 200;
/// Several boxes of one segment may survey at once.
const SURVEY_SLACK: u32 = 8;
const SURVEY_MIN: Duration = Duration::from_secs(1);
/// A box's question to a new leader, and its answer, which get half of the air.
const SEARCH_BYTES: u64 = 2_000;
/// One replication message takes about this much airtime.
const BATCH_AIRTIME: Duration = Duration::from_millis(10);
const BATCH_BYTES: std::ops::RangeInclusive<usize> = 4 << 10..=256 << 10;
const TRANSFER_SLACK: u32 = 4;
/// What a gatherer's batch costs the leader's segment besides its content: the call, and its name for each voter.
const GATHERED_BYTES: u64 = 500;
/// Batches that come oftener wait less, but take more air from the last files of a window. The best interval is the
/// geometric mean of a batch's airtime and about this. See journal/gathering.md.
const RUSH: Duration = Duration::from_millis(500);
/// Polls take a two-hundredth of the leader's segment for their batches, and as much for heartbeats.
const POLL_SHARE_DIVISOR: u32 = 200;

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub heartbeat: Duration,
    /// A survey goes ahead without the rest once no reply has come for this long.
    pub survey: Duration,
    /// What it would take all boxes to find a new leader by themselves. For so long they leave it to tell them.
    pub search: Duration,
    /// Reads that come closer together than this share one round of heartbeats.
    pub read_interval: Duration,
    pub lasting_read_interval: Duration,
    /// Between a gatherer's batches, and between the leader's rounds for those of all.
    pub gather_interval: Duration,
    pub round_interval: Duration,
    /// The same two for reads that can wait.
    pub poll_interval: Duration,
    pub poll_round_interval: Duration,
    pub batch_bytes: usize,
    megabyte_airtime: Duration,
}

impl Pace {
    /// For a batch of commands that nothing waits for.
    pub const UNHURRIED_FACTOR: u32 = 4;

    /// By the thinnest segment, so that all boxes agree.
    pub fn of(link: &Link, voters: usize) -> Self {
        let grid = link.grid();
        let segments = grid.segments();
        let airtime = |bytes| segments.iter().map(|&it| link.airtime(Some(it), bytes)).max().unwrap_or_default();
        let fitting = 1e6 * BATCH_AIRTIME.as_secs_f64() / airtime(1_000_000).as_secs_f64();
        let (batches, round) =
            (airtime(segments.len() as u64 * GATHERED_BYTES), airtime(voters as u64 * HEARTBEAT_BYTES));
        let interval = |air: Duration| Duration::from_secs_f64((air.as_secs_f64() * RUSH.as_secs_f64()).sqrt());
        Self {
            // A segment also sends its batch ahead to the voters, and its voters get those of the others.
            gather_interval: interval(batches + 2 * round),
            // One message brings the entries, and another their commit.
            round_interval: interval(2 * round),
            poll_interval: batches * POLL_SHARE_DIVISOR,
            poll_round_interval: round * POLL_SHARE_DIVISOR,
            heartbeat: HEARTBEAT_MIN.max(airtime(voters as u64 * HEARTBEAT_BYTES) * HEARTBEAT_SHARE_DIVISOR),
            survey: SURVEY_MIN + airtime(grid.members.len() as u64 * SURVEY_BYTES_PER_BOX) * SURVEY_SLACK,
            search: airtime(grid.members.len() as u64 * SEARCH_BYTES),
            read_interval: airtime(voters as u64 * HEARTBEAT_BYTES) * READ_SHARE_DIVISOR,
            lasting_read_interval: round * LASTING_READ_SHARE_DIVISOR,
            batch_bytes: (fitting as usize).clamp(*BATCH_BYTES.start(), *BATCH_BYTES.end()),
            megabyte_airtime: airtime(1_000_000),
        }
    }

    /// On the thinnest segment.
    pub fn airtime(&self, bytes: usize) -> Duration {
        self.megabyte_airtime.mul_f64(bytes as f64 / 1e6)
    }

    /// How long to allow for this many bytes on the thinnest segment, with loss and other traffic.
    pub fn transfer_time(&self, bytes: usize) -> Duration {
        self.airtime(bytes) * TRANSFER_SLACK
    }

    /// A wait that suits a fast link, stretched for this one.
    pub fn stretch(&self, wait: Duration) -> Duration {
        wait.mul_f64(self.heartbeat.div_duration_f64(HEARTBEAT_MIN))
    }
}
