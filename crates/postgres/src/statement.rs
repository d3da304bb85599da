//! Cuts a client's text into statements, and tells those of the session from queries. A query's text is only spliced,
//! never printed from a tree, so the engine reads what the client wrote.

use pgwire::error::PgWireResult;
use sqlparser::dialect::GenericDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Token, Tokenizer, Whitespace};
use xorcast_model::postgres as dialect;

use crate::parameters::quoted;
use crate::settings::{Modes, SERVER_VERSION, Settings, shortened};
use crate::{code, error, foreign, writes};

const WRITES: [&str; 9] = ["alter", "create", "delete", "drop", "grant", "merge", "revoke", "truncate", "update"];

#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    Query(Text),
    Insert(Text),
    Copy(writes::Target, writes::Layout),
    CopyOut(Text, writes::Layout),
    /// The last is the query as it was written, for [`Text::of_foreign_server`].
    Declare(String, Text, String),
    Fetch(String, usize),
    /// Without a name, all cursors.
    Close(Option<String>),
    /// Without a value, to what it was at login.
    Set(String, Option<String>),
    ResetAll,
    DiscardAll,
    Show(String),
    Begin(Modes),
    SetTransaction(Modes),
    SetSessionCharacteristics(Modes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// A pool sends it with each connection that comes back. Nothing listens.
    Unlisten,
    /// Without a name, all prepared statements.
    Deallocate(Option<String>),
}

impl Statement {
    /// That of one which reads tables.
    pub fn query(&self) -> Option<&Text> {
        let (Self::Query(text) | Self::CopyOut(text, _) | Self::Declare(_, text, _)) = self else { return None };
        Some(text)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Text(Vec<Piece>);

#[derive(Clone, Debug, PartialEq)]
enum Piece {
    Sql(String),
    /// Counted from 0.
    Parameter(usize),
    Setting(String),
    /// A function that tells of the session.
    Call(String),
    /// As the engine spells what PostgreSQL means by it, and as it was written.
    Type(String, String),
}

impl Text {
    /// The query as `postgres_fdw` means it.
    pub fn of_foreign_server(sql: &str) -> PgWireResult<Self> {
        let translated = foreign::translated(sql).map_err(|what| {
            let advice = "have PostgreSQL compute it, over a subquery with OFFSET 0";
            error(code::NOT_SUPPORTED, format!("{what} may not mean here what it does in PostgreSQL: {advice}"))
        })?;
        let Self(pieces) = text(&spelled(&translated)?)?;
        Ok(Self([Piece::Sql(dialect::FOREIGN_SERVER.into())].into_iter().chain(pieces).collect()))
    }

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

    pub fn without_values(&self) -> String {
        self.0.iter().map(|piece| if let Piece::Sql(sql) | Piece::Type(_, sql) = piece { sql } else { " " }).collect()
    }

    pub fn has_values(&self) -> bool {
        self.0.iter().any(|piece| !matches!(piece, Piece::Sql(_) | Piece::Type(..)))
    }

    pub fn fill(&self, values: &[String], settings: &Settings) -> PgWireResult<String> {
        let (mut sql, unbound) =
            (String::new(), |index| error(code::BAD_SQL, format!("there is no parameter ${}", index + 1)));
        for piece in &self.0 {
            match piece {
                Piece::Type(own, _) if !settings.may_meet_old_boxes => sql += &format!("{own} "),
                Piece::Sql(text) | Piece::Type(_, text) => sql += text,
                // The spaces keep a value from joining a word or another value.
                Piece::Parameter(index) => sql += &format!(" {} ", values.get(*index).ok_or_else(|| unbound(index))?),
                Piece::Setting(name) => sql += &format!(" {} ", quoted(&settings.get(name)?)),
                Piece::Call(name) => sql += &format!(" {} ", settings.call(name)),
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

/// Stands for bytes that were not UTF-8. No message's text has it.
pub const BAD_BYTES: &str = "\0";

/// The outer error says that the text cannot be cut.
pub fn parse(sql: &str) -> PgWireResult<Vec<PgWireResult<Statement>>> {
    Ok(spelled(sql)?.split(|(token, _)| *token == Token::SemiColon).filter(|it| !it.is_empty()).map(classify).collect())
}

/// What a driver puts before its user's text, so that the transaction survives that text's failure.
pub fn leading_savepoints(sql: &str) -> impl Iterator<Item = Statement> {
    let alone = |part| parse(part).ok()?.pop()?.ok();
    let is_bracket =
        |it: &Statement| matches!(it, Statement::Begin(_) | Statement::Savepoint(_) | Statement::Release(_));
    sql.split_inclusive(';').map_while(move |part| alone(part.strip_suffix(';')?).filter(is_bracket))
}

/// Of each character, with its offset.
pub fn places(sql: &str) -> impl Iterator<Item = (Location, usize)> {
    sql.char_indices().scan(Location::new(1, 1), |next, (offset, c)| {
        let after = if c == '\n' { Location::new(next.line + 1, 1) } else { Location::new(next.line, next.column + 1) };
        Some((std::mem::replace(next, after), offset))
    })
}

fn spelled(sql: &str) -> PgWireResult<Vec<Spelled<'_>>> {
    if sql.len() > TEXT_BYTES_MAX {
        return Err(error(
            code::PAST_LIMIT,
            format!("the SQL has {} bytes, and the limit is {TEXT_BYTES_MAX}", sql.len()),
        ));
    } else if sql.contains(BAD_BYTES) {
        return Err(error(code::INVALID_VALUE, "the SQL is not UTF-8, which is the only client_encoding: convert it"));
    } else if has_hint(sql) {
        return Err(error(code::NOT_SUPPORTED, "hints in comments are not supported"));
    }
    let tokens = Tokenizer::new(&GenericDialect, sql).tokenize_with_location();
    let mut tokens = tokens.map_err(|problem| error(code::BAD_SQL, problem))?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let mut places = places(sql);
    let starts = tokens.iter().map(|token| places.find(|(at, _)| *at == token.span.start).map(|(_, offset)| offset));
    let starts: Option<Vec<_>> = starts.chain([Some(sql.len())]).collect();
    let starts = starts.ok_or_else(|| error(code::BAD_SQL, "the SQL cannot be cut into statements"))?;
    let texts = starts.windows(2).map(|pair| &sql[pair[0]..pair[1]]);
    Ok(tokens.into_iter().map(|token| token.token).zip(texts).collect())
}

/// The tokenizer reads what is inside `/*! */` as SQL, and gives it places that are not its own.
fn has_hint(sql: &str) -> bool {
    let is_marked =
        |token: &Token| matches!(token, Token::Whitespace(Whitespace::MultiLineComment(it)) if it.starts_with('\0'));
    let marked = sql.replace("/*!", "/*\0");
    marked != sql && Tokenizer::new(&GenericDialect, &marked).tokenize().map_or(true, |it| it.iter().any(is_marked))
}

fn classify(tokens: &[Spelled]) -> PgWireResult<Statement> {
    let words = lowercase(tokens);
    let words: Vec<_> = words.iter().map(String::as_str).collect();
    let name = |words: &[&str]| match words {
        ["time", "zone"] => "timezone".to_owned(),
        ["transaction", "isolation", "level"] => "transaction_isolation".to_owned(),
        _ => words.concat(),
    };
    let set = |name: String, from: usize| setting_value(&tokens[from..]).map(|value| Statement::Set(name, value));
    let unsupported = |what: &str| Err(error(code::NOT_SUPPORTED, what));
    Ok(match words[..] {
        ["begin", ..] | ["start", "transaction", ..] => Statement::Begin(Modes::among(&words)),
        ["set", "transaction", mode, ..] if mode != "snapshot" => Statement::SetTransaction(Modes::among(&words)),
        ["set", "session", "characteristics", ..] => Statement::SetSessionCharacteristics(Modes::among(&words)),
        ["commit" | "end"] | ["commit" | "end", "work" | "transaction"] => Statement::Commit,
        ["rollback" | "abort"] | ["rollback" | "abort", "work" | "transaction"] => Statement::Rollback,
        ["savepoint", point] => Statement::Savepoint(shortened(point)),
        ["release", point] | ["release", "savepoint", point] => Statement::Release(shortened(point)),
        ["rollback", .., "to", point] | ["rollback", .., "to", "savepoint", point] => {
            Statement::RollbackTo(shortened(point))
        }
        ["reset", "all"] => Statement::ResetAll,
        ["discard", "all"] => Statement::DiscardAll,
        ["reset", ref setting @ ..] => Statement::Set(name(setting), None),
        ["close", "all"] => Statement::Close(None),
        ["close", _] => Statement::Close(Some(name_in(&tokens[1]))),
        ["declare", _, "cursor", "for", _, ..] => declare(tokens, 4)?,
        ["declare", _, "no", "scroll", "cursor", "for", _, ..]
        | ["declare", _, "cursor", "without", "hold", "for", _, ..] => declare(tokens, 6)?,
        ["declare", _, "no", "scroll", "cursor", "without", "hold", "for", _, ..] => declare(tokens, 8)?,
        ["fetch", ref how @ .., _] if let Some(count) = fetch_count(how) => {
            Statement::Fetch(name_in(&tokens[tokens.len() - 1]), count)
        }
        ["declare" | "fetch" | "move", ..] => {
            return unsupported("a cursor gives text, only moves forwards, by FETCH, and ends with its transaction");
        }
        ["unlisten", _] => Statement::Unlisten,
        ["deallocate", .., "all"] => Statement::Deallocate(None),
        ["deallocate", .., _] => Statement::Deallocate(Some(name_in(&tokens[tokens.len() - 1]))),
        ["show", ref setting @ ..] if setting != ["tables"] => Statement::Show(name(setting)),
        ["set", "time", "zone", ..] => set("timezone".into(), 3)?,
        ["set", "names", _] => set("client_encoding".into(), 2)?,
        ["set", "schema", _] => set("search_path".into(), 2)?,
        ["set", ..] => {
            let first = if words.get(1) == Some(&"session") { 2 } else { 1 };
            // The last part of `xorcast.to` is no keyword.
            match (first..words.len()).find(|&at| matches!(words[at], "=" | "to") && words[at - 1] != ".") {
                Some(sign) if words[1] != "local" => set(name(&words[first..sign]), sign + 1)?,
                _ => return unsupported("the only form of SET is SET name = value"),
            }
        }
        ["copy", ..] if let Some(to) = words.windows(2).rposition(|it| it == ["to", "stdout"]) => {
            let layout = writes::layout(tokens[to + 2..].iter().map(|(token, _)| token.clone()).collect())?;
            Statement::CopyOut(copied(&tokens[1..to])?, layout)
        }
        ["copy", ..] => {
            let (target, layout) = writes::copy(tokens.iter().map(|(token, _)| token.clone()).collect())?;
            Statement::Copy(target, layout)
        }
        ["insert", ..] => Statement::Insert(text(tokens)?),
        [verb, ..] if WRITES.contains(&verb) => {
            return Err(error(
                code::READ_ONLY,
                format!("cannot {}: this connection only reads, and adds rows", verb.to_uppercase()),
            ));
        }
        _ => Statement::Query(text(tokens)?),
    })
}

/// `None` for `DEFAULT`. As in PostgreSQL, it is a list of constants and names.
fn setting_value(tokens: &[Spelled]) -> PgWireResult<Option<String>> {
    use Token::{EscapedStringLiteral, Minus, Number, Plus, SingleQuotedString, Word};
    if matches!(tokens, [(Word(word), _)] if word.keyword == Keyword::DEFAULT) {
        return Ok(None);
    }
    let item = |item: &[Spelled]| match item {
        [(token @ (Word(_) | Number(..) | SingleQuotedString(_)), _)] => Ok(plain(token)),
        [(EscapedStringLiteral(text), _)] => Ok(text.clone()),
        [(sign @ (Minus | Plus), _), (Number(digits, _), _)] => Ok(format!("{sign}{digits}")),
        _ => Err(error(code::BAD_SQL, "SET takes no parameter or expression: write the value itself, in quotes")),
    };
    let items: PgWireResult<Vec<_>> = tokens.split(|(token, _)| *token == Token::Comma).map(item).collect();
    Ok(Some(items?.join(", ")))
}

/// The engine's name for the type that starts `rest`, if it would read PostgreSQL's otherwise, and the words that this replaces.
fn own_type(rest: &[&str]) -> Option<(&'static str, usize)> {
    match rest {
        [_, "(", _, ")", "[", ..] | [_, "(", _, ",", _, ")", "[", ..] | [_, "varying", "(", _, ")", "[", ..] => None,
        ["varchar" | "char" | "character" | "bpchar", "(", ..] => Some((dialect::CUT_TEXT, 1)),
        ["character" | "char", "varying", "(", ..] => Some((dialect::CUT_TEXT, 2)),
        ["numeric" | "decimal" | "dec", ..] => Some((dialect::ANY_NUMERIC, 1)),
        [_, "(" | "varying", ..] => None,
        ["float", ..] => Some(("float8", 1)),
        _ => None,
    }
}

/// Whether a cast's type follows these tokens.
fn ends_in_cast(tokens: &[Spelled]) -> bool {
    let is = |token: &Token, keyword| matches!(token, Token::Word(word) if word.keyword == keyword);
    let (mut back, mut depth) = (tokens.iter().rev().map(|(token, _)| token), 0);
    let is_opening = |token: &Token| {
        depth += i32::from(*token == Token::RParen) - i32::from(*token == Token::LParen);
        depth < 0
    };
    match back.next() {
        Some(last) if is(last, Keyword::AS) => {
            back.any(is_opening) && back.next().is_some_and(|it| is(it, Keyword::CAST))
        }
        last => last == Some(&Token::DoubleColon),
    }
}

fn lowercase(tokens: &[Spelled]) -> Vec<String> {
    tokens.iter().map(|(token, _)| plain(token).to_lowercase()).collect()
}

fn joined(tokens: &[Spelled]) -> String {
    tokens.iter().map(|(_, text)| *text).collect()
}

/// Only quotes keep its case.
fn name_in((token, _): &Spelled) -> String {
    let is_quoted = matches!(token, Token::Word(word) if word.quote_style.is_some());
    if is_quoted { plain(token) } else { plain(token).to_lowercase() }
}

fn declare(tokens: &[Spelled], query_at: usize) -> PgWireResult<Statement> {
    let query = &tokens[query_at..];
    Ok(Statement::Declare(name_in(&tokens[1]), text(query)?, joined(query)))
}

fn fetch_count(how: &[&str]) -> Option<usize> {
    let how = how.strip_suffix(&["from"]).or(how.strip_suffix(&["in"])).unwrap_or(how);
    match how.strip_prefix(&["forward"]).unwrap_or(how) {
        [] | ["next"] => Some(1),
        ["all"] => Some(usize::MAX),
        [count] => count.parse().ok().filter(|&it| it > 0),
        _ => None,
    }
}

/// The query for what stands between `COPY` and `TO`.
fn copied(source: &[Spelled]) -> PgWireResult<Text> {
    let (table, columns) = source.split_at(source.iter().position(|it| it.0 == Token::LParen).unwrap_or(source.len()));
    let sql = match columns {
        [_, query @ .., (Token::RParen, _)] if table.is_empty() => return text(query),
        [_, names @ .., (Token::RParen, _)] => format!("SELECT {} FROM {}", joined(names), joined(table)),
        _ => format!("SELECT * FROM {}", joined(source)),
    };
    text(&spelled(&sql)?)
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
        "pg_advisory_unlock_all" => Some(String::new()),
        _ => None,
    }
}

fn text(tokens: &[Spelled]) -> PgWireResult<Text> {
    let words = lowercase(tokens);
    let words = Vec::from_iter(words.iter().map(String::as_str));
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
                [(Token::Word(_), _), (Token::LParen, _), (Token::RParen, _), ..],
                [name @ ("current_database" | "current_schema" | "pg_backend_pid"), ..],
            ) => (Piece::Call((*name).to_owned()), call + 3),
            (
                [(Token::Word(_), _), (Token::LParen, _), (Token::SingleQuotedString(_), _), (Token::RParen, _), ..],
                ["current_setting", _, name, ..],
            ) => (Piece::Setting((*name).to_owned()), call + 4),
            // Superset writes its bounds so. The engine's patterns have another syntax.
            (
                [
                    (Token::Word(_), _),
                    (Token::LParen, _),
                    (Token::SingleQuotedString(time), _),
                    (Token::Comma, _),
                    _,
                    (Token::RParen, _),
                    ..,
                ],
                [name @ "to_timestamp", _, _, _, "yyyy-mm-dd hh24:mi:ss.us", ..]
                | [name @ "to_date", _, _, _, "yyyy-mm-dd", ..],
            ) => (Piece::Sql(format!("CAST({} AS {}) ", quoted(time), name.trim_start_matches("to_"))), call + 6),
            ([_, (Token::LParen, _), (Token::Placeholder(_), _), (Token::RParen, _), ..], ["any" | "all", ..]) => {
                return Err(error(code::NOT_SUPPORTED, "an array cannot be a parameter: write IN ($1, $2)"));
            }
            ([(Token::Word(_), _), ..], rest)
                if let Some((name, words)) = own_type(rest)
                    && ends_in_cast(&tokens[..at]) =>
            {
                (Piece::Type(name.into(), joined(&tokens[call..call + words])), call + words)
            }
            ([(Token::Word(_), _), (Token::SingleQuotedString(value), _), ..], [kind, ..])
                if let Some((name, _)) = own_type(&[kind]) =>
            {
                (Piece::Type(format!("CAST({} AS {name})", quoted(value)), joined(&tokens[call..call + 2])), call + 2)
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
    pieces.push(Piece::Type(dialect::EXACT_ROUNDING.into(), String::new()));
    Ok(Text(pieces))
}
