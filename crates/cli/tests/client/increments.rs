//! Increments of one row commit in any order, and exclusive writers and bounds still see every one of them.

use std::time::Duration;

use bytes::Bytes;
use waterline_client::{Channel, Client, LockMode, Snapshot, Transaction, WaitPolicy};
use waterline_protocol::marks::Verdict;
use waterline_types::increment::ColumnChange;
use waterline_types::{ColumnMask, ErrorKind, Lsn, Result, RowBuilder, RowReader, Value};

use crate::cluster::{COUNTERS, Cluster, encode_key};

const LONG_TIMEOUT: Duration = Duration::from_secs(60);

fn encode_counter(value: i64) -> Bytes {
    RowBuilder::new().push(Value::Int(value)).to_bytes()
}

fn decode_counter(row: &[u8]) -> i64 {
    let Some(Ok(Value::Int(value))) = RowReader::new(row).next() else { panic!("malformed row {row:?}") };
    value
}

/// Also puts the row in the client's cache.
async fn read_counter(client: &Client) -> i64 {
    let lsn = client.fetch_read_position().await.unwrap().lsn;
    decode_counter(&client.read_rows(COUNTERS, &[encode_key(0)], lsn).await.unwrap()[0].as_ref().unwrap().row)
}

async fn start_cluster(value: i64) -> (Cluster, [Client; 2]) {
    let cluster = Cluster::start().await;
    let clients = [cluster.connect().await, cluster.connect_with_delays(5).await];
    let mut transaction = clients[0].open_transaction();
    transaction.insert(COUNTERS, encode_key(0), encode_counter(value), 0).await.unwrap();
    transaction.commit(cluster.schema_lsn).await.unwrap();
    for client in &clients {
        read_counter(client).await;
    }
    (cluster, clients)
}

fn begin_increment(client: &Client, delta: i64, lock_timeout: Duration) -> Transaction<Channel> {
    let mut transaction = client.open_transaction();
    let key = encode_key(0);
    transaction.begin_speculation().unwrap();
    let row = transaction.read_for_increment(COUNTERS, &key, ColumnMask::for_columns([])).unwrap().unwrap();
    let changes = [(0, ColumnChange::Add { delta, min: 0, max: i64::MAX })][..].into();
    let new_row = encode_counter(decode_counter(&row.row) + delta);
    assert!(transaction.try_increment((COUNTERS, &key, row.origin), &new_row, changes, lock_timeout, 0).unwrap());
    transaction
}

async fn begin_exclusive_update(client: &Client, delta: i64) -> Transaction<Channel> {
    let mut transaction = client.open_transaction();
    let key = encode_key(0);
    let row = transaction.lock(COUNTERS, &key, LockMode::NoKeyUpdate, WaitPolicy::Block, true).await.unwrap().unwrap();
    transaction.update(COUNTERS, key, row.origin, Some(encode_counter(decode_counter(&row.row) + delta)), 0).unwrap();
    transaction
}

fn assert_conflict(result: Result<Option<Lsn>>) {
    assert_eq!(result.unwrap_err().kind, ErrorKind::SerializationFailure);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_version_is_the_sum_of_the_commits_before_it() {
    let (cluster, clients) = start_cluster(0).await;
    let schema_lsn = cluster.schema_lsn;
    let mut tasks = tokio::task::JoinSet::new();
    for delta in 1..=24 {
        let client = clients[delta as usize % 2].clone();
        tasks.spawn(async move {
            let mut commits = Vec::new();
            for index in 0..100 {
                let mut transaction = match (index + delta) % 25 {
                    0 => begin_exclusive_update(&client, delta).await,
                    _ => begin_increment(&client, delta, LONG_TIMEOUT),
                };
                let mut result = transaction.commit(schema_lsn).await;
                // On a slow machine the wait for a holder expires. A gateway then runs the batch again with a lock.
                if result.as_ref().is_err_and(|error| Verdict::from_error(error) == Some(Verdict::RowMarked)) {
                    result = begin_exclusive_update(&client, delta).await.commit(schema_lsn).await;
                }
                commits.push((result.unwrap().unwrap(), delta));
            }
            commits
        });
    }
    let mut commits = tasks.join_all().await.concat();
    commits.sort_unstable();
    let mut sum = 0;
    for (lsn, delta) in commits {
        sum += delta;
        let version = clients[0].read_rows(COUNTERS, &[encode_key(0)], lsn).await.unwrap().remove(0).unwrap();
        assert_eq!((version.lsn, decode_counter(&version.row)), (lsn, sum));
    }
    cluster.run_command(&["tier", "--evict"]);
    cluster.run_command(&["verify", "--bucket-only"]);
    assert_eq!(read_counter(&clients[0]).await, sum);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_decrements_stop_at_the_bound() {
    let (cluster, clients) = start_cluster(20).await;
    let schema_lsn = cluster.schema_lsn;
    let transactions: Vec<_> = (0..50).map(|index| begin_increment(&clients[index % 2], -1, LONG_TIMEOUT)).collect();
    let commits = transactions.into_iter().map(|mut transaction| async move { transaction.commit(schema_lsn).await });
    let outcomes = commits.collect::<tokio::task::JoinSet<_>>().join_all().await;
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 20);
    assert_eq!(read_counter(&clients[0]).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn increment_fails_if_its_outdated_result_was_observed_or_the_row_stays_locked() {
    let (cluster, [client, other_client]) = start_cluster(0).await;
    let [mut reader, mut validator, mut blocked] =
        std::array::from_fn(|_| begin_increment(&client, 1, Duration::from_millis(20)));
    begin_increment(&other_client, 10, LONG_TIMEOUT).commit(cluster.schema_lsn).await.unwrap();

    reader.get(COUNTERS, &encode_key(0), Snapshot::at(Lsn::ZERO)).await.unwrap();
    assert_conflict(reader.commit(cluster.schema_lsn).await);
    reader.rollback().await.unwrap();
    assert_conflict(validator.validate_speculation().await.map(|()| None));
    validator.rollback().await.unwrap();

    let mut holder = other_client.open_transaction();
    holder.lock(COUNTERS, &encode_key(0), LockMode::Share, WaitPolicy::Block, true).await.unwrap();
    assert_conflict(blocked.commit(cluster.schema_lsn).await);
    assert_eq!(read_counter(&client).await, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_log_leader_loses_no_increment_from_before_its_term() {
    let (cluster, [client, other_client]) = start_cluster(0).await;
    let mut transaction = begin_increment(&client, 1, LONG_TIMEOUT);
    begin_increment(&other_client, 10, LONG_TIMEOUT).commit(cluster.schema_lsn).await.unwrap();
    for node in ["log-0", "log-1", "log-2"] {
        cluster.run_command(&["local", "restart", node]);
    }
    // The commit reads the row again, unless the leader accepts no lock-free commit yet.
    let expected = match transaction.commit(cluster.schema_lsn).await {
        Ok(_) => 11,
        Err(error) if matches!(error.kind, ErrorKind::SerializationFailure | ErrorKind::SessionFenced) => 10,
        Err(error) => panic!("{error}"),
    };
    assert_eq!(read_counter(&client).await, expected);
}
