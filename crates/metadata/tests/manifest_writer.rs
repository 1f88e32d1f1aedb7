//! The manifest writer and reader against the S3 service, with puts that fail, lose their reply or land late.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::StreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use serde_json::json;
use waterline_columnar::manifest::format::{CheckpointName, encode_object, get_delta_path, list_deltas};
use waterline_columnar::manifest::{Edit, FoldEdit, Manifest, ManifestReader};
use waterline_columnar::{FileId, FileKind, FileName, open_object_store};
use waterline_metadata::collector::Collector;
use waterline_metadata::writer::{ManifestWriter, write_checkpoint};
use waterline_s3_server::{AccessKey, Server, ServerOptions};
use waterline_types::{ControlState, Epoch, ErrorKind, Lsn, Result, TableId};

struct Fixture {
    server: Arc<Server>,
    endpoint: String,
    store: Arc<dyn ObjectStore>,
    error_count: Arc<AtomicUsize>,
    _directory: tempfile::TempDir,
}

impl Fixture {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let build_key = |id: &str| AccessKey { id: id.to_owned(), secret: "secret".to_owned() };
        let server = Server::open(ServerOptions {
            data_directory: directory.path().to_owned(),
            bucket: "bucket".to_owned(),
            read_write_key: build_key("writer"),
            read_only_key: build_key("reader"),
            restricted_key: None,
            latency_ms: 0,
            topology: Default::default(),
        });
        let (server, listener) = (server.unwrap(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let client = AmazonS3Builder::new()
            .with_endpoint(&endpoint)
            .with_allow_http(true)
            .with_bucket_name("bucket")
            .with_access_key_id("writer")
            .with_secret_access_key("secret")
            .with_retry(RetryConfig { max_retries: 0, ..Default::default() });
        tokio::spawn(server.clone().serve_connections(listener));
        Self {
            server,
            endpoint,
            store: Arc::new(client.build().unwrap()),
            error_count: Arc::default(),
            _directory: directory,
        }
    }

    fn create_reader(&self) -> Arc<ManifestReader> {
        Arc::new(ManifestReader::new(self.store.clone()))
    }

    async fn take_over(&self, epoch: u64) -> Result<ManifestWriter> {
        let error_count = self.error_count.clone();
        let count_error = Box::new(move |_: &_| _ = error_count.fetch_add(1, Ordering::Relaxed));
        ManifestWriter::take_over(self.store.clone(), self.create_reader(), Epoch(epoch), count_error).await
    }

    async fn collect_below(&self, oldest: &Arc<Manifest>) {
        Collector::new(self.store.clone(), self.create_reader()).collect_below(oldest, &[]).await.unwrap();
    }
}

/// Advances the watermark by 10.
async fn commit_fold(writer: &mut ManifestWriter) -> Result<Arc<Manifest>> {
    let base_watermark = writer.get_head().watermark;
    let control = ControlState { lsn: Lsn(base_watermark.0 + 10), ..Default::default() };
    let edit = Edit::Fold(Arc::new(FoldEdit { base_watermark, control, ..Default::default() }));
    writer.commit_edit(edit, FileId::default()).await
}

async fn commit_folds(writer: &mut ManifestWriter, count: usize) -> Arc<Manifest> {
    for _ in 0..count {
        commit_fold(writer).await.unwrap();
    }
    writer.get_head().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn put_with_an_unknown_outcome_commits_exactly_once() {
    let fixture = Fixture::start().await;
    let mut writer = fixture.take_over(1).await.unwrap();
    for (action, delay_ms) in [("fail", 0), ("drop_reply", 0), ("apply_late", 20), ("apply_late", 300)] {
        let rules = json!([
            { "action": action, "methods": ["PUT"], "count": 2, "delay_ms": delay_ms },
            { "action": "fail", "methods": ["GET"], "count": 2 },
        ]);
        fixture.server.set_faults(serde_json::from_value(json!({ "rules": rules })).unwrap());
        commit_fold(&mut writer).await.unwrap();
        assert!(fixture.error_count.swap(0, Ordering::Relaxed) >= 3, "{action}");
    }
    fixture.server.set_faults(Default::default());
    assert_eq!(list_deltas(&*fixture.store, 0).await.unwrap(), [1, 2, 3, 4, 5]);
    assert_eq!(&fixture.create_reader().load_latest().await.unwrap(), writer.get_head());
}

#[tokio::test(flavor = "multi_thread")]
async fn store_that_ignores_the_put_condition_is_refused() {
    let fixture = Fixture::start().await;
    fixture.server.set_faults(serde_json::from_value(json!({ "rules": [{ "action": "ignore_condition" }] })).unwrap());
    assert_eq!(fixture.take_over(1).await.err().unwrap().kind, ErrorKind::Unsupported);
    assert!(fixture.store.list(None).next().await.is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn large_upload_outlasts_throttling() {
    let fixture = Fixture::start().await;
    let key = json!({ "access_key_id": "writer", "secret_access_key": "secret" });
    let config = json!({
        "endpoint": fixture.endpoint, "region": "us-east-1", "bucket": "bucket", "read_write": key, "read_only": key,
    });
    let store = open_object_store(&serde_json::from_value(config).unwrap()).unwrap();
    let mut upload = store.put_multipart(&"file".into()).await.unwrap();
    fixture.server.set_faults(serde_json::from_value(json!({ "rules": [{ "action": "fail", "count": 8 }] })).unwrap());
    upload.put_part("part".into()).await.unwrap();
    upload.complete().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_fences_every_earlier_epoch() {
    let fixture = Fixture::start().await;
    let mut old_writer = fixture.take_over(1).await.unwrap();
    commit_fold(&mut old_writer).await.unwrap();
    let mut new_writer = fixture.take_over(3).await.unwrap();
    assert_eq!(commit_fold(&mut old_writer).await.unwrap_err().kind, ErrorKind::WrongNode);
    assert_eq!(fixture.take_over(2).await.err().unwrap().kind, ErrorKind::WrongNode);
    assert_eq!(commit_fold(&mut new_writer).await.unwrap().watermark, Lsn(20));
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_writer_cannot_win_a_collected_number() {
    let fixture = Fixture::start().await;
    let mut paused_writer = fixture.take_over(1).await.unwrap();
    let paused_reader = fixture.create_reader();
    paused_reader.load_latest().await.unwrap();
    let mut writer = fixture.take_over(2).await.unwrap();
    let oldest = commit_folds(&mut writer, 3).await;
    fixture.collect_below(&oldest).await;

    assert_eq!(commit_fold(&mut paused_writer).await.unwrap_err().kind, ErrorKind::WrongNode);
    assert_eq!(list_deltas(&*fixture.store, 0).await.unwrap(), [2, 5]);
    assert_eq!(paused_reader.load_latest().await.unwrap(), oldest);
    let head = commit_folds(&mut writer, 1).await;
    let collector = Collector::new(fixture.store.clone(), fixture.create_reader());
    assert_eq!(collector.find_oldest_needed(oldest.watermark, u64::MAX, Lsn::MAX).await.unwrap(), head);
}

#[tokio::test(flavor = "multi_thread")]
async fn recreated_delta_does_not_replace_a_pinned_manifest() {
    let fixture = Fixture::start().await;
    let mut paused_writer = fixture.take_over(1).await.unwrap();
    let first_pin = commit_folds(&mut paused_writer, 1).await;
    let mut writer = fixture.take_over(2).await.unwrap();
    let second_pin = commit_folds(&mut writer, 1).await;
    let oldest = commit_folds(&mut writer, 40).await;
    let pinned_lsns = [first_pin.watermark, second_pin.watermark];
    for _ in 0..2 {
        let reader = fixture.create_reader();
        reader.load_latest().await.unwrap();
        Collector::new(fixture.store.clone(), reader).collect_below(&oldest, &pinned_lsns).await.unwrap();
        assert_eq!(commit_fold(&mut paused_writer).await.unwrap_err().kind, ErrorKind::WrongNode);
        assert_eq!(fixture.create_reader().load_for_lsn(second_pin.watermark).await.unwrap(), second_pin);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pin_that_is_damaged_before_its_first_collection_keeps_only_the_files_of_that_time() {
    let fixture = Fixture::start().await;
    let mut writer = fixture.take_over(1).await.unwrap();
    let pin = commit_folds(&mut writer, 3).await;
    commit_folds(&mut writer, 40).await;
    writer.commit_edit(Edit::Fence, FileId(10)).await.unwrap();
    let oldest = commit_folds(&mut writer, 1).await;
    write_checkpoint(&*fixture.store, oldest.clone()).await.unwrap();
    let delta = fixture.store.get(&get_delta_path(2)).await.unwrap().bytes().await.unwrap();
    fixture.store.put(&get_delta_path(2), "damaged".into()).await.unwrap();
    let paths = [1, 2].map(|id| FileName { table: TableId(1), kind: FileKind::Data, id: FileId(id) }.to_path());
    for path in &paths {
        fixture.store.put(path, "rows".into()).await.unwrap();
        let collector = Collector::new(fixture.store.clone(), fixture.create_reader());
        assert!(collector.collect_below(&oldest, &[pin.watermark]).await.unwrap().pin_damage.is_some());
    }
    assert!(fixture.store.head(&paths[0]).await.is_ok());
    assert!(fixture.store.head(&paths[1]).await.is_err());
    fixture.store.put(&get_delta_path(2), delta.into()).await.unwrap();
    assert_eq!(fixture.create_reader().load_for_lsn(pin.watermark).await.unwrap(), pin);
}

#[tokio::test(flavor = "multi_thread")]
async fn collector_rewrites_a_damaged_checkpoint_that_it_keeps() {
    let fixture = Fixture::start().await;
    let oldest = commit_folds(&mut fixture.take_over(1).await.unwrap(), 3).await;
    fixture.store.put(&CheckpointName::for_manifest(&oldest).to_path(), "damaged".into()).await.unwrap();
    fixture.collect_below(&oldest).await;
    assert_eq!(fixture.create_reader().load_latest().await.unwrap(), oldest);
}

#[tokio::test(flavor = "multi_thread")]
async fn collection_passes_a_damaged_delta_below_an_expired_checkpoint() {
    let fixture = Fixture::start().await;
    let mut writer = fixture.take_over(1).await.unwrap();
    let checkpoint = commit_folds(&mut writer, 40).await;
    write_checkpoint(&*fixture.store, checkpoint.clone()).await.unwrap();
    let head = commit_folds(&mut writer, 3).await;
    fixture.store.put(&get_delta_path(3), "damaged".into()).await.unwrap();
    let collector = Collector::new(fixture.store.clone(), fixture.create_reader());
    for (cutoff_unix_ms, min_leased_lsn) in [(checkpoint.unix_ms - 1, Lsn::MAX), (u64::MAX, Lsn(100))] {
        let result = collector.find_oldest_needed(Lsn(10), cutoff_unix_ms, min_leased_lsn).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::Corrupt);
    }
    assert_eq!(collector.find_oldest_needed(Lsn(10), u64::MAX, Lsn::MAX).await.unwrap(), head);
}

#[tokio::test(flavor = "multi_thread")]
async fn manifest_in_an_emptied_bucket_is_not_committed() {
    let fixture = Fixture::start().await;
    let (mut writer, reader) = (fixture.take_over(1).await.unwrap(), fixture.create_reader());
    reader.load_latest().await.unwrap();
    fixture.store.delete(&get_delta_path(1)).await.unwrap();
    assert_eq!(commit_fold(&mut writer).await.unwrap_err().kind, ErrorKind::WrongNode);
    assert!(reader.load_latest().await.unwrap_err().message.contains("manifest 1 is missing"));
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_finds_the_first_manifest_for_every_retained_position() {
    let fixture = Fixture::start().await;
    let mut writer = fixture.take_over(1).await.unwrap();
    let oldest = commit_folds(&mut writer, 5).await;
    for _ in 0..3 {
        commit_folds(&mut writer, 20).await;
        let fence = writer.commit_edit(Edit::Fence, FileId::default()).await.unwrap();
        write_checkpoint(&*fixture.store, fence).await.unwrap();
    }
    fixture.collect_below(&oldest).await;
    let shared_reader = fixture.create_reader();
    for lsn in (5..=650).step_by(5).map(Lsn) {
        for reader in [&shared_reader, &fixture.create_reader()] {
            match reader.load_for_lsn(lsn).await {
                Ok(manifest) => assert!(lsn.0 >= 40 && manifest.covers_lsn(lsn), "LSN {lsn}"),
                Err(error) => assert!(lsn.0 < 40 && error.kind == ErrorKind::SnapshotTooOld, "LSN {lsn}: {error}"),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn collection_during_a_load_does_not_hide_a_retained_manifest() {
    let fixture = Fixture::start().await;
    let mut writer = fixture.take_over(1).await.unwrap();
    for is_latest in [true, false] {
        let oldest = commit_folds(&mut writer, 40).await;
        let reader = fixture.create_reader();
        if !is_latest {
            commit_folds(&mut writer, 40).await;
            reader.load_latest().await.unwrap();
        }
        // The reader's listing of checkpoints is taken before the collection and arrives after it.
        let listing_count = if is_latest { 3 } else { 1 };
        let rule = json!({ "action": "delay_reply", "count": listing_count, "delay_ms": 400 });
        fixture.server.set_faults(serde_json::from_value(json!({ "rules": [rule] })).unwrap());
        let collection = async {
            tokio::time::sleep(std::time::Duration::from_millis(400 * listing_count - 300)).await;
            fixture.collect_below(&oldest).await;
        };
        assert_eq!(tokio::join!(reader.load_for_lsn(oldest.watermark), collection).0.unwrap(), oldest);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_checkpoint_is_skipped_and_damaged_delta_is_an_error() {
    let fixture = Fixture::start().await;
    let mut writer = fixture.take_over(1).await.unwrap();
    let checkpointed = commit_folds(&mut writer, 40).await;
    write_checkpoint(&*fixture.store, checkpointed.clone()).await.unwrap();
    let head = commit_folds(&mut writer, 2).await;
    let flip_last_bit = async |path| {
        let mut bytes = fixture.store.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        fixture.store.put(&path, bytes.into()).await.unwrap();
    };
    flip_last_bit(CheckpointName::for_manifest(&checkpointed).to_path()).await;
    assert_eq!(fixture.create_reader().load_latest().await.unwrap(), head);
    flip_last_bit(get_delta_path(42)).await;
    assert_eq!(fixture.create_reader().load_latest().await.unwrap_err().kind, ErrorKind::Corrupt);
    fixture.store.delete(&get_delta_path(42)).await.unwrap();
    assert_eq!(fixture.create_reader().load_latest().await.unwrap_err().kind, ErrorKind::Corrupt);
}

#[tokio::test(flavor = "multi_thread")]
async fn error_names_an_unreadable_checkpoint_whose_deltas_were_collected() {
    let fixture = Fixture::start().await;
    let mut writer = fixture.take_over(1).await.unwrap();
    let oldest = commit_folds(&mut writer, 40).await;
    commit_folds(&mut writer, 2).await;
    fixture.collect_below(&oldest).await;
    let path = CheckpointName::for_manifest(&oldest).to_path();
    let mut newer_format = encode_object(&oldest, Default::default()).unwrap().to_vec();
    newer_format[4] = 9;
    let damaged_version = newer_format.clone();
    let checksum = crc32c::crc32c(&[&newer_format[4..8], &newer_format[12..]].concat());
    newer_format[8..12].copy_from_slice(&checksum.to_le_bytes());
    let other_encoding = encode_object(&"not a manifest", Default::default()).unwrap().to_vec();
    for (bytes, expected_cause) in [
        (damaged_version, "fails its checksum"),
        (newer_format, "has format version 9"),
        (other_encoding, "is malformed"),
    ] {
        fixture.store.put(&path, bytes.into()).await.unwrap();
        let message = fixture.create_reader().load_latest().await.unwrap_err().message;
        assert!(message.contains(&format!("{path} {expected_cause}")), "{message}");
    }
}
