//! Supplies rows to ANALYZE, which draws its sample from them.
//!
//! A table is read whole up to a limit. Of a larger one, that many rows are read in runs that start at random keys, so
//! the cost does not grow with the history.

use std::rc::Rc;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Relation, TableScanDesc, TupleTableSlot};
use waterline_ipc::block_on;
use waterline_transaction::{RowBatch, Scan, ScanOptions, Snapshot};
use waterline_types::{KeyRange, Result};

use super::key_prefixes::PrefixCounter;
use super::scan::ScanDescriptor;
use super::wide_values::{ToastPointer, replace_wide_values};
use crate::access::index::KeyColumn;
use crate::access::relation::{self, TableLayout};
use crate::access::slot;
use crate::pg::settings;
use crate::transaction::{self, StorageTransaction, handle, snapshot};

const RUN_COUNT: u32 = 64;
/// A cold run begins with several consecutive requests to the object store.
const CONCURRENT_RUN_COUNT: usize = 16;
/// The sample size of a statistics target of 1,000, ten times the default. Decoding more rows would be wasted.
const MIN_SUPPLIED_ROWS: u64 = 300_000;

pub struct Sampler {
    layout: Rc<TableLayout>,
    snapshot: Snapshot,
    /// The ranges that have not been started, the next one last.
    ranges: Vec<KeyRange>,
    run_length: u64,
    /// The runs that have been started, the current one last.
    runs: Vec<Scan>,
    /// The next rows of the current run, and how many more to read from it.
    batch: RowBatch,
    remaining_count: u64,
    /// One in this many rows is supplied.
    skip_factor: u64,
    read_count: u64,
    /// Set if only part of the table is read.
    estimated_row_count: Option<u64>,
    /// Their sorts would read a replaced value from storage at every comparison.
    has_extended_statistics: bool,
    /// Those of the last supplied row.
    toast_pointers: Vec<ToastPointer>,
    prefix_counter: PrefixCounter,
}

impl Sampler {
    unsafe fn new(table: Relation) -> Self {
        let (layout, snapshot) = (relation::get_layout(table), snapshot::resolve_for_scan(table, std::ptr::null_mut()));
        let sample =
            transaction::with(|transaction| block_on(transaction.sample_keys(layout.id, snapshot.lsn, RUN_COUNT)));
        let row_limit = settings::get_analyze_row_limit();
        let is_partial = sample.tiered_row_count > row_limit;
        let starts = if is_partial { sample.keys } else { vec![KeyRange::ALL.start] };
        let ends = starts.iter().skip(1).cloned().chain([KeyRange::ALL.end]);
        let mut ranges: Vec<_> = starts.iter().cloned().zip(ends).map(|(start, end)| KeyRange { start, end }).collect();
        ranges.reverse();
        let run_length = if is_partial { row_limit.div_ceil(RUN_COUNT.into()) } else { u64::MAX };
        Self {
            layout,
            snapshot,
            ranges,
            run_length,
            runs: Vec::new(),
            batch: RowBatch::default(),
            remaining_count: run_length,
            skip_factor: (sample.tiered_row_count.min(row_limit) / MIN_SUPPLIED_ROWS).max(1),
            read_count: 0,
            estimated_row_count: is_partial.then_some(sample.tiered_row_count),
            has_extended_statistics: !pg_sys::RelationGetStatExtList(table).is_null(),
            toast_pointers: Vec::new(),
            prefix_counter: PrefixCounter::default(),
        }
    }

    unsafe fn store_next_row(&mut self, table: Relation, slot: *mut TupleTableSlot) -> bool {
        loop {
            if self.remaining_count > 0
                && let Some(row) = self.batch.next_row()
            {
                self.remaining_count -= 1;
                self.read_count += 1;
                self.prefix_counter.add_key(row.key);
                if self.skip_factor == 1
                    || pg_sys::pg_prng_uint64(&raw mut pg_sys::pg_global_prng_state).is_multiple_of(self.skip_factor)
                {
                    slot::store_row(
                        slot,
                        &self.layout.get_slot_codec(slot),
                        row,
                        handle::get_placeholder(self.read_count),
                    );
                    if !self.has_extended_statistics {
                        self.toast_pointers =
                            replace_wide_values(((*table).rd_id, self.layout.id), row, self.snapshot, slot);
                    }
                    return true;
                }
                continue;
            }
            pgrx::check_for_interrupts!();
            if !transaction::with(|transaction| self.read_batch(transaction)) {
                return false;
            }
        }
    }

    /// Returns false after the last run.
    fn read_batch(&mut self, transaction: &mut StorageTransaction) -> Result<bool> {
        if self.remaining_count == 0 {
            self.runs.pop().into_iter().for_each(|scan| transaction.close_scan(scan));
            self.remaining_count = self.run_length;
            self.prefix_counter.start_run();
        }
        if self.runs.is_empty() {
            let options = ScanOptions {
                row_count_hint: self.run_length.try_into().ok(),
                is_sample: true,
                ..ScanOptions::default()
            };
            let ranges = self.ranges.drain(self.ranges.len().saturating_sub(CONCURRENT_RUN_COUNT)..);
            self.runs.extend(
                ranges.map(|range| transaction.open_scan(self.layout.id, range, self.snapshot, options.clone())),
            );
            block_on(transaction.start_scans(&mut self.runs))?;
        }
        let Some(scan) = self.runs.last_mut() else { return Ok(false) };
        match block_on(transaction.next_batch(scan))? {
            Some(batch) => self.batch = batch,
            None => self.remaining_count = 0,
        }
        Ok(true)
    }
}

/// The table reports one block, which holds all its rows.
#[pg_guard]
pub unsafe extern "C-unwind" fn start_next_block(_descriptor: TableScanDesc, stream: *mut pg_sys::ReadStream) -> bool {
    pg_sys::read_stream_next_block(stream, &mut std::ptr::null_mut()) != pg_sys::InvalidBlockNumber
}

#[pg_guard]
pub unsafe extern "C-unwind" fn supply_next_row(
    descriptor: TableScanDesc,
    _oldest_xmin: pg_sys::TransactionId,
    live_row_count: *mut f64,
    _dead_row_count: *mut f64,
    slot: *mut TupleTableSlot,
) -> bool {
    let ScanDescriptor { base, state } = &*descriptor.cast::<ScanDescriptor>();
    let sampler = state.get().sampler.get_or_insert_with(|| Sampler::new(base.rs_rd));
    let has_row = sampler.store_next_row(base.rs_rd, slot);
    if !has_row
        && sampler.estimated_row_count.is_some()
        && let Some(key) = &sampler.layout.primary_key
        && let [KeyColumn { position: Some(position), .. }, _, ..] = key.columns[..]
    {
        sampler.prefix_counter.schedule_correction((*base.rs_rd).rd_id, position);
    }
    *live_row_count = sampler.estimated_row_count.unwrap_or(sampler.read_count) as f64;
    has_row
}
