//! Queries that must see one state of the grid, as under REPEATABLE READ.
//!
//! Nothing is held back for them. Each pins its own input, and is refused if what the earlier ones read has changed by then.

use xorcast_model::Digest;

use crate::{Answer, Error, ErrorKind, Node, Result, api};

/// Every query looks at each again.
const INPUTS_MAX: usize = 100;
const SQL_BYTES_MAX: usize = 1 << 20;

/// One query for each input that has been read.
#[derive(Clone, Default)]
pub struct Snapshot(Vec<(api::Sql, Input)>);

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Input {
    /// Of the tables and times that a query asks for.
    pub asked: Digest,
    /// Of what they have, and lack.
    pub found: Digest,
}

impl Node {
    /// `None` if the snapshot no longer holds.
    pub async fn answer_in(
        &self,
        Snapshot(earlier): &mut Snapshot,
        who: &str,
        request: api::Sql,
    ) -> Result<Option<Answer>> {
        let Some(input) = self.input_of(who, request.clone()).await? else {
            return self.answer(who, request).await.map(Some);
        };
        let is_first = earlier.is_empty();
        if earlier.iter().all(|(_, it)| *it != input) {
            let sql_bytes = earlier.iter().map(|(it, _)| it.sql.len()).sum::<usize>();
            if earlier.len() == INPUTS_MAX || sql_bytes > SQL_BYTES_MAX {
                return Err(Error::invalid(format!(
                    "under REPEATABLE READ, a transaction may read {INPUTS_MAX} different ranges, with {} MiB of SQL",
                    SQL_BYTES_MAX >> 20
                )));
            }
            earlier.push((request.clone(), input));
        }
        let answer = self.answer(who, request).await?;
        for (request, then) in if is_first { &[][..] } else { earlier } {
            match self.input_of(who, request.clone()).await {
                Ok(Some(now)) if now.found == then.found => {}
                Err(error) if error.kind == ErrorKind::Unavailable => return Err(error),
                _ => return Ok(None),
            }
        }
        Ok(Some(answer))
    }
}
