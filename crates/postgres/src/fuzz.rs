//! A fuzz target: a client's statements, its settings at login, and a parameter of any type and bytes.

use std::sync::Arc;

use bytes::Bytes;
use pgwire::api::portal::Portal;
use pgwire::api::stmt::StoredStatement;
use pgwire::messages::extendedquery::Bind;
use postgres_types::Type;
use sqlparser::dialect::GenericDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

use crate::parameters::{quoted, values};
use crate::settings::Settings;
use crate::statement::{self, Statement};

const TYPES: [Type; 15] = [
    Type::UNKNOWN,
    Type::TEXT,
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
    Type::INTERVAL,
    Type::INT4_ARRAY,
];
/// No text has it.
const SEPARATOR: u8 = 0xff;
const STAND_IN: &str = "the parameter's place";

/// The first byte chooses the type and the format. Then come the SQL, the separator and the value, which must stay a value.
pub fn run(input: &[u8]) {
    let Some((&choice, rest)) = input.split_first() else { return };
    let mut parts = rest.splitn(2, |&byte| byte == SEPARATOR);
    let (sql, value) = (String::from_utf8_lossy(parts.next().unwrap_or_default()), parts.next());
    _ = Settings::at_login(&[("options".to_owned(), sql.to_string())].into());
    let (kind, format) = (TYPES[usize::from(choice / 2) % TYPES.len()].clone(), i16::from(choice % 2));
    let bind = Bind::new(None, None, vec![format], vec![value.map(Bytes::copy_from_slice)], Vec::new());
    let portal = Portal::try_new(&bind, Arc::new(StoredStatement::new(String::new(), (), vec![Some(kind.clone())])));
    let Ok(values) = portal.and_then(|portal| values(&portal, &Default::default(), 0)) else { return };
    let literals = Vec::from_iter(values.into_iter().map(|it| it.as_number.unwrap_or(it.literal)));
    let own_tokens = tokens(&literals[0]).expect("a literal is whole");
    assert!(!own_tokens.contains(&Token::SemiColon));
    if let Some(value) = value.filter(|_| kind == Type::TEXT) {
        assert_eq!(own_tokens, [Token::SingleQuotedString(String::from_utf8_lossy(value).into())]);
    }
    for statement in statement::parse(&sql).into_iter().flatten().flatten().filter(|_| !sql.contains(STAND_IN)) {
        let Statement::Query(text) = statement else { continue };
        let fill = |literal: String| text.fill(&[literal], &Settings::default());
        let (Ok(shape), Ok(filled)) = (fill(quoted(STAND_IN)), fill(literals[0].clone())) else { continue };
        let in_place = |token| match token {
            Token::SingleQuotedString(text) if text == STAND_IN => own_tokens.clone(),
            token => vec![token],
        };
        assert_eq!(tokens(&filled), tokens(&shape).map(|it| it.into_iter().flat_map(in_place).collect()), "{filled}");
    }
}

fn tokens(sql: &str) -> Option<Vec<Token>> {
    let tokens = Tokenizer::new(&GenericDialect, sql).tokenize().ok()?;
    Some(tokens.into_iter().filter(|token| !matches!(token, Token::Whitespace(_))).collect())
}

pub fn seeds() -> Vec<Vec<u8>> {
    let sql = [
        "SELECT $1, 'a''$1', version() /* $1 */ FROM t WHERE k=-$1 -- $2\n; SET xorcast.to = 'x'; SHOW time zone",
        "-c xorcast.provisional=on",
        "BEGIN; SELECT E'\\'', \"$1\", pg_catalog.current_setting('timezone'), $$a$$, $1; DEALLOCATE ALL",
    ];
    let values: [&[u8]; 6] = [b"it's \\", b"-1.5e3", b"7", &[0, 0, 0, 9], &[0, 0, 0, 1, 2, 3, 4, 5], &[1; 16]];
    let seed =
        |choice: u8, value: &[u8]| [&[choice], sql[usize::from(choice) % 3].as_bytes(), &[SEPARATOR], value].concat();
    (0..2 * TYPES.len() as u8).flat_map(|choice| values.map(|value| seed(choice, value))).collect()
}
