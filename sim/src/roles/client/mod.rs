//! A compute node: the production [`Client`] with a row cache, and backends that run random transactions on it.

mod backend;
mod block;
mod gateway;
mod ordered_sequence;
mod sales;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use object_store::memory::InMemory;
use waterline_client::Client;
use waterline_columnar::ColumnStore;
use waterline_protocol::ClusterConfig;
use waterline_types::record::CatalogChange;
use waterline_types::{Column, ColumnType, Commit, Record, SessionId, TableDescriptor, TransactionId};

use self::backend::Backend;
use self::ordered_sequence::{CREATE_SEQUENCE, check_sequence_values};
use crate::Scenario;
use crate::model::TABLE;
use crate::world::{Host, World};

const BACKEND_COUNT: usize = 5;
const ROW_CACHE_BYTES: u64 = 64 << 10;

/// Must finish before a client starts.
pub async fn create_table(host: &Host) {
    let response = host.submit_record(Record::OpenSession { client_name: host.name.to_string() }).await;
    let session = SessionId(response.expect("a session always opens").lsn.0);
    let table =
        TableDescriptor { id: TABLE, columns: vec![Column::new("value", ColumnType::Binary)], ..Default::default() };
    let transaction = TransactionId { session, slot: 0, sequence: 1 };
    let commit = Commit {
        transaction,
        catalog_changes: vec![CatalogChange::PutTable(table), CREATE_SEQUENCE],
        ..Default::default()
    };
    host.submit_record(Record::Commit(commit)).await.expect("no fault is injected yet");
}

/// The client uses only the nodes and the settings, because it is given its transport and its object store.
fn build_config(world: &World) -> ClusterConfig {
    let mut text = String::from(
        "credentials = { cluster_secret = '', postgres_password = '', analytics_token = '' }
        [object_store]
        endpoint = ''
        region = ''
        bucket = ''
        read_write = { access_key_id = '', secret_access_key = '' }",
    );
    for role in ["log", "pageserver"] {
        for name in world.list_machines(role) {
            text += &format!("\n[[node]]\nname = '{name}'\nrole = '{role}'\naddress = '{name}'");
            text += "\nadmin_address = ''\ndata_directory = ''";
        }
    }
    toml::from_str(&text).expect("the configuration is well-formed")
}

pub fn start_client(host: Host) {
    let transport = host.create_transport();
    host.clone().spawn_runtime(async move {
        let world = &*host.world;
        // The simulated page servers evict nothing, so no read needs a column file.
        let column_store = ColumnStore::new(Arc::new(InMemory::new()), 0);
        let config = build_config(world);
        let client = loop {
            let connection =
                Client::connect_with_transport(&config, &host.name, &transport, column_store.clone(), ROW_CACHE_BYTES);
            if let Ok(client) = connection.await {
                break client;
            }
        };
        let free_ids = sales::FreeIds::default();
        let backends = (0..BACKEND_COUNT).map(|_| Backend::new(world, &client, &free_ids).run_transactions());
        futures::join!(
            join_all(backends),
            check_read_positions(world, &client),
            report_remaining_locks(&host, &client),
            check_sequence_values(world, &client),
            run_directed_transactions(&host, &client, &free_ids)
        );
    });
}

async fn run_directed_transactions(host: &Host, client: &Client, free_ids: &sales::FreeIds) {
    let mut transactions = FuturesUnordered::new();
    if !matches!(host.world.scenario, Scenario::LockRecovery | Scenario::LateLockRequests) {
        return;
    }
    loop {
        for transaction in host.world.directed_transactions.borrow_mut().remove(&host.name).unwrap_or_default() {
            let mut backend = Backend::new(&host.world, client, free_ids);
            transactions.push(async move { backend.run_directed_transaction(transaction).await });
        }
        let mut endless_stream = transactions.by_ref().chain(futures::stream::pending());
        let _ = tokio::time::timeout(Duration::from_millis(50), endless_stream.next()).await;
    }
}

async fn report_remaining_locks(host: &Host, client: &Client) {
    loop {
        if host.world.is_load_stopped.get() {
            let description = match client.count_lock_records() {
                0 => String::new(),
                count => format!("{count} open transactions and recorded locks"),
            };
            host.world.remaining_locks.borrow_mut().insert(host.name.clone(), description);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn check_read_positions(world: &World, client: &Client) {
    loop {
        let committed_lsn = world.model.borrow().get_lsn();
        if let Ok(position) = client.fetch_read_position().await {
            let lsn = position.lsn;
            assert!(lsn >= committed_lsn, "stale read position: {lsn}, requested after {committed_lsn} was committed");
        }
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
}
