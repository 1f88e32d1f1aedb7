//! Detects that this node cannot connect to another compute node, which DDL would then skip.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{self, CertificateError};
use waterline_protocol::transport::load_tls;
use waterline_protocol::{NodeConfig, NodeContext, Role};

use crate::frontend::TLS_REQUEST_CODE;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Short, so that a peer that has restarted is no longer reported by the time it is ready.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// That of DDL.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// Must start together with PostgreSQL, which keeps the certificate authorities of that moment.
pub async fn probe_peers(context: &NodeContext) -> Infallible {
    let connector = context.config.tls.as_ref().and_then(|tls| load_tls(tls).ok()).map(|(connector, _)| connector);
    let mut previous_failures = BTreeMap::new();
    loop {
        tokio::time::sleep(if previous_failures.is_empty() { PROBE_INTERVAL } else { RETRY_INTERVAL }).await;
        let nodes = context.config.with_current(|config| Vec::from_iter(config.iter_nodes(Role::Compute).cloned()));
        let probes = nodes.iter().filter(|node| node.name != context.node.name).map(async |node| {
            let result = tokio::time::timeout(PROBE_TIMEOUT, probe_peer(node, connector.as_ref())).await;
            let error = result.with_context(|| format!("no response within {PROBE_TIMEOUT:?}")).flatten().err()?;
            Some((node.name.clone(), error.to_string()))
        });
        let failures: BTreeMap<_, _> = join_all(probes).await.into_iter().flatten().collect();
        // One failure may only mean that this process was paused.
        let mut repeated_failures = failures.clone();
        repeated_failures.retain(|name, _| previous_failures.contains_key(name));
        metrics::gauge!("waterline_compute_unreachable_peers").set(repeated_failures.len() as f64);
        context.status.lock().unreachable_peers = repeated_failures;
        previous_failures = failures;
    }
}

/// Stops before the login, so that it takes no connection slot and no lock on a database.
async fn probe_peer(node: &NodeConfig, connector: Option<&TlsConnector>) -> Result<()> {
    let mut stream = TcpStream::connect(&node.address).await?;
    stream.write_all(&[8_u32.to_be_bytes(), TLS_REQUEST_CODE.to_be_bytes()].concat()).await?;
    let response = stream.read_u8().await?;
    // A node that refuses clients answers with an error, and reports the cause itself.
    ensure!(matches!(response, b'S' | b'N' | b'E'), "{} is not the address of a compute node", node.address);
    let (Some(connector), b'S') = (connector, response) else { return Ok(()) };
    let server_name = ServerName::try_from(node.get_host().to_owned())?;
    match connector.connect(server_name, stream).await {
        Err(error) if !is_name_mismatch(&error) => Err(error.into()),
        _ => Ok(()),
    }
}

/// DDL verifies only the certificate's chain, which rustls checks before the name.
fn is_name_mismatch(error: &std::io::Error) -> bool {
    matches!(
        error.get_ref().and_then(|cause| cause.downcast_ref()),
        Some(rustls::Error::InvalidCertificate(
            CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. }
        ))
    )
}
