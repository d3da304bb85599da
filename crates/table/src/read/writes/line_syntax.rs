//! Cuts InfluxDB's line protocol into names and texts, in time that grows only with its length.

use std::borrow::Cow;

use crate::read::blocks::MARK;

pub struct Line<'a> {
    /// Of its first line, since a string may have line breaks.
    pub number: u64,
    pub text: &'a [u8],
    pub is_sound: bool,
}

pub enum Value<'a> {
    Tag(&'a [u8]),
    String(&'a [u8]),
    Number(&'a [u8]),
    Boolean(bool),
}

impl<'a> Line<'a> {
    /// A table's name has nothing that would be escaped.
    pub fn measurement(&self) -> &'a [u8] {
        Scanner(self.text).until(b", \t")
    }

    /// Shows each tag and field. Gives the time, which is empty if there is none, or else `None` if the line is broken.
    pub fn parse(&self, each: impl FnMut(&'a [u8], Value<'a>)) -> Option<&'a [u8]> {
        Scanner(self.text).line(each)
    }
}

/// All but blank lines and comments. A broken line ends at its first line break.
pub fn lines(body: &[u8]) -> impl Iterator<Item = Line<'_>> {
    let body = body.strip_prefix(MARK).unwrap_or(body);
    let (mut start, mut number, mut searched) = (0, 1, 0);
    std::iter::from_fn(move || {
        loop {
            let rest = &body[start..];
            if rest.first()?.is_ascii_whitespace() {
                (start, number) = (start + 1, number + u64::from(rest[0] == b'\n'));
                continue;
            }
            let first = &rest[..memchr::memchr(b'\n', rest).unwrap_or(rest.len())];
            if rest[0] == b'#' {
                start += first.len();
                continue;
            }
            // What a broken line has run through is not searched for a closing quote again.
            let within = if start + first.len() < searched { first } else { rest };
            let mut scanner = Scanner(within);
            let is_parsed = scanner.line(|_, _| ()).is_some();
            let whole = &within[..within.len() - scanner.0.len()];
            let is_sound = is_parsed && !has_swallowed_lines(whole);
            let line = Line { number, text: if is_sound { whole } else { first }, is_sound };
            searched = searched.max(start + whole.len());
            start += line.text.len();
            number += memchr::memchr_iter(b'\n', line.text).count() as u64;
            return Some(line);
        }
    })
}

/// The stray quotes of two lines can pair up into a string that is well-formed.
fn has_swallowed_lines(text: &[u8]) -> bool {
    let measurement = Scanner(text).until(b", \t");
    text.split(|&byte| byte == b'\n').skip(1).any(|later| {
        let begins_alike = Scanner(later).until(b", \t") == measurement && later.contains(&b'=');
        begins_alike || Scanner(later).line(|_, _| ()).is_some_and(|time| !time.is_empty())
    })
}

/// A backslash before any other byte is itself.
pub fn unescaped<'a>(text: &'a [u8], escaped: &[u8]) -> Cow<'a, str> {
    if !text.contains(&b'\\') {
        return String::from_utf8_lossy(text);
    }
    let (mut plain, mut bytes) = (Vec::new(), text.iter().copied().peekable());
    while let Some(byte) = bytes.next() {
        plain.push(bytes.next_if(|next| byte == b'\\' && escaped.contains(next)).unwrap_or(byte));
    }
    String::from_utf8_lossy(&plain).into_owned().into()
}

/// What is still to be read.
struct Scanner<'a>(&'a [u8]);

impl<'a> Scanner<'a> {
    fn line(&mut self, mut each: impl FnMut(&'a [u8], Value<'a>)) -> Option<&'a [u8]> {
        self.word(b", \t")?;
        while self.take(b',') {
            each(self.name()?, Value::Tag(self.word(b", \t")?));
        }
        self.skip_blanks();
        each(self.name()?, self.value()?);
        while self.take(b',') {
            each(self.name()?, self.value()?);
        }
        let time = if self.skip_blanks() { self.until(b" \t\r") } else { &[] };
        self.skip_blanks();
        (matches!(self.0, [] | [b'\n', ..]) && (time.is_empty() || is_integer(time))).then_some(time)
    }

    fn name(&mut self) -> Option<&'a [u8]> {
        self.word(b"=, \t").filter(|_| self.take(b'='))
    }

    fn value(&mut self) -> Option<Value<'a>> {
        if self.take(b'"') {
            let mut is_escaped = false;
            let length = self.0.iter().position(|&byte| {
                let was_escaped = is_escaped;
                is_escaped = !was_escaped && byte == b'\\';
                !was_escaped && byte == b'"'
            });
            let text = self.0.split_off(..length.unwrap_or(self.0.len()))?;
            return self.take(b'"').then_some(Value::String(text));
        }
        match self.until(b", \t\r") {
            b"t" | b"T" | b"true" | b"True" | b"TRUE" => Some(Value::Boolean(true)),
            b"f" | b"F" | b"false" | b"False" | b"FALSE" => Some(Value::Boolean(false)),
            [b'-', .., b'u'] => None,
            [digits @ .., b'i' | b'u'] => is_integer(digits).then_some(Value::Number(digits)),
            number => is_float(number).then_some(Value::Number(number)),
        }
    }

    fn word(&mut self, ends: &[u8]) -> Option<&'a [u8]> {
        Some(self.until(ends)).filter(|word| !word.is_empty())
    }

    /// Up to the line's end, or one of these that follows no backslash.
    fn until(&mut self, ends: &[u8]) -> &'a [u8] {
        let text = self.0;
        let is_end = |&at: &usize| text[at] == b'\n' || (ends.contains(&text[at]) && !text[..at].ends_with(b"\\"));
        let word;
        (word, self.0) = text.split_at((0..text.len()).find(is_end).unwrap_or(text.len()));
        word
    }

    fn take(&mut self, byte: u8) -> bool {
        self.0.first() == Some(&byte) && self.0.split_off_first().is_some()
    }

    fn skip_blanks(&mut self) -> bool {
        let count = self.0.iter().take_while(|byte| b" \t\r".contains(byte)).count();
        self.0 = &self.0[count..];
        count > 0
    }
}

fn is_integer(text: &[u8]) -> bool {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    !digits.is_empty() && digits.iter().all(u8::is_ascii_digit)
}

fn is_float(text: &[u8]) -> bool {
    text.iter().any(u8::is_ascii_digit) && str::from_utf8(text).is_ok_and(|it| it.parse::<f64>().is_ok())
}
