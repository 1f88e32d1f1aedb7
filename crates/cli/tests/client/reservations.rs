//! A key that is inserted under a reservation, without a lock, is still unique and visible to the next lock request.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use waterline_client::{Channel, Client, LockMode, Transaction, WaitPolicy};
use waterline_types::record::SequenceDefinition;
use waterline_types::{ErrorKind, Lsn, Record, SequenceId};

use crate::cluster::{Cluster, TABLE, encode_key, encode_row};

const PAGE_SERVERS: [&str; 3] = ["pageserver-0", "pageserver-1", "pageserver-2"];

async fn allocate_ids(client: &Client) -> Range<i64> {
    let definition = SequenceDefinition { start: 1, increment: 1, min_value: 1, max_value: i64::MAX, is_cyclic: false };
    let record = Record::AllocateSequence { sequence: SequenceId(63), definition, count: 200 };
    let range = client.open_transaction().submit_record(record).await.unwrap().sequence_range.unwrap();
    range.first..range.first + i64::from(range.count)
}

async fn begin_insert(client: &Client, id: i64, is_speculative: bool) -> Transaction<Channel> {
    let mut transaction = client.open_transaction();
    if is_speculative {
        transaction.begin_speculation().unwrap();
    }
    transaction.insert(TABLE, encode_key(id), encode_row(""), 0).await.unwrap();
    transaction
}

async fn try_insert(client: &Client, id: i64, is_speculative: bool) -> bool {
    let mut transaction = begin_insert(client, id, is_speculative).await;
    let outcome = transaction.commit(Lsn::MAX).await;
    transaction.rollback().await.unwrap();
    let expected_kind = if is_speculative { ErrorKind::SerializationFailure } else { ErrorKind::UniqueViolation };
    outcome.inspect_err(|error| assert_eq!(error.kind, expected_kind, "{error}")).is_ok()
}

/// A change of leader or lock owner may fail a speculation. If a failed attempt has committed, all later ones fail.
/// Returns the number of failed attempts.
async fn insert_speculatively(client: &Client, id: i64) -> usize {
    for failure_count in 0..3 {
        if try_insert(client, id, true).await {
            return failure_count;
        }
        client.fetch_read_position().await.unwrap();
    }
    panic!("every speculative insert of key {id} failed");
}

/// Inserts enough of `ids` that the rest are usually reserved afterwards.
async fn start_reservation(client: &Client, ids: &mut Range<i64>) {
    for id in ids.take(20) {
        insert_speculatively(client, id).await;
    }
}

async fn connect_clients(cluster: &Cluster, injected_delay_ms: u64) -> [Client; 2] {
    let clients = [cluster.connect_with_delays(injected_delay_ms).await, cluster.connect().await];
    for client in &clients {
        client.fetch_read_position().await.unwrap();
    }
    clients
}

#[tokio::test(flavor = "multi_thread")]
async fn reserved_key_is_inserted_without_a_page_server() {
    let cluster = Cluster::start().await;
    let [client, _] = connect_clients(&cluster, 0).await;
    // On a busy machine a reservation may not be ready in time, or may expire.
    for _ in 0..5 {
        let mut ids = allocate_ids(&client).await;
        start_reservation(&client, &mut ids).await;
        cluster.run_command(&[&["local", "pause"], &PAGE_SERVERS[..]].concat());
        let outcome = tokio::time::timeout(Duration::from_secs(1), try_insert(&client, ids.start, true)).await;
        cluster.run_command(&[&["local", "resume"], &PAGE_SERVERS[..]].concat());
        if outcome == Ok(true) {
            return;
        }
    }
    panic!("every insert waited for the paused page servers");
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_exist_or_are_locked_are_not_inserted_again() {
    let cluster = Cluster::start().await;
    let [client, other_client] = connect_clients(&cluster, 0).await;
    for other_client in [&client, &other_client] {
        let mut ids = allocate_ids(&client).await;
        let [old_id, old_locked_id, claimed_id, locked_id] = std::array::from_fn(|_| ids.next_back().unwrap());
        assert!(try_insert(other_client, old_id, false).await);
        let mut holder = begin_insert(other_client, old_locked_id, false).await;
        holder.check_inserts().await.unwrap();
        start_reservation(&client, &mut ids).await;
        insert_speculatively(&client, claimed_id).await;
        for id in [old_id, old_locked_id, claimed_id] {
            assert!(!try_insert(&client, id, true).await, "{id}");
        }
        holder.insert(TABLE, encode_key(locked_id), encode_row(""), 0).await.unwrap();
        holder.check_inserts().await.unwrap();
        assert!(!try_insert(&client, locked_id, true).await);
        holder.commit(cluster.schema_lsn).await.unwrap();
        insert_speculatively(&client, ids.start).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lock_finds_a_key_as_soon_as_its_insert_is_acknowledged() {
    let cluster = Cluster::start().await;
    let [client, other_client] = connect_clients(&cluster, 0).await;
    let mut failure_count = 0;
    for id in allocate_ids(&client).await {
        failure_count += insert_speculatively(&client, id).await;
        let mut transaction = [&client, &other_client][id as usize % 2].open_transaction();
        let row = transaction.lock(TABLE, &encode_key(id), LockMode::Update, WaitPolicy::Block, false).await;
        assert!(row.unwrap().is_some(), "{id}");
    }
    // A retry may take a lock instead of the reservation, and so would not test it.
    assert!(failure_count <= 10, "{failure_count} attempts at 200 speculative inserts failed");
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_inserts_of_a_reserved_key_commit_exactly_once() {
    let cluster = Cluster::start().await;
    let clients = connect_clients(&cluster, 3).await;
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..40 {
        let [client, other_client] = [0, index % 2].map(|index| clients[index].clone());
        tasks.spawn(async move {
            let mut ids = allocate_ids(&client).await;
            start_reservation(&client, &mut ids).await;
            let mut outcomes = BTreeMap::new();
            for id in ids.take(10) {
                outcomes.insert(id, tokio::join!(try_insert(&other_client, id, false), try_insert(&client, id, true)));
            }
            outcomes
        });
    }
    for (id, (is_locked_insert_committed, is_speculation_committed)) in tasks.join_all().await.into_iter().flatten() {
        assert_ne!(is_locked_insert_committed, is_speculation_committed, "{id}");
    }
}
