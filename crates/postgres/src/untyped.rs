//! A parameter that came without a type is text, unless it spells a number and its place calls for one. Then it is
//! written out, for in quotes it would be rounded to its neighbour's type, or make its neighbour text.

use std::collections::BTreeSet;

use pgwire::error::PgWireResult;
use xorcast_node::{ErrorKind, Node};

use crate::parameters::{Value, name};
use crate::settings::Settings;
use crate::statement::Text;
use crate::{catalog, code, error, refusal};

pub const ASKED_SINGLY_MAX: usize = 32;

pub async fn statement(text: &Text, values: &[Value], settings: &Settings, node: &Node) -> PgWireResult<String> {
    // One parameter may be a number in one place and text in another.
    let (apart, uses) = text.with_uses_apart();
    let doubtful = Vec::from_iter(uses.iter().filter(|&&at| values.get(at).is_some_and(|it| it.as_number.is_some())));
    if BTreeSet::from_iter(&doubtful).len() < doubtful.len()
        && let Some(each) = uses.iter().map(|&at| values.get(at)).collect::<Option<Vec<_>>>()
    {
        // The places must stay one if the plan needs them to, as a group's key and its column do.
        let marked = Vec::from_iter(
            each.iter().enumerate().map(|(at, it)| if it.as_number.is_some() { name(at) } else { it.literal.clone() }),
        );
        if numbers_in(apart.fill(&marked, settings)?, settings, node).await?.is_some() {
            return with_numbers(&each, |literals| apart.fill(literals, settings), settings, node).await;
        }
    }
    with_numbers(&Vec::from_iter(values), |literals| text.fill(literals, settings), settings, node).await
}

/// The parameters that stand in a number's place, unless the statement cannot be planned with them.
async fn numbers_in(sql: String, settings: &Settings, node: &Node) -> PgWireResult<Option<BTreeSet<String>>> {
    match node.numeric_parameters(&catalog::resolve(sql, settings, node).await?).await {
        Err(problem) if problem.kind == ErrorKind::Invalid => Ok(None),
        found => found.map(Some).map_err(refusal),
    }
}

/// `fill` makes the statement from its parameters' literals.
async fn with_numbers(
    values: &[&Value],
    fill: impl Fn(&[String]) -> PgWireResult<String>,
    settings: &Settings,
    node: &Node,
) -> PgWireResult<String> {
    let mut literals = Vec::from_iter(values.iter().map(|it| it.literal.clone()));
    let mut open = Vec::from_iter(values.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_number.as_ref()?))));
    // One number can show that another parameter is one too.
    while !open.is_empty() {
        let ask = async |asked: &[(usize, &String)]| {
            let mut marked = literals.clone();
            asked.iter().for_each(|&(at, _)| marked[at] = name(at));
            numbers_in(fill(&marked)?, settings, node).await
        };
        let found = match ask(&open).await? {
            Some(found) => found,
            // Some places take only a literal, as in `INTERVAL $1 DAY`.
            None if open.len() <= ASKED_SINGLY_MAX => {
                let mut found = BTreeSet::new();
                for one in 0..open.len() {
                    found.extend(ask(&open[one..=one]).await?.unwrap_or_default());
                }
                found
            }
            None => {
                node.columns_of(&catalog::resolve(fill(&literals)?, settings, node).await?).await.map_err(refusal)?;
                return Err(error(code::BAD_SQL, "give each number's parameter a type, as in $1::bigint"));
            }
        };
        let numbers = Vec::from_iter(open.extract_if(.., |(at, _)| found.contains(&name(*at))));
        if numbers.is_empty() {
            break;
        }
        numbers.into_iter().for_each(|(at, number)| literals[at] = number.clone());
    }
    catalog::resolve(fill(&literals)?, settings, node).await
}
