//! Writes rows to a data file or a history file.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryViewBuilder, Int64Builder};
use object_store::ObjectStore;
use waterline_types::{Column, ColumnType, Lsn, Result, RowReader, TableDescriptor, TableId, Value, error};

use super::WriterOptions;
use super::encoder::{FileEncoder, convert_encoding_error};
use super::upload::Upload;
use crate::format::iceberg_values::get_exceptional_text;
use crate::format::rows_to_arrays::ColumnBuilder;
use crate::format::schema::{FileSchema, HiddenColumn, assign_parquet_names};
use crate::{
    DataFile, Derivation, FileId, FileKind, FileName, IcebergColumn, ScaleTracker, compute_name_digest,
    get_iceberg_type,
};

const MAX_BATCH_BYTES: usize = 2 << 20;

/// Encoding runs in the caller's task, so write each file in a task of its own. After an error, drop the writer.
pub struct DataFileWriter {
    name: FileName,
    schema: FileSchema,
    options: WriterOptions,
    batch: BatchBuilder,
    /// Created from the first batch.
    encoder: Option<FileEncoder>,
    upload: Upload,
    row_count: u64,
    encoded_bytes: u64,
    last_key: Vec<u8>,
    last_lsn: Lsn,
}

impl DataFileWriter {
    pub fn new(store: Arc<dyn ObjectStore>, table: &TableDescriptor, id: FileId, options: WriterOptions) -> Self {
        Self::with_kind(store, table, FileName { table: table.id, kind: FileKind::Data, id }, options)
    }

    pub fn new_history(
        store: Arc<dyn ObjectStore>,
        table: &TableDescriptor,
        id: FileId,
        options: WriterOptions,
    ) -> Self {
        Self::with_kind(store, table, FileName { table: table.id, kind: FileKind::History, id }, options)
    }

    /// Its rows are empty, and their LSNs are those of the deleting commits.
    pub fn new_key_deletes(store: Arc<dyn ObjectStore>, table: TableId, id: FileId) -> Self {
        let descriptor = TableDescriptor { id: table, ..TableDescriptor::default() };
        Self::with_kind(store, &descriptor, FileName { table, kind: FileKind::KeyDelete, id }, WriterOptions::default())
    }

    fn with_kind(store: Arc<dyn ObjectStore>, table: &TableDescriptor, name: FileName, options: WriterOptions) -> Self {
        let last_column = if name.kind == FileKind::History { HiddenColumn::EndLsn } else { HiddenColumn::Exceptional };
        Self {
            name,
            schema: FileSchema::for_table(table, last_column),
            options,
            batch: BatchBuilder::new(table),
            encoder: None,
            upload: Upload::new(store, name),
            row_count: 0,
            encoded_bytes: 0,
            last_key: Vec::new(),
            last_lsn: Lsn::ZERO,
        }
    }

    /// Appends a row to a data file and returns its position. Keys must strictly ascend.
    pub async fn append(&mut self, key: &[u8], lsn: Lsn, row: &[u8]) -> Result<u64> {
        assert_ne!(self.name.kind, FileKind::History);
        self.append_version(key, lsn, row).await
    }

    /// Appends to a history file the version that is visible in `[lsn, end_lsn)`. `(key, lsn)` must strictly ascend.
    pub async fn append_history(&mut self, key: &[u8], lsn: Lsn, end_lsn: Lsn, row: &[u8]) -> Result<u64> {
        assert_eq!(self.name.kind, FileKind::History);
        self.batch.end_lsns.append_value(end_lsn.0 as i64);
        self.append_version(key, lsn, row).await
    }

    async fn append_version(&mut self, key: &[u8], lsn: Lsn, row: &[u8]) -> Result<u64> {
        let is_later_version = self.name.kind == FileKind::History && key == self.last_key && lsn > self.last_lsn;
        if self.row_count > 0 && key <= &self.last_key[..] && !is_later_version {
            return Err(error!(Internal, "key {key:02x?} does not follow {:02x?} in {}", self.last_key, self.name));
        }
        self.last_key.clear();
        self.last_key.extend_from_slice(key);
        self.last_lsn = lsn;
        self.batch.append_row(key, lsn, row)?;
        self.row_count += 1;
        if self.batch.row_count >= self.options.page_row_count || self.batch.size_bytes >= MAX_BATCH_BYTES {
            Box::pin(self.encode_batch()).await?;
        }
        Ok(self.row_count - 1)
    }

    pub fn get_row_count(&self) -> u64 {
        self.row_count
    }

    /// Returns an estimate of the file's size if it were finished now.
    pub fn get_size_bytes(&self) -> u64 {
        self.encoded_bytes + self.batch.size_bytes as u64 / 2
    }

    /// Completes the upload. Returns `None`, and writes no object, if no row was appended.
    pub async fn finish(mut self) -> Result<Option<DataFile>> {
        if self.batch.row_count > 0 {
            self.encode_batch().await?;
        }
        let Some(encoder) = self.encoder else { return Ok(None) };
        let (file, last_bytes) = encoder.finish().map_err(convert_encoding_error(self.name))?;
        self.upload.finish(last_bytes).await?;
        let iceberg_columns = Some(self.batch.columns.iter().map(ValueColumnBuilder::describe_column).collect());
        Ok(Some(DataFile { iceberg_columns, ..file }))
    }

    async fn encode_batch(&mut self) -> Result<()> {
        let convert_error = convert_encoding_error(self.name);
        let arrays = self.batch.finish(&self.schema)?;
        let encoder = match &mut self.encoder {
            Some(encoder) => encoder,
            empty => empty.insert(
                FileEncoder::new(self.name, self.schema.clone(), &arrays, self.options).map_err(&convert_error)?,
            ),
        };
        encoder.append_batch(&arrays).map_err(convert_error)?;
        self.encoded_bytes = encoder.get_size_bytes();
        self.upload.write_bytes(encoder.take_bytes()).await?;
        // Lets the tasks that upload parts run, when they share this thread.
        tokio::task::yield_now().await;
        Ok(())
    }
}

struct ValueColumnBuilder {
    stored_values: ColumnBuilder,
    derived_values: Option<(Derivation, ColumnBuilder)>,
    scale_tracker: Option<ScaleTracker>,
    iceberg_column: IcebergColumn,
}

impl ValueColumnBuilder {
    fn new((column, parquet_name): (&Column, String)) -> Self {
        let derivation = Derivation::for_column(column);
        let name_digest = compute_name_digest(&parquet_name);
        let decimal_precision = match column.column_type {
            ColumnType::Decimal { precision, .. } => Some(precision),
            _ => None,
        };
        Self {
            stored_values: ColumnBuilder::new(column.column_type),
            derived_values: derivation.map(|derivation| (derivation, ColumnBuilder::new(derivation.get_column_type()))),
            scale_tracker: ScaleTracker::new(get_iceberg_type(column)),
            iceberg_column: IcebergColumn {
                name_digest,
                derivation,
                has_unrepresentable_values: false,
                decimal_precision,
                max_scale: None,
            },
        }
    }

    fn describe_column(&self) -> IcebergColumn {
        IcebergColumn { max_scale: self.scale_tracker.as_ref().map(|tracker| tracker.max_scale), ..self.iceberg_column }
    }

    /// Returns false if `value` is exceptional.
    #[inline]
    fn append_value(&mut self, value: Value<'_>) -> bool {
        let is_stored = self.stored_values.append_value(value);
        let mut iceberg_value = value;
        let is_representable = match &mut self.derived_values {
            None => is_stored || get_exceptional_text(value).is_some(),
            Some((derivation, builder)) => {
                let derived_value = derivation.derive_value(value);
                iceberg_value = derived_value.unwrap_or(Value::Null);
                builder.append_value(iceberg_value) && derived_value.is_some()
            }
        };
        if let Some(tracker) = &mut self.scale_tracker {
            tracker.add_value(iceberg_value);
        }
        self.iceberg_column.has_unrepresentable_values |= !is_representable;
        is_stored
    }
}

struct BatchBuilder {
    table_columns: Vec<Column>,
    columns: Vec<ValueColumnBuilder>,
    keys: BinaryViewBuilder,
    lsns: Int64Builder,
    exceptional: BinaryViewBuilder,
    end_lsns: Int64Builder,
    row_count: usize,
    size_bytes: usize,
}

impl BatchBuilder {
    fn new(table: &TableDescriptor) -> Self {
        Self {
            table_columns: table.columns.clone(),
            columns: table.columns.iter().zip(assign_parquet_names(table)).map(ValueColumnBuilder::new).collect(),
            keys: BinaryViewBuilder::new(),
            lsns: Int64Builder::new(),
            exceptional: BinaryViewBuilder::new(),
            end_lsns: Int64Builder::new(),
            row_count: 0,
            size_bytes: 0,
        }
    }

    fn append_row(&mut self, key: &[u8], lsn: Lsn, row: &[u8]) -> Result<()> {
        let mut values = RowReader::new(row);
        let mut overrides = Vec::new();
        for (position, builder) in self.columns.iter_mut().enumerate() {
            let value = values.next().unwrap_or_else(|| {
                // The batch has a copy of the missing value for each row.
                self.size_bytes += self.table_columns[position].missing_value.len();
                self.table_columns[position].decode_missing_value()
            })?;
            if !builder.append_value(value) {
                Value::Int(position as i64).encode(&mut overrides);
                value.encode(&mut overrides);
            }
        }
        if values.next().is_some() {
            return Err(error!(Internal, "the row of LSN {lsn} has more than {} columns", self.columns.len()));
        }
        self.keys.append_value(key);
        self.lsns.append_value(lsn.0 as i64);
        self.exceptional.append_option((!overrides.is_empty()).then_some(overrides));
        self.row_count += 1;
        self.size_bytes += key.len() + row.len();
        Ok(())
    }

    /// Returns an array for each Parquet column of `schema`.
    fn finish(&mut self, schema: &FileSchema) -> Result<Vec<ArrayRef>> {
        self.row_count = 0;
        self.size_bytes = 0;
        let mut arrays =
            self.columns.iter_mut().map(|builder| builder.stored_values.finish()).collect::<Result<Vec<_>>>()?;
        arrays.push(Arc::new(self.keys.finish()));
        arrays.push(Arc::new(self.lsns.finish()));
        arrays.push(Arc::new(self.exceptional.finish()));
        arrays.push(Arc::new(self.end_lsns.finish()));
        arrays.truncate(schema.columns.len());
        for (_, builder) in self.columns.iter_mut().filter_map(|builder| builder.derived_values.as_mut()) {
            arrays.push(builder.finish()?);
        }
        Ok(arrays)
    }
}
