//! Point reads and range reads at an applied position.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use waterline_protocol::change_batch::{Change, ChangeBatchBuilder};
use waterline_protocol::page::{
    Changes, GetChanges, MAX_REPLY_ROW_BYTES, SERIALIZATION_MESSAGE, TraceVersions, ValidateReads,
};
use waterline_protocol::transport::Responder;
use waterline_types::{Direction, Error, ErrorKind, Lsn, Result, RowVersion, TableId, error};

use crate::cold::ColdRead;
use crate::reply_memory::ReservedReply;
use crate::server::Server;
use crate::store::{DiskAccess, Entry, KeyRead, Lookup, RowCacheWriter, ScanBounds, View};

/// A larger request is executed on another thread, so that it does not delay its connection's other requests.
const MAX_INLINE_KEY_COUNT: usize = 256;
const MAX_INLINE_ROW_BYTES: usize = 1024 * 1024;
const MAX_INLINE_CHANGE_COUNT: u32 = 1024;
/// The limit on requests that wait for the local disk, and separately on those that wait for the column files or memory.
const MAX_PENDING_READ_COUNT: usize = 32 * 1024;
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);

static SCAN_COUNTER: LazyLock<metrics::Counter> =
    LazyLock::new(|| metrics::counter!("waterline_pageserver_scans_total"));

pub struct ReadLimit(Arc<Semaphore>);

impl Default for ReadLimit {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_PENDING_READ_COUNT)))
    }
}

impl ReadLimit {
    pub fn get_pending_count(&self) -> usize {
        MAX_PENDING_READ_COUNT - self.0.available_permits()
    }

    fn acquire_permit(&self, source: &str) -> Result<OwnedSemaphorePermit> {
        let permit = Arc::clone(&self.0).try_acquire_owned();
        permit
            .map_err(|_| error!(Overloaded, "{MAX_PENDING_READ_COUNT} reads on a page server are waiting for {source}"))
    }
}

#[derive(Clone, Copy)]
pub struct PointRead<'a> {
    pub table: TableId,
    pub key: &'a Bytes,
    pub returns_row: bool,
}

/// A cold read and, for each of its keys, the index of the result and whether it may be cached.
type PendingRead = (ColdRead, Vec<(usize, bool)>);
type Versions = Vec<Option<RowVersion>>;

/// A read of rows that continues on another task.
struct RowRead<R> {
    /// The fields of each [`PointRead`].
    keys: Vec<(TableId, Bytes, bool)>,
    lsn: Lsn,
    reply: ReservedReply<R>,
    build_reply: Box<dyn FnOnce(Result<Versions>) -> Result<R> + Send>,
}

impl<R: Serialize> RowRead<R> {
    fn send_reply(self, result: Result<Versions>) {
        self.reply.send((self.build_reply)(result));
    }
}

impl Server {
    /// Replies with the versions at `lsn`: at once, or from another task if it needs memory, the disk or the column files.
    pub fn read_rows<'a, R: Serialize + 'static>(
        self: &Arc<Self>,
        view: Arc<View>,
        reads: impl ExactSizeIterator<Item = PointRead<'a>> + Clone,
        lsn: Lsn,
        responder: Responder<R>,
        build_reply: impl FnOnce(Result<Versions>) -> Result<R> + Send + 'static,
    ) {
        self.usage.sample_reads(reads.clone().filter(|read| read.returns_row).map(|read| read.table));
        let reply = ReservedReply::new(responder);
        let is_inline = reads.len() <= MAX_INLINE_KEY_COUNT;
        let result =
            match is_inline.then(|| self.read_layers(&view, reads.clone(), lsn, DiskAccess::NonBlocking, &reply)) {
                Some(Ok((versions, pending_reads))) if pending_reads.is_empty() => {
                    return reply.send(build_reply(Ok(versions)));
                }
                Some(Err(error)) if error.kind == ErrorKind::Unavailable => None,
                result => result,
            };
        let keys = reads.map(|read| (read.table, read.key.clone(), read.returns_row)).collect();
        let read = RowRead { keys, lsn, reply, build_reply: Box::new(build_reply) };
        match result {
            Some(result) => self.finish_reads(read, view.get_row_cache_writer(), result),
            None => self.spawn_layer_read(read, view),
        }
    }

    fn spawn_layer_read<R: Serialize + 'static>(self: &Arc<Self>, read: RowRead<R>, view: Arc<View>) {
        let permit = match self.disk_read_limit.acquire_permit("its disk") {
            Ok(permit) => permit,
            Err(error) => return read.send_reply(Err(error)),
        };
        let server = Arc::clone(self);
        tokio::task::spawn_blocking(move || {
            let reads = read.keys.iter().map(|&(table, ref key, returns_row)| PointRead { table, key, returns_row });
            let result = server.read_layers(&view, reads, read.lsn, DiskAccess::Blocking, &read.reply);
            server.finish_reads(read, view.get_row_cache_writer(), result);
            drop(permit);
        });
    }

    /// Waits until `reply` has the memory that it lacked. In an outage the holders of cold memory keep it until their own
    /// timeouts, so their waiters fail instead of taking turns.
    async fn wait_for_reply_memory<R: Serialize>(&self, reply: &mut ReservedReply<R>) -> Result<()> {
        let _permit = self.memory_wait_limit.acquire_permit("memory")?;
        if !reply.is_cold() {
            return reply.wait_for_memory(&self.reply_budget).map(Ok).await;
        }
        let start_time = *reply.cold_wait_start_time.get_or_insert_with(Instant::now);
        let outage_limit = self.cold.column_store.get_outage_limit();
        let wait_unless_in_outage = async {
            let mut wait = pin!(reply.wait_for_memory(&self.reply_budget));
            loop {
                let has_memory = timeout(OUTAGE_POLL_INTERVAL, &mut wait).await.is_ok();
                if outage_limit.has_waited_in_outage(start_time) {
                    return Err(error!(
                        ObjectStore,
                        "the object store is unavailable, and other cold reads wait for it"
                    ));
                }
                if has_memory {
                    return Ok(());
                }
            }
        };
        outage_limit.limit_wait(pin!(wait_unless_in_outage)).await
    }

    /// Restarts `read` if it has failed for lack of memory.
    fn fail_read<R: Serialize + 'static>(self: &Arc<Self>, mut read: RowRead<R>, error: Error) {
        if !read.reply.needs_memory() {
            return read.send_reply(Err(error));
        }
        let server = Arc::clone(self);
        self.background_runtime.spawn(async move {
            match server.wait_for_reply_memory(&mut read.reply).await {
                Ok(()) => server.spawn_layer_read(read, server.store.get_view()),
                Err(error) => read.send_reply(Err(error)),
            }
        });
    }

    /// Runs `read` on a thread that may block, and passes its result to `reply`.
    pub fn spawn_disk_read<T>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
        reply: impl FnOnce(Result<T>) + Send + 'static,
    ) {
        let permit = match self.disk_read_limit.acquire_permit("its disk") {
            Ok(permit) => permit,
            Err(error) => return reply(Err(error)),
        };
        let server = Arc::clone(self);
        tokio::task::spawn_blocking(move || {
            reply(read(&server));
            drop(permit);
        });
    }

    /// The rows of an attachment are readable only from its fold on, which starts at once. Until then the client retries.
    #[inline]
    fn check_attachment_loaded(&self, view: &View, table: TableId) -> Result<()> {
        match view.get_attachment_lsn(table) {
            lsn if lsn > Lsn::ZERO && lsn > self.cold.get_watermark() => {
                Err(error!(Unavailable, "the bulk load of table {table} at LSN {lsn} is not tiered yet"))
            }
            _ => Ok(()),
        }
    }

    fn read_layers<'a>(
        &self,
        view: &View,
        reads: impl ExactSizeIterator<Item = PointRead<'a>>,
        lsn: Lsn,
        disk_access: DiskAccess,
        reply: &ReservedReply<impl Serialize>,
    ) -> Result<(Versions, Vec<PendingRead>)> {
        let key_count = reads.len();
        let mut row_bytes = 0;
        let mut versions = Vec::with_capacity(key_count);
        let mut pending_reads = BTreeMap::<(TableId, bool), PendingRead>::new();
        for PointRead { table, key, returns_row } in reads {
            self.check_attachment_loaded(view, table)?;
            let read_count = versions.len() + 1;
            let reserve_memory = &|added_bytes: usize| {
                let byte_count = row_bytes + added_bytes;
                if disk_access == DiskAccess::NonBlocking && byte_count > MAX_INLINE_ROW_BYTES {
                    return Err(error!(Unavailable, "the reply would copy {byte_count} bytes"));
                }
                let expected_bytes = (byte_count * key_count / read_count).min(MAX_REPLY_ROW_BYTES);
                reply.try_reserve(&self.reply_budget, byte_count, expected_bytes)
            };
            versions.push(match view.read_row(&KeyRead { table, key, lsn, disk_access, reserve_memory })? {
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
            row_bytes += count_row_bytes(&versions[versions.len() - 1..]);
            check_reply_size(key_count, row_bytes)?;
        }
        Ok((versions, pending_reads.into_values().collect()))
    }

    fn finish_reads<R: Serialize + 'static>(
        self: &Arc<Self>,
        mut read: RowRead<R>,
        cache_writer: RowCacheWriter,
        layer_result: Result<(Versions, Vec<PendingRead>)>,
    ) {
        match layer_result {
            Err(error) => self.fail_read(read, convert_layer_error(error)),
            Ok((versions, pending_reads)) if pending_reads.is_empty() => read.send_reply(Ok(versions)),
            Ok((versions, pending_reads)) => {
                let permit = match self.cold_read_limit.acquire_permit("the object store") {
                    Ok(permit) => permit,
                    Err(error) => return read.send_reply(Err(error)),
                };
                let server = Arc::clone(self);
                self.background_runtime.spawn(async move {
                    match server.complete_cold_reads(&cache_writer, pending_reads, versions, &mut read.reply).await {
                        Ok(versions) => read.send_reply(Ok(versions)),
                        Err(error) => server.fail_read(read, error),
                    }
                    drop(permit);
                });
            }
        }
    }

    async fn complete_cold_reads(
        &self,
        cache_writer: &RowCacheWriter,
        reads: Vec<PendingRead>,
        mut versions: Versions,
        reply: &mut ReservedReply<impl Serialize>,
    ) -> Result<Versions> {
        let (key_count, layer_bytes) = (versions.len(), count_row_bytes(&versions));
        reply.try_reserve_cold(&self.reply_budget, layer_bytes)?;
        let estimated_bytes = AtomicUsize::new(layer_bytes);
        let reserve_memory = |added_bytes: usize| {
            let byte_count = estimated_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes;
            check_reply_size(key_count, byte_count)?;
            reply.try_reserve(&self.reply_budget, byte_count, byte_count)
        };
        let has_waited = reply.cold_wait_start_time.is_some();
        let cold_reads = reads.iter().map(|(read, _)| self.cold.read_rows(read, has_waited, &reserve_memory));
        let results = futures::future::try_join_all(cold_reads).await?;
        for ((read, targets), rows) in reads.into_iter().zip(results) {
            self.usage.record_cold_reads(read.table, rows.iter().flatten().count());
            for ((key, (index, is_newest)), version) in read.keys.iter().zip(targets).zip(rows) {
                // An existence check is followed by a write or an error, so its result is not worth caching.
                if is_newest && read.returns_rows {
                    cache_writer.cache_row(read.table, key, read.horizon, version.as_ref());
                }
                versions[index] = version;
            }
        }
        // A row may be larger than the average of its row group.
        let row_bytes = count_row_bytes(&versions);
        check_reply_size(key_count, row_bytes)?;
        reply.try_reserve(&self.reply_budget, row_bytes, row_bytes)?;
        Ok(versions)
    }

    /// A short scan, such as one of the lines of an order, costs less than a change of thread. One of all shards above
    /// a base position is not short, because it may skip any number of older versions.
    pub fn send_changes(self: &Arc<Self>, request: GetChanges, responder: Responder<Changes>) {
        SCAN_COUNTER.increment(1);
        let (view, mut reply) = (self.store.get_view(), ReservedReply::new(responder));
        let is_bounded = request.base_lsn.is_none() || request.range.get_single_shard().is_some();
        if request.max_count <= MAX_INLINE_CHANGE_COUNT && is_bounded {
            match self.get_changes(&view, &request, DiskAccess::NonBlocking, &reply) {
                Err(error) if error.kind == ErrorKind::Unavailable => {}
                Err(_) if reply.needs_memory() => return self.restart_scan(request, reply),
                result => return reply.send(result),
            }
        }
        self.spawn_scan(request, reply, view);
    }

    fn spawn_scan(self: &Arc<Self>, request: GetChanges, mut reply: ReservedReply<Changes>, view: Arc<View>) {
        let permit = match self.disk_read_limit.acquire_permit("its disk") {
            Ok(permit) => permit,
            Err(error) => return reply.send(Err(error)),
        };
        let server = Arc::clone(self);
        tokio::task::spawn_blocking(move || {
            match server.get_changes(&view, &request, DiskAccess::Blocking, &reply) {
                Err(_) if reply.needs_memory() => server.restart_scan(request, reply),
                result => reply.send(result),
            }
            drop(permit);
        });
    }

    fn restart_scan(self: &Arc<Self>, request: GetChanges, mut reply: ReservedReply<Changes>) {
        let server = Arc::clone(self);
        self.background_runtime.spawn(async move {
            match server.wait_for_reply_memory(&mut reply).await {
                Ok(()) => server.spawn_scan(request, reply, server.store.get_view()),
                Err(error) => reply.send(Err(error)),
            }
        });
    }

    /// The reply ends before the first change for which `reply` has no memory, and fails if it would be empty.
    fn get_changes(
        &self,
        view: &View,
        request: &GetChanges,
        disk_access: DiskAccess,
        reply: &ReservedReply<Changes>,
    ) -> Result<Changes> {
        let GetChanges { table, shards, lsn, tiered_lsn, direction, .. } = *request;
        self.check_attachment_loaded(view, table)?;
        let horizon = view.get_table_horizon(table, &shards)?;
        let accepts_all_rows = tiered_lsn.is_some() && request.base_lsn.is_none_or(|base_lsn| base_lsn == Lsn::ZERO);
        let lsn = if accepts_all_rows { view.get_equivalent_lsn(table, &shards, lsn) } else { lsn };
        view.check_readable(lsn, horizon)?;
        let is_resident = tiered_lsn.is_some() && view.get_resident_lsn(table, &shards).is_some_and(|min| min <= lsn);
        let base_lsn = request.base_lsn.unwrap_or(if is_resident { Lsn::ZERO } else { horizon });
        if request.range.is_empty() {
            return Ok(Changes { base_lsn, is_complete: true, ..Changes::default() });
        }
        let range = request.range.clone();
        let bounds = ScanBounds { table, range, direction, shards, base_lsn, lsn, retained_lsn: lsn, disk_access };
        let mut changes = ChangeBatchBuilder::default();
        let mut change_count = 0;
        let mut has_deletions = false;
        let (max_bytes, mut reservation_result) = (request.get_max_reply_bytes(), Ok(()));
        let mut push_change = |Entry { key, lsn, row }: Entry<'_>| {
            if change_count >= request.max_count.max(1) || changes.get_byte_count() >= max_bytes {
                return ControlFlow::Break(());
            }
            let byte_count = changes.get_byte_count() + row.map_or(0, <[u8]>::len);
            if let Err(error) = reply.try_reserve(&self.reply_budget, byte_count, byte_count) {
                reservation_result = Err(error);
                return ControlFlow::Break(());
            }
            change_count += 1;
            has_deletions |= row.is_none();
            changes.push(Change { key, lsn, row });
            ControlFlow::Continue(())
        };
        let (is_complete, lacks_deletions) = match tiered_lsn {
            Some(tiered_lsn) => {
                let result = view.scan_rows(&bounds, tiered_lsn, push_change).map_err(convert_layer_error)?;
                if result.examined_deletion_count > 0 {
                    metrics::counter!("waterline_pageserver_scanned_deletions_total")
                        .increment(result.examined_deletion_count);
                }
                (result.is_complete, base_lsn == Lsn::ZERO && result.max_omitted_lsn > tiered_lsn)
            }
            None => {
                let flow = view.scan_versions(&bounds, |entry| Ok(push_change(entry))).map_err(convert_layer_error)?;
                (flow.is_continue(), false)
            }
        };
        if change_count == 0 {
            reservation_result?;
        }
        let mut lacks_cold_rows = false;
        if request.base_lsn.is_none() && base_lsn > Lsn::ZERO {
            let files = self.cold.get_newest_view();
            let has_cold_rows = files.with_max_commit_lsn(base_lsn).has_rows_in_range(table, &request.range);
            if has_deletions || has_cold_rows {
                self.usage.record_cold_reads(table, 1);
            }
            lacks_cold_rows = !has_cold_rows && (base_lsn..=lsn).contains(&files.get_lsn());
        }
        Ok(Changes { base_lsn, changes: changes.finish(), is_complete, lacks_deletions, lacks_cold_rows })
    }
}

fn count_row_bytes(versions: &[Option<RowVersion>]) -> usize {
    versions.iter().flatten().map(|version| version.row.len()).sum()
}

fn check_reply_size(key_count: usize, row_bytes: usize) -> Result<()> {
    if key_count > 1 && row_bytes > MAX_REPLY_ROW_BYTES {
        metrics::counter!("waterline_pageserver_divided_reads_total").increment(1);
        return Err(error!(LimitExceeded, "the rows of {key_count} keys exceed {MAX_REPLY_ROW_BYTES} bytes"));
    }
    Ok(())
}

/// Stops at the first version that is not in memory.
pub fn trace_versions(view: &View, request: &TraceVersions) -> Lsn {
    let TraceVersions { table, ref key, base_lsn, mut lsn } = *request;
    metrics::counter!("waterline_pageserver_version_traces_total").increment(1);
    for _ in 0..MAX_INLINE_KEY_COUNT {
        if lsn <= base_lsn {
            break;
        }
        match view.read_row(&KeyRead::new(table, key, Lsn(lsn.0 - 1), DiskAccess::NonBlocking)) {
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
