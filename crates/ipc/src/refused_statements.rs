//! The statements of a session that failed where PostgreSQL might have run them, and whose changes of its role or settings are lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Bounds the sum of the texts' lengths.
pub const MAX_TEXT_BYTES: usize = 16 * 1024 * 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RefusedStatements {
    /// For each text that the client has yet to repeat, whether ROLLBACK would undo it. `None` stands for any unknown statement.
    texts: BTreeMap<Option<String>, bool>,
    /// Those that the client has repeated in the current batch.
    repeated_texts: Vec<String>,
    /// The entries of `texts` that a SET of the current batch has replaced.
    replaced_entries: Vec<(Option<String>, bool)>,
    byte_count: usize,
}

/// Returns the part of `text` that is the same in the client's and in the server's encoding.
pub fn extract_ascii(text: &[u8]) -> String {
    text.iter().filter(|byte| byte.is_ascii()).map(|&byte| char::from(byte)).collect()
}

/// Returns the name, in lower case, of the parameter that `statement` sets or resets for the session.
fn parse_parameter_name(statement: &str) -> Option<String> {
    let statement = statement.to_ascii_lowercase().replacen('=', " to ", 1);
    let words: Vec<_> = statement.split_ascii_whitespace().collect();
    let name = match words[..] {
        ["set", "session", name, "to", ..] | ["set", name, "to", ..] | ["set", name @ "role", _] => name,
        ["reset", name] if name != "all" => name,
        _ => return None,
    };
    name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_.".contains(&byte)).then(|| name.to_owned())
}

/// Returns the parameters of `text`, if each of its statements sets or resets one.
fn list_parameter_names(text: &str) -> Option<Vec<String>> {
    // A semicolon in a literal or a comment may then add a name, but hides no statement.
    let statements = text.split(';').filter(|statement| !statement.trim_ascii().is_empty());
    statements.map(parse_parameter_name).collect()
}

/// No result or privilege depends on such a parameter.
fn is_harmless_parameter(name: &str) -> bool {
    name == "application_name" || name.ends_with("_timeout") && !name.contains('.')
}

/// Returns the entry that stands for any change of the parameter `name`.
fn build_parameter_text(name: &str) -> Option<String> {
    Some(format!("reset {name}"))
}

impl RefusedStatements {
    pub const EMPTY: Self =
        Self { texts: BTreeMap::new(), repeated_texts: Vec::new(), replaced_entries: Vec::new(), byte_count: 0 };

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    /// `text` is `None` if it is unknown.
    pub fn insert_text(&mut self, text: Option<&[u8]>, is_in_block: bool) {
        let text = text.map(extract_ascii);
        let Some(names) = text.as_deref().and_then(list_parameter_names) else {
            return self.insert_entry(text, is_in_block);
        };
        for name in names.iter().filter(|name| !is_harmless_parameter(name)) {
            self.insert_entry(build_parameter_text(name), is_in_block);
        }
    }

    fn insert_entry(&mut self, mut text: Option<String>, is_in_block: bool) {
        if !self.texts.contains_key(&text) {
            text = text.filter(|text| self.byte_count + text.len() <= MAX_TEXT_BYTES);
            self.byte_count += text.as_ref().map_or(0, String::len);
        }
        *self.texts.entry(text).or_insert(is_in_block) &= is_in_block;
    }

    /// Returns whether `text` repeats a refused statement, which then no longer counts.
    pub fn accept_repetition(&mut self, text: &[u8]) -> bool {
        let text = extract_ascii(text);
        if self.texts.remove(&Some(text.clone())).is_none() {
            return self.repeated_texts.contains(&text);
        }
        self.byte_count = self.byte_count.saturating_sub(text.len());
        self.repeated_texts.push(text);
        true
    }

    /// Must run before a statement that sets or resets the parameter `name` for the session, which replaces any refused value.
    pub fn accept_parameter(&mut self, name: &str) {
        self.replaced_entries.extend(self.texts.remove_entry(&build_parameter_text(&name.to_ascii_lowercase())));
    }

    /// Like `accept_parameter`, for DISCARD ALL.
    pub fn accept_all_parameters(&mut self) {
        self.replaced_entries.extend(std::mem::take(&mut self.texts));
    }

    /// Must run after each error, which undoes the batch's changes of parameters.
    pub fn restore_parameters(&mut self) {
        self.texts.extend(self.replaced_entries.drain(..));
    }

    /// Must run at each ReadyForQuery.
    pub fn end_batch(&mut self) {
        self.replaced_entries.clear();
        self.repeated_texts.clear();
    }

    /// `is_commit` is what the client has requested, even if the block has failed.
    pub fn end_block(&mut self, is_commit: bool) {
        self.texts.retain(|_, is_in_block| !std::mem::take(is_in_block) || is_commit);
        self.byte_count = self.iter_texts().flatten().map(str::len).sum();
    }

    pub fn iter_texts(&self) -> impl Iterator<Item = Option<&str>> {
        self.texts.keys().map(Option::as_deref)
    }
}
