//! Keeps quotes out of the parser's tree. It prints a quote singly beside another or after a backslash, and the rest of
//! that text would then be SQL. So a stand-in takes each one's place, until the statement has been printed.

use sqlparser::ast::Statement;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, Tokenizer};

/// Unicode keeps these two for a program's own use.
const SINGLE: &str = "\u{fdd0}";
const DOUBLE: &str = "\u{fdd1}";

pub fn check(sql: &str) -> Result<(), String> {
    if sql.contains(SINGLE) || sql.contains(DOUBLE) {
        Err("U+FDD0 and U+FDD1 are not characters".into())
    } else {
        Ok(())
    }
}

pub fn parse<T>(sql: &str, parse: impl FnOnce(&mut Parser) -> Result<T, ParserError>) -> Result<T, ParserError> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize()?;
    parse(&mut Parser::new(&PostgreSqlDialect {}).with_tokens(tokens.into_iter().map(without_quotes).collect()))
}

pub fn print(statement: &Statement) -> String {
    statement.to_string().replace(SINGLE, "''").replace(DOUBLE, "\"\"")
}

fn without_quotes(token: Token) -> Token {
    let text = match token {
        Token::Word(word) if word.quote_style == Some('"') => {
            return Token::make_word(&word.value.replace('"', DOUBLE), word.quote_style);
        }
        Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::NationalStringLiteral(text)
        | Token::UnicodeStringLiteral(text) => text,
        Token::DollarQuotedString(text) => text.value,
        other => return other,
    };
    Token::SingleQuotedString(text.replace('\'', SINGLE))
}
