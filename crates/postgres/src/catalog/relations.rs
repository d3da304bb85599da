//! The relations of the catalog, each as a SELECT over a list of values.

use std::collections::BTreeSet;

use itertools::Itertools;
use postgres_types::Type;
use xorcast_model::Digest;
use xorcast_model::engine::Column;

use super::{DEFAULT_SCHEMA, Table, result_schemas};
use crate::parameters::quoted;
use crate::rows::type_of;

/// These list things that no table here has.
const EMPTY: [&str; 12] = [
    "pg_attrdef",
    "pg_collation",
    "pg_constraint",
    "pg_description",
    "pg_extension",
    "pg_index",
    "pg_inherits",
    "pg_policy",
    "pg_publication",
    "pg_rewrite",
    "pg_statistic_ext",
    "pg_trigger",
];
const OWN_SCHEMA: &str = "pg_catalog";
/// Those that a column can have.
const TYPES: [Type; 12] = [
    Type::BOOL,
    Type::INT2,
    Type::INT4,
    Type::INT8,
    Type::FLOAT4,
    Type::FLOAT8,
    Type::NUMERIC,
    Type::DATE,
    Type::TIME,
    Type::TIMESTAMP,
    Type::TIMESTAMPTZ,
    Type::TEXT,
];
/// PostgreSQL adds this to each type's modifier.
const MODIFIER_OFFSET: i32 = 4;

pub fn is_empty(relation: &str) -> bool {
    EMPTY.contains(&relation)
}

pub fn lists_columns(relation: &str) -> bool {
    matches!(relation, "pg_attribute" | "information_schema.columns")
}

pub(super) fn select(relation: &str, tables: &[Table]) -> Option<String> {
    let schemas = [DEFAULT_SCHEMA].into_iter().chain(result_schemas());
    let columns = tables.iter().flat_map(|table| (1..).zip(&table.columns).map(move |(at, it)| (table, at, it)));
    let names = |table: &Table| format!("{}, {}", quoted(&table.schema), quoted(&table.name));
    Some(match relation {
        "information_schema.schemata" => list("schema_name", "''", schemas.map(quoted), "'xorcast' AS schema_owner"),
        "information_schema.tables" => {
            list("table_schema, table_name", "'', ''", tables.iter().map(names), "'BASE TABLE' AS table_type")
        }
        "information_schema.columns" => list(
            "table_schema, table_name, column_name, ordinal_position, is_nullable, data_type",
            "'', '', '', 0, '', ''",
            columns.map(|(table, at, column)| {
                let is_nullable = if column.is_nullable { "YES" } else { "NO" };
                let (name, kind) = (quoted(&column.name), type_of(&column.sql_type));
                format!("{}, {name}, {at}, '{is_nullable}', '{}'", names(table), type_name(&kind))
            }),
            "NULL::VARCHAR AS column_default",
        ),
        "pg_tables" => list("schemaname, tablename", "'', ''", tables.iter().map(names), "'xorcast' AS tableowner"),
        "pg_am" => list("oid", "0", std::iter::empty(), "'' AS amname"),
        "pg_namespace" => list(
            "oid, nspname",
            "0, ''",
            schemas.chain([OWN_SCHEMA]).map(|schema| format!("{}, {}", oid(schema, ""), quoted(schema))),
            "0 AS nspowner",
        ),
        "pg_type" => list(
            "oid, typname, typnamespace",
            "0, '', 0",
            TYPES.iter().map(|it| format!("{}, '{}', {}", it.oid(), it.name(), oid(OWN_SCHEMA, ""))),
            "'b' AS typtype, 0 AS typarray, ',' AS typdelim",
        ),
        "pg_class" => list(
            "oid, relnamespace, relname",
            "0, 0, ''",
            tables
                .iter()
                .map(|it| format!("{}, {}, {}", oid(&it.schema, &it.name), oid(&it.schema, ""), quoted(&it.name))),
            "'r' AS relkind, 'p' AS relpersistence, 'd' AS relreplident, 0 AS relowner, 0 AS relam, 0 AS relchecks, \
             0 AS reltablespace, 0 AS reloftype, 0 AS reltoastrelid, false AS relhasindex, false AS relhasrules, \
             false AS relhastriggers, false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition",
        ),
        "pg_attribute" => list(
            "attrelid, attnum, attname, atttypid, atttypmod, attnotnull",
            "0, 0, '', 0, 0, false",
            columns.map(|(table, at, column)| {
                let (table, kind) = (oid(&table.schema, &table.name), type_of(&column.sql_type).oid());
                format!(
                    "{table}, {at}, {}, {kind}, {}, {}",
                    quoted(&column.name),
                    modifier(column),
                    !column.is_nullable
                )
            }),
            "false AS attisdropped, false AS atthasdef, '' AS attidentity, '' AS attgenerated, 'p' AS attstorage, \
             '' AS attcompression, -1 AS attstattarget",
        ),
        _ => return None,
    })
}

/// `like` is a row of the right types, since a list of values cannot be empty. `constants` are further columns.
fn list(header: &str, like: &str, rows: impl Iterator<Item = String>, constants: &str) -> String {
    let rows = rows.map(|row| format!(", (true, {row})")).join("");
    format!(
        "SELECT {header}, {constants} FROM (VALUES (false, {like}){rows}) AS listed (is_row, {header}) WHERE is_row"
    )
}

/// From the name, so that it stays the same from one query to the next, and on every box.
fn oid(schema: &str, table: &str) -> u32 {
    let [a, b, c, d, ..] = Digest::of(format!("{schema}.{table}").as_bytes()).0;
    u32::from_le_bytes([a, b, c, d]).max(1)
}

/// The function `format_type`, for the types that the tables have.
pub(super) fn format_type(tables: &[Table], oid: &str, type_modifier: &str) -> String {
    let branch = |column: &Column| {
        let kind = type_of(&column.sql_type);
        let size = digits(column).map_or(String::new(), |(precision, scale)| format!("({precision},{scale})"));
        format!(
            " WHEN {oid} = {} AND {type_modifier} = {} THEN '{}{size}'",
            kind.oid(),
            modifier(column),
            type_name(&kind)
        )
    };
    let branches: BTreeSet<_> = tables.iter().flat_map(|table| &table.columns).map(branch).collect();
    format!("CASE WHEN false THEN ''{} END", branches.iter().join(""))
}

/// The function `to_regtype`.
pub(super) fn type_oid(name: &str) -> String {
    let branch =
        |kind: &Type| format!(" WHEN {name} IN ('{}', '{}') THEN {}", kind.name(), type_name(kind), kind.oid());
    format!("CASE{} END", TYPES.iter().map(branch).join(""))
}

fn digits(column: &Column) -> Option<(i32, i32)> {
    let (precision, scale) = column.sql_type.strip_prefix("DECIMAL(")?.strip_suffix(')')?.split_once(", ")?;
    precision.parse().ok().zip(scale.parse().ok())
}

fn modifier(column: &Column) -> i32 {
    digits(column).map_or(-1, |(precision, scale)| (precision << 16 | scale) + MODIFIER_OFFSET)
}

fn type_name(kind: &Type) -> &str {
    match *kind {
        Type::BOOL => "boolean",
        Type::INT2 => "smallint",
        Type::INT4 => "integer",
        Type::INT8 => "bigint",
        Type::FLOAT4 => "real",
        Type::FLOAT8 => "double precision",
        Type::TIME => "time without time zone",
        Type::TIMESTAMP => "timestamp without time zone",
        Type::TIMESTAMPTZ => "timestamp with time zone",
        _ => kind.name(),
    }
}
