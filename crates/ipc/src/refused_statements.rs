//! The statements of a session that failed where PostgreSQL might have run them, and whose changes of its role or settings are lost.
//!
//! After a failed SET, PostgreSQL continues under the previous value. But it fails no SET for lack of a backend or of storage, so a
//! client may rely on one without reading its reply. The protocol does not show whether the client has read an error.
//!
//! **Invariant.** Every statement that such a failure refuses, skips or rolls back enters this list, whatever its text. It leaves only if
//! 1. it is known to assign no parameter for the session (a backend's `setting_changes` decides that),
//! 2. it only assigns known parameters, and the client has assigned each of them since,
//! 3. the client has repeated it, with the same arguments unless these cannot compute a parameter's name, or
//! 4. the client has rolled back its block, or has run DISCARD ALL.
//!
//! While the list has entries, the session runs only assignments, DEALLOCATE, transaction statements and repetitions. Anything else ends it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::{Command, iter_commands};

/// Bounds the sum of the statements' sizes. Any further statement is `Source::Unknown`.
pub const MAX_TEXT_BYTES: usize = 16 * 1024 * 1024;
/// Beyond either of these, a statement has `Arguments::Unknown`, so that all executions of one text share an entry.
const MAX_BYTES_WITH_ARGUMENTS: usize = 1024 * 1024;
const MAX_COUNT_WITH_ARGUMENTS: usize = 1024;
/// PostgreSQL ignores the rest of a portal's name.
const MAX_PORTAL_NAME_BYTES: usize = 63;
/// Stands for an Execute or a commit that would have run a cursor's query.
pub const RESUMPTION: Statement = Statement::from_source(Source::Text(Bytes::from_static(b"FETCH")));
/// The nesting level of a transaction that is no subtransaction.
pub const TOP_NESTING_LEVEL: i32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// In the server's encoding.
    Text(Bytes),
    /// In the client's encoding.
    ClientText(Bytes),
    /// The name of a prepared statement that only the session's backend has.
    Prepared(Bytes),
    /// Any assignment of the parameter with this name, in lower case.
    Parameter(String),
    Unknown,
}

impl Source {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Text(bytes) | Self::ClientText(bytes) | Self::Prepared(bytes) => bytes.len(),
            Self::Parameter(name) => name.len(),
            Self::Unknown => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Arguments {
    /// The client has sent none, so those of any repetition match.
    Unbound,
    /// The body of a Bind message after its two names.
    Message(Bytes),
    /// The output of PostgreSQL's `SerializeParamList`.
    Serialized(Bytes),
    /// Matches no repetition.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Statement {
    pub source: Source,
    pub arguments: Arguments,
}

impl Statement {
    pub const UNKNOWN: Self = Self::from_source(Source::Unknown);

    pub const fn from_source(source: Source) -> Self {
        Self { source, arguments: Arguments::Unbound }
    }

    fn count_bytes(&self) -> usize {
        let source_bytes = self.source.count_bytes();
        match &self.arguments {
            Arguments::Message(bytes) | Arguments::Serialized(bytes) => source_bytes + bytes.len(),
            Arguments::Unbound | Arguments::Unknown => source_bytes,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Entry {
    /// Orders the entries by their last refusal.
    sequence_number: u64,
    /// Whether ROLLBACK would undo the statement.
    is_in_block: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RefusedStatements {
    /// The statements that the client has yet to repeat.
    pending: BTreeMap<Statement, Entry>,
    /// The statements that the open transaction has repeated or replaced, each with the nesting level whose abort restores it.
    replaced: BTreeMap<Statement, (Entry, i32)>,
    /// The source of each refused Parse message, by its statement's name.
    parsed_sources: BTreeMap<Bytes, Source>,
    /// The statements of the named portals that had not started at the failure, until a refused Execute names them.
    unstarted_portals: BTreeMap<Bytes, Statement>,
    /// The names of the portals whose queries could still run at the failure.
    cursor_names: BTreeSet<Bytes>,
    /// The sources of those portals. A refused statement that reads a cursor may have run any of them.
    cursor_sources: BTreeSet<Source>,
    /// The statements that count only if the client requests a commit before it has left its failed subtransaction.
    commit_statements: Vec<Statement>,
    refusal_count: u64,
    /// The value of `refusal_count` at the last `resolve_statements`.
    resolved_count: u64,
    byte_count: usize,
}

fn split_string(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let text = CStr::from_bytes_until_nul(input).ok()?.to_bytes();
    Some((text, &input[text.len() + 1..]))
}

impl RefusedStatements {
    pub const EMPTY: Self = Self {
        pending: BTreeMap::new(),
        replaced: BTreeMap::new(),
        parsed_sources: BTreeMap::new(),
        unstarted_portals: BTreeMap::new(),
        cursor_names: BTreeSet::new(),
        cursor_sources: BTreeSet::new(),
        commit_statements: Vec::new(),
        refusal_count: 0,
        resolved_count: 0,
        byte_count: 0,
    };

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
            && self.replaced.is_empty()
            && self.parsed_sources.is_empty()
            && self.unstarted_portals.is_empty()
            && self.cursor_sources.is_empty()
            && self.commit_statements.is_empty()
    }

    pub fn has_pending_statements(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Adds what the client's message of type `tag` would have run or prepared. `body` may be truncated to `MAX_TEXT_BYTES`.
    /// `find_source` returns the prepared statement with the given name, if it exists.
    pub fn insert_message(
        &mut self,
        tag: u8,
        body: &[u8],
        is_in_block: bool,
        find_source: impl FnOnce(&[u8]) -> Option<Source>,
    ) {
        let to_source = |text| Source::ClientText(Bytes::copy_from_slice(text));
        let strings = split_string(body).map(|(first, rest)| (first, split_string(rest)));
        let portal_name = strings.map_or(&[][..], |(name, _)| &name[..name.len().min(MAX_PORTAL_NAME_BYTES)]);
        let statement = match (tag, strings) {
            (b'Q', Some((text, _))) => Statement::from_source(to_source(text)),
            (b'P', Some((name, Some((text, _))))) => {
                let statement = Statement::from_source(to_source(text));
                if let Some(Source::ClientText(old_text)) = self.parsed_sources.remove(name) {
                    self.byte_count = self.byte_count.saturating_sub(name.len() + old_text.len());
                }
                if self.byte_count + name.len() + text.len() > MAX_TEXT_BYTES {
                    return self.insert_statement(Statement::UNKNOWN, is_in_block);
                }
                self.byte_count += name.len() + text.len();
                self.parsed_sources.insert(Bytes::copy_from_slice(name), statement.source.clone());
                statement
            }
            (b'B', Some((_, Some((name, arguments))))) => {
                // A later Execute of this name runs the new portal.
                self.cursor_names.remove(portal_name);
                self.unstarted_portals.remove(portal_name);
                let Some(source) = self.parsed_sources.get(name).cloned().or_else(|| find_source(name)) else { return };
                Statement { source, arguments: Arguments::Message(Bytes::copy_from_slice(arguments)) }
            }
            (b'E', Some(_)) => match self.unstarted_portals.remove(portal_name) {
                Some(statement) => statement,
                None if self.cursor_names.contains(portal_name) => RESUMPTION,
                // The client's encoding may spell such a name differently.
                None if !portal_name.is_ascii() && !self.cursor_names.is_empty() => RESUMPTION,
                None => return,
            },
            (b'Q' | b'P' | b'B' | b'F', _) => Statement::UNKNOWN,
            _ => return,
        };
        self.insert_statement(statement, is_in_block);
    }

    /// Must run at a failure, for each portal that has not started. `name` is in the server's encoding.
    pub fn insert_portal(&mut self, name: Bytes, statement: Statement, is_in_block: bool) {
        let byte_count: usize = self.unstarted_portals.values().chain([&statement]).map(Statement::count_bytes).sum();
        let has_capacity =
            byte_count <= MAX_BYTES_WITH_ARGUMENTS && self.unstarted_portals.len() < MAX_COUNT_WITH_ARGUMENTS;
        // The unnamed portal may be dropped before its Execute, and a message may spell any name but an ASCII one differently.
        if has_capacity && !name.is_empty() && name.is_ascii() {
            self.unstarted_portals.insert(name, statement);
        } else {
            self.insert_statement(statement, is_in_block);
        }
    }

    /// Like `insert_portal`, for the unnamed portal if it has failed itself. It counts only if no refused Bind has created it.
    pub fn insert_failed_unnamed_portal(&mut self, statement: Statement) {
        self.unstarted_portals.insert(Bytes::new(), statement);
    }

    pub fn set_commit_statements(&mut self, statements: Vec<Statement>) {
        self.commit_statements = statements;
    }

    /// Must run when the client requests a commit that fails or is skipped.
    pub fn insert_commit_statements(&mut self) {
        for statement in std::mem::take(&mut self.commit_statements) {
            self.insert_statement(statement, false);
        }
    }

    /// Must run at a failure, for each portal whose query could still run. `name` and `text` are in the server's encoding.
    pub fn insert_cursor(&mut self, name: &[u8], text: &[u8]) {
        self.cursor_names.insert(Bytes::copy_from_slice(name));
        let source = Source::Text(Bytes::copy_from_slice(text));
        if !self.cursor_sources.contains(&source) {
            let byte_count: usize = self.cursor_sources.iter().map(Source::count_bytes).sum();
            self.cursor_sources.insert(if byte_count + text.len() > MAX_TEXT_BYTES { Source::Unknown } else { source });
        }
    }

    pub fn list_cursor_sources(&self) -> Vec<Source> {
        self.cursor_sources.iter().cloned().collect()
    }

    pub fn insert_statement(&mut self, mut statement: Statement, mut is_in_block: bool) {
        let (mut has_effect, mut has_commit) = (true, false);
        if let Source::Text(text) | Source::ClientText(text) = &statement.source {
            has_effect = iter_commands(text).any(|command| matches!(command, Command::Set | Command::Other));
            has_commit = iter_commands(text).any(|command| command == Command::Commit);
        }
        if has_effect {
            // A Bind completes the entry of its Parse.
            if let Some((old, entry)) = self.pending.remove_entry(&Statement::from_source(statement.source.clone())) {
                self.byte_count = self.byte_count.saturating_sub(old.count_bytes());
                is_in_block &= entry.is_in_block;
            }
            let exceeds = |statement: &Statement, max_bytes| self.byte_count + statement.count_bytes() > max_bytes;
            if statement.arguments != Arguments::Unbound
                && (self.pending.len() >= MAX_COUNT_WITH_ARGUMENTS || exceeds(&statement, MAX_BYTES_WITH_ARGUMENTS))
            {
                statement.arguments = Arguments::Unknown;
            }
            if !self.pending.contains_key(&statement) {
                statement = if exceeds(&statement, MAX_TEXT_BYTES) { Statement::UNKNOWN } else { statement };
                self.byte_count += statement.count_bytes();
            }
            self.refusal_count += 1;
            self.merge_entry(statement, Entry { sequence_number: self.refusal_count, is_in_block });
        }
        // A later ROLLBACK belongs to another block.
        if has_commit {
            self.insert_commit_statements();
            self.end_block(true);
        }
    }

    fn merge_entry(&mut self, statement: Statement, new_entry: Entry) {
        let entry = self.pending.entry(statement).or_insert(new_entry);
        entry.sequence_number = entry.sequence_number.max(new_entry.sequence_number);
        entry.is_in_block &= new_entry.is_in_block;
    }

    fn update_byte_count(&mut self) {
        self.byte_count = self.pending.keys().chain(self.replaced.keys()).map(Statement::count_bytes).sum();
    }

    /// Must run once a backend accepts statements again, since the client may then reuse the names of its refused Parse messages.
    pub fn clear_names(&mut self) {
        self.parsed_sources.clear();
    }

    /// Must run before a statement outside a failed block.
    pub fn clear_portals(&mut self) {
        self.unstarted_portals.clear();
        self.cursor_names.clear();
        if self.pending.is_empty() && self.replaced.is_empty() {
            self.cursor_sources.clear();
        }
    }

    pub fn has_unresolved_statements(&self) -> bool {
        self.resolved_count < self.refusal_count
    }

    /// Replaces each statement that was refused since the last call with the result of `resolve`.
    pub fn resolve_statements(&mut self, resolve: impl Fn(Statement) -> Vec<Statement>) {
        for (statement, entry) in std::mem::take(&mut self.pending) {
            let is_new = entry.sequence_number > self.resolved_count;
            for statement in if is_new { resolve(statement) } else { vec![statement] } {
                self.merge_entry(statement, entry);
            }
        }
        self.resolved_count = self.refusal_count;
        self.update_byte_count();
    }

    /// Must run before a repetition or replacement of `statement`, which no longer counts unless `nesting_level` aborts.
    pub fn accept_statement(&mut self, statement: &Statement, nesting_level: i32) {
        if let Some((statement, entry)) = self.pending.remove_entry(statement) {
            // The statement may have been refused again after an earlier replacement.
            let is_in_block = entry.is_in_block && self.replaced.get(&statement).is_none_or(|(old, _)| old.is_in_block);
            self.replaced.insert(statement, (Entry { is_in_block, ..entry }, nesting_level));
        }
    }

    /// Like `accept_statement`, for DISCARD ALL.
    pub fn accept_all_statements(&mut self, nesting_level: i32) {
        let pending = std::mem::take(&mut self.pending).into_iter();
        self.replaced.extend(pending.map(|(statement, entry)| (statement, (entry, nesting_level))));
    }

    /// Must run when the transaction or subtransaction at `nesting_level` commits or aborts.
    pub fn end_transaction(&mut self, nesting_level: i32, is_committed: bool) {
        if self.replaced.is_empty() {
            return;
        }
        for (statement, (entry, level)) in std::mem::take(&mut self.replaced) {
            if level >= nesting_level && !is_committed {
                self.merge_entry(statement, entry);
            } else if nesting_level > TOP_NESTING_LEVEL {
                self.replaced.insert(statement, (entry, level.min(nesting_level - 1)));
            }
        }
        self.update_byte_count();
    }

    /// `is_commit` is what the client has requested, even if the block has failed.
    pub fn end_block(&mut self, is_commit: bool) {
        let should_keep = |entry: &mut Entry| !std::mem::take(&mut entry.is_in_block) || is_commit;
        self.pending.retain(|_, entry| should_keep(entry));
        self.replaced.retain(|_, (entry, _)| should_keep(entry));
        if !is_commit {
            self.update_byte_count();
        }
    }

    /// Returns the pending statements with their sequence numbers, in the order of their refusal.
    pub fn list_pending_statements(&self) -> Vec<(u64, Statement)> {
        let mut statements: Vec<_> =
            self.pending.iter().map(|(statement, entry)| (entry.sequence_number, statement.clone())).collect();
        statements.sort_by_key(|&(sequence_number, _)| sequence_number);
        statements
    }

    /// Returns the statements with `source` that the open transaction has repeated, with their sequence numbers.
    pub fn list_replaced_statements(&self, source: &Source) -> Vec<(u64, Statement)> {
        let entries = self.replaced.iter().filter(|(statement, _)| statement.source == *source);
        entries.map(|(statement, (entry, _))| (entry.sequence_number, statement.clone())).collect()
    }

    /// Each of `statements` must be known to change no setting.
    pub fn remove_statements(&mut self, statements: &[Statement]) {
        for statement in statements {
            self.pending.remove(statement);
        }
        self.update_byte_count();
    }
}
