//! The state of all tables at one LSN.
//!
//! A row of a data file is visible if it was committed at or below the view's LSN and not deleted at or below it.
//! A row of a history file is visible if the LSN lies between its commit and its replacement.

use std::ops::Range;
use std::sync::Arc;

use waterline_types::{Lsn, Result, TableId};

use super::FileReader;
use crate::manifest::Manifest;
use crate::{DataFile, FileName, TableFiles};

#[derive(Clone)]
pub struct View {
    reader: FileReader,
    manifest: Arc<Manifest>,
    lsn: Lsn,
    max_commit_lsn: Lsn,
}

impl View {
    /// Returns the view at `lsn`, or at the manifest's watermark if that is lower. For an `lsn` below the watermark,
    /// `manifest` must be the first one whose watermark reaches it: later ones lack the rows that were deleted since.
    pub fn new(reader: FileReader, manifest: Arc<Manifest>, lsn: Lsn) -> Self {
        let lsn = lsn.min(manifest.watermark);
        Self { reader, manifest, lsn, max_commit_lsn: lsn }
    }

    /// Returns a view that may omit the rows committed above `lsn`, for a caller that has those from elsewhere.
    #[must_use]
    pub fn with_max_commit_lsn(&self, lsn: Lsn) -> Self {
        Self { max_commit_lsn: lsn.min(self.lsn), ..self.clone() }
    }

    pub fn get_lsn(&self) -> Lsn {
        self.lsn
    }

    pub fn get_manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    pub fn get_reader(&self) -> &FileReader {
        &self.reader
    }

    /// Returns `None` if `table` has no files, which reads treat as an empty table.
    pub fn get_table_files(&self, table: TableId) -> Option<&TableFiles> {
        self.manifest.tables.get(&table).map(|files| &**files)
    }

    /// Returns false if no row of `file` is needed.
    pub(super) fn needs_file(&self, file: &DataFile) -> bool {
        file.info.min_lsn <= self.max_commit_lsn
    }

    pub(super) fn iter_history_files(&self, table: TableId) -> impl Iterator<Item = &Arc<DataFile>> {
        let files = self.get_table_files(table).filter(|_| self.lsn < self.manifest.watermark);
        files.into_iter().flat_map(|files| files.get_history_files().values()).filter(|file| self.needs_file(file))
    }

    /// Returns, in order, the deleted positions within `ranges` of `file`. `ranges` must ascend.
    pub(super) async fn read_deleted_positions(&self, file: FileName, ranges: &[Range<u64>]) -> Result<Vec<u64>> {
        match self.get_table_files(file.table) {
            Some(files) => self.reader.read_deleted_positions(files, file, ranges, self.lsn).await,
            None => Ok(Vec::new()),
        }
    }
}
