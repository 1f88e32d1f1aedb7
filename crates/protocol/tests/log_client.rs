//! Finding the log leader among nodes that cannot serve.

use std::path::Path;

use waterline_protocol::config::Secret;
use waterline_protocol::log::{GetReadPosition, LogRequest, ReadPosition};
use waterline_protocol::transport::{Listener, Transport};
use waterline_protocol::{ClusterConfig, LogClient};
use waterline_types::{ErrorKind, Result};

const CLUSTER_SECRET: &str = "cluster-secret-0123456789";

/// Asks log nodes that have `secrets`, in that order, for a read position.
async fn call_nodes(secrets: &[&str]) -> Result<ReadPosition> {
    let mut nodes = vec![("pageserver", 1), ("transcoder", 2), ("metadata", 3)];
    for &secret in secrets {
        let listener = Listener::bind(&Transport::without_tls(Secret(secret.into())), "127.0.0.1:0").await?;
        nodes.push(("log", listener.get_address()?.port()));
        tokio::spawn(listener.serve(|request| {
            if let LogRequest::GetReadPosition(_, responder) = request {
                responder.send(Ok(ReadPosition::default()));
            }
        }));
    }
    let mut text = format!(
        r#"credentials = {{ cluster_secret = "{CLUSTER_SECRET}", postgres_password = "{CLUSTER_SECRET}-1", analytics_token = "{CLUSTER_SECRET}-2" }}
        [object_store]
        endpoint = "http://127.0.0.1:4"
        region = "local"
        bucket = "unused"
        read_write = {{ access_key_id = "writer", secret_access_key = "unused" }}
        read_only = {{ access_key_id = "reader", secret_access_key = "unused" }}
        "#
    );
    for (role, port) in nodes {
        text += &format!(
            r#"[[node]]
            name = "{role}-{port}"
            role = "{role}"
            address = "127.0.0.1:{port}"
            admin_address = "127.0.0.2:{port}"
            data_directory = "{port}"
            "#
        );
        text += if role == "metadata" { "catalog_address = '127.0.0.1:5'\n" } else { "" };
    }
    let config = ClusterConfig::parse(&text, Path::new("/")).unwrap();
    LogClient::new(&config, &Transport::new(&config)?).call_leader(&GetReadPosition).await
}

#[tokio::test]
async fn a_node_with_another_secret_is_skipped() {
    assert_eq!(call_nodes(&["other", CLUSTER_SECRET]).await, Ok(ReadPosition::default()));
}

#[tokio::test]
async fn a_secret_that_every_node_refuses_is_reported() {
    assert_eq!(call_nodes(&["other", "other"]).await.unwrap_err().kind, ErrorKind::Unauthorized);
}
