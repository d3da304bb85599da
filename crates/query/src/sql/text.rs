//! Parses a query within limits, and gives its columns the names that DuckDB would.

use std::any::TypeId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::SetQuantifier::{AllByName, ByName, DistinctByName};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, ObjectName, OrderBy, OrderByKind, Query, SelectItem, SetExpr, Statement, Visit, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::{self, GenericDialect};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use xorcast_table::Table;

use super::clauses::Clauses;
use super::dialect::Dialect;
use super::misparsed;
use super::names::Names;
use super::using::Merged;

const SQL_BYTES_MAX: usize = 256 << 10;
const NESTING_LEVELS_MAX: usize = 100;
/// A chain such as `a + b + c` nests without brackets, and costs time with the square of its length.
const OPERATORS_MAX: usize = 2000;
const SELECTS_AND_JOINS_MAX: usize = 200;
pub const READS_MAX: usize = 1000;
/// Marks a column name that we made up, and is followed by an index into `Spellings::made_up`.
const MADE_UP: &str = "#column";

pub struct Parsed {
    pub statement: Statement,
    pub spellings: Spellings,
    pub is_recursive: bool,
}

/// Names match whatever their case, so the planner sees them in lower case. The header shows them as written.
#[derive(Default)]
pub struct Spellings {
    aliases: BTreeMap<String, String>,
    made_up: Vec<String>,
}

impl Spellings {
    pub fn header(&self, name: &str, tables: &[&Table]) -> String {
        let made_up = name.strip_prefix(MADE_UP).and_then(|index| self.made_up.get(index.parse::<usize>().ok()?));
        let name = made_up.map_or(name, String::as_str);
        let declared = || {
            let fields = tables.iter().flat_map(|table| table.schema().fields().to_vec());
            fields.map(|field| field.name().clone()).find(|declared| declared.to_lowercase() == name)
        };
        self.aliases.get(name).cloned().or_else(declared).unwrap_or_else(|| name.to_owned())
    }

    /// The sides of a union by name get one index for one name. A select list is `given` each index once.
    fn make_up(&mut self, name: String, given: &mut BTreeSet<usize>) -> usize {
        let known = (0..self.made_up.len()).find(|index| self.made_up[*index] == name && !given.contains(index));
        let index = known.unwrap_or(self.made_up.len());
        self.made_up.extend(known.is_none().then_some(name));
        given.insert(index);
        index
    }

    /// Names each column that has no name, or the same name as one before it. To a SELECT's own `order`, that name means its last alias.
    fn name_columns(&mut self, body: &mut SetExpr, order: &mut Option<OrderBy>) {
        match body {
            SetExpr::Query(query) if query.order_by.is_some() => {
                self.name_columns(&mut query.body, &mut query.order_by)
            }
            SetExpr::Query(query) => self.name_columns(&mut query.body, order),
            SetExpr::SetOperation { left, right, set_quantifier, .. } => {
                self.name_columns(left, &mut None);
                if matches!(set_quantifier, ByName | AllByName | DistinctByName) {
                    self.name_columns(right, &mut None);
                }
            }
            SetExpr::Select(select) => {
                let (mut taken, mut given, mut renamed) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
                for item in &mut select.projection {
                    let (expr, name) = match &*item {
                        SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias)),
                        SelectItem::UnnamedExpr(expr @ Expr::Identifier(name)) => (expr, Some(name)),
                        SelectItem::UnnamedExpr(expr @ Expr::CompoundIdentifier(path)) => (expr, path.last()),
                        SelectItem::UnnamedExpr(expr) => (expr, None),
                        _ => continue,
                    };
                    let name = name.map(|name| name.value.to_lowercase());
                    if name.clone().is_none_or(|name| !taken.insert(name)) {
                        let index = self.make_up(
                            name.clone().unwrap_or_else(|| super::postgres::as_written(default_name(expr))),
                            &mut given,
                        );
                        let alias = Ident::with_quote('"', format!("{MADE_UP}{index}"));
                        let own = name.filter(|_| matches!(item, SelectItem::ExprWithAlias { .. }));
                        renamed.extend(own.map(|own| (own, alias.clone())));
                        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
                    }
                }
                let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order else { return };
                for key in keys {
                    if let Expr::Identifier(name) = &mut key.expr
                        && let Some(alias) = renamed.get(&name.value.to_lowercase())
                    {
                        *name = alias.clone();
                    }
                }
            }
            _ => {}
        }
    }
}

fn default_name(expr: &Expr) -> String {
    match expr {
        Expr::Nested(inner) => default_name(inner),
        Expr::BinaryOp { left, op, right } => format!("({} {op} {})", default_name(left), default_name(right)),
        Expr::Function(function) => {
            let mut function = function.clone();
            function.name = Ident::new(function.name.to_string().to_lowercase()).into();
            function.to_string().replace("count(*)", "count_star()")
        }
        other => other.to_string(),
    }
}

/// The generic dialect's words, but `1_000` is one number, and `/*! ... */` is a comment like any other.
#[derive(Debug)]
struct Words;

impl dialect::Dialect for Words {
    fn dialect(&self) -> TypeId {
        GenericDialect.dialect()
    }

    fn is_delimited_identifier_start(&self, letter: char) -> bool {
        GenericDialect.is_delimited_identifier_start(letter)
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        GenericDialect.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        GenericDialect.is_identifier_part(letter)
    }

    fn supports_nested_comments(&self) -> bool {
        true
    }

    fn supports_numeric_literal_underscores(&self) -> bool {
        true
    }

    fn supports_string_escape_constant(&self) -> bool {
        true
    }

    fn supports_unicode_string_literal(&self) -> bool {
        true
    }
}

pub fn parse(sql: &str, mut names: Names) -> Result<Parsed> {
    if sql.len() > SQL_BYTES_MAX {
        return plan_err!("the SQL has {} bytes, and the limit is {SQL_BYTES_MAX}", sql.len());
    }
    let sql = sql.trim_start_matches('\u{feff}');
    let mut tokens = Tokenizer::new(&Words, sql).tokenize_with_location().map_err(ParserError::from)?;
    check_numbers(&tokens)?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    check_size(&tokens)?;
    // The second would name a column, where standard SQL joins the two.
    if tokens.windows(2).any(|pair| pair.iter().all(|it| matches!(it.token, Token::SingleQuotedString(_)))) {
        return plan_err!("two texts in quotes follow each other: put a comma or || between them");
    }
    for token in &mut tokens {
        if let Token::Number(digits, _) = &mut token.token {
            digits.retain(|digit| digit != '_');
        }
    }
    drop_hints(&mut tokens);
    let mut tokens = misparsed::before_parsing(tokens);
    let is_recursive = tokens.iter().any(|token| is(token, Keyword::RECURSIVE));
    let mut spellings = Spellings::default();
    lower_quoted_names(&mut tokens, &mut spellings);

    let parser = Parser::new(&GenericDialect).with_recursion_limit(NESTING_LEVELS_MAX);
    let statements = match parser.with_tokens_with_locations(tokens).parse_statements() {
        Err(ParserError::RecursionLimitExceeded) => return too_deep(),
        statements => statements?,
    };
    let Ok([Statement::Query(mut query)]) = <[_; 1]>::try_from(statements) else {
        return plan_err!("a job is one SELECT statement; `xorcast explain` and `xorcast table` take others");
    };
    misparsed::after_parsing(&mut query);
    spellings.name_columns(&mut query.body, &mut query.order_by);
    _ = VisitMut::visit(&mut query, &mut super::schemas::Schemas::default());
    let mut respell = || {
        Visit::visit(&query, &mut Clauses::default())?;
        VisitMut::visit(&mut query, &mut Dialect::default())
    };
    if let ControlFlow::Break(refusal) = respell() {
        return plan_err!("{refusal}");
    }
    if sql.contains(xorcast_model::postgres::ANY_NUMERIC) {
        super::postgres::respell_uses(&mut query);
    }
    _ = VisitMut::visit(&mut query, &mut names);
    _ = VisitMut::visit(&mut query, &mut Merged::default());
    if VisitMut::visit(&mut query, &mut Reads::default()).is_break() {
        return plan_err!("the SQL reads tables more than {READS_MAX} times, once its CTEs are written out");
    }
    Ok(Parsed { statement: Statement::Query(query), spellings, is_recursive })
}

fn too_deep<T>() -> Result<T> {
    plan_err!("the SQL nests more than {NESTING_LEVELS_MAX} levels deep")
}

/// `0x10` would be read as bytes, and `0b11` or `1e` as a number with an alias.
fn check_numbers(tokens: &[TokenWithSpan]) -> Result<()> {
    for (place, token) in tokens.iter().enumerate() {
        let is_misread = match (&token.token, tokens.get(place + 1).map(|next| &next.token)) {
            (Token::HexStringLiteral(digits), _) => {
                token.span.end.column == token.span.start.column + ("0x".len() + digits.len()) as u64
            }
            (Token::Number(..), Some(Token::Word(word))) => {
                word.keyword == Keyword::NoKeyword && word.quote_style.is_none()
            }
            _ => false,
        };
        if is_misread {
            return plan_err!(
                "letters follow a number{}: write it in decimal, and a space before a name",
                token.span.start
            );
        }
    }
    Ok(())
}

fn check_size(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut depth, mut operators, mut relations) = (0_usize, 0, 0);
    for token in tokens {
        match &token.token {
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth = depth.saturating_sub(1),
            Token::Word(word) => match word.keyword {
                Keyword::SELECT | Keyword::JOIN | Keyword::VALUES => relations += 1,
                Keyword::NOT | Keyword::AND | Keyword::OR | Keyword::IS | Keyword::LIKE | Keyword::IN | Keyword::AT => {
                    operators += 1
                }
                _ => {}
            },
            Token::Comma | Token::Period | Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) => {
            }
            _ => operators += 1,
        }
        if depth > NESTING_LEVELS_MAX {
            return too_deep();
        }
    }
    if operators > OPERATORS_MAX {
        return plan_err!("the SQL has {operators} operators, and the limit is {OPERATORS_MAX}");
    }
    if relations > SELECTS_AND_JOINS_MAX {
        return plan_err!("the SQL has {relations} SELECTs and JOINs, and the limit is {SELECTS_AND_JOINS_MAX}");
    }
    Ok(())
}

pub fn is(token: &TokenWithSpan, keyword: Keyword) -> bool {
    matches!(&token.token, Token::Word(word) if word.keyword == keyword)
}

/// Drops the hint from `AS [NOT] MATERIALIZED (`. Stages that do the same are shared anyway.
fn drop_hints(tokens: &mut Vec<TokenWithSpan>) {
    for end in (0..tokens.len()).rev() {
        let Some([before @ .., hint, bracket]) = tokens.get(..=end) else { continue };
        if is(hint, Keyword::MATERIALIZED) && bracket.token == Token::LParen {
            let start = before.len() - usize::from(before.last().is_some_and(|token| is(token, Keyword::NOT)));
            tokens.drain(start..end);
        }
    }
}

fn lower_quoted_names(tokens: &mut [TokenWithSpan], spellings: &mut Spellings) {
    let mut follows_as = false;
    for token in tokens {
        match &mut token.token {
            Token::Word(word) => {
                let lower = word.value.to_lowercase();
                if follows_as {
                    spellings.aliases.insert(lower.clone(), word.value.clone());
                }
                if word.quote_style.is_some() || !word.value.is_ascii() {
                    word.value = lower;
                }
                follows_as = word.keyword == Keyword::AS;
            }
            _ => follows_as = false,
        }
    }
}

/// A CTE is planned again for each use, so a short query can have a huge plan.
#[derive(Default)]
struct Reads {
    by_cte: BTreeMap<String, usize>,
    /// For each query being visited: its reads so far, and the names of its CTEs that are yet to come.
    open: Vec<(usize, Vec<String>)>,
}

impl Reads {
    fn add(&mut self, reads: usize) -> ControlFlow<()> {
        let Some((total, _)) = self.open.last_mut() else { return ControlFlow::Continue(()) };
        *total += reads;
        if *total > READS_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

impl VisitorMut for Reads {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.open.push((0, ctes.rev().map(|cte| cte.alias.name.value.to_lowercase()).collect()));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        let reads = self.open.pop().map_or(0, |(reads, _)| reads).max(1);
        match self.open.last_mut().and_then(|(_, ctes)| ctes.pop()) {
            Some(cte) => {
                self.by_cte.insert(cte, reads);
                ControlFlow::Continue(())
            }
            None => self.add(reads),
        }
    }

    fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<()> {
        let name = name.0.last().and_then(|part| part.as_ident()).map(|name| name.value.to_lowercase());
        self.add(name.and_then(|name| self.by_cte.get(&name).copied()).unwrap_or(1))
    }
}
