//! Values of every type come back exactly, and other Parquet readers see what Iceberg specifies.

use std::ops::Bound;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use waterline_columnar::{
    ColumnRange, DataFileWriter, FileId, FileInfo, FileName, Projection, Scalar, ScanOptions, WriterOptions,
    convert_rows, get_arrow_schema,
};
use waterline_types::{Column, ColumnType, Direction, KeyRange, Lsn, Value};

use crate::database::{Database, ROOT_URI, TABLE, encode_key, encode_row, scan_all_rows};

const ALL_TYPES: [ColumnType; 17] = [
    ColumnType::Boolean,
    ColumnType::Int32,
    ColumnType::Int64,
    ColumnType::Float32,
    ColumnType::Float64,
    ColumnType::Decimal { precision: 1, scale: 0 },
    ColumnType::Decimal { precision: 9, scale: 9 },
    ColumnType::Decimal { precision: 18, scale: 2 },
    ColumnType::Decimal { precision: 19, scale: 0 },
    ColumnType::Decimal { precision: 38, scale: 10 },
    ColumnType::Date,
    ColumnType::Time,
    ColumnType::Timestamp,
    ColumnType::TimestampTz,
    ColumnType::Uuid,
    ColumnType::Text,
    ColumnType::Binary,
];

/// The extremes of every type. Each is valid for some types and must be kept as exceptional by the others.
fn list_extreme_values() -> Vec<Value<'static>> {
    let float_bits = [f64::NAN, -f64::NAN, -0.0, f64::INFINITY, f64::MIN_POSITIVE].map(|value| value.to_bits() as i64);
    let limits =
        [1, 9, 999_999_999, 1 << 31, 0x7fc0_0001, u32::MAX.into(), 86_399_999_999, 10i64.pow(18) - 1, i64::MAX - 1];
    let integers = limits.into_iter().flat_map(|limit| [limit, limit + 1, -limit, -limit - 1]);
    let wide_integers =
        [10i128.pow(19) - 1, 10i128.pow(38) - 1, i128::MAX].into_iter().flat_map(|limit| [limit, -limit]);
    let strings: [&[u8]; 8] =
        [b"", b"\0", "\u{10ffff}é".as_bytes(), b"\xff\xfe", &[0; 16], &[0xff; 16], &[b'z'; 100], &[0xff; 300]];
    let values = integers.chain(float_bits).chain([0, i64::MIN, 0x7ff0_0000_0000_0001]).map(Value::Int);
    let values = values.chain(wide_integers.map(Value::WideInt)).chain(strings.map(Value::Bytes));
    values.chain([Value::Null, Value::Exceptional(b""), Value::Exceptional(b"-infinity")]).collect()
}

async fn load_rows(column_types: &[ColumnType], rows: &[Bytes], options: WriterOptions) -> Database {
    let mut database = Database::new(column_types, options);
    database.commit(rows.iter().zip(0..).map(|(row, id)| (encode_key(id), Some(row.clone()))));
    database.fold().await;
    database
}

async fn read_rows(database: &Database) -> Vec<Bytes> {
    scan_all_rows(&database.get_cold_view()).await.unwrap().into_iter().map(|row| row.row).collect()
}

async fn read_batch(database: &Database, options: ScanOptions) -> RecordBatch {
    let schema = get_arrow_schema(&database.table, &options.projection);
    let batches = database.get_cold_view().plan_scan(TABLE, options).read_batches(0, &database.table);
    concat_batches(&schema, &batches.try_collect::<Vec<_>>().await.unwrap()).unwrap()
}

/// Reads through the footer, as any Parquet reader does. Returns the field ids too.
async fn read_as_parquet(database: &Database, name: FileName) -> (Vec<i32>, RecordBatch) {
    let bytes = database.objects.get(&name.to_path()).await.unwrap().bytes().await.unwrap();
    let builder = ParquetRecordBatchReaderBuilder::try_new(bytes).unwrap();
    let field_ids = builder.parquet_schema().columns().iter().map(|c| c.self_type().get_basic_info().id()).collect();
    (field_ids, builder.with_batch_size(1 << 20).build().unwrap().next().unwrap().unwrap())
}

#[tokio::test]
async fn extreme_values_survive_folding_and_compaction() {
    let values = list_extreme_values();
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        // Few distinct values make the writer choose dictionaries.
        let value_count = if seed % 2 == 0 { values.len() } else { 6 };
        let choices: Vec<_> = values.choose_multiple(random, value_count).copied().collect();
        let row_count = random.random_range(1..1500);
        let rows: Vec<_> =
            (0..row_count).map(|_| encode_row(&ALL_TYPES.map(|_| *choices.choose(random).unwrap()))).collect();
        let page_row_count = *[3, 100, 4096].choose(random).unwrap();
        let options = WriterOptions { page_row_count, row_group_row_count: 600, ..Default::default() };
        let mut database = load_rows(&ALL_TYPES, &rows, options).await;
        assert_eq!(read_rows(&database).await, rows, "seed {seed}");

        database.compact(database.get_data_files()).await;
        let keys: Vec<_> = (0..row_count).map(encode_key).collect();
        let versions = database.get_cold_view().get_rows(TABLE, &keys).await.unwrap();
        assert_eq!(versions.into_iter().map(|version| version.unwrap().row).collect::<Vec<_>>(), rows, "seed {seed}");

        let expected = convert_rows(&database.table, &Projection::All, rows.iter().map(|row| &row[..]), None).unwrap();
        assert_eq!(read_batch(&database, ScanOptions::default()).await, expected, "seed {seed}");
        let (field_ids, batch) = read_as_parquet(&database, database.get_data_files()[0].info.name).await;
        assert_eq!(field_ids, (1..=17).chain(1_000_000..1_000_003).collect::<Vec<_>>());
        for (actual, expected) in batch.columns().iter().zip(expected.columns()) {
            assert_eq!(&cast(actual, expected.data_type()).unwrap(), expected, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn extreme_values_survive_row_blocks_which_parquet_readers_skip() {
    let (values, random) = (list_extreme_values(), &mut StdRng::seed_from_u64(0));
    let rows: Vec<_> = (0..10_000).map(|_| encode_row(&ALL_TYPES.map(|_| *values.choose(random).unwrap()))).collect();
    let options = WriterOptions { page_copy_percent: 99, uses_row_blocks: true, ..Default::default() };
    let database = load_rows(&ALL_TYPES, &rows, options).await;
    let file = database.get_data_files().remove(0);
    assert!(file.lookup_sections.get_size_bytes() > 0, "{}", file.info.size_bytes);
    let versions =
        database.get_cold_view().get_rows(TABLE, &Vec::from_iter((0..10_000).map(encode_key))).await.unwrap();
    assert!(versions.into_iter().map(|version| version.unwrap().row).eq(rows.iter().cloned()));
    let plain_database = load_rows(&ALL_TYPES, &rows, WriterOptions::default()).await;
    let expected = read_as_parquet(&plain_database, plain_database.get_data_files()[0].info.name).await;
    assert_eq!(read_as_parquet(&database, file.info.name).await, expected);
}

#[tokio::test]
async fn pruning_keeps_every_row_that_equals_the_bound() {
    let values = list_extreme_values();
    let options = WriterOptions { page_row_count: 1, row_group_row_count: 2, ..Default::default() };
    for column_type in ALL_TYPES {
        let table = Database::new(&[column_type], options).table;
        let is_valid = |value: &&Value<'_>| {
            convert_rows(&table, &Projection::All, [&encode_row(&[**value])[..]], None).unwrap().column(0).is_valid(0)
        };
        let valid_values: Vec<_> = values.iter().filter(is_valid).collect();
        assert!(valid_values.len() >= 2, "{column_type:?}");
        let rows: Vec<_> = valid_values.iter().map(|&&value| encode_row(&[value])).collect();
        let database = load_rows(&[column_type], &rows, options).await;
        for (value, row) in valid_values.into_iter().zip(&rows) {
            let bound = Bound::Included(match *value {
                Value::Int(integer) => Scalar::Int(integer.into()),
                Value::WideInt(integer) => Scalar::Int(integer),
                Value::Bytes(bytes) => Scalar::Bytes(Bytes::copy_from_slice(bytes)),
                _ => unreachable!(),
            });
            let ranges = vec![ColumnRange { position: 0, lower: bound.clone(), upper: bound }];
            let found = read_batch(&database, ScanOptions { ranges, ..Default::default() }).await;
            let expected = convert_rows(&table, &Projection::All, [&row[..]], None).unwrap();
            assert!(
                (0..found.num_rows()).any(|index| found.slice(index, 1) == expected),
                "{value:?} as {column_type:?}"
            );
        }
    }
}

#[tokio::test]
async fn infinite_timestamp_is_null_for_analytics_and_never_pruned() {
    let rows = [encode_row(&[Value::Int(5)]), encode_row(&[Value::Exceptional(b"infinity")])];
    let database = load_rows(&[ColumnType::TimestampTz], &rows, WriterOptions::default()).await;
    let batch = read_batch(&database, ScanOptions::default()).await;
    assert!(batch.column(0).is_valid(0) && batch.column(0).is_null(1));

    let ranges = vec![ColumnRange { position: 0, lower: Bound::Excluded(Scalar::Int(100)), upper: Bound::Unbounded }];
    assert_eq!(read_batch(&database, ScanOptions { ranges, ..Default::default() }).await.column(0).null_count(), 1);
}

#[tokio::test]
async fn added_column_shows_its_default_on_old_rows_before_and_after_compaction() {
    let mut database = load_rows(&[ColumnType::Int64], &[encode_row(&[Value::Int(1)])], WriterOptions::default()).await;
    let missing_value = encode_row(&[Value::Int(42)]);
    database.table.columns.push(Column { missing_value, ..Column::new("added", ColumnType::Int64) });
    database.commit([
        (encode_key(1), Some(encode_row(&[Value::Int(2)]))),
        (encode_key(2), Some(encode_row(&[Value::Int(3), Value::Null]))),
    ]);
    database.fold().await;
    for _ in 0..2 {
        let bound = Bound::Included(Scalar::Int(42));
        let ranges = vec![ColumnRange { position: 1, lower: bound.clone(), upper: bound }];
        let options = ScanOptions { projection: Projection::Columns([1].into()), ranges, ..Default::default() };
        let batch = read_batch(&database, options).await;
        assert_eq!(batch.column(0).as_primitive::<Int64Type>().iter().collect::<Vec<_>>(), [Some(42), Some(42), None]);
        database.compact(database.get_data_files()).await;
    }
}

#[tokio::test]
async fn projection_leaves_other_columns_null_and_may_be_empty() {
    let row = encode_row(&[Value::Int(1), Value::Bytes(b"a"), Value::Int(3)]);
    let database =
        load_rows(&[ColumnType::Int64, ColumnType::Text, ColumnType::Int32], &[row], Default::default()).await;
    let scan =
        database.get_view().scan_rows(TABLE, KeyRange::ALL, Direction::Forward, Projection::Columns([2, 7].into()));
    assert_eq!(scan.try_concat().await.unwrap()[0].row, encode_row(&[Value::Null, Value::Null, Value::Int(3)]));
    let options = ScanOptions { projection: Projection::Columns([].into()), ..Default::default() };
    assert_eq!(read_batch(&database, options).await.num_rows(), 1);
}

#[tokio::test]
async fn table_without_columns_stores_keys() {
    let database = load_rows(&[], &[Bytes::new(), Bytes::new()], WriterOptions::default()).await;
    assert_eq!(read_rows(&database).await, [Bytes::new(), Bytes::new()]);
    assert_eq!(
        database.get_view().get_versions(TABLE, &[encode_key(1), encode_key(2)]).await,
        Ok(vec![Some(Lsn(1)), None])
    );
}

#[tokio::test]
async fn column_names_never_collide_in_a_file() {
    let mut database = Database::new(&[ColumnType::Int64; 6], WriterOptions::default());
    for (column, name) in database.table.columns.iter_mut().zip(["_key", "a", "A", "_column_3", "a\"; b/../c", ""]) {
        column.name = name.to_owned();
    }
    let row = encode_row(&[1, 2, 3, 4, 5, 6].map(Value::Int));
    database.commit([(encode_key(0), Some(row.clone()))]);
    database.fold().await;
    assert_eq!(read_rows(&database).await, [row]);
    let schema = read_as_parquet(&database, database.get_data_files()[0].info.name).await.1.schema();
    let names: std::collections::BTreeSet<_> =
        schema.fields().iter().map(|field| field.name().to_lowercase()).collect();
    assert_eq!(names.len(), schema.fields().len());
}

/// The bounds of a chunk with such a value are computed apart from its pages. That of 0xFF bytes has no short upper bound.
#[tokio::test]
async fn statistics_cover_values_of_many_megabytes() {
    for (column_type, pattern) in
        [(ColumnType::Text, "€".as_bytes()), (ColumnType::Binary, b"\0"), (ColumnType::Binary, b"\xff")]
    {
        let large_value = pattern.repeat((17 << 20) / pattern.len());
        let values = [Value::Null, Value::Bytes(b"b"), Value::Bytes(&large_value), Value::Bytes(b"a"), Value::Null];
        let rows = values.map(|value| encode_row(&[value]));
        let database = load_rows(&[column_type], &rows, WriterOptions::default()).await;
        assert!(read_rows(&database).await == rows);
        let file = &database.get_data_files()[0];
        assert_eq!(file.statistics.get_column(0).unwrap().null_count, 2);
        for value in [&large_value[..], b"a", b"b"] {
            let bound = Bound::Included(Scalar::Bytes(Bytes::copy_from_slice(value)));
            let ranges = vec![ColumnRange { position: 0, lower: bound.clone(), upper: bound }];
            let found = read_batch(&database, ScanOptions { ranges, ..Default::default() }).await;
            let found = cast(found.column(0), &arrow::datatypes::DataType::BinaryView).unwrap();
            assert!(found.as_binary_view().iter().any(|each| each == Some(value)));
        }
        let bytes = database.objects.get(&file.info.name.to_path()).await.unwrap().bytes().await.unwrap();
        let builder = ParquetRecordBatchReaderBuilder::try_new(bytes).unwrap();
        let statistics = builder.metadata().row_group(0).column(0).statistics().unwrap();
        let bounds = statistics.min_bytes_opt().unwrap()..=statistics.max_bytes_opt().unwrap();
        assert!(bounds.contains(&&large_value[..]) && bounds.contains(&&b"b"[..]));
        let batch = read_as_parquet(&database, file.info.name).await.1;
        let column = cast(batch.column(0), &arrow::datatypes::DataType::BinaryView).unwrap();
        assert!(column.as_binary_view().value(2) == large_value);
    }
}

/// The file is large enough for a multipart upload.
#[tokio::test]
async fn update_keeps_an_untouched_value_of_many_megabytes() {
    let mut payload = vec![0; 40 << 20];
    StdRng::seed_from_u64(0).fill(&mut payload[..]);
    let rows = [0, 1].map(|amount| encode_row(&[Value::Int(amount), Value::Bytes(&payload)]));
    let mut database = load_rows(&[ColumnType::Int64, ColumnType::Binary], &rows, WriterOptions::default()).await;
    database.commit([(encode_key(0), Some(rows[1].clone()))]);
    database.fold().await;
    assert!(read_rows(&database).await == [rows[1].clone(), rows[1].clone()]);
    assert!(database.get_view().get_rows(TABLE, &[encode_key(0)]).await.unwrap().remove(0).unwrap().row == rows[1]);
}

#[tokio::test]
async fn delete_file_has_the_columns_that_iceberg_specifies() {
    let mut database = load_rows(&[], &vec![Bytes::new(); 5], WriterOptions::default()).await;
    database.commit([(encode_key(3), None), (encode_key(1), None)]);
    database.fold().await;
    let delete_file = database.manifest.tables[&TABLE].get_delete_files().values().next().unwrap().clone();
    let (field_ids, batch) = read_as_parquet(&database, delete_file.info.name).await;
    assert_eq!(field_ids[..2], [2_147_483_546, 2_147_483_545]);
    let expected_path = format!("{ROOT_URI}/tables/20000/data/{}.parquet", database.get_data_files()[0].get_id());
    assert!(batch["file_path"].as_string::<i32>().iter().all(|path| path == Some(&expected_path)));
    assert_eq!(batch["pos"].as_primitive::<Int64Type>().values()[..], [1, 3]);
    let deletes = database.store.get_reader().read_deletes(&delete_file).await.unwrap();
    assert_eq!(
        deletes.iter().map(|delete| (delete.location.position, delete.lsn.0)).collect::<Vec<_>>(),
        [(1, 2), (3, 2)]
    );
}

#[tokio::test]
async fn writer_refuses_unordered_keys() {
    let database = Database::new(&[], WriterOptions::default());
    let mut writer =
        DataFileWriter::new(database.objects.clone(), &database.table, FileId::generate(), database.options);
    assert_eq!(writer.append(b"b", Lsn(1), &[]).await, Ok(0));
    assert!(writer.append(b"b", Lsn(2), &[]).await.is_err());
    assert!(writer.append(b"a", Lsn(2), &[]).await.is_err());
}

#[tokio::test]
async fn dropped_column_is_readable_before_the_drop_and_removed_by_compaction() {
    let row = encode_row(&[Value::Bytes(b"secret"), Value::Int(1)]);
    let mut database =
        load_rows(&[ColumnType::Text, ColumnType::Int64], std::slice::from_ref(&row), Default::default()).await;
    database.table.columns[0].is_dropped = true;
    database.commit([]);
    database.fold().await;
    database.compact(database.get_data_files()).await;
    assert_eq!(read_rows(&database).await, [encode_row(&[Value::Null, Value::Int(1)])]);
    assert_eq!(scan_all_rows(&database.store.view_at(Lsn(1)).await.unwrap()).await.unwrap()[0].row, row);
}

async fn verify_without_checksum(database: &Database, file: &FileInfo) -> waterline_types::Result<()> {
    let old_file = FileInfo { checksum: None, ..*file };
    database.get_cold_view().get_reader().verify_file(&database.manifest, &old_file).await
}

#[tokio::test]
async fn intact_files_pass_verification_without_a_whole_file_checksum() {
    let values = list_extreme_values();
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let choices: Vec<_> =
            values.choose_multiple(random, [1, 6, values.len()][seed as usize % 3]).copied().collect();
        let row_count = if seed < 6 { 40_000 } else { random.random_range(1..1500) };
        let rows: Vec<_> =
            (0..row_count).map(|_| encode_row(&ALL_TYPES.map(|_| *choices.choose(random).unwrap()))).collect();
        let page_row_count = *[30, 700, 4096].choose(random).unwrap();
        let row_group_row_count = row_count * 2 / 3 + 1;
        let options =
            WriterOptions { page_row_count, row_group_row_count, page_copy_percent: 80, ..Default::default() };
        let database = load_rows(&ALL_TYPES, &rows, options).await;
        for file in database.manifest.iter_files() {
            assert_eq!(verify_without_checksum(&database, file).await, Ok(()), "seed {seed}");
        }
    }
}

/// Some bits of a compressed page do not affect its values.
#[tokio::test]
async fn damage_that_passes_verification_without_a_whole_file_checksum_changes_no_value() {
    let mut database = Database::new(&[ColumnType::Text; 4], WriterOptions::default());
    // `numeric` and `char(n)` have derived columns.
    for (column, oid) in database.table.columns.iter_mut().zip([1700, 1042, 1042]) {
        column.sql_type.as_mut().unwrap().oid = oid;
    }
    let encode_values = |id: i64| {
        let text = (id * id).to_string();
        encode_row(&[Value::Bytes(text.as_bytes()), Value::Bytes(text.as_bytes()), Value::Bytes(b"a "), Value::Null])
    };
    database.commit((0..20).map(|id| (encode_key(id), Some(encode_values(id)))));
    database.fold().await;
    database.commit([1, 4, 6, 13].map(|id| (encode_key(id), None)));
    database.fold().await;
    for file in database.manifest.iter_files() {
        verify_without_checksum(&database, file).await.unwrap();
        let (path, expected) = (file.name.to_path(), read_as_parquet(&database, file.name).await);
        let bytes = database.objects.get_range(&path, 0..file.size_bytes).await.unwrap();
        for offset in 0..bytes.len() {
            for mask in (0..8).map(|bit| 1 << bit).chain([0xff]) {
                let mut damaged = bytes.to_vec();
                damaged[offset] ^= mask;
                database.objects.put(&path, damaged.into()).await.unwrap();
                if verify_without_checksum(&database, file).await.is_ok() {
                    assert!((4..file.directory.offset).contains(&(offset as u64)), "byte {offset} of {path}");
                    assert_eq!(read_as_parquet(&database, file.name).await, expected, "byte {offset} of {path}");
                }
            }
        }
    }
}
