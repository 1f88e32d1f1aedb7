//! Finds the keys whose rows differ between two views, by comparing the keys and LSNs of the files that have changed.

use std::cmp::Ordering;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use waterline_types::{KeyRange, Result, TableId};

use super::{SortedRows, View};
use crate::DataFile;

struct KeyCursor {
    /// `None` at the end.
    batches: Option<BoxStream<'static, Result<SortedRows>>>,
    rows: SortedRows,
    index: usize,
}

impl KeyCursor {
    async fn fill_buffer(&mut self) -> Result<()> {
        while self.index == self.rows.get_row_count()
            && let Some(batches) = &mut self.batches
        {
            match batches.try_next().await? {
                Some(rows) => (self.rows, self.index) = (rows, 0),
                None => self.batches = None,
            }
        }
        Ok(())
    }
}

impl View {
    /// Returns the first `max_count` keys in `range` that were inserted, updated or deleted since `older`.
    pub async fn list_changed_keys(
        &self,
        older: &View,
        table: TableId,
        range: KeyRange,
        max_count: usize,
    ) -> Result<Vec<Bytes>> {
        let [mut old, mut new] = [older, self].map(|view| {
            let data_files = view.get_table_files(table).into_iter().flat_map(|files| files.get_data_files().values());
            let files =
                data_files.filter(|file| !self.has_same_rows(older, file)).chain(view.iter_history_files(table));
            let batches = view.merge_keys(files.cloned().collect(), range.clone());
            KeyCursor { batches: Some(batches), rows: SortedRows::default(), index: 0 }
        });
        let mut keys = Vec::new();
        while keys.len() < max_count {
            old.fill_buffer().await?;
            new.fill_buffer().await?;
            let (order, changed_key) = match (old.rows.get_row(old.index), new.rows.get_row(new.index)) {
                (None, None) => break,
                (Some((key, ..)), None) => (Ordering::Less, Some(key)),
                (None, Some((key, ..))) => (Ordering::Greater, Some(key)),
                (Some((old_key, old_lsn, _)), Some((new_key, new_lsn, _))) => {
                    let order = old_key.cmp(new_key);
                    (order, (order.is_ne() || old_lsn != new_lsn).then(|| old_key.min(new_key)))
                }
            };
            keys.extend(changed_key.map(Bytes::copy_from_slice));
            old.index += usize::from(order.is_le());
            new.index += usize::from(order.is_ge());
        }
        Ok(keys)
    }

    /// Returns true only if the same rows of `file` are visible in this view and in `older`.
    fn has_same_rows(&self, older: &View, file: &DataFile) -> bool {
        let is_unchanged = |view: &View| {
            view.get_table_files(file.info.name.table).is_some_and(|files| {
                files.get_data_files().contains_key(&file.get_id())
                    && files.iter_delete_files_for(file.get_id()).all(|deletes| deletes.info.max_lsn <= older.get_lsn())
            })
        };
        file.info.max_lsn <= older.get_lsn() && is_unchanged(older) && is_unchanged(self)
    }
}
