//! A speculation commits only if locks and a fresh snapshot would have given the same values.

use waterline_client::{Channel, Client, LockMode, Snapshot, Transaction, WaitPolicy};
use waterline_types::{ColumnMask, ErrorKind, Result, RowBuilder, RowReader, Value};

use crate::cluster::{Cluster, TABLE, encode_key};

async fn put_row(transaction: &mut Transaction<Channel>, id: i64, [first, second]: [&[u8]; 2]) -> Result<()> {
    let row = RowBuilder::new().push(Value::Bytes(first)).push(Value::Bytes(second)).to_bytes();
    match transaction.lock(TABLE, &encode_key(id), LockMode::NoKeyUpdate, WaitPolicy::Block, false).await? {
        Some(current) => transaction.update(TABLE, encode_key(id), current.origin, Some(row), 0),
        None => transaction.insert(TABLE, encode_key(id), row, 0).await,
    }
}

async fn commit_row(client: &Client, id: i64, values: [&str; 2]) {
    let mut transaction = client.open_transaction();
    let schema_lsn = transaction.fetch_read_position().await.unwrap().schema_lsn;
    put_row(&mut transaction, id, values.map(str::as_bytes)).await.unwrap();
    transaction.commit(schema_lsn).await.unwrap();
}

/// Copies the first column of row `source_id` to row `target_id` speculatively, and returns it. `interference` runs
/// between the read and the lock.
async fn copy_value(
    client: &Client,
    source_id: i64,
    target_id: i64,
    interference: impl Future<Output = ()>,
) -> Result<String> {
    let mut transaction = client.open_transaction();
    let (lsn, schema_lsn) = transaction.begin_speculation().unwrap();
    let (keys, columns) = ([encode_key(source_id)], ColumnMask::for_columns([0]));
    let source = transaction.get_columns(TABLE, &keys, columns, Snapshot::at(lsn)).await?.remove(0).unwrap();
    let Some(Ok(Value::Bytes(value))) = RowReader::new(&source.row).next() else { panic!("malformed {source:?}") };
    interference.await;
    let result = match put_row(&mut transaction, target_id, [value, b"copied"]).await {
        Ok(()) => transaction.commit(schema_lsn).await,
        Err(error) => Err(error),
    };
    transaction.rollback().await?;
    result.map(|_| String::from_utf8_lossy(value).into())
}

/// Returns two clients of a cluster whose rows 0 to 5 have the values "first" and "first".
async fn start_cluster() -> (Cluster, Client, Client) {
    let cluster = Cluster::start().await;
    let (client, other_client) = (cluster.connect().await, cluster.connect().await);
    for id in 0..6 {
        commit_row(&other_client, id, ["first", "first"]).await;
    }
    client.fetch_read_position().await.unwrap();
    (cluster, client, other_client)
}

fn assert_conflict<T: std::fmt::Debug>(result: Result<T>) {
    assert_eq!(result.unwrap_err().kind, ErrorKind::SerializationFailure);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_change_of_a_column_that_was_read_fails_the_commit() {
    let (_cluster, client, other_client) = start_cluster().await;
    for target_id in [0, 1] {
        let change_other_column = async {
            commit_row(&other_client, 0, ["first", &format!("before {target_id}")]).await;
            // Otherwise the lock on row 0 could be deferred for the replaced version.
            client.fetch_read_position().await.unwrap();
        };
        assert_eq!(copy_value(&client, 0, target_id, change_other_column).await.unwrap(), "first");
    }
    assert_conflict(copy_value(&client, 2, 3, commit_row(&other_client, 2, ["second", "first"])).await);
    client.fetch_read_position().await.unwrap();
    assert_eq!(copy_value(&client, 2, 3, async {}).await.unwrap(), "second");

    let delete_source = async {
        let mut transaction = other_client.open_transaction();
        let schema_lsn = transaction.fetch_read_position().await.unwrap().schema_lsn;
        let row = transaction.lock(TABLE, &encode_key(4), LockMode::Update, WaitPolicy::Block, true).await.unwrap();
        transaction.update(TABLE, encode_key(4), row.unwrap().origin, None, 0).unwrap();
        transaction.commit(schema_lsn).await.unwrap();
    };
    assert_conflict(copy_value(&client, 4, 5, delete_source).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_version_replaced_before_the_speculation_is_not_committed() {
    let (_cluster, client, other_client) = start_cluster().await;
    assert_eq!(copy_value(&client, 0, 1, async {}).await.unwrap(), "first");
    commit_row(&other_client, 0, ["second", "first"]).await;
    match copy_value(&client, 0, 2, async {}).await {
        Ok(value) => assert_eq!(value, "second"),
        result => assert_conflict(result),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deferred_lock_fails_unless_its_version_is_free_and_current() {
    let (cluster, client, other_client) = start_cluster().await;
    let defer_lock = async |id| {
        let mut transaction = client.open_transaction();
        let (lsn, _) = transaction.begin_speculation().unwrap();
        transaction.get(TABLE, &encode_key(id), Snapshot::at(lsn)).await.unwrap();
        put_row(&mut transaction, id, [b"lost", b"lost"]).await.unwrap();
        assert_eq!(transaction.get_request_number(), 0);
        transaction
    };
    let mut transaction = defer_lock(0).await;
    commit_row(&other_client, 0, ["first", "second"]).await;
    assert_conflict(transaction.commit(cluster.schema_lsn).await);

    let (mut transaction, mut holder) = (defer_lock(1).await, other_client.open_transaction());
    put_row(&mut holder, 1, [b"held", b"held"]).await.unwrap();
    assert_conflict(transaction.commit(cluster.schema_lsn).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_read_ends_a_lock_wait() {
    let (_cluster, client, other_client) = start_cluster().await;
    let mut holder = other_client.open_transaction();
    put_row(&mut holder, 1, [b"held", b"held"]).await.unwrap();
    assert_conflict(copy_value(&client, 0, 1, commit_row(&other_client, 0, ["second", "first"])).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_log_leader_rejects_reads_from_before_its_term() {
    let (cluster, client, other_client) = start_cluster().await;
    let change_source_and_leader = async {
        commit_row(&other_client, 0, ["second", "first"]).await;
        for node in ["log-0", "log-1", "log-2"] {
            cluster.run_command(&["local", "restart", node]);
        }
    };
    assert_conflict(copy_value(&client, 0, 1, change_source_and_leader).await);
}
