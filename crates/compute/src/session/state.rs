//! The state that follows a session from backend to backend.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use waterline_ipc::dispatch::{
    BatchKind, Completion, DeferredBegin, DetachedBlock, MessagePosition, SessionSequences, Settings, StatementBinding,
    Timeouts,
};
use waterline_types::Lsn;

use super::batch::Batch;
use crate::frontend::wire::{HEADER_BYTES, Parse, split_string};
use crate::pool::Backend;

const CLOSE_UNNAMED_MESSAGE: &[u8] = b"C\0\0\0\x06S\0";

pub struct PortableState {
    pub settings: Arc<Settings>,
    pub sequences: SessionSequences,
    pub last_cursor_number: u32,
    pub timeouts: Timeouts,
    /// Definitions by name.
    pub statements: HashMap<Bytes, Bytes>,
    pub unnamed_statement: UnnamedStatement,
    /// The Parse message of an unnamed statement, and the types that PostgreSQL gave that statement.
    unnamed_definition: Option<(Bytes, Bytes)>,
    /// Covers the session's commits and insert checks.
    pub known_lsn: Lsn,
    pub is_in_transaction: bool,
    /// Present if the transaction had no backend after the last valid batch.
    pub deferred_begin: Option<DeferredBegin>,
    /// The effects of that transaction, if it has any.
    pub block: Option<DetachedBlock>,
    pub is_pinned: bool,
}

/// PostgreSQL keeps it private, so only protocol messages can restore it.
pub enum UnnamedStatement {
    Absent,
    /// Its Parse message.
    Portable(Bytes),
    /// The session keeps the backend: the client has been told the result type and has yet to execute it, or the
    /// message was streamed and is empty here.
    InBackend(Bytes),
}

impl PortableState {
    pub fn new(settings: Arc<Settings>, timeouts: Timeouts, is_pinned: bool) -> Self {
        Self {
            settings,
            sequences: SessionSequences::default(),
            last_cursor_number: 0,
            timeouts,
            statements: HashMap::default(),
            unnamed_statement: UnnamedStatement::Absent,
            unnamed_definition: None,
            known_lsn: Lsn::ZERO,
            deferred_begin: None,
            block: None,
            is_in_transaction: false,
            is_pinned,
        }
    }

    /// `next_unnamed_statement` is about to replace the current one.
    pub fn needs_backend(&self, next_unnamed_statement: Option<&UnnamedStatement>) -> bool {
        let unnamed_statement = next_unnamed_statement.unwrap_or(&self.unnamed_statement);
        self.has_backend_transaction() || self.is_pinned || matches!(unnamed_statement, UnnamedStatement::InBackend(_))
    }

    pub fn has_backend_transaction(&self) -> bool {
        self.is_in_transaction && self.deferred_begin.is_none()
    }

    /// Returns whether a batch has failed while the block had no backend.
    pub fn has_failed_block(&self) -> bool {
        self.deferred_begin.is_some_and(|begin| begin.is_aborted)
    }

    /// Returns the status byte of ReadyForQuery.
    pub fn get_detached_status(&self) -> u8 {
        debug_assert!(!self.has_backend_transaction(), "only a backend has the status of its transaction");
        self.deferred_begin.map_or(b'I', |begin| if begin.is_aborted { b'E' } else { b'T' })
    }

    /// Returns whether an earlier batch of the transaction was admitted, and may have taken locks.
    pub fn has_admitted_transaction(&self) -> bool {
        self.has_backend_transaction() || self.block.is_some()
    }

    /// Returns whether another backend could run `batch` again.
    pub fn can_repeat(&self, batch: &Batch) -> bool {
        let has_streamed_statement =
            matches!(&self.unnamed_statement, UnnamedStatement::InBackend(message) if message.is_empty());
        !(self.has_backend_transaction() || self.is_pinned || has_streamed_statement || batch.has_late_change)
            && batch.kind != BatchKind::Streamed
    }

    pub fn detach_unnamed_statement(&mut self) {
        if let UnnamedStatement::InBackend(message) = &mut self.unnamed_statement {
            self.unnamed_statement = UnnamedStatement::Portable(std::mem::take(message));
        }
    }

    pub fn get_statement_text(&self, name: &[u8]) -> Option<&[u8]> {
        match &self.unnamed_statement {
            _ if !name.is_empty() => Some(split_string(self.statements.get(name)?)?.0),
            UnnamedStatement::Absent => None,
            UnnamedStatement::Portable(message) | UnnamedStatement::InBackend(message) => {
                Some(Parse::parse(message.get(HEADER_BYTES..)?)?.query)
            }
        }
    }

    pub fn iter_bindings(&self, batch: &Batch) -> impl Iterator<Item = StatementBinding> {
        batch.names.iter().filter(|_| !self.is_pinned).map(|(name, may_change)| StatementBinding {
            name: name.clone(),
            definition: self.statements.get(name).cloned(),
            may_change: *may_change,
        })
    }

    /// Returns the message after which `batch` finds the session's unnamed statement in a backend that has
    /// `backend_statement`, or none at all.
    pub fn restore_unnamed_statement(&self, batch: &Batch, backend_statement: &mut Option<Bytes>) -> Bytes {
        match (&self.unnamed_statement, &*backend_statement) {
            _ if batch.replaces_unnamed_first || self.is_pinned && !batch.needs_unnamed => Bytes::new(),
            (UnnamedStatement::InBackend(_), _) => Bytes::new(),
            (UnnamedStatement::Portable(own), Some(other)) if own.as_ptr() == other.as_ptr() => Bytes::new(),
            (UnnamedStatement::Portable(own), _) if batch.needs_unnamed => {
                backend_statement.insert(own.clone()).clone()
            }
            _ => backend_statement.take().map_or(Bytes::new(), |_| CLOSE_UNNAMED_MESSAGE.into()),
        }
    }

    /// Returns the types of the statement that `prefix` parses, if it does and they are known.
    pub fn get_unnamed_definition(&self, prefix: &Bytes) -> Option<Bytes> {
        let (message, definition) = self.unnamed_definition.as_ref()?;
        (message.as_ptr() == prefix.as_ptr()).then(|| definition.clone())
    }

    /// Must run once the session has the unnamed statement that `batch` has left.
    pub fn record_unnamed_definition(
        &mut self,
        batch: &Batch,
        definition: Option<(MessagePosition, Bytes)>,
        has_failed: bool,
    ) {
        let Some((position, definition)) = definition else { return };
        let is_last = !has_failed && batch.has_inexact_positions;
        if let Some(change) = batch.unnamed_changes.iter().rfind(|change| is_last || change.position == position)
            && let UnnamedStatement::Portable(message) | UnnamedStatement::InBackend(message) = &self.unnamed_statement
            && change
                .parse_message
                .as_ref()
                .is_some_and(|parsed| !parsed.is_empty() && parsed.as_ptr() == message.as_ptr())
        {
            self.unnamed_definition = Some((message.clone(), definition));
        }
    }

    /// For a batch that the gateway has answered itself.
    pub fn replace_unnamed_statement(&mut self, batch: &Batch, failed_messages: &[MessagePosition]) {
        if let Some(statement) = self.get_next_unnamed_statement(batch, failed_messages) {
            self.unnamed_statement = statement;
        }
    }

    /// Records what `batch` has left in `backend`, whether or not its completion turns out to be valid. Returns the
    /// settings if they have changed.
    pub fn update_backend(batch: &Batch, completion: &mut Completion, backend: &mut Backend) -> Option<Arc<Settings>> {
        match batch.unnamed_changes.last() {
            change if !completion.failed_messages.is_empty() && (change.is_some() || batch.needs_unnamed) => {
                backend.unnamed_statement = Some(Bytes::new());
            }
            Some(change) => backend.unnamed_statement = change.parse_message.clone(),
            None => {}
        }
        backend.settings = Arc::new(completion.settings.take()?);
        Some(backend.settings.clone())
    }

    /// Returns the unnamed statement after `batch`, if it differs.
    pub fn get_next_unnamed_statement(
        &self,
        batch: &Batch,
        failed_messages: &[MessagePosition],
    ) -> Option<UnnamedStatement> {
        // The backend may have run a change whose reply was then discarded with a speculation's output.
        let is_backend_uncertain = !failed_messages.is_empty() && !batch.unnamed_changes.is_empty();
        let message = match (batch.find_executed_change(failed_messages), &self.unnamed_statement) {
            (Some(Some(message)), _) => message,
            (Some(None), _) => return Some(UnnamedStatement::Absent),
            (None, UnnamedStatement::InBackend(message)) if batch.needs_unnamed || is_backend_uncertain => {
                message.clone()
            }
            (None, _) => return None,
        };
        Some(match (batch.ends_with_execute || is_backend_uncertain) && !message.is_empty() {
            true => UnnamedStatement::Portable(message),
            false => UnnamedStatement::InBackend(message),
        })
    }

    pub fn apply_statement_changes(&mut self, changes: Vec<(Bytes, Option<Bytes>)>) {
        for (name, definition) in changes {
            match definition {
                Some(definition) => self.statements.insert(name, definition),
                None => self.statements.remove(&name),
            };
        }
    }
}
