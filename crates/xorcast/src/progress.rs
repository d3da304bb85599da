//! Progress on standard error: a line that rewrites itself on a terminal, and a line for each step elsewhere.

use std::fmt::Display;
use std::io::{IsTerminal, Write, stderr};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const REDRAW_PERIOD: Duration = Duration::from_millis(100);
/// A log gets a line this often during a long step.
const LOG_PERIOD: Duration = Duration::from_secs(10);
const CLEAR_LINE: &str = "\r\x1b[K";

pub struct Step {
    title: String,
    began: Instant,
    shown: Mutex<Instant>,
}

impl Step {
    pub fn begin(title: impl Display) -> Self {
        let step = Self { title: title.to_string(), began: Instant::now(), shown: Mutex::new(Instant::now()) };
        if stderr().is_terminal() {
            _ = write!(stderr(), "{} ...", step.title);
        }
        step
    }

    pub fn show(&self, detail: impl Display) {
        let (period, before, after) =
            if stderr().is_terminal() { (REDRAW_PERIOD, CLEAR_LINE, "") } else { (LOG_PERIOD, "", "\n") };
        let mut shown = self.shown.lock();
        if shown.elapsed() >= period {
            *shown = Instant::now();
            _ = write!(stderr(), "{before}{} ... {detail}{after}", self.title);
        }
    }

    pub fn show_share(&self, done: u64, total: u64) {
        self.show(format_args!("{}%", done * 100 / total.max(1)));
    }

    /// Shows the passing time while `work` runs.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        self.during_showing(String::new, work).await
    }

    /// With a bar for how much of a total is done.
    pub async fn during_share<T>(&self, share: impl Fn() -> (u64, u64), work: impl Future<Output = T>) -> T {
        let bar = |(done, total): (u64, u64)| format!("[{:<20}] ", "#".repeat((done * 20 / total.max(1)) as usize));
        self.during_showing(|| bar(share()), work).await
    }

    async fn during_showing<T>(&self, detail: impl Fn() -> String, work: impl Future<Output = T>) -> T {
        let tick = async {
            loop {
                tokio::time::sleep(REDRAW_PERIOD).await;
                self.show(format_args!("{}{:.1} s", detail(), self.began.elapsed().as_secs_f64()));
            }
        };
        tokio::select! { done = work => done, never = tick => never }
    }

    /// Returns the step's seconds.
    pub fn end(self) -> f64 {
        let (seconds, title) = (self.began.elapsed().as_secs_f64(), self.title.clone());
        drop(self);
        _ = writeln!(stderr(), "{title}: {seconds:.2} s");
        seconds
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        if stderr().is_terminal() {
            _ = write!(stderr(), "{CLEAR_LINE}");
        }
    }
}

/// Such as `12.3 MB`.
pub fn bytes(bytes: u64) -> String {
    match bytes as f64 {
        bytes @ ..1e3 => format!("{bytes} B"),
        bytes @ ..1e6 => format!("{:.1} kB", bytes / 1e3),
        bytes @ ..1e9 => format!("{:.1} MB", bytes / 1e6),
        bytes => format!("{:.2} GB", bytes / 1e9),
    }
}
