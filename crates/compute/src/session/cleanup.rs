//! Answers the batches that only close prepared statements or portals, if these would otherwise fail in a queue.
//!
//! Drivers send them inside the call of another statement, after its commit, and report their errors as that statement's.
//! PostgreSQL waits for nothing in them, and no role or setting affects them.

use bytes::{BufMut, Bytes};
use waterline_ipc::control::{Deallocation, parse_deallocation};
use waterline_ipc::dispatch::BatchKind;

use super::PooledSession;
use super::batch::{Batch, find_statement};
use crate::frontend::wire::{Message, iter_messages, put_message, split_string};

/// Returns whether `message` is a Close, Flush or Sync that PostgreSQL accepts in any client encoding.
fn is_cleanup_message(message: Message) -> bool {
    match (message.tag, message.body) {
        (b'H' | b'S', body) => body.is_empty(),
        (b'C', [b'S' | b'P', name @ ..]) => name.is_ascii() && matches!(split_string(name), Some((_, []))),
        _ => false,
    }
}

/// The `input` of a streamed batch may be empty.
fn has_only_cleanup_messages(batch: &Batch) -> bool {
    !batch.input.is_empty() && iter_messages(&batch.input).all(is_cleanup_message)
}

impl PooledSession {
    /// Returns the operand of DEALLOCATE, if that is the only statement of `batch`.
    fn find_deallocation(&self, batch: &Batch) -> Option<Deallocation> {
        let mut calls = batch.iter_calls(|name| self.state.get_statement_text(name));
        parse_deallocation(calls.next()?.text).filter(|_| calls.next().is_none())
    }

    pub(super) fn is_cleanup_batch(&self, batch: &Batch) -> bool {
        has_only_cleanup_messages(batch) || self.find_deallocation(batch).is_some()
    }

    /// Returns the reply if `batch` only closes statements or portals, and would succeed in PostgreSQL. The session must have no
    /// transaction on a backend. The reply to a streamed batch has no ReadyForQuery, and its further messages form the next batch.
    pub(super) fn try_answer_cleanup(&mut self, batch: &Batch) -> Option<Bytes> {
        // Only its backend has the named statements and the cursors of a pinned session.
        if self.state.is_pinned {
            return None;
        }
        let mut output = match has_only_cleanup_messages(batch) {
            true => self.close_statements(batch),
            false => self.try_deallocate_statements(batch)?,
        };
        // A cached reply may be that of a closed statement.
        self.cached_begins.clear();
        if batch.kind != BatchKind::Streamed {
            put_message(&mut output, b'Z', |body| body.put_u8(self.state.get_detached_status()));
        }
        Some(output.into())
    }

    /// Returns a CloseComplete for each Close message of `batch`.
    fn close_statements(&mut self, batch: &Batch) -> Vec<u8> {
        let mut output = Vec::new();
        for message in iter_messages(&batch.input).filter(|message| message.tag == b'C') {
            if let Some((_, name)) = find_statement(message.bytes) {
                self.state.statements.remove(name);
            }
            put_message(&mut output, b'3', |_| {});
        }
        self.state.replace_unnamed_statement(batch, &[]);
        output
    }

    /// Returns the replies before ReadyForQuery.
    fn try_deallocate_statements(&mut self, batch: &Batch) -> Option<Vec<u8>> {
        let deallocation = self.find_deallocation(batch).filter(|_| !self.state.has_failed_block())?;
        let output = match deallocation {
            Deallocation::All => self.try_accept_command(batch, "DEALLOCATE ALL")?,
            Deallocation::Named(ref name) if self.state.statements.contains_key(&name[..]) => {
                self.try_accept_command(batch, "DEALLOCATE")?
            }
            Deallocation::Named(_) => return None,
        };
        match deallocation {
            Deallocation::All => self.state.statements.clear(),
            Deallocation::Named(name) => drop(self.state.statements.remove(&name[..])),
        }
        Some(output)
    }
}
