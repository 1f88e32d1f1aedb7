//! The files of one table in one manifest, with the indexes that look-ups need.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use waterline_types::{Direction, KeyRange};

use crate::interval_tree::{IntervalTree, OverlappingFiles};
use crate::{DataFile, DeleteFile, FileId, FileKind};

/// A persistent collection: cloning takes constant time, and an update or look-up logarithmic time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "FileLists", into = "FileLists")]
pub struct TableFiles {
    data_files: OrdMap<FileId, Arc<DataFile>>,
    history_files: OrdMap<FileId, Arc<DataFile>>,
    delete_files: OrdMap<FileId, Arc<DeleteFile>>,
    data_files_by_key: IntervalTree,
    /// (data file, delete file). The data file may have been removed.
    delete_files_by_target: OrdSet<(FileId, FileId)>,
    live_row_count: i64,
    data_bytes: u64,
}

impl TableFiles {
    /// Adds a data or history file, replacing any with the same id.
    pub fn insert_data_file(&mut self, file: Arc<DataFile>) {
        let id = file.get_id();
        self.remove_file(id);
        if file.info.name.kind == FileKind::History {
            self.history_files.insert(id, file);
            return;
        }
        self.live_row_count += file.info.row_count as i64 - self.get_delete_count(id) as i64;
        self.data_bytes += file.info.size_bytes;
        self.data_files_by_key.insert(&file);
        self.data_files.insert(id, file);
    }

    /// Adds a delete file, replacing any with the same id.
    pub fn insert_delete_file(&mut self, file: Arc<DeleteFile>) {
        self.remove_file(file.get_id());
        self.live_row_count -= self.count_effective_deletes(&file);
        for &(target, _) in &file.targets {
            self.delete_files_by_target.insert((target, file.get_id()));
        }
        self.delete_files.insert(file.get_id(), file);
    }

    /// Removes a file of any kind. Returns whether it was present.
    pub fn remove_file(&mut self, id: FileId) -> bool {
        if let Some(file) = self.data_files.remove(&id) {
            self.live_row_count -= file.info.row_count as i64 - self.get_delete_count(id) as i64;
            self.data_bytes -= file.info.size_bytes;
            self.data_files_by_key.remove(&file);
            true
        } else if let Some(file) = self.delete_files.remove(&id) {
            self.live_row_count += self.count_effective_deletes(&file);
            for &(target, _) in &file.targets {
                self.delete_files_by_target.remove(&(target, id));
            }
            true
        } else {
            self.history_files.remove(&id).is_some()
        }
    }

    pub fn clear_history_files(&mut self) {
        self.history_files.clear();
    }

    fn count_effective_deletes(&self, file: &DeleteFile) -> i64 {
        file.targets.iter().filter(|(id, _)| self.data_files.contains_key(id)).map(|&(_, count)| count as i64).sum()
    }

    pub fn get_data_files(&self) -> &OrdMap<FileId, Arc<DataFile>> {
        &self.data_files
    }

    pub fn get_history_files(&self) -> &OrdMap<FileId, Arc<DataFile>> {
        &self.history_files
    }

    pub fn get_delete_files(&self) -> &OrdMap<FileId, Arc<DeleteFile>> {
        &self.delete_files
    }

    /// Returns the delete files that refer to `data_file`.
    pub fn iter_delete_files_for(&self, data_file: FileId) -> impl Iterator<Item = &Arc<DeleteFile>> {
        let entries = self.delete_files_by_target.range((data_file, FileId(0))..=(data_file, FileId::MAX));
        entries.map(|(_, id)| &self.delete_files[id])
    }

    pub fn has_key_deletes(&self, data_file: FileId) -> bool {
        self.iter_delete_files_for(data_file).any(|file| file.info.name.kind == FileKind::KeyDelete)
    }

    pub fn iter_key_delete_files(&self) -> impl Iterator<Item = &Arc<DeleteFile>> {
        self.delete_files.values().filter(|file| file.info.name.kind == FileKind::KeyDelete)
    }

    /// Returns the number of rows in `data_file` that have a position delete.
    pub fn get_delete_count(&self, data_file: FileId) -> u64 {
        self.iter_delete_files_for(data_file).map(|file| file.get_delete_count(data_file)).sum()
    }

    /// Returns the number of rows at the manifest's watermark, including those that have only a key delete.
    pub fn get_live_row_count(&self) -> u64 {
        self.live_row_count.max(0) as u64
    }

    /// Returns the total size of the data files.
    pub fn get_data_bytes(&self) -> u64 {
        self.data_bytes
    }

    /// Calls `visit` for each data file whose key bounds contain `key`.
    pub fn visit_files_containing<'a>(&'a self, key: &[u8], visit: impl FnMut(&'a Arc<DataFile>)) {
        self.data_files_by_key.visit_containing(key, visit);
    }

    /// Returns the data files whose key bounds overlap `range`.
    pub fn iter_overlapping_files(&self, range: KeyRange, direction: Direction) -> OverlappingFiles {
        self.data_files_by_key.iter_overlapping(range, direction)
    }

    pub fn is_empty(&self) -> bool {
        self.data_files.is_empty() && self.history_files.is_empty() && self.delete_files.is_empty()
    }
}

impl PartialEq for TableFiles {
    fn eq(&self, other: &Self) -> bool {
        self.data_files == other.data_files
            && self.history_files == other.history_files
            && self.delete_files == other.delete_files
    }
}

impl Eq for TableFiles {}

/// The stored form. The indexes are rebuilt on loading.
#[derive(Serialize, Deserialize)]
struct FileLists {
    data_and_history_files: Vec<Arc<DataFile>>,
    delete_files: Vec<Arc<DeleteFile>>,
}

impl From<TableFiles> for FileLists {
    fn from(files: TableFiles) -> Self {
        Self {
            data_and_history_files: files.data_files.values().chain(files.history_files.values()).cloned().collect(),
            delete_files: files.delete_files.values().cloned().collect(),
        }
    }
}

impl From<FileLists> for TableFiles {
    fn from(lists: FileLists) -> Self {
        let mut files = Self::default();
        lists.data_and_history_files.into_iter().for_each(|file| files.insert_data_file(file));
        lists.delete_files.into_iter().for_each(|file| files.insert_delete_file(file));
        files
    }
}
