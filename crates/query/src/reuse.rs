//! Says what a stage may use again from an earlier run over less input.

use arrow::datatypes::DataType;
use datafusion::logical_expr::{ExprSchemable, Volatility};
use itertools::Itertools;
use xorcast_model::engine::{Query, Reuse};
use xorcast_model::{Digest, wire};
use xorcast_table::Table;

use crate::cut::{InputSpec, Role, StageSpec, Tokens, looks_up_on_heads};
use crate::leaf::Leaf;
use crate::sql::{SESSION, is_edge_of_window};

/// `None` if the query may read the job's time. This goes by its words, because planning folds the time into constants
/// and table functions, where it cannot be seen. A column that is called `now` costs only speed.
pub fn of_query(query: &Query, tables: &[Table]) -> Option<Digest> {
    let sql = query.sql.to_lowercase();
    let reads_time = |word: &str| {
        let function = SESSION.scalar_functions().get(word);
        function.is_some_and(|it| it.signature().volatility != Volatility::Immutable)
            || word.starts_with("current_")
            || word.starts_with("localtime")
    };
    let definitions = query.tables.iter().map(|table| &table.definition).collect_vec();
    let words = || sql.split(|c: char| !c.is_alphanumeric() && c != '_');
    let window = query.window.as_ref().filter(|_| words().any(is_edge_of_window));
    let window = window.and_then(|it| it.span(tables.iter().map(Table::info)));
    let is_timeless = !words().any(reads_time);
    is_timeless.then(|| Digest::of(&wire::encode(&(&query.sql, definitions, window, query.format))))
}

/// One query may be cut in other ways as its tables grow, and its steps as text tell those apart.
pub fn of_stage(query: Digest, stage: &StageSpec) -> Reuse {
    let describe = |input: &InputSpec| {
        let InputSpec { source, port, map, may_skip_map, stands_in, cutoff, tokens } = input;
        format!("{source:?} {port} {} {may_skip_map} {stands_in} {cutoff:?} {tokens:?}", map.display_indent_schema())
    };
    let role = match &stage.role {
        Role::Combines(merge) => merge.display_indent_schema().to_string(),
        role => format!("{role:?}"),
    };
    let (inputs, reduce) =
        (stage.inputs.iter().map(describe).collect_vec(), stage.reduce.display_indent_schema().to_string());
    let has_time = |input: &InputSpec| {
        let Tokens::Hash(key) = &input.tokens else { return false };
        key.iter().any(|part| matches!(part.get_type(input.map.schema()), Ok(DataType::Timestamp(..))))
    };
    Reuse {
        fingerprint: Digest::of(&wire::encode(&(query, inputs, reduce, role))),
        // Rows that each box works out for itself would go to the reduce of every slot.
        has_slots: stage.inputs.iter().all(|input| input.source.is_some() && has_time(input)),
        is_map_light: stage.inputs.iter().all(|input| {
            (Leaf::of(&input.map).is_some() || input.may_skip_map)
                && looks_up_on_heads(&input.map)
                && matches!(input.tokens, Tokens::Hash(_))
        }),
    }
}
