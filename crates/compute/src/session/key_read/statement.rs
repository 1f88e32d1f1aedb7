//! Recognizes a batch that runs one SELECT, and turns its arguments into a key.
//!
//! Only messages and values that PostgreSQL accepts are recognized, so that a backend reports every error in them.

use std::borrow::Cow;

use bytes::{Buf, Bytes};
use smallvec::SmallVec;
use waterline_ipc::dispatch::BatchKind;
use waterline_ipc::lexer;
use waterline_ipc::read_plan::{Operand, ReadPlan, ValueType};
use waterline_types::KeyBuilder;
use waterline_types::key::MAX_KEY_BYTES;

use crate::frontend::wire::{Bind, Execute, Parse, iter_messages, split_string};
use crate::session::batch::Batch;
use crate::session::state::PortableState;

const MAX_TEXT_BYTES: usize = 8 * 1024;

/// The format codes of a Bind message: none for text, one for all values, or one for each.
#[derive(Clone, Copy, Default)]
pub struct Formats<'a>(&'a [[u8; 2]]);

impl<'a> Formats<'a> {
    fn parse(input: &mut &'a [u8]) -> Option<Self> {
        let code_count = usize::from(input.try_get_u16().ok()?);
        let codes = input.split_off(..2 * code_count)?.as_chunks().0;
        codes.iter().all(|code| matches!(code, [0, 0 | 1])).then_some(Self(codes))
    }

    fn is_valid_for(self, value_count: usize) -> bool {
        self.0.len() <= 1 || self.0.len() == value_count
    }

    pub fn is_binary(self, index: usize) -> bool {
        self.0.get(index).or(self.0.first()) == Some(&[0, 1])
    }
}

#[derive(Default)]
pub struct Statement<'a> {
    /// Determines the analysis: a named statement's definition, a Parse message, or `Q` and a simple query's shape. A definition
    /// starts with its text, and so with neither `P` nor `Q`.
    pub shape: Bytes,
    arguments: SmallVec<[Cow<'a, [u8]>; 4]>,
    argument_formats: Formats<'a>,
    pub result_formats: Formats<'a>,
    /// The replies to its Parse and Bind messages.
    pub acknowledgements: &'static [u8],
    pub needs_description: bool,
    /// Execute requests one row, so a row leaves the portal suspended.
    pub is_suspended_by_row: bool,
}

fn is_short_select(text: &[u8]) -> bool {
    text.len() <= MAX_TEXT_BYTES && lexer::starts_with_keyword(text, &[b"select"])
}

impl<'a> Statement<'a> {
    pub fn parse(batch: &'a Batch, state: &PortableState) -> Option<Self> {
        match batch.kind {
            BatchKind::Simple => Self::parse_query(iter_messages(&batch.input).next()?.body),
            BatchKind::Extended => Self::parse_messages(&batch.input, state),
            BatchKind::Streamed => None,
        }
    }

    fn parse_query(body: &[u8]) -> Option<Self> {
        let (text, []) = split_string(body)? else { return None };
        (is_short_select(text) && str::from_utf8(text).is_ok()).then_some(())?;
        let mut shape = Vec::with_capacity(body.len());
        shape.push(b'Q');
        let get_value = |literal: &lexer::Literal| {
            let mut value = Vec::new();
            literal.append_value(text, &mut value);
            value.into()
        };
        let arguments = lexer::split_literals(text, &mut shape)?.iter().map(get_value).collect();
        Some(Self { shape: shape.into(), arguments, needs_description: true, ..Self::default() })
    }

    fn parse_messages(input: &'a Bytes, state: &PortableState) -> Option<Self> {
        let mut messages = iter_messages(input).peekable();
        let mut take_message = |tag| messages.next_if(|message| message.tag == tag);
        let parse_message = take_message(b'P');
        let Bind { portal: [], statement: name, arguments: mut rest } = Bind::parse(take_message(b'B')?.body)? else {
            return None;
        };
        let (shape, acknowledgements): (_, &[u8]) = match parse_message {
            Some(message) => {
                let parse = Parse::parse(message.body)?;
                (name.is_empty() && parse.statement.is_empty() && is_short_select(parse.query)).then_some(())?;
                (input.slice_ref(message.bytes), b"1\0\0\0\x042\0\0\0\x04")
            }
            None => {
                let definition = state.statements.get(name)?;
                (is_short_select(split_string(definition)?.0).then(|| definition.clone())?, b"2\0\0\0\x04")
            }
        };
        let describe_message = take_message(b'D');
        let Execute { portal: [], max_row_count } = Execute::parse(take_message(b'E')?.body)? else { return None };
        let argument_formats = Formats::parse(&mut rest)?;
        let mut arguments = SmallVec::new();
        for _ in 0..rest.try_get_u16().ok()? {
            let length = usize::try_from(rest.try_get_i32().ok()?).ok()?;
            arguments.push(rest.split_off(..length)?.into());
        }
        let result_formats = Formats::parse(&mut rest)?;
        let is_suspended_by_row = max_row_count == 1;
        let is_supported = rest.is_empty()
            && describe_message.is_none_or(|message| message.body == b"P\0")
            && take_message(b'S')?.body.is_empty()
            && messages.next().is_none()
            // A suspended portal lasts as long as its transaction.
            && !(is_suspended_by_row && state.is_in_transaction);
        is_supported.then_some(Self {
            shape,
            arguments,
            argument_formats,
            result_formats,
            acknowledgements,
            needs_description: describe_message.is_some(),
            is_suspended_by_row,
        })
    }

    /// Returns `None` unless the arguments and formats are valid for `plan`, and its LIMIT allows a row.
    pub fn encode_key(&self, plan: &ReadPlan) -> Option<Bytes> {
        let is_valid = self.arguments.len() == plan.argument_count
            && self.argument_formats.is_valid_for(plan.argument_count)
            && self.result_formats.is_valid_for(plan.columns.len())
            && plan.limit.is_none_or(|limit| self.decode_integer(limit) > Some(0));
        let mut key = is_valid.then(KeyBuilder::new)?;
        for &(operand, order) in &plan.key {
            match operand {
                Operand::Argument { index, value_type: ValueType::Text } => {
                    let text = str::from_utf8(&self.arguments[index]).ok().filter(|text| !text.contains('\0'))?;
                    key.push_bytes(text.as_bytes(), order)
                }
                Operand::Argument { index, value_type: ValueType::Uuid } => {
                    key.push_bytes(self.decode_uuid(index)?.as_bytes(), order)
                }
                _ => key.push_int(self.decode_integer(operand)?, order),
            };
        }
        (key.as_bytes().len() <= MAX_KEY_BYTES).then(|| key.to_bytes())
    }

    fn decode_integer(&self, operand: Operand) -> Option<i64> {
        let (index, byte_count) = match operand {
            Operand::Constant(value) => return Some(value),
            Operand::Argument { index, value_type: ValueType::Integer { byte_count } } => (index, byte_count),
            Operand::Argument { .. } => return None,
        };
        let mut argument = &*self.arguments[index];
        if self.argument_formats.is_binary(index) {
            return (argument.len() == byte_count).then(|| argument.get_int(byte_count));
        }
        let value: i64 = str::from_utf8(argument).ok()?.parse().ok()?;
        matches!(value >> (8 * byte_count - 1), 0 | -1).then_some(value)
    }

    fn decode_uuid(&self, index: usize) -> Option<uuid::Uuid> {
        let argument = &self.arguments[index];
        match self.argument_formats.is_binary(index) {
            true => uuid::Uuid::from_slice(argument).ok(),
            // PostgreSQL rejects the URN form.
            false => uuid::Uuid::try_parse_ascii(argument).ok().filter(|_| argument.len() < uuid::fmt::Urn::LENGTH),
        }
    }
}
