//! String functions and pattern matching.

use md5::{Digest, Md5};

use crate::kernel::define_functions;
use crate::numeric::Numeric;
use crate::pattern::{replace_like_escape, translate_like, translate_regex};
use crate::text::*;
use crate::{Result, bail};

define_functions! {
    "||"(left: Text, right: Text) -> Text = [left, right].concat();
    "length" | "char_length" | "character_length"(text: Text) -> Int4 = count_characters(text);
    "length" | "octet_length"(bytes: Bytea) -> Int4 = bytes.len() as i32;
    "octet_length"(text: Text) -> Int4 = text.len() as i32;
    "octet_length"(text: Char) -> Int4 = text.len() as i32;
    "lower"(text: Text) -> Text = lower_text(text);
    "upper"(text: Text) -> Text = upper_text(text);
    "initcap"(text: Text) -> Text = capitalize_words(text);

    "substring" | "substr"(text: Text, start: Int4) -> Text = split_characters(text, i64::from(start) - 1).1;
    "substring" | "substr"(text: Text, start: Int4, length: Int4) -> Text = take_substring(text, start, length)?;
    "substring"(text: Text, pattern: Text, escape: Text) -> Text;
    "left"(text: Text, count: Int4) -> Text =
        split_characters(text, (if count < 0 { count_characters(text) + count } else { count }).into()).0;
    "right"(text: Text, count: Int4) -> Text = {
        let skipped_count = if count < 0 { count.saturating_neg() } else { count_characters(text) - count };
        split_characters(text, skipped_count.into()).1
    };
    "strpos" | "position"(text: Text, needle: Text) -> Int4 =
        text.find(needle).map_or(0, |offset| count_characters(&text[..offset]) + 1);
    "starts_with" | "^@"(text: Text, prefix: Text) -> Bool = text.starts_with(prefix);
    "split_part"(text: Text, delimiter: Text, number: Int4) -> Text = split_part(text, delimiter, number)?;

    "btrim"(text: Text) -> Text = text.trim_matches(' ');
    "ltrim"(text: Text) -> Text = text.trim_start_matches(' ');
    "rtrim"(text: Text) -> Text = text.trim_end_matches(' ');
    "btrim"(text: Text, characters: Text) -> Text = text.trim_matches(|character| characters.contains(character));
    "ltrim"(text: Text, characters: Text) -> Text = text.trim_start_matches(|character| characters.contains(character));
    "rtrim"(text: Text, characters: Text) -> Text = text.trim_end_matches(|character| characters.contains(character));
    "lpad"(text: Text, length: Int4) -> Text = pad_left(text, length, " ")?;
    "rpad"(text: Text, length: Int4) -> Text = pad_right(text, length, " ")?;
    "lpad"(text: Text, length: Int4, fill: Text) -> Text = pad_left(text, length, fill)?;
    "rpad"(text: Text, length: Int4, fill: Text) -> Text = pad_right(text, length, fill)?;
    "repeat"(text: Text, count: Int4) -> Text = repeat_text(text, count)?;
    "replace"(text: Text, old: Text, new: Text) -> Text = replace_text(text, old, new)?;
    "translate"(text: Text, old: Text, new: Text) -> Text = translate_characters(text, old, new);
    "reverse"(text: Text) -> Text = text.chars().rev().collect::<String>();

    "ascii"(text: Text) -> Int4 = text.chars().next().map_or(0, |character| character as i32);
    "chr"(code: Int4) -> Text = decode_character(code)?.to_string();
    "md5"(text: Text) -> Text = hex::encode(Md5::digest(text));
    "md5"(bytes: Bytea) -> Text = hex::encode(Md5::digest(bytes));
    "encode"(bytes: Bytea, format: Text) -> Text = encode_bytes(bytes, format)?;

    "to_char"(value: Int4, template: NumberTemplate) -> Text = template.format_numeric(Numeric::new(value, 0))?;
    "to_char"(value: Int8, template: NumberTemplate) -> Text = template.format_numeric(Numeric::new(value, 0))?;
    "to_char"(value: Numeric, template: NumberTemplate) -> Text = template.format_numeric(value)?;
    "to_char"(value: Float4, template: NumberTemplate) -> Text = template.format_float(value.into(), 6)?;
    "to_char"(value: Float8, template: NumberTemplate) -> Text = template.format_float(value, 15)?;

    "$collate_c"(text: Text) -> Text = text;
    "$limit_size"(text: Text) -> Text = text;
    "like_escape"(pattern: Text, escape: Text) -> Text = replace_like_escape(pattern, escape)?;
    "$translate_like"(pattern: Text) -> Text = translate_like(pattern)?;
    "$translate_regex"(pattern: Text, flags: Text, needs_extent: Bool) -> Text =
        translate_regex(pattern, flags, needs_extent)?;
    "$is_match"(text: Text, pattern: Pattern) -> Bool = pattern.0.is_match(text);
    "$extract_match"(text: Text, pattern: Pattern) -> Text = pattern.0.find(text).map(|found| found.as_str());
    "$extract_group"(text: Text, pattern: Pattern) -> Text = pattern.extract_group(text);
    "$replace_matches"(text: Text, pattern: Pattern, replacement: Text, flags: Text) -> Text =
        pattern.replace_matches(text, replacement, flags.contains('g'))?;
}

fn decode_character(code: i32) -> Result<char> {
    match char::from_u32(code as u32) {
        Some('\0') | None => bail!(Invalid, "chr({code}) is not a valid character"),
        Some(character) => Ok(character),
    }
}

fn encode_bytes(bytes: &[u8], format: &str) -> Result<String> {
    if format != "hex" {
        bail!(Unsupported, "encode with the format \"{format:.100}\"");
    }
    Ok(hex::encode(bytes))
}
