//! The attachments of a transaction's commit record.

use indexmap::IndexSet;
use waterline_types::record::Attachment;
use waterline_types::{Result, error};

use super::Transaction;
use crate::Storage;

/// Unlike writes, attachments are neither spilled nor split into intents.
const MAX_ATTACHMENT_BYTES: usize = 64 << 20;

/// Distinct, in the order of their first addition.
#[derive(Default)]
pub(super) struct Attachments {
    pub items: IndexSet<Attachment>,
    byte_count: usize,
}

impl Attachments {
    pub fn truncate_items(&mut self, count: usize) {
        if count < self.items.len() {
            self.byte_count -= self.items.drain(count..).map(|item| item.get_memory_size()).sum::<usize>();
        }
    }

    #[inline]
    pub fn take_items(&mut self) -> Vec<Attachment> {
        if self.items.is_empty() { Vec::new() } else { std::mem::take(self).items.into_iter().collect() }
    }
}

impl<S: Storage> Transaction<S> {
    /// Adds `attachment` to the commit, unless it has an equal one.
    pub fn add_attachment(&mut self, attachment: Attachment) -> Result<()> {
        let Attachments { items, byte_count } = &mut self.attachments;
        let new_byte_count = *byte_count + attachment.get_memory_size();
        if new_byte_count > MAX_ATTACHMENT_BYTES && !items.contains(&attachment) {
            return Err(error!(
                LimitExceeded,
                "the notifications of a transaction exceed {MAX_ATTACHMENT_BYTES} bytes"
            ));
        }
        if items.insert(attachment) {
            *byte_count = new_byte_count;
        }
        Ok(())
    }
}
