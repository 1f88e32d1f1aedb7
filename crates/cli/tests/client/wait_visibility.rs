//! Every read after a lock or an insert sees the commit of the key's previous holder, in each mode of a transaction.

use waterline_client::{Channel, Client, LockMode, Snapshot, Transaction, WaitPolicy};
use waterline_types::{Direction, ErrorKind, KeyRange, Lsn, Result};

use crate::cluster::{Cluster, TABLE, encode_key, encode_row, scan_rows};

const PAIR_COUNT: i64 = 8;
const ROUND_COUNT: i64 = 40;
const MAX_DELAY_MS: u64 = 15;

#[derive(Clone, Copy)]
enum Mutex {
    RowLock,
    InsertedKey,
}

/// Takes the mutex `id`, and returns whether the row `-id` exists afterwards.
async fn lock_and_read(transaction: &mut Transaction<Channel>, mutex: Mutex, id: i64) -> Result<bool> {
    let key = encode_key(id);
    match mutex {
        Mutex::RowLock => drop(transaction.lock(TABLE, &key, LockMode::Update, WaitPolicy::Block, true).await?),
        Mutex::InsertedKey => {
            transaction.insert(TABLE, key.clone(), encode_row(""), 0).await?;
            transaction.update(TABLE, key, waterline_client::Origin::Own { number: 0, command: 0 }, None, 1)?;
        }
    }
    let snapshot = Snapshot::at(transaction.get_next_snapshot_lsn().await?);
    if id % 2 == 0 {
        return Ok(transaction.get(TABLE, &encode_key(-id), snapshot).await?.is_some());
    }
    transaction.validate_speculation().await?;
    Ok(!scan_rows(transaction, KeyRange::for_key(&encode_key(-id)), Direction::Forward, snapshot).await.is_empty())
}

/// Returns how many speculations succeeded.
async fn run_races([holder_client, client]: [Client; 2], schema_lsn: Lsn, mutex: Mutex, first_id: i64) -> usize {
    let mut holder = holder_client.open_transaction();
    let mut waiter = client.open_transaction();
    let mut speculation_count = 0;
    for id in first_id..first_id + ROUND_COUNT {
        if let Mutex::RowLock = mutex {
            holder.insert(TABLE, encode_key(id), encode_row(""), 0).await.unwrap();
            let lsn = holder.commit(schema_lsn).await.unwrap().unwrap();
            client.read_rows(TABLE, &[encode_key(id)], lsn).await.unwrap();
        }
        assert!(!lock_and_read(&mut holder, mutex, id).await.unwrap());
        holder.insert(TABLE, encode_key(-id), encode_row(""), 2).await.unwrap();
        let run_waiter = async {
            waiter.begin_speculation().unwrap();
            let result = lock_and_read(&mut waiter, mutex, id).await;
            speculation_count += usize::from(result.is_ok());
            let Err(error) = result else { return result };
            assert_eq!(error.kind, ErrorKind::SerializationFailure);
            waiter.rollback().await?;
            lock_and_read(&mut waiter, mutex, id).await
        };
        let (is_visible, outcome) = tokio::join!(run_waiter, holder.commit(schema_lsn));
        outcome.unwrap();
        assert!(is_visible.unwrap(), "the holder of mutex {id} did not see its predecessor's commit");
        waiter.rollback().await.unwrap();
    }
    speculation_count
}

async fn check_mutex(mutex: Mutex) {
    let cluster = Cluster::start().await;
    let clients = [cluster.connect().await, cluster.connect_with_delays(MAX_DELAY_MS).await];
    clients[1].fetch_read_position().await.unwrap();
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..PAIR_COUNT {
        tasks.spawn(run_races(clients.clone(), cluster.schema_lsn, mutex, 1 + index * ROUND_COUNT));
    }
    assert!(tasks.join_all().await.iter().sum::<usize>() > 0, "no speculation succeeded");
}

#[tokio::test(flavor = "multi_thread")]
async fn read_after_a_row_lock_sees_the_previous_holder() {
    check_mutex(Mutex::RowLock).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_after_an_insert_sees_the_previous_holder() {
    check_mutex(Mutex::InsertedKey).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_after_a_violation_sees_the_duplicate() {
    let cluster = Cluster::start().await;
    let client = cluster.connect().await;
    let [mut first, mut second] = [client.open_transaction(), client.open_transaction()];
    second.fetch_read_position().await.unwrap();
    first.insert(TABLE, encode_key(1), encode_row("first"), 0).await.unwrap();
    first.commit(cluster.schema_lsn).await.unwrap();

    let savepoint = second.create_savepoint().await.unwrap();
    second.insert(TABLE, encode_key(1), encode_row("second"), 0).await.unwrap();
    assert_eq!(second.check_inserts().await.unwrap_err().kind, ErrorKind::UniqueViolation);
    second.rollback_to(savepoint).await.unwrap();
    let snapshot = Snapshot::at(second.get_next_snapshot_lsn().await.unwrap());
    assert_eq!(second.get(TABLE, &encode_key(1), snapshot).await.unwrap().unwrap().row, encode_row("first"));
}
