//! Indexes one key range of the table, at the job's first position and without locks.

use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_transaction::{CommandId, RowRef, ScanOptions, Snapshot};
use waterline_types::job::JobChange;
use waterline_types::{ErrorKind, KeyRange, Replaced, Result};

use super::{BLOCKS_DONE, Build, TUPLES_DONE, commit_change};
use crate::access::index::layout::Evaluator;
use crate::access::index::violation;
use crate::access::{relation, slot};
use crate::pg::ffi::Datums;
use crate::transaction::catalog::store::{self, Storage};
use crate::transaction::handle;

pub(super) const COMMAND: CommandId = 0;

/// Calls its second argument with the indexed values of a row, if the index covers the row.
pub(super) type RowEvaluator<'a> = &'a dyn Fn(RowRef<'_>, &mut dyn FnMut(Datums) -> Result<()>) -> Result<()>;

impl Build {
    pub(super) unsafe fn with_row_evaluator<T>(&self, function: impl FnOnce(RowEvaluator<'_>) -> T) -> T {
        let codec = relation::get_layout(self.table).codec.project(self.layout.list_referenced_columns().as_deref());
        slot::with_slot(self.table, |slot| {
            Evaluator::with(self.index, |evaluator| {
                function(&|row, visit| {
                    slot::store_row(slot, &codec, row, handle::get_placeholder(0));
                    evaluator.with_values(slot, visit).unwrap_or(Ok(()))
                })
            })
        })
    }

    /// Does nothing if `task` is finished.
    pub(super) unsafe fn run_task(&mut self, storage: &mut Storage, task: u32) -> Result<()> {
        let control = store::fetch_current_control_state(storage)?;
        let state = self.job.map(|job| control.bulk.require_job(job)).transpose()?;
        if !self.source.is_indexed && !state.is_some_and(|state| state.is_task_finished(task)) {
            let byte_count = self.write_entries(storage, task)?;
            let has_files = self.source.task_start_keys.len() > 1
                || Self::get_file_threshold().is_some_and(|threshold_bytes| byte_count > threshold_bytes);
            match self.job.filter(|_| has_files) {
                None => self.advance_index(storage, self.source.lsn)?,
                Some(job) if byte_count == 0 => {
                    _ = commit_change(storage, JobChange::FinishTask { job, task, block_count: 0 })?
                }
                Some(job) => {
                    storage.begin_task(job, task, [self.layout.id]);
                    store::commit(storage)?;
                }
            }
        }
        pg_sys::pgstat_progress_parallel_incr_param(BLOCKS_DONE, 1);
        Ok(())
    }

    /// Returns the size of the entries.
    unsafe fn write_entries(&self, storage: &mut Storage, task: u32) -> Result<usize> {
        let (id, range) = (self.layout.id, KeyRange::from_start_keys(&self.source.task_start_keys, task as usize));
        storage.declare_new_table(id);
        let mut byte_count = 0;
        if task == 0 && self.layout.has_reverse_entries {
            self.layout.write_marker(storage, COMMAND)?;
            byte_count += 1;
        }
        let options =
            ScanOptions { columns: self.layout.list_referenced_columns(), reads_ahead: true, ..ScanOptions::default() };
        let mut scan = storage.open_scan(self.source.table, range, Snapshot::at(self.source.lsn), options);
        self.with_row_evaluator(|evaluate_row| {
            while let Some(mut batch) = block_on(storage.next_batch(&mut scan))? {
                let mut row_count = 0;
                while let Some(row) = batch.next_row() {
                    row_count += 1;
                    evaluate_row(row, &mut |values| {
                        let result = self.layout.visit_entries(self.index, row.key, values, |key, row, is_unique| {
                            byte_count += key.len() + row.len();
                            match is_unique {
                                true => block_on(storage.insert(id, key, row, COMMAND)),
                                false => storage.write(id, key, Replaced::Nothing, Some(row), COMMAND),
                            }
                        });
                        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::UniqueViolation) {
                            violation::raise_duplicate_in_build(self.index, values);
                        }
                        result
                    })?;
                }
                pg_sys::pgstat_progress_parallel_incr_param(TUPLES_DONE, row_count);
                pgrx::check_for_interrupts!();
            }
            Ok(byte_count)
        })
    }
}
