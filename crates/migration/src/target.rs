//! Superuser connections to the compute nodes, in which no ordinary trigger, rule or foreign key action fires.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::SslMode;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Config, Row};

use crate::tls::create_tls_connector;
use crate::{MINIMAL_OPTIONS, SESSION_OPTIONS};

/// A failed statement is not logged, because it can contain secrets, such as the values of the source's settings.
const TARGET_OPTIONS: &str = "-c session_replication_role=replica -c event_triggers=off -c transaction_timeout=0 \
    -c check_function_bodies=off -c waterline.enable_speculation=off -c waterline.enable_executor_reuse=off \
    -c log_min_error_statement=panic";
/// Objects that a dump gives no owner, such as extensions, then belong to the bootstrap superuser.
const SET_ROLE: &str = "SELECT set_config('role', pg_get_userbyid(10), false)";
/// A node of an earlier release would accept the role settings as placeholders, and run owners' functions as the superuser.
const HAS_ROLE_SETTINGS: &str = "SELECT current_setting('waterline.supplied_generated_columns', true) IS NOT NULL";
const COPY_MESSAGE_BYTES: usize = 64 << 10;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
pub const INVALID_CATALOG_NAME: &str = "3D000";
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

static NEXT_NODE_INDEX: AtomicUsize = AtomicUsize::new(0);

pub struct ClusterAccess {
    /// The host and port of each compute node.
    pub addresses: Vec<(String, u16)>,
    pub user: String,
    pub password: String,
    /// In PEM format, if the cluster uses TLS.
    pub trusted_certificates: Option<Vec<u8>>,
}

#[derive(Clone)]
pub struct TargetDatabase {
    pub name: String,
    /// Is called for each connection, because secrets, authorities and nodes change during a migration.
    read_access: Arc<dyn Fn() -> Result<ClusterAccess> + Send + Sync>,
    session_options: &'static str,
}

impl TargetDatabase {
    pub fn new(name: &str, read_access: impl Fn() -> Result<ClusterAccess> + Send + Sync + 'static) -> Self {
        Self { name: name.to_owned(), read_access: Arc::new(read_access), session_options: SESSION_OPTIONS }
    }

    pub fn with_name(&self, name: &str) -> Self {
        Self { name: name.to_owned(), ..self.clone() }
    }

    /// Its connections lack the options that give values one text form.
    pub fn with_default_settings(&self) -> Self {
        Self { session_options: MINIMAL_OPTIONS, ..self.clone() }
    }

    async fn connect_to_node(&self, address: &(String, u16)) -> Result<Connection> {
        let ((host, port), access) = (address, (self.read_access)()?);
        let tls = create_tls_connector(access.trusted_certificates.as_deref())?;
        let mut config = Config::new();
        config.host(host).port(*port).dbname(&self.name).user(&access.user).password(&access.password);
        config.options(format!("{} {TARGET_OPTIONS}", self.session_options)).application_name("waterline migrate");
        config.ssl_mode(if access.trusted_certificates.is_some() { SslMode::Require } else { SslMode::Disable });
        let log_in = async {
            let (client, socket) = config.connect(tls).await?;
            let socket_task = tokio::spawn(socket).abort_handle();
            let connection = Connection { client, socket_task, database: self.clone(), address: address.clone() };
            connection.client.batch_execute(SET_ROLE).await?;
            let is_upgraded: bool = connection.client.query_one(HAS_ROLE_SETTINGS, &[]).await?.get(0);
            ensure!(is_upgraded, "it runs an earlier release; upgrade it");
            anyhow::Ok(connection)
        };
        let result = timeout(CONNECT_TIMEOUT, log_in).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.with_context(|| format!("cannot connect to the compute node {host}:{port}"))
    }

    /// Uses the compute nodes in turn, and skips those that are down.
    pub async fn open_connection(&self) -> Result<Connection> {
        let (first_index, addresses) =
            (NEXT_NODE_INDEX.fetch_add(1, Ordering::Relaxed), (self.read_access)()?.addresses);
        let mut result = Err(anyhow!("the cluster has no compute node"));
        for index in first_index..first_index + addresses.len() {
            result = self.connect_to_node(&addresses[index % addresses.len()]).await;
            // A missing database is missing on every node.
            if result.as_ref().err().is_none_or(|error| crate::get_sqlstate(error) == Some(INVALID_CATALOG_NAME)) {
                break;
            }
        }
        result
    }
}

/// Returns the row count.
pub async fn copy_from_bytes(client: &Client, statement: &str, data: Bytes) -> Result<u64> {
    let mut sink = std::pin::pin!(client.copy_in(statement).await?);
    for chunk in data.chunks(COPY_MESSAGE_BYTES) {
        sink.feed(data.slice_ref(chunk)).await?;
    }
    Ok(sink.finish().await?)
}

pub struct Connection {
    client: Client,
    socket_task: AbortHandle,
    database: TargetDatabase,
    address: (String, u16),
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.socket_task.abort();
    }
}

impl Connection {
    /// A statement can take any time, so other connections probe whether the node still responds.
    pub async fn run_monitored<T>(&self, operation: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        let probe_node = async || loop {
            sleep(PROBE_INTERVAL).await;
            if self.database.connect_to_node(&self.address).await.is_ok() {
                break;
            }
        };
        tokio::select! {
            result = operation(&self.client) => result,
            () = async { while timeout(PROBE_TIMEOUT, probe_node()).await.is_ok() {} } => {
                Err(anyhow!("the compute node {:?} has not responded for {PROBE_TIMEOUT:?}", self.address))
            }
        }
    }

    pub async fn query_rows(&self, query: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>> {
        self.run_monitored(async |client| Ok(client.query(query, parameters).await?)).await
    }

    /// Several statements run as one transaction.
    pub async fn execute_script(&self, script: &str) -> Result<()> {
        self.run_monitored(async |client| Ok(client.batch_execute(script).await?)).await
    }

    /// Runs the COPY `statement`, and passes each part of its output to `consume_bytes`.
    pub async fn copy_to_callback(&self, statement: &str, mut consume_bytes: impl FnMut(&[u8])) -> Result<()> {
        let copy_rows = async |client: &Client| {
            let mut output = std::pin::pin!(client.copy_out(statement).await?);
            while let Some(bytes) = output.try_next().await? {
                consume_bytes(&bytes);
            }
            Ok(())
        };
        self.run_monitored(copy_rows).await
    }

    /// Runs the COPY `statement` with the output of `producer`, and returns the row count. It completes only if `producer` succeeds.
    pub async fn copy_from_process(&self, statement: &str, mut producer: tokio::process::Child) -> Result<u64> {
        use tokio::io::AsyncReadExt;
        let mut output = producer.stdout.take().context("the standard output is not a pipe")?;
        let copy_rows = async |client: &Client| {
            let mut sink = std::pin::pin!(client.copy_in(statement).await?);
            loop {
                let mut buffer = bytes::BytesMut::with_capacity(COPY_MESSAGE_BYTES);
                if output.read_buf(&mut buffer).await? == 0 {
                    break;
                }
                sink.feed(buffer.freeze()).await?;
            }
            crate::source::wait_for_output(producer).await?;
            Ok(sink.finish().await?)
        };
        self.run_monitored(copy_rows).await
    }
}
