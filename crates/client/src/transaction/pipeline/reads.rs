//! Reads the predicted keys and key prefixes of later calls, which usually share the running call's position.

use bytes::Bytes;
use waterline_types::{KeyRange, Lsn, Result, RowVersion, TableId};

use super::{KeyUse, PredictedKey};
use crate::request::{Reply, Request, ScanBatch, ScanSpec, expect_reply};
use crate::transaction::Transaction;
use crate::transaction::mode::Access;
use crate::{ScanOptions, Storage};

/// A prefix with more rows is left to its call.
const MAX_ROWS_PER_PREFIX: u32 = 32;

impl<S: Storage> Transaction<S> {
    /// Reads the committed version of `key` at `lsn`, unless no other key can be predicted from it.
    pub(in crate::transaction) async fn read_in_pipeline(
        &mut self,
        table: TableId,
        key: &Bytes,
        lsn: Lsn,
    ) -> Result<Option<Option<RowVersion>>> {
        if !self.pipeline.applies_to(table) || self.is_reading_cache() {
            return Ok(None);
        }
        let mut keys = self.pipeline.predict_keys(table, key, KeyUse::Read);
        if keys.is_empty() {
            return Ok(None);
        }
        keys.insert(0, PredictedKey { call_index: 0, key: key.clone() });
        let request = Request::Read { table, keys: keys.iter().map(|predicted| predicted.key.clone()).collect(), lsn };
        let reply = Box::pin(self.execute_request(Access::Positioned, |_| request)).await?;
        let versions = expect_reply!(reply, Reply::Versions(versions) => versions);
        for (predicted, version) in keys.iter().zip(&versions) {
            self.pipeline.record_row(predicted.call_index, table, KeyUse::Read, version);
        }
        let mut versions = keys.into_iter().map(|predicted| predicted.key).zip(versions);
        let own_version = versions.next().map(|(_, version)| version);
        self.add_prefetched_versions(table, lsn, versions);
        Ok(own_version)
    }

    /// Returns the first batch of `spec` at `lsn`, unless it scans no prefix from which others can be predicted.
    pub(in crate::transaction) async fn scan_in_pipeline(
        &mut self,
        spec: &ScanSpec,
        lsn: Lsn,
    ) -> Result<Option<ScanBatch>> {
        let ScanSpec { table, ref range, ref options, .. } = *spec;
        // Column ranges may depend on the arguments.
        let is_prefix_scan = self.pipeline.applies_to(table)
            && options.shared_id.is_none()
            && options.column_ranges.is_empty()
            && *range == KeyRange::for_prefix(&range.start);
        if !is_prefix_scan {
            return Ok(None);
        }
        let build_spec = |predicted: &PredictedKey| ScanSpec {
            table,
            range: KeyRange::for_prefix(&predicted.key),
            lsn,
            options: ScanOptions { row_count_hint: Some(MAX_ROWS_PER_PREFIX), reads_ahead: false, ..options.clone() },
        };
        let prefixes = self.pipeline.predict_keys(table, &range.start, KeyUse::Scan);
        let later_specs: Vec<_> = prefixes.iter().map(build_spec).collect();
        if later_specs.is_empty() {
            return Ok(None);
        }
        let specs = [ScanSpec { lsn, ..spec.clone() }].into_iter().chain(later_specs.iter().cloned()).collect();
        let request = Request::OpenScans { specs, closed_cursors: std::mem::take(&mut self.closed_cursors) };
        let reply = Box::pin(self.execute_request(Access::Pessimistic, |_| request)).await?;
        let mut batches = expect_reply!(reply, Reply::Rows(batches) => batches).into_iter();
        let own_batch = batches.next();
        for (later_spec, batch) in later_specs.into_iter().zip(batches) {
            match batch.cursor {
                Some(cursor) => self.closed_cursors.push(cursor),
                None => self.add_prefetched_scan(later_spec, batch),
            }
        }
        Ok(own_batch)
    }
}
