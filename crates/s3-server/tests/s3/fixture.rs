use std::sync::Arc;

use futures::future::try_join_all;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use serde_json::json;
use tempfile::TempDir;
use tokio::net::TcpListener;
use waterline_protocol::config::ObjectStoreConfig;
use waterline_s3_server::{AccessKey, Server, ServerOptions, StoreNode, Topology};

/// A test of the protocol runs with each of these.
pub const NODE_COUNTS: [usize; 2] = [1, 3];

pub struct Fixture {
    pub servers: Vec<Arc<Server>>,
    pub endpoints: Vec<String>,
    /// A stock client of the first node, without retries.
    pub store: AmazonS3,
    pub directories: Vec<TempDir>,
}

pub fn build_options(directory: &TempDir, endpoints: &[String], own_index: usize) -> ServerOptions {
    let build_key = |id: &str| AccessKey { id: id.to_owned(), secret: format!("{id}-secret") };
    let nodes = endpoints.iter().zip(0..).map(|(url, index)| StoreNode { name: format!("n{index}"), url: url.clone() });
    ServerOptions {
        data_directory: directory.path().to_owned(),
        bucket: "bucket".to_owned(),
        read_write_key: build_key("writer"),
        read_only_key: build_key("reader"),
        restricted_key: None,
        latency_ms: 0,
        topology: Topology { nodes: nodes.collect(), own_index, ca_certificates: Vec::new() },
    }
}

pub fn configure_client(endpoint: &str, key_id: &str, secret: &str) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_access_key_id(key_id)
        .with_secret_access_key(secret)
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
}

impl Fixture {
    pub async fn start_in(directories: Vec<TempDir>) -> Self {
        let listeners = try_join_all(directories.iter().map(|_| TcpListener::bind("127.0.0.1:0"))).await.unwrap();
        let endpoints: Vec<_> =
            listeners.iter().map(|listener| format!("http://{}", listener.local_addr().unwrap())).collect();
        let mut servers = Vec::new();
        for (index, listener) in listeners.into_iter().enumerate() {
            servers.push(Server::open(build_options(&directories[index], &endpoints, index)).unwrap());
            tokio::spawn(servers[index].clone().serve_connections(listener));
        }
        try_join_all(servers.iter().map(|server| server.join_store(drop))).await.unwrap();
        let store = configure_client(&endpoints[0], "writer", "writer-secret").build().unwrap();
        Self { servers, endpoints, store, directories }
    }

    pub async fn start_empty(node_count: usize) -> Self {
        Self::start_in((0..node_count).map(|_| TempDir::new().unwrap()).collect()).await
    }

    /// Returns a stock client of each node.
    pub fn build_node_clients(&self) -> Vec<AmazonS3> {
        self.endpoints.iter().map(|url| configure_client(url, "writer", "writer-secret").build().unwrap()).collect()
    }

    /// Returns the client of Waterline's roles. It assigns keys to the nodes with `node_indexes`.
    pub fn open_role_client(&self, node_indexes: &[usize]) -> Arc<dyn ObjectStore> {
        let config = json!({
            "endpoint": self.endpoints[0],
            "region": "local",
            "bucket": "bucket",
            "read_write": { "access_key_id": "writer", "secret_access_key": "writer-secret" },
        });
        let node_addresses = node_indexes.iter().map(|&index| self.endpoints[index].replace("http://", "")).collect();
        let config = ObjectStoreConfig { node_addresses, ..serde_json::from_value(config).unwrap() };
        waterline_columnar::open_object_store(&config).unwrap()
    }

    pub async fn read_object(&self, key: &str) -> object_store::Result<Vec<u8>> {
        Ok(self.store.get(&key.into()).await?.bytes().await?.to_vec())
    }

    pub fn set_faults(&self, faults: serde_json::Value) {
        self.servers.iter().for_each(|server| server.set_faults(serde_json::from_value(faults.clone()).unwrap()));
    }
}
