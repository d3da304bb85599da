//! Writes `ntile`, `percent_rank` and `cume_dist` as a row's place and its partition's size. Neither of those needs the
//! partition in memory, or in one task.

use std::sync::Arc;

use arrow::datatypes::DataType::{Float64, Int64};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_window::{rank::rank_udwf, row_number::row_number_udwf};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Window, WindowFrame, cast, lit, when};

use super::SESSION;
use crate::rewrite::{aliased, columns, named, project};

/// `finish` is given the window without those functions.
pub fn apart(window: Window, finish: impl Fn(Window) -> Result<LogicalPlan>) -> Result<LogicalPlan> {
    let (mut places, mut sizes, mut results) = (window.window_expr.clone(), Vec::new(), columns(&window.schema));
    let width = window.input.schema().fields().len();
    for (index, expr) in window.window_expr.iter().enumerate() {
        let Expr::WindowFunction(call) = expr.clone().unalias_nested().data else { continue };
        let [place_name, size_name] = ["#place", "#size"].map(|name| format!("{name}{index}"));
        let Some((place, share)) = split(&call, cast(named(&place_name), Int64), named(&size_name))? else { continue };
        let mut size = count_of_rows();
        size.params.partition_by = call.params.partition_by;
        sizes.push(Expr::from(size).alias(size_name));
        places[index] = Expr::from(place).alias(place_name);
        results[width + index] = cast(share, expr.get_type(window.input.schema())?);
    }
    if sizes.is_empty() {
        return finish(window);
    }
    let sized = LogicalPlan::Window(Window::try_new(sizes, window.input)?);
    project(finish(Window::try_new(places, Arc::new(sized))?)?, aliased(results, &window.schema))
}

fn count_of_rows() -> WindowFunction {
    WindowFunction::new(SESSION.aggregate_functions()["count"].clone(), vec![lit(1_i64)])
}

/// The function that gives `place`, and the call's result from that and `size`.
fn split(call: &WindowFunction, place: Expr, size: Expr) -> Result<Option<(WindowFunction, Expr)>> {
    let (one, params) = (|| lit(1_i64), &call.params);
    let tiles = params.args.first().and_then(Expr::as_literal).and_then(|tiles| tiles.cast_to(&Int64).ok());
    let (mut function, share) = match (call.fun.name(), tiles) {
        _ if params.order_by.is_empty() => return Ok(None),
        ("cume_dist", _) => (count_of_rows(), cast(place, Float64) / cast(size, Float64)),
        ("percent_rank", _) => {
            let share = cast(place - one(), Float64) / cast(size.clone() - one(), Float64);
            (WindowFunction::new(rank_udwf(), Vec::new()), when(size.gt(one()), share).otherwise(lit(0.0))?)
        }
        // The first tiles have one row more than the others.
        ("ntile", Some(ScalarValue::Int64(Some(tiles @ 1..)))) => {
            let (before, rows, longer) = (place - one(), size.clone() / lit(tiles), size % lit(tiles));
            let among_longer = before.clone() / (rows.clone() + one());
            let tile =
                when(among_longer.clone().lt(longer.clone()), among_longer).otherwise((before - longer) / rows)?;
            (WindowFunction::new(row_number_udwf(), Vec::new()), tile + one())
        }
        _ => return Ok(None),
    };
    function.params.partition_by = params.partition_by.clone();
    function.params.order_by = params.order_by.clone();
    function.params.window_frame = WindowFrame::new(Some(false));
    Ok(Some((function, share)))
}
