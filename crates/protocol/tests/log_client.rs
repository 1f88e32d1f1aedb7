//! Finding the log leader among nodes that cannot serve, and the follower for a reader.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use waterline_protocol::config::Secret;
use waterline_protocol::log::{FeedFilter, FetchReply, GetReadPosition, LogRequest, LogStatus, ReadPosition};
use waterline_protocol::transport::{Listener, Transport};
use waterline_protocol::{ClusterConfig, LogClient, LogFeed};
use waterline_types::{ErrorKind, Lsn, Result};

const CLUSTER_SECRET: &str = "cluster-secret-0123456789";

/// Asks log nodes that have `secrets`, in that order, for a read position.
async fn call_nodes(secrets: &[&str]) -> Result<ReadPosition> {
    let mut ports = Vec::new();
    for &secret in secrets {
        let listener = Listener::bind(&Transport::without_tls(Secret(secret.into())), "127.0.0.1:0").await?;
        ports.push(listener.get_address()?.port());
        tokio::spawn(listener.serve(|request| {
            if let LogRequest::GetReadPosition(_, responder) = request {
                responder.send(Ok(ReadPosition::default()));
            }
        }));
    }
    create_client(&ports)?.call_leader(&GetReadPosition).await
}

fn create_client(log_ports: &[u16]) -> Result<Arc<LogClient>> {
    let other_nodes = [("pageserver", 1), ("transcoder", 2), ("metadata", 3)];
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
    for (role, port) in other_nodes.into_iter().chain(log_ports.iter().map(|&port| ("log", port))) {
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
    Ok(LogClient::new(&config, &Transport::new(&config)?))
}

#[tokio::test]
async fn a_node_with_another_secret_is_skipped() {
    assert_eq!(call_nodes(&["other", CLUSTER_SECRET]).await, Ok(ReadPosition::default()));
}

#[tokio::test]
async fn a_secret_that_every_node_refuses_is_reported() {
    assert_eq!(call_nodes(&["other", "other"]).await.unwrap_err().kind, ErrorKind::Unauthorized);
}

#[tokio::test]
async fn a_reader_moves_to_its_follower_once_it_knows_the_leader() -> Result<()> {
    let (transport, mut listeners, mut ports) =
        (Transport::without_tls(Secret(CLUSTER_SECRET.into())), Vec::new(), Vec::new());
    for _ in 0..3 {
        let listener = Listener::bind(&transport, "127.0.0.1:0").await?;
        ports.push(listener.get_address()?.port());
        listeners.push(listener);
    }
    let status = LogStatus {
        term: 1,
        leader: Some(format!("log-{}", ports[2]).into()),
        is_confirmed: true,
        members: Vec::new(),
        addresses: Vec::new(),
        committed_lsn: Lsn::ZERO,
        truncated_lsn: Lsn::ZERO,
    };
    for (node_index, listener) in (0..).zip(listeners) {
        // The position tells the reader which node has replied.
        let (status, reply) =
            (status.clone(), FetchReply { batches: Vec::new(), committed_lsn: Lsn(node_index), is_last: true });
        tokio::spawn(listener.serve(move |request| match request {
            LogRequest::GetLogStatus(_, responder) => responder.send(Ok(status.clone())),
            LogRequest::Fetch(_, responder) => responder.send(Ok(reply.clone())),
            _ => {}
        }));
    }
    for reader_index in 0..2 {
        let mut feed = LogFeed::new(create_client(&ports)?, Lsn::ZERO, FeedFilter::All).with_reader_index(reader_index);
        let reach_follower = async {
            while feed.read_batch().await.unwrap().committed_lsn != Lsn(reader_index as u64) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), reach_follower)
            .await
            .expect("the reader stays with another node");
    }
    Ok(())
}
