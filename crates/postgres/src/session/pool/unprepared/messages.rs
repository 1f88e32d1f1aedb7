//! Finds the statements of a batch that may be cached, and replaces their text by a stub.

use std::collections::VecDeque;
use std::ffi::CStr;

use bytes::{Buf, BufMut, Bytes};
use pgrx::pg_sys::{self, Oid};

use super::entry::Entry;
use super::lexer::{self, Literal};
use super::store;

/// A query without columns. Spaces pad the comment to the length of the replaced text.
pub const STUB_PREFIX: &[u8] = b"SELECT--\x01";
const MAX_TEXT_BYTES: usize = 16 * 1024;
const HEADER_BYTES: usize = 5;
const QUERY: u8 = b'Q';
const PARSE: u8 = b'P';
const BIND: u8 = b'B';
const SYNC: u8 = b'S';
const FUNCTION_CALL: u8 = b'F';

pub enum Form {
    Simple {
        literals: Vec<Literal>,
    },
    Parse {
        declared_types: Vec<Oid>,
        /// The parameters that are null in one of the batch's Bind messages. `None` if it has none for this statement.
        null_numbers: Option<Vec<i32>>,
    },
}

/// A statement whose text was replaced.
pub struct Statement {
    pub text: Bytes,
    /// The message type, followed by a simple query's shape or the body of a Parse message.
    pub key: Vec<u8>,
    pub form: Form,
}

fn split_string(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let text = CStr::from_bytes_until_nul(bytes).ok()?.to_bytes();
    Some((text, &bytes[text.len() + 1..]))
}

/// SELECT INTO counts as DDL.
fn may_select_into(text: &[u8]) -> bool {
    !text.get(..6).is_some_and(|word| word.eq_ignore_ascii_case(b"insert"))
        && text.windows(4).any(|word| word.eq_ignore_ascii_case(b"into"))
}

/// Returns `None` unless `body` is that of a Bind message for the unnamed statement.
fn list_null_parameters(body: &[u8]) -> Option<Vec<i32>> {
    let mut rest = split_string(body)?.1.strip_prefix(&[0])?;
    let format_count = rest.try_get_u16().ok()?;
    rest = rest.get(2 * usize::from(format_count)..)?;
    let mut numbers = Vec::new();
    for number in 1..=rest.try_get_u16().ok()? {
        match usize::try_from(rest.try_get_i32().ok()?) {
            Ok(length) => rest = rest.get(length..)?,
            Err(_) => numbers.push(number.into()),
        }
    }
    Some(numbers)
}

impl Statement {
    pub fn matches_entry(&self, entry: &Entry) -> bool {
        match &self.form {
            Form::Simple { literals } => entry.literals.has_same_fixed_literals(&self.text, literals),
            Form::Parse { .. } => true,
        }
    }

    /// `body` is a part of `input`. An earlier message could change the settings, unless `is_first` is set.
    unsafe fn from_message(input: &Bytes, message_type: u8, body: &[u8], is_first: bool) -> Option<Self> {
        let (text, mut rest) = match message_type {
            QUERY if is_first => split_string(body)?,
            PARSE => split_string(body.strip_prefix(&[0])?)?,
            _ => return None,
        };
        let is_unconverted = || {
            text.is_ascii()
                || is_first
                    && pg_sys::pg_get_client_encoding() == pg_sys::pg_enc::PG_UTF8 as i32
                    && str::from_utf8(text).is_ok()
        };
        let has_valid_length = (STUB_PREFIX.len()..=MAX_TEXT_BYTES).contains(&text.len());
        (has_valid_length && lexer::starts_with_query(text) && is_unconverted()).then_some(())?;
        let mut key = Vec::with_capacity(1 + body.len());
        key.push(message_type);
        let form = if message_type == QUERY {
            // PostgreSQL logs a simple query before it analyzes it.
            let is_logged = pg_sys::log_statement >= pg_sys::LogStmtLevel::LOGSTMT_MOD as i32
                || pg_sys::log_statement == pg_sys::LogStmtLevel::LOGSTMT_DDL as i32 && may_select_into(text);
            (rest.is_empty() && pg_sys::standard_conforming_strings && !is_logged).then_some(())?;
            Form::Simple { literals: lexer::split_literals(text, &mut key)? }
        } else {
            let type_count = usize::from(rest.try_get_u16().ok()?);
            (rest.len() == type_count * size_of::<Oid>() && super::super::is_single_statement(text)).then_some(())?;
            key.extend_from_slice(body);
            Form::Parse { declared_types: (0..type_count).map(|_| rest.get_u32().into()).collect(), null_numbers: None }
        };
        Some(Self { text: input.slice_ref(text), key, form })
    }

    fn append_stub(&self, output: &mut Vec<u8>) {
        // A Parse message also has an empty name, and no parameter types.
        let (name_bytes, trailer_bytes) = if self.key[0] == PARSE { (1, 3) } else { (0, 1) };
        output.put_u8(self.key[0]);
        output.put_u32((size_of::<u32>() + name_bytes + self.text.len() + trailer_bytes) as u32);
        output.put_bytes(0, name_bytes);
        output.put_slice(STUB_PREFIX);
        output.put_bytes(b' ', self.text.len() - STUB_PREFIX.len());
        output.put_bytes(0, trailer_bytes);
    }
}

/// Returns `input` with stubs up to its first ReadyForQuery, and appends the statements that they replace to `statements`.
pub unsafe fn insert_stubs(input: Bytes, statements: &mut VecDeque<Statement>) -> Bytes {
    let (mut output, mut copied_count, mut offset, mut is_unnamed_replaced) = (Vec::new(), 0, 0, false);
    while let Some(mut header) = input.get(offset..offset + HEADER_BYTES)
        && let (message_type, end) = (header.get_u8(), offset + 1 + header.get_u32() as usize)
        && let Some(body) = input.get(offset + HEADER_BYTES..end)
    {
        match message_type {
            // The client's own text would be mistaken for a later stub.
            PARSE if split_string(body).is_some_and(|(_, text)| text.starts_with(STUB_PREFIX)) => break,
            PARSE if !body.starts_with(&[0]) => {}
            QUERY | PARSE => {
                let statement = Statement::from_message(&input, message_type, body, offset == 0)
                    .filter(|statement| store::record_use(&statement.key, |entry| statement.matches_entry(entry)));
                is_unnamed_replaced = statement.is_some();
                if let Some(statement) = statement {
                    output.reserve(input.len() - copied_count);
                    output.put_slice(&input[copied_count..offset]);
                    statement.append_stub(&mut output);
                    statements.push_back(statement);
                    copied_count = end;
                }
            }
            BIND if is_unnamed_replaced => {
                if let Some(Statement { form: Form::Parse { null_numbers, .. }, .. }) = statements.back_mut()
                    && let Some(numbers) = list_null_parameters(body)
                {
                    null_numbers.get_or_insert_default().extend(numbers);
                }
            }
            _ => {}
        }
        if matches!(message_type, QUERY | SYNC | FUNCTION_CALL) {
            break;
        }
        offset = end;
    }
    if copied_count == 0 {
        return input;
    }
    output.put_slice(&input[copied_count..]);
    output.into()
}
