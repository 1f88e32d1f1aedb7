//! Parses TOML with errors that quote nothing of the text, since a malformed file can have a secret in any position.

use anyhow::{Result, anyhow};
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};
use toml::{Table, Value};

/// Serde continues these with the input, and then with `, expected` and a description of the target type.
const QUOTING_MESSAGE_PREFIXES: [&str; 4] = ["invalid type", "invalid value", "unknown field", "unknown variant"];

#[derive(Clone)]
enum PathSegment {
    Key(String),
    Index(usize),
}

/// A key or an array element of a document.
pub(super) struct KeyLocation {
    segments: Vec<PathSegment>,
    offset: usize,
    pub line: usize,
}

impl KeyLocation {
    pub fn format_path(&self) -> String {
        format_segments(&self.segments)
    }

    /// Omits the first key that is no field of `T`, and all that follow it.
    fn format_known_path<T: DeserializeOwned>(&self) -> String {
        let is_known = |&index: &usize| match &self.segments[index] {
            PathSegment::Key(key) => list_field_names::<T>(&self.segments[..index]).contains(key),
            PathSegment::Index(_) => true,
        };
        format_segments(&self.segments[..(0..self.segments.len()).take_while(is_known).count()])
    }
}

/// An error has the line's number, and those keys of its path that `T` defines.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error: toml::de::Error| {
        let message = redact_message(error.message());
        let Some(span) = error.span().filter(|span| span.end > 0) else { return anyhow!(message) };
        let line = get_line_number(text, span.start);
        let keys: Vec<_> = list_keys(text).into_iter().filter(|key| key.line == line).collect();
        let key = keys.iter().filter(|key| key.offset <= span.start).max_by_key(|key| key.offset).or(keys.first());
        let path = key.map(KeyLocation::format_known_path::<T>).unwrap_or_default();
        let separator = if path.is_empty() { "" } else { ", " };
        let mut characters = text.lines().nth(line - 1).unwrap_or_default().chars();
        let hint = characters
            .find(|character| character.is_whitespace() && !character.is_ascii())
            .map(|space| format!("; replace the line's U+{:04X} with a plain space", u32::from(space)));
        anyhow!("line {line}{separator}{path}: {message}{}", hint.unwrap_or_default())
    })
}

fn redact_message(message: &str) -> String {
    let Some(prefix) = QUOTING_MESSAGE_PREFIXES.into_iter().find(|prefix| message.starts_with(prefix)) else {
        return message.to_owned();
    };
    format!("{prefix}{}", message.rfind(", expected ").map_or("", |offset| &message[offset..]))
}

/// Returns the fields of the table at `path`. Serde exposes them only in its error for an unknown one.
fn list_field_names<T: DeserializeOwned>(path: &[PathSegment]) -> Vec<String> {
    let build_table = |key: &str, value| Value::Table(Table::from_iter([(key.to_owned(), value)]));
    let document = path.iter().rfold(build_table("?", Value::Integer(0)), |value, segment| match segment {
        PathSegment::Key(key) => build_table(key, value),
        PathSegment::Index(_) => Value::Array(vec![value]),
    });
    let error = document.try_into::<T>().err();
    let field_list = error.as_ref().and_then(|error| error.message().strip_prefix("unknown field `?`"));
    field_list.unwrap_or_default().split('`').skip(1).step_by(2).map(str::to_owned).collect()
}

/// Returns a path such as `node[2].address`.
fn format_segments(segments: &[PathSegment]) -> String {
    let format_segment = |(position, segment): (usize, &PathSegment)| match segment {
        PathSegment::Key(key) if position == 0 => key.clone(),
        PathSegment::Key(key) => format!(".{key}"),
        PathSegment::Index(index) => format!("[{index}]"),
    };
    segments.iter().enumerate().map(format_segment).collect()
}

fn get_line_number(text: &str, offset: usize) -> usize {
    text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1
}

pub(super) fn list_keys(text: &str) -> Vec<KeyLocation> {
    let mut keys = Vec::new();
    let (document, _) = DeTable::parse_recoverable(text);
    append_keys(text, &DeValue::Table(document.into_inner()), &[], &mut keys);
    keys
}

fn append_keys(text: &str, value: &DeValue<'_>, path: &[PathSegment], keys: &mut Vec<KeyLocation>) {
    let entries = value.as_table().into_iter().flatten();
    let table_children = entries.map(|(key, child)| (PathSegment::Key(key.to_string()), key.span().start, child));
    let elements = value.as_array().into_iter().flatten().enumerate();
    let array_children = elements.map(|(index, child)| (PathSegment::Index(index), child.span().start, child));
    for (segment, offset, child) in table_children.chain(array_children) {
        let segments = [path, &[segment]].concat();
        keys.push(KeyLocation { segments: segments.clone(), offset, line: get_line_number(text, offset) });
        append_keys(text, child.get_ref(), &segments, keys);
    }
}

/// Returns the string values of `text`, which may have syntax errors.
pub(super) fn list_strings(text: &str) -> Vec<String> {
    let (mut strings, mut values) = (Vec::new(), Vec::new());
    match text.parse() {
        Ok(table) => values.push(toml::Value::Table(table)),
        Err(_) => {
            for line in text.lines() {
                match line.parse() {
                    Ok(table) => values.push(toml::Value::Table(table)),
                    // The line has the error, or is part of a longer value.
                    Err(_) => strings
                        .extend(line.split('#').take(1).flat_map(|code| code.split(['"', '\''])).map(str::to_owned)),
                }
            }
        }
    }
    while let Some(value) = values.pop() {
        match value {
            toml::Value::String(string) => strings.push(string),
            toml::Value::Array(elements) => values.extend(elements),
            toml::Value::Table(table) => values.extend(table.into_iter().map(|(_, value)| value)),
            _ => {}
        }
    }
    strings
}
