//! Finds the types of the parameters that a client leaves open. Some clients ask for them, and send their values in binary.

use std::collections::BTreeMap;

use pgwire::error::PgWireResult;
use postgres_types::Type;
use xorcast_node::{ErrorKind, Node};

use crate::parameters::{Types, name};
use crate::settings::Settings;
use crate::statement::Text;
use crate::untyped::ASKED_SINGLY_MAX;
use crate::{catalog, refusal, rows};

/// One type can show another, as in `ts >= $1 AND ts < $1 + $2`.
const ROUNDS_MAX: usize = 3;

/// By index. Those whose place shows no type are left out.
pub type Inferred = BTreeMap<usize, Type>;

pub async fn infer(text: &Text, given: &[Option<Type>], settings: &Settings, node: &Node) -> PgWireResult<Inferred> {
    let (mut inferred, mut open) = (Inferred::new(), text.with_uses_apart().1);
    open.sort_unstable();
    open.dedup();
    for _ in 0..ROUNDS_MAX {
        let types = Types { given, inferred: &inferred };
        open.retain(|&at| types.is_open(at));
        if open.is_empty() {
            break;
        }
        let ask = async |asked: &[usize]| -> PgWireResult<Option<Inferred>> {
            let mut literals = Vec::from_iter((0..text.parameter_count()).map(|at| types.null(at)));
            asked.iter().for_each(|&at| literals[at] = name(at));
            let found =
                match node.parameter_types(&catalog::resolve(text.fill(&literals, settings)?, node).await?).await {
                    Err(problem) if problem.kind == ErrorKind::Invalid => return Ok(None),
                    found => found.map_err(refusal)?,
                };
            Ok(Some(asked.iter().filter_map(|&at| Some((at, type_of(found.get(&name(at))?)))).collect()))
        };
        let mut found = Inferred::new();
        match ask(&open).await? {
            Some(all) => found = all,
            // Some places take only a literal, as in `INTERVAL $1 DAY`.
            None if (2..=ASKED_SINGLY_MAX).contains(&open.len()) => {
                for one in open.chunks(1) {
                    found.extend(ask(one).await?.unwrap_or_default());
                }
            }
            None => {}
        }
        if found.is_empty() {
            break;
        }
        inferred.append(&mut found);
    }
    Ok(inferred)
}

/// An interval can be a parameter, although it is text in an answer.
fn type_of(sql_type: &str) -> Type {
    if sql_type == "INTERVAL" { Type::INTERVAL } else { rows::type_of(sql_type) }
}
