//! How a command ends: what it prints, and the exit code that scripts see.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::path::Path;
use std::process::ExitCode;

use futures::future::OptionFuture;
use tokio::signal::unix::{Signal, SignalKind, signal};
use xorcast_model::engine::EngineError;
use xorcast_node::{Error, ErrorKind};

use crate::terminal;

pub const CODES: &str = "Exit codes: 0 done; 2 bad arguments, SQL or input; 3 the job ID is taken by a different job;
4 the job failed or cannot run now; 5 --timeout passed, and the job may still commit.";
const BAD_INPUT: u8 = 2;
const ID_TAKEN: u8 = 3;
const CANNOT_RUN: u8 = 4;
const TIMED_OUT: u8 = 5;
/// As in shells, plus the signal's number.
const SIGNALLED: u8 = 128;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct TimedOut(pub String);

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
struct Interrupted(SignalKind);

/// Drops `work` on a signal, so that it removes its drafts and stops its processes.
pub async fn interruptible(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let (interrupt, terminate) = (SignalKind::interrupt(), SignalKind::terminate());
    let (mut interrupts, mut terminations) = (signal(interrupt)?, signal(terminate)?);
    let mut hangups = heeds_hangups().then(|| signal(SignalKind::hangup())).transpose()?;
    tokio::select! {
        outcome = work => outcome,
        Some(_) = OptionFuture::from(hangups.as_mut().map(Signal::recv)) => Err(Interrupted(SignalKind::hangup()).into()),
        _ = interrupts.recv() => Err(Interrupted(interrupt).into()),
        _ = terminations.recv() => Err(Interrupted(terminate).into()),
    }
}

/// Not under `nohup`. The signal is the lowest bit of the mask.
fn heeds_hangups() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    ignored.is_some_and(|mask| mask & 1 == 0)
}

/// One line, whatever users' text is in it.
pub fn print(text: impl Display) -> anyhow::Result<()> {
    write_out(&terminal::one_line(&text.to_string()))
}

/// JSON, SQL or a table. A file or a pipe gets it as it is.
pub fn print_lines(text: impl Display) -> anyhow::Result<()> {
    let text = text.to_string();
    write_out(&if io::stdout().is_terminal() { terminal::lines(&text) } else { text })
}

/// A reader that has gone away is not an error.
fn write_out(text: &str) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// On standard error.
pub fn remark(text: impl Display) {
    _ = writeln!(io::stderr(), "{}", terminal::lines(&text.to_string()));
}

pub fn report(error: &anyhow::Error) -> ExitCode {
    eprintln!("xorcast: {error:#}");
    match error.downcast_ref() {
        Some(Interrupted(kind)) => SIGNALLED + kind.as_raw_value() as u8,
        None => code_of(error),
    }
    .into()
}

pub fn bad_input(message: impl Display) -> anyhow::Error {
    Error::invalid(message).into()
}

/// Blames a file that the user named.
pub fn bad_file<E: Display>(path: &Path) -> impl FnOnce(E) -> anyhow::Error {
    move |error| bad_input(format_args!("{}: {error}", path.display()))
}

fn code_of(error: &anyhow::Error) -> u8 {
    match error.downcast_ref::<Error>().map(|error| error.kind) {
        Some(ErrorKind::Invalid | ErrorKind::NotFound | ErrorKind::Unauthorized | ErrorKind::Forbidden) => BAD_INPUT,
        Some(ErrorKind::IdTaken) => ID_TAKEN,
        Some(ErrorKind::NotNow | ErrorKind::Unavailable) => CANNOT_RUN,
        None if error.is::<TimedOut>() => TIMED_OUT,
        None if matches!(error.downcast_ref(), Some(EngineError::Invalid(_))) => BAD_INPUT,
        None => CANNOT_RUN,
    }
}
