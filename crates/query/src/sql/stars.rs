//! Makes `*` and its options give the columns that they do in DuckDB.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    ExcludeSelectItem, Ident, JoinConstraint, JoinOperator, ObjectNamePart, Select, SelectItem,
    SelectItemQualifiedWildcardKind, TableFactor, WildcardAdditionalOptions,
};

use super::clauses::{Verdict, constraint, merges_columns, refuse_if};
use super::dialect::{name_of, text};
use super::kernel::{IDENTITY, Kernel};
use super::spellings::call_of;

/// Takes a value, the star's table if it has one, and the column to replace. DataFusion passes over one that is not there.
pub const REPLACES: Kernel = Kernel { name: "#replaces", ..IDENTITY };

pub fn respell(select: &mut Select) -> Verdict {
    expand_star(select)?;
    select.projection.iter_mut().try_for_each(|item| match item {
        SelectItem::Wildcard(options) => respell_options(options, ""),
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options) => {
            respell_options(options, table.0.last().and_then(|part| part.as_ident()).map_or("", |name| &name.value))
        }
        _ => ControlFlow::Continue(()),
    })
}

/// DataFusion takes the names there with their case.
fn respell_options(options: &mut WildcardAdditionalOptions, table: &str) -> Verdict {
    refuse_if(options.opt_ilike.is_some(), "not supported: ILIKE after *: list the columns")?;
    let lower = |name: &mut Ident| name.value = name.value.to_lowercase();
    let excluded = match &mut options.opt_exclude {
        Some(ExcludeSelectItem::Single(name)) => std::slice::from_mut(name),
        Some(ExcludeSelectItem::Multiple(names)) => names,
        None => &mut [],
    };
    for part in excluded.iter_mut().flat_map(|name| &mut name.0) {
        if let ObjectNamePart::Identifier(name) = part {
            lower(name);
        }
    }
    if let Some(except) = &mut options.opt_except {
        except.additional_elements.iter_mut().chain([&mut except.first_element]).for_each(lower);
    }
    for item in options.opt_replace.iter_mut().flat_map(|replace| &mut replace.items) {
        lower(&mut item.column_name);
        item.expr =
            call_of(REPLACES.name, [item.expr.clone(), text(&table.to_lowercase()), text(&item.column_name.value)]);
    }
    ControlFlow::Continue(())
}

/// Of two columns that USING joins, DataFusion's `*` keeps the one whose table comes first in the alphabet.
fn expand_star(select: &mut Select) -> Verdict {
    let has_star = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
    if !has_star || !select.from.iter().any(merges_columns) {
        return ControlFlow::Continue(());
    }
    let stars = select.from.iter().flat_map(|from| {
        // A semi or anti join gives no columns of its right side.
        let joins = from.joins.iter().filter(|join| {
            use JoinOperator::{Anti, LeftAnti, LeftSemi, Semi};
            !matches!(join.join_operator, Semi(_) | LeftSemi(_) | Anti(_) | LeftAnti(_))
        });
        let joined = joins.map(|join| star_of(&join.relation, constraint(&join.join_operator)));
        [star_of(&from.relation, None)].into_iter().chain(joined)
    });
    let stars: Option<Vec<SelectItem>> = stars.collect();
    for item in std::mem::take(&mut select.projection) {
        match (item, &stars) {
            (SelectItem::Wildcard(options), Some(stars)) if options.to_string().is_empty() => {
                select.projection.extend(stars.clone())
            }
            (SelectItem::Wildcard(_), _) => {
                return refuse_if(true, "this join cannot be read with *: list its columns");
            }
            (item, _) => select.projection.push(item),
        }
    }
    ControlFlow::Continue(())
}

/// `table.*`, without the columns that it shares with the tables before it.
fn star_of(table: &TableFactor, on: Option<&JoinConstraint>) -> Option<SelectItem> {
    let name = name_of(table)?;
    let opt_exclude = match on {
        Some(JoinConstraint::Using(shared)) => Some(ExcludeSelectItem::Multiple(shared.clone())),
        Some(JoinConstraint::Natural) => return None,
        _ => None,
    };
    let options = WildcardAdditionalOptions { opt_exclude, ..WildcardAdditionalOptions::default() };
    Some(SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options))
}
