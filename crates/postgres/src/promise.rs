//! The columns that a client was last told of a prepared statement. It may read every later answer by them.

use pgwire::api::Type;
use pgwire::api::results::FieldInfo;
use pgwire::error::PgWireResult;
use xorcast_model::{Digest, wire};

use crate::{code, error};

/// A digest, so that a short statement holds little however wide its table is.
#[derive(Clone, Copy, PartialEq)]
pub struct Promise {
    types: Digest,
    names: Digest,
}

impl Promise {
    /// A column without an alias is named by its expression, and so by the values in it, if `has_values`.
    pub fn of(fields: &[FieldInfo], has_values: bool) -> Self {
        let types = Vec::from_iter(fields.iter().map(FieldInfo::datatype).map(Type::oid));
        let names = fields.iter().map(|it| Some(it.name()).filter(|name| !(has_values && spells_a_value(name))));
        Self { types: Digest::of(&wire::encode(&types)), names: Digest::of(&wire::encode(&Vec::from_iter(names))) }
    }

    pub fn check(self, answer: Self) -> PgWireResult<()> {
        let (what, advice) = match (self.types == answer.types, self.names == answer.names) {
            (true, true) => return Ok(()),
            (true, false) => ("columns", ""),
            (false, _) => ("types", ", with a type for each parameter, as in $1::bigint"),
        };
        let message = format!("the answer's {what} are not those of the prepared statement: prepare it again{advice}");
        Err(error(code::NOT_SUPPORTED, message))
    }
}

fn spells_a_value(name: &str) -> bool {
    let mut words = name.split(|c: char| !c.is_alphanumeric() && c != '_');
    name.contains('\'') || words.any(|word| word == "NULL" || word.starts_with(|c: char| c.is_ascii_digit()))
}
