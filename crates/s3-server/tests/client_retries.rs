//! Drives the client of Waterline's roles against the faults that S3 documents.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::{Value as Json, json};
use tempfile::TempDir;
use waterline_columnar::{FileId, FileKind, FileName, Upload, open_object_store};
use waterline_s3_server::{AccessKey, Server, ServerOptions};

struct Fixture {
    server: Arc<Server>,
    store: Arc<dyn ObjectStore>,
    _directory: TempDir,
}

impl Fixture {
    async fn start_server() -> Self {
        let directory = TempDir::new().unwrap();
        let build_key = |id: &str| AccessKey { id: id.to_owned(), secret: format!("{id}-secret") };
        let options = ServerOptions {
            data_directory: directory.path().to_owned(),
            bucket: "bucket".to_owned(),
            read_write_key: build_key("writer"),
            read_only_key: build_key("reader"),
            restricted_key: None,
            latency_ms: 0,
        };
        let server = Server::open(options).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = json!({
            "endpoint": format!("http://{}", listener.local_addr().unwrap()),
            "region": "local",
            "bucket": "bucket",
            "read_write": { "access_key_id": "writer", "secret_access_key": "writer-secret" },
        });
        tokio::spawn(server.clone().serve_connections(listener));
        let store = open_object_store(&serde_json::from_value(config).unwrap()).unwrap();
        store.put(&"table/object".into(), "content".into()).await.unwrap();
        Self { server, store, _directory: directory }
    }

    fn set_faults(&self, faults: Json) {
        self.server.set_faults(serde_json::from_value(faults).unwrap());
    }

    async fn read_range(&self) -> object_store::Result<()> {
        assert_eq!(self.store.get_range(&"table/object".into(), 1..4).await?, "ont");
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_outlasts_request_timeouts() {
    let fixture = Fixture::start_server().await;
    let build_rule = |method| json!({ "action": "request_timeout", "methods": [method], "count": 2 });
    fixture.set_faults(json!({ "rules": [build_rule("PUT"), build_rule("POST")] }));
    let name = FileName { table: Default::default(), kind: FileKind::Data, id: FileId::generate() };
    Upload::new(fixture.store.clone(), name).finish(vec![7; 17 << 20].into()).await.unwrap();
    assert_eq!(fixture.store.head(&name.to_path()).await.unwrap().size, 17 << 20);
}

/// The reads take 10 s in all, which is longer than the retries of any one.
#[tokio::test(flavor = "multi_thread")]
async fn no_read_starves_under_a_rate_limit() {
    let fixture = Fixture::start_server().await;
    fixture.set_faults(json!({ "rate_limit": { "reads_per_second": 200 }, "latency": { "base_ms": 30 } }));
    let start_time = std::time::Instant::now();
    stream::iter(0..2200).map(|_| fixture.read_range()).buffer_unordered(512).try_collect::<()>().await.unwrap();
    assert!(start_time.elapsed().as_secs() >= 9, "the rate limit had no effect");
}

#[tokio::test(flavor = "multi_thread")]
async fn write_outlasts_seconds_of_throttling_and_read_names_it() {
    let fixture = Fixture::start_server().await;
    fixture.set_faults(json!({ "rules": [{ "action": "slow_down" }] }));
    let path = Path::from("table/new");
    let read_and_recover = async {
        let message = fixture.read_range().await.unwrap_err().to_string();
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        fixture.set_faults(json!({}));
        message
    };
    let (message, written) = tokio::join!(read_and_recover, fixture.store.put(&path, "x".into()));
    assert!(message.contains("SlowDown"), "{message}");
    written.unwrap();
}

/// Without the hedge the read would time out after 4 s, and its only retry would hang too.
#[tokio::test(flavor = "multi_thread")]
async fn late_read_is_sent_again() {
    let fixture = Fixture::start_server().await;
    fixture.set_faults(json!({ "rules": [{ "action": "hang", "count": 2 }] }));
    fixture.read_range().await.unwrap();
}
