//! Rewrites DuckDB's spellings into DataFusion's, and refuses syntax that would be misread.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    CaseWhen, CastKind, DataType, ExactNumberInfo, ExcludeSelectItem, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, Ident, Join, JoinConstraint, JoinOperator, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableAlias, TableFactor, TableWithJoins, UnaryOperator, Value,
    VisitorMut, WildcardAdditionalOptions,
};

use super::SESSION;
use super::spellings::{respell, respell_series};

/// DataFusion gives these no sign, which would make `row_number() - 1` a decimal.
const UNSIGNED: [&str; 4] = ["row_number", "rank", "dense_rank", "ntile"];

pub type Verdict = ControlFlow<&'static str>;

#[derive(Default)]
pub struct Dialect {
    unnamed_tables: usize,
    /// By their text without the cast of their first argument, the aggregates that were met first.
    aggregates: BTreeMap<String, String>,
}

impl Dialect {
    /// DataFusion leaves casts out of names, and so would refuse `sum(x)` beside `sum(x::DOUBLE)`. The later one gets a
    /// test that is always true.
    fn tell_apart(&mut self, call: &mut Function) {
        let is_aggregate = SESSION.aggregate_functions().contains_key(&call.name.to_string().to_lowercase());
        let (written, mut bare) = (call.to_string().to_lowercase(), call.clone());
        while let Some(argument) = first_argument(&mut bare)
            && let Expr::Cast { expr, .. } = argument
        {
            *argument = *expr.clone();
        }
        if (is_aggregate || call.over.is_some())
            && *self.aggregates.entry(bare.to_string().to_lowercase()).or_insert(written.clone()) != written
            && let Some(argument) = first_argument(call)
        {
            *argument = case(Expr::IsNotNull(Box::new(text(&written))), argument.clone());
        }
    }

    /// DataFusion confuses the columns of a subquery that has no name with those of others.
    fn name(&mut self, table: &mut TableFactor) {
        if let TableFactor::Derived { alias: alias @ None, .. } = table {
            self.unnamed_tables += 1;
            let name = Ident::with_quote('"', format!("subquery {}", self.unnamed_tables));
            *alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
        }
    }
}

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
        for from in &mut select.from {
            self.name(&mut from.relation);
            from.joins.iter_mut().for_each(|join| self.name(&mut join.relation));
        }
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

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> Verdict {
        respell_series(factor);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> Verdict {
        respell(expr)?;
        match expr {
            Expr::Function(call)
                if call.over.is_some() && UNSIGNED.contains(&call.name.to_string().to_lowercase().as_str()) =>
            {
                *expr = cast(expr.clone(), DataType::BigInt(None));
            }
            Expr::Function(call) => self.tell_apart(call),
            Expr::SimilarTo { .. } => {
                return ControlFlow::Break("SIMILAR TO means different things in different dialects: use LIKE or ~");
            }
            Expr::Substring { substring_from: Some(start), .. }
                if matches!(**start, Expr::UnaryOp { op: UnaryOperator::Minus, .. }) =>
            {
                return ControlFlow::Break(
                    "a negative start means different things in different dialects: use right()",
                );
            }
            // 1.5 is a decimal, but 1.5e0 is a float.
            Expr::Value(value) => {
                if let Value::Number(digits, _) = &value.value
                    && digits.contains(['e', 'E'])
                {
                    *expr = cast(text(digits), DataType::Double(ExactNumberInfo::None));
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

pub fn cast(expr: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr), data_type, format: None }
}

fn case(condition: Expr, result: Expr) -> Expr {
    let (case_token, end_token) = (AttachedToken::empty(), AttachedToken::empty());
    Expr::Case {
        case_token,
        end_token,
        operand: None,
        conditions: vec![CaseWhen { condition, result }],
        else_result: None,
    }
}

fn first_argument(call: &mut Function) -> Option<&mut Expr> {
    let FunctionArguments::List(list) = &mut call.args else { return None };
    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(first)) = list.args.first_mut()? { Some(first) } else { None }
}

pub fn text(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_owned()))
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
    let stars = select.from.iter().flat_map(|from| {
        [star_of(&from.relation, None)]
            .into_iter()
            .chain(from.joins.iter().map(|join| star_of(&join.relation, constraint(join))))
    });
    let stars: Option<Vec<SelectItem>> = stars.collect();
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
fn star_of(table: &TableFactor, on: Option<&JoinConstraint>) -> Option<SelectItem> {
    let name = match table {
        TableFactor::Table { name, alias, .. } => {
            alias.as_ref().map_or(name.clone(), |alias| alias.name.clone().into())
        }
        TableFactor::Derived { alias, .. } => alias.as_ref()?.name.clone().into(),
        _ => return None,
    };
    let opt_exclude = match on {
        Some(JoinConstraint::Using(shared)) => Some(ExcludeSelectItem::Multiple(shared.clone())),
        Some(JoinConstraint::Natural) => return None,
        _ => None,
    };
    let options = WildcardAdditionalOptions { opt_exclude, ..WildcardAdditionalOptions::default() };
    Some(SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options))
}
