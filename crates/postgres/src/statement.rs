//! Cuts a client's text into statements, and tells those of the session from queries. A query's text is only spliced,
//! never printed from a tree, so the engine reads what the client wrote.

use pgwire::error::PgWireResult;
use sqlparser::dialect::GenericDialect;
use sqlparser::tokenizer::{Location, Token, Tokenizer, Whitespace};

use crate::catalog::DEFAULT_SCHEMA;
use crate::parameters::quoted;
use crate::settings::{SERVER_VERSION, Settings, shortened};
use crate::{code, error, writes};

const WRITES: [&str; 9] = ["alter", "create", "delete", "drop", "grant", "merge", "revoke", "truncate", "update"];

#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    Query(Text),
    Insert(Text),
    Copy(writes::Target, writes::Layout),
    /// Without a value, to what it was at login.
    Set(String, Option<String>),
    ResetAll,
    Show(String),
    Begin,
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    CloseAll,
    /// A pool sends it with each connection that comes back. Nothing listens.
    Unlisten,
    /// Without a name, all prepared statements.
    Deallocate(Option<String>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Text(Vec<Piece>);

#[derive(Clone, Debug, PartialEq)]
enum Piece {
    Sql(String),
    /// Counted from 0.
    Parameter(usize),
    Setting(String),
}

impl Text {
    pub fn parameter_count(&self) -> usize {
        self.0.iter().map(|piece| if let Piece::Parameter(index) = piece { index + 1 } else { 0 }).max().unwrap_or(0)
    }

    /// The same with a parameter of its own in each place, and which parameter was there.
    pub fn with_uses_apart(&self) -> (Self, Vec<usize>) {
        let (mut pieces, mut uses) = (self.0.clone(), Vec::new());
        for piece in &mut pieces {
            if let Piece::Parameter(index) = piece {
                uses.push(std::mem::replace(index, uses.len()));
            }
        }
        (Self(pieces), uses)
    }

    /// The parameters whose neighbouring SQL passes a test, which is given what stands before and after.
    pub fn parameters_where(&self, test: fn(&str, &str) -> bool) -> Vec<usize> {
        let sql = |at: usize| if let Some(Piece::Sql(text)) = self.0.get(at) { text.trim() } else { "" };
        let passing = self.0.iter().enumerate().filter(|(at, _)| test(sql(at.wrapping_sub(1)), sql(at + 1)));
        passing.filter_map(|(_, piece)| if let Piece::Parameter(index) = piece { Some(*index) } else { None }).collect()
    }

    pub fn has_values(&self) -> bool {
        self.0.iter().any(|piece| !matches!(piece, Piece::Sql(_)))
    }

    pub fn fill(&self, values: &[String], settings: &Settings) -> PgWireResult<String> {
        let (mut sql, unbound) =
            (String::new(), |index| error(code::BAD_SQL, format!("there is no parameter ${}", index + 1)));
        for piece in &self.0 {
            match piece {
                Piece::Sql(text) => sql += text,
                // The spaces keep a value from joining a word or another value.
                Piece::Parameter(index) => sql += &format!(" {} ", values.get(*index).ok_or_else(|| unbound(index))?),
                Piece::Setting(name) => sql += &format!(" {} ", quoted(&settings.get(name)?)),
            }
            if sql.len() > FILLED_BYTES_MAX {
                return Err(error(
                    code::PAST_LIMIT,
                    format!("with its parameters, the SQL has over {FILLED_BYTES_MAX} bytes"),
                ));
            }
        }
        Ok(sql)
    }
}

/// Tokens take a hundred times the room of their text.
const TEXT_BYTES_MAX: usize = 256 << 10;
/// The engine's own limit is lower.
const FILLED_BYTES_MAX: usize = 1 << 20;

/// A token, with its text and the blanks after it.
type Spelled<'a> = (Token, &'a str);

pub fn parse(sql: &str) -> PgWireResult<Vec<Statement>> {
    if sql.len() > TEXT_BYTES_MAX {
        return Err(error(
            code::PAST_LIMIT,
            format!("the SQL has {} bytes, and the limit is {TEXT_BYTES_MAX}", sql.len()),
        ));
    } else if has_hint(sql) {
        return Err(error(code::NOT_SUPPORTED, "hints in comments are not supported"));
    }
    let tokens = Tokenizer::new(&GenericDialect, sql).tokenize_with_location();
    let mut tokens = tokens.map_err(|problem| error(code::BAD_SQL, problem))?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let mut places = sql.char_indices().scan(Location::new(1, 1), |next, (offset, c)| {
        let after = if c == '\n' { Location::new(next.line + 1, 1) } else { Location::new(next.line, next.column + 1) };
        Some((std::mem::replace(next, after), offset))
    });
    let starts = tokens.iter().map(|token| places.find(|(at, _)| *at == token.span.start).map(|(_, offset)| offset));
    let starts: Option<Vec<_>> = starts.chain([Some(sql.len())]).collect();
    let starts = starts.ok_or_else(|| error(code::BAD_SQL, "the SQL cannot be cut into statements"))?;
    let texts = starts.windows(2).map(|pair| &sql[pair[0]..pair[1]]);
    let spelled: Vec<Spelled> = tokens.into_iter().map(|token| token.token).zip(texts).collect();
    spelled.split(|(token, _)| *token == Token::SemiColon).filter(|tokens| !tokens.is_empty()).map(classify).collect()
}

/// The tokenizer reads what is inside `/*! */` as SQL, and gives it places that are not its own.
fn has_hint(sql: &str) -> bool {
    let is_marked =
        |token: &Token| matches!(token, Token::Whitespace(Whitespace::MultiLineComment(it)) if it.starts_with('\0'));
    let marked = sql.replace("/*!", "/*\0");
    marked != sql && Tokenizer::new(&GenericDialect, &marked).tokenize().map_or(true, |it| it.iter().any(is_marked))
}

fn classify(tokens: &[Spelled]) -> PgWireResult<Statement> {
    let words: Vec<_> = tokens.iter().map(|(token, _)| plain(token).to_lowercase()).collect();
    let words: Vec<_> = words.iter().map(String::as_str).collect();
    let name = |words: &[&str]| match words {
        ["time", "zone"] => "timezone".to_owned(),
        ["transaction", "isolation", "level"] => "transaction_isolation".to_owned(),
        _ => words.concat(),
    };
    let set = |name: String, from: usize| {
        let value =
            tokens[from..].iter().map(|(token, _)| if *token == Token::Comma { ", ".into() } else { plain(token) });
        Statement::Set(name, (words[from..] != ["default"]).then(|| value.collect()))
    };
    let unsupported = |what: &str| Err(error(code::NOT_SUPPORTED, what));
    Ok(match words[..] {
        ["begin" | "start", ..] if words.contains(&"serializable") || words.contains(&"repeatable") => {
            return unsupported("each query pins its own input, so the only isolation level is READ COMMITTED");
        }
        ["begin", ..] | ["start", "transaction", ..] => Statement::Begin,
        ["commit" | "end"] | ["commit" | "end", "work" | "transaction"] => Statement::Commit,
        ["rollback" | "abort"] | ["rollback" | "abort", "work" | "transaction"] => Statement::Rollback,
        ["savepoint", point] => Statement::Savepoint(shortened(point)),
        ["release", point] | ["release", "savepoint", point] => Statement::Release(shortened(point)),
        ["rollback", .., "to", point] | ["rollback", .., "to", "savepoint", point] => {
            Statement::RollbackTo(shortened(point))
        }
        ["reset" | "discard", "all"] => Statement::ResetAll,
        ["reset", ref setting @ ..] => Statement::Set(name(setting), None),
        ["close", "all"] => Statement::CloseAll,
        ["unlisten", _] => Statement::Unlisten,
        ["deallocate", .., "all"] => Statement::Deallocate(None),
        ["deallocate", .., statement] => Statement::Deallocate(Some(statement.to_owned())),
        ["show", ref setting @ ..] if setting != ["tables"] => Statement::Show(name(setting)),
        ["set", "time", "zone", ..] => set("timezone".into(), 3),
        ["set", ..] => {
            let first = if words.get(1) == Some(&"session") { 2 } else { 1 };
            // The last part of `xorcast.to` is no keyword.
            match (first..words.len()).find(|&at| matches!(words[at], "=" | "to") && words[at - 1] != ".") {
                Some(sign) if words[1] != "local" => set(name(&words[first..sign]), sign + 1),
                _ => return unsupported("the only form of SET is SET name = value"),
            }
        }
        ["copy", ..] => {
            let (target, layout) = writes::copy(tokens.iter().map(|(token, _)| token.clone()).collect())?;
            Statement::Copy(target, layout)
        }
        ["insert", ..] => Statement::Insert(text(tokens, &words)?),
        [verb, ..] if WRITES.contains(&verb) => {
            return Err(error(
                code::READ_ONLY,
                format!("cannot {}: this connection only reads, and adds rows", verb.to_uppercase()),
            ));
        }
        _ => Statement::Query(text(tokens, &words)?),
    })
}

fn plain(token: &Token) -> String {
    match token {
        Token::Word(word) => word.value.clone(),
        Token::SingleQuotedString(text) => text.clone(),
        other => other.to_string(),
    }
}

/// What a function without arguments gives, which clients call by themselves.
fn constant(function: &str) -> Option<String> {
    match function {
        "version" => Some(format!("PostgreSQL {SERVER_VERSION}")),
        "current_schema" => Some(DEFAULT_SCHEMA.into()),
        "pg_advisory_unlock_all" => Some(String::new()),
        _ => None,
    }
}

fn text(tokens: &[Spelled], words: &[&str]) -> PgWireResult<Text> {
    let (mut pieces, mut at) = (Vec::new(), 0);
    while at < tokens.len() {
        let call = at + if words[at..].starts_with(&["pg_catalog", "."]) { 2 } else { 0 };
        let (piece, end) = match (&tokens[call..], &words[call..]) {
            ([(Token::Word(_), _), (Token::LParen, _), (Token::RParen, _), ..], [name, ..])
                if let Some(value) = constant(name) =>
            {
                (Piece::Sql(quoted(&value) + " "), call + 3)
            }
            (
                [(Token::Word(_), _), (Token::LParen, _), (Token::SingleQuotedString(_), _), (Token::RParen, _), ..],
                ["current_setting", _, name, ..],
            ) => (Piece::Setting((*name).to_owned()), call + 4),
            ([_, (Token::LParen, _), (Token::Placeholder(_), _), (Token::RParen, _), ..], ["any" | "all", ..]) => {
                return Err(error(code::NOT_SUPPORTED, "an array cannot be a parameter: write IN ($1, $2)"));
            }
            _ => match &tokens[at] {
                (Token::Placeholder(name), _) => {
                    let index = name.strip_prefix('$').and_then(|number| number.parse::<u16>().ok()?.checked_sub(1));
                    let index = index
                        .ok_or_else(|| error(code::BAD_SQL, format!("{name}: parameters are $1, $2 and so on")))?;
                    (Piece::Parameter(index.into()), at + 1)
                }
                (_, text) => (Piece::Sql((*text).to_owned()), at + 1),
            },
        };
        match (pieces.last_mut(), piece) {
            (Some(Piece::Sql(last)), Piece::Sql(next)) => last.push_str(&next),
            (_, piece) => pieces.push(piece),
        }
        at = end;
    }
    Ok(Text(pieces))
}
