//! Puts DataFusion's errors in the user's terms: SQL's names for types, and no dumps of its trees.

use datafusion::common::{Column, SchemaError};
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;
use itertools::Itertools;

const REWORDINGS: &[(&str, &str)] = &[
    ("Execution error: ", ""),
    ("Error during planning: ", ""),
    ("Internal error: ", ""),
    ("Arrow error: ", ""),
    ("Cast error: ", ""),
    ("Parser error: ", ""),
    ("Compute error: ", ""),
    ("Invalid argument error: ", ""),
    ("External error: ", ""),
    ("This feature is not implemented: ", "not supported: "),
    ("Divide by zero error", "division by zero"),
    ("Invalid function", "there is no function"),
    ("Schema error: ", ""),
    ("Schema contains duplicate qualified field name", "two tables have one name, so give one an alias: both have"),
    (
        "Schema contains duplicate unqualified field name",
        "two columns differ by a cast at most, so compute them in a subquery under two names:",
    ),
    ("Ambiguous reference to unqualified field", "several tables have the column"),
    ("Cannot create filter with non-boolean predicate", "a condition must be a BOOLEAN, not"),
    (
        "There is only support Literal types for field at idx: 2 in Window Function",
        "a default of lag or lead that is not a constant: use coalesce",
    ),
    ("Unsupported Interval Expression with last_field", "an interval with TO"),
    (" Some(Month)", ""),
    (" in the physical expr", ""),
    (
        " can only be used in Projection, Filter, Aggregate and MERGE DML plan nodes",
        " cannot stand here: compute it in a select list first",
    ),
    (" to common types", ""),
    ("Arithmetic overflow: Overflow happened on:", "overflow in"),
    ("not supported: Unsupported ", "not supported: "),
    ("count(Int64(1))", "count(*)"),
    ("Cannot coerce arithmetic expression", "cannot compute"),
    ("Cannot get result type for temporal operation", "cannot compute"),
    ("Cannot get result type for arithmetic operation", "cannot compute"),
    (" to valid types", ""),
    ("Cannot infer common argument type for comparison operation", "cannot compare"),
    ("Cannot infer common argument type for logical boolean operation", "cannot compute"),
    ("Cannot infer common string type for string concat operation", "one side must be text in"),
    (
        "Inconsistent data type across values list",
        "a column of VALUES needs its type in every row, as in (TIME '07:00'), (TIME '23:00'). They differ",
    ),
    ("Failed to coerce", "cannot mix"),
    ("Column in SELECT must be in GROUP BY or an aggregate function: While expanding wildcard, ", ""),
];
/// What follows is advice for DataFusion's developers, or lists signatures in its terms.
const ENDINGS: [&str; 4] = [
    " No function matches the given name",
    ".\nThis issue was likely caused",
    "\n\tCandidate functions",
    " (DataType: ",
];
const TYPES: &[(&str, &str)] = &[
    ("Utf8", "VARCHAR"),
    ("Utf8View", "VARCHAR"),
    ("LargeUtf8", "VARCHAR"),
    ("String", "VARCHAR"),
    ("Int8", "TINYINT"),
    ("Int16", "SMALLINT"),
    ("Int32", "INTEGER"),
    ("Int64", "BIGINT"),
    ("UInt8", "UTINYINT"),
    ("UInt16", "USMALLINT"),
    ("UInt32", "UINTEGER"),
    ("UInt64", "UBIGINT"),
    ("Float32", "FLOAT"),
    ("Float64", "DOUBLE"),
    ("Decimal", "DECIMAL"),
    ("Decimal128", "DECIMAL"),
    ("Decimal256", "DECIMAL"),
    ("Boolean", "BOOLEAN"),
    ("FixedSizeBinary", "BLOB"),
    ("Null", "NULL"),
    ("Date32", "DATE"),
    ("Date64", "DATE"),
    ("Time32", "TIME"),
    ("Time64", "TIME"),
    ("Timestamp", "TIMESTAMP"),
    ("TimestampMicrosecond", "TIMESTAMP"),
    ("Duration", "INTERVAL"),
    ("Interval", "INTERVAL"),
    ("IntervalMonthDayNano", "INTERVAL"),
    ("List", "LIST"),
    ("Struct", "STRUCT"),
];

pub fn is_clash_of_names(error: &DataFusionError) -> bool {
    match error.find_root() {
        DataFusionError::SchemaError(error, _) => !matches!(**error, SchemaError::FieldNotFound { .. }),
        other => other.message().contains("unique expression names"),
    }
}

pub fn message(error: &DataFusionError) -> String {
    let text = match error.find_root() {
        DataFusionError::SQL(error, _) => match &**error {
            ParserError::ParserError(text) | ParserError::TokenizerError(text) => return syntax_error(text),
            other => other.to_string(),
        },
        DataFusionError::NotImplemented(text) => format!("not supported: {}", unsupported(text)),
        DataFusionError::SchemaError(error, _) => match &**error {
            SchemaError::FieldNotFound { field, valid_fields } => return no_column(field, valid_fields),
            other => other.to_string(),
        },
        root => root.message().into_owned(),
    };
    let text = if text.contains(super::names::NAMED.name) { super::names::unmarked(&text) } else { text };
    let text = wrong_arguments(&text).unwrap_or(text);
    let text = ENDINGS.iter().fold(text.as_str(), |text, ending| text.split(ending).next().unwrap_or(text));
    let text = text.replace("isn't a common type to coerce", "is no common type for").replace("Can't", "Cannot");
    // Every other piece is in quotes. It is the user's own text, unless it shows a call.
    let is_ours =
        |place: usize, piece: &str| place.is_multiple_of(2) || (piece.contains('(') && !text.starts_with("in "));
    let pieces = text.split('\'').enumerate();
    pieces.map(|(place, piece)| if is_ours(place, piece) { plain(piece) } else { piece.to_owned() }).join("'")
}

fn no_column(wanted: &Column, known: &[Column]) -> String {
    // Not the names that were made up for expressions.
    let names = known.iter().map(Column::name).filter(|name| !name.contains(['#', '('])).unique().join(", ");
    format!(
        "there is no column {}{}{names}",
        wanted.flat_name(),
        if names.is_empty() { "" } else { "; the columns are: " }
    )
}

fn syntax_error(text: &str) -> String {
    let place =
        text.rsplit_once(" at Line: ").map(|(_, place)| format!(" at line {}", place.replace("Column:", "column")));
    let problem = text.rsplit_once(" at Line: ").map_or(text, |(problem, _)| problem);
    let problem = match problem.strip_prefix("No infix parser for token ") {
        Some(token) => format!("{} is not supported", token.split('"').nth(1).unwrap_or("this operator")),
        None => problem.to_owned(),
    };
    format!("the SQL cannot be read{}: {problem}", place.unwrap_or_default())
}

/// DataFusion shows what it cannot plan as the Rust value that holds it, such as `Collate { expr: ... }`.
fn unsupported(text: &str) -> String {
    if text.contains("Physical plan does not support") {
        let is_subquery = ["ubquery", "Exists", "OuterReference"].iter().any(|sign| text.contains(sign));
        return if is_subquery {
            "a subquery of this form, in this place: write a join"
        } else {
            "this expression, in this place"
        }
        .into();
    }
    let Some(brace) = text.find(" { ") else { return text.to_owned() };
    let before = &text[..text[..brace].find('(').unwrap_or(brace)];
    let (words, kind) = before.rsplit_once(' ').unwrap_or(("", before));
    let mut name = String::new();
    for (last, letter) in " ".chars().chain(kind.chars()).zip(kind.chars()) {
        name.extend((last.is_lowercase() && letter.is_uppercase()).then_some(' '));
        name.push(letter.to_ascii_uppercase());
    }
    let place = text.split_once("Location(").and_then(|(_, rest)| rest.split_once(',')).map(|(line, _)| line);
    let place = place.filter(|line| *line != "0").map(|line| format!(", at line {line}")).unwrap_or_default();
    if words.contains("ast node") || words.is_empty() {
        format!("{name}{place}")
    } else {
        format!("{}{place}", words.trim_end_matches(':'))
    }
}

/// A call with the wrong types is reported several times over, in layers.
fn wrong_arguments(text: &str) -> Option<String> {
    let call =
        text.split_once("No function matches the given name and argument types '")?.1.split_once("'. You might")?.0;
    let (name, types) = call.split_once('(')?;
    // Our own functions say what they take.
    let own = text.split_once(&format!("{name} takes ")).and_then(|(_, rest)| rest.split(". No function").next());
    Some(match own {
        Some(rest) => format!("{name} takes {}", rest.split(" No function").next().unwrap_or(rest)),
        None => format!("{name} cannot take arguments of the types ({types}"),
    })
}

fn plain(text: &str) -> String {
    let text = REWORDINGS.iter().fold(text.to_owned(), |text, (theirs, ours)| text.replace(theirs, ours));
    let (mut plain, mut rest) = (String::new(), text.as_str());
    while let Some(first) = rest.chars().next() {
        let length = rest.find(|letter: char| !letter.is_alphanumeric() && letter != '_').unwrap_or(rest.len());
        let (word, after) = rest.split_at(length.max(first.len_utf8()));
        rest = after;
        let Some((_, name)) = TYPES.iter().find(|(theirs, _)| *theirs == word) else {
            plain.push_str(word);
            continue;
        };
        match rest.strip_prefix('(').and_then(|inside| inside.split_once(')')) {
            // A unit, and perhaps a zone.
            Some((details, after)) if name.starts_with("TIME") || *name == "INTERVAL" => {
                plain.push_str(if details.contains('"') { "TIMESTAMPTZ" } else { name });
                rest = after;
            }
            // A constant, such as Int64(1).
            Some((value, after)) if !["BLOB", "DECIMAL", "LIST", "STRUCT"].contains(name) => {
                plain.push_str(value);
                rest = after;
            }
            _ => plain.push_str(name),
        }
    }
    plain
}
