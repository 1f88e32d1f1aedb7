//! `json` and `jsonb`. Both are held as text, and a part of canonical `jsonb` text is canonical too.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use serde_json::value::RawValue;

use crate::kernel::Parse;
use crate::numeric::Numeric;
use crate::{Result, Type, bail, sql_error};

const MAX_DEPTH: usize = 100;

fn decode_json<'a, Value: serde::Deserialize<'a>>(text: &'a str) -> Result<Value> {
    serde_json::from_str(text).map_err(|error| sql_error!(Invalid, "invalid input syntax for type json: {error}"))
}

fn check_string(text: String) -> Result<String> {
    if text.contains('\0') {
        bail!(Invalid, "\\u0000 cannot be converted to text");
    }
    Ok(text)
}

pub fn validate_json(text: &str) -> Result<&str> {
    decode_json::<&RawValue>(text).map(|_| text)
}

/// PostgreSQL's operators decode every string of a `json` value, so they fail on `\u0000` or an unpaired surrogate anywhere in it.
pub fn check_escapes(json: &str) -> Result<&str> {
    let mut rest = if json.contains("\\u") { json } else { "" };
    while let Some(start) = rest.find('"') {
        let mut strings = serde_json::Deserializer::from_str(&rest[start..]).into_iter::<String>();
        let string = strings.next().expect("the text starts with a quotation mark");
        check_string(string.map_err(|error| sql_error!(Invalid, "invalid input syntax for type json: {error}"))?)?;
        rest = &rest[start + strings.byte_offset()..];
    }
    Ok(json)
}

pub fn get_type_name(json: &str) -> &'static str {
    match json.trim_ascii_start().as_bytes().first() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

/// The last of several members with one key counts.
pub fn get_member<'a>(json: &'a str, key: &str) -> Result<Option<&'a str>> {
    if get_type_name(json) != "object" {
        return Ok(None);
    }
    Ok(decode_json::<BTreeMap<String, &RawValue>>(json)?.get(key).map(|value| value.get()))
}

/// A negative `index` counts from the end.
pub fn get_element(json: &str, index: i32) -> Result<Option<&str>> {
    if get_type_name(json) != "array" {
        return Ok(None);
    }
    let elements: Vec<&RawValue> = decode_json(json)?;
    let index = (if index < 0 { elements.len() } else { 0 }).checked_add_signed(index as isize);
    Ok(index.and_then(|index| Some(elements.get(index)?.get())))
}

/// `jsonb` stores a scalar as an array of one element, and its subscript operator shows that.
pub fn get_binary_element(json: &str, index: i32) -> Result<Option<&str>> {
    if json.starts_with(['{', '[']) { get_element(json, index) } else { Ok(matches!(index, 0 | -1).then_some(json)) }
}

pub fn follow_path_step<'a>(json: &'a str, step: &str) -> Result<Option<&'a str>> {
    match step.trim_ascii_start().parse() {
        Ok(index) if get_type_name(json) == "array" => get_element(json, index),
        _ => get_member(json, step),
    }
}

pub fn convert_to_text(json: &str) -> Result<Option<Cow<'_, str>>> {
    Ok(match get_type_name(json) {
        "null" => None,
        "string" => Some(check_string(decode_json(json)?)?.into()),
        _ => Some(json.into()),
    })
}

pub fn count_elements(json: &str) -> Result<i32> {
    if get_type_name(json) != "array" {
        bail!(Invalid, "cannot get array length of a JSON {}", get_type_name(json));
    }
    Ok(decode_json::<Vec<&RawValue>>(json)?.len() as i32)
}

/// Returns `json` if it has the type `expected_type_name`, and `None` if it is null.
pub fn expect_scalar<'a>(json: &'a str, expected_type_name: &str) -> Result<Option<&'a str>> {
    match get_type_name(json) {
        "null" => Ok(None),
        type_name if type_name == expected_type_name => Ok(Some(json)),
        type_name => bail!(Invalid, "cannot cast jsonb {type_name} to a {expected_type_name}"),
    }
}

#[derive(Clone)]
pub enum JsonTree {
    /// The canonical text of a string, a boolean or null.
    Literal(Rc<str>),
    Number(Numeric),
    Array(Rc<[JsonTree]>),
    /// `jsonb` orders keys by length first.
    Object(Rc<BTreeMap<(usize, String), JsonTree>>),
}

pub fn quote_string(text: &str) -> String {
    serde_json::to_string(text).expect("a string can be encoded")
}

impl JsonTree {
    fn parse_value(json: &RawValue, depth: usize) -> Result<Self> {
        if depth > MAX_DEPTH {
            bail!(LimitExceeded, "a jsonb value has more than {MAX_DEPTH} levels");
        }
        let text = json.get();
        let parse_child = |child| Self::parse_value(child, depth + 1);
        Ok(match get_type_name(text) {
            "object" => {
                let parse_member =
                    |(key, value): (String, _)| Ok(((key.len(), check_string(key)?), parse_child(value)?));
                let members = decode_json::<BTreeMap<String, &RawValue>>(text)?;
                Self::Object(Rc::new(members.into_iter().map(parse_member).collect::<Result<_>>()?))
            }
            "array" => {
                Self::Array(decode_json::<Vec<&RawValue>>(text)?.into_iter().map(parse_child).collect::<Result<_>>()?)
            }
            "string" => Self::Literal(quote_string(&check_string(decode_json(text)?)?).into()),
            "number" => Self::Number(Numeric::parse_literal(text)?),
            _ => Self::Literal(text.into()),
        })
    }

    /// Equal values have equal text afterwards.
    #[must_use]
    pub fn trim_numbers(&self) -> Self {
        match self {
            Self::Literal(_) => self.clone(),
            Self::Number(number) => Self::Number(number.clone().trim_scale()),
            Self::Array(elements) => Self::Array(elements.iter().map(Self::trim_numbers).collect()),
            Self::Object(members) => {
                Self::Object(Rc::new(members.iter().map(|(key, value)| (key.clone(), value.trim_numbers())).collect()))
            }
        }
    }

    /// The operator `@>`. Only at the top level does an array contain a bare scalar.
    pub fn contains_value(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Array(elements), Self::Literal(_) | Self::Number(_)) => {
                elements.iter().any(|element| element.contains_nested(other))
            }
            _ => self.contains_nested(other),
        }
    }

    fn contains_nested(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Literal(left), Self::Literal(right)) => left == right,
            (Self::Number(left), Self::Number(right)) => left.compare_with(right).is_eq(),
            (Self::Array(left), Self::Array(right)) => {
                right.iter().all(|needle| left.iter().any(|element| element.contains_nested(needle)))
            }
            (Self::Object(left), Self::Object(right)) => {
                right.iter().all(|(key, needle)| left.get(key).is_some_and(|value| value.contains_nested(needle)))
            }
            _ => false,
        }
    }

    /// The operator `?`.
    pub fn contains_key(&self, key: &str) -> bool {
        match self {
            Self::Object(members) => members.contains_key(&(key.len(), key.to_owned())),
            _ => self.contains_value(&Self::Literal(quote_string(key).into())),
        }
    }
}

impl Parse for JsonTree {
    const TYPE: Type = Type::Jsonb;

    fn parse_text(text: &str) -> Result<Self> {
        Self::parse_value(decode_json(text)?, 0)
    }
}

impl fmt::Display for JsonTree {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Literal(text) => formatter.write_str(text),
            Self::Number(number) => number.fmt(formatter),
            Self::Array(elements) => {
                write!(formatter, "[{}]", elements.iter().map(Self::to_string).collect::<Vec<_>>().join(", "))
            }
            Self::Object(members) => {
                let members: Vec<_> =
                    members.iter().map(|((_, key), value)| format!("{}: {value}", quote_string(key))).collect();
                write!(formatter, "{{{}}}", members.join(", "))
            }
        }
    }
}
