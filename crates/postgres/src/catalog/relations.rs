//! The relations of the catalog, each as a SELECT over a list of values.

use std::collections::BTreeSet;

use itertools::Itertools;
use postgres_types::Type;
use xorcast_model::Digest;
use xorcast_model::engine::Column;

use super::{DEFAULT_SCHEMA, Table, result_schemas};
use crate::parameters::quoted;
use crate::rows::{digits, modifier, size_of_type, type_of};
use crate::settings::DATABASES;

const OWN_SCHEMA: &str = "pg_catalog";
/// Those that a column can have, and two that drivers ask for.
const TYPES: [Type; 14] = [
    Type::NAME,
    Type::VARCHAR,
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
/// That of the collation `C`, which orders text by its bytes.
const BY_BYTES: u32 = 950;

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
        "pg_namespace" => list(
            "oid, nspname",
            "0, ''",
            schemas.chain([OWN_SCHEMA]).map(|schema| format!("{}, {}", oid(schema, ""), quoted(schema))),
            "0 AS nspowner",
        ),
        "pg_type" => list(
            "oid, typname, typnamespace, typlen, typreceive, typcollation",
            "0, '', 0, 0, '', 0",
            TYPES.iter().map(|it| {
                let (name, schema, size) = (it.name(), oid(OWN_SCHEMA, ""), size_of_type(it));
                // ADBC knows a type by the name of this function.
                let has_joint =
                    matches!(*it, Type::NUMERIC | Type::DATE | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ);
                let joint = if has_joint { "_" } else { "" };
                format!("{}, '{name}', {schema}, {size}, '{name}{joint}recv', {}", it.oid(), collation(it))
            }),
            "'b' AS typtype, 0 AS typarray, ',' AS typdelim, 0 AS typbasetype, 0 AS typrelid, 0 AS typelem, \
             -1 AS typtypmod, false AS typnotnull, NULL::VARCHAR AS typdefault, '' AS typinput",
        ),
        "pg_collation" => list(
            "oid, collnamespace",
            "0, 0",
            [format!("{BY_BYTES}, {}", oid(OWN_SCHEMA, ""))].into_iter(),
            "'C' AS collname",
        ),
        "pg_database" => {
            list("datname", "''", DATABASES.into_iter().map(quoted), "false AS datistemplate, true AS datallowconn")
        }
        "pg_settings" => list("name, setting", "'', ''", ["'max_index_keys', '32'".into()].into_iter(), "'' AS unit"),
        "pg_class" => list(
            "oid, relnamespace, relname",
            "0, 0, ''",
            tables
                .iter()
                .map(|it| format!("{}, {}, {}", oid(&it.schema, &it.name), oid(&it.schema, ""), quoted(&it.name))),
            "'r' AS relkind, 'p' AS relpersistence, 'd' AS relreplident, 0 AS relowner, 0 AS relam, 0 AS relchecks, \
             0 AS reltablespace, 0 AS reloftype, 0 AS reltoastrelid, false AS relhasindex, false AS relhasrules, \
             false AS relhastriggers, false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition, \
             false AS relhassubclass, NULL::VARCHAR AS reloptions",
        ),
        "pg_attribute" => list(
            "attrelid, attnum, attname, atttypid, atttypmod, attnotnull, attlen, attcollation",
            "0, 0, '', 0, 0, false, 0, 0",
            columns.map(|(table, at, column)| {
                let (table, kind) = (oid(&table.schema, &table.name), type_of(&column.sql_type));
                format!(
                    "{table}, {at}, {}, {}, {}, {}, {}, {}",
                    quoted(&column.name),
                    kind.oid(),
                    modifier(column),
                    !column.is_nullable,
                    size_of_type(&kind),
                    collation(&kind)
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

fn collation(kind: &Type) -> u32 {
    if *kind == Type::TEXT { BY_BYTES } else { 0 }
}

/// The function `pg_table_is_visible`.
pub(super) fn is_visible(tables: &[Table], path: &[String], table_oid: &str) -> String {
    let on_path = path.iter().flat_map(|schema| tables.iter().filter(move |it| it.schema == *schema));
    let oids = on_path.unique_by(|it| &it.name).map(|it| format!(", {}", oid(&it.schema, &it.name))).join("");
    format!("{table_oid} IN (0{oids})")
}

fn type_name(kind: &Type) -> &str {
    match *kind {
        Type::BOOL => "boolean",
        Type::INT2 => "smallint",
        Type::INT4 => "integer",
        Type::INT8 => "bigint",
        Type::FLOAT4 => "real",
        Type::FLOAT8 => "double precision",
        Type::VARCHAR => "character varying",
        Type::TIME => "time without time zone",
        Type::TIMESTAMP => "timestamp without time zone",
        Type::TIMESTAMPTZ => "timestamp with time zone",
        _ => kind.name(),
    }
}
