//! A log, and the rows that it defines at every position.

use std::collections::BTreeMap;

use bytes::Bytes;
use waterline_types::record::CatalogChange;
use waterline_types::{
    Column, ColumnType, Commit, Intent, KeyBuilder, Lsn, Record, Replaced, RowBuilder, SessionId, SortOrder,
    TableDescriptor, TableId, TransactionId, Value, Write, WriteBatch, error,
};

/// The new value of each key, or `None` to delete it.
pub type Changes = BTreeMap<(TableId, i64), Option<i64>>;
/// Key, commit LSN and row, in key order.
pub type Rows = Vec<(Bytes, Lsn, Bytes)>;
/// A commit LSN and the value that it wrote.
type Version = (Lsn, Option<i64>);

pub fn encode_key(key: i64) -> Bytes {
    KeyBuilder::new().push_int(key, SortOrder::ASCENDING).to_bytes()
}

pub fn encode_row(key: i64, value: i64) -> Bytes {
    RowBuilder::new().push(Value::Int(key)).push(Value::Int(value)).to_bytes()
}

#[derive(Default)]
pub struct Model {
    pub log: Vec<Record>,
    versions: BTreeMap<(TableId, i64), Vec<Version>>,
    drop_lsns: BTreeMap<TableId, Lsn>,
}

pub struct LargeTransaction {
    id: TransactionId,
    intent_count: u32,
    pub changes: Changes,
}

impl Model {
    pub fn get_lsn(&self) -> Lsn {
        Lsn(self.log.len() as u64)
    }

    pub fn get_rows(&self, table: TableId, lsn: Lsn) -> Rows {
        if self.drop_lsns.get(&table).is_some_and(|&drop_lsn| drop_lsn <= lsn) {
            return Vec::new();
        }
        let keys = self.versions.range((table, i64::MIN)..=(table, i64::MAX));
        let rows = keys.filter_map(|(&(_, key), versions)| {
            let &(commit_lsn, value) = versions.iter().rfind(|version| version.0 <= lsn)?;
            Some((encode_key(key), commit_lsn, encode_row(key, value?)))
        });
        rows.collect()
    }

    /// Some writes do not name the version that they replace, as index maintenance does not.
    fn encode_writes<'a>(&self, changes: impl Iterator<Item = (&'a (TableId, i64), &'a Option<i64>)>) -> WriteBatch {
        let mut builder = waterline_types::WriteBatchBuilder::default();
        for (&(table, key), value) in changes {
            let replaced = match self.versions.get(&(table, key)).and_then(|versions| versions.last()) {
                _ if key % 7 == 3 => Replaced::Unknown,
                Some(&(lsn, Some(_))) => Replaced::Version(lsn),
                _ => Replaced::Nothing,
            };
            let row = value.map(|value| encode_row(key, value));
            builder.push(Write::new(table, &encode_key(key), replaced, row.as_deref()));
        }
        builder.finish()
    }

    pub fn append_commit(&mut self, commit: Commit, changes: &Changes) -> Lsn {
        self.log.push(Record::Commit(commit));
        let lsn = self.get_lsn();
        changes.iter().for_each(|(&key, &value)| self.versions.entry(key).or_default().push((lsn, value)));
        lsn
    }

    pub fn create_table(&mut self, id: TableId) {
        let columns = ["key", "value"].map(|name| Column::new(name, ColumnType::Int64)).into();
        let catalog_changes = vec![CatalogChange::PutTable(TableDescriptor { id, columns, ..Default::default() })];
        self.append_commit(Commit { catalog_changes, ..Default::default() }, &Changes::new());
    }

    pub fn drop_table(&mut self, id: TableId) {
        let commit = Commit { catalog_changes: vec![CatalogChange::DropTable(id)], ..Default::default() };
        let lsn = self.append_commit(commit, &Changes::new());
        self.drop_lsns.insert(id, lsn);
    }

    pub fn commit_changes(&mut self, changes: &Changes) -> Lsn {
        self.append_commit(Commit { writes: self.encode_writes(changes.iter()), ..Default::default() }, changes)
    }

    /// Logs `changes` as intents. The caller must not change their keys until the transaction is decided.
    pub fn stream_intents(&mut self, changes: Changes, writes_per_intent: usize) -> LargeTransaction {
        self.log.push(Record::OpenSession { client_name: "test".into() });
        let id = TransactionId { session: SessionId(self.get_lsn().0), slot: 0, sequence: 1 };
        let mut intent_count = 0;
        for chunk in changes.iter().collect::<Vec<_>>().chunks(writes_per_intent) {
            let writes = self.encode_writes(chunk.iter().copied());
            self.log.push(Record::Intent(Intent::new(id, intent_count, writes)));
            intent_count += 1;
        }
        LargeTransaction { id, intent_count, changes }
    }

    pub fn commit_intents(&mut self, transaction: LargeTransaction) -> Lsn {
        let commit =
            Commit { transaction: transaction.id, intent_count: transaction.intent_count, ..Default::default() };
        self.append_commit(commit, &transaction.changes)
    }

    pub fn abort_intents(&mut self, transaction: LargeTransaction) {
        self.log.push(Record::Abort { transaction: transaction.id, reason: error!(Canceled, "rolled back") });
    }

    pub fn fence_session(&mut self, transaction: LargeTransaction) {
        self.log.push(Record::FenceSession(transaction.id.session));
    }
}
