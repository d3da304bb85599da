//! A parameter that came without a type is text, unless it spells a number and its place calls for one. Then it is
//! written out, for in quotes it would be rounded to its neighbour's type, or make its neighbour text.

use pgwire::error::PgWireResult;
use xorcast_node::{ErrorKind, Node};

use crate::parameters::Value;
use crate::{catalog, code, error, refusal};

/// `fill` makes the statement from its parameters' literals.
pub async fn statement(
    values: &[Value],
    fill: impl Fn(&[String]) -> PgWireResult<String>,
    node: &Node,
) -> PgWireResult<String> {
    let mut literals = Vec::from_iter(values.iter().map(|it| it.literal.clone()));
    let mut open = Vec::from_iter(values.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_number.as_ref()?))));
    // One number can show that another parameter is one too.
    while !open.is_empty() {
        let (mut marked, name) = (literals.clone(), |at: usize| format!("${}", at + 1));
        open.iter().for_each(|&(at, _)| marked[at] = name(at));
        let found = match node.numeric_parameters(&catalog::resolve(fill(&marked)?, node).await?).await {
            Err(problem) if problem.kind == ErrorKind::Invalid => {
                node.columns_of(&catalog::resolve(fill(&literals)?, node).await?).await.map_err(refusal)?;
                return Err(error(code::BAD_SQL, "give each number's parameter a type, as in $1::bigint"));
            }
            found => found.map_err(refusal)?,
        };
        let numbers = Vec::from_iter(open.extract_if(.., |(at, _)| found.contains(&name(*at))));
        if numbers.is_empty() {
            break;
        }
        numbers.into_iter().for_each(|(at, number)| literals[at] = number.clone());
    }
    catalog::resolve(fill(&literals)?, node).await
}
