//! The part of an entry that log nodes apply, so that they need not decompress its rows. Readers never receive it.
//!
//! **Invariant.** Applying the items of a control section gives the same control state as applying the records of its batch,
//! and the same changed keys. [`visit_items`] is the only reader, and falls back to the batch if an entry has no section.
//!
//! A section is [`TAG_CONTROL_SECTION`], its size, and items. Each item starts with a varint, its kind.

use bytes::Bytes;
use smallvec::SmallVec;
use waterline_protocol::batch::{BatchHeader, decode_batch};
use waterline_protocol::changed_keys::ChangedKey;
use waterline_types::versions::{check_readable_version, decode_prefix};
use waterline_types::{ColumnMask, Lsn, Record, Result, SessionId, TableId, TransactionId, error, varint};

use crate::entry::append_encoded;

/// The first byte of a payload. Batches and memberships use other values.
const TAG_CONTROL_SECTION: u8 = 7;
/// Any record but a plain commit, as a batch has it.
const KIND_RECORD: u64 = 0;
/// A table, and the distance from the batch's start to the last of the preceding plain commits that wrote it.
const KIND_TABLE_WRITE: u64 = 1;
/// The session of the following plain commits.
const KIND_SESSION: u64 = 2;
/// The kind of a plain commit is this plus its number of changed keys. It has its slot, its sequence, and for each key the
/// hash in four bytes and the changed columns.
const KIND_PLAIN_COMMIT: u64 = 3;

/// Each comes with the LSN of its record.
#[derive(Debug, PartialEq, Eq)]
pub enum ControlItem<'a> {
    Record(&'a Record),
    /// Its tables follow as `TableWrite`s, before the next record that is no abort. A later write replaces an earlier one.
    PlainCommit(TransactionId, &'a [ChangedKey]),
    TableWrite(TableId),
}

/// Takes the records of a batch in order.
pub struct ControlEncoder {
    after: Lsn,
    items: Vec<u8>,
    session: SessionId,
    /// Those of the plain commits since the last other record, by ascending table.
    table_writes: Vec<(TableId, Lsn)>,
}

impl ControlEncoder {
    pub fn new(after: Lsn) -> Self {
        Self { after, items: Vec::new(), session: SessionId(0), table_writes: Vec::new() }
    }

    fn push_numbers<const N: usize>(&mut self, numbers: [u64; N]) {
        numbers.into_iter().for_each(|number| varint::write_u64(&mut self.items, number));
    }

    /// For a commit without intents or catalog changes.
    pub fn push_commit(&mut self, lsn: Lsn, transaction: TransactionId, tables: &[TableId], keys: &[ChangedKey]) {
        if std::mem::replace(&mut self.session, transaction.session) != transaction.session {
            self.push_numbers([KIND_SESSION, transaction.session.0]);
        }
        self.push_numbers([KIND_PLAIN_COMMIT + keys.len() as u64, transaction.slot.into(), transaction.sequence]);
        for (hash, columns) in keys {
            self.items.extend(hash.to_le_bytes());
            self.push_numbers([columns.0.into()]);
        }
        for &table in tables {
            match self.table_writes.binary_search_by_key(&table, |&(other, _)| other) {
                Ok(index) => self.table_writes[index].1 = lsn,
                Err(index) => self.table_writes.insert(index, (table, lsn)),
            }
        }
    }

    pub fn push_record(&mut self, record: &Record) {
        // Aborts can be frequent, and they do not concern tables.
        if !matches!(record, Record::Abort { .. }) {
            self.flush_table_writes();
        }
        self.push_numbers([KIND_RECORD]);
        self.items = append_encoded(record, std::mem::take(&mut self.items));
    }

    fn flush_table_writes(&mut self) {
        for (table, lsn) in std::mem::take(&mut self.table_writes) {
            self.push_numbers([KIND_TABLE_WRITE, table.0.into(), lsn.0 - self.after.0]);
        }
    }

    /// Returns the start of a payload. The batch must follow.
    pub fn finish_section(mut self) -> Vec<u8> {
        self.flush_table_writes();
        let mut section = vec![TAG_CONTROL_SECTION];
        varint::write_bytes(&mut section, &self.items);
        section
    }
}

/// Returns the items of the payload's control section, if it has one, and its batch.
pub(crate) fn split_payload(payload: &[u8]) -> Result<(Option<&[u8]>, &[u8])> {
    let [TAG_CONTROL_SECTION, rest @ ..] = payload else { return Ok((None, payload)) };
    let mut batch = rest;
    let items = varint::read_bytes(&mut batch).ok_or_else(|| error!(Corrupt, "a control section is truncated"))?;
    Ok((Some(items), batch))
}

/// Returns the part of an entry's payload that readers receive.
pub fn get_batch(payload: &Bytes) -> Result<Bytes> {
    Ok(payload.slice_ref(split_payload(payload)?.1))
}

/// Calls `visit` with the items of an entry that holds a batch, in order.
pub fn visit_items(payload: &[u8], mut visit: impl FnMut(Lsn, ControlItem<'_>)) -> Result<()> {
    let (items, batch) = split_payload(payload)?;
    let Some(items) = items else {
        return decode_batch(batch, |lsn, record| visit(lsn, ControlItem::Record(&record))).map(drop);
    };
    let (header, _) = BatchHeader::decode(batch)?;
    check_readable_version(format_args!("the log above LSN {}", header.after), header.version)?;
    match decode_items(&header, items, visit) == Some(header.get_through_lsn()) {
        true => Ok(()),
        false => Err(error!(Corrupt, "the control section above LSN {} is malformed", header.after)),
    }
}

/// Returns the LSN of the last record.
fn decode_items(header: &BatchHeader, mut items: &[u8], mut visit: impl FnMut(Lsn, ControlItem<'_>)) -> Option<Lsn> {
    let (mut lsn, mut session, mut keys) = (header.after, SessionId(0), SmallVec::<[ChangedKey; 16]>::new());
    let input = &mut items;
    let read_u32 = |input: &mut &[u8]| u32::try_from(varint::read_u64(input)?).ok();
    while !input.is_empty() {
        match varint::read_u64(input)? {
            KIND_SESSION => session = SessionId(varint::read_u64(input)?),
            KIND_TABLE_WRITE => {
                let table = TableId(read_u32(input)?);
                let write_lsn = Lsn(header.after.0.checked_add(varint::read_u64(input)?)?);
                visit((write_lsn <= lsn).then_some(write_lsn)?, ControlItem::TableWrite(table));
            }
            KIND_RECORD => {
                let mut record;
                (record, *input) = decode_prefix::<Record>(header.version, input).ok()?;
                if let Record::Commit(commit) = &mut record {
                    commit.unix_us = header.commit_unix_us;
                }
                lsn = Lsn(lsn.0.checked_add(1)?);
                visit(lsn, ControlItem::Record(&record));
            }
            kind => {
                let transaction = TransactionId { session, slot: read_u32(input)?, sequence: varint::read_u64(input)? };
                keys.clear();
                for _ in KIND_PLAIN_COMMIT..kind {
                    let hash = u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?);
                    keys.push((hash, ColumnMask(read_u32(input)?)));
                }
                lsn = Lsn(lsn.0.checked_add(1)?);
                visit(lsn, ControlItem::PlainCommit(transaction, &keys));
            }
        }
    }
    Some(lsn)
}
