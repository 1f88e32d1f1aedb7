//! The intents of an undecided transaction, in layer files that its commit links.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::task::block_in_place;
use waterline_types::assembler::IntentStorage;
use waterline_types::{Lsn, Result, ShardSet, TableId, WriteBatch};

use crate::server::Server;
use crate::store::{Entry, SplitWriter, Store};

/// The writes to some tables, which are stored or skipped together.
#[derive(Default)]
struct TableGroup {
    tables: BTreeSet<TableId>,
    /// `None` before the first write. A write error matters only if the transaction commits, so it is kept until then.
    writer: Option<Result<SplitWriter>>,
}

impl TableGroup {
    fn push_entry(&mut self, store: &Store, table: TableId, entry: Entry<'_>) {
        if self.tables.last() != Some(&table) {
            self.tables.insert(table);
        }
        if let Ok(writer) = self.writer.get_or_insert_with(|| store.create_split_writer())
            && let Err(error) = writer.push_entry(table, entry)
        {
            self.writer = Some(Err(error));
        }
    }
}

pub struct PendingIntents {
    server: Arc<Server>,
    /// The system tables, which every statement may need, and the user tables.
    groups: [TableGroup; 2],
    /// The shards that have been fetched since the first intent.
    pub shards: ShardSet,
}

impl IntentStorage for PendingIntents {
    fn append_writes(&mut self, writes: &WriteBatch) -> Result<()> {
        block_in_place(|| {
            for write in writes.iter().filter(|write| self.shards.contains(write.shard)) {
                let entry = Entry { key: write.key, lsn: Lsn::ZERO, row: write.row };
                let group = &mut self.groups[usize::from(write.table >= TableId::FIRST_USER)];
                group.push_entry(&self.server.store, write.table, entry);
            }
        });
        Ok(())
    }
}

impl PendingIntents {
    pub fn new(server: Arc<Server>, shards: ShardSet) -> Self {
        Self { server, groups: Default::default(), shards }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.groups.iter().flat_map(|group| &group.writer).flatten().map(SplitWriter::get_byte_count).sum()
    }

    /// Makes the writes in `shards` visible at `lsn`, or skips those that did not fit on the disk.
    pub fn apply_commit(self, lsn: Lsn, shards: ShardSet) {
        let store = &self.server.store;
        for TableGroup { tables, writer } in self.groups {
            if let Some(Err(error)) = writer.map(|writer| store.commit_intents(writer?, lsn, shards)) {
                tracing::warn!(%lsn, %error, ?tables, "cannot store a large transaction; its tables wait until it is tiered");
                store.skip_commit(lsn, tables);
            }
        }
    }
}
