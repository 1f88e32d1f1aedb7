//! Turns transactions into the messages of PostgreSQL's logical replication protocol.

use std::rc::Rc;

use bytes::BufMut;
use foldhash::HashMap;
use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_transaction::change_feed::FeedTransaction;
use waterline_transaction::{ScanOptions, Snapshot};
use waterline_types::change::{Change, DescriptionId, RowOperation, RowSource, iter_changes};
use waterline_types::{KeyRange, Lsn, TableId};

use super::consumer::{connect_storage, poll_consumer};
use super::options::OutputOptions;
use super::past_names::PastNames;
use super::tables::OutputTable;
use super::wire::{WalPosition, put_counted_bytes, put_string};
use crate::pg::error::OrRaise;
use crate::pg::ffi::{ContextSwitch, create_context};
use crate::session::POSTGRES_EPOCH_MICROSECONDS;

/// `FirstNormalTransactionId`.
const FIRST_TRANSACTION_ID: u64 = 3;

/// Receives the position, the transaction id and the bytes of each message.
pub type MessageSink<'a> = dyn FnMut(WalPosition, u32, &[u8]) + 'a;

pub struct Encoder {
    options: OutputOptions,
    /// `None` if no selected publication includes the table.
    tables: HashMap<DescriptionId, Option<Rc<OutputTable>>>,
    /// The table whose definition the client last received, by relation OID.
    sent_tables: HashMap<u32, Rc<OutputTable>>,
    table_context: pg_sys::MemoryContext,
    /// Is reset after each change.
    change_context: pg_sys::MemoryContext,
    buffer: Vec<u8>,
}

/// The messages of one transaction. Begin is sent with the first change, so a transaction without any is omitted.
struct TransactionOutput<'a, 'b> {
    sink: &'a mut MessageSink<'b>,
    lsn: Lsn,
    intent_lsns: Vec<Lsn>,
    commit_time: i64,
    change_count: u64,
    buffer: Vec<u8>,
    has_begun: bool,
}

impl TransactionOutput<'_, '_> {
    fn get_transaction_id(&self) -> u32 {
        (FIRST_TRANSACTION_ID + self.lsn.0 % (u64::from(u32::MAX) - FIRST_TRANSACTION_ID)) as u32
    }

    fn get_position(&self) -> WalPosition {
        WalPosition::for_change(&self.intent_lsns, self.lsn, self.change_count)
    }

    fn send_message(&mut self, position: WalPosition, put_message: impl FnOnce(&mut Vec<u8>)) {
        self.buffer.clear();
        put_message(&mut self.buffer);
        let transaction_id = if self.has_begun { self.get_transaction_id() } else { 0 };
        (self.sink)(position, transaction_id, &self.buffer);
    }

    fn begin_transaction(&mut self) {
        if !std::mem::replace(&mut self.has_begun, true) {
            let (lsn, commit_time, transaction_id) = (self.lsn, self.commit_time, self.get_transaction_id());
            self.send_message(self.get_position(), |message| {
                message.put_u8(b'B');
                message.put_u64(WalPosition::for_commit(lsn).0);
                message.put_i64(commit_time);
                message.put_u32(transaction_id);
            });
        }
    }

    fn send_change(&mut self, put_message: impl FnOnce(&mut Vec<u8>)) {
        self.begin_transaction();
        self.send_message(self.get_position(), put_message);
        self.change_count += 1;
    }

    fn commit_transaction(&mut self) {
        let (lsn, commit_time) = (self.lsn, self.commit_time);
        if self.has_begun {
            self.send_message(WalPosition::for_record_end(lsn), |message| {
                message.put_slice(b"C\0");
                message.put_u64(WalPosition::for_commit(lsn).0);
                message.put_u64(WalPosition::for_record_end(lsn).0);
                message.put_i64(commit_time);
            });
        }
    }

    unsafe fn send_logical_message(&mut self, is_transactional: bool, prefix: &[u8], content: &[u8]) {
        let position = if is_transactional { self.get_position() } else { WalPosition::for_record_end(self.lsn) };
        let put_message = |message: &mut Vec<u8>| {
            message.put_slice(&[b'M', is_transactional.into()]);
            message.put_u64(position.0);
            put_string(message, prefix);
            put_counted_bytes(message, content);
        };
        if is_transactional { self.send_change(put_message) } else { self.send_message(position, put_message) }
    }
}

impl Encoder {
    /// `parent_context` must outlive the encoder.
    pub unsafe fn new(options: OutputOptions, parent_context: pg_sys::MemoryContext) -> Self {
        let table_context = create_context(parent_context, c"Waterline pgoutput tables");
        let change_context = create_context(parent_context, c"Waterline pgoutput change");
        let (tables, sent_tables, buffer) = Default::default();
        Self { options, tables, sent_tables, table_context, change_context, buffer }
    }

    /// Stops without a Commit message if the consumer ends the stream.
    pub unsafe fn encode_transaction(&mut self, transaction: &mut FeedTransaction<'_>, sink: &mut MessageSink<'_>) {
        let _switch = ContextSwitch::new(self.change_context);
        let mut output = TransactionOutput {
            sink,
            lsn: transaction.lsn,
            intent_lsns: transaction.intent_lsns.clone(),
            commit_time: transaction.unix_us as i64 - POSTGRES_EPOCH_MICROSECONDS,
            change_count: 0,
            buffer: std::mem::take(&mut self.buffer),
            has_begun: false,
        };
        for block_index in 0..transaction.get_block_count() {
            for change in iter_changes(&transaction.read_block(block_index).or_raise()) {
                self.encode_change(change.or_raise(), transaction, &mut output);
                if !self.finish_change() {
                    return;
                }
            }
        }
        output.commit_transaction();
        self.buffer = output.buffer;
    }

    /// Returns false once the consumer has ended the stream.
    unsafe fn finish_change(&self) -> bool {
        pgrx::check_for_interrupts!();
        if !(*self.change_context).isReset {
            pg_sys::MemoryContextReset(self.change_context);
        }
        poll_consumer()
    }

    unsafe fn encode_change(
        &mut self,
        change: Change<'_>,
        transaction: &mut FeedTransaction<'_>,
        output: &mut TransactionOutput<'_, '_>,
    ) {
        match change {
            Change::Row { description, operation, old_row, new_row } => {
                let Some(table) = self.find_table(description).filter(|table| table.operations.contains(operation))
                else {
                    return;
                };
                let written_row;
                let new_row = match new_row {
                    Some(RowSource::Write { table, key }) => {
                        written_row = transaction.read_row(table, key).or_raise();
                        Some(&written_row[..])
                    }
                    Some(RowSource::Inline(row)) => Some(row),
                    None => None,
                };
                self.send_row(&table, operation, (old_row, new_row), output);
            }
            Change::Truncate { descriptions, is_cascade, restarts_identity } => {
                let tables = descriptions.into_iter().filter_map(|description| self.find_table(description));
                let tables: Vec<_> =
                    tables.filter(|table| table.operations.has_truncate && !table.is_ancestor).collect();
                tables.iter().for_each(|table| self.send_definition(table, output));
                if !tables.is_empty() {
                    output.send_change(|message| {
                        message.put_u8(b'T');
                        message.put_u32(tables.len() as u32);
                        message.put_u8(u8::from(is_cascade) | u8::from(restarts_identity) << 1);
                        tables.iter().for_each(|table| message.put_u32(table.oid));
                    });
                }
            }
            Change::Message { database_oid, is_transactional, prefix, content } => {
                if self.options.has_messages && database_oid == pg_sys::MyDatabaseId.to_u32() {
                    output.send_logical_message(is_transactional, prefix, content);
                }
            }
            Change::Load { description, table: storage_id } => {
                if let Some(table) = self.find_table(description).filter(|table| table.operations.has_insert) {
                    self.send_loaded_rows(&table, storage_id, output);
                }
            }
        }
    }

    unsafe fn find_table(&mut self, description: DescriptionId) -> Option<Rc<OutputTable>> {
        let load_table = || {
            let _switch = ContextSwitch::new(self.table_context);
            let table = OutputTable::load_table(description, &self.options).map(Rc::new);
            // CREATE INDEX CONCURRENTLY would wait for this snapshot while the client does not read.
            pg_sys::InvalidateCatalogSnapshot();
            table
        };
        self.tables.entry(description).or_insert_with(load_table).clone()
    }

    fn send_definition(&mut self, table: &Rc<OutputTable>, output: &mut TransactionOutput<'_, '_>) {
        let previous = self.sent_tables.insert(table.oid, table.clone());
        if previous
            .is_none_or(|sent| !Rc::ptr_eq(&sent, table) && sent.definition_messages != table.definition_messages)
        {
            output.begin_transaction();
            for definition in &table.definition_messages {
                output.send_message(output.get_position(), |message| message.put_slice(definition));
            }
        }
    }

    unsafe fn send_row(
        &mut self,
        table: &Rc<OutputTable>,
        operation: RowOperation,
        (old_row, new_row): (Option<&[u8]>, Option<&[u8]>),
        output: &mut TransactionOutput<'_, '_>,
    ) {
        let had_old_row = old_row.is_some();
        let [old_row, new_row] = [old_row, new_row].map(|row| row.filter(|row| table.matches_filter(operation, row)));
        // An update that moves a row into or out of the filter becomes an insert or a delete.
        let tag = match (old_row, new_row) {
            (None, None) => return,
            (Some(_), None) => b'D',
            (None, Some(_)) if had_old_row || operation == RowOperation::Insert => b'I',
            (_, Some(_)) => b'U',
        };
        self.send_definition(table, output);
        output.send_change(|message| {
            message.put_u8(tag);
            message.put_u32(table.oid);
            for (kind, row) in [(table.old_row_kind, old_row), (b'N', new_row)] {
                if let Some(row) = row {
                    message.put_u8(kind);
                    table.put_tuple(message, row);
                }
            }
        });
    }

    /// A load fills an empty table, so its rows are those that the table has at the commit.
    unsafe fn send_loaded_rows(
        &mut self,
        table: &Rc<OutputTable>,
        storage_id: TableId,
        output: &mut TransactionOutput<'_, '_>,
    ) {
        let mut storage = connect_storage();
        block_on(storage.lease_history(output.lsn)).or_raise();
        let mut names = PastNames::new(output.lsn);
        let naming_columns = table.list_naming_columns(&names);
        let options = ScanOptions { reads_ahead: true, ..ScanOptions::default() };
        let mut scan = storage.open_scan(storage_id, KeyRange::ALL, Snapshot::at(output.lsn), options);
        while let Some(mut batch) = block_on(storage.next_batch(&mut scan)).or_raise() {
            while let Some(row) = batch.next_row() {
                let named_row =
                    (!naming_columns.is_empty()).then(|| table.add_names(row.row, &naming_columns, &mut names));
                self.send_row(
                    table,
                    RowOperation::Insert,
                    (None, Some(named_row.as_deref().unwrap_or(row.row))),
                    output,
                );
                if !self.finish_change() {
                    return;
                }
            }
        }
    }
}
