//! Drives the server through the S3 client that the other roles use.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion};
use tempfile::TempDir;
use waterline_s3_server::{AccessKey, Membership, Server, ServerOptions};

struct Fixture {
    server: Arc<Server>,
    endpoint: String,
    store: AmazonS3,
    directory: TempDir,
}

fn build_options(directory: &TempDir) -> ServerOptions {
    let build_key = |id: &str| AccessKey { id: id.to_owned(), secret: format!("{id}-secret") };
    ServerOptions {
        data_directory: directory.path().to_owned(),
        bucket: "bucket".to_owned(),
        read_write_key: build_key("writer"),
        read_only_key: build_key("reader"),
        restricted_key: None,
        latency_ms: 0,
        membership: Membership::default(),
    }
}

fn configure_client(endpoint: &str, key_id: &str, secret: &str) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_access_key_id(key_id)
        .with_secret_access_key(secret)
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
}

impl Fixture {
    async fn start_in(directory: TempDir) -> Self {
        let server = Server::open(build_options(&directory)).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(server.clone().serve_connections(listener));
        let store = configure_client(&endpoint, "writer", "writer-secret").build().unwrap();
        Self { server, endpoint, store, directory }
    }

    async fn start_empty() -> Self {
        Self::start_in(TempDir::new().unwrap()).await
    }

    async fn read_object(&self, key: &str) -> object_store::Result<Vec<u8>> {
        Ok(self.store.get(&key.into()).await?.bytes().await?.to_vec())
    }

    fn set_rule(&self, rule: serde_json::Value) {
        self.server.set_faults(serde_json::from_value(serde_json::json!({ "rules": [rule] })).unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn conditional_puts_have_exactly_one_winner() {
    let fixture = Fixture::start_empty().await;
    let key = Path::from("manifest/1");
    let mut mode = PutMode::Create;
    for _ in 0..20 {
        let puts = (0..32u8).map(|writer| fixture.store.put_opts(&key, vec![writer].into(), mode.clone().into()));
        let results = join_all(puts).await.into_iter().enumerate();
        let winners: Vec<_> = results.filter_map(|(writer, result)| Some((writer as u8, result.ok()?))).collect();
        let [(writer, result)] = &winners[..] else { panic!("{} writers won", winners.len()) };
        assert_eq!(fixture.read_object("manifest/1").await.unwrap(), [*writer]);
        mode = PutMode::Update(UpdateVersion::from(result.clone()));
    }
    let missing_key = Path::from("manifest/2");
    assert!(fixture.store.put_opts(&missing_key, "x".into(), mode.into()).await.is_err());
}

#[tokio::test]
async fn multipart_upload_is_invisible_until_complete_and_serves_ranges() {
    let fixture = Fixture::start_empty().await;
    let key = Path::from("data/a \"b\"; c+d.parquet");
    let content: Vec<u8> = (0..11u32 << 20).map(|index| (index % 251) as u8).collect();
    let mut upload = fixture.store.put_multipart(&key).await.unwrap();
    for part in content.chunks(5 << 20) {
        upload.put_part(part.to_vec().into()).await.unwrap();
    }
    assert!(matches!(fixture.store.head(&key).await, Err(Error::NotFound { .. })));
    upload.complete().await.unwrap();
    for range in [0..1, 17..70_000, (5 << 20) - 1..(8 << 20) + 3, 0..content.len()] {
        let bytes = fixture.store.get_range(&key, range.start as u64..range.end as u64).await.unwrap();
        assert!(bytes == content[range]);
    }
    assert_eq!(std::fs::read_dir(fixture.directory.path().join("staging")).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_and_batch_delete_span_several_pages() {
    let fixture = Fixture::start_empty().await;
    let keys: Vec<Path> = (0..2100).map(|index| format!("t/{}/{index:04}", index / 700).into()).collect();
    let puts = stream::iter(&keys).map(|key| fixture.store.put(key, "x".into()));
    puts.buffer_unordered(32).try_collect::<Vec<_>>().await.unwrap();
    fixture.store.put(&"u".into(), "x".into()).await.unwrap();

    let prefix = Path::from("t");
    let listed: Vec<_> = fixture.store.list(Some(&prefix)).map_ok(|meta| meta.location).try_collect().await.unwrap();
    assert_eq!(listed, keys);
    assert_eq!(fixture.store.list_with_offset(Some(&prefix), &keys[2000]).count().await, 99);
    let delimited = fixture.store.list_with_delimiter(Some(&prefix)).await.unwrap();
    assert_eq!(delimited.common_prefixes, ["t/0", "t/1", "t/2"].map(Path::from));

    fixture.store.delete_stream(stream::iter(keys).map(Ok).boxed()).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(fixture.store.list(None).count().await, 1);
}

#[tokio::test]
async fn objects_and_etags_survive_a_restart() {
    let directory = TempDir::new().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let first_run = runtime.spawn(async {
        let fixture = Fixture::start_in(directory).await;
        assert!(Server::open(build_options(&fixture.directory)).is_err(), "two servers opened one directory");
        (fixture.store.put(&"a/b".into(), "content".into()).await.unwrap().e_tag, fixture.directory)
    });
    let (etag, directory) = first_run.await.unwrap();
    tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();
    let fixture = Fixture::start_in(directory).await;
    assert_eq!(fixture.store.head(&"a/b".into()).await.unwrap().e_tag, etag);
    assert_eq!(fixture.read_object("a/b").await.unwrap(), b"content");
}

#[tokio::test]
async fn credentials_limit_access() {
    let fixture = Fixture::start_empty().await;
    let key = Path::from("a");
    fixture.store.put(&key, "x".into()).await.unwrap();
    let reader = configure_client(&fixture.endpoint, "reader", "reader-secret").build().unwrap();
    assert!(reader.get(&key).await.is_ok());
    assert!(matches!(reader.put(&key, "y".into()).await, Err(Error::PermissionDenied { .. })));
    assert!(reader.delete(&key).await.is_err());
    let wrong_secret = configure_client(&fixture.endpoint, "writer", "reader-secret");
    for client in [wrong_secret.clone(), wrong_secret.with_skip_signature(true)] {
        assert!(matches!(client.build().unwrap().get(&key).await, Err(Error::PermissionDenied { .. })));
    }
}

#[tokio::test]
async fn injected_faults_decide_whether_a_failed_put_lands() {
    let fixture = Fixture::start_empty().await;
    for (action, is_stored) in [("fail", false), ("drop_reply", true)] {
        fixture.set_rule(serde_json::json!({ "action": action, "methods": ["PUT"], "count": 1 }));
        assert!(fixture.store.put(&action.into(), "x".into()).await.is_err());
        assert_eq!(fixture.read_object(action).await.is_ok(), is_stored);
    }
    fixture.set_rule(serde_json::json!({ "action": "apply_late", "methods": ["PUT"], "delay_ms": 50 }));
    assert!(fixture.store.put(&"late".into(), "x".into()).await.is_err());
    let wait_until_stored = async {
        while fixture.read_object("late").await.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_until_stored).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn members_serve_one_bucket() {
    let listeners = join_all([(); 3].map(|()| tokio::net::TcpListener::bind("127.0.0.1:0"))).await;
    let listeners: Vec<_> = listeners.into_iter().map(Result::unwrap).collect();
    let urls: Vec<_> = listeners.iter().map(|listener| format!("http://{}", listener.local_addr().unwrap())).collect();
    let directories = [(); 3].map(|()| TempDir::new().unwrap());
    for (own_index, listener) in listeners.into_iter().enumerate() {
        let membership = Membership { urls: urls.clone(), own_index, ..Membership::default() };
        let server = Server::open(ServerOptions { membership, ..build_options(&directories[own_index]) }).unwrap();
        tokio::spawn(server.serve_connections(listener));
    }
    let clients: Vec<_> =
        urls.iter().map(|url| configure_client(url, "writer", "writer-secret").build().unwrap()).collect();
    // More than one page of a listing.
    let keys: Vec<_> =
        (0..1100).map(|index| Path::from(format!("tables/{}/{index:04}.parquet", index / 550))).collect();
    let puts = keys.iter().enumerate().map(|(index, key)| clients[index % 3].put(key, key.to_string().into()));
    stream::iter(puts).buffer_unordered(32).try_collect::<Vec<_>>().await.unwrap();

    let manifest_key = Path::from("manifest/1");
    for (index, client) in clients.iter().enumerate().rev() {
        let file_count = std::fs::read_dir(directories[index].path().join("objects/bucket/tables/0")).unwrap().count();
        assert!((120..250).contains(&file_count), "member {index} has {file_count} of 550 files");
        assert_eq!(client.get_range(&keys[7], 9..13).await.unwrap(), "0007");
        let listed_keys: Vec<_> =
            client.list(Some(&"tables".into())).map_ok(|meta| meta.location).try_collect().await.unwrap();
        assert_eq!(listed_keys, keys);
        let listing = client.list_with_delimiter(Some(&"tables".into())).await.unwrap();
        assert_eq!(listing.common_prefixes, ["tables/0", "tables/1"].map(Path::from));
        assert_eq!(client.put_opts(&manifest_key, "x".into(), PutMode::Create.into()).await.is_ok(), index == 2);
        let intruder = configure_client(&urls[index], "writer", "wrong-secret").build().unwrap();
        assert!(matches!(intruder.get(&keys[7]).await, Err(Error::PermissionDenied { .. })));
    }

    clients[1].delete_stream(stream::iter(keys).map(Ok).boxed()).try_collect::<Vec<_>>().await.unwrap();
    let remaining_keys: Vec<_> = clients[2].list(None).map_ok(|meta| meta.location).try_collect().await.unwrap();
    assert_eq!(remaining_keys, [manifest_key]);
}
