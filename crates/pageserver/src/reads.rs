//! Point reads and range reads at an applied position.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use waterline_protocol::page::{Change, Changes, GetChanges, ValidateReads};
use waterline_types::{Direction, Error, ErrorKind, Lsn, Result, RowVersion, ShardId, TableId, error};

use crate::cold::ColdRead;
use crate::server::Server;
use crate::store::{Lookup, ScanBounds, View};

/// A reply to `GetChanges` ends with the row that reaches this size.
const MAX_CHANGES_BYTES: usize = 4 * 1024 * 1024;

pub struct PointRead<'a> {
    pub table: TableId,
    pub key: &'a Bytes,
    pub returns_row: bool,
}

/// A cold read and, for each of its keys, the index of the result and whether it may be cached.
type PendingRead = (ColdRead, Vec<(usize, bool)>);
type Versions = Vec<Option<RowVersion>>;

impl Server {
    /// Passes the versions at `lsn` to `reply`: at once, or from another task if it needs the column files.
    pub fn read_rows<'a>(
        self: &Arc<Self>,
        view: Arc<View>,
        reads: impl ExactSizeIterator<Item = PointRead<'a>>,
        lsn: Lsn,
        reply: impl FnOnce(Result<Versions>) + Send + 'static,
    ) {
        let mut versions = Vec::with_capacity(reads.len());
        let mut pending_reads = BTreeMap::<(TableId, bool), PendingRead>::new();
        for PointRead { table, key, returns_row } in reads {
            let shard = ShardId::for_key(key);
            let lookup =
                view.read_row(shard, table, key, lsn).and_then(|lookup| Ok((lookup, view.get_shard_horizon(shard)?)));
            versions.push(match lookup {
                Err(error) => return reply(Err(convert_layer_error(error))),
                Ok((Lookup::Found(Some(version)), _)) if !returns_row => {
                    Some(RowVersion { row: Bytes::new(), ..version })
                }
                Ok((Lookup::Found(version), _)) => version,
                Ok((Lookup::Cold { .. }, horizon)) if self.cold.is_key_absent(table, key, horizon, lsn) => None,
                Ok((Lookup::Cold { is_newest }, horizon)) => {
                    let read = ColdRead { table, keys: Vec::new(), horizon, lsn, returns_rows: returns_row };
                    let (read, targets) = pending_reads.entry((table, returns_row)).or_insert((read, Vec::new()));
                    read.horizon = read.horizon.max(horizon);
                    read.keys.push(key.clone());
                    targets.push((versions.len(), is_newest));
                    None
                }
            });
        }
        if pending_reads.is_empty() {
            return reply(Ok(versions));
        }
        let server = Arc::clone(self);
        tokio::spawn(async move {
            reply(server.complete_cold_reads(&view, pending_reads.into_values().collect(), versions).await);
        });
    }

    async fn complete_cold_reads(
        &self,
        view: &View,
        reads: Vec<PendingRead>,
        mut versions: Versions,
    ) -> Result<Versions> {
        let results = futures::future::try_join_all(reads.iter().map(|(read, _)| self.cold.read_rows(read))).await?;
        for ((read, targets), rows) in reads.into_iter().zip(results) {
            for ((key, (index, is_newest)), version) in read.keys.iter().zip(targets).zip(rows) {
                // An existence check is followed by a write or an error, so its result is not worth caching.
                if is_newest && read.returns_rows {
                    view.cache_row(ShardId::for_key(key), read.table, key, version.as_ref());
                }
                versions[index] = version;
            }
        }
        Ok(versions)
    }
}

pub fn get_changes(view: &View, request: &GetChanges) -> Result<Changes> {
    let GetChanges { table, shards, lsn, direction, .. } = *request;
    let horizon = view.get_horizon(&shards)?;
    let base_lsn = request.base_lsn.unwrap_or(horizon);
    if base_lsn.min(lsn) < horizon {
        return Err(error!(BelowHorizon, "LSN {} is below the eviction horizon {horizon}", base_lsn.min(lsn)));
    }
    let mut changes = Vec::new();
    if request.range.is_empty() {
        return Ok(Changes { base_lsn, changes, is_complete: true });
    }
    let bounds =
        ScanBounds { table, range: request.range.clone(), direction, shards, base_lsn, lsn, retained_lsn: lsn };
    let mut byte_count = 0;
    let flow = view.scan_versions(&bounds, |entry| {
        if changes.len() >= request.max_count.max(1) as usize || byte_count >= MAX_CHANGES_BYTES {
            return Ok(ControlFlow::Break(()));
        }
        byte_count += entry.key.len() + entry.row.map_or(0, <[u8]>::len);
        let (key, row) = (Bytes::copy_from_slice(entry.key), entry.row.map(Bytes::copy_from_slice));
        changes.push(Change { key, lsn: entry.lsn, row });
        Ok(ControlFlow::Continue(()))
    });
    Ok(Changes { base_lsn, is_complete: flow.map_err(convert_layer_error)?.is_continue(), changes })
}

/// Fails if a key in the ranges of `request` has changed above its snapshot.
pub fn check_ranges_unchanged(view: &View, request: &ValidateReads) -> Result<()> {
    let ValidateReads { shards, snapshot_lsn: base_lsn, .. } = *request;
    if base_lsn < view.get_horizon(&shards)? {
        return Err(error!(
            SerializationFailure,
            "could not serialize access: the changes above LSN {base_lsn} were evicted"
        ));
    }
    for (table, range) in request.ranges.iter().filter(|(_, range)| !range.is_empty()).cloned() {
        let (direction, lsn) = (Direction::Forward, Lsn::MAX);
        let bounds = ScanBounds { table, range, direction, shards, base_lsn, lsn, retained_lsn: lsn };
        if view.scan_versions(&bounds, |_| Ok(ControlFlow::Break(()))).map_err(convert_layer_error)?.is_break() {
            return Err(error!(
                SerializationFailure,
                "could not serialize access: a concurrent transaction changed rows that were read in table {table}"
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
