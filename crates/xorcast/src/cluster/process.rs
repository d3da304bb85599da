//! Processes of a local cluster, named so that a recycled process ID is never signalled.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{self, Pid, PidfdFlags, Signal, WaitId, WaitIdOptions};
use serde::{Deserialize, Serialize};

/// Tells a child which process it must not outlive.
pub const PARENT_VARIABLE: &str = "XORCAST_PARENT_PID";
const EXIT_WAIT_MAX: Duration = Duration::from_secs(60);
/// A throttled process runs for the first and sleeps for the second.
const THROTTLE_CYCLE: [(Signal, Duration); 2] =
    [(Signal::CONT, Duration::from_millis(10)), (Signal::STOP, Duration::from_millis(90))];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// Stays up after this program ends.
    Detached,
    /// The kernel kills it when the thread that started it ends, so start it from the main thread.
    WithParent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: i32,
    /// The boot, and the clock tick of its start. No other process has both this and the ID.
    started: String,
}

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub resident_bytes_peak: u64,
    pub disk_written_bytes: u64,
}

/// The fields of `/proc/PID/stat` from the third on.
struct Stat(Vec<String>);

impl Stat {
    fn of(pid: i32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        Some(Self(text.rsplit_once(')')?.1.split_whitespace().map(str::to_owned).collect()))
    }

    /// Numbered as in proc(5).
    fn field(&self, number: usize) -> &str {
        &self.0[number - 3]
    }

    fn started(&self) -> String {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        format!("{}/{}", boot.trim(), self.field(22))
    }
}

impl Process {
    /// Starts this program again, with its output appended to `log`.
    pub fn spawn(configure: impl FnOnce(&mut Command), log: &Path, lifetime: Lifetime) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log).context("cannot open a log file")?;
        let mut command = Command::new(std::env::current_exe()?);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        match lifetime {
            Lifetime::Detached => command.env_remove(PARENT_VARIABLE),
            Lifetime::WithParent => command.env(PARENT_VARIABLE, std::process::id().to_string()),
        };
        configure(&mut command);
        let pid = command.spawn().context("cannot start a process")?.id() as i32;
        Ok(Self { pid, started: Stat::of(pid).context("/proc is not mounted")?.started() })
    }

    fn stat(&self) -> Option<Stat> {
        Stat::of(self.pid).filter(|stat| stat.started() == self.started)
    }

    /// A process whose first thread has ended still holds its sockets until the others have.
    pub fn is_alive(&self) -> bool {
        self.stat().is_some_and(|stat| !matches!(stat.field(3), "Z" | "X") || stat.field(20) != "1")
    }

    /// The descriptor is opened before the check, so it cannot name a later process.
    pub(super) fn open(&self) -> Option<OwnedFd> {
        let descriptor = process::pidfd_open(Pid::from_raw(self.pid)?, PidfdFlags::empty()).ok()?;
        self.stat().map(|_| descriptor)
    }

    /// Does nothing to a process that has ended.
    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        match self.open().map(|descriptor| process::pidfd_send_signal(descriptor, signal)) {
            Some(Err(error)) if error != rustix::io::Errno::SRCH => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Their IDs, or none if it has ended.
    pub fn threads(&self) -> Vec<i32> {
        let entries = self.stat().and_then(|_| fs::read_dir(format!("/proc/{}/task", self.pid)).ok());
        entries.into_iter().flatten().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect()
    }

    pub fn usage(&self) -> Option<Usage> {
        let stat = self.stat()?;
        let ticks = stat.field(14).parse::<f64>().ok()? + stat.field(15).parse::<f64>().ok()?;
        let number = |file: &str, label: &str| -> Option<u64> {
            let text = fs::read_to_string(format!("/proc/{}/{file}", self.pid)).ok()?;
            text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
        };
        Some(Usage {
            // Linux reports times in hundredths of a second on every architecture.
            cpu_s: ticks / 100.0,
            resident_bytes_peak: number("status", "VmHWM:")? << 10,
            disk_written_bytes: number("io", "write_bytes:").unwrap_or(0),
        })
    }

    /// Lets the process run for a tenth of the time, until it ends.
    pub fn throttle(&self) -> Result<()> {
        let Some(descriptor) = self.open() else { return Ok(()) };
        for (signal, duration) in THROTTLE_CYCLE.into_iter().cycle() {
            if process::pidfd_send_signal(&descriptor, signal).is_err() || !self.is_alive() {
                break;
            }
            std::thread::sleep(duration);
        }
        Ok(())
    }
}

/// Kills the processes, and returns once they have let go of their files and sockets.
pub fn kill_all<'a>(processes: impl IntoIterator<Item = &'a Process>) -> Result<()> {
    let processes: Vec<_> = processes.into_iter().collect();
    for process in &processes {
        process.signal(Signal::KILL).with_context(|| format!("cannot kill process {}", process.pid))?;
    }
    let deadline = std::time::Instant::now() + EXIT_WAIT_MAX;
    for process in processes {
        while process.is_alive() {
            ensure!(std::time::Instant::now() < deadline, "process {} was killed, but has not ended", process.pid);
            std::thread::sleep(Duration::from_millis(1));
        }
        if let Some(descriptor) = process.open() {
            // Reaps it if it is our child, and fails harmlessly if not.
            let id = WaitId::PidFd(std::os::fd::AsFd::as_fd(&descriptor));
            _ = process::waitid(id, WaitIdOptions::EXITED | WaitIdOptions::NOHANG);
        }
    }
    Ok(())
}

/// The child's half of [`Lifetime::WithParent`].
pub fn bind_to_parent() -> Result<()> {
    let Ok(parent) = std::env::var(PARENT_VARIABLE) else { return Ok(()) };
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if std::os::unix::process::parent_id().to_string() != parent {
        bail!("the process that started this one has ended");
    }
    Ok(())
}
