//! Keeps a session from continuing without a change of its role or settings that was refused.
//!
//! PostgreSQL does not fail SET under load, so a client may send more statements, at any later time, without reading the reply.
//!
//! **Invariant.** After a refusal, the session runs only transaction statements and the refused changes, until it has repeated all
//! of those. Any other statement ends it.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use waterline_ipc::dispatch::BatchKind;

use super::batch::Batch;
use super::control::{Command, has_session_set, iter_commands};
use super::{End, PooledSession};
use crate::frontend::wire::ErrorResponse;

const MAX_STATEMENT_COUNT: usize = 1024;
const SET_FUNCTION: &[u8] = b"set_config";

/// For the hash of each text that the client has yet to repeat, whether it was part of a transaction block.
#[derive(Default)]
pub struct RefusedSettings(HashMap<u64, bool>);

fn hash_text(text: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(text)
}

/// In a block, `set_config` is taken to be local to that block.
fn may_change_session(text: &[u8], is_in_block: bool) -> bool {
    has_session_set(text)
        || !is_in_block && text.windows(SET_FUNCTION.len()).any(|word| word.eq_ignore_ascii_case(SET_FUNCTION))
}

impl PooledSession {
    /// Must run once `batch` has been refused, and the session is in its failed block, if any.
    pub(super) fn record_refused_settings(&mut self, batch: &Batch) {
        let is_in_block = self.state.is_in_transaction;
        for call in batch.iter_calls(|name| self.state.get_statement_text(name)) {
            if may_change_session(call.text, is_in_block) {
                *self.refused_settings.0.entry(hash_text(call.text)).or_insert(is_in_block) &= is_in_block;
            }
        }
    }

    /// Must run before each batch.
    #[inline]
    pub(super) fn check_refused_settings(&mut self, batch: &Batch) -> Result<(), End> {
        if self.refused_settings.0.is_empty() || self.accept_repeated_settings(batch) {
            return Ok(());
        }
        let message = "terminating connection because a failed change of its role or settings was not repeated";
        let detail = "The statement would have run under the previous role or settings.";
        Err(ErrorResponse::fatal("40001", message).with_detail(detail).into())
    }

    /// Returns false if a statement of `batch` could run without a refused change.
    fn accept_repeated_settings(&mut self, batch: &Batch) -> bool {
        let statements = &mut self.refused_settings.0;
        // The gateway refuses such a batch, and PostgreSQL fails the statements of a failed block.
        let is_refused = self.refusal.is_some();
        let mut is_block_failed = self.state.has_failed_block();
        for call in batch.iter_calls(|name| self.state.get_statement_text(name)) {
            if !is_refused && !is_block_failed && statements.remove(&hash_text(call.text)).is_some() {
                continue;
            }
            for command in iter_commands(call.text) {
                match command {
                    Command::Rollback => statements.retain(|_, is_in_block| !*is_in_block),
                    // A later ROLLBACK belongs to another block.
                    Command::Commit => statements.values_mut().for_each(|is_in_block| *is_in_block = false),
                    Command::Begin(..) => {}
                    // The rest of the text may end the block.
                    Command::Other if is_block_failed && !call.text.contains(&b';') => {}
                    Command::Set if is_block_failed => {}
                    _ if is_refused || statements.is_empty() => {}
                    _ => return false,
                }
                is_block_failed &= matches!(command, Command::Set | Command::Begin(..));
            }
        }
        let has_unread_statements = batch.kind == BatchKind::Streamed && !is_refused;
        statements.is_empty() || !has_unread_statements && statements.len() <= MAX_STATEMENT_COUNT
    }
}
