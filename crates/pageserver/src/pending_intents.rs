//! The intents of an undecided transaction, in layer files that its commit links.

use std::sync::Arc;

use tokio::task::block_in_place;
use waterline_types::assembler::IntentStorage;
use waterline_types::{Lsn, Result, ShardSet, TableId, WriteBatch};

use crate::intent_reader::IntentReader;
use crate::server::Server;
use crate::store::{Entry, IntentIndex, SplitWriter, Store};

/// The writes to some tables, which are stored or skipped together.
#[derive(Default)]
struct TableGroup {
    index: IntentIndex,
    /// `None` before the first write. A write error matters only if the transaction commits, so it is kept until then.
    writer: Option<Result<SplitWriter>>,
}

impl TableGroup {
    fn push_entry(&mut self, store: &Store, table: TableId, entry: Entry<'_>) {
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
    fn append_writes(&mut self, lsn: Lsn, writes: &WriteBatch) -> Result<()> {
        block_in_place(|| {
            for (group, is_user_group) in self.groups.iter_mut().zip([false, true]) {
                let group_writes = writes.iter().filter(|write| {
                    (write.table >= TableId::FIRST_USER) == is_user_group && self.shards.contains(write.shard)
                });
                group.index.add_intent(lsn, group_writes.clone());
                for write in group_writes {
                    let entry = Entry { key: write.key, lsn: Lsn::ZERO, row: write.row };
                    group.push_entry(&self.server.store, write.table, entry);
                }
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
    pub fn apply_commit(self, lsn: Lsn, shards: ShardSet, intent_reader: &Arc<IntentReader>) {
        let store = &self.server.store;
        for TableGroup { index, writer } in self.groups {
            if let Some(Err(error)) = writer.map(|writer| store.commit_intents(writer?, lsn, shards)) {
                tracing::warn!(%lsn, %error, "cannot store a large transaction; it is read from the log until it is tiered");
                store.skip_commit(lsn, shards, index, intent_reader.create_fetcher(shards));
            }
        }
    }
}
