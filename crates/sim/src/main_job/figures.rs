//! What a window cost.

use std::fmt;
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Figures {
    /// From the close until a client hears of it.
    pub first_result: Option<Duration>,
    pub final_result: Option<Duration>,
    /// Until the client has all of the final one.
    pub last_byte: Option<Duration>,
    /// Those in which some box came to lead, the first included.
    pub terms: usize,
    /// The leader before had not been struck.
    pub needless_changes: usize,
    pub jobs: usize,
    pub input_bytes: u64,
    /// Coded and plain, on all segments, from the first file on.
    pub shuffled_bytes: u64,
    pub bytes_reduced_again: u64,
    /// From the close to the final result, on the segment that had most of it.
    pub control_air: Duration,
    pub rows_air: Duration,
    /// Unicast from and to whichever box led, from the first file on.
    pub leader_bytes: u64,
    /// Of all boxes.
    pub cpu_before_close: Duration,
    pub cpu_after_close: Duration,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let s = |time: Duration| format!("{:.2} s", time.as_secs_f64());
        let mb = |bytes: u64| format!("{:.1} MB", bytes as f64 / 1e6);
        let [first, last, whole] =
            [self.first_result, self.final_result, self.last_byte].map(|it| it.map_or("none".into(), s));
        let Self { terms, needless_changes, jobs, .. } = self;
        writeln!(f, "from the close: first result {first}, final {last}, its last byte {whole}")?;
        writeln!(f, "terms {terms}, changes of leader that no fault caused {needless_changes}, jobs {jobs}")?;
        let [input, shuffled, again] = [self.input_bytes, self.shuffled_bytes, self.bytes_reduced_again].map(mb);
        writeln!(f, "input {input}, shuffled {shuffled}, reduced again {again}")?;
        writeln!(f, "busiest air after the close: control {}, rows {}", s(self.control_air), s(self.rows_air))?;
        writeln!(f, "the leader's bytes {}", mb(self.leader_bytes))?;
        writeln!(f, "CPU before the close {}, after it {}", s(self.cpu_before_close), s(self.cpu_after_close))
    }
}
