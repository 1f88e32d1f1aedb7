//! Splits a simple query into its literals and the remaining text, its *shape*.
//!
//! **Invariant.** PostgreSQL reads the same tokens from two texts with the same shape, apart from the literals' values. It gives
//! corresponding numbers the same type. `standard_conforming_strings` must be on.

use std::ops::Range;

/// In a shape, a zero byte and this value replace a literal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LiteralKind {
    Integer,
    BigInteger,
    Decimal,
    String,
    /// `E'...'`, whose only backslash escape is `\\`.
    EscapeString,
}

pub struct Literal {
    pub kind: LiteralKind,
    /// Of the whole token.
    pub range: Range<usize>,
}

impl Literal {
    /// Appends the argument for an input function, without a terminator.
    pub fn append_value(&self, text: &[u8], output: &mut Vec<u8>) {
        let (token, has_escapes) = (&text[self.range.clone()], self.kind == LiteralKind::EscapeString);
        if !has_escapes && self.kind != LiteralKind::String {
            return output.extend_from_slice(token);
        }
        let mut bytes = token[1 + usize::from(has_escapes)..token.len() - 1].iter();
        while let Some(&byte) = bytes.next() {
            output.push(byte);
            if byte == b'\'' || byte == b'\\' && has_escapes {
                bytes.next();
            }
        }
    }
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn skip_while(text: &[u8], start: usize, is_skipped: impl Fn(u8) -> bool) -> usize {
    start + text[start..].iter().take_while(|&&byte| is_skipped(byte)).count()
}

/// Returns the offset after the white space and comments at `offset`, or `None` at a nested or unterminated comment.
fn skip_space(text: &[u8], mut offset: usize) -> Option<usize> {
    loop {
        offset = skip_while(text, offset, |byte| byte.is_ascii_whitespace() || byte == 0x0b);
        offset = match &text[offset..] {
            [b'-', b'-', ..] => skip_while(text, offset, |byte| byte != b'\n' && byte != b'\r'),
            [b'/', b'*', rest @ ..] => {
                let length = rest.windows(2).position(|pair| pair == b"*/" || pair == b"/*")?;
                (rest[length] == b'*').then_some(offset + length + 4)?
            }
            _ => return Some(offset),
        };
    }
}

/// Returns the offset after the quote that closes the one at `start`.
fn skip_quoted(text: &[u8], start: usize, has_escapes: bool) -> Option<usize> {
    let (quote, mut offset) = (text[start], start + 1);
    loop {
        offset = skip_while(text, offset, |byte| byte != quote && !(has_escapes && byte == b'\\'));
        match text[offset..] {
            [first, second, ..] if first == second => offset += 2,
            [first, ..] if first == quote => return Some(offset + 1),
            _ => return None,
        }
    }
}

/// Returns the end of the number at `start`, and its kind unless that depends on its sign.
fn read_number(text: &[u8], start: usize) -> Option<(usize, Option<LiteralKind>)> {
    const MAX_INTEGER: i64 = i32::MAX as i64;
    let end = skip_while(text, start, |byte| byte.is_ascii_digit() || byte == b'.');
    let token = str::from_utf8(&text[start..end]).ok()?;
    let kind = match token.bytes().filter(|&byte| byte == b'.').count() {
        _ if text.get(end).is_some_and(|&byte| is_word_byte(byte)) || text[..start].ends_with(b".") => return None,
        0 => match token.parse() {
            Ok(..=MAX_INTEGER) => Some(LiteralKind::Integer),
            Ok(value) if value > MAX_INTEGER + 1 => Some(LiteralKind::BigInteger),
            _ => None,
        },
        1 => Some(LiteralKind::Decimal),
        _ => return None,
    };
    Some((end, kind))
}

/// Returns whether the first word of `text` begins a statement that has a plan.
pub fn starts_with_query(text: &[u8]) -> bool {
    starts_with_keyword(text, &[b"select", b"insert", b"update", b"delete", b"merge", b"with"])
}

pub fn starts_with_keyword(text: &[u8], keywords: &[&[u8]]) -> bool {
    skip_space(text, 0).is_some_and(|start| {
        let word = &text[start..skip_while(text, start, is_word_byte)];
        keywords.iter().any(|keyword| word.eq_ignore_ascii_case(keyword))
    })
}

/// Appends the shape of `text` to `shape`. Returns `None` unless `text` is one statement of the tokens that this module knows.
pub fn split_literals(text: &[u8], shape: &mut Vec<u8>) -> Option<Vec<Literal>> {
    let (mut literals, mut offset) = (Vec::<Literal>::new(), 0);
    loop {
        let start = skip_space(text, offset)?;
        shape.extend((start > offset).then_some(b' '));
        let (end, kind) = match text[start..] {
            [] => return Some(literals),
            [b';', ..] => return (skip_space(text, start + 1)? == text.len()).then_some(literals),
            // The string would continue the previous one, or have a prefix such as `B` or `U&`.
            [b'\'', ..] if text[..offset].ends_with(b"'") => return None,
            [b'\'', ..] if text[..start].last().is_some_and(|&byte| is_word_byte(byte) || byte == b'&') => return None,
            [b'\'', ..] => (skip_quoted(text, start, false)?, Some(LiteralKind::String)),
            [b'E' | b'e', b'\'', ..] => (skip_quoted(text, start + 1, true)?, Some(LiteralKind::EscapeString)),
            [b'"', ..] => (skip_quoted(text, start, false)?, None),
            [b'0'..=b'9', ..] => read_number(text, start)?,
            [b'$', ..] => return None,
            [byte, ..] if is_word_byte(byte) => (skip_while(text, start, is_word_byte), None),
            _ => (start + 1, None),
        };
        match kind {
            Some(kind) => {
                shape.extend([0, kind as u8]);
                literals.push(Literal { kind, range: start..end });
            }
            None => shape.extend_from_slice(&text[start..end]),
        }
        offset = end;
    }
}
