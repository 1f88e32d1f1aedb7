//! A planned move of a shard fails no transaction.

use waterline_client::{LockMode, WaitPolicy};

use crate::cluster::{Cluster, TABLE, encode_key, encode_row};

#[tokio::test(flavor = "multi_thread")]
async fn released_locks_do_not_tie_a_transaction_to_their_owner() {
    let cluster = Cluster::start().await;
    let mut transaction = cluster.connect().await.open_transaction();
    let savepoint = transaction.create_savepoint().await.unwrap();
    for id in 0..32 {
        transaction.insert(TABLE, encode_key(id), encode_row("undone"), 0).await.unwrap();
    }
    transaction.check_inserts().await.unwrap();
    transaction.rollback_to(savepoint).await.unwrap();
    for id in 32..64 {
        let row = transaction.lock(TABLE, &encode_key(id), LockMode::Update, WaitPolicy::Block, true).await.unwrap();
        assert!(row.is_none());
    }

    cluster.run_command(&["hand-over", "pageserver-0"]);

    transaction.insert(TABLE, encode_key(0), encode_row("committed"), 0).await.unwrap();
    assert!(transaction.commit(cluster.schema_lsn).await.unwrap().is_some());
}
