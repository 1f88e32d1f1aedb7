//! The commits that open, attach and abort the job of a load.

use anyhow::{Context, Result, ensure};
use waterline_client::{Channel, Client, LockMode, ScanOptions, Snapshot, Transaction, WaitPolicy};
use waterline_columnar::View;
use waterline_protocol::ClusterConfig;
use waterline_protocol::transport::Transport;
use waterline_types::job::{FileSource, Job, JobChange, JobDefinition};
use waterline_types::record::CatalogChange;
use waterline_types::{ControlState, ErrorKind, JobId, KeyBuilder, KeyRange, Lsn, SortOrder, TableId};

use super::destination::{Destination, find_table, list_changes};
use crate::tier::request_fold;

pub const CACHE_BYTES: u64 = 256 << 20;

pub struct LoadJob<'a> {
    config: &'a ClusterConfig,
    client: &'a Client,
    pub id: JobId,
    pub definition: JobDefinition,
    /// Without the indexes.
    row_tables: Vec<TableId>,
    database: String,
}

async fn commit_change(mut transaction: Transaction<Channel>, change: JobChange) -> Result<Lsn> {
    transaction.add_catalog_change(CatalogChange::Job(change));
    // The log checks the schema against the job's own position.
    transaction.commit(Lsn::MAX).await?.context("the commit has no LSN")
}

pub async fn abort_job(client: &Client, job: JobId) -> Result<()> {
    commit_change(client.open_transaction(), JobChange::Abort(job)).await.map(drop)
}

pub async fn abort_jobs(client: &Client, control: &ControlState, table_name: &str) -> Result<()> {
    let (_, tables) = find_table(control, table_name)?;
    let loads = control.bulk.jobs.iter().filter(|(_, job)| job.definition.source.is_none());
    let jobs: Vec<_> = loads.filter(|(_, job)| !job.definition.tables.is_disjoint(&tables)).collect();
    ensure!(!jobs.is_empty(), "{table_name:?} has no interrupted load");
    for (&id, _) in jobs {
        abort_job(client, id).await?;
        println!("aborted_job {id}");
    }
    Ok(())
}

/// Also makes the commit of `transaction` fail if one of `tables` is written after the check.
async fn require_empty_tables(transaction: &mut Transaction<Channel>, tables: &[TableId]) -> Result<()> {
    let lsn = transaction.fetch_read_position().await?.lsn;
    for &table in tables {
        let options = ScanOptions { columns: Some(Vec::new()), row_count_hint: Some(1), ..ScanOptions::default() };
        let mut scan = transaction.open_scan(table, KeyRange::ALL, Snapshot::at(lsn), options);
        while let Some(batch) = transaction.next_batch(&mut scan).await? {
            ensure!(batch.is_empty(), "the table is not empty; load into an empty table or partition, or use COPY");
        }
        transaction.close_scan(scan);
        transaction.add_catalog_change(CatalogChange::RequireUnwritten(table, lsn));
    }
    Ok(())
}

impl<'a> LoadJob<'a> {
    pub async fn begin_or_resume(
        config: &'a ClusterConfig,
        client: &'a Client,
        destination: &Destination,
        input_digest: u128,
    ) -> Result<Self> {
        let (control, tables) = (client.fetch_control_state().await?, destination.tables.clone());
        let is_row_table = |id: &TableId| control.tables.get(id).is_some_and(|table| table.index.is_none());
        let row_tables: Vec<_> = tables.iter().copied().filter(is_row_table).collect();
        require_empty_tables(&mut client.open_transaction(), &row_tables).await?;
        let definition = JobDefinition { tables, schema_lsn: destination.schema_lsn, input_digest, source: None };
        let id = match control.bulk.jobs.iter().find(|(_, job)| !job.definition.tables.is_disjoint(&definition.tables))
        {
            None => JobId(commit_change(client.open_transaction(), JobChange::Begin(definition.clone())).await?.0),
            Some((&id, job)) => {
                ensure!(
                    job.definition.input_digest == input_digest && job.definition.tables == definition.tables,
                    "{} has an unfinished load of other files or options, or its files were modified; discard it with --abort",
                    destination.name
                );
                eprintln!("resuming job {id}");
                id
            }
        };
        let database = row_tables.first().map(|id| control.tables[id].database.clone()).unwrap_or_default();
        Ok(Self { config, client, id, definition, row_tables, database })
    }

    pub async fn fetch_state(&self) -> Result<Job> {
        Ok(self.client.fetch_control_state().await?.bulk.require_job(self.id)?.clone())
    }

    /// The transaction of a task without rows commits nothing, and so leaves the task unfinished.
    pub async fn finish_empty_task(&self, task: u32) -> Result<()> {
        let change = JobChange::FinishTask { job: self.id, task, block_count: 0 };
        commit_change(self.client.open_transaction(), change).await.map(drop)
    }

    /// Returns a view whose manifest has the files of every finished task.
    pub async fn wait_for_staged_files(&self) -> Result<View> {
        let commit_lsn = self.client.fetch_read_position().await?.commit_lsn;
        let watermark = request_fold(self.config, &Transport::new(self.config)?, commit_lsn).await?;
        let store = self.client.get_column_store();
        store.advance_to(watermark).await?;
        Ok(store.view_at(Lsn::MAX).await?)
    }

    pub fn count_rows(&self, view: &View) -> u64 {
        let files = view.get_manifest().staged_files.iter_job_files(self.id).map(|(_, file)| &file.info);
        files.filter(|file| self.row_tables.contains(&file.name.table)).map(|file| file.row_count).sum()
    }

    /// The log rejects the commit if DDL, which may have published a table, follows the description of its changes.
    pub async fn attach_files(&self, task_count: u32) -> Result<Lsn> {
        loop {
            let mut transaction = self.client.open_transaction();
            let catalog_lsn = transaction.renew_session().await?.lsn;
            transaction.set_catalog_lsn(catalog_lsn);
            let changes = list_changes(self.config, &self.database, &self.row_tables).await?;
            changes.iter().try_for_each(|change| transaction.record_change(change))?;
            let change_count =
                if changes.is_empty() { 0 } else { self.count_rows(&self.wait_for_staged_files().await?) };
            let result = self.commit_attachment(transaction, task_count, change_count).await;
            let error = result.as_ref().err().and_then(|error| error.downcast_ref::<waterline_types::Error>());
            if error.is_none_or(|error| error.kind != ErrorKind::SerializationFailure)
                || self.client.fetch_read_position().await?.schema_lsn <= catalog_lsn
            {
                return result;
            }
        }
    }

    /// The table locks stand in for the row locks that the tasks did not take.
    async fn commit_attachment(
        &self,
        mut transaction: Transaction<Channel>,
        task_count: u32,
        change_count: u64,
    ) -> Result<Lsn> {
        let tables = Vec::from_iter(self.definition.tables.iter().copied());
        // Table locks are shared, so only a writer's lock, on any key, waits for DDL and LOCK TABLE.
        let key = KeyBuilder::new().push_int(0, SortOrder::ASCENDING).to_bytes();
        for &table in &self.row_tables {
            transaction.lock(table, &key, LockMode::InsertOrDelete, WaitPolicy::Block, false).await?;
        }
        transaction.lock_tables(tables.clone(), Vec::new()).await?;
        if let Err(error) = require_empty_tables(&mut transaction, &self.row_tables).await {
            transaction.rollback().await?;
            return Err(error);
        }
        transaction.reserve_change_positions(change_count).await?;
        commit_change(transaction, JobChange::Attach { source: FileSource::Job { job: self.id, task_count }, tables })
            .await
    }
}
