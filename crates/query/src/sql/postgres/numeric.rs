//! A plain `numeric`. Each of PostgreSQL's values has its own places. Here a decimal with places to spare holds them all.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::functions::string::expr_fn::rtrim;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, Operator, cast, lit, try_cast};
use xorcast_model::postgres::ANY_NUMERIC;

use super::NUMERIC;
use super::digits::{
    CUT_TO_FIT, FITTING, PRODUCT, RESPELL, ROUGH_PRODUCT, SURE_DIGITS, UNKNOWN_PLACES, places, places_needed,
    places_written, widest,
};
use crate::rewrite::keeping_names;
use crate::sql::kernel::Kernel;
use crate::sql::planner::quoted;
use crate::sql::repairs::calls_grouping;

/// Room for what an exact number meets and gives its type to, such as a quoted constant.
pub(super) const LEAST_PLACES: usize = 9;

pub fn is_in(sql: &str) -> bool {
    sql.split(ANY_NUMERIC).skip(1).any(|rest| !rest.trim_start().starts_with('('))
}

/// In a recursive query all have the same places, since a step may not change a column's type.
pub fn of(value: Expr, schema: &DFSchema, is_recursive: bool) -> Expr {
    let written = quoted(match &value {
        Expr::Cast(it) => &it.expr,
        value => value,
    });
    let (value, wanted) = match (value.get_type(schema).unwrap_or(DataType::Null), written.and_then(places_written)) {
        (exact, _) if exact.is_integer() || exact.is_null() => (value, LEAST_PLACES),
        (exact, _) if let Some(own) = places(&exact) => (value, own.max(LEAST_PLACES)),
        (exact, _) if exact.is_decimal() => return value,
        (_, Some(written)) => (cast(value, DataType::Utf8), written),
        (DataType::Float64, None) if is_part_of_a_time(&value, schema) => (cast(value, DataType::Utf8), UNKNOWN_PLACES),
        (float, None) if float.is_floating() => (FITTING.call(vec![SURE_DIGITS.call(vec![value])]), UNKNOWN_PLACES),
        (text, None) if text.is_string() => (FITTING.call(vec![value]), UNKNOWN_PLACES),
        _ => (value, LEAST_PLACES),
    };
    NUMERIC.call(vec![cast(value, widest(if is_recursive { wanted.max(UNKNOWN_PLACES) } else { wanted }))])
}

pub fn of_items(list: Expr, schema: &DFSchema) -> Result<Expr> {
    let as_list = |list, own: usize| cast(list, DataType::new_list(widest(own.max(LEAST_PLACES)), true));
    match (list.get_type(schema)?, list) {
        (DataType::List(item), Expr::ScalarFunction(call))
            if call.name() == "make_array" && !item.data_type().is_nested() =>
        {
            Ok(call.func.call(call.args.into_iter().map(|it| of(it, schema, false)).collect()))
        }
        (DataType::List(item), list) if let Some(own) = places(item.data_type()) => Ok(as_list(list, own)),
        (DataType::List(item), _) if !item.data_type().is_integer() => {
            plan_err!("give the places of this list's numbers, as in numeric(38, 9)[]")
        }
        (_, list) => Ok(as_list(list, 0)),
    }
}

/// Of a type that may be a plain `numeric`'s, or be computed from one.
fn spare_places(data_type: &DataType) -> Option<usize> {
    places_of_widest(data_type).filter(|&it| it >= LEAST_PLACES)
}

fn places_of_widest(data_type: &DataType) -> Option<usize> {
    places(data_type).filter(|&it| *data_type == widest(it))
}

/// For factors whose places would together leave too few digits before the point.
/// Beside a quotient, which has been rounded, no product need be exact.
pub fn product_of(left: &DataType, right: &DataType, has_quotients: bool) -> Option<Kernel> {
    spare_places(left).or(spare_places(right))?;
    (places(left)? + places(right)? > UNKNOWN_PLACES).then_some(if has_quotients { ROUGH_PRODUCT } else { PRODUCT })
}

/// Mends the expressions that would show the places to spare, or their end. No type changes.
pub fn mend_uses(plan: LogicalPlan, has_plain_numerics: bool) -> Result<LogicalPlan> {
    let mended = plan.transform_up_with_subqueries(|node| {
        if calls_grouping(&node) && !has_plain_numerics {
            return Ok(Transformed::no(node));
        }
        let schema = merge_schema(&node.inputs());
        let down = |expr: Expr| match expr {
            _ if let Some(cast) = inside(NUMERIC, &expr) => Ok(Transformed::yes(cast.clone())),
            expr if makes_text(&expr) => expr.map_children(|part| Ok(Transformed::yes(with_own_places(part)))),
            expr if drops_last_places(&expr, &schema) => {
                with_whole_constants(expr.map_children(|part| Ok(Transformed::yes(cut_to_fit(part))))?.data, &schema)
            }
            expr => with_whole_constants(expr, &schema),
        };
        let up = |expr: Expr| match makes_text(&expr) {
            true => expr.map_children(|part| as_text(part, &schema, has_plain_numerics).map(Transformed::yes)),
            false => Ok(Transformed::yes(by_sure_digits(&expr, &schema).unwrap_or(expr))),
        };
        keeping_names(node, |expr| expr.transform_down_up(down, up))
    });
    Ok(mended?.data)
}

fn inside(kernel: Kernel, expr: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.args.first().filter(|_| call.name() == kernel.name)
}

/// Those are exact in PostgreSQL, unless they have met a float.
fn is_part_of_a_time(value: &Expr, schema: &DFSchema) -> bool {
    let is_float = |it: &Expr| matches!(it, Expr::Column(_)) && it.get_type(schema).is_ok_and(|it| it.is_floating());
    value.exists(|it| Ok(calls(it, ["date_part", "epoch"]))).unwrap_or(false)
        && !value.exists(|it| Ok(is_float(it))).unwrap_or(true)
}

fn is_rounding(expr: &Expr) -> bool {
    calls(expr, ["round", "trunc"])
}

fn calls(expr: &Expr, names: [&str; 2]) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if names.contains(&call.name()))
}

/// It rounds one number to fewer places than a cut one has, or compares it with such numbers.
fn drops_last_places(expr: &Expr, schema: &DFSchema) -> bool {
    let is_short_type = |it: &DataType| it.is_integer() || places(it).is_some_and(|it| it < UNKNOWN_PLACES - 1);
    let is_short = |it: &Expr| match quoted(it) {
        Some(text) => places_needed(text).is_some_and(|it| it < UNKNOWN_PLACES),
        None => {
            it.get_type(schema).is_ok_and(|it| it.is_integer() || places(&it).is_some_and(|it| it < UNKNOWN_PLACES))
        }
    };
    match expr {
        Expr::Cast(Cast { field, .. }) => is_short_type(field.data_type()),
        Expr::BinaryExpr(test) => test.op.negate().is_some() && (is_short(&test.left) || is_short(&test.right)),
        Expr::Between(test) => is_short(&test.low) && is_short(&test.high),
        Expr::ScalarFunction(call) if is_rounding(expr) => call.args.get(1).is_none_or(|places| {
            matches!(places.as_literal(), Some(&ScalarValue::Int64(Some(it))) if it < UNKNOWN_PLACES as i64 - 1)
        }),
        _ => false,
    }
}

/// Lets the last step to a number cut it. Any earlier one could change the places that count.
fn cut_to_fit(value: Expr) -> Expr {
    match value {
        Expr::Negative(it) => Expr::Negative(Box::new(cut_to_fit(*it))),
        Expr::Cast(it) if *it.field.data_type() == widest(UNKNOWN_PLACES) => {
            Expr::Cast(Cast { expr: Box::new(cut_to_fit(*it.expr)), ..it })
        }
        Expr::ScalarFunction(call) if call.name() == NUMERIC.name => {
            NUMERIC.call(call.args.into_iter().map(cut_to_fit).collect())
        }
        Expr::ScalarFunction(call) if call.name() == PRODUCT.name => ROUGH_PRODUCT.call(call.args),
        Expr::ScalarFunction(call) if call.name() == FITTING.name => CUT_TO_FIT.call(call.args),
        other => other,
    }
}

fn makes_text(expr: &Expr) -> bool {
    match expr {
        Expr::Cast(it) => it.field.data_type().is_string(),
        Expr::BinaryExpr(it) => it.op == Operator::StringConcat,
        Expr::ScalarFunction(call) => matches!(call.name(), "||" | "concat" | "concat_ws"),
        _ => false,
    }
}

fn with_own_places(value: Expr) -> Expr {
    let Some(Expr::Cast(Cast { expr: source, .. })) = inside(NUMERIC, &value) else { return value };
    RESPELL.call(vec![cast(
        inside(FITTING, source).or(inside(CUT_TO_FIT, source)).unwrap_or(source).clone(),
        DataType::Utf8,
    )])
}

/// PostgreSQL would show the value's own places, which are not known here. A quotient has none to keep.
fn as_text(value: Expr, schema: &DFSchema, has_plain_numerics: bool) -> Result<Expr> {
    let has_chosen_places = is_rounding(&value) || matches!(value, Expr::Cast(_));
    if has_chosen_places || !value.get_type(schema).is_ok_and(|it| spare_places(&it).is_some()) {
        Ok(value)
    } else if has_plain_numerics {
        plan_err!("a computed numeric needs its places to become text: cast it first, as in numeric(38, 2)")
    } else {
        Ok(["0", "."].into_iter().fold(cast(value, DataType::Utf8), |text, end| rtrim(vec![text, lit(end)])))
    }
}

/// Rounds a float to places as the `numeric` that it would be cast to.
pub(super) fn by_sure_digits(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::ScalarFunction(ScalarFunction { func, args }) = expr else { return None };
    let [value, places] = &args[..] else { return None };
    (is_rounding(expr) && value.get_type(schema).ok()? == DataType::Float64).then(|| {
        let digits = match is_part_of_a_time(value, schema) {
            true => cast(value.clone(), DataType::Utf8),
            false => SURE_DIGITS.call(vec![value.clone()]),
        };
        let exact = try_cast(digits, widest(UNKNOWN_PLACES));
        let rounded = cast(func.call(vec![exact, places.clone()]), DataType::Utf8);
        coalesce(vec![cast(rounded, DataType::Float64), expr.clone()])
    })
}

/// A quoted constant would get the type of what it meets, and so would the default of `lag`.
fn with_whole_constants(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let mut kept = None;
    expr.apply_children(|part| {
        kept = kept.max(part.get_type(schema).ok().as_ref().and_then(places_of_widest));
        Ok(TreeNodeRecursion::Continue)
    })?;
    let Some(kept) = kept else { return Ok(Transformed::no(expr)) };
    let is_test = matches!(expr.get_type(schema), Ok(DataType::Boolean));
    let has_cast_them = matches!(expr, Expr::Case(_) | Expr::WindowFunction(_));
    expr.map_children(|part| {
        let constant = match &part {
            Expr::Cast(it) if has_cast_them && *it.field.data_type() == widest(kept) => {
                it.expr.as_literal().and_then(|it| Some(it.cast_to(&DataType::Utf8).ok()?.to_string()))
            }
            part => quoted(part).map(str::to_owned),
        };
        match constant.as_deref().and_then(places_needed).filter(|&it| it > kept) {
            Some(needed) if is_test && !has_cast_them => Ok(Transformed::yes(cast(part, widest(needed)))),
            Some(_) => plan_err!("a constant has over {kept} places: give the numeric beside it as many"),
            None => Ok(Transformed::no(part)),
        }
    })
}
