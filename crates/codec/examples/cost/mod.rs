//! CPU time and bytes, for each row.

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

pub type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

#[derive(Default)]
pub struct Cost {
    cpu_us: i64,
    pub bytes: usize,
}

impl Cost {
    pub fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let now =
            || getrusage(UsageWho::RUSAGE_SELF).map_or(0, |it| (it.user_time() + it.system_time()).num_microseconds());
        let (start, result) = (now(), work());
        self.cpu_us += now() - start;
        result
    }

    pub fn print(&self, name: &str, rows: usize) {
        let bytes =
            if self.bytes > 0 { format!("{:8.3} bytes a row", self.bytes as f64 / rows as f64) } else { "".into() };
        println!("{name:48}{:8.1} ns a row {bytes}", self.cpu_us as f64 * 1e3 / rows as f64);
    }
}
