//! Finds the types of the parameters that a client leaves open. Some clients ask for them, and send their values in binary.

use std::collections::BTreeMap;

use pgwire::error::PgWireResult;
use postgres_types::Type;
use xorcast_node::{ErrorKind, Node};

use crate::parameters::{Types, name};
use crate::settings::Settings;
use crate::statement::Text;
use crate::untyped::ASKED_SINGLY_MAX;
use crate::{catalog, refusal, rows, untyped};

/// One type can show another, as in `ts >= $1 AND ts < $1 + $2`.
const ROUNDS_MAX: usize = 3;
const TRIED_SINGLY_MAX: usize = 4;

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
            let found = match node
                .parameter_types(&catalog::resolve(text.fill(&literals, settings)?, settings, node).await?)
                .await
            {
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
    settle_doubts(text, Types { given, inferred: &inferred }, settings, node).await
}

/// Either side of a sum or a difference may be a time or an interval, and a frame's offset cannot be left open. Only the rest of
/// the statement can tell, so other types are tried until it can be planned.
async fn settle_doubts(text: &Text, found: Types<'_>, settings: &Settings, node: &Node) -> PgWireResult<Inferred> {
    let in_sum = text.parameters_where(|before, after| before.ends_with(['+', '-']) || after.starts_with(['+', '-']));
    let in_frame = text.parameters_where(|_, after| {
        ["preceding", "following"]
            .iter()
            .any(|word| after.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word)))
    });
    let is_doubtful = |at: &usize| Types { inferred: &Inferred::new(), ..found }.is_open(*at);
    let [in_sum, in_frame] = [in_sum, in_frame].map(|all| Vec::from_iter(all.into_iter().filter(is_doubtful)));
    let can_plan = async |inferred: &Inferred| -> PgWireResult<bool> {
        let types = Types { inferred, ..found };
        let stand_ins = Vec::from_iter((0..text.parameter_count()).map(|at| types.stand_in(at)));
        let Ok(sql) = untyped::statement(text, &stand_ins, settings, node).await else { return Ok(false) };
        match node.columns_of(&sql).await {
            Err(problem) if problem.kind == ErrorKind::Invalid => Ok(false),
            columns => columns.map(|_| true).map_err(refusal),
        }
    };
    if (in_sum.is_empty() && in_frame.is_empty()) || can_plan(found.inferred).await? {
        return Ok(found.inferred.clone());
    }
    let singly = in_sum.chunks(1).filter(|_| in_sum.len() > 1).take(TRIED_SINGLY_MAX);
    let sums = [&in_sum[..]].into_iter().chain(singly);
    let guesses = sums.flat_map(|some| [(some, Type::TIMESTAMP), (some, Type::INTERVAL)]);
    let guesses = Vec::from_iter([(&in_frame[..], Type::NUMERIC)].into_iter().chain(guesses));
    for (some, kind) in guesses.into_iter().filter(|(some, _)| !some.is_empty()) {
        let mut inferred = found.inferred.clone();
        inferred.extend(some.iter().map(|&at| (at, kind.clone())));
        if can_plan(&inferred).await? {
            return Ok(inferred);
        }
    }
    Ok(found.inferred.clone())
}

/// An interval can be a parameter, although it is text in an answer.
fn type_of(sql_type: &str) -> Type {
    if sql_type == "INTERVAL" { Type::INTERVAL } else { rows::type_of(sql_type) }
}
