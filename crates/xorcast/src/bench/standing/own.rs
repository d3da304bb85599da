//! What one machine knows of a window by itself. It is told at once, whatever becomes of the grid and the other machines.

use serde::Serialize;
use xorcast_net::{Airtime, Class};

use super::meter::Used;
use crate::bench::churn::Churn;

/// Times count from the close, and the lists are by segment.
#[derive(Serialize)]
pub struct Own {
    pub window: usize,
    pub at_s: f64,
    pub result_s: Option<f64>,
    pub fetched_s: Option<f64>,
    /// Those whose spools still have some of the window's files.
    pub unacknowledged_boxes: usize,
    pub churn: Churn,
    pub from_close: Vec<Used>,
    pub whole_window: Vec<Used>,
}

impl Own {
    pub fn line(&self, bits_per_second: u64) -> String {
        let Self { window, at_s, unacknowledged_boxes, churn, .. } = self;
        let result = self.result_s.map_or(format!("no result after {at_s:.0} s"), |it| format!("{it:.2} s"));
        let fetched = self.fetched_s.map_or(String::new(), |it| format!(", every byte at {it:.2} s"));
        let used = |segments: &[Used]| {
            let busiest = segments.iter().map(|it| it.airtime).max_by_key(Airtime::total).unwrap_or_default();
            let [air_s, control_s] =
                [busiest.total(), busiest[Class::Control]].map(|bytes| bytes as f64 * 8.0 / bits_per_second as f64);
            let cpu_s = segments.iter().fold(0.0, |all, it| all + it.cpu_s);
            format!("CPU {cpu_s:.1} s, busiest segment {air_s:.2} s with {control_s:.2} of control")
        };
        format!(
            "Window {window} on this machine: {result}{fetched}; {churn}; unacknowledged boxes {unacknowledged_boxes}\n  \
             from the close: {}; whole window: {}",
            used(&self.from_close),
            used(&self.whole_window)
        )
    }
}
