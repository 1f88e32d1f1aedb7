//! Writes Iceberg position delete files.
//!
//! Iceberg readers use the columns `file_path` and `pos`. Waterline uses `_key`, which encodes the same pair, so that
//! it finds the deletes of a few rows the way it finds a key, and does not depend on the bucket's name.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryViewArray, Int64Array, StringViewBuilder};
use object_store::ObjectStore;
use waterline_types::{Result, TableId, error};

use super::WriterOptions;
use super::encoder::{FileEncoder, convert_encoding_error};
use super::upload::Upload;
use crate::format::schema::FileSchema;
use crate::{DeleteFile, FileId, FileKind, FileName, PositionDelete, RowLocation, compute_root_digest};

pub fn encode_delete_key(location: RowLocation) -> [u8; 24] {
    let mut key = [0; 24];
    key[..16].copy_from_slice(&location.file.0.to_be_bytes());
    key[16..].copy_from_slice(&location.position.to_be_bytes());
    key
}

#[inline]
pub(crate) fn decode_delete_key(key: &[u8]) -> Option<RowLocation> {
    let (file, position) = key.split_first_chunk()?;
    let position = u64::from_be_bytes(position.try_into().ok()?);
    Some(RowLocation { file: FileId(u128::from_be_bytes(*file)), position })
}

/// Writes `deletes`, whose locations must strictly ascend. Returns `None`, and writes no object, if there are none.
/// `root_uri` is the result of [`get_root_uri`](crate::get_root_uri).
pub async fn write_delete_file(
    store: Arc<dyn ObjectStore>,
    root_uri: &str,
    table: TableId,
    id: FileId,
    deletes: &[PositionDelete],
) -> Result<Option<DeleteFile>> {
    let name = FileName { table, kind: FileKind::Delete, id };
    if let Some([first, second]) = deletes.array_windows().find(|[first, second]| first.location >= second.location) {
        return Err(error!(Internal, "{second:?} does not follow {first:?} in {name}"));
    }
    let options = WriterOptions::default();
    let convert_error = convert_encoding_error(name);
    let mut chunks = deletes.chunks(options.page_row_count);
    let Some(sample) = chunks.next().map(|chunk| build_arrays(root_uri, table, chunk)) else { return Ok(None) };
    let mut encoder = FileEncoder::new(name, FileSchema::for_deletes(), &sample, options).map_err(&convert_error)?;
    encoder.append_batch(&sample).map_err(&convert_error)?;
    let mut upload = Upload::new(store, name);
    for chunk in chunks {
        encoder.append_batch(&build_arrays(root_uri, table, chunk)).map_err(&convert_error)?;
        upload.write_bytes(encoder.take_bytes()).await?;
    }
    let (file, last_bytes) = encoder.finish().map_err(convert_error)?;
    upload.finish(last_bytes).await?;
    let targets = split_by_file(deletes).map(|run| (run[0].location.file, run.len() as u64)).collect();
    Ok(Some(DeleteFile { info: file.info, targets, root_digest: Some(compute_root_digest(root_uri)) }))
}

fn split_by_file(deletes: &[PositionDelete]) -> impl Iterator<Item = &[PositionDelete]> {
    deletes.chunk_by(|first, second| first.location.file == second.location.file)
}

pub(super) fn build_arrays(root_uri: &str, table: TableId, deletes: &[PositionDelete]) -> Vec<ArrayRef> {
    let mut paths = StringViewBuilder::with_capacity(deletes.len()).with_deduplicate_strings();
    for run in split_by_file(deletes) {
        let uri = FileName { table, kind: FileKind::Data, id: run[0].location.file }.to_uri(root_uri);
        run.iter().for_each(|_| paths.append_value(&uri));
    }
    vec![
        Arc::new(paths.finish()),
        Arc::new(Int64Array::from_iter_values(deletes.iter().map(|delete| delete.location.position as i64))),
        Arc::new(BinaryViewArray::from_iter_values(deletes.iter().map(|delete| encode_delete_key(delete.location)))),
        Arc::new(Int64Array::from_iter_values(deletes.iter().map(|delete| delete.lsn.0 as i64))),
    ]
}
