//! String operations in the collation `C.UTF-8`, and the input functions of the simple types.

use crate::kernel::check_output_size;
use crate::{Error, Result, Type, bail, sql_error};

/// The input functions accept the common subset of PostgreSQL's spellings, so they cannot tell that `text` is invalid.
pub fn reject_input(target: Type, text: &str) -> Error {
    sql_error!(Unsupported, "the input syntax \"{text:.100}\" for type {target}")
}

/// Rust knows case pairs that are newer than PostgreSQL 18's Unicode 16.
fn has_newer_case_mapping(character: char) -> bool {
    matches!(character, '\u{a7ce}' | '\u{a7cf}' | '\u{a7d2}'..='\u{a7d5}' | '\u{16ea0}'..='\u{16ed3}')
}

/// Unicode's simple mapping, which never changes the number of characters.
pub fn lower_character(character: char) -> char {
    character.to_lowercase().next().filter(|_| !has_newer_case_mapping(character)).unwrap_or(character)
}

pub fn upper_character(character: char) -> char {
    let mut full_mapping = character.to_uppercase();
    let simple_mapping = match u32::from(character) {
        code @ (0x1f80..=0x1f87 | 0x1f90..=0x1f97 | 0x1fa0..=0x1fa7) => char::from_u32(code + 8),
        code @ (0x1fb3 | 0x1fc3 | 0x1ff3) => char::from_u32(code + 9),
        _ if full_mapping.len() > 1 || has_newer_case_mapping(character) => None,
        _ => full_mapping.next(),
    };
    simple_mapping.unwrap_or(character)
}

pub fn lower_text(text: &str) -> String {
    if text.is_ascii() { text.to_ascii_lowercase() } else { text.chars().map(lower_character).collect() }
}

pub fn upper_text(text: &str) -> String {
    if text.is_ascii() { text.to_ascii_uppercase() } else { text.chars().map(upper_character).collect() }
}

pub fn capitalize_words(text: &str) -> String {
    let mut is_in_word = false;
    let convert_character = |character: char| {
        let was_in_word = std::mem::replace(&mut is_in_word, character.is_alphabetic() || character.is_ascii_digit());
        if was_in_word { lower_character(character) } else { upper_character(character) }
    };
    text.chars().map(convert_character).collect()
}

pub fn count_characters(text: &str) -> i32 {
    text.chars().count() as i32
}

/// Splits after `count` characters, clamped to the text.
pub fn split_characters(text: &str, count: i64) -> (&str, &str) {
    text.split_at(text.char_indices().nth(count.max(0) as usize).map_or(text.len(), |(offset, _)| offset))
}

pub fn take_substring(text: &str, start: i32, length: i32) -> Result<&str> {
    if length < 0 {
        bail!(Invalid, "negative substring length {length} not allowed");
    }
    let skipped_count = i64::from(start) - 1;
    Ok(split_characters(split_characters(text, skipped_count + i64::from(length)).0, skipped_count).1)
}

/// Returns `text` cut to `length` characters, and the padding that fills it to that length.
pub fn build_padding<'a>(text: &'a str, length: i32, fill: &str) -> Result<(&'a str, String)> {
    check_output_size(length.max(0) as usize)?;
    let padding_length = length.saturating_sub(count_characters(text)).max(0) as usize;
    Ok((split_characters(text, length.into()).0, fill.chars().cycle().take(padding_length).collect()))
}

pub fn pad_left(text: &str, length: i32, fill: &str) -> Result<String> {
    build_padding(text, length, fill).map(|(text, padding)| padding + text)
}

pub fn pad_right(text: &str, length: i32, fill: &str) -> Result<String> {
    build_padding(text, length, fill).map(|(text, padding)| text.to_owned() + &padding)
}

pub fn repeat_text(text: &str, count: i32) -> Result<String> {
    check_output_size(text.len() * count.max(0) as usize)?;
    Ok(text.repeat(count.max(0) as usize))
}

pub fn replace_text(text: &str, old: &str, new: &str) -> Result<String> {
    if old.is_empty() {
        return Ok(text.to_owned());
    }
    check_output_size(text.matches(old).count() * new.len())?;
    Ok(text.replace(old, new))
}

pub fn translate_characters(text: &str, old: &str, new: &str) -> String {
    let translate_character = |character| match old.chars().position(|other| other == character) {
        Some(index) => new.chars().nth(index),
        None => Some(character),
    };
    text.chars().filter_map(translate_character).collect()
}

pub fn split_part<'a>(text: &'a str, delimiter: &str, number: i32) -> Result<&'a str> {
    if number == 0 {
        bail!(Invalid, "field position must not be zero");
    }
    let parts: Vec<_> = if delimiter.is_empty() { vec![text] } else { text.split(delimiter).collect() };
    let index = if number > 0 { Some(number as usize - 1) } else { parts.len().checked_add_signed(number as isize) };
    Ok(index.and_then(|index| parts.get(index).copied()).unwrap_or(""))
}

pub fn parse_bool(text: &str) -> Result<bool> {
    match text.trim_ascii().to_ascii_lowercase().as_str() {
        "t" | "true" | "y" | "yes" | "on" | "1" => Ok(true),
        "f" | "false" | "n" | "no" | "off" | "0" => Ok(false),
        _ => Err(reject_input(Type::Bool, text)),
    }
}

pub fn parse_integer(text: &str, target: Type) -> Result<i128> {
    text.trim_ascii().parse().map_err(|_| reject_input(target, text))
}

pub fn parse_uuid(text: &str) -> Result<[u8; 16]> {
    let digits = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(text);
    let mut bytes = [0; 16];
    let is_valid = digits.split('-').all(|group| !group.is_empty() && group.len() % 4 == 0)
        && hex::decode_to_slice(digits.replace('-', ""), &mut bytes).is_ok();
    if is_valid { Ok(bytes) } else { Err(reject_input(Type::Uuid, text)) }
}

pub fn format_uuid(bytes: &[u8]) -> String {
    [0..4, 4..6, 6..8, 8..10, 10..16].map(|range| hex::encode(&bytes[range])).join("-")
}

pub fn parse_bytea(text: &str) -> Result<Vec<u8>> {
    let bytes = match text.strip_prefix("\\x") {
        Some(digits) => hex::decode(digits).ok(),
        None => (!text.contains('\\')).then(|| text.as_bytes().to_vec()),
    };
    bytes.ok_or_else(|| reject_input(Type::Bytea, text))
}
