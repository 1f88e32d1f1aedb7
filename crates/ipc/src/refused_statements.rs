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
    byte_count: usize,
}

/// Returns the part of `text` that is the same in the client's and in the server's encoding.
pub fn extract_ascii(text: &[u8]) -> String {
    text.iter().filter(|byte| byte.is_ascii()).map(|&byte| char::from(byte)).collect()
}

impl RefusedStatements {
    pub const EMPTY: Self = Self { texts: BTreeMap::new(), repeated_texts: Vec::new(), byte_count: 0 };

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    /// `text` is `None` if it is unknown.
    pub fn insert_text(&mut self, text: Option<&[u8]>, is_in_block: bool) {
        let mut text = text.map(extract_ascii);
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
        self.byte_count -= text.len();
        self.repeated_texts.push(text);
        true
    }

    /// Must run at each ReadyForQuery.
    pub fn end_batch(&mut self) {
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
