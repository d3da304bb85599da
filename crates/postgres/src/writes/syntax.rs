//! The forms of `COPY` and `INSERT` that add rows. They are read from tokens, since a tree of a long statement is too deep to drop.

use std::iter::Peekable;

use pgwire::api::Type;
use pgwire::error::{PgWireError, PgWireResult};
use sqlparser::dialect::GenericDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

use super::copy_data::Layout;
use crate::catalog::DEFAULT_SCHEMA;
use crate::parameters::without_idle_offset;
use crate::{code, error};

const COPY_FORM: &str =
    "the forms of COPY are COPY table [(columns)] FROM STDIN, as text or CSV, and COPY table or (query) TO STDOUT";
const INSERT_FORM: &str =
    "the only form of INSERT is INSERT INTO table [(columns)] VALUES, with constants and parameters";
/// It is written for every empty cell of a row.
const NULL_BYTES_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub table: String,
    /// Empty for all.
    pub columns: Vec<String>,
}

pub enum Cell {
    /// Empty for NULL, as in a file.
    Text(String),
    /// Counted from 0.
    Parameter(usize),
}

impl Cell {
    pub fn text(&self) -> &str {
        if let Self::Text(text) = self { text } else { "" }
    }
}

struct Tokens {
    rest: Peekable<std::vec::IntoIter<Token>>,
    form: &'static str,
}

pub fn copy(tokens: Vec<Token>) -> PgWireResult<(Target, Layout)> {
    let tokens = &mut Tokens { rest: tokens.into_iter().peekable(), form: COPY_FORM };
    tokens.expect_words(&["copy"])?;
    let target = tokens.target()?;
    tokens.expect_words(&["from", "stdin"])?;
    match layout(tokens.rest.by_ref().collect())? {
        Layout { is_binary: true, .. } => Err(tokens.unsupported()),
        layout => Ok((target, layout)),
    }
}

/// From the options at the end of a `COPY`.
pub fn layout(tokens: Vec<Token>) -> PgWireResult<Layout> {
    let (tokens, mut layout) =
        (&mut Tokens { rest: tokens.into_iter().peekable(), form: COPY_FORM }, Layout::default());
    while let Some(token) = tokens.rest.next() {
        let word = match token {
            Token::LParen | Token::RParen | Token::Comma => continue,
            Token::Word(word) => word.value.to_lowercase(),
            _ => return Err(tokens.unsupported()),
        };
        match word.as_str() {
            "with" => {}
            "csv" => layout.is_csv = true,
            "format" if tokens.take_value(&["csv"]) => layout.is_csv = true,
            "binary" => layout.is_binary = true,
            "format" if tokens.take_value(&["binary"]) => layout.is_binary = true,
            "format" if tokens.take_value(&["text"]) => {}
            "header" if tokens.take_value(&["false", "off", "0"]) => {}
            "header" if tokens.take_value(&["match"]) => (layout.has_header, layout.must_header_match) = (true, true),
            "header" => (layout.has_header, _) = (true, tokens.take_value(&["true", "on", "1"])),
            "null" => match tokens.string()? {
                text if text.len() <= NULL_BYTES_MAX => layout.null = Some(text),
                _ => return Err(error(code::PAST_LIMIT, format!("the text for NULL may have {NULL_BYTES_MAX} bytes"))),
            },
            "delimiter" => match tokens.string()?.as_bytes() {
                &[byte] if !byte.is_ascii_alphanumeric() && !b"\r\n\\\".".contains(&byte) => {
                    layout.delimiter = Some(byte)
                }
                _ => return Err(error(code::INVALID_VALUE, "the delimiter is one character, such as a semicolon")),
            },
            "quote" | "escape" if tokens.string()? == "\"" => {}
            "encoding" if tokens.take_value(&["utf8", "utf-8"]) => {}
            _ => return Err(error(code::NOT_SUPPORTED, "COPY takes FORMAT, HEADER, DELIMITER and NULL")),
        }
    }
    Ok(layout)
}

pub fn insert(sql: &str) -> PgWireResult<(Target, Vec<Vec<Cell>>)> {
    let mut tokens =
        Tokenizer::new(&GenericDialect, sql).tokenize().map_err(|problem| error(code::BAD_SQL, problem))?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    let tokens = &mut Tokens { rest: tokens.into_iter().peekable(), form: INSERT_FORM };
    tokens.expect_words(&["insert", "into"])?;
    let (target, mut rows) = (tokens.target()?, Vec::new());
    tokens.expect_words(&["values"])?;
    while rows.is_empty() || tokens.take(&Token::Comma) {
        tokens.expect(&Token::LParen)?;
        rows.push(tokens.list(Tokens::cell)?);
    }
    if tokens.rest.peek().is_none() { Ok((target, rows)) } else { Err(tokens.unsupported()) }
}

impl Tokens {
    fn unsupported(&self) -> PgWireError {
        error(code::NOT_SUPPORTED, self.form)
    }

    fn take(&mut self, token: &Token) -> bool {
        self.rest.next_if_eq(token).is_some()
    }

    fn expect(&mut self, token: &Token) -> PgWireResult<()> {
        self.take(token).then_some(()).ok_or_else(|| self.unsupported())
    }

    fn take_word(&mut self, words: &[&str]) -> bool {
        let is_meant = |it: &Token| matches!(it, Token::Word(word) if word.quote_style.is_none() && words.contains(&&*word.value.to_lowercase()));
        self.rest.next_if(is_meant).is_some()
    }

    /// With or without quotes.
    fn take_value(&mut self, values: &[&str]) -> bool {
        self.rest.next_if(|it| values.contains(&it.to_string().to_lowercase().trim_matches('\''))).is_some()
    }

    fn expect_words(&mut self, words: &[&str]) -> PgWireResult<()> {
        words.iter().all(|word| self.take_word(&[word])).then_some(()).ok_or_else(|| self.unsupported())
    }

    fn name(&mut self) -> PgWireResult<String> {
        match self.rest.next() {
            Some(Token::Word(word)) if word.quote_style.is_none() => Ok(word.value.to_lowercase()),
            Some(Token::Word(word)) => Ok(word.value),
            _ => Err(self.unsupported()),
        }
    }

    fn string(&mut self) -> PgWireResult<String> {
        self.take_word(&["as"]);
        match self.rest.next() {
            Some(Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text)) => Ok(text),
            _ => Err(self.unsupported()),
        }
    }

    /// Up to its closing bracket.
    fn list<T>(&mut self, item: fn(&mut Self) -> PgWireResult<T>) -> PgWireResult<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.take(&Token::Comma) {
            items.push(item(self)?);
        }
        self.expect(&Token::RParen).map(|()| items)
    }

    fn target(&mut self) -> PgWireResult<Target> {
        let mut table = self.name()?;
        if table == DEFAULT_SCHEMA && self.take(&Token::Period) {
            table = self.name()?;
        }
        Ok(Target { table, columns: if self.take(&Token::LParen) { self.list(Self::name)? } else { Vec::new() } })
    }

    /// A constant is read by its column's type, exactly or not at all. So a cast changes nothing.
    fn cell(&mut self) -> PgWireResult<Cell> {
        let mut depth = 0;
        while self.take(&Token::LParen) || (self.take_word(&["cast"]) && self.take(&Token::LParen)) {
            depth += 1;
        }
        let mut is_typed = self.take_word(&["timestamp", "timestamptz", "date", "time"]);
        let sign = if self.take(&Token::Minus) { "-" } else { "" };
        let mut cell = match self.rest.next() {
            Some(Token::Number(digits, _)) => Cell::Text(format!("{sign}{digits}")),
            _ if !sign.is_empty() => return Err(self.unsupported()),
            Some(Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text)) if !text.contains('\0') => {
                Cell::Text(text)
            }
            Some(Token::Word(word)) if word.quote_style.is_none() => match word.value.to_lowercase().as_str() {
                "null" | "default" => Cell::Text(String::new()),
                flag @ ("true" | "false") => Cell::Text(flag.to_owned()),
                _ => return Err(self.unsupported()),
            },
            Some(Token::Placeholder(name)) => {
                let index = name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
                Cell::Parameter(index.ok_or_else(|| self.unsupported())?)
            }
            _ => return Err(self.unsupported()),
        };
        loop {
            let is_short_cast = self.take(&Token::DoubleColon);
            if is_short_cast || (depth > 0 && self.take_word(&["as"])) {
                let name = self.name()?;
                // JDBC's simple mode spells a parameter so.
                if let (Cell::Text(text), "timestamp" | "date", Some(Token::RParen)) =
                    (&mut cell, &*name, self.rest.peek())
                    && is_short_cast
                    && !is_typed
                    && depth > 0
                {
                    *text = without_idle_offset(Some(&Type::TIMESTAMP), text).into();
                }
                self.skip_rest_of_type()?;
                is_typed = true;
            } else if depth > 0 {
                self.expect(&Token::RParen)?;
                depth -= 1;
            } else {
                return Ok(cell);
            }
        }
    }

    fn skip_rest_of_type(&mut self) -> PgWireResult<()> {
        loop {
            if self.take(&Token::LParen) {
                self.list(|it| it.rest.next_if(|it| matches!(it, Token::Number(..))).ok_or_else(|| it.unsupported()))?;
            } else if !self.take_word(&["precision", "varying", "with", "without", "time", "zone"]) {
                return Ok(());
            }
        }
    }
}
