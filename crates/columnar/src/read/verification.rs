//! Checks whole column files, including the parts that only Iceberg engines or only look-ups read.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use waterline_types::{Result, error};

use super::FileReader;
use super::file_reader::MAX_REQUEST_BYTES;
use crate::decoder_panics::catch_decoder_panic;
use crate::manifest::Manifest;
use crate::write::FooterVerifier;
use crate::{Extent, FileInfo, Upload};

const CONCURRENT_RANGE_COUNT: usize = 4;

impl FileReader {
    /// What [`Self::verify_file`] holds of a file at most.
    pub const MAX_VERIFICATION_BYTES: u64 = CONCURRENT_RANGE_COUNT as u64 * MAX_REQUEST_BYTES;

    /// Returns the verified bytes of `file` of `manifest`, for a copy that gets a new checksum from the store.
    pub async fn fetch_file(&self, manifest: &Manifest, file: &FileInfo) -> Result<Bytes> {
        let bytes = self.fetch_range(file, 0..file.size_bytes).await?;
        match file.checksum {
            Some(checksum) => self.compare_checksums(file, crc32c::crc32c(&bytes), checksum)?,
            None => {
                for extent in self.list_extents(file).await? {
                    self.extract_extents(file, &[extent], &[(0, bytes.clone())])?;
                }
                self.verify_iceberg_bytes(manifest, file, Some(&bytes)).await?;
            }
        }
        Ok(bytes)
    }

    /// Reads `file` of `manifest` in bounded memory.
    pub async fn verify_file(&self, manifest: &Manifest, file: &FileInfo) -> Result<()> {
        if file.checksum.is_none() {
            let extents = self.list_extents(file).await?;
            let get_request_index = |extent: &Extent| extent.offset / MAX_REQUEST_BYTES;
            for extents in extents.chunk_by(|left, right| get_request_index(left) == get_request_index(right)) {
                self.fetch_extents(file, extents).await?;
            }
            return self.verify_iceberg_bytes(manifest, file, None).await;
        }
        self.stream_file(file, None).await
    }

    /// Reads `file` in bounded memory, and appends it to `upload`. Fails if the file has a checksum and differs from it.
    pub async fn stream_file(&self, file: &FileInfo, mut upload: Option<&mut Upload>) -> Result<()> {
        let fetches = futures::stream::iter((0..file.size_bytes).step_by(MAX_REQUEST_BYTES as usize))
            .map(|start| self.fetch_range(file, start..file.size_bytes.min(start + MAX_REQUEST_BYTES)));
        let (mut ranges, mut checksum) = (fetches.buffered(CONCURRENT_RANGE_COUNT).boxed(), 0);
        while let Some(bytes) = ranges.try_next().await? {
            checksum = crc32c::crc32c_append(checksum, &bytes);
            if let Some(upload) = &mut upload {
                upload.write_bytes(bytes).await?;
            }
        }
        file.checksum.map_or(Ok(()), |expected| self.compare_checksums(file, checksum, expected))
    }

    /// Verifies what [`Self::list_extents`] omits, in `content` if the caller has the whole file.
    async fn verify_iceberg_bytes(&self, manifest: &Manifest, file: &FileInfo, content: Option<&Bytes>) -> Result<()> {
        let (name, directory) = (file.name, self.load_directory(file).await?);
        let fetch_bytes = |range: Range<u64>| async move {
            match content {
                Some(content) => Ok(content.slice(range.start as usize..range.end as usize)),
                None => {
                    let starts = range.clone().step_by(MAX_REQUEST_BYTES as usize);
                    let parts =
                        starts.map(|start| self.fetch_range(file, start..range.end.min(start + MAX_REQUEST_BYTES)));
                    futures::future::try_join_all(parts).await.map(|parts| parts.concat().into())
                }
            }
        };
        let edits = manifest.replaced_descriptors.iter().filter(|edit| edit.table == name.table);
        let table = edits.flat_map(|edit| &edit.descriptor).chain(manifest.control.tables.get(&name.table)).next_back();
        let field_ids = table.map(|table| table.field_ids.clone()).unwrap_or_default();
        let files = &manifest.tables[&name.table];
        let row_file = files.get_data_files().get(&name.id).or(files.get_history_files().get(&name.id));
        let columns = row_file.and_then(|file| file.iceberg_columns.as_deref()).unwrap_or_default();
        let derivations = columns.iter().map(|column| column.derivation).collect();
        let report_damage = |cause| {
            let mismatch = self.report_checksum_mismatch(file, 0..file.size_bytes);
            error!(Corrupt, "{}: {cause}", mismatch.message)
        };
        let tail = fetch_bytes(file.directory.get_range().end..file.size_bytes).await?;
        let mut verifier =
            catch_decoder_panic(|| FooterVerifier::new(name, directory.clone(), field_ids, derivations, tail))
                .map_err(report_damage)?;
        for _ in &directory.row_groups {
            let bytes = fetch_bytes(verifier.get_next_range().map_err(report_damage)?).await?;
            catch_decoder_panic(|| verifier.verify_row_group(bytes)).map_err(report_damage)?;
        }
        verifier.verify_footer(file.directory).map_err(report_damage)
    }

    fn compare_checksums(&self, file: &FileInfo, actual: u32, expected: u32) -> Result<()> {
        if actual == expected { Ok(()) } else { Err(self.report_checksum_mismatch(file, 0..file.size_bytes)) }
    }

    /// Returns the checksummed ranges of a file without a checksum of its own, in ascending order.
    async fn list_extents(&self, file: &FileInfo) -> Result<Vec<Extent>> {
        let mut extents = vec![file.directory];
        for group in &self.load_directory(file).await?.row_groups {
            let page_index = self.load_page_index(file, group.page_index).await?;
            // A column chunk starts with the dictionary of which the page index has a copy.
            for column in page_index.columns.iter().filter(|column| !column.dictionary.is_empty()) {
                let Some(first_page) = column.pages.first() else { continue };
                let offset = first_page.extent.offset.checked_sub(column.dictionary.len() as u64);
                let offset = offset.ok_or_else(|| error!(Corrupt, "a dictionary starts before {}", file.name))?;
                extents.push(Extent::for_bytes(offset, &column.dictionary));
            }
            for index_extent in [group.page_index].into_iter().chain(group.lookup_index) {
                let index = self.load_page_index(file, index_extent).await?;
                let pages = index.columns.iter().flat_map(|column| &column.pages).chain(&index.page_sets);
                extents.extend(pages.map(|page| page.extent).chain([index_extent]));
            }
            extents.extend(group.key_filter);
        }
        extents.sort_by_key(|extent| extent.offset);
        extents.dedup();
        Ok(extents)
    }
}
