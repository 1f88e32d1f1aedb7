//! Verifies column files that have neither a digest nor a checksum file, with the checksums in their cluster's manifests.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::Arc;

use futures::StreamExt;
use object_store::local::LocalFileSystem;
use waterline_columnar::manifest::format::list_checkpoints;
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_columnar::{FileInfo, FileName, FileReader};

const CACHE_BYTES: u64 = 8 << 20;

/// Returns those of `keys` that fail the check. An object that no readable manifest names passes.
pub async fn find_damaged_keys<'a>(bucket_directory: &Path, keys: &'a [String]) -> anyhow::Result<Vec<&'a str>> {
    let mut keys_by_prefix = BTreeMap::<&str, HashMap<FileName, &str>>::new();
    for key in keys {
        let mut offsets = std::iter::once(0).chain(key.match_indices('/').map(|(offset, _)| offset + 1));
        if let Some((offset, name)) =
            offsets.find_map(|offset| Some((offset, FileName::parse_path(&key[offset..].into())?)))
        {
            keys_by_prefix.entry(&key[..offset]).or_default().insert(name, key);
        }
    }
    let mut damaged_keys = Vec::new();
    for (prefix, mut pending_keys) in keys_by_prefix {
        let store = Arc::new(LocalFileSystem::new_with_prefix(bucket_directory.join(prefix))?);
        let (manifest_reader, file_reader) =
            (ManifestReader::new(store.clone()), FileReader::new(store.clone(), CACHE_BYTES));
        let (mut manifest, mut checkpoints) =
            (Arc::<Manifest>::default(), list_checkpoints(&*store).await?.into_iter());
        while !pending_keys.is_empty() {
            let next_number = manifest.number + 1;
            let delta = manifest_reader.read_deltas(next_number..=next_number).next().await;
            manifest = match delta.and_then(|delta| manifest.apply_delta(&delta.ok()?).ok()) {
                Some(successor) => Arc::new(successor),
                // Garbage collection leaves gaps, each of which ends at a checkpoint.
                None => match checkpoints.find(|name| name.number >= next_number) {
                    Some(name) => manifest_reader.read_checkpoint(name).await.unwrap_or(manifest),
                    None => break,
                },
            };
            let files: Vec<_> = pending_keys.keys().filter_map(|name| find_file(&manifest, name)).collect();
            for file in files {
                let key = pending_keys.remove(&file.name).expect("each file was found by its pending name");
                // The object of a packed file is the catalog's copy.
                if let Err(error) = file_reader.verify_file(&manifest, &FileInfo { pack: None, ..*file }).await {
                    tracing::error!(%error, key, "an object is damaged, so engines cannot read it");
                    damaged_keys.push(key);
                }
            }
        }
    }
    Ok(damaged_keys)
}

fn find_file<'a>(manifest: &'a Manifest, name: &FileName) -> Option<&'a FileInfo> {
    let files = manifest.tables.get(&name.table)?;
    let row_file = files.get_data_files().get(&name.id).or(files.get_history_files().get(&name.id));
    let file = row_file.map(|file| &file.info).or(files.get_delete_files().get(&name.id).map(|file| &file.info));
    file.filter(|file| file.name == *name)
}
