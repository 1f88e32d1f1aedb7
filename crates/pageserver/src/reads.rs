//! Point reads and range reads at an applied position.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use waterline_protocol::change_batch::{Change, ChangeBatchBuilder};
use waterline_protocol::page::{Changes, GetChanges, SERIALIZATION_MESSAGE, TraceVersions, ValidateReads};
use waterline_protocol::transport::Responder;
use waterline_types::{Direction, Error, ErrorKind, Lsn, Result, RowVersion, TableId, error};

use crate::cold::ColdRead;
use crate::server::Server;
use crate::store::{DiskAccess, KeyRead, Lookup, ScanBounds, View};

/// A reply to `GetChanges` ends with the row that reaches this size.
const MAX_CHANGES_BYTES: usize = 4 * 1024 * 1024;
/// A larger request is executed on another thread, so that it does not delay its connection's other requests.
const MAX_INLINE_KEY_COUNT: usize = 256;
const MAX_INLINE_CHANGE_COUNT: u32 = 1024;

#[derive(Clone, Copy)]
pub struct PointRead<'a> {
    pub table: TableId,
    pub key: &'a Bytes,
    pub returns_row: bool,
}

/// A cold read and, for each of its keys, the index of the result and whether it may be cached.
type PendingRead = (ColdRead, Vec<(usize, bool)>);
type Versions = Vec<Option<RowVersion>>;

impl Server {
    /// Passes the versions at `lsn` to `reply`: at once, or from another task if it needs the disk or the column files.
    pub fn read_rows<'a>(
        self: &Arc<Self>,
        view: Arc<View>,
        reads: impl ExactSizeIterator<Item = PointRead<'a>> + Clone,
        lsn: Lsn,
        reply: impl FnOnce(Result<Versions>) + Send + 'static,
    ) {
        self.usage.sample_reads(reads.clone().filter(|read| read.returns_row).map(|read| read.table));
        if reads.len() <= MAX_INLINE_KEY_COUNT {
            match self.read_layers(&view, reads.clone(), lsn, DiskAccess::NonBlocking) {
                Err(error) if error.kind == ErrorKind::Unavailable => {}
                result => return self.finish_reads(view, result, reply),
            }
        }
        let reads: Vec<_> = reads.map(|read| (read.table, read.key.clone(), read.returns_row)).collect();
        let server = Arc::clone(self);
        tokio::task::spawn_blocking(move || {
            let reads = reads.iter().map(|&(table, ref key, returns_row)| PointRead { table, key, returns_row });
            let result = server.read_layers(&view, reads, lsn, DiskAccess::Blocking);
            server.finish_reads(view, result, reply);
        });
    }

    fn read_layers<'a>(
        &self,
        view: &View,
        reads: impl ExactSizeIterator<Item = PointRead<'a>>,
        lsn: Lsn,
        disk_access: DiskAccess,
    ) -> Result<(Versions, Vec<PendingRead>)> {
        let mut versions = Vec::with_capacity(reads.len());
        let mut pending_reads = BTreeMap::<(TableId, bool), PendingRead>::new();
        for PointRead { table, key, returns_row } in reads {
            versions.push(match view.read_row(&KeyRead { table, key, lsn, disk_access })? {
                Lookup::Found(Some(version)) if !returns_row => Some(RowVersion { row: Bytes::new(), ..version }),
                Lookup::Found(version) => version,
                Lookup::Cold { horizon, .. } if self.cold.is_key_absent(table, key, horizon, lsn) => None,
                Lookup::Cold { horizon, is_newest } => {
                    let read = ColdRead { table, keys: Vec::new(), horizon, lsn, returns_rows: returns_row };
                    let (read, targets) = pending_reads.entry((table, returns_row)).or_insert((read, Vec::new()));
                    read.horizon = read.horizon.max(horizon);
                    read.keys.push(key.clone());
                    targets.push((versions.len(), is_newest));
                    None
                }
            });
        }
        Ok((versions, pending_reads.into_values().collect()))
    }

    fn finish_reads(
        self: &Arc<Self>,
        view: Arc<View>,
        layer_result: Result<(Versions, Vec<PendingRead>)>,
        reply: impl FnOnce(Result<Versions>) + Send + 'static,
    ) {
        match layer_result {
            Err(error) => reply(Err(convert_layer_error(error))),
            Ok((versions, pending_reads)) if pending_reads.is_empty() => reply(Ok(versions)),
            Ok((versions, pending_reads)) => {
                let server = Arc::clone(self);
                self.background_runtime
                    .spawn(async move { reply(server.complete_cold_reads(&view, pending_reads, versions).await) });
            }
        }
    }

    async fn complete_cold_reads(
        &self,
        view: &View,
        reads: Vec<PendingRead>,
        mut versions: Versions,
    ) -> Result<Versions> {
        let results = futures::future::try_join_all(reads.iter().map(|(read, _)| self.cold.read_rows(read))).await?;
        for ((read, targets), rows) in reads.into_iter().zip(results) {
            self.usage.record_cold_rows(read.table, rows.iter().flatten().count());
            for ((key, (index, is_newest)), version) in read.keys.iter().zip(targets).zip(rows) {
                // An existence check is followed by a write or an error, so its result is not worth caching.
                if is_newest && read.returns_rows {
                    view.cache_row(read.table, key, version.as_ref());
                }
                versions[index] = version;
            }
        }
        Ok(versions)
    }
}

/// A short scan, such as one of the lines of an order, costs less than a change of thread. One of all shards above a
/// base position is not short, because it may skip any number of older versions.
pub fn send_changes(view: Arc<View>, request: GetChanges, responder: Responder<Changes>) {
    let is_bounded = request.base_lsn.is_none() || request.range.get_single_shard().is_some();
    if request.max_count <= MAX_INLINE_CHANGE_COUNT && is_bounded {
        match get_changes(&view, &request, DiskAccess::NonBlocking) {
            Err(error) if error.kind == ErrorKind::Unavailable => {}
            result => return responder.send(result),
        }
    }
    tokio::task::spawn_blocking(move || responder.send(get_changes(&view, &request, DiskAccess::Blocking)));
}

fn get_changes(view: &View, request: &GetChanges, disk_access: DiskAccess) -> Result<Changes> {
    let GetChanges { table, shards, lsn, direction, .. } = *request;
    let horizon = view.get_horizon(&shards)?;
    let base_lsn = request.base_lsn.unwrap_or(horizon);
    if base_lsn.min(lsn) < horizon {
        return Err(error!(BelowHorizon, "LSN {} is below the eviction horizon {horizon}", base_lsn.min(lsn)));
    }
    if request.range.is_empty() {
        return Ok(Changes { base_lsn, is_complete: true, ..Changes::default() });
    }
    let bounds = ScanBounds {
        table,
        range: request.range.clone(),
        direction,
        shards,
        base_lsn,
        lsn,
        retained_lsn: lsn,
        disk_access,
    };
    let (mut changes, mut change_count) = (ChangeBatchBuilder::default(), 0);
    let flow = view.scan_versions(&bounds, |entry| {
        if change_count >= request.max_count.max(1) || changes.get_byte_count() >= MAX_CHANGES_BYTES {
            return Ok(ControlFlow::Break(()));
        }
        change_count += 1;
        changes.push(Change { key: entry.key, lsn: entry.lsn, row: entry.row });
        Ok(ControlFlow::Continue(()))
    });
    Ok(Changes { base_lsn, is_complete: flow.map_err(convert_layer_error)?.is_continue(), changes: changes.finish() })
}

/// Stops at the first version that is not in memory.
pub fn trace_versions(view: &View, request: &TraceVersions) -> Lsn {
    let TraceVersions { table, ref key, base_lsn, mut lsn } = *request;
    for _ in 0..MAX_INLINE_KEY_COUNT {
        if lsn <= base_lsn {
            break;
        }
        match view.read_row(&KeyRead { table, key, lsn: Lsn(lsn.0 - 1), disk_access: DiskAccess::NonBlocking }) {
            Ok(Lookup::Found(Some(version))) => lsn = version.lsn,
            _ => break,
        }
    }
    lsn
}

/// Fails if a key in the ranges of `request` has changed above its snapshot, which must not be below the horizon.
pub fn check_ranges_unchanged(view: &View, request: &ValidateReads) -> Result<()> {
    let ValidateReads { shards, snapshot_lsn: base_lsn, .. } = *request;
    for (table, range) in request.ranges.iter().filter(|(_, range)| !range.is_empty()).cloned() {
        let (direction, lsn, disk_access) = (Direction::Forward, Lsn::MAX, DiskAccess::Blocking);
        let bounds = ScanBounds { table, range, direction, shards, base_lsn, lsn, retained_lsn: lsn, disk_access };
        if view.scan_versions(&bounds, |_| Ok(ControlFlow::Break(()))).map_err(convert_layer_error)?.is_break() {
            return Err(error!(
                SerializationFailure,
                "{SERIALIZATION_MESSAGE}: another changed rows that were read in table {table}"
            ));
        }
    }
    Ok(())
}

/// A damaged layer is about to be evicted and the other replica is intact, so the client should retry.
fn convert_layer_error(error: Error) -> Error {
    match error.kind {
        ErrorKind::Corrupt | ErrorKind::Io => error!(Unavailable, "a layer file is damaged: {error}"),
        _ => error,
    }
}
