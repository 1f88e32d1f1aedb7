//! Infers how a key follows from a call.

use bytes::Bytes;
use smallvec::SmallVec;
use waterline_types::key::{decode_first_int, split_first_component};
use waterline_types::{KeyBuilder, RowReader, SortOrder, TableId, Value};

use super::PipelineCall;

/// How a statement's argument becomes a component of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArgumentEncoding {
    DecimalInteger,
    BinaryInteger,
    Bytes,
    TextUuid,
}

impl ArgumentEncoding {
    /// Returns the encoding under which `argument` is `component`.
    pub fn find(argument: &[u8], component: &[u8]) -> Option<Self> {
        [Self::DecimalInteger, Self::BinaryInteger, Self::Bytes, Self::TextUuid]
            .into_iter()
            .find(|encoding| encoding.encode_key(argument).is_some_and(|key| key.as_bytes() == component))
    }

    pub fn encode_key(self, argument: &[u8]) -> Option<KeyBuilder> {
        let (mut key, order) = (KeyBuilder::new(), SortOrder::ASCENDING);
        match (self, argument) {
            (Self::DecimalInteger, _) => key.push_int(str::from_utf8(argument).ok()?.parse().ok()?, order),
            (Self::BinaryInteger, [first, rest @ ..]) if rest.len() < size_of::<i64>() => key.push_int(
                rest.iter().fold(i64::from(*first as i8), |value, &byte| value << 8 | i64::from(byte)),
                order,
            ),
            (Self::Bytes, _) if argument.len() <= u8::MAX.into() => key.push_bytes(argument, order),
            (Self::TextUuid, _) if argument.len() <= 36 => {
                let digits = str::from_utf8(argument).ok()?.replace('-', "");
                key.push_bytes(&u128::from_str_radix(&digits, 16).ok()?.to_be_bytes(), order)
            }
            _ => return None,
        };
        Some(key)
    }
}

fn encode_value(value: Value<'_>) -> Option<KeyBuilder> {
    match value {
        Value::Int(value) => Some(KeyBuilder::new().push_int(value, SortOrder::ASCENDING).clone()),
        Value::Bytes(bytes) => ArgumentEncoding::Bytes.encode_key(bytes),
        _ => None,
    }
}

/// Where a part of a key comes from.
#[derive(Debug, PartialEq, Eq)]
enum Source {
    Constant(Bytes),
    Argument(usize, ArgumentEncoding),
    /// The column at this position of the call's row of a table.
    Column(TableId, usize),
    /// The row key in the call's entry of a unique index.
    IndexEntry(TableId),
    /// An integer that grows by one with each call, as a sequence's value does.
    Counter(i64),
}

impl Source {
    fn infer(component: &[u8], call: &PipelineCall) -> Self {
        let find_argument =
            |(index, argument): (_, &Bytes)| Some(Self::Argument(index, ArgumentEncoding::find(argument, component)?));
        let find_column = |(table, row): &(TableId, Bytes)| {
            let is_component = |value| encode_value(value).is_some_and(|key| key.as_bytes() == component);
            Some(Self::Column(*table, RowReader::new(row).map_while(Result::ok).position(is_component)?))
        };
        (call.arguments.iter().enumerate().find_map(find_argument))
            .or_else(|| call.rows.iter().find_map(find_column))
            .unwrap_or_else(|| Self::Constant(Bytes::copy_from_slice(component)))
    }

    fn append_to(&self, key: &mut KeyBuilder, call: &PipelineCall, distance: usize) -> Option<()> {
        match self {
            Self::Constant(component) => key.push_encoded(component),
            Self::Argument(index, encoding) => {
                key.push_encoded(encoding.encode_key(call.arguments.get(*index)?)?.as_bytes())
            }
            Self::Column(table, position) => {
                key.push_encoded(encode_value(RowReader::new(call.get_row(*table)?).nth(*position)?.ok()?)?.as_bytes())
            }
            Self::IndexEntry(index) => key.push_encoded(get_row_key(call.get_row(*index)?)?),
            Self::Counter(value) => key.push_int(value.checked_add(distance as i64)?, SortOrder::ASCENDING),
        };
        Some(())
    }
}

fn get_row_key(entry: &[u8]) -> Option<&[u8]> {
    // A table's row can pass for an entry, so its value need not be a key.
    let Value::Bytes(key) = RowReader::new(entry).next()?.ok()? else { return None };
    split_components(key).map(|_| key)
}

fn split_components(mut key: &[u8]) -> Option<SmallVec<[&[u8]; 4]>> {
    let mut components = SmallVec::new();
    while !key.is_empty() {
        let component;
        (component, key) = split_first_component(key)?;
        components.push(component);
    }
    Some(components)
}

pub(super) struct KeyTemplate(SmallVec<[Source; 2]>);

impl KeyTemplate {
    /// Returns `None` if no part of `key` follows from `call`.
    pub fn infer(key: &[u8], call: &PipelineCall, is_inserted: bool) -> Option<Self> {
        if let Some((index, _)) = call.rows.iter().find(|(_, entry)| get_row_key(entry) == Some(key)) {
            return Some(Self([Source::IndexEntry(*index)].into_iter().collect()));
        }
        let components = split_components(key)?.into_iter();
        let mut sources: SmallVec<_> = components.map(|component| Source::infer(component, call)).collect();
        if sources.iter().all(|source| matches!(source, Source::Constant(_))) {
            *sources.first_mut()? = Source::Counter(decode_first_int(key).filter(|_| is_inserted)?);
        }
        Some(Self(sources))
    }

    /// `call` is the statement's `distance`th after the one that the template was inferred from.
    pub fn build_key(&self, call: &PipelineCall, distance: usize) -> Option<Bytes> {
        let mut key = KeyBuilder::new();
        self.0.iter().try_for_each(|source| source.append_to(&mut key, call, distance))?;
        Some(key.to_bytes())
    }
}

#[cfg(test)]
mod tests {
    use waterline_types::RowBuilder;

    use super::*;

    fn build_call(arguments: &[&'static str], row: &[Value<'_>]) -> PipelineCall {
        let mut call = PipelineCall::new(0, 0, arguments.iter().map(|argument| Bytes::from(*argument)));
        let mut builder = RowBuilder::new();
        row.iter().for_each(|&value| _ = builder.push(value));
        call.rows.push((TableId(1), builder.to_bytes()));
        call
    }

    fn build_key(values: &[i64]) -> Bytes {
        let mut key = KeyBuilder::new();
        values.iter().for_each(|&value| _ = key.push_int(value, SortOrder::ASCENDING));
        key.to_bytes()
    }

    #[test]
    fn key_follows_from_arguments_rows_and_the_order_of_inserts() {
        let (first_key, later_key) = (build_key(&[50, 51]), build_key(&[60, 61]));
        let first = build_call(&["x", "10"], &[Value::Bytes(&first_key), Value::Int(30)]);
        let later = build_call(&["y", "20"], &[Value::Bytes(&later_key), Value::Int(40)]);
        let predict_key = |values: &[i64], is_inserted| {
            KeyTemplate::infer(&build_key(values), &first, is_inserted)?.build_key(&later, 2)
        };
        assert_eq!(predict_key(&[7, 10, 30], false), Some(build_key(&[7, 20, 40])));
        assert_eq!(predict_key(&[50, 51], false), Some(later_key));
        assert_eq!(predict_key(&[7, 8], true), Some(build_key(&[9, 8])));
        assert_eq!(predict_key(&[7, 8], false), None);
    }
}
