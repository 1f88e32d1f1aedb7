//! Lets the statements of a client's pipeline share round trips.
//!
//! The caller passes the *calls* that it has received and not run. When one needs a key that follows from its arguments,
//! the same request also locks or reads the corresponding keys of later calls of that statement.
//!
//! **Invariant.** A prediction is used only for exactly its own key, lock mode and position, so a wrong one costs only time.

mod key_template;
mod reads;
mod tentative_locks;

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use waterline_protocol::page::LockMode;
use waterline_types::{Result, RowVersion, TableId};

pub use self::key_template::ArgumentEncoding;
use self::key_template::KeyTemplate;
use super::Transaction;
use super::backoff::TableBackoffs;
use crate::Storage;

/// Fewer keys would not repay the request that confirms their locks.
pub const MIN_PREDICTED_CALL_COUNT: usize = 3;
const MIN_WINDOW_SIZE: usize = 8;
const FIRST_WINDOW_SIZE: usize = 32;
const MAX_WINDOW_SIZE: usize = 2048;
/// A scan costs a page server far more than a key.
const MAX_SCAN_WINDOW_SIZE: usize = 256;
const WINDOW_GROWTH_FACTOR: usize = 8;
const MAX_WINDOW_BYTES: usize = 4 * 1024 * 1024;
const MAX_WINDOW_COUNT: usize = 256;

/// One execution of a statement.
pub struct PipelineCall {
    /// Differs from the ids of the calls that were passed with it.
    id: usize,
    statement_hash: u64,
    arguments: SmallVec<[Bytes; 4]>,
    /// The first row of each table that was fetched for it, from which the key of an index entry or of its row follows.
    rows: SmallVec<[(TableId, Bytes); 1]>,
}

impl PipelineCall {
    pub fn new(id: usize, statement_hash: u64, arguments: impl Iterator<Item = Bytes>) -> Self {
        Self { id, statement_hash, arguments: arguments.collect(), rows: SmallVec::new() }
    }

    fn get_row(&self, table: TableId) -> Option<&Bytes> {
        self.rows.iter().find(|(row_table, _)| *row_table == table).map(|(_, row)| row)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum KeyUse {
    Read,
    /// Of the keys that start with it.
    Scan,
    Lock(LockMode),
    Insert,
}

/// How far ahead one statement's use of one table is predicted.
struct Window {
    /// In calls of the statement.
    size: usize,
    max_size: usize,
    /// The call that made the last prediction.
    call_number: u64,
    predicted_count: usize,
    hit_count: usize,
}

/// The key of the call at `call_index` of `Pipeline::calls`.
struct PredictedKey {
    call_index: usize,
    key: Bytes,
}

#[derive(Default)]
pub(super) struct Pipeline {
    /// The running call, and those that follow it. A running call whose arguments are unknown has none.
    calls: VecDeque<PipelineCall>,
    /// That of the running call, counted over all transactions.
    call_number: u64,
    /// The statements that have run since `end_pipeline`. They hold their table locks, and are queries.
    started_statements: HashSet<u64>,
    locks: Option<tentative_locks::TentativeLocks>,
    /// These outlive a transaction, because drivers divide a large batch.
    windows: HashMap<(u64, TableId, KeyUse), Window>,
    backoffs: TableBackoffs,
}

impl Pipeline {
    /// Must follow the confirmation or the release of the tentative locks.
    #[inline]
    pub fn clear(&mut self) {
        if !self.calls.is_empty() || self.locks.is_some() {
            *self = Self {
                call_number: self.call_number,
                windows: std::mem::take(&mut self.windows),
                backoffs: std::mem::take(&mut self.backoffs),
                ..Self::default()
            };
        }
    }

    #[inline]
    fn applies_to(&self, table: TableId) -> bool {
        !self.calls.is_empty() && table >= TableId::FIRST_USER
    }

    fn get_window(&mut self, table: TableId, key_use: KeyUse) -> Option<&mut Window> {
        self.windows.get_mut(&(self.calls.front()?.statement_hash, table, key_use))
    }

    #[inline]
    pub fn record_hit(&mut self, table: TableId, key_use: KeyUse) {
        self.get_window(table, key_use).into_iter().for_each(|window| window.hit_count += 1);
    }

    /// Returns the size of a new window, which depends on how much of the last was used, or `None` during a backoff.
    fn begin_window(&mut self, table: TableId, key_use: KeyUse) -> Option<usize> {
        if self.windows.len() >= MAX_WINDOW_COUNT {
            self.windows.clear();
        }
        let window = self.windows.entry((self.calls[0].statement_hash, table, key_use)).or_insert(Window {
            size: FIRST_WINDOW_SIZE,
            max_size: if key_use == KeyUse::Scan { MAX_SCAN_WINDOW_SIZE } else { MAX_WINDOW_SIZE },
            call_number: 0,
            predicted_count: 0,
            hit_count: 0,
        });
        // One call may use several keys of the table.
        if std::mem::replace(&mut window.call_number, self.call_number) != self.call_number {
            match (std::mem::take(&mut window.hit_count), std::mem::take(&mut window.predicted_count)) {
                (_, 0) => {}
                (hit_count, predicted_count) if 2 * hit_count >= predicted_count => {
                    window.size = window.size.max(WINDOW_GROWTH_FACTOR * predicted_count);
                    self.backoffs.record_success(table);
                }
                (hit_count, _) => {
                    window.size = MIN_WINDOW_SIZE.max(2 * hit_count);
                    if hit_count < MIN_PREDICTED_CALL_COUNT {
                        self.backoffs.record_failure(table);
                    }
                }
            }
        }
        self.backoffs.try_use(table).then_some(window.size.min(window.max_size))
    }

    /// Returns the keys that later calls will use as the running one uses `key`.
    ///
    /// Those calls, the ones between them and the one after the last are all of started statements. So none waits for a
    /// table lock before it runs, and `begin_call` follows the last without further input from the client.
    fn predict_keys(&mut self, table: TableId, key: &Bytes, key_use: KeyUse) -> Vec<PredictedKey> {
        let Some((template, size)) = KeyTemplate::infer(key, &self.calls[0], key_use == KeyUse::Insert)
            .and_then(|template| Some((template, self.begin_window(table, key_use)?)))
        else {
            return Vec::new();
        };
        let is_started = |index: usize| self.started_statements.contains(&self.calls[index].statement_hash);
        // An upsert inserts only the keys that it has found absent.
        let is_absent = |key: &Bytes| self.locks.as_ref().is_some_and(|locks| locks.is_absent(table, key));
        let is_upsert = key_use == KeyUse::Insert && is_absent(key);
        let keys: Vec<_> = (1..self.calls.len() - 1)
            .take_while(|&index| is_started(index) && is_started(index + 1))
            .filter(|&index| self.calls[index].statement_hash == self.calls[0].statement_hash)
            .zip(1..=size)
            .filter_map(|(call_index, distance)| {
                Some(PredictedKey { call_index, key: template.build_key(&self.calls[call_index], distance)? })
            })
            .filter(|predicted| !is_upsert || is_absent(&predicted.key))
            .collect();
        if keys.len() < MIN_PREDICTED_CALL_COUNT {
            return Vec::new();
        }
        self.get_window(table, key_use).into_iter().for_each(|window| window.predicted_count += keys.len());
        keys
    }

    /// Must be called for each version that was fetched for the call at `call_index`.
    fn record_row(&mut self, call_index: usize, table: TableId, key_use: KeyUse, version: &Option<RowVersion>) {
        let Some(RowVersion { row, .. }) = version else { return };
        if self.calls[call_index].get_row(table).is_none() {
            self.calls[call_index].rows.push((table, row.clone()));
        }
        let max_size = MAX_WINDOW_BYTES / row.len().max(1);
        if max_size < MAX_WINDOW_SIZE {
            self.get_window(table, key_use).into_iter().for_each(|window| window.max_size = max_size);
        }
    }
}

impl<S: Storage> Transaction<S> {
    /// Must run before each of the client's queries, once `add_calls` has been called. Returns false, and ends the pipeline,
    /// if the next call has another `id`.
    pub async fn begin_call(&mut self, id: usize) -> Result<bool> {
        let pipeline = &mut self.pipeline;
        let Some(call) = pipeline.calls.get(1).filter(|call| call.id == id) else {
            return self.end_pipeline().await.map(|()| false);
        };
        pipeline.started_statements.insert(call.statement_hash);
        pipeline.calls.pop_front();
        pipeline.call_number += 1;
        if pipeline.locks.as_ref().is_some_and(|locks| locks.are_due(pipeline.call_number)) {
            self.confirm_tentative_locks().await?;
        }
        Ok(true)
    }

    /// Returns whether a call is known to follow the running one.
    #[inline]
    pub fn has_later_calls(&self) -> bool {
        self.pipeline.calls.len() > 1
    }

    /// Passes the calls that follow the running one, if none was known.
    pub fn add_calls(&mut self, calls: Vec<PipelineCall>) {
        assert!(!self.has_later_calls(), "the ids of {} calls are still in use", self.pipeline.calls.len());
        if self.pipeline.calls.is_empty() {
            self.pipeline.calls.push_back(PipelineCall::new(0, 0, std::iter::empty()));
        }
        self.pipeline.calls.extend(calls);
    }

    #[inline]
    pub fn has_pipeline(&self) -> bool {
        !self.pipeline.calls.is_empty()
    }

    /// Must run before anything but a call.
    pub async fn end_pipeline(&mut self) -> Result<()> {
        let result = self.confirm_tentative_locks().await;
        let unconfirmed_locks = self.pipeline.locks.take();
        self.pipeline.clear();
        self.pipeline.locks = unconfirmed_locks;
        result
    }
}
