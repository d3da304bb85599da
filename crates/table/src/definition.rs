//! What a `CREATE TABLE` statement means.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use itertools::Itertools;
use sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use sqlparser::ast::{self, ColumnDef, ColumnOption, CreateTableOptions, ExactNumberInfo, Ident, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, Tokenizer, Whitespace};
use xorcast_model::engine::{self, ColumnNote, EngineError, TableInfo};

use crate::excerpt;
use crate::key::{self, Key};
use crate::limits::{CLAUSE_TOKENS_MAX, DEFINITION_BYTES_MAX, TABLE_COLUMNS_MAX};
use crate::options::{DEFAULT_WINDOW_S, EqualFiles, HIDDEN, Options};

/// In a field's metadata.
const NOTE: &str = "note";

#[derive(Clone, Debug)]
pub struct Table {
    name: String,
    schema: SchemaRef,
    definition: String,
    time_column: Option<usize>,
    key: Option<Key>,
    pub(crate) options: Options,
}

impl Table {
    pub fn parse(create_table: &str) -> engine::Result<Self> {
        parse(create_table).map_err(|problem| EngineError::Invalid(format!("table definition: {problem}")))
    }

    pub(crate) fn with_type(&self, kind: DataType, is_changed: impl Fn(usize) -> bool) -> Self {
        let fields = self.schema.fields().iter().enumerate().map(|(column, field)| match is_changed(column) {
            true => Field::clone(field).with_data_type(kind.clone()).into(),
            false => field.clone(),
        });
        Self { schema: Schema::new(Vec::from_iter(fields)).into(), ..self.clone() }
    }

    /// It takes any row of this table that has a time.
    pub(crate) fn minding_only_times(&self) -> Self {
        let fields =
            self.schema.fields().iter().enumerate().map(|(column, field)| match Some(column) == self.time_column {
                true => field.clone(),
                false => Field::new(field.name(), DataType::Utf8, true).into(),
            });
        let options = Options { key: Vec::new(), minds_only_times: true, ..self.options.clone() };
        Self { schema: Schema::new(Vec::from_iter(fields)).into(), key: None, options, ..self.clone() }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// The same text for any two statements that mean the same.
    pub fn definition(&self) -> &str {
        &self.definition
    }

    /// Each column's [`ColumnNote::Roundings`].
    pub fn roundings(&self) -> impl Iterator<Item = Option<u8>> {
        self.schema
            .fields()
            .iter()
            .map(|it| if let ColumnNote::Roundings(count) = note_of(it)? { Some(count) } else { None })
    }

    /// The columns that are [`ColumnNote::MadeOfDates`].
    pub fn made_of_dates(&self) -> Vec<usize> {
        self.schema.fields().iter().positions(|it| note_of(it) == Some(ColumnNote::MadeOfDates)).collect()
    }

    pub fn is_lookup(&self) -> bool {
        self.options.is_lookup
    }

    /// The column that puts a row in a window: the declared `time_column`, or else the only TIMESTAMP.
    pub fn time_column(&self) -> Option<usize> {
        self.time_column
    }

    pub fn key(&self) -> Option<&Key> {
        self.key.as_ref()
    }

    /// Whether a file may leave this column empty. Rows from before a table got its key may have NULL there.
    pub(crate) fn takes_null(&self, field: &Field) -> bool {
        field.is_nullable() && !self.options.key.contains(&match_key(field.name()))
    }

    pub fn window_s(&self) -> u32 {
        self.options.window_s.unwrap_or(DEFAULT_WINDOW_S)
    }

    /// The same columns without the options that say how to read them, for rows that have been read once already.
    pub(crate) fn without_options(&self) -> Self {
        Self { options: Options { optional: self.options.optional.clone(), ..Options::default() }, ..self.clone() }
    }

    /// It reads values as an output spells them. Its key and its guards stay.
    pub fn for_outputs(&self) -> Self {
        let options = self.options.without_spellings();
        Self { definition: canonical(&self.name, self.schema.fields(), &options), options, ..self.clone() }
    }

    /// For a table that will only ever have one file, so that no other can have a repeated hour's other pass.
    pub fn of_one_file(&self) -> Self {
        let options = Options { is_only_file: self.options.maps_one_way(), ..self.options.clone() };
        Self { definition: canonical(&self.name, self.schema.fields(), &options), options, ..self.clone() }
    }

    /// For a table that is given all its files at once, so that each is meant.
    pub fn counting_equal_files(&self) -> Self {
        let options = Options { equal_files: (!self.is_lookup()).then_some(EqualFiles::Count), ..self.options.clone() };
        Self { definition: canonical(&self.name, self.schema.fields(), &options), options, ..self.clone() }
    }

    pub fn minds_equal_files(&self) -> bool {
        !self.is_lookup() && self.key.is_none() && self.options.equal_files != Some(EqualFiles::Count)
    }

    pub fn info(&self) -> TableInfo {
        TableInfo {
            name: self.name.clone(),
            definition: self.definition.clone(),
            definition_for_0_7: (!self.options.ignored_columns.is_empty()).then(|| {
                canonical(
                    &self.name,
                    self.schema.fields(),
                    &Options { hides_ignored_columns: true, ..self.options.clone() },
                )
            }),
            is_lookup: self.is_lookup(),
            window_s: self.window_s(),
            has_key: self.key.is_some(),
            counts_equal_files: self.options.equal_files.is_some(),
            intake: self.options.intake_rules(),
        }
    }
}

fn parse(text: &str) -> Result<Table, String> {
    let create = statement(text)?;
    let name = match create.name.0.as_slice() {
        [part] => part.as_ident().map(identifier).unwrap_or_default(),
        _ => String::new(),
    };
    let is_plain = |c: char| c.is_alphanumeric() || c == '_';
    let is_valid = match engine::schedule_behind(&name) {
        Some(schedule) => !schedule.is_empty() && schedule.chars().all(|c| is_plain(c) || c == '-'),
        None => (1..=64).contains(&name.len()) && name.chars().all(is_plain),
    };
    if !is_valid {
        return Err("a table's name is 1 to 64 bytes of letters, digits and underscores".into());
    }
    if !(1..=TABLE_COLUMNS_MAX).contains(&create.columns.len()) {
        return Err(format!("a table has 1 to {TABLE_COLUMNS_MAX} columns"));
    }
    let declared =
        |it| field(it).map(|own| if engine::schedule_behind(&name).is_some() { noted(own, it) } else { own });
    let schema = Schema::new(create.columns.iter().map(declared).collect::<Result<Vec<_>, _>>()?);
    if let Some(twin) = schema.fields().iter().duplicates_by(|field| match_key(field.name())).next() {
        return Err(format!("column {:?} is declared twice", twin.name()));
    }
    let mut options = match &create.table_options {
        CreateTableOptions::None => Options::default(),
        CreateTableOptions::With(list) => Options::parse(list)?,
        _ => return Err("options go in WITH (name = 'value', ...)".into()),
    };
    if let Some(hidden) = hidden_options(text) {
        let list = statement(&format!("CREATE TABLE t () WITH ({hidden})"))?.table_options;
        let CreateTableOptions::With(list) = list else { return Err("its comment has no options".into()) };
        options = Options { hides_ignored_columns: true, ..options.with(&list)? };
    }
    options.key = key::declared(&create.columns, &create.constraints)?;
    let time_column = time_column(&schema, options.time_column.as_deref())?;
    if time_column.is_none() && (options.interval_end_s.is_some() || !options.timestamp_columns.is_empty()) {
        return Err("timestamp_columns and interval_end_seconds need one TIMESTAMP column, or time_column".into());
    }
    let keys = schema.fields().iter().map(|field| match_key(field.name())).collect_vec();
    if let Some(unknown) = options.series.iter().find(|key| !keys.contains(key)) {
        return Err(format!("series: there is no column {}", excerpt(unknown.as_bytes())));
    }
    let may_be_null = |key| keys.iter().position(|it| it == key).is_some_and(|at| schema.field(at).is_nullable());
    if let Some(odd) = options.optional.iter().find(|&key| !may_be_null(key)) {
        return Err(format!("optional: there is no column {} that may be NULL", excerpt(odd.as_bytes())));
    }
    if !options.optional.is_empty() && options.header.is_some() {
        return Err("columns that are taken by position cannot be added or optional".into());
    }
    let key = Key::of(&schema, &options, time_column)?;
    let definition = canonical(&name, schema.fields(), &options);
    if definition.len() > DEFINITION_BYTES_MAX {
        return Err(too_long());
    }
    Ok(Table { name, schema: Arc::new(schema), definition, time_column, key, options })
}

/// See [`Options::hides_ignored_columns`].
fn hidden_options(text: &str) -> Option<String> {
    let tokens = text.contains(HIDDEN).then(|| Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().ok())??;
    tokens.iter().find_map(|token| match token {
        Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) => {
            comment.strip_prefix(HIDDEN).map(str::to_owned)
        }
        _ => None,
    })
}

pub(crate) fn canonical(name: &str, fields: &[FieldRef], options: &Options) -> String {
    let columns = fields.iter().map(|field| {
        let not_null = if field.is_nullable() { "" } else { " NOT NULL" };
        let column = format!("{} {}{not_null}", quoted(field.name()), type_name(field.data_type()));
        note_of(field).map_or_else(|| column.clone(), |it| it.put_on(&column))
    });
    let key = options.key.iter().map(|name| quoted(name)).join(", ");
    let key = (!key.is_empty()).then(|| format!("PRIMARY KEY ({key})"));
    format!("CREATE TABLE {} ({}){}", quoted(name), columns.chain(key).format(", "), options.canonical())
}

fn too_long() -> String {
    format!("it is over the limit of {} KiB", DEFINITION_BYTES_MAX >> 10)
}

pub(crate) fn statements(text: &str) -> Result<Vec<Statement>, String> {
    if text.len() > DEFINITION_BYTES_MAX {
        return Err(too_long());
    }
    // In this dialect a column may be called index or key.
    let (dialect, text) = (PostgreSqlDialect {}, text.trim_start_matches('\u{feff}'));
    let tokens = Tokenizer::new(&dialect, text).tokenize().map_err(|error| error.to_string())?;
    if longest_clause(&tokens) > CLAUSE_TOKENS_MAX {
        return Err(format!("a column or option is over the limit of {CLAUSE_TOKENS_MAX} words and symbols"));
    }
    Parser::parse_sql(&dialect, text).map_err(syntax_error)
}

fn statement(text: &str) -> Result<ast::CreateTable, String> {
    let Ok(Statement::CreateTable(create)) = statements(text)?.into_iter().exactly_one() else {
        return Err("expected one CREATE TABLE statement".into());
    };
    let plain = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .constraints(create.constraints.clone())
        .table_options(create.table_options.clone());
    if plain.build().to_string() != create.to_string() {
        return Err("only columns and WITH (...) are supported, and a PRIMARY KEY".into());
    }
    Ok(create)
}

fn syntax_error(error: ParserError) -> String {
    match error {
        ParserError::TokenizerError(problem) | ParserError::ParserError(problem) => {
            problem.replacen("Expected:", "expected", 1).replacen("found: EOF", "found the end", 1)
        }
        ParserError::RecursionLimitExceeded => "its brackets are nested too deeply".into(),
    }
}

/// The most tokens between two commas at one depth of brackets. A long chain of operators would parse to a tree that is
/// too deep to drop.
fn longest_clause(tokens: &[Token]) -> usize {
    let (mut outer, mut length, mut longest) = (Vec::new(), 0, 0);
    for token in tokens {
        match token {
            Token::Whitespace(_) => {}
            Token::Comma => length = 0,
            Token::LParen | Token::LBracket | Token::LBrace => outer.push(std::mem::take(&mut length) + 1),
            Token::RParen | Token::RBracket | Token::RBrace => length = outer.pop().unwrap_or(length),
            _ => length += 1,
        }
        longest = longest.max(length);
    }
    longest
}

pub(crate) fn field(column: &ColumnDef) -> Result<Field, String> {
    let name = identifier(&column.name);
    if match_key(&name).is_empty() {
        return Err("a column has no name".into());
    }
    let mut is_nullable = true;
    for option in &column.options {
        match option.option {
            ColumnOption::NotNull => is_nullable = false,
            ColumnOption::Null | ColumnOption::Comment(_) | ColumnOption::PrimaryKey(_) => {}
            _ => {
                let option = excerpt(option.to_string().as_bytes());
                return Err(format!("column {name:?}: {option} would not be enforced; only NOT NULL is supported"));
            }
        }
    }
    let data_type = arrow_type(&column.data_type).map_err(|problem| format!("column {name:?}: {problem}"))?;
    Ok(Field::new(name, data_type, is_nullable))
}

fn noted(field: Field, column: &ColumnDef) -> Field {
    let comment = |it: &ast::ColumnOptionDef| {
        if let ColumnOption::Comment(text) = &it.option { ColumnNote::parse(text) } else { None }
    };
    let Some(note) = column.options.iter().find_map(comment) else { return field };
    let field = field.with_metadata([(NOTE.to_owned(), note.to_string())]);
    match note {
        ColumnNote::Zone(zone) => field.with_data_type(DataType::Timestamp(TimeUnit::Microsecond, Some(zone.into()))),
        ColumnNote::Roundings(_) | ColumnNote::MadeOfDates => field,
    }
}

fn note_of(field: &Field) -> Option<ColumnNote> {
    ColumnNote::parse(field.metadata().get(NOTE)?)
}

fn arrow_type(declared: &ast::DataType) -> Result<DataType, String> {
    use ast::DataType as Sql;
    use ast::TimezoneInfo as Zone;
    Ok(match declared {
        Sql::Bool | Sql::Boolean => DataType::Boolean,
        Sql::TinyInt(_) => DataType::Int8,
        Sql::SmallInt(_) | Sql::Int2(_) => DataType::Int16,
        Sql::Int(_) | Sql::Integer(_) | Sql::Int4(_) => DataType::Int32,
        Sql::BigInt(_) | Sql::Int8(_) => DataType::Int64,
        Sql::Real | Sql::Float4 | Sql::Float(ExactNumberInfo::None) => DataType::Float32,
        Sql::Double(ExactNumberInfo::None) | Sql::DoublePrecision | Sql::Float8 => DataType::Float64,
        Sql::Decimal(size) | Sql::Numeric(size) | Sql::Dec(size) => {
            let (precision, scale) = match *size {
                ExactNumberInfo::None => (18, 3),
                ExactNumberInfo::Precision(precision) => (precision, 0),
                ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
            };
            if !(1..=38).contains(&precision) || !(0..=precision as i64).contains(&scale) {
                return Err("DECIMAL(p, s) needs p from 1 to 38, and s from 0 to p".into());
            }
            DataType::Decimal128(precision as u8, scale as i8)
        }
        Sql::Varchar(_) | Sql::Nvarchar(_) | Sql::CharacterVarying(_) | Sql::Text | Sql::String(_) => DataType::Utf8,
        Sql::Char(_) | Sql::Character(_) => DataType::Utf8,
        Sql::Date => DataType::Date32,
        Sql::Time(None | Some(0..=6), Zone::None | Zone::WithoutTimeZone) => DataType::Time64(TimeUnit::Microsecond),
        Sql::Timestamp(None | Some(0..=6), Zone::None | Zone::WithoutTimeZone) | Sql::Datetime(None | Some(0..=6)) => {
            DataType::Timestamp(TimeUnit::Microsecond, None)
        }
        Sql::Timestamp(None | Some(0..=6), _) => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        _ => {
            return Err(format!(
                "type {} is not supported; use BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL(p, s), REAL, \
                 DOUBLE, VARCHAR, DATE, TIME, TIMESTAMP or TIMESTAMPTZ",
                excerpt(declared.to_string().as_bytes())
            ));
        }
    })
}

/// As SQL spells it.
pub fn type_name(data_type: &DataType) -> String {
    match &crate::write::plain_type(data_type) {
        DataType::Boolean => "BOOLEAN",
        DataType::Int8 => "TINYINT",
        DataType::Int16 => "SMALLINT",
        DataType::Int32 => "INTEGER",
        DataType::Int64 => "BIGINT",
        DataType::UInt8 => "UTINYINT",
        DataType::UInt16 => "USMALLINT",
        DataType::UInt32 => "UINTEGER",
        DataType::UInt64 => "UBIGINT",
        DataType::Interval(_) | DataType::Duration(_) => "INTERVAL",
        DataType::Float32 => "REAL",
        DataType::Float64 => "DOUBLE",
        DataType::Decimal128(precision, scale) => return format!("DECIMAL({precision}, {scale})"),
        DataType::Utf8 => "VARCHAR",
        DataType::Date32 => "DATE",
        DataType::Time64(_) => "TIME",
        DataType::Timestamp(_, None) => "TIMESTAMP",
        DataType::Timestamp(_, Some(_)) => "TIMESTAMPTZ",
        other => return other.to_string(),
    }
    .into()
}

fn time_column(schema: &Schema, declared: Option<&str>) -> Result<Option<usize>, String> {
    let mut timestamps = schema.fields().iter().positions(|field| matches!(field.data_type(), DataType::Timestamp(..)));
    let Some(name) = declared else { return Ok(timestamps.exactly_one().ok()) };
    let found = timestamps.find(|&index| match_key(schema.field(index).name()) == name);
    found.map(Some).ok_or_else(|| format!("time_column: there is no TIMESTAMP column {name:?}"))
}

pub(crate) fn identifier(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

pub(crate) fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Names with the same key are the same column: `Meter ID` in a file is `meter_id` in a table.
pub(crate) fn match_key(name: &str) -> String {
    name.trim_start_matches('\u{feff}').split_whitespace().join("_").to_lowercase()
}
