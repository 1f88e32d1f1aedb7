//! Temporary copies of the files that do not give an Iceberg engine the rows of a position: key delete files, and for a
//! position inside a fold the files of that fold.

use std::collections::BTreeSet;
use std::sync::Arc;

use object_store::ObjectStore;
use waterline_columnar::{FileId, FileKind, TableFiles, View, write_delete_file};
use waterline_types::{Result, TableDescriptor, TableId};

use crate::restore::copy_visible_rows;

#[derive(Default)]
pub struct Copies {
    /// All files of each table that has copies.
    pub tables: Vec<(TableId, Arc<TableFiles>)>,
    pub ids: BTreeSet<FileId>,
}

pub fn needs_copies(view: &View, table: TableId) -> bool {
    view.get_table_files(table).is_some_and(|files| {
        view.get_lsn() < view.get_manifest().watermark || files.iter_key_delete_files().next().is_some()
    })
}

impl Copies {
    /// `table` is the descriptor at the position of `view`.
    pub async fn add_table(
        &mut self,
        view: &View,
        table: &Arc<TableDescriptor>,
        store: &Arc<dyn ObjectStore>,
        root_uri: &str,
    ) -> Result<()> {
        let (manifest, lsn) = (view.get_manifest(), view.get_lsn());
        let originals = &manifest.tables[&table.id];
        let mut files = TableFiles::clone(originals);
        // A fold writes its files with the last descriptor, and deletes nothing from them.
        let has_later_schema = manifest.control.tables.get(&table.id) != Some(table);
        let max_whole_lsn = if has_later_schema { manifest.min_readable_lsn } else { lsn };
        for file in originals.get_data_files().values().chain(originals.get_history_files().values()) {
            let is_whole = file.info.name.kind == FileKind::Data && file.info.max_lsn <= max_whole_lsn;
            if is_whole || lsn == manifest.watermark {
                continue;
            }
            files.remove_file(file.get_id());
            if let Some(copy) = copy_visible_rows(view, store, table, file).await? {
                self.ids.insert(copy.get_id());
                files.insert_data_file(copy);
            }
        }
        for file in originals.get_delete_files().values() {
            if file.info.name.kind == FileKind::Delete && file.info.max_lsn <= lsn {
                continue;
            }
            files.remove_file(file.get_id());
            let mut deletes = view.read_deletes(file).await?;
            deletes.retain(|delete| delete.lsn <= lsn);
            if let Some(copy) =
                write_delete_file(store.clone(), root_uri, table.id, FileId::generate(), &deletes).await?
            {
                self.ids.insert(copy.get_id());
                files.insert_delete_file(Arc::new(copy));
            }
        }
        self.tables.push((table.id, Arc::new(files)));
        Ok(())
    }
}
