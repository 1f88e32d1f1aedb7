//! The deferred checks of inserted keys.

use waterline_types::ErrorKind;

use crate::cluster::{Cluster, TABLE, encode_key, encode_row};

/// A second request could wait for the key while the first one's locks on later keys are held.
#[tokio::test(flavor = "multi_thread")]
async fn failed_check_is_reported_again_without_a_lock_request() {
    let cluster = Cluster::start().await;
    let mut transaction = cluster.connect().await.open_transaction();
    transaction.insert(TABLE, encode_key(1), encode_row("committed"), 0).await.unwrap();
    transaction.commit(cluster.schema_lsn).await.unwrap();

    let savepoint = transaction.create_savepoint().await.unwrap();
    for id in 0..3 {
        transaction.insert(TABLE, encode_key(id), encode_row("undone"), 0).await.unwrap();
    }
    let mut request_numbers = Vec::new();
    for _ in 0..2 {
        assert_eq!(transaction.check_inserts().await.unwrap_err().kind, ErrorKind::UniqueViolation);
        assert_eq!(transaction.take_violation().unwrap().key, encode_key(1));
        request_numbers.push(transaction.get_request_number());
    }
    assert_eq!(request_numbers[0], request_numbers[1]);

    transaction.rollback_to(savepoint).await.unwrap();
    transaction.insert(TABLE, encode_key(2), encode_row("committed"), 0).await.unwrap();
    transaction.check_inserts().await.unwrap();
}
