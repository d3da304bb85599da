//! Mends what the parser would group otherwise than DuckDB and PostgreSQL do.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, NullTreatment, Query,
    visit_expressions_mut,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Word};

use super::text::is;

pub fn before_parsing(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (mut mended, mut ends_of_items) = (Vec::<TokenWithSpan>::new(), Vec::new());
    for (place, TokenWithSpan { token, span }) in tokens.iter().cloned().enumerate() {
        let is_name = mended.last().is_some_and(|last| last.token == Token::Period || is(last, Keyword::AS));
        let words = |words: &str| words.split(' ').map(Token::make_keyword).collect();
        let is_word = |word: &str| {
            !is_name
                && matches!(&token, Token::Word(own) if own.quote_style.is_none() && own.value.eq_ignore_ascii_case(word))
        };
        let new = match token {
            // It would bind as tightly as `*`. An operator that the parser does not know binds less tightly than `+`.
            Token::StringConcat => vec![Token::CustomBinaryOperator(token.to_string())],
            // They would be taken for aliases.
            _ if is_word("isnull") => words("IS NULL"),
            _ if is_word("notnull") => words("IS NOT NULL"),
            // The parser would read the arguments twice, at each level of nesting: first in search of the IN.
            Token::Word(ref word) if is_word("position") && is_plain_call(&tokens[place + 1..]) => {
                vec![Token::Word(Word { keyword: Keyword::NoKeyword, ..word.clone() })]
            }
            // The parser would take the list for that subquery.
            Token::LParen
                if let [.., word, bracket] = &tokens[..place]
                    && is(word, Keyword::IN)
                    && bracket.token == Token::LParen
                    && let Some(end) = end_of_first_item(&tokens[place..]) =>
            {
                ends_of_items.push(place + end);
                vec![Token::make_word("coalesce", None), Token::LParen, token]
            }
            Token::RParen if ends_of_items.contains(&place) => vec![token; 2],
            _ => vec![token],
        };
        mended.extend(new.into_iter().map(|token| TokenWithSpan { token, span }));
    }
    mended
}

/// The place of the closing bracket, if they begin with a subquery and a comma.
fn end_of_first_item(tokens: &[TokenWithSpan]) -> Option<usize> {
    tokens.get(1).filter(|it| is(it, Keyword::SELECT) || is(it, Keyword::WITH))?;
    let mut depth = 0;
    let end = tokens.iter().position(|token| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0
    })?;
    (tokens.get(end + 1)?.token == Token::Comma).then_some(end)
}

/// Whether they begin with brackets that have no IN of their own.
fn is_plain_call(tokens: &[TokenWithSpan]) -> bool {
    let mut depth = 0;
    for token in tokens {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        if depth <= 0 || (depth == 1 && is(token, Keyword::IN)) {
            return token.token == Token::RParen && depth == 0;
        }
    }
    false
}

pub fn after_parsing(query: &mut Query) {
    _ = visit_expressions_mut(query, |expr| {
        match expr {
            Expr::BinaryOp { op, .. } if matches!(&*op, BinaryOperator::Custom(sign) if sign == "||") => {
                *op = BinaryOperator::StringConcat;
            }
            Expr::Function(Function { over: Some(_), args: FunctionArguments::List(list), null_treatment, .. }) => {
                if let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(last))) = list.args.last_mut() {
                    *null_treatment = null_treatment.or(take_null_treatment(last));
                }
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
}

/// In `lag(max(kw) IGNORE NULLS) OVER w`, the parser gives the words to `max`.
fn take_null_treatment(argument: &mut Expr) -> Option<NullTreatment> {
    match argument {
        Expr::Function(call) => call.null_treatment.take(),
        Expr::BinaryOp { right: last, .. }
        | Expr::UnaryOp { expr: last, .. }
        | Expr::AtTimeZone { time_zone: last, .. }
        | Expr::Between { high: last, .. }
        | Expr::Like { pattern: last, .. }
        | Expr::ILike { pattern: last, .. }
        | Expr::IsDistinctFrom(_, last)
        | Expr::IsNotDistinctFrom(_, last) => take_null_treatment(last),
        _ => None,
    }
}
