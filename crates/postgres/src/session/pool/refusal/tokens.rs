//! Splits SQL or PL/pgSQL into tokens with PostgreSQL's own scanner, which decodes literals and names and drops comments.

use std::ffi::{CStr, CString, c_char, c_int};
use std::panic::AssertUnwindSafe;

use pgrx::PgSqlErrorCode::{
    ERRCODE_CHARACTER_NOT_IN_REPERTOIRE, ERRCODE_FEATURE_NOT_SUPPORTED, ERRCODE_INVALID_ESCAPE_SEQUENCE,
    ERRCODE_NONSTANDARD_USE_OF_ESCAPE_CHARACTER, ERRCODE_SYNTAX_ERROR, ERRCODE_UNTRANSLATABLE_CHARACTER,
};
use pgrx::{PgTryBuilder, pg_sys};

use crate::pg::ffi;

// `parser/scanner.h` fixes the order of these codes. The keywords follow `NOT_EQUALS`.
const IDENT: c_int = 258;
const UIDENT: c_int = 259;
const SCONST: c_int = 261;
const USCONST: c_int = 262;
const OPERATOR: c_int = 265;
const ICONST: c_int = 266;
const PARAM: c_int = 267;
const TYPECAST: c_int = 268;
const COLON_EQUALS: c_int = 270;
const NOT_EQUALS: c_int = 274;

#[derive(PartialEq, Eq)]
pub enum Token {
    Keyword(String),
    Name(String),
    Literal(String),
    Integer(usize),
    /// `$n`
    Parameter(usize),
    Symbol(u8),
    /// `::`
    Cast,
    /// `:=`
    Assignment,
    /// `||`
    Concatenation,
    Other,
}

impl Token {
    pub fn get_word(&self) -> Option<&str> {
        match self {
            Self::Keyword(word) | Self::Name(word) => Some(word),
            _ => None,
        }
    }

    pub fn is_word(&self, words: &[&str]) -> bool {
        self.get_word().is_some_and(|word| words.contains(&word))
    }

    pub fn is_keyword(&self, keyword: &str) -> bool {
        matches!(self, Self::Keyword(word) if word == keyword)
    }
}

/// In any server encoding, equal names give equal results, and ASCII characters stay.
pub unsafe fn decode_text(text: *const c_char) -> String {
    CStr::from_ptr(text).to_string_lossy().into_owned()
}

/// Returns `None` if `process` finds a text invalid. The scanner and the encodings' conversions hold no resource at such an error.
pub unsafe fn catch_invalid_text<T>(process: impl FnOnce() -> Option<T>) -> Option<T> {
    // The scanner reports each name that it truncates.
    let level = (&raw mut pg_sys::client_min_messages).replace(pg_sys::PGERROR as c_int);
    let codes = [
        ERRCODE_SYNTAX_ERROR,
        ERRCODE_INVALID_ESCAPE_SEQUENCE,
        ERRCODE_NONSTANDARD_USE_OF_ESCAPE_CHARACTER,
        ERRCODE_FEATURE_NOT_SUPPORTED,
        ERRCODE_CHARACTER_NOT_IN_REPERTOIRE,
        ERRCODE_UNTRANSLATABLE_CHARACTER,
    ];
    ffi::with_temporary_context(|| {
        let builder = PgTryBuilder::new(AssertUnwindSafe(process)).finally(|| pg_sys::client_min_messages = level);
        codes.into_iter().fold(builder, |builder, code| builder.catch_when(code, |_| None)).execute()
    })
}

/// Decodes the contents of `U&"..."` or `U&'...'`, which the scanner leaves to the parser. Returns `None` for an invalid escape or a
/// surrogate.
unsafe fn decode_unicode_escapes(text: *const c_char) -> Option<String> {
    let (mut decoded, mut rest) = (Vec::new(), CStr::from_ptr(text).to_bytes());
    while let Some(&byte) = rest.split_off_first() {
        if byte != b'\\' || rest.first() == Some(&b'\\') {
            decoded.push(byte);
            rest = &rest[usize::from(byte == b'\\')..];
            continue;
        }
        let digits = if rest.first() == Some(&b'+') { rest.split_off(..7)? } else { rest.split_off(..4)? };
        let character = char::from_u32(u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?)?;
        let mut buffer = [0; pg_sys::MAX_UNICODE_EQUIVALENT_STRING as usize + 1];
        pg_sys::pg_unicode_to_server(character.into(), buffer.as_mut_ptr());
        decoded.extend(CStr::from_bytes_until_nul(&buffer).ok()?.to_bytes());
    }
    Some(String::from_utf8_lossy(&decoded).into_owned())
}

/// `text` is in the server's encoding. Returns `None` if it is invalid, or has UESCAPE or a `U&` name that the parser truncates.
pub unsafe fn scan_tokens(text: &[u8]) -> Option<Vec<Token>> {
    let text = CString::new(text).ok()?;
    catch_invalid_text(|| {
        let mut state = pg_sys::core_yy_extra_type::default();
        let keyword_codes = (&raw const pg_sys::ScanKeywordTokens).cast();
        let scanner =
            pg_sys::scanner_init(text.as_ptr(), &raw mut state, &raw const pg_sys::ScanKeywords, keyword_codes);
        (&raw mut state.escape_string_warning).write(false);
        let (mut tokens, mut value, mut location) = (Vec::new(), pg_sys::core_YYSTYPE::default(), 0);
        loop {
            tokens.push(match pg_sys::core_yylex(&mut value, &mut location, scanner) {
                0 => return Some(tokens),
                UIDENT => Token::Name(
                    decode_unicode_escapes(value.str_).filter(|name| name.len() < pg_sys::NAMEDATALEN as usize)?,
                ),
                USCONST => decode_unicode_escapes(value.str_).map_or(Token::Other, Token::Literal),
                IDENT => Token::Name(decode_text(value.str_)),
                SCONST => Token::Literal(decode_text(value.str_)),
                OPERATOR if CStr::from_ptr(value.str_) == c"||" => Token::Concatenation,
                ICONST => Token::Integer(value.ival as usize),
                PARAM => Token::Parameter(value.ival as usize),
                TYPECAST => Token::Cast,
                COLON_EQUALS => Token::Assignment,
                code if code > NOT_EQUALS && CStr::from_ptr(value.keyword) == c"uescape" => return None,
                code if code > NOT_EQUALS => Token::Keyword(decode_text(value.keyword)),
                code => u8::try_from(code).map_or(Token::Other, Token::Symbol),
            });
        }
    })
}

pub fn split_statement(tokens: &[Token]) -> &[Token] {
    tokens.split(|token| *token == Token::Symbol(b';')).next().unwrap_or_default()
}

/// Returns whether the token between `before` and `after` starts a command of SQL or PL/pgSQL.
pub fn is_command_start(before: &[Token], after: &[Token]) -> bool {
    before.last().is_none_or(|last| {
        *last == Token::Symbol(b';')
            || last.is_word(&["begin", "atomic", "loop"])
            || last.is_word(&["then", "else"]) && !is_in_case_expression(after)
    })
}

/// Returns whether `after` has an END without its CASE. That of a PL/pgSQL statement would follow a semicolon.
fn is_in_case_expression(after: &[Token]) -> bool {
    let (mut depth, mut case_depth, mut is_label) = (0, 0, false);
    after.iter().take_while(|token| **token != Token::Symbol(b';')).any(|token| {
        depth += get_depth_change(token);
        if depth == 0 && !is_label {
            case_depth += i32::from(token.is_keyword("case")) - i32::from(token.is_keyword("end"));
        }
        is_label = *token == Token::Symbol(b'.') || token.is_keyword("as");
        case_depth < 0
    })
}

/// Splits `tokens` at each `separator` outside parentheses and brackets.
pub fn split_list(tokens: &[Token], separator: Token) -> Vec<&[Token]> {
    let mut depth = 0;
    let is_separator = |token: &Token| {
        depth += get_depth_change(token);
        depth == 0 && *token == separator
    };
    tokens.split(is_separator).collect()
}

pub fn get_depth_change(token: &Token) -> i32 {
    i32::from(matches!(token, Token::Symbol(b'(' | b'['))) - i32::from(matches!(token, Token::Symbol(b')' | b']')))
}

/// A function's name, its arguments, and the tokens after them.
type Call<'a> = (&'a str, Vec<&'a [Token]>, &'a [Token]);

/// Returns the call that `tokens` start with, if any. The schema may only be `pg_catalog`.
pub fn split_call(tokens: &[Token]) -> Option<Call<'_>> {
    let tokens = match tokens {
        [schema, Token::Symbol(b'.'), rest @ ..] if schema.is_word(&["pg_catalog"]) => rest,
        _ => tokens,
    };
    let [function, Token::Symbol(b'('), rest @ ..] = tokens else { return None };
    let mut depth = 1;
    let length = rest.iter().position(|token| {
        depth += get_depth_change(token);
        depth == 0
    })?;
    Some((function.get_word()?, split_list(&rest[..length], Token::Symbol(b',')), &rest[length + 1..]))
}
