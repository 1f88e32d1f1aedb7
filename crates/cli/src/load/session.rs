//! The session in which a task runs COPY. A COPY commits only after its last block, so a killed command commits no part of it.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use tokio_postgres::config::SslMode;
use tokio_postgres::error::{DbError, Severity};
use tokio_postgres::{Client, Config};
use waterline_compute::derive_peer_password;
use waterline_compute::psql::{PsqlClient, SESSION_OPTIONS, is_transient_sqlstate};
use waterline_migration::tls::create_tls_connector;
use waterline_protocol::config::split_address;

use super::input::Task;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs `setup`, and then each COPY statement with the rows of its task. Returns the error that the server has reported,
/// unless that is transient.
pub async fn run_copies(
    node: &PsqlClient<'_>,
    database: &str,
    setup: &[&str],
    copies: &[(String, &Task)],
) -> Result<Option<DbError>> {
    let run_session = async {
        let (host, port) = split_address(&node.node.address).context("a compute node's address is not host:port")?;
        let password = node.config.with_current(|config| derive_peer_password(&config.credentials.cluster_secret));
        let certificates = node.config.tls.as_ref().map(|tls| std::fs::read(&tls.ca_certificate)).transpose()?;
        let mut config = Config::new();
        config.host(host).port(port).dbname(database).user("pg_waterline_peer").password(password);
        config.options(SESSION_OPTIONS).application_name("waterline load").connect_timeout(CONNECT_TIMEOUT);
        config.ssl_mode(if certificates.is_some() { SslMode::Require } else { SslMode::Disable });
        let (client, socket) = config.connect(create_tls_connector(certificates.as_deref())?).await?;
        // It ends with `client`, which this block owns.
        tokio::spawn(socket);
        match run_statements(&client, setup, copies).await {
            Ok(()) => Ok(None),
            Err(error) => get_refusal(&error).cloned().map(Some).ok_or(error),
        }
    };
    node.probe_during(database, run_session).await.with_context(|| node.node.name.to_string())
}

fn get_refusal(error: &anyhow::Error) -> Option<&DbError> {
    let report = error.downcast_ref::<tokio_postgres::Error>()?.as_db_error()?;
    (report.parsed_severity() == Some(Severity::Error) && !is_transient_sqlstate(report.code().code()))
        .then_some(report)
}

async fn run_statements(client: &Client, setup: &[&str], copies: &[(String, &Task)]) -> Result<()> {
    for statement in setup {
        client.batch_execute(statement).await?;
    }
    for (statement, task) in copies {
        let mut sink = pin!(client.copy_in::<_, Bytes>(statement).await?);
        let mut blocks = pin!(task.stream_csv());
        while let Some(block) = blocks.try_next().await? {
            sink.send(block).await?;
        }
        sink.finish().await?;
    }
    Ok(())
}
