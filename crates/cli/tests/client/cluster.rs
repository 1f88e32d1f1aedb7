//! A local cluster without compute nodes, and a table with one integer key and two binary values.

use std::net::TcpListener;
use std::process::Command;

use bytes::Bytes;
use waterline_client::{Channel, Client, ScanOptions, Snapshot, Transaction};
use waterline_protocol::ClusterConfig;
use waterline_types::record::CatalogChange;
use waterline_types::{
    Column, ColumnType, Direction, KeyBuilder, KeyRange, Lsn, RowBuilder, SortOrder, TableDescriptor, TableId, Value,
};

pub const TABLE: TableId = TableId(1_000_000);
/// Has one integer column.
pub const COUNTERS: TableId = TableId(1_000_001);
const PORTS_PER_CLUSTER: u16 = 100;

pub struct Cluster {
    pub directory: tempfile::TempDir,
    pub schema_lsn: Lsn,
    /// Reserves the ports that follow it.
    _reservation: TcpListener,
}

impl Cluster {
    pub async fn start() -> Self {
        let reservation = loop {
            // Below the ports of `tests/harness`, which reserves them in another way.
            let mut first_ports = (6000..7000).step_by(PORTS_PER_CLUSTER.into());
            match first_ports.find_map(|port| TcpListener::bind(("127.0.0.1", port)).ok()) {
                Some(listener) => break listener,
                None => tokio::time::sleep(std::time::Duration::from_millis(100)).await,
            }
        };
        let base_port = format!("--base-port={}", reservation.local_addr().unwrap().port() + 1);
        let mut cluster =
            Self { directory: tempfile::tempdir().unwrap(), schema_lsn: Lsn::ZERO, _reservation: reservation };
        cluster.run_command(&["local", "start", &base_port, "--computes=0", "--set=settings.fold_interval_ms=200"]);
        let mut transaction = cluster.connect().await.open_transaction();
        transaction.add_catalog_change(CatalogChange::PutTable(TableDescriptor {
            id: TABLE,
            database: "postgres".into(),
            namespace: "public".into(),
            name: "items".into(),
            columns: ["value", "other_value"].map(|name| Column::new(name, ColumnType::Binary)).into(),
            ..TableDescriptor::default()
        }));
        transaction.add_catalog_change(CatalogChange::PutTable(TableDescriptor {
            id: COUNTERS,
            columns: vec![Column::new("value", ColumnType::Int64)],
            is_hidden: true,
            ..TableDescriptor::default()
        }));
        cluster.schema_lsn = transaction.commit(Lsn::ZERO).await.unwrap().unwrap();
        cluster
    }

    pub fn run_command(&self, arguments: &[&str]) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_waterline"));
        let output = command.args(arguments).arg("--dir").arg(self.directory.path()).output().unwrap();
        assert!(output.status.success() || std::thread::panicking(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    pub async fn connect(&self) -> Client {
        self.connect_with_delays(0).await
    }

    pub async fn connect_with_delays(&self, injected_delay_ms: u64) -> Client {
        let mut config = ClusterConfig::load(&self.directory.path().join("cluster.toml")).unwrap();
        config.settings.injected_delay_ms = injected_delay_ms;
        Client::connect_with_row_cache(&config, "test", 1 << 24, 1 << 24).await.unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.run_command(&["local", "stop"]);
    }
}

pub fn encode_key(id: i64) -> Bytes {
    KeyBuilder::new().push_int(id, SortOrder::ASCENDING).to_bytes()
}

pub fn encode_row(value: impl AsRef<[u8]>) -> Bytes {
    RowBuilder::new().push(Value::Bytes(value.as_ref())).push(Value::Null).to_bytes()
}

pub async fn scan_rows(
    transaction: &mut Transaction<Channel>,
    range: KeyRange,
    direction: Direction,
    snapshot: Snapshot,
) -> Vec<(Bytes, Bytes)> {
    let options = ScanOptions { direction, row_count_hint: Some(1), ..ScanOptions::default() };
    let mut scan = transaction.open_scan(TABLE, range, snapshot, options);
    let mut rows = Vec::new();
    while let Some(mut batch) = transaction.next_batch(&mut scan).await.unwrap() {
        while let Some(row) = batch.next_row() {
            rows.push((Bytes::copy_from_slice(row.key), Bytes::copy_from_slice(row.row)));
        }
    }
    rows
}
