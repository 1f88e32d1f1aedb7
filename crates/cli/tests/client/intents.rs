//! Transactions whose intents are in the log while folds pass over them.

use std::fs::File;
use std::path::Path;

use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use waterline_client::request::{Reply, Request};
use waterline_client::{Channel, RowCache, Snapshot, Storage, Transaction};
use waterline_types::{Direction, KeyRange, Result, error};

use crate::cluster::{Cluster, TABLE, encode_key, encode_row, scan_rows};

const ROW_COUNT: usize = 30_000;

/// Counts the values that start with `marker` in every Parquet file of the object store.
fn count_stored_values(directory: &Path, marker: &str) -> usize {
    let count_in_path = |path: &Path| match path.extension() {
        _ if path.is_dir() => count_stored_values(path, marker),
        Some(extension) if extension == "parquet" => {
            let reader = SerializedFileReader::new(File::open(path).unwrap()).unwrap();
            let has_marker =
                |field: &Field| matches!(field, Field::Bytes(bytes) if bytes.data().starts_with(marker.as_bytes()));
            let rows = reader.get_row_iter(None).unwrap();
            rows.filter(|row| row.as_ref().unwrap().get_column_iter().any(|(_, field)| has_marker(field))).count()
        }
        _ => 0,
    };
    directory.read_dir().unwrap().map(|entry| count_in_path(&entry.unwrap().path())).sum()
}

/// Forces a fold after each intent, and checks that no intent reached the files.
struct FoldingStorage<'a> {
    channel: Channel,
    cluster: &'a Cluster,
    marker: &'static str,
    refuses_commit: bool,
    intent_count: &'a mut i64,
}

impl Storage for FoldingStorage<'_> {
    async fn execute(&mut self, request: Request) -> Result<Reply> {
        let is_intent = matches!(request, Request::WriteIntent(_));
        if self.refuses_commit && matches!(request, Request::Commit(_)) {
            return Err(error!(Canceled, "the test cancels the commit"));
        }
        let reply = self.channel.execute(request).await;
        if is_intent {
            *self.intent_count += 1;
            let mut other = self.cluster.connect().await.open_transaction();
            other.insert(TABLE, encode_key(-*self.intent_count), encode_row("other"), 0).await?;
            other.commit(self.cluster.schema_lsn).await?;
            self.cluster.run_command(&["tier", "--evict"]);
            assert_eq!(
                count_stored_values(&self.cluster.directory.path().join("object-store/objects"), self.marker),
                0
            );
        }
        reply
    }

    fn end_reads(&mut self) {
        self.channel.end_reads();
    }

    fn get_row_cache(&self) -> Option<&RowCache> {
        None
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn intents_take_effect_at_their_commit_or_never() {
    let cluster = Cluster::start().await;
    let client = cluster.connect().await;
    let (mut intent_count, mut commit_lsn) = (0, None);
    for (marker, refuses_commit) in [("aborted", true), ("committed", false)] {
        let channel = Channel::new(client.clone(), tokio::runtime::Handle::current());
        let mut transaction = Transaction::new(FoldingStorage {
            channel,
            cluster: &cluster,
            marker,
            refuses_commit,
            intent_count: &mut intent_count,
        });
        for id in 0..ROW_COUNT as i64 {
            transaction.insert(TABLE, encode_key(id), encode_row(format!("{marker}{id:100}")), 0).await.unwrap();
        }
        let result = transaction.commit(cluster.schema_lsn).await;
        assert_eq!(result.is_err(), refuses_commit);
        commit_lsn = result.unwrap_or_default();
        transaction.rollback().await.unwrap();
    }
    assert!(intent_count >= 6, "only {intent_count} intents were written");

    let commit_lsn = commit_lsn.unwrap();
    for _ in 0..2 {
        let range = KeyRange { start: encode_key(0), ..KeyRange::ALL };
        for (lsn, expected_count) in [(waterline_types::Lsn(commit_lsn.0 - 1), 0), (commit_lsn, ROW_COUNT)] {
            let rows =
                scan_rows(&mut client.open_transaction(), range.clone(), Direction::Forward, Snapshot::at(lsn)).await;
            assert_eq!(rows.len(), expected_count);
        }
        cluster.run_command(&["tier", "--evict"]);
    }
    let objects = cluster.directory.path().join("object-store/objects");
    assert_eq!(count_stored_values(&objects, "aborted"), 0);
    assert!(count_stored_values(&objects, "committed") >= ROW_COUNT);
}
