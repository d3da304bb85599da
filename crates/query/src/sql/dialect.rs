//! Rewrites DuckDB's spellings into DataFusion's, and refuses syntax that would be misread.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, ExactNumberInfo, ExcludeSelectItem, Expr, Function, FunctionArg, FunctionArguments, Ident,
    Join, JoinConstraint, JoinOperator, ObjectName, Query, Select, SelectItem, SelectItemQualifiedWildcardKind,
    SetExpr, TableAlias, TableFactor, TableWithJoins, Value, VisitorMut, WildcardAdditionalOptions,
};

/// Each `part(time)` is `date_part('part', time)`.
const DATE_PARTS: [(&str, &str); 13] = [
    ("year", "year"),
    ("isoyear", "isoyear"),
    ("quarter", "quarter"),
    ("month", "month"),
    ("week", "week"),
    ("day", "day"),
    ("dayofweek", "dow"),
    ("isodow", "isodow"),
    ("dayofyear", "doy"),
    ("hour", "hour"),
    ("minute", "minute"),
    ("second", "second"),
    ("epoch", "epoch"),
];
const OTHER_NAMES: [(&str, &str); 1] = [("strftime", "to_char")];

type Verdict = ControlFlow<&'static str>;

pub struct Dialect;

impl VisitorMut for Dialect {
    type Break = &'static str;

    fn pre_visit_query(&mut self, query: &mut Query) -> Verdict {
        let writes =
            matches!(*query.body, SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_));
        refuse_if(writes, "a job is one SELECT statement")
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> Verdict {
        refuse_if(select.into.is_some(), "SELECT INTO is not supported: a job cannot make a table")?;
        select.from.iter().try_for_each(check_joins)?;
        expand_star(select)
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> Verdict {
        match factor {
            TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
                ControlFlow::Break("TABLESAMPLE is refused, because it would not give the same answer twice")
            }
            TableFactor::NestedJoin { table_with_joins, .. } => check_joins(table_with_joins),
            _ => ControlFlow::Continue(()),
        }
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> Verdict {
        match expr {
            Expr::Function(call) => respell(call),
            // 1.5 is a decimal, but 1.5e0 is a float.
            Expr::Value(value) => {
                if let Value::Number(digits, _) = &value.value
                    && digits.contains(['e', 'E'])
                {
                    let data_type = DataType::Double(ExactNumberInfo::None);
                    *expr = Expr::Cast { kind: CastKind::Cast, expr: Box::new(text(digits)), data_type, format: None };
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn refuse_if(condition: bool, refusal: &'static str) -> Verdict {
    if condition { ControlFlow::Break(refusal) } else { ControlFlow::Continue(()) }
}

fn text(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_owned()))
}

fn respell(call: &mut Function) {
    let name = call.name.to_string().to_lowercase();
    let find = |names: &[(&str, &'static str)]| names.iter().find(|(theirs, _)| *theirs == name).map(|(_, ours)| *ours);
    if let (Some(part), FunctionArguments::List(list)) = (find(&DATE_PARTS), &mut call.args) {
        list.args.insert(0, FunctionArg::Unnamed(text(part).into()));
        call.name = Ident::new("date_part").into();
    } else if let Some(ours) = find(&OTHER_NAMES) {
        call.name = Ident::new(ours).into();
    }
}

/// DataFusion would take the shared column from one side, and give NULL for the rows that only the other has.
fn check_joins(from: &TableWithJoins) -> Verdict {
    use JoinOperator::{FullOuter, Right, RightOuter};
    let merges_columns = from.joins.iter().any(|join| {
        matches!(&join.join_operator, FullOuter(on) | Right(on) | RightOuter(on)
            if matches!(on, JoinConstraint::Using(_) | JoinConstraint::Natural))
    });
    refuse_if(
        merges_columns,
        "a FULL or RIGHT JOIN cannot use USING or NATURAL: write ON a.key = b.key, and select coalesce(a.key, b.key)",
    )
}

/// Of two columns that USING joins, DataFusion's `*` keeps the one whose table comes first in the alphabet.
fn expand_star(select: &mut Select) -> Verdict {
    let constraints = select.from.iter().flat_map(|from| &from.joins).filter_map(constraint);
    let merges_columns =
        constraints.into_iter().any(|on| matches!(on, JoinConstraint::Using(_) | JoinConstraint::Natural));
    if !merges_columns || !select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_))) {
        return ControlFlow::Continue(());
    }
    let mut stars = Vec::new();
    for from in &mut select.from {
        stars.push(star_of(&mut from.relation, None, stars.len()));
        for join in &mut from.joins {
            let on = constraint(join).cloned();
            stars.push(star_of(&mut join.relation, on, stars.len()));
        }
    }
    let stars: Option<Vec<SelectItem>> = stars.into_iter().collect();
    for item in std::mem::take(&mut select.projection) {
        match (item, &stars) {
            (SelectItem::Wildcard(options), Some(stars)) if options.to_string().is_empty() => {
                select.projection.extend(stars.clone())
            }
            (SelectItem::Wildcard(_), _) => {
                return ControlFlow::Break("this join cannot be read with *: list its columns");
            }
            (item, _) => select.projection.push(item),
        }
    }
    ControlFlow::Continue(())
}

fn constraint(join: &Join) -> Option<&JoinConstraint> {
    use JoinOperator::{Inner, Join, Left, LeftOuter};
    match &join.join_operator {
        Join(on) | Inner(on) | Left(on) | LeftOuter(on) => Some(on),
        _ => None,
    }
}

/// `table.*`, without the columns that it shares with the tables before it.
fn star_of(table: &mut TableFactor, on: Option<JoinConstraint>, place: usize) -> Option<SelectItem> {
    let name = match table {
        TableFactor::Table { name, alias, .. } => {
            alias.as_ref().map_or(name.clone(), |alias| alias.name.clone().into())
        }
        TableFactor::Derived { alias, .. } => {
            let name = Ident::with_quote('"', format!("#table{place}"));
            ObjectName::from(
                alias.get_or_insert(TableAlias { explicit: true, name, columns: Vec::new(), at: None }).name.clone(),
            )
        }
        _ => return None,
    };
    let opt_exclude = match on {
        Some(JoinConstraint::Using(shared)) => Some(ExcludeSelectItem::Multiple(shared)),
        Some(JoinConstraint::Natural) => return None,
        _ => None,
    };
    let options = WildcardAdditionalOptions { opt_exclude, ..WildcardAdditionalOptions::default() };
    Some(SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options))
}
