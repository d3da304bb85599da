//! Turns SQL into a logical plan whose result does not depend on the order of its input.

mod arithmetic;
mod as_text;
mod bounds;
mod catalog;
mod chains;
mod clauses;
mod coalesce;
mod comparisons;
mod correlated;
mod dialect;
mod frames;
mod functions;
mod guards;
mod kernel;
mod keys;
mod layers;
mod lists;
mod local;
mod misparsed;
mod names;
mod nested_cases;
mod new_rows;
mod numbers;
mod opaque;
mod optimizer;
mod order;
mod own_window;
mod parameters;
mod physical;
mod picks;
mod planner;
mod postgres;
mod repairs;
mod repeats;
mod schemas;
mod semantics;
mod shares;
mod skipping_nulls;
mod sliding;
mod sorted_by_subquery;
mod spellings;
mod stars;
mod strings;
mod text;
mod ties;
mod time;
mod unify;
mod uniqueness;
mod unordered;
mod using;
mod using_joins;
mod wording;

use std::cell::Cell;
use std::ops::Range;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::{LogicalPlan, SortExpr};
use datafusion::sql::planner::{ParserOptions, SqlToRel};
use datafusion::sql::sqlparser::ast::Statement;
use xorcast_model::Window;
use xorcast_model::engine::{ColumnNote, Query};
use xorcast_table::Table;

use self::names::Marks;
use self::postgres::quotients;

pub use arithmetic::checked;
pub use bounds::{USUAL_ROW_BYTES_MAX, copied_constant_bytes, may_swell};
pub use catalog::SESSION;
pub use functions::canonical_floats;
pub use guards::can_fail;
pub use keys::with_copies;
pub use local::prove_local;
pub use order::{sort, total_order};
pub use own_window::is_edge_of_window;
pub use parameters::{numeric_parameters, parameter_types};
pub use ties::relies_on_row_order;
pub use time::{Step, is_whole_minutes, rounding};
pub use wording::message;

#[derive(Clone)]
pub struct Compiled {
    /// Gives the output's columns, then any that only `order` needs. Its rows are in no order.
    pub plan: LogicalPlan,
    /// Rows that it does not tell apart print the same.
    pub order: Vec<SortExpr>,
    pub header: Vec<String>,
    /// For each column of the header.
    pub notes: Vec<Option<ColumnNote>>,
    /// All that it names, even if the plan turns out not to read them.
    pub tables: Vec<String>,
    /// Those of them that are loaded in versions.
    pub lookups: Vec<String>,
}

pub fn compile(query: &Query, tables: &[Table]) -> Result<Compiled> {
    let (plan, header, tables, notes) = analyze(query, tables)?;
    let passes = [time::microseconds::apply, comparisons::apply, layers::apply, correlated::apply, semantics::apply];
    let plan = passes.iter().try_fold(plan, |plan, pass| pass(plan))?;
    let note = |(field, note): (&FieldRef, Option<ColumnNote>)| match (field.data_type(), note) {
        (DataType::Float64, note @ Some(ColumnNote::Roundings(_)))
        | (DataType::Timestamp(_, None), note @ Some(ColumnNote::MadeOfDates)) => note,
        (other, _) => time::zones::note(other),
    };
    let notes = plan.schema().fields().iter().zip(notes).map(note).take(header.len()).collect();
    let plan = optimizer::optimize(bounds::on_calls(time::zones::in_output(plan)?)?, query.now_unix_ms)?;
    let (plan, order) = order::of_output(guards::apply(plan)?)?;
    let plan = keys::apply(bounds::on_operators(plan)?, &tables)?;
    let lookups = tables.iter().map(|table| table.info()).filter(|it| it.is_lookup).map(|it| it.name).collect();
    Ok(Compiled {
        plan,
        order,
        header,
        notes,
        tables: tables.iter().map(|table| table.name().to_owned()).collect(),
        lookups,
    })
}

/// The plan with its types, the rest as [`read`] gives it, and what its columns are made of.
type Analyzed<'a> = (LogicalPlan, Vec<String>, Vec<&'a Table>, Vec<Option<ColumnNote>>);

fn analyze<'a>(query: &Query, tables: &'a [Table]) -> Result<Analyzed<'a>> {
    use postgres::{numeric, rounding};
    let (sql, window) = (&query.sql, query.window.as_ref().and_then(|it| it.span(tables.iter().map(Table::info))));
    let repaired = |plan| repairs::apply(repeats::in_ctes(&plan)?);
    // Rule by rule, as the analyzer's own check would refuse the subqueries that are about to become joins.
    let coerced = |plan| {
        SESSION.analyzer().rules.iter().try_fold(plan, |plan, rule| rule.analyze(plan, SESSION.config_options()))
    };
    let (plan, header, used) = read(sql, tables, window.clone(), |_| {})?;
    let (plan, has_plain_numerics) = (repaired(plan)?, numeric::is_in(sql));
    let (notes, is_postgres) = (notes_of(&plan, &used)?, sql.contains(xorcast_model::postgres::EXACT_ROUNDING));
    let plan = if is_postgres && quotients::any_decides(&plan)? {
        let exact = repaired(read_with(sql, tables, window, rounding::respell_means, true)?.0)?;
        let exact = numeric::mend_uses(quotients::mend_stored(exact, &used)?, has_plain_numerics)?;
        let told = if has_plain_numerics { numeric::mend_uses(plan, true)? } else { plan };
        rounding::with_types_of(coerced(exact)?, coerced(told)?.schema())?
    } else {
        coerced(match if is_postgres { quotients::mend_stored(plan, &used)? } else { plan } {
            plan if has_plain_numerics => numeric::mend_uses(plan, true)?,
            plan if is_postgres => rounding::of_floats(plan)?,
            plan => plan,
        })?
    };
    Ok((plan, header, used, notes))
}

/// Only the plan as written shows these.
fn notes_of(plan: &LogicalPlan, tables: &[&Table]) -> Result<Vec<Option<ColumnNote>>> {
    let may_be_time = |it: &FieldRef| it.data_type().is_temporal();
    let dated =
        if plan.schema().fields().iter().any(may_be_time) { time::dated::of_outputs(plan)? } else { Vec::new() };
    let note = |(at, roundings): (usize, Option<u8>)| match dated.get(at) {
        Some(true) => Some(ColumnNote::MadeOfDates),
        _ => roundings.map(ColumnNote::Roundings),
    };
    Ok(quotients::of_outputs(plan, tables).into_iter().enumerate().map(note).collect())
}

/// The plan as written, its header, and the tables that it names.
fn read<'a>(
    sql: &str,
    tables: &'a [Table],
    window: Option<Range<Window>>,
    prepare: fn(&mut Statement),
) -> Result<(LogicalPlan, Vec<String>, Vec<&'a Table>)> {
    read_with(sql, tables, window, prepare, false)
}

fn read_with<'a>(
    sql: &str,
    tables: &'a [Table],
    window: Option<Range<Window>>,
    prepare: fn(&mut Statement),
    has_exact_quotients: bool,
) -> Result<(LogicalPlan, Vec<String>, Vec<&'a Table>)> {
    let has_chained_key = Cell::new(false);
    let attempt = |marks, makes_chains| -> Result<_> {
        let mut parsed = text::parse(sql, names::Names::new(marks))?;
        prepare(&mut parsed.statement);
        has_chained_key.set(chains::may_start_with_a_key(&parsed.statement));
        let catalog = catalog::Catalog::new(
            tables,
            parsed.is_recursive,
            planner::Planner {
                makes_chains,
                has_exact_quotients,
                window: window.clone(),
                has_plain_numerics: postgres::numeric::is_in(sql),
                is_recursive: parsed.is_recursive,
                widens_reals: sql.starts_with(xorcast_model::postgres::FOREIGN_SERVER),
            },
        );
        let plan = SqlToRel::new_with_options(&catalog, ParserOptions::from(&SESSION.config_options().sql_parser))
            .sql_statement_to_plan(parsed.statement)?;
        let tables = catalog.used();
        let marked = || plan.schema().fields().iter().map(|field| field.name());
        let plain = |name: &String| {
            let is_free = |it: &String| marks != Marks::AsWritten && !marked().any(|other| other == it);
            Some(names::unmarked(name)).filter(is_free).unwrap_or_else(|| name.replace(schemas::DOT, "."))
        };
        let header: Vec<_> = marked().map(|name| parsed.spellings.header(&plain(name), &tables)).collect();
        Ok((plan, header, tables))
    };
    let with = |marks| match attempt(marks, true) {
        // A group's key may be the start of a chain, where it cannot be found.
        Err(_) if has_chained_key.get() => attempt(marks, false),
        outcome => outcome,
    };
    let plainly_or_with = |marks| match with(Marks::None) {
        Err(error) if wording::is_clash_of_names(&error) => with(marks),
        outcome => outcome,
    };
    // A mark can keep a group's key from being found too, and has no place in an error's text.
    let (plan, mut header, tables) = with(Marks::OnExpressions).or_else(|_| plainly_or_with(Marks::ForAClash))?;
    // Stored results are read by their columns' names, so those must not change with the planner's marks.
    if plan.schema().fields().iter().any(|field| field.name().contains(names::NAMED.name)) {
        header = plainly_or_with(Marks::AsWritten)
            .ok()
            .map(|it| it.1)
            .filter(|it| it.len() == header.len())
            .unwrap_or(header);
    }
    Ok((plan, header, tables))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_without_aliases_keep_the_names_that_stored_results_have() {
        let tables = [Table::parse("CREATE TABLE r (kw DOUBLE)").unwrap()];
        let (_, header, _) =
            read("SELECT * FROM (SELECT sum(kw::INT), sum(kw) FROM r)", &tables, None, |_| {}).unwrap();
        assert_eq!(header, ["sum(#named(r.kw,Utf8(\"INT\")))", "sum(r.kw)"]);
    }

    #[test]
    fn a_union_is_ordered_by_the_first_of_two_columns_of_one_name() {
        let (plan, ..) = read("SELECT 1 AS a, 2 AS a UNION ALL SELECT 3, 0 ORDER BY a", &[], None, |_| {}).unwrap();
        assert!(plan.to_string().contains("Sort: a ASC"), "{plan}");
    }
}
