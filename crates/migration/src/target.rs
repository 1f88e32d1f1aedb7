//! Superuser connections to the compute nodes, in which no ordinary trigger, rule or foreign key action fires.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::SslMode;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Config, Row};

use crate::SESSION_OPTIONS;
use crate::tls::create_tls_connector;

const TARGET_OPTIONS: &str = "-c session_replication_role=replica -c event_triggers=off -c transaction_timeout=0 -c waterline.enable_speculation=off";
/// Objects that a dump gives no owner, such as extensions, then belong to the bootstrap superuser.
const SET_ROLE: &str = "SELECT set_config('role', pg_get_userbyid(10), false)";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

static NEXT_NODE_INDEX: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone)]
pub struct TargetDatabase {
    /// The host and port of each compute node.
    pub addresses: Vec<(String, u16)>,
    pub name: String,
    pub user: String,
    pub password: String,
    /// In PEM format, if the cluster uses TLS.
    pub trusted_certificates: Option<Vec<u8>>,
}

impl TargetDatabase {
    pub fn with_name(&self, name: &str) -> Self {
        Self { name: name.to_owned(), ..self.clone() }
    }

    async fn connect_to_node(&self, node_index: usize) -> Result<Connection> {
        let ((host, port), tls) =
            (&self.addresses[node_index], create_tls_connector(self.trusted_certificates.as_deref())?);
        let mut config = Config::new();
        config.host(host).port(*port).dbname(&self.name).user(&self.user).password(&self.password);
        config.options(format!("{SESSION_OPTIONS} {TARGET_OPTIONS}")).application_name("waterline migrate");
        config.ssl_mode(if self.trusted_certificates.is_some() { SslMode::Require } else { SslMode::Disable });
        let log_in = async {
            let (client, socket) = config.connect(tls).await?;
            let socket_task = tokio::spawn(socket).abort_handle();
            let connection = Connection { client, socket_task, database: self.clone(), node_index };
            connection.client.batch_execute(SET_ROLE).await?;
            anyhow::Ok(connection)
        };
        let result = timeout(CONNECT_TIMEOUT, log_in).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.with_context(|| format!("cannot connect to the compute node {host}:{port}"))
    }

    /// Uses the compute nodes in turn, and skips those that are down.
    pub async fn open_connection(&self) -> Result<Connection> {
        let (first_index, node_count) = (NEXT_NODE_INDEX.fetch_add(1, Ordering::Relaxed), self.addresses.len());
        let mut result = Err(anyhow!("the cluster has no compute node"));
        for index in first_index..first_index + node_count {
            result = self.connect_to_node(index % node_count).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }
}

pub struct Connection {
    client: Client,
    socket_task: AbortHandle,
    database: TargetDatabase,
    node_index: usize,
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
            if self.database.connect_to_node(self.node_index).await.is_ok() {
                break;
            }
        };
        tokio::select! {
            result = operation(&self.client) => result,
            () = async { while timeout(PROBE_TIMEOUT, probe_node()).await.is_ok() {} } => {
                Err(anyhow!("the compute node {:?} has not responded for {PROBE_TIMEOUT:?}", self.database.addresses[self.node_index]))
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

    /// Runs the COPY `statement` with the output of `producer`. It completes only if `producer` succeeds.
    pub async fn copy_from_process(&self, statement: &str, mut producer: tokio::process::Child) -> Result<()> {
        use futures::SinkExt;
        use tokio::io::AsyncReadExt;
        let mut output = producer.stdout.take().context("the standard output is not a pipe")?;
        let copy_rows = async |client: &Client| {
            let mut sink = std::pin::pin!(client.copy_in(statement).await?);
            loop {
                let mut buffer = bytes::BytesMut::with_capacity(64 << 10);
                if output.read_buf(&mut buffer).await? == 0 {
                    break;
                }
                sink.feed(buffer.freeze()).await?;
            }
            crate::source::wait_for_output(producer).await?;
            Ok(sink.finish().await.map(drop)?)
        };
        self.run_monitored(copy_rows).await
    }
}
