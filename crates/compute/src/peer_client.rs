//! Runs the queries of the operator's commands on a compute node, as a superuser.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use futures::SinkExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::SslMode;
use tokio_postgres::error::{DbError, Severity};
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};
use waterline_migration::tls::create_tls_connector;
use waterline_protocol::config::split_address;
use waterline_protocol::{ClusterConfig, NodeConfig, Role};

use crate::postgres::derive_peer_password;
use crate::scram_only::{ScramOnlyConnector, ScramOnlyStream};

/// Overrides what `ALTER DATABASE` and `ALTER ROLE ALL` have set.
const SESSION_OPTIONS: &str = "-c search_path=pg_catalog -c role=none -c event_triggers=off -c client_min_messages=error \
    -c client_encoding=UTF8 -c statement_timeout=0 -c transaction_timeout=0 -c idle_session_timeout=0 -c lock_timeout=60s \
    -c exit_on_error=off -c default_transaction_isolation=read\\ committed";
/// The SQLSTATE classes of errors that say nothing about the statement.
const TRANSIENT_ERROR_CLASSES: [&str; 7] = ["08", "40", "53", "55", "57", "58", "72"];
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const COPY_MESSAGE_BYTES: usize = 64 << 10;
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

pub struct PeerClient<'a> {
    pub config: &'a ClusterConfig,
    pub node: &'a NodeConfig,
}

/// Runs a `COPY ... FROM STDIN`. It commits only after its last message, so a killed process commits no part of `input`.
pub async fn copy_rows(session: &Client, statement: &str, input: &[u8]) -> Result<(), tokio_postgres::Error> {
    let mut sink = pin!(session.copy_in(statement).await?);
    for block in input.chunks(COPY_MESSAGE_BYTES) {
        sink.feed(Bytes::copy_from_slice(block)).await?;
    }
    sink.finish().await.map(drop)
}

pub fn format_refusal(refusal: &DbError) -> String {
    format!("{}: {}", refusal.code().code(), refusal.message())
}

/// Returns the server's report if it is about the statement, and a repetition would get it again.
fn find_refusal(error: &tokio_postgres::Error) -> Option<&DbError> {
    error.as_db_error().filter(|report| {
        report.parsed_severity() == Some(Severity::Error)
            && !TRANSIENT_ERROR_CLASSES.iter().any(|class| report.code().code().starts_with(class))
    })
}

impl PeerClient<'_> {
    /// Returns a line for each row of `query` with its first value, or the server's error, which starts with its SQLSTATE.
    pub async fn run_query(&self, database: &str, query: &str) -> Result<Result<String, String>> {
        let result = self.run_session(database, |session| async move { session.simple_query(query).await }).await?;
        let get_value = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => Some(row.try_get(0).ok().flatten().unwrap_or_default().to_owned()),
            _ => None,
        };
        Ok(match result {
            Ok(messages) => {
                Ok(messages.iter().filter_map(get_value).collect::<Vec<_>>().join("\n").trim_end().to_owned())
            }
            Err(refusal) => Err(format_refusal(&refusal)),
        })
    }

    /// Calls `work` with a new session. The inner error is the server's refusal of a statement.
    /// `work` can take any time, so other connections probe whether the node still responds.
    pub async fn run_session<T, F: Future<Output = Result<T, tokio_postgres::Error>>>(
        &self,
        database: &str,
        work: impl FnOnce(Client) -> F,
    ) -> Result<Result<T, DbError>> {
        let run_probe = || async {
            let mut tasks = JoinSet::new();
            anyhow::Ok(self.connect(database, &mut tasks).await?.batch_execute("SELECT").await?)
        };
        let wait_for_response = || async {
            sleep(PROBE_INTERVAL).await;
            while run_probe().await.is_err() {
                sleep(PROBE_INTERVAL).await;
            }
        };
        let run_work = async {
            let mut tasks = JoinSet::new();
            match work(self.connect(database, &mut tasks).await?).await {
                Ok(value) => anyhow::Ok(Ok(value)),
                Err(error) => Ok(Err(find_refusal(&error).cloned().ok_or(error)?)),
            }
        };
        tokio::select! {
            result = run_work => result.map_err(|error| anyhow!("{}: {error:#}", self.node.name)),
            () = async { while timeout(PROBE_TIMEOUT, wait_for_response()).await.is_ok() {} } => {
                bail!("{} has not responded for {PROBE_TIMEOUT:?}", self.node.name)
            }
        }
    }

    /// Dropping `tasks` closes the connection, also while a statement runs.
    async fn connect(&self, database: &str, tasks: &mut JoinSet<Result<(), tokio_postgres::Error>>) -> Result<Client> {
        let (host, port) = split_address(&self.node.address).context("a compute node's address is not host:port")?;
        let password = self.config.with_current(|config| derive_peer_password(&config.credentials.cluster_secret));
        let mut settings = Config::new();
        settings.dbname(database).user("pg_waterline_peer").password(password).options(SESSION_OPTIONS);
        let log_in = async {
            let socket = TcpStream::connect((host, port)).await?;
            socket.set_nodelay(true)?;
            if let Some(tls) = &self.config.tls {
                let path = &tls.ca_certificate;
                let certificates = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
                let mut factory = create_tls_connector(Some(&certificates))?;
                let connector = ScramOnlyConnector(MakeTlsConnect::<TcpStream>::make_tls_connect(&mut factory, host)?);
                let (client, socket) = settings.ssl_mode(SslMode::Require).connect_raw(socket, connector).await?;
                tasks.spawn(socket);
                return Ok(client);
            }
            let (client, socket) =
                settings.ssl_mode(SslMode::Disable).connect_raw(ScramOnlyStream::new(socket), NoTls).await?;
            tasks.spawn(socket);
            anyhow::Ok(client)
        };
        let result = timeout(CONNECT_TIMEOUT, log_in).await.unwrap_or_else(|_| Err(anyhow!("timeout expired")));
        result.with_context(|| format!("cannot connect to {}", self.node.address))
    }

    /// `query` selects an OID and a name.
    pub async fn list_objects(&self, database: &str, query: &str) -> Result<Vec<(u32, String)>> {
        let query = format!("SELECT json_build_array(oid::bigint, name) FROM ({query}) AS objects (oid, name)");
        let output = self.run_query(database, &query).await?.map_err(anyhow::Error::msg)?;
        output.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
    }

    pub async fn list_databases(&self) -> Result<Vec<(u32, String)>> {
        // A `datconnlimit` of -2 marks a database whose drop has begun.
        let query = "SELECT oid, datname FROM pg_database WHERE datconnlimit <> -2";
        match self.list_objects("postgres", query).await {
            Err(_) => self.list_objects("template1", query).await,
            result => result,
        }
    }
}

/// Returns a client of the first node that responds, and its databases.
pub async fn find_running_node(config: &ClusterConfig) -> Result<(PeerClient<'_>, Vec<(u32, String)>)> {
    let mut last_error = anyhow!("the cluster has no compute node");
    for client in config.iter_nodes(Role::Compute).map(|node| PeerClient { config, node }) {
        match client.list_databases().await {
            Ok(databases) => return Ok((client, databases)),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}
