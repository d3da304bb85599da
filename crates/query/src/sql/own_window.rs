//! `window_start()` and `window_end()`. They become constants as the query is read, so filters on them bound a scan.

use std::ops::Range;

use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Expr, cast, lit};
use xorcast_model::Window;

use super::kernel::{IDENTITY, Kernel};
use super::time::TIMESTAMP;

pub const START: Kernel = Kernel { name: "window_start", ..IDENTITY };
pub const END: Kernel = Kernel { name: "window_end", ..IDENTITY };

pub fn is_edge_of_window(name: &str) -> bool {
    name == START.name || name == END.name
}

/// An argument says what to give where there is no window.
pub fn edge(name: &str, args: &[Expr], window: Option<&Range<Window>>) -> Result<Expr> {
    match (window, args) {
        (_, [_, _, ..]) => plan_err!("{name} takes nothing, or the time to give where there is no window"),
        (Some(window), _) => {
            let edge = if name == START.name { window.start } else { window.end };
            Ok(lit(ScalarValue::TimestampMicrosecond(Some(edge.start_unix_s.saturating_mul(1_000_000)), None)))
        }
        (None, [otherwise]) => Ok(cast(otherwise.clone(), TIMESTAMP)),
        (None, []) => plan_err!(
            "{name}() needs a job that is for a window: a schedule's, or submit, run or reference with --window on \
             tables whose windows have one length. Elsewhere write the time itself"
        ),
    }
}
