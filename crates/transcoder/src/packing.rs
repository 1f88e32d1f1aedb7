//! Packs: objects that hold the small files of many tables, so that requests follow the bytes written and not the
//! number of tables.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use waterline_columnar::{FileId, FileInfo, PackLocation, convert_store_error};
use waterline_types::Result;

const TARGET_PACK_BYTES: u64 = 2 << 20;
const CONCURRENT_UPLOAD_COUNT: usize = 8;

/// Moves `files` from `staging` into packs in `store`, and records their locations.
pub async fn pack_files(
    staging: &dyn ObjectStore,
    store: &Arc<dyn ObjectStore>,
    mut files: Vec<&mut FileInfo>,
) -> Result<()> {
    files.sort_by_key(|file| file.name.table);
    let mut unpacked_files = &mut files[..];
    let mut uploads = Vec::new();
    while !unpacked_files.is_empty() {
        let mut pack_bytes = 0;
        let member_count = unpacked_files.iter().position(|file| {
            pack_bytes += file.size_bytes;
            pack_bytes >= TARGET_PACK_BYTES
        });
        let member_count = member_count.map_or(unpacked_files.len(), |last_index| last_index + 1);
        let members = unpacked_files.split_off_mut(..member_count).expect("the count is within the slice");
        uploads.push(write_pack(staging, store, members, pack_bytes));
    }
    stream::iter(uploads).buffer_unordered(CONCURRENT_UPLOAD_COUNT).try_collect().await
}

async fn write_pack(
    staging: &dyn ObjectStore,
    store: &Arc<dyn ObjectStore>,
    members: &mut [&mut FileInfo],
    pack_bytes: u64,
) -> Result<()> {
    let pack_bytes = pack_bytes.try_into().expect("packed files are small");
    let mut location = PackLocation { id: FileId::generate(), pack_bytes, offset: 0 };
    let mut contents = Vec::with_capacity(members.len());
    for file in members.iter_mut() {
        let staged = staging.get_range(&file.name.to_path(), 0..file.size_bytes).await;
        contents.push(staged.expect("the file was staged in memory"));
        file.pack = Some(location);
        location.offset += file.size_bytes as u32;
    }
    let (name, _) = members[0].get_object();
    let result = store.put(&name.to_path(), PutPayload::from_iter(contents)).await;
    result.map(drop).map_err(|cause| convert_store_error(format_args!("writing {name}"), &cause))
}
