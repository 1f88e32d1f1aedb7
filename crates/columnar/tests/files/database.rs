//! A one-table database that folds and compacts in the simplest way, beside a reference model of every version.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use waterline_columnar::manifest::format::{encode_object, get_delta_path};
use waterline_columnar::manifest::{CatalogEdit, CompactionEdit, Delta, Edit, FoldEdit, Manifest, NewFiles};
use waterline_columnar::{
    ColumnStore, DataFile, DataFileWriter, FileId, FileReader, PositionDelete, Projection, Row, View, WriterOptions,
    write_delete_file,
};
use waterline_types::{
    Column, ColumnType, ControlState, Direction, Epoch, KeyBuilder, KeyRange, Lsn, Result, RowBuilder, RowVersion,
    SortOrder, TableDescriptor, TableId, Value,
};

use crate::recording_store::RecordingStore;

pub const TABLE: TableId = TableId(20_000);
pub const ROOT_URI: &str = "s3://bucket/prefix";
pub const CACHE_BYTES: u64 = 64 << 20;

pub fn encode_key(id: i64) -> Bytes {
    KeyBuilder::new().push_int(id, SortOrder::ASCENDING).to_bytes()
}

pub fn encode_row(values: &[Value<'_>]) -> Bytes {
    values.iter().fold(&mut RowBuilder::new(), |builder, &value| builder.push(value)).to_bytes()
}

pub async fn scan_all_rows(view: &View) -> Result<Vec<Row>> {
    view.scan_rows(TABLE, KeyRange::ALL, Direction::Forward, Projection::All).try_concat().await
}

pub struct Database {
    pub objects: Arc<RecordingStore>,
    pub store: ColumnStore,
    pub table: TableDescriptor,
    pub options: WriterOptions,
    pub lsn: Lsn,
    pub manifest: Arc<Manifest>,
    /// Every version of every key. `None` is a deletion.
    versions: BTreeMap<Bytes, Vec<(Lsn, Option<Bytes>)>>,
}

impl Database {
    pub fn new(column_types: &[ColumnType], options: WriterOptions) -> Self {
        let objects = Arc::new(RecordingStore::default());
        let columns = column_types.iter().enumerate().map(|(index, &kind)| Column::new(format!("c{index}"), kind));
        Self {
            store: ColumnStore::new(objects.clone(), CACHE_BYTES),
            objects,
            table: TableDescriptor { id: TABLE, columns: columns.collect(), ..Default::default() },
            options,
            lsn: Lsn::ZERO,
            manifest: Arc::default(),
            versions: BTreeMap::new(),
        }
    }

    /// The keys of `writes` must be distinct.
    pub fn commit(&mut self, writes: impl IntoIterator<Item = (Bytes, Option<Bytes>)>) {
        self.lsn = self.lsn.next();
        writes.into_iter().for_each(|(key, row)| self.versions.entry(key).or_default().push((self.lsn, row)));
    }

    pub fn get_expected_rows(&self, lsn: Lsn) -> BTreeMap<Bytes, RowVersion> {
        let get_row = |(key, versions): (&Bytes, &Vec<(Lsn, Option<Bytes>)>)| {
            let (lsn, row) = versions.iter().rfind(|version| version.0 <= lsn)?.clone();
            Some((key.clone(), RowVersion { lsn, row: row? }))
        };
        self.versions.iter().filter_map(get_row).collect()
    }

    /// Returns the view at the watermark.
    pub fn get_view(&self) -> View {
        View::new(self.store.get_reader().clone(), self.manifest.clone(), Lsn::MAX)
    }

    /// Returns the view at the watermark, with empty caches.
    pub fn get_cold_view(&self) -> View {
        View::new(FileReader::new(self.objects.clone(), CACHE_BYTES), self.manifest.clone(), Lsn::MAX)
    }

    pub fn get_data_files(&self) -> Vec<Arc<DataFile>> {
        self.manifest.tables.values().flat_map(|files| files.get_data_files().values().cloned()).collect()
    }

    fn create_writer(&self) -> DataFileWriter {
        DataFileWriter::new(self.objects.clone(), &self.table, FileId::generate(), self.options)
    }

    pub async fn fold(&mut self) {
        let base_watermark = self.manifest.watermark;
        let mut data = self.create_writer();
        let mut history =
            DataFileWriter::new_history(self.objects.clone(), &self.table, FileId::generate(), self.options);
        let (mut replaced_keys, mut delete_lsns) = (Vec::new(), Vec::new());
        for (key, versions) in &self.versions {
            for (index, (lsn, row)) in versions.iter().enumerate() {
                let Some(row) = row else { continue };
                match versions.get(index + 1).map(|next| next.0) {
                    None if *lsn > base_watermark => drop(data.append(key, *lsn, row).await.unwrap()),
                    Some(end_lsn) if *lsn > base_watermark => {
                        history.append_history(key, *lsn, end_lsn, row).await.unwrap();
                    }
                    Some(end_lsn) if end_lsn > base_watermark => {
                        replaced_keys.push((key.clone(), (lsn.0 % 2 == 0).then_some(*lsn)));
                        delete_lsns.push(end_lsn);
                    }
                    _ => {}
                }
            }
        }
        let locations = self.get_view().locate_rows(TABLE, &replaced_keys).await.unwrap();
        let deletes = locations.into_iter().zip(delete_lsns);
        let mut deletes: Vec<_> =
            deletes.map(|(location, lsn)| PositionDelete { location: location.unwrap(), lsn }).collect();
        deletes.sort();
        let delete_file = write_delete_file(self.objects.clone(), ROOT_URI, TABLE, FileId::generate(), &deletes).await;
        let is_rewrite = !replaced_keys.is_empty();
        let row_files =
            [data.finish().await.unwrap().map(|file| DataFile { is_rewrite, ..file }), history.finish().await.unwrap()];
        let descriptor = Some(Arc::new(self.table.clone()));
        let fold = FoldEdit {
            replaced_sequences: Vec::new(),
            staging: Default::default(),
            commit_times: Default::default(),
            base_watermark,
            control: ControlState { lsn: self.lsn, ..Default::default() },
            catalog_edits: vec![CatalogEdit { lsn: base_watermark.next(), table: TABLE, descriptor }],
            files: NewFiles {
                row_files: row_files.into_iter().flatten().map(Arc::new).collect(),
                delete_files: delete_file.unwrap().into_iter().map(Arc::new).collect(),
            },
        };
        self.publish_edit(Edit::Fold(Arc::new(fold))).await;
    }

    pub async fn compact(&mut self, files: Vec<Arc<DataFile>>) {
        let inputs = files.iter().map(|file| file.get_id()).collect();
        let mut writer = self.create_writer();
        for row in self.get_view().merge_files(TABLE, files, KeyRange::ALL).try_concat().await.unwrap() {
            writer.append(&row.key, row.lsn, &row.row).await.unwrap();
        }
        let row_files = writer.finish().await.unwrap().into_iter().map(Arc::new).collect();
        let compaction = CompactionEdit { table: TABLE, inputs, outputs: NewFiles { row_files, ..Default::default() } };
        self.publish_edit(Edit::Compactions(vec![Arc::new(compaction)])).await;
    }

    async fn publish_edit(&mut self, edit: Edit) {
        self.manifest.validate_edit(&edit).unwrap();
        let number = self.manifest.number + 1;
        let delta = Delta {
            cluster: None,
            number,
            id: number.into(),
            parent_id: self.manifest.id,
            epoch: Epoch(1),
            unix_ms: 0,
            min_new_file_id: FileId(0),
            edit,
        };
        self.objects
            .put(&get_delta_path(number), encode_object(&delta, Default::default()).unwrap().into())
            .await
            .unwrap();
        self.manifest = self.store.advance_to_number(number).await.unwrap();
    }
}
