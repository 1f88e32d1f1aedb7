//! A speculation commits only if locks and a fresh snapshot would have given the same values.

use bytes::Bytes;
use waterline_client::{Channel, Client, LockMode, Snapshot, Transaction, WaitPolicy};
use waterline_types::{ErrorKind, Lsn, Result};

use crate::cluster::{Cluster, TABLE, encode_key, encode_row};

async fn put_row(transaction: &mut Transaction<Channel>, id: i64, row: Bytes) -> Result<()> {
    match transaction.lock(TABLE, &encode_key(id), LockMode::NoKeyUpdate, WaitPolicy::Block, false).await? {
        Some(current) => transaction.update(TABLE, encode_key(id), current.origin, Some(row), 0),
        None => transaction.insert(TABLE, encode_key(id), row, 0).await,
    }
}

async fn commit_row(client: &Client, id: i64, value: &str) {
    let mut transaction = client.open_transaction();
    let schema_lsn = transaction.fetch_read_position().await.unwrap().schema_lsn;
    put_row(&mut transaction, id, encode_row(value)).await.unwrap();
    transaction.commit(schema_lsn).await.unwrap();
}

/// Copies row `source_id` to row `target_id` speculatively, with `interference` between its reads and its commit.
async fn copy_row(
    client: &Client,
    source_id: i64,
    target_id: i64,
    interference: impl Future<Output = ()>,
) -> Result<Bytes> {
    let mut transaction = client.open_transaction();
    let (lsn, schema_lsn): (Lsn, Lsn) = transaction.begin_speculation().unwrap();
    let source = transaction.get(TABLE, &encode_key(source_id), Snapshot::at(lsn)).await?.unwrap();
    put_row(&mut transaction, target_id, source.row.clone()).await?;
    assert!(transaction.is_speculating());
    interference.await;
    let result = transaction.commit(schema_lsn).await;
    transaction.rollback().await?;
    result.map(|_| source.row)
}

#[tokio::test(flavor = "multi_thread")]
async fn stale_reads_and_lost_races_fail_validation() {
    let cluster = Cluster::start().await;
    let (client, other_client) = (cluster.connect().await, cluster.connect().await);
    for id in 0..6 {
        commit_row(&other_client, id, "first").await;
    }
    client.fetch_read_position().await.unwrap();
    assert_eq!(copy_row(&client, 0, 1, async {}).await.unwrap(), encode_row("first"));
    let assert_failure = |result: Result<Bytes>| assert_eq!(result.unwrap_err().kind, ErrorKind::SerializationFailure);

    // The cache still has the version that an acknowledged commit replaced.
    commit_row(&other_client, 0, "second").await;
    assert_failure(copy_row(&client, 0, 2, async {}).await);
    assert_eq!(copy_row(&client, 0, 2, async {}).await.unwrap(), encode_row("second"));

    // Row 0 now counts as contended, and a speculation that reads it takes its locks at once.
    assert_failure(copy_row(&client, 5, 3, commit_row(&other_client, 3, "changed")).await);

    let mut holder = other_client.open_transaction();
    assert_failure(copy_row(&client, 5, 4, async { put_row(&mut holder, 4, encode_row("held")).await.unwrap() }).await);
}
