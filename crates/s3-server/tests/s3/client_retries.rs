//! Drives the client of Waterline's roles against the faults that S3 documents.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::json;
use waterline_columnar::{FileId, FileKind, FileName, Upload};

use crate::fixture::Fixture;

async fn start_store() -> (Fixture, Arc<dyn ObjectStore>) {
    let fixture = Fixture::start_empty(1).await;
    let store = fixture.open_role_client(&[]);
    store.put(&"table/object".into(), "content".into()).await.unwrap();
    (fixture, store)
}

async fn read_range(store: &dyn ObjectStore) -> object_store::Result<()> {
    assert_eq!(store.get_range(&"table/object".into(), 1..4).await?, "ont");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_outlasts_request_timeouts() {
    let (fixture, store) = start_store().await;
    let build_rule = |method| json!({ "action": "request_timeout", "methods": [method], "count": 2 });
    fixture.set_faults(json!({ "rules": [build_rule("PUT"), build_rule("POST")] }));
    let name = FileName { table: Default::default(), kind: FileKind::Data, id: FileId::generate() };
    Upload::new(store.clone(), name).finish(vec![7; 17 << 20].into()).await.unwrap();
    assert_eq!(store.head(&name.to_path()).await.unwrap().size, 17 << 20);
}

/// The last reads are queued for 9 s, which is longer than a read is retried in an outage.
#[tokio::test(flavor = "multi_thread")]
async fn no_read_starves_under_a_rate_limit() {
    let (fixture, store) = start_store().await;
    fixture.set_faults(json!({ "rate_limit": { "reads_per_second": 50 }, "latency": { "base_ms": 30 } }));
    let start_time = std::time::Instant::now();
    stream::iter(0..512).map(|_| read_range(&*store)).buffer_unordered(512).try_collect::<()>().await.unwrap();
    assert!(start_time.elapsed().as_secs() >= 9, "the rate limit had no effect");
}

#[tokio::test(flavor = "multi_thread")]
async fn write_outlasts_seconds_of_throttling_and_read_names_it() {
    let (fixture, store) = start_store().await;
    fixture.set_faults(json!({ "rules": [{ "action": "slow_down" }] }));
    let path = Path::from("table/new");
    let read_and_recover = async {
        let message = read_range(&*store).await.unwrap_err().to_string();
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        fixture.set_faults(json!({}));
        message
    };
    let (message, written) = tokio::join!(read_and_recover, store.put(&path, "x".into()));
    assert!(message.contains("SlowDown"), "{message}");
    written.unwrap();
}

/// The stalled read's attempts time out for 8 s. The reads beside it show that the store is up.
#[tokio::test(flavor = "multi_thread")]
async fn read_outlasts_timeouts_while_other_reads_succeed() {
    let (fixture, store) = start_store().await;
    let path = Path::from("table/stalled");
    store.put(&path, "x".into()).await.unwrap();
    let rule = json!({ "action": "hang", "key_contains": "stalled", "count": 2 });
    fixture.set_faults(json!({ "rules": [rule], "latency": { "base_ms": 30 } }));
    let other_reads = stream::repeat(()).for_each(async |()| read_range(&*store).await.unwrap());
    tokio::select! {
        result = store.get(&path) => assert_eq!(result.unwrap().bytes().await.unwrap(), "x"),
        () = other_reads => unreachable!("the stream is infinite"),
    }
}

/// Without the hedge the read would time out after 4 s, and its only retry would hang too.
#[tokio::test(flavor = "multi_thread")]
async fn late_read_is_sent_again() {
    let (fixture, store) = start_store().await;
    fixture.set_faults(json!({ "rules": [{ "action": "hang", "count": 2 }] }));
    read_range(&*store).await.unwrap();
}
