//! Replaces the innermost values in the output of an array, a composite, a range or a multirange.

use crate::access::published::type_structure::{ContainerKind, TypeStructure};

fn get_delimiters(kind: ContainerKind) -> &'static [u8] {
    match kind {
        ContainerKind::Array => b"{},",
        ContainerKind::Composite => b"(),",
        ContainerKind::Range | ContainerKind::Multirange => b"[](),",
    }
}

/// Removes the first value from `text`, and returns it without its quoting. Returns `None` for a null.
fn take_value(text: &mut &[u8], kind: ContainerKind) -> Option<Vec<u8>> {
    let Some(mut rest) = text.strip_prefix(b"\"") else {
        let length = text.iter().position(|byte| get_delimiters(kind).contains(byte)).unwrap_or(text.len());
        let value = text.split_off(..length)?;
        return (kind != ContainerKind::Array || value != b"NULL").then(|| value.to_vec());
    };
    let mut value = Vec::new();
    while let [b'\\', byte, tail @ ..] | [b'"', byte @ b'"', tail @ ..] | [byte @ (..=b'!' | b'#'..), tail @ ..] = rest
    {
        value.push(*byte);
        rest = tail;
    }
    *text = rest.get(1..).unwrap_or_default();
    Some(value)
}

/// Quotes `value` if and as the output function of `kind` would.
fn put_value(output: &mut Vec<u8>, value: &[u8], kind: ContainerKind) {
    let is_special = |byte: &u8| b"\"\\ \t\n\r\x0b\x0c".contains(byte) || get_delimiters(kind).contains(byte);
    let is_array = kind == ContainerKind::Array;
    if !(value.is_empty() || value.iter().any(is_special) || is_array && value.eq_ignore_ascii_case(b"NULL")) {
        return output.extend(value);
    }
    output.push(b'"');
    for &byte in value {
        output.extend(b"\"\\".contains(&byte).then_some(if is_array { b'\\' } else { byte }));
        output.push(byte);
    }
    output.push(b'"');
}

/// `text` is the output of a value of `structure`. `replace_value` gets each part that is no container and not null.
pub fn replace_values(
    text: &[u8],
    structure: &TypeStructure,
    replace_value: &mut dyn FnMut(&TypeStructure, &[u8]) -> Vec<u8>,
) -> Vec<u8> {
    let &TypeStructure::Container(kind, ref parts) = structure else { return replace_value(structure, text) };
    // The first bracket follows an array's dimensions. An empty range has none.
    let is_bracket = |&byte: &u8| byte == b'{' || kind != ContainerKind::Array && b"([".contains(&byte);
    let Some(start) = text.iter().position(is_bracket) else { return text.to_vec() };
    let end = (text.len() - 1).max(start + 1);
    let (mut output, mut rest, mut comma_count) = (text[..=start].to_vec(), &text[start + 1..end], 0);
    while let [byte, tail @ ..] = rest {
        if get_delimiters(kind).contains(byte) {
            comma_count += usize::from(*byte == b',');
            output.push(*byte);
            rest = tail;
        } else if let Some(value) = take_value(&mut rest, kind) {
            put_value(&mut output, &replace_values(&value, &parts[comma_count % parts.len()], replace_value), kind);
        } else {
            output.extend(b"NULL");
        }
    }
    output.extend(&text[end..]);
    output
}
