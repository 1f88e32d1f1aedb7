//! A row that is handed from one submitted transaction to the next never shows or keeps an aborted value.

use bytes::Bytes;
use waterline_client::{Channel, Client, LockMode, Origin, Snapshot, Transaction, WaitPolicy};
use waterline_types::{ErrorKind, Lsn, Result, RowReader, Value};

use crate::cluster::{Cluster, TABLE, encode_key, encode_row};

const TASK_COUNT: u64 = 24;
const ATTEMPT_COUNT: u64 = 100;
/// An aborted transaction adds this much, so that any value derived from one stands out.
const ABORTED_INCREMENT: u64 = 1 << 32;

#[derive(Default)]
struct Observations {
    committed_values: Vec<u64>,
    hand_over_count: usize,
}

fn decode_counter(row: &Bytes) -> u64 {
    let Some(Ok(Value::Bytes(bytes))) = RowReader::new(row).next() else { panic!("malformed row {row:?}") };
    u64::from_le_bytes(bytes.try_into().unwrap())
}

/// Returns the new value, and whether the old one was handed over.
async fn add_to_counter(transaction: &mut Transaction<Channel>, increment: u64) -> Result<(u64, bool)> {
    transaction.speculate_without_cache().await?;
    let row = transaction.lock(TABLE, &encode_key(0), LockMode::NoKeyUpdate, WaitPolicy::Block, true).await?.unwrap();
    let value = decode_counter(&row.row) + increment;
    transaction.update(TABLE, encode_key(0), row.origin, Some(encode_row(value.to_le_bytes())), 0)?;
    Ok((value, row.origin == Origin::Committed(Lsn::MAX)))
}

async fn run_increments(client: Client, schema_lsn: Lsn, task_index: u64) -> Observations {
    let (mut transaction, mut observations) = (client.open_transaction(), Observations::default());
    for attempt in 0..ATTEMPT_COUNT {
        // The log aborts a commit with an outdated schema, which by then has handed its row over.
        let is_aborted = (task_index * 7 + attempt).is_multiple_of(40);
        let increment = if is_aborted { ABORTED_INCREMENT } else { 1 };
        let (value, was_handed_over) = add_to_counter(&mut transaction, increment).await.unwrap();
        let result = if was_handed_over && task_index == 0 {
            let read = transaction.get(TABLE, &encode_key(1), Snapshot::at(schema_lsn)).await;
            read.expect_err("a read must not follow an uncommitted row");
            Err(transaction.commit(schema_lsn).await.expect_err("a failed speculation must not commit"))
        } else {
            transaction.commit(if is_aborted { Lsn::ZERO } else { schema_lsn }).await
        };
        match result {
            Ok(_) => {
                observations.committed_values.push(value);
                observations.hand_over_count += usize::from(was_handed_over);
            }
            Err(error) => {
                assert!(error.kind == ErrorKind::SerializationFailure && (is_aborted || was_handed_over), "{error}");
                transaction.rollback().await.unwrap();
            }
        }
    }
    observations
}

#[tokio::test(flavor = "multi_thread")]
async fn committed_increments_are_consecutive_although_predecessors_abort() {
    let cluster = Cluster::start().await;
    let clients = [cluster.connect().await, cluster.connect().await];
    let mut transaction = clients[0].open_transaction();
    transaction.insert(TABLE, encode_key(0), encode_row(0u64.to_le_bytes()), 0).await.unwrap();
    transaction.commit(cluster.schema_lsn).await.unwrap();

    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..TASK_COUNT {
        tasks.spawn(run_increments(clients[index as usize % 2].clone(), cluster.schema_lsn, index));
    }
    let observations = tasks.join_all().await;

    let mut values: Vec<u64> = observations.iter().flat_map(|task| task.committed_values.clone()).collect();
    values.sort_unstable();
    assert_eq!(values, (1..=values.len() as u64).collect::<Vec<_>>());
    assert!(observations.iter().any(|task| task.hand_over_count > 0));
    let snapshot = Snapshot::at(transaction.fetch_read_position().await.unwrap().lsn);
    let row = transaction.get(TABLE, &encode_key(0), snapshot).await.unwrap().unwrap();
    assert_eq!(decode_counter(&row.row), values.len() as u64);
}
