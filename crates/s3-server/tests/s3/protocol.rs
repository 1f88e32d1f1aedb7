//! The S3 operations, through a stock client.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use serde_json::json;
use waterline_s3_server::Server;

use crate::fixture::{Fixture, NODE_COUNTS, build_options, configure_client};

#[tokio::test(flavor = "multi_thread")]
async fn conditional_puts_have_exactly_one_winner() {
    for node_count in NODE_COUNTS {
        let fixture = Fixture::start_empty(node_count).await;
        let (key, clients) = (Path::from("manifest/1"), fixture.build_node_clients());
        let mut mode = PutMode::Create;
        for _ in 0..20 {
            let puts = (0..32u8).map(|writer| {
                clients[usize::from(writer) % node_count].put_opts(&key, vec![writer].into(), mode.clone().into())
            });
            let results = join_all(puts).await.into_iter().enumerate();
            let winners: Vec<_> = results.filter_map(|(writer, result)| Some((writer as u8, result.ok()?))).collect();
            let [(writer, result)] = &winners[..] else { panic!("{} writers won", winners.len()) };
            assert_eq!(fixture.read_object("manifest/1").await.unwrap(), [*writer]);
            mode = PutMode::Update(UpdateVersion::from(result.clone()));
        }
        let missing_key = Path::from("manifest/2");
        assert!(fixture.store.put_opts(&missing_key, "x".into(), mode.into()).await.is_err());
    }
}

#[tokio::test]
async fn multipart_upload_is_invisible_until_complete_and_serves_ranges() {
    for node_count in NODE_COUNTS {
        let fixture = Fixture::start_empty(node_count).await;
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
        for directory in &fixture.directories {
            assert_eq!(std::fs::read_dir(directory.path().join("staging")).unwrap().count(), 0);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_and_batch_delete_span_several_pages() {
    for node_count in NODE_COUNTS {
        let fixture = Fixture::start_empty(node_count).await;
        let keys: Vec<Path> = (0..2100).map(|index| format!("t/{}/{index:04}", index / 700).into()).collect();
        let puts = stream::iter(&keys).map(|key| fixture.store.put(key, "x".into()));
        puts.buffer_unordered(32).try_collect::<Vec<_>>().await.unwrap();
        fixture.store.put(&"u".into(), "x".into()).await.unwrap();

        let prefix = Path::from("t");
        let listed: Vec<_> =
            fixture.store.list(Some(&prefix)).map_ok(|meta| meta.location).try_collect().await.unwrap();
        assert_eq!(listed, keys);
        assert_eq!(fixture.store.list_with_offset(Some(&prefix), &keys[2000]).count().await, 99);
        let delimited = fixture.store.list_with_delimiter(Some(&prefix)).await.unwrap();
        assert_eq!(delimited.common_prefixes, ["t/0", "t/1", "t/2"].map(Path::from));

        fixture.store.delete_stream(stream::iter(keys).map(Ok).boxed()).try_collect::<Vec<_>>().await.unwrap();
        assert_eq!(fixture.store.list(None).count().await, 1);
    }
}

#[tokio::test]
async fn objects_and_etags_survive_a_restart() {
    for node_count in NODE_COUNTS {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let first_run = runtime.spawn(async move {
            let fixture = Fixture::start_empty(node_count).await;
            let options = build_options(&fixture.directories[0], &fixture.endpoints, 0);
            assert!(Server::open(options).is_err(), "two servers opened one directory");
            (fixture.store.put(&"a/b".into(), "content".into()).await.unwrap().e_tag, fixture.directories)
        });
        let (etag, directories) = first_run.await.unwrap();
        tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();
        let fixture = Fixture::start_in(directories).await;
        assert_eq!(fixture.store.head(&"a/b".into()).await.unwrap().e_tag, etag);
        assert_eq!(fixture.read_object("a/b").await.unwrap(), b"content");
    }
}

#[tokio::test]
async fn credentials_limit_access() {
    for node_count in NODE_COUNTS {
        let fixture = Fixture::start_empty(node_count).await;
        let key = Path::from("a");
        fixture.store.put(&key, "x".into()).await.unwrap();
        let reader = configure_client(&fixture.endpoints[0], "reader", "reader-secret").build().unwrap();
        assert!(reader.get(&key).await.is_ok());
        assert!(matches!(reader.put(&key, "y".into()).await, Err(Error::PermissionDenied { .. })));
        assert!(reader.delete(&key).await.is_err());
        let wrong_secret = configure_client(&fixture.endpoints[0], "writer", "reader-secret");
        for client in [wrong_secret.clone(), wrong_secret.with_skip_signature(true)] {
            assert!(matches!(client.build().unwrap().get(&key).await, Err(Error::PermissionDenied { .. })));
        }
    }
}

#[tokio::test]
async fn injected_faults_decide_whether_a_failed_put_lands() {
    for node_count in NODE_COUNTS {
        let fixture = Fixture::start_empty(node_count).await;
        for (action, is_stored) in [("fail", false), ("drop_reply", true)] {
            fixture.set_faults(json!({ "rules": [{ "action": action, "methods": ["PUT"], "count": 1 }] }));
            assert!(fixture.store.put(&action.into(), "x".into()).await.is_err());
            assert_eq!(fixture.read_object(action).await.is_ok(), is_stored);
        }
        fixture.set_faults(json!({ "rules": [{ "action": "apply_late", "methods": ["PUT"], "delay_ms": 50 }] }));
        assert!(fixture.store.put(&"late".into(), "x".into()).await.is_err());
        let wait_until_stored = async {
            while fixture.read_object("late").await.is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait_until_stored).await.unwrap();
    }
}
