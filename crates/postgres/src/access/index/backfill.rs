//! CREATE INDEX CONCURRENTLY: fills an index while its table's writers continue.
//!
//! The transaction that marks the index ready briefly excludes writers on all nodes, so every later writer maintains
//! it. The rows that exist then are indexed in small transactions of their own. Each locks its rows and indexes their
//! newest versions, so it is ordered against their writers like any other transaction.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Relation};
use waterline_ipc::block_on;
use waterline_transaction::{CommandId, LockMode, Row, RowRef, Snapshot, WaitPolicy};
use waterline_types::{ErrorKind, Replaced, Result};

use super::layout::{Evaluator, IndexKind, IndexLayout};
use super::violation;
use crate::access::scan::RowReader;
use crate::access::{relation, slot};
use crate::ddl;
use crate::pg::error::{Report, raise_error};
use crate::pg::ffi::Datums;
use crate::pg::settings;
use crate::transaction::catalog::store::{self, Storage};
use crate::transaction::{handle, snapshot};

const ROWS_PER_TRANSACTION: usize = 1024;
/// Only a transaction of one row waits for a lock. Once it holds that row, it waits so briefly that no writer becomes a
/// deadlock's victim.
const SINGLE_ROW_WAIT: WaitPolicy = WaitPolicy::Timeout(Duration::from_millis(20));
const COMMAND: CommandId = 0;

/// Stands in for the build, in the transaction that marks the index ready.
pub unsafe fn exclude_writers(table: Relation) {
    // PostgreSQL has outwaited the local writers. New writers would queue behind a long one on another node.
    ddl::peers::acquire_locks(&[ddl::locks::HeldLock::for_barrier((*table).rd_id).with_mode(pg_sys::ShareLock)]);
    pg_sys::LockRelationOid((*table).rd_id, pg_sys::ShareLock as pg_sys::LOCKMODE);
    pg_sys::CacheInvalidateRelcache(table);
}

#[pg_guard]
pub unsafe extern "C-unwind" fn fill_index(
    table: Relation,
    index: Relation,
    _info: *mut pg_sys::IndexInfo,
    _snapshot: pg_sys::Snapshot,
    _state: *mut pg_sys::ValidateIndexState,
) {
    let backfill = Backfill { table, index, layout: IndexLayout::new(index) };
    store::run_separately(|storage| {
        backfill.layout.write_marker(storage, COMMAND)?;
        block_on(storage.commit(ddl::get_schema_lsn()))
    });
    let mut rows = RowReader::for_table(relation::get_storage_id(table), Snapshot::at(snapshot::fetch_newest_lsn()));
    loop {
        let next_key = || rows.next_row().map(|(key, _)| Bytes::copy_from_slice(key));
        let keys: Vec<_> = std::iter::from_fn(next_key).take(ROWS_PER_TRANSACTION).collect();
        if keys.is_empty() {
            return;
        }
        backfill.index_rows(&keys);
    }
}

struct Backfill {
    table: Relation,
    index: Relation,
    layout: IndexLayout,
}

impl Backfill {
    unsafe fn index_rows(&self, keys: &[Bytes]) {
        let (start_time, mut has_deadlocked) = (Instant::now(), false);
        let has_timed_out = || settings::get_lock_timeout().is_some_and(|timeout| start_time.elapsed() >= timeout);
        while let Err(error) = store::try_run_separately(|storage| self.commit_entries(storage, keys)) {
            match error.kind {
                ErrorKind::LockNotAvailable if keys.len() == 1 && has_timed_out() => {
                    Report::new("55P03", "canceling statement due to lock timeout").raise()
                }
                ErrorKind::LockNotAvailable | ErrorKind::SerializationFailure => {}
                // A retry resolves a cycle through the row's queue, but not one through this session's own locks.
                ErrorKind::Deadlock if !has_deadlocked => has_deadlocked = true,
                _ => raise_error(error),
            }
            pgrx::check_for_interrupts!();
            if keys.len() > 1 {
                return keys.chunks(keys.len().div_ceil(2)).for_each(|half| self.index_rows(half));
            }
        }
    }

    unsafe fn commit_entries(&self, storage: &mut Storage, keys: &[Bytes]) -> Result<()> {
        // The wait for the row holds no lock. A retry would lose its position in the queue of a hot row.
        let (row_wait_policy, wait_policy) = match keys {
            [_] => (ddl::get_wait_policy(), SINGLE_ROW_WAIT),
            _ => (WaitPolicy::NoWait, WaitPolicy::NoWait),
        };
        let (table_id, index_id) = (relation::get_storage_id(self.table), self.layout.id);
        let mut rows = block_on(storage.lock_many(table_id, keys, LockMode::Share, row_wait_policy, false))?;
        if self.layout.has_reverse_entries {
            // A writer may have indexed a row under another value than this session would compute.
            for (row, reverse_entry) in rows.iter_mut().zip(self.layout.read_reverse_entries(storage, keys)?) {
                row.take_if(|_| reverse_entry.is_some());
            }
        }
        if let Some(token_layout) = &self.layout.tokens {
            let mut result = Ok(());
            self.visit_rows(keys, &rows, |row_key, values| {
                if result.is_ok() {
                    let tokens = token_layout.extract_tokens(self.index, values);
                    result =
                        self.layout.write_tokens(storage, (row_key, &tokens), |_| true, Replaced::Unknown, COMMAND);
                }
            });
            return result.and_then(|()| block_on(storage.commit(ddl::get_schema_lsn())).map(drop));
        }
        let (mut entries, mut unique_keys) = (BTreeMap::new(), Vec::new());
        self.visit_rows(keys, &rows, |row_key, values| {
            let key = self.layout.encode_values(values);
            let entry = self.layout.build_entry(&key, row_key);
            let (entry_key, entry_row) = (Bytes::copy_from_slice(&entry.key), Bytes::from(entry.row));
            if self.layout.kind == IndexKind::Unique && key.is_constrained {
                unique_keys.push(entry_key.clone());
            }
            if entries.insert(entry_key, entry_row).is_some() {
                violation::raise_duplicate_in_build(self.index, values);
            }
        });
        let existing_entries =
            block_on(storage.lock_many(index_id, &unique_keys, LockMode::Update, wait_policy, false))?;
        for (entry_key, existing_entry) in unique_keys.iter().zip(existing_entries) {
            if existing_entry.is_some_and(|entry| entries.remove(entry_key) != Some(entry.row)) {
                self.visit_rows(keys, &rows, |_, values| {
                    if self.layout.encode_values(values).values.as_bytes() == entry_key {
                        violation::raise_duplicate_in_build(self.index, values);
                    }
                });
            }
        }
        for (entry_key, entry_row) in entries {
            let row_key = self.layout.get_row_key(&entry_key, &entry_row);
            self.layout.write_reverse_entry(storage, &row_key, &entry_key, Replaced::Nothing, COMMAND)?;
            storage.write(index_id, entry_key, Replaced::Unknown, Some(entry_row), COMMAND)?;
        }
        block_on(storage.commit(ddl::get_schema_lsn())).map(drop)
    }

    /// Calls `visit` with the key and the indexed values of each present row that the index covers.
    unsafe fn visit_rows(&self, keys: &[Bytes], rows: &[Option<Row>], mut visit: impl FnMut(&[u8], Datums)) {
        let codec = relation::get_layout(self.table).codec.clone();
        slot::with_slot(self.table, |slot| {
            Evaluator::with(self.index, |evaluator| {
                for (key, row) in keys.iter().zip(rows).filter_map(|(key, row)| Some((key, row.as_ref()?))) {
                    let row = RowRef { key, origin: row.origin, row: &row.row };
                    slot::store_row(slot, &codec, row, handle::get_placeholder(0));
                    evaluator.with_values(slot, |values| visit(key, values));
                }
            });
        });
    }
}
