//! Commits a large load as column files. See [`waterline_types::job`].
//!
//! Invariant: files hold only inserts of keys that no other transaction can commit first. [`Transaction::select_tables`]
//! enforces it. A table takes this path only if
//! - the transaction has created it, or
//! - it has no committed row, and the transaction has only inserted into it, with the usual locks, or
//! - the transaction is a task of a job, whose own commit locks the table and checks that it is empty.

use smallvec::SmallVec;
use waterline_types::job::{FileSource, JobChange};
use waterline_types::record::CatalogChange;
use waterline_types::{Direction, JobId, KeyRange, Lsn, Replaced, Result, TableDescriptor, TableId, error};

use super::Transaction;
use super::mode::Access;
use crate::request::{FileRequest, Reply, Request, expect_reply};
use crate::write_set::WrittenKey;
use crate::{CommandId, Storage};

#[derive(Default)]
pub(super) struct BulkOptions {
    /// `None` turns the path off.
    threshold_bytes: Option<usize>,
    pub task: Option<(JobId, u32)>,
    /// See `mark_table_written`.
    pub marked_table: Option<TableId>,
    /// The log may have blocks from `send_files_early`, which only a rollback request discards.
    pub has_early_transfer: bool,
    /// Set if `send_files_early` has sent files: the descriptors that it was given for their tables.
    pub early_descriptors: Option<Vec<TableDescriptor>>,
}

impl<S: Storage> Transaction<S> {
    /// Commits with at least `threshold_bytes` of keys and rows in new or empty tables send those as column files.
    pub fn set_bulk_threshold(&mut self, threshold_bytes: Option<usize>) {
        self.bulk_options.threshold_bytes = threshold_bytes;
    }

    /// Makes the transaction a task of `job`. It sees no committed row of `tables`, may write no other table, and its
    /// commit gives the rows to the job. A transaction that writes nothing does not finish the task.
    pub fn begin_task(&mut self, job: JobId, task: u32, tables: impl IntoIterator<Item = TableId>) {
        self.bulk_options.task = Some((job, task));
        self.new_tables.extend(tables);
    }

    /// Makes the commit count as a write of `table` for [`CatalogChange::RequireUnwritten`]. The transaction must write no row.
    pub fn mark_table_written(&mut self, table: TableId) {
        self.bulk_options.marked_table = Some(table);
    }

    pub fn is_task(&self) -> bool {
        self.bulk_options.task.is_some()
    }

    #[inline]
    pub fn may_send_files(&self) -> bool {
        self.bulk_options.task.is_some()
            || self.bulk_options.threshold_bytes.is_some_and(|byte_count| self.writes.exceeds_byte_count(byte_count))
    }

    /// Sends the commit's files now, so that the caller need not hold its last locks during the transfer. `expected_changes` are
    /// the catalog changes that it will add. Until the commit it may write only system tables.
    pub async fn send_files_early(&mut self, expected_changes: Vec<CatalogChange>) -> Result<()> {
        self.validate_speculation().await?;
        if self.is_task() || self.has_changes()? {
            return Ok(());
        }
        self.end_attempt().await?;
        let indexes = self.catalog_changes.len()..self.catalog_changes.len() + expected_changes.len();
        self.catalog_changes.extend(expected_changes);
        self.bulk_options.has_early_transfer = true;
        let result = self.send_files(&mut self.list_written_tables()).await;
        if self.catalog_changes.len() > indexes.end {
            self.bulk_options.early_descriptors = Some(self.iter_attached_descriptors().cloned().collect());
        }
        self.catalog_changes.drain(indexes);
        result
    }

    fn iter_attached_descriptors(&self) -> impl Iterator<Item = &TableDescriptor> {
        self.catalog_changes.iter().filter_map(|change| match change {
            CatalogChange::PutTable(table) if self.iter_attached_tables().any(|id| id == table.id) => Some(table),
            _ => None,
        })
    }

    /// Sends the writes of some of `tables` as files, unless they were sent early, and removes those from `tables`.
    pub(super) async fn send_files(&mut self, tables: &mut SmallVec<[TableId; 6]>) -> Result<()> {
        if let Some(descriptors) = &self.bulk_options.early_descriptors {
            let get_layout = |table: &TableDescriptor| (table.id, table.columns.clone(), table.field_ids.clone());
            if !descriptors.iter().map(get_layout).eq(self.iter_attached_descriptors().map(get_layout)) {
                return Err(error!(SerializationFailure, "a loaded table was altered concurrently"));
            }
            tables.retain(|table| self.iter_attached_tables().all(|id| id != *table));
            return Ok(());
        }
        let Some((mut selected_tables, schema_lsn)) = self.select_tables(tables).await? else { return Ok(()) };
        tables.retain(|table| selected_tables.binary_search(table).is_err());
        let build_request = |rows| Request::Files(FileRequest::Append(rows));
        let last_rows = self.stream_writes(&mut selected_tables, build_request, false).await?;
        let reply =
            self.execute_request(Access::Independent, |_| Request::Files(FileRequest::Finish(last_rows))).await?;
        let block_count = expect_reply!(reply, Reply::BlockCount(block_count) => block_count);
        self.add_catalog_change(CatalogChange::Job(match self.bulk_options.task {
            Some((job, task)) => JobChange::FinishTask { job, task, block_count },
            None => JobChange::Attach {
                source: FileSource::Transaction { schema_lsn, block_count },
                tables: selected_tables.into_vec(),
            },
        }));
        Ok(())
    }

    /// Returns the tables to which the commit attaches files.
    pub(super) fn iter_attached_tables(&self) -> impl Iterator<Item = TableId> {
        self.catalog_changes.iter().flat_map(|change| match change {
            CatalogChange::Job(JobChange::Attach { tables, .. }) => tables.iter().copied(),
            _ => Default::default(),
        })
    }

    /// Returns the ascending `tables` that become files, if any do, and the position of their descriptors.
    async fn select_tables(&mut self, tables: &[TableId]) -> Result<Option<(SmallVec<[TableId; 6]>, Lsn)>> {
        let user_tables = tables.iter().copied().filter(|&table| table >= TableId::FIRST_USER);
        let (mut selected_tables, old_tables): (SmallVec<_>, SmallVec<_>) =
            user_tables.partition(|table| self.new_tables.contains(table));
        if let Some((job, _)) = self.bulk_options.task
            && (selected_tables.len() < tables.len() || !self.catalog_changes.is_empty())
        {
            return Err(error!(Unsupported, "a task of job {job} has changed something other than the job's tables"));
        }
        let request = Request::Files(FileRequest::ListEmptyTables(old_tables.into_vec()));
        let reply = self.execute_request(Access::Independent, |_| request).await?;
        for table in expect_reply!(reply, Reply::Tables(tables) => tables) {
            if !self.has_matching_key(table, |written| written.replaced != Replaced::Nothing)? {
                selected_tables.push(table);
            }
        }
        selected_tables.sort_unstable();
        let threshold_bytes = self.bulk_options.threshold_bytes.filter(|_| self.bulk_options.task.is_none());
        if !self.has_rows_of_size(&selected_tables, threshold_bytes.unwrap_or(1))? {
            return Ok(None);
        }
        let descriptors = self.catalog_changes.iter().filter_map(|change| match change {
            CatalogChange::PutTable(descriptor) => Some(descriptor.clone()),
            _ => None,
        });
        let request =
            Request::Files(FileRequest::Begin { descriptors: descriptors.collect(), tables: selected_tables.to_vec() });
        let reply = self.execute_request(Access::Independent, |_| request).await?;
        expect_reply!(reply, Reply::Position(position) => Ok(Some((selected_tables, position.lsn))))
    }

    fn has_rows_of_size(&mut self, tables: &[TableId], min_bytes: usize) -> Result<bool> {
        let mut byte_count = 0;
        for &table in tables {
            let reaches_size = |written: WrittenKey<'_>| {
                let row = written.visible_write.and_then(|(_, row)| row);
                byte_count += row.map_or(0, |row| written.key.len() + row.len());
                row.is_some() && byte_count >= min_bytes
            };
            if self.has_matching_key(table, reaches_size)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_matching_key(&mut self, table: TableId, mut is_match: impl FnMut(WrittenKey<'_>) -> bool) -> Result<bool> {
        let all_keys = KeyRange::ALL;
        let mut cursor = self.writes.open_cursor(table, &all_keys, Direction::Forward)?;
        while let Some(written) = cursor.next_key(CommandId::MAX)? {
            if is_match(written) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
