//! The values that mean today what they meant then.

use {xorcast_book as book, xorcast_input as input};

use super::sources::source_of;
use crate::state::*;

/// Each of these fields is the same, or is such a value. Those after the semicolon are new.
macro_rules! alike {
    ($($old:ident => $new:path { $($field:ident),+ $(; $($added:ident: $value:expr),+)? })+) => {$(
        impl From<$old> for $new {
            fn from($old { $($field),+ }: $old) -> Self {
                Self { $($field: $field.into()),+ $(, $($added: $value),+)? }
            }
        }
    )+};
}

alike! {
    Stamp => input::Stamp { who, unix_ms }
    File => input::File { node, segment, name, content, rows, objects }
    Totals => input::Totals { files, rows, bytes }
    RefusedFile => input::RefusedFile { window, node, name, reason }
    Setting => book::Setting { version, value }
    AuditEntry => book::AuditEntry { position, by, what }
    JobOptions => book::JobOptions { s, shuffle, deadline_ms }
    Running => book::Running { since_unix_ms }
    Committed => book::Committed { output, stats, unix_ms; conflicting_rows: 0, moved: None, yardstick: None }
    Failed => book::Failed { error, unix_ms }
    Cancelled => book::Cancelled { by }
    ResultGaps => book::ResultGaps { provisional, missing; unreadable: Default::default() }
    Coverage => book::Coverage { key, count; expected: None, key_origin: None }
    Rank => book::Rank { priority, made_at; made_unix_ms: None }
    Reach => book::Reach { lookback_s, step_s, results; given_lookback: None, lookahead_s: None, reads_forecasts: None, handled_gaps: None }
    RankedSchedule => book::RankedSchedule { name, schedule, rank, reach }
}

impl From<Schedule> for book::Schedule {
    fn from(Schedule { sql, tables, format, options, from, window_s, grace_ms, coverage }: Schedule) -> Self {
        let (options, coverage) = (options.into(), coverage.map(Into::into));
        Self {
            sql,
            tables,
            format,
            options,
            from,
            window_s,
            grace_ms,
            coverage,
            deadline_ms: None,
            keep_s: None,
            alert: None,
        }
    }
}

impl From<LookupVersion> for input::LookupVersion {
    fn from(LookupVersion { loaded, files }: LookupVersion) -> Self {
        Self { set_aside_rows: None, loaded: loaded.into(), files: files.into_iter().map(Into::into).collect() }
    }
}

impl From<JobState> for book::JobState {
    fn from(state: JobState) -> Self {
        match state {
            JobState::Running(it) => Self::Running(it.into()),
            JobState::Committed(it) => Self::Committed(it.into()),
            JobState::Failed(it) => Self::Failed(it.into()),
            JobState::Cancelled(it) => Self::Cancelled(it.into()),
        }
    }
}

impl From<Gaps> for book::Gaps {
    fn from(Gaps { missing_boxes, refused_files, left_out, shortfalls, expired, sourceless, results }: Gaps) -> Self {
        let shortfalls = shortfalls.into_iter().map(|WindowShortfalls { table, window, sources }| {
            book::WindowShortfalls { table, window, sources: sources.into_iter().map(shortfall).collect() }
        });
        let refused_files = refused_files.into_iter().map(Into::into).collect();
        let results = results.into_iter().map(|(table, gaps)| (table, gaps.into())).collect();
        Self {
            missing_boxes,
            refused_files,
            left_out,
            shortfalls: shortfalls.collect(),
            expired,
            sourceless,
            results,
            ..Self::default()
        }
    }
}

fn shortfall((Source { node, name }, old): (Source, Shortfall)) -> (input::Source, input::Shortfall) {
    let doubts = Vec::from_iter(old.question().and_then(|question| doubt(question)));
    let Shortfall { lacks_receipt, awaited_files, mut awaited_names, unnamed_files } = old;
    awaited_names.truncate(awaited_files as usize);
    let (via, is_undecided) = (Some(node), false);
    let new = input::Shortfall {
        via,
        lacks_receipt,
        is_undecided,
        awaited_files,
        awaited_names,
        unnamed_files,
        doubts,
        ..Default::default()
    };
    (source_of(node, &name), new)
}

/// A pin kept it as a sentence.
fn doubt(question: &str) -> Option<input::Doubt> {
    let (name, rest) = question.strip_prefix('"')?.rsplit_once("\" (digest ")?;
    let (digits, what) = rest.split_once(") with ")?;
    let sha256 = xorcast_model::Digest(u128::from_str_radix(digits, 16).ok()?.to_be_bytes());
    Some(input::Doubt { name: name.to_owned(), sha256, cause: input::Cause::Other(format!("has {what}")) })
}
