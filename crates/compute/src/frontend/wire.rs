//! Splits and builds messages of PostgreSQL's protocol. Parsed values borrow from the input.
//!
//! A message is a type byte, a big-endian `u32` length that counts itself, and a body.

use std::borrow::Cow;

use bytes::{BufMut, Bytes};

pub const HEADER_BYTES: usize = 5;
/// `PQ_SMALL_MESSAGE_LIMIT` and `PQ_LARGE_MESSAGE_LIMIT`, which bound the length field.
const MAX_SMALL_LENGTH: usize = 10_000;
pub const MAX_LARGE_LENGTH: usize = 0x3fff_fffe;
pub const FLUSH_MESSAGE: &[u8] = b"H\0\0\0\x04";
/// Outside of a transaction.
pub const READY_FOR_QUERY: &[u8] = b"Z\0\0\0\x05I";
pub const PROTOCOL_VIOLATION: &str = "08P01";

/// A `Vec<u8>` or a `BytesMut`.
pub trait Output: BufMut + AsMut<[u8]> {}

impl<T: BufMut + AsMut<[u8]>> Output for T {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    pub tag: u8,
    pub body: &'a [u8],
    /// The header and the body.
    pub bytes: &'a [u8],
}

/// Returns the message at the start of `input`, or `None` if it is incomplete.
#[inline]
pub fn parse_message(input: &[u8], max_length: usize) -> Result<Option<Message<'_>>, ErrorResponse> {
    let Some(&[tag, ref length @ ..]) = input.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let length = u32::from_be_bytes(*length) as usize;
    if !(size_of::<u32>()..=max_length).contains(&length) {
        return Err(ErrorResponse::fatal(PROTOCOL_VIOLATION, "invalid message length"));
    }
    Ok(input.get(..=length).map(|bytes| Message { tag, body: &bytes[HEADER_BYTES..], bytes }))
}

/// Like [`parse_message`], with the types and lengths that PostgreSQL accepts from an authenticated client.
#[inline]
pub fn parse_client_message(input: &[u8]) -> Result<Option<Message<'_>>, ErrorResponse> {
    match input.first() {
        None => Ok(None),
        Some(b'Q' | b'F' | b'B' | b'P' | b'd') => parse_message(input, MAX_LARGE_LENGTH),
        Some(b'X' | b'C' | b'D' | b'E' | b'H' | b'S' | b'c' | b'f') => parse_message(input, MAX_SMALL_LENGTH),
        Some(tag) => Err(ErrorResponse::fatal(PROTOCOL_VIOLATION, format!("invalid frontend message type {tag}"))),
    }
}

/// Iterates up to the first message that is incomplete or has an invalid length.
pub fn iter_messages(mut input: &[u8]) -> impl Iterator<Item = Message<'_>> {
    std::iter::from_fn(move || {
        let message = parse_message(input, usize::MAX).ok()??;
        input = &input[message.bytes.len()..];
        Some(message)
    })
}

pub fn put_message<O: Output>(output: &mut O, tag: u8, put_body: impl FnOnce(&mut O)) {
    output.put_u8(tag);
    put_packet(output, put_body);
}

/// Appends a length and a body, which is the form of the packets before authentication.
pub fn put_packet<O: Output>(output: &mut O, put_body: impl FnOnce(&mut O)) {
    let start = output.as_mut().len();
    output.put_u32(0);
    put_body(output);
    let packet = &mut output.as_mut()[start..];
    let length = u32::try_from(packet.len()).expect("a message is shorter than 4 GiB");
    packet[..size_of::<u32>()].copy_from_slice(&length.to_be_bytes());
}

pub fn put_string(output: &mut impl Output, text: &[u8]) {
    debug_assert!(!text.contains(&0), "a protocol string has no zero byte");
    output.put_slice(text);
    output.put_u8(0);
}

/// Returns the zero-terminated string at the start of `input`, and the bytes after its terminator.
#[inline]
pub fn split_string(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let text = std::ffi::CStr::from_bytes_until_nul(input).ok()?.to_bytes();
    Some((text, &input[text.len() + 1..]))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parse<'a> {
    pub statement: &'a [u8],
    pub query: &'a [u8],
    /// The encoded count and OIDs, which PostgreSQL validates.
    pub parameter_types: &'a [u8],
}

impl<'a> Parse<'a> {
    #[allow(clippy::self_named_constructors)]
    pub fn parse(body: &'a [u8]) -> Option<Self> {
        let (statement, rest) = split_string(body)?;
        let (query, parameter_types) = split_string(rest)?;
        Some(Self { statement, query, parameter_types })
    }

    pub fn put(&self, output: &mut impl Output) {
        put_message(output, b'P', |output| {
            put_string(output, self.statement);
            put_string(output, self.query);
            output.put_slice(self.parameter_types);
        });
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bind<'a> {
    pub portal: &'a [u8],
    pub statement: &'a [u8],
    /// The encoded parameter formats, values and result formats, which PostgreSQL validates.
    pub arguments: &'a [u8],
}

impl<'a> Bind<'a> {
    pub fn parse(body: &'a [u8]) -> Option<Self> {
        let (portal, rest) = split_string(body)?;
        let (statement, arguments) = split_string(rest)?;
        Some(Self { portal, statement, arguments })
    }

    pub fn put(&self, output: &mut impl Output) {
        put_message(output, b'B', |output| {
            put_string(output, self.portal);
            put_string(output, self.statement);
            output.put_slice(self.arguments);
        });
    }
}

/// The body of Describe (`D`) and of Close (`C`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target<'a> {
    Statement(&'a [u8]),
    Portal(&'a [u8]),
}

impl<'a> Target<'a> {
    pub fn parse(body: &'a [u8]) -> Option<Self> {
        let (kind, rest) = body.split_first()?;
        match (kind, split_string(rest)?) {
            (b'S', (name, [])) => Some(Self::Statement(name)),
            (b'P', (name, [])) => Some(Self::Portal(name)),
            _ => None,
        }
    }

    pub fn put(&self, output: &mut impl Output, tag: u8) {
        let (kind, name) = match *self {
            Self::Statement(name) => (b'S', name),
            Self::Portal(name) => (b'P', name),
        };
        put_message(output, tag, |output| {
            output.put_u8(kind);
            put_string(output, name);
        });
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Execute<'a> {
    pub portal: &'a [u8],
    /// There is no limit unless this is positive.
    pub max_row_count: i32,
}

impl<'a> Execute<'a> {
    pub fn parse(body: &'a [u8]) -> Option<Self> {
        let (portal, rest) = split_string(body)?;
        Some(Self { portal, max_row_count: i32::from_be_bytes(rest.try_into().ok()?) })
    }

    pub fn put(&self, output: &mut impl Output) {
        put_message(output, b'E', |output| {
            put_string(output, self.portal);
            output.put_i32(self.max_row_count);
        });
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ErrorResponse {
    pub severity: &'static str,
    pub sqlstate: Cow<'static, str>,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
}

impl ErrorResponse {
    pub fn error(sqlstate: &'static str, message: impl Into<String>) -> Self {
        Self { severity: "ERROR", sqlstate: sqlstate.into(), message: message.into(), detail: None, hint: None }
    }

    /// The connection must be closed after this error.
    pub fn fatal(sqlstate: &'static str, message: impl Into<String>) -> Self {
        Self { severity: "FATAL", ..Self::error(sqlstate, message) }
    }

    pub fn with_detail(self, detail: impl Into<String>) -> Self {
        Self { detail: Some(detail.into()), ..self }
    }

    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    pub fn put(&self, output: &mut impl Output) {
        let fields = [
            (b'S', Some(self.severity)),
            (b'V', Some(self.severity)),
            (b'C', Some(&self.sqlstate)),
            (b'M', Some(&self.message)),
            (b'D', self.detail.as_deref()),
            (b'H', self.hint.as_deref()),
        ];
        put_message(output, b'E', |output| {
            for (field_type, value) in fields {
                if let Some(value) = value {
                    output.put_u8(field_type);
                    put_string(output, value.as_bytes());
                }
            }
            output.put_u8(0);
        });
    }
}

impl From<waterline_types::Error> for ErrorResponse {
    fn from(error: waterline_types::Error) -> Self {
        let (message, detail) = waterline_client::split_error_message(&error);
        Self { detail: detail.map(Into::into), ..Self::error(error.kind.get_sqlstate(), message) }
    }
}

impl From<ErrorResponse> for Bytes {
    fn from(error: ErrorResponse) -> Self {
        let mut output = Vec::new();
        error.put(&mut output);
        output.into()
    }
}

/// Returns a field of the body of an ErrorResponse or a NoticeResponse, such as `C` for the SQLSTATE.
pub fn get_error_field(mut body: &[u8], field_type: u8) -> Option<&[u8]> {
    loop {
        let (field, rest) = split_string(body)?;
        let (&found_type, value) = field.split_first()?;
        if found_type == field_type {
            return Some(value);
        }
        body = rest;
    }
}

/// Returns `messages` with another `value` in the ParameterStatus of `name`.
pub fn replace_parameter(messages: &[u8], name: &str, value: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(messages.len() + value.len());
    for message in iter_messages(messages) {
        match split_string(message.body) {
            Some((own_name, _)) if message.tag == b'S' && own_name == name.as_bytes() => {
                put_message(&mut output, b'S', |body| [own_name, value].iter().for_each(|text| put_string(body, text)));
            }
            _ => output.extend(message.bytes),
        }
    }
    output
}
