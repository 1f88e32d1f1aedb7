//! Measures the store and the lock table on one thread, with rows shaped like the reference workload's.
//!
//! Usage: `cargo run --release -p waterline-pageserver --example roofline -- DIRECTORY [ORDER_COUNT]`

use std::ops::ControlFlow;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::Rng;
use waterline_pageserver::locks::{LockLimits, LockTable};
use waterline_pageserver::store::{DiskAccess, HistoryLimit, KeyRead, Lookup, ScanBounds, Store, StoreOptions};
use waterline_protocol::page::{Lock, LockMode, LockTarget, LockWait};
use waterline_types::{
    Direction, Epoch, KeyBuilder, KeyRange, Lsn, Replaced, RowBuilder, SHARD_COUNT, SessionId, ShardSet, SortOrder,
    TableId, TransactionId, Value, Write, WriteBatch,
};

const CUSTOMERS: TableId = TableId(100);
const ORDERS: TableId = TableId(101);
const ORDER_LINES: TableId = TableId(102);
const CUSTOMER_INDEX: TableId = TableId(103);
const CUSTOMER_COUNT: i64 = 500_000;
const ROWS_PER_ORDER: usize = 6;
const PROBE_COUNT: usize = 1_000_000;
const MIB: u64 = 1024 * 1024;

fn build_key(components: &[i64]) -> Bytes {
    let mut builder = KeyBuilder::new();
    components.iter().fold(&mut builder, |builder, &value| builder.push_int(value, SortOrder::ASCENDING)).to_bytes()
}

fn build_row(integer_count: usize, text: &str) -> Bytes {
    let mut builder = RowBuilder::new();
    for _ in 0..integer_count {
        builder.push(Value::Int(rand::random_range(0..1_000_000)));
    }
    builder.push(Value::Bytes(text.as_bytes())).to_bytes()
}

fn build_order(order_id: i64) -> WriteBatch {
    let customer_id = rand::random_range(0..CUSTOMER_COUNT);
    let address = format!("{customer_id} Market Street, Springfield, EUR, europe-west");
    let mut rows = vec![
        (CUSTOMERS, build_key(&[customer_id]), build_row(4, &format!("customer{customer_id}@example.com {address}"))),
        (ORDERS, build_key(&[order_id]), build_row(11, &format!("placed {address} pay_{:x}", rand::random::<u64>()))),
        (CUSTOMER_INDEX, build_key(&[customer_id, order_id]), Bytes::new()),
    ];
    rows.extend((1..=3).map(|line| (ORDER_LINES, build_key(&[order_id, line]), build_row(4, ""))));
    rows.iter().map(|(table, key, row)| Write::new(*table, key, Replaced::Unknown, Some(row))).collect()
}

fn measure<T>(name: &str, operation_count: usize, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    println!("{name:<44} {:>7.0} ns", start.elapsed().as_nanos() as f64 / operation_count as f64);
    result
}

fn measure_reads(name: &str, store: &Store, ids: std::ops::Range<i64>, is_present: bool) -> Result<()> {
    let mut random = rand::rng();
    let keys: Vec<Bytes> = (0..PROBE_COUNT).map(|_| build_key(&[random.random_range(ids.clone())])).collect();
    measure(name, keys.len(), || {
        keys.iter().try_for_each(|key| {
            let read = KeyRead::new(ORDERS, key, Lsn::MAX, DiskAccess::Blocking);
            let lookup = store.get_view().read_row(&read)?;
            ensure!(
                matches!(lookup, Lookup::Found(version) if version.is_some() == is_present),
                "wrong row for {key:?}"
            );
            Ok(())
        })
    })
}

fn measure_locks() {
    let session = SessionId(1);
    let mut locks =
        LockTable::new(LockLimits { escalation_row_count: 8192, max_key_hash_count: 0, max_row_waiter_count: 1 });
    locks.open_session(session);
    locks.set_epochs(vec![Some(Epoch(1)); SHARD_COUNT]);
    let get_transaction = |index: usize| TransactionId { session, slot: index as u32 % 1000, sequence: index as u64 };
    let build_request = |index: usize| {
        let key = build_key(&[index as i64]);
        let targets = vec![LockTarget { table: ORDERS, key, mode: LockMode::Update, returns_row: true }];
        Lock {
            transaction: get_transaction(index),
            request_number: 1,
            targets,
            wait: LockWait::Always,
            accepts_hand_over: false,
            replaced_number: None,
            min_lsn: Lsn(1),
        }
    };
    let requests: Vec<Lock> = (0..PROBE_COUNT).map(build_request).collect();
    measure("lock and release, 500 transactions open", PROBE_COUNT, || {
        for (index, request) in requests.into_iter().enumerate() {
            assert!(locks.acquire_locks(request, ()).is_some_and(|completion| completion.result.is_ok()));
            index.checked_sub(500).into_iter().for_each(|index| locks.apply_outcome(get_transaction(index)));
        }
    });
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let directory = tempfile::tempdir_in(arguments.next().context("usage: roofline DIRECTORY [ORDER_COUNT]")?)?;
    let order_count: i64 = arguments.next().map_or(Ok(2_000_000), |count| count.parse())?;
    let row_count = order_count as usize * ROWS_PER_ORDER;
    let (store, _) = Store::open(StoreOptions {
        eviction_bytes: u64::MAX,
        max_resident_bytes: 0,
        directory: directory.path().to_owned(),
        disk_budget_bytes: 64 * 1024 * MIB,
        memory_table_bytes: 128 * MIB,
        page_cache_bytes: 64 * MIB,
        index_budget_bytes: 1024 * MIB,
    })?;
    store.serve_shards(&ShardSet::ALL, Lsn::ZERO);
    let batches: Vec<WriteBatch> = (0..order_count).map(build_order).collect();
    let commits: Vec<(Lsn, &WriteBatch)> = (1..).map(Lsn).zip(&batches).collect();
    measure("replay, per row", row_count, || {
        commits.chunks(32).for_each(|step| store.apply_commits(step, &ShardSet::ALL))
    });
    measure_reads("read, memory table", &store, order_count - 1000..order_count, true)?;
    store.freeze_memory_table();
    measure("flush, per row", row_count, || -> Result<()> {
        while store.flush_memory_table()? {}
        Ok(())
    })?;
    let usage = store.get_usage(Lsn::ZERO);
    let log_bytes: usize = batches.iter().map(|batch| batch.as_bytes().len()).sum();
    let [log_bytes, disk_bytes, index_bytes] =
        [log_bytes as u64, usage.disk_bytes, usage.index_bytes].map(|bytes| bytes / order_count as u64);
    println!("bytes per order: {log_bytes} in the log, {disk_bytes} on disk, {index_bytes} of index");
    measure_reads("insert check, new key", &store, order_count..2 * order_count, false)?;
    measure_reads("read, cached page", &store, 0..100_000, true)?;
    measure_reads("read, mostly uncached pages", &store, 0..order_count, true)?;
    let (range, direction, lsn) = (KeyRange::ALL, Direction::Forward, Lsn::MAX);
    let bounds = ScanBounds {
        table: CUSTOMER_INDEX,
        range,
        direction,
        shards: ShardSet::ALL,
        base_lsn: Lsn::ZERO,
        lsn,
        retained_lsn: lsn,
        disk_access: DiskAccess::Blocking,
    };
    let scan = || store.get_view().scan_versions(&bounds, |_| Ok(ControlFlow::Continue(())));
    ensure!(measure("scan of interleaved layers, per row", order_count as usize, scan)?.is_continue());
    measure("merging, per stored row", row_count, || -> Result<()> {
        while store.merge_layers(&HistoryLimit::default())? {}
        Ok(())
    })?;
    measure_locks();
    Ok(())
}
