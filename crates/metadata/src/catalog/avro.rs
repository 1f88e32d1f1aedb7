//! Iceberg manifests and manifest lists, in format version 2, for unpartitioned tables.
//!
//! Every file gets sequence number 1. A position delete applies to data files with a sequence number up to its own
//! and names them by path, and paths are never reused, so no order among the files is needed.

use std::collections::HashMap;
use std::sync::LazyLock;

use apache_avro::types::Value as Avro;
use apache_avro::writer::datum::GenericDatumWriter;
use apache_avro::{Codec, DeflateSettings, Reader, Schema, Writer};
use serde_json::{Value as Json, json};
use waterline_types::{Result, error};

pub const SEQUENCE_NUMBER: i64 = 1;
/// The snapshot that entries claim to come from. Manifests are shared among snapshots, and readers ignore the value.
const ORIGIN_SNAPSHOT_ID: i64 = 1;
const STATUS_EXISTING: i32 = 0;

/// The discriminant is Iceberg's code, both for a file and for a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Content {
    Data = 0,
    PositionDeletes = 1,
}

/// Statistics are keyed by field id. Bounds use Iceberg's single-value serialization.
#[derive(Debug, Default)]
pub struct FileEntry {
    pub uri: String,
    pub row_count: u64,
    pub size_bytes: u64,
    pub null_counts: Vec<(i32, u64)>,
    pub lower_bounds: Vec<(i32, Vec<u8>)>,
    pub upper_bounds: Vec<(i32, Vec<u8>)>,
}

#[derive(Clone, Debug)]
pub struct ManifestEntry {
    pub uri: String,
    pub content: Content,
    pub size_bytes: u64,
    pub file_count: usize,
    pub row_count: u64,
}

struct ContainerSchema {
    text: String,
    parsed: Schema,
}

impl ContainerSchema {
    fn from_json(json: &Json) -> Self {
        Self {
            text: json.to_string(),
            parsed: Schema::parse_str(&json.to_string()).expect("the built-in Avro schema is valid"),
        }
    }
}

fn define_field(name: &str, id: i32, avro_type: impl Into<Json>) -> Json {
    json!({ "name": name, "field-id": id, "type": avro_type.into() })
}

/// Iceberg stores a map with integer keys as an array of pairs, whose value id follows the key id.
fn define_map_field(name: &str, id: i32, key_id: i32, value_type: &str) -> Json {
    let fields = [define_field("key", key_id, "int"), define_field("value", key_id + 1, value_type)];
    let pair = json!({ "type": "record", "name": format!("k{key_id}_v{}", key_id + 1), "fields": fields });
    let map = json!({ "type": "array", "logicalType": "map", "items": pair });
    json!({ "name": name, "field-id": id, "type": ["null", map], "default": null })
}

static MANIFEST_SCHEMA: LazyLock<ContainerSchema> = LazyLock::new(|| {
    let file_fields = [
        define_field("content", 134, "int"),
        define_field("file_path", 100, "string"),
        define_field("file_format", 101, "string"),
        define_field("partition", 102, json!({ "type": "record", "name": "r102", "fields": [] })),
        define_field("record_count", 103, "long"),
        define_field("file_size_in_bytes", 104, "long"),
        define_map_field("value_counts", 109, 119, "long"),
        define_map_field("null_value_counts", 110, 121, "long"),
        define_map_field("lower_bounds", 125, 126, "bytes"),
        define_map_field("upper_bounds", 128, 129, "bytes"),
    ];
    let fields = [
        define_field("status", 0, "int"),
        define_field("snapshot_id", 1, json!(["null", "long"])),
        define_field("sequence_number", 3, json!(["null", "long"])),
        define_field("file_sequence_number", 4, json!(["null", "long"])),
        define_field("data_file", 2, json!({ "type": "record", "name": "r2", "fields": file_fields })),
    ];
    ContainerSchema::from_json(&json!({ "type": "record", "name": "manifest_entry", "fields": fields }))
});

static MANIFEST_LIST_SCHEMA: LazyLock<ContainerSchema> = LazyLock::new(|| {
    let fields = [
        define_field("manifest_path", 500, "string"),
        define_field("manifest_length", 501, "long"),
        define_field("partition_spec_id", 502, "int"),
        define_field("content", 517, "int"),
        define_field("sequence_number", 515, "long"),
        define_field("min_sequence_number", 516, "long"),
        define_field("added_snapshot_id", 503, "long"),
        define_field("added_files_count", 504, "int"),
        define_field("existing_files_count", 505, "int"),
        define_field("deleted_files_count", 506, "int"),
        define_field("added_rows_count", 512, "long"),
        define_field("existing_rows_count", 513, "long"),
        define_field("deleted_rows_count", 514, "long"),
    ];
    ContainerSchema::from_json(&json!({ "type": "record", "name": "manifest_file", "fields": fields }))
});

fn build_record<const N: usize>(fields: [(&str, Avro); N]) -> Avro {
    Avro::Record(fields.into_iter().map(|(name, value)| (name.to_owned(), value)).collect())
}

fn build_optional(value: Avro) -> Avro {
    Avro::Union(1, Box::new(value))
}

fn build_map(pairs: impl Iterator<Item = (i32, Avro)>) -> Avro {
    let records = pairs.map(|(key, value)| build_record([("key", Avro::Int(key)), ("value", value)]));
    build_optional(Avro::Array(records.collect()))
}

pub fn encode_manifest(content: Content, table_schema: &Json, files: Vec<FileEntry>) -> Result<Vec<u8>> {
    let build_bounds = |bounds: Vec<_>| build_map(bounds.into_iter().map(|(id, bound)| (id, Avro::Bytes(bound))));
    let records = files.into_iter().map(|file| {
        let row_count = Avro::Long(file.row_count as i64);
        let null_counts = file.null_counts.iter().map(|&(id, count)| (id, Avro::Long(count as i64)));
        let data_file = build_record([
            ("content", Avro::Int(content as i32)),
            ("file_path", Avro::String(file.uri)),
            ("file_format", "PARQUET".into()),
            ("partition", build_record([])),
            ("record_count", row_count.clone()),
            ("file_size_in_bytes", Avro::Long(file.size_bytes as i64)),
            ("value_counts", build_map(file.null_counts.iter().map(|&(id, _)| (id, row_count.clone())))),
            ("null_value_counts", build_map(null_counts)),
            ("lower_bounds", build_bounds(file.lower_bounds)),
            ("upper_bounds", build_bounds(file.upper_bounds)),
        ]);
        build_record([
            ("status", Avro::Int(STATUS_EXISTING)),
            ("snapshot_id", build_optional(Avro::Long(ORIGIN_SNAPSHOT_ID))),
            ("sequence_number", build_optional(Avro::Long(SEQUENCE_NUMBER))),
            ("file_sequence_number", build_optional(Avro::Long(SEQUENCE_NUMBER))),
            ("data_file", data_file),
        ])
    });
    let metadata = [
        ("schema", &*table_schema.to_string()),
        ("schema-id", &table_schema["schema-id"].to_string()),
        ("partition-spec", "[]"),
        ("partition-spec-id", "0"),
        ("content", if content == Content::Data { "data" } else { "deletes" }),
    ];
    encode_container(&MANIFEST_SCHEMA, &metadata, records)
}

pub fn encode_manifest_list(snapshot_id: u64, manifests: &[ManifestEntry]) -> Result<Vec<u8>> {
    let records = manifests.iter().map(|manifest| {
        build_record([
            ("manifest_path", Avro::String(manifest.uri.clone())),
            ("manifest_length", Avro::Long(manifest.size_bytes as i64)),
            ("partition_spec_id", Avro::Int(0)),
            ("content", Avro::Int(manifest.content as i32)),
            ("sequence_number", Avro::Long(SEQUENCE_NUMBER)),
            ("min_sequence_number", Avro::Long(SEQUENCE_NUMBER)),
            ("added_snapshot_id", Avro::Long(ORIGIN_SNAPSHOT_ID)),
            ("added_files_count", Avro::Int(0)),
            ("existing_files_count", Avro::Int(manifest.file_count as i32)),
            ("deleted_files_count", Avro::Int(0)),
            ("added_rows_count", Avro::Long(0)),
            ("existing_rows_count", Avro::Long(manifest.row_count as i64)),
            ("deleted_rows_count", Avro::Long(0)),
        ])
    });
    let metadata = [("snapshot-id", &*snapshot_id.to_string()), ("sequence-number", &SEQUENCE_NUMBER.to_string())];
    encode_container(&MANIFEST_LIST_SCHEMA, &metadata, records)
}

/// Writes the header itself: the library would re-serialize the schema without the `map` logical type.
fn encode_container(
    schema: &ContainerSchema,
    metadata: &[(&str, &str)],
    records: impl Iterator<Item = Avro>,
) -> Result<Vec<u8>> {
    let common_metadata = [("avro.schema", &*schema.text), ("avro.codec", "deflate"), ("format-version", "2")];
    let header = common_metadata.iter().chain(metadata);
    let header: HashMap<_, _> = header.map(|&(key, value)| (key.to_owned(), Avro::Bytes(value.into()))).collect();
    let marker: [u8; 16] = rand::random();
    let encode = || {
        let header_schema = Schema::map(Schema::Bytes).build();
        let header = GenericDatumWriter::builder(&header_schema).build()?.write_value_to_vec(Avro::Map(header))?;
        let output = [b"Obj\x01", &header[..], &marker].concat();
        let codec = Codec::Deflate(DeflateSettings::default());
        let mut writer = Writer::append_to_with_codec(&schema.parsed, output, codec, marker)?;
        for record in records {
            writer.unvalidated_append_value(record)?;
        }
        writer.into_inner()
    };
    encode().map_err(|error| error!(Internal, "cannot encode Iceberg metadata: {error}"))
}

/// Returns the URIs of the files in a manifest.
pub fn decode_file_uris(manifest: &[u8]) -> Result<Vec<String>> {
    decode_strings(manifest, &["data_file", "file_path"])
}

pub fn decode_manifest_uris(manifest_list: &[u8]) -> Result<Vec<String>> {
    decode_strings(manifest_list, &["manifest_path"])
}

/// Returns the string at `field_path` in each record.
fn decode_strings(container: &[u8], field_path: &[&str]) -> Result<Vec<String>> {
    let convert_error = |cause| error!(Corrupt, "cannot decode Iceberg metadata: {cause}");
    let take_field = |record, name: &&str| match record {
        Avro::Record(fields) => Some(fields.into_iter().find(|(field_name, _)| field_name == name)?.1),
        _ => None,
    };
    let records = Reader::new(container).map_err(convert_error)?;
    let strings = records.map(|record| match field_path.iter().try_fold(record.map_err(convert_error)?, take_field) {
        Some(Avro::String(text)) => Ok(text),
        _ => Err(error!(Corrupt, "a record of Iceberg metadata has no string at {field_path:?}")),
    });
    strings.collect()
}
