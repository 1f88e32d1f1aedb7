//! The statements of a session that failed where PostgreSQL might have run them, and whose changes of its role or settings are lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Bounds the sum of the texts' lengths.
pub const MAX_TEXT_BYTES: usize = 16 * 1024 * 1024;
/// The nesting level of a transaction that is no subtransaction.
pub const TOP_NESTING_LEVEL: i32 = 1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Entry {
    /// Orders the entries by their last refusal.
    sequence_number: u64,
    /// Whether ROLLBACK would undo the statement.
    is_in_block: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RefusedStatements {
    /// The texts that the client has yet to repeat. `None` stands for any unknown statement.
    texts: BTreeMap<Option<String>, Entry>,
    /// The texts that the open transaction has repeated or replaced, each with the nesting level whose abort restores it.
    replaced_texts: BTreeMap<Option<String>, (Entry, i32)>,
    refusal_count: u64,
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
        Self { texts: BTreeMap::new(), replaced_texts: BTreeMap::new(), refusal_count: 0, byte_count: 0 };

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.texts.is_empty() && self.replaced_texts.is_empty()
    }

    pub fn has_pending_texts(&self) -> bool {
        !self.texts.is_empty()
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
        self.refusal_count += 1;
        self.merge_entry(text, Entry { sequence_number: self.refusal_count, is_in_block });
    }

    fn merge_entry(&mut self, text: Option<String>, new_entry: Entry) {
        let entry = self.texts.entry(text).or_insert(new_entry);
        entry.sequence_number = entry.sequence_number.max(new_entry.sequence_number);
        entry.is_in_block &= new_entry.is_in_block;
    }

    fn update_byte_count(&mut self) {
        self.byte_count = self.texts.keys().chain(self.replaced_texts.keys()).flatten().map(String::len).sum();
    }

    /// Returns the sequence number of `text`, if it is pending or already replaced.
    fn replace_text(&mut self, text: Option<String>, nesting_level: i32) -> Option<u64> {
        let Some(entry) = self.texts.remove(&text) else {
            return self.replaced_texts.get(&text).map(|(entry, _)| entry.sequence_number);
        };
        // The text may have been refused again after an earlier replacement.
        let is_in_block = entry.is_in_block && self.replaced_texts.get(&text).is_none_or(|(old, _)| old.is_in_block);
        self.replaced_texts.insert(text, (Entry { is_in_block, ..entry }, nesting_level));
        Some(entry.sequence_number)
    }

    /// If `text` repeats a refused statement, returns the sequence number of that, which no longer counts unless `nesting_level` aborts.
    pub fn accept_repetition(&mut self, text: &[u8], nesting_level: i32) -> Option<u64> {
        self.replace_text(Some(extract_ascii(text)), nesting_level)
    }

    /// Must run before a statement that sets or resets the parameter `name` for the session, which replaces any refused value.
    pub fn accept_parameter(&mut self, name: &str, nesting_level: i32) {
        self.replace_text(build_parameter_text(&name.to_ascii_lowercase()), nesting_level);
    }

    /// Like `accept_parameter`, for DISCARD ALL.
    pub fn accept_all_parameters(&mut self, nesting_level: i32) {
        let texts = std::mem::take(&mut self.texts).into_iter();
        self.replaced_texts.extend(texts.map(|(text, entry)| (text, (entry, nesting_level))));
    }

    /// Must run when the transaction or subtransaction at `nesting_level` commits or aborts.
    pub fn end_transaction(&mut self, nesting_level: i32, is_committed: bool) {
        if self.replaced_texts.is_empty() {
            return;
        }
        for (text, (entry, level)) in std::mem::take(&mut self.replaced_texts) {
            if level >= nesting_level && !is_committed {
                self.merge_entry(text, entry);
            } else if nesting_level > TOP_NESTING_LEVEL {
                self.replaced_texts.insert(text, (entry, level.min(nesting_level - 1)));
            }
        }
        self.update_byte_count();
    }

    /// `is_commit` is what the client has requested, even if the block has failed.
    pub fn end_block(&mut self, is_commit: bool) {
        let should_keep = |entry: &mut Entry| !std::mem::take(&mut entry.is_in_block) || is_commit;
        self.texts.retain(|_, entry| should_keep(entry));
        self.replaced_texts.retain(|_, (entry, _)| should_keep(entry));
        self.update_byte_count();
    }

    /// Returns the pending texts whose sequence numbers are below `end_number`.
    pub fn list_texts_before(&self, end_number: u64) -> Vec<Option<String>> {
        let entries = self.texts.iter().filter(|(_, entry)| entry.sequence_number < end_number);
        entries.map(|(text, _)| text.clone()).collect()
    }

    /// Removes the texts that `list_texts_before` returns.
    pub fn remove_texts_before(&mut self, end_number: u64) {
        self.texts.retain(|_, entry| entry.sequence_number >= end_number);
        self.update_byte_count();
    }
}
