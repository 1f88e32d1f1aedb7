//! Checks whole column files, including the parts that only Iceberg engines or only look-ups read.

use bytes::Bytes;
use waterline_types::{Result, error};

use super::FileReader;
use super::file_reader::MAX_REQUEST_BYTES;
use crate::{Extent, FileInfo};

impl FileReader {
    /// Returns the verified bytes of `file`, for a copy that gets a new checksum from the store.
    pub async fn fetch_file(&self, file: &FileInfo) -> Result<Bytes> {
        let bytes = self.fetch_range(file, 0..file.size_bytes).await?;
        match file.checksum {
            Some(checksum) => self.compare_checksums(file, crc32c::crc32c(&bytes), checksum)?,
            None => {
                for extent in self.list_extents(file).await? {
                    self.extract_extents(file, &[extent], &[(0, bytes.clone())])?;
                }
            }
        }
        Ok(bytes)
    }

    /// Reads `file` in bounded memory.
    pub async fn verify_file(&self, file: &FileInfo) -> Result<()> {
        let Some(expected_checksum) = file.checksum else {
            let extents = self.list_extents(file).await?;
            let get_request_index = |extent: &Extent| extent.offset / MAX_REQUEST_BYTES;
            for extents in extents.chunk_by(|left, right| get_request_index(left) == get_request_index(right)) {
                self.fetch_extents(file, extents).await?;
            }
            return Ok(());
        };
        let mut checksum = 0;
        for start in (0..file.size_bytes).step_by(MAX_REQUEST_BYTES as usize) {
            let bytes = self.fetch_range(file, start..file.size_bytes.min(start + MAX_REQUEST_BYTES)).await?;
            checksum = crc32c::crc32c_append(checksum, &bytes);
        }
        self.compare_checksums(file, checksum, expected_checksum)
    }

    fn compare_checksums(&self, file: &FileInfo, actual: u32, expected: u32) -> Result<()> {
        if actual == expected { Ok(()) } else { Err(self.report_checksum_mismatch(file, 0..file.size_bytes)) }
    }

    /// Returns the checksummed ranges of a file without a checksum of its own, in ascending order. They omit the Parquet
    /// footer, pages without values, and the Iceberg columns of a delete file.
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
