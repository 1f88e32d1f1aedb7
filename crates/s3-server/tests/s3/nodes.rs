//! What only a store of several nodes can get wrong. `tests/operations/test_store_nodes.py` kills and replaces nodes.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};

use crate::fixture::Fixture;

fn list_keys(count: usize) -> impl Iterator<Item = Path> {
    (0..count).map(|index| format!("t/{index:04} +%é").into())
}

#[tokio::test(flavor = "multi_thread")]
async fn client_with_another_node_list_reads_and_writes_the_same_objects() {
    let fixture = Fixture::start_empty(3).await;
    let clients = [&[0, 1, 2][..], &[2, 0, 1], &[1, 0], &[]].map(|indexes| fixture.open_role_client(indexes));
    for (key, writer) in list_keys(24).zip(clients.iter().cycle()) {
        writer.put(&key, key.to_string().into()).await.unwrap();
        for reader in &clients {
            assert_eq!(reader.get(&key).await.unwrap().bytes().await.unwrap(), key.to_string());
        }
    }
    let count_files =
        |directory: &tempfile::TempDir| directory.path().join("objects/bucket/t").read_dir().unwrap().count();
    assert_eq!(fixture.directories.iter().map(count_files).sum::<usize>(), 24);
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_crosses_nodes() {
    let fixture = Fixture::start_empty(3).await;
    let (source, content) = (Path::from("source"), Vec::from_iter((0..3u32 << 20).map(|index| (index % 251) as u8)));
    fixture.store.put(&source, content.clone().into()).await.unwrap();
    for (key, client) in list_keys(12).zip(fixture.build_node_clients().iter().cycle()) {
        assert!(matches!(client.copy(&"missing".into(), &key).await, Err(Error::NotFound { .. })));
        client.copy(&source, &key).await.unwrap();
        assert!(client.get(&key).await.unwrap().bytes().await.unwrap() == content);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_finds_an_object_that_replaces_its_predecessor() {
    let fixture = Fixture::start_empty(3).await;
    let (keys, is_finished) = (Vec::from_iter(list_keys(150)), &AtomicBool::new(false));
    fixture.store.put(&keys[0], "x".into()).await.unwrap();
    let replace_objects = async {
        for pair in keys.windows(2) {
            fixture.store.put(&pair[1], "x".into()).await.unwrap();
            fixture.store.delete(&pair[0]).await.unwrap();
        }
        is_finished.store(true, Ordering::Relaxed);
    };
    let list_repeatedly = stream::iter(fixture.build_node_clients()).for_each_concurrent(None, async |client| {
        while !is_finished.load(Ordering::Relaxed) {
            assert!(!client.list(None).try_collect::<Vec<_>>().await.unwrap().is_empty());
        }
    });
    tokio::join!(replace_objects, list_repeatedly);
}
