//! The queries of `postgres_fdw`. It hands on whatever PostgreSQL can compute, and trusts the answer to be PostgreSQL's.
//! So only what means the same in both dialects is taken.

use itertools::Itertools;
use sqlparser::dialect::GenericDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

use crate::parameters::quoted;

/// Whatever else stands before a bracket is a function.
const BEFORE_BRACKETS: &str = "all and any array by distinct exists filter from having in join not on or select using where \
    numeric varying abs avg bool_and bool_or count date_trunc length max min sum";
/// Its name is repeated for each item of an array.
const TYPE_BYTES_MAX: usize = 32;
const OPERATORS: &str = "= <> < <= > >= + - * % ( ) [ ] , . ::";

/// Gives the SQL in the engine's dialect, or else what differs.
pub fn translated(sql: &str) -> Result<String, String> {
    let mut tokens = Tokenizer::new(&GenericDialect, sql).tokenize().map_err(|problem| problem.to_string())?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    let words = Vec::from_iter(tokens.iter().map(spelled));
    let lowercase = Vec::from_iter(words.iter().map(|it| it.to_lowercase()));
    let lowercase = Vec::from_iter(lowercase.iter().map(String::as_str));
    let (mut out, mut at) = (Vec::new(), 0);
    while at < tokens.len() {
        let is_among = |list: &str| list.split_whitespace().contains(&lowercase[at]);
        let (text, length) = match (&tokens[at..], &lowercase[at..]) {
            (
                [_, _, _, list, ..],
                [sign @ "=", "any", "(", _, "::", rest @ ..] | [sign @ "<>", "all", "(", _, "::", rest @ ..],
            ) if let Some(items) = string(list).and_then(items_of)
                && let Some(end) = rest.windows(3).take(TYPE_BYTES_MAX).position(|it| it == ["[", "]", ")"])
                && rest[..end].iter().map(|it| it.len()).sum::<usize>() <= TYPE_BYTES_MAX =>
            {
                // The column on the other side gives them their type, and must not round a number.
                let is_number = ["numeric", "integer", "bigint", "smallint"].contains(&rest[0]);
                let literal = |item: Option<String>| match item {
                    None => "NULL".into(),
                    Some(it) if is_number && it.bytes().all(|it| it.is_ascii_digit() || b"-.".contains(&it)) => {
                        it.replace("--", "")
                    }
                    Some(it) => format!("{}::{}", quoted(&it), words[at + 5..at + 5 + end].join(" ")),
                };
                let items = items.into_iter().map(literal).join(", ");
                (format!("{} ({items})", if *sign == "=" { "IN" } else { "NOT IN" }), end + 8)
            }
            // Without a precision, the engine's would round to three places.
            ([Token::Number(..) | Token::Placeholder(_), ..], [_, "::", "numeric", after, ..]) if *after != "(" => {
                (words[at].clone(), 3)
            }
            (_, ["::", "numeric", after, ..]) if *after != "(" => return Err("a cast to numeric".into()),
            (_, ["'{}'", "::", rest @ ..])
                if let Some(end) = rest.iter().take(TYPE_BYTES_MAX).position(|&it| it == "]") =>
            {
                ("[]".into(), end + 3)
            }
            (_, ["[", "]", ..]) => return Err("an array that is no constant".into()),
            ([_, pattern, ..], [like @ ("~~" | "!~~"), ..]) if string(pattern).is_some_and(|it| !it.contains('\\')) => {
                (if *like == "~~" { "LIKE" } else { "NOT LIKE" }.into(), 1)
            }
            ([Token::Word(_), Token::LParen, ..], _) if !is_among(BEFORE_BRACKETS) && !is_alias(&lowercase[..=at]) => {
                return Err(format!("the function {}", words[at]));
            }
            ([Token::Word(_) | Token::Number(..) | Token::Placeholder(_), ..], _) => (words[at].clone(), 1),
            ([token, ..], _) if string(token).is_some() || is_among(OPERATORS) => (words[at].clone(), 1),
            _ => return Err(format!("the operator {}", words[at])),
        };
        out.push(text);
        at += length;
    }
    Ok(out.join(" "))
}

/// As in `(SELECT ...) s1(c1, c2)`.
fn is_alias(words: &[&str]) -> bool {
    matches!(words, [.., ")", name] if name.strip_prefix('s').is_some_and(|it| it.parse::<u32>().is_ok()))
}

fn string(token: &Token) -> Option<&str> {
    let (Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text)) = token else { return None };
    Some(text)
}

fn spelled(token: &Token) -> String {
    match token {
        Token::Word(word) if word.quote_style.is_some() => format!("\"{}\"", word.value.replace('"', "\"\"")),
        _ => string(token).map_or_else(|| token.to_string(), quoted),
    }
}

/// Of an array of one dimension, as PostgreSQL prints it. It has at least one.
fn items_of(array: &str) -> Option<Vec<Option<String>>> {
    let inner = array.strip_prefix('{')?.strip_suffix('}').filter(|it| !it.is_empty() && !it.starts_with('{'))?;
    let (mut items, mut item, mut is_quoted, mut was_quoted) = (Vec::new(), String::new(), false, false);
    let mut characters = inner.chars().chain([',']);
    while let Some(character) = characters.next() {
        match character {
            '"' => (is_quoted, was_quoted) = (!is_quoted, true),
            '\\' => item.push(characters.next()?),
            ',' if !is_quoted => {
                let was_quoted = std::mem::take(&mut was_quoted);
                items.push(Some(std::mem::take(&mut item)).filter(|it| was_quoted || it != "NULL"));
            }
            other => item.push(other),
        }
    }
    (!is_quoted).then_some(items)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_long_type_is_not_repeated_for_each_item() {
        let with = |name: &str| super::translated(&format!("m = ANY ('{{a,b}}'::{name}[])"));
        assert_eq!(with("text").unwrap(), "m IN ('a'::text, 'b'::text)");
        assert!(with(&"t".repeat(1000)).is_err());
    }
}
