//! Answers a leader of release 0.7.0, which times the routes with samples.

use std::future::ready;
use std::time::Duration;

use xorcast_model::{SegmentId, wire};
use xorcast_net::{Link, Service};

const ECHO: Service = Service(67);
const SOUND: Service = Service(68);

/// This box times no routes. That leader times its own, and a bad uplink shows on any route.
pub(super) fn answer_soundings(link: &Link) {
    link.serve(ECHO, |_, sample| ready(sample));
    link.serve(SOUND, |_, _| ready(wire::encode(&Vec::<(SegmentId, Duration)>::new())));
}
