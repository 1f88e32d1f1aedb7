//! The protocol messages of a replication connection, and the positions in them.

use std::ffi::{CStr, c_int};
use std::time::Duration;

use bytes::BufMut;
use pgrx::pg_sys::{self, Oid};
use waterline_transaction::change_feed::CHANGES_PER_RECORD;
use waterline_types::Lsn;

use crate::pg::ffi::call_guarded;

unsafe extern "C-unwind" {
    fn waterline_put_message(tag: u8, body: *const u8, length: usize);
    fn waterline_try_flush_messages() -> c_int;
    fn waterline_wait_for_socket(timeout_ms: c_int, waits_for_input: bool);
    fn waterline_poll_message(body: pg_sys::StringInfo) -> c_int;
}

/// A `pg_lsn`. The record at LSN n ends at `n << 16`, and the values below that number its changes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WalPosition(pub u64);

impl WalPosition {
    const CHANGE_BITS: u32 = 16;

    pub fn for_record_end(lsn: Lsn) -> Self {
        Self(lsn.0 << Self::CHANGE_BITS)
    }

    /// The start of the commit record, which follows every change.
    pub fn for_commit(lsn: Lsn) -> Self {
        Self(Self::for_record_end(lsn).0 - 1)
    }

    /// As in PostgreSQL, a slot's restart position is below the commit of the last confirmed transaction. Debezium requires that.
    pub fn for_restart(lsn: Lsn) -> Self {
        Self(Self::for_record_end(lsn).0.saturating_sub(2))
    }

    /// Unique among all transactions. As in PostgreSQL, it can be below the commit of an earlier one.
    pub fn for_change(intent_lsns: &[Lsn], commit_lsn: Lsn, change_index: u64) -> Self {
        let lsn = intent_lsns.get((change_index / CHANGES_PER_RECORD) as usize).unwrap_or(&commit_lsn);
        Self(Self::for_record_end(Lsn(lsn.0 - 1)).0 + 1 + change_index % CHANGES_PER_RECORD)
    }

    /// Returns the last record that ends at or below this position.
    pub fn to_lsn(self) -> Lsn {
        Lsn(self.0 >> Self::CHANGE_BITS)
    }
}

impl std::fmt::Display for WalPosition {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

/// Appends to the send buffer, and never waits for the client.
pub unsafe fn put_message(tag: u8, body: &[u8]) {
    call_guarded!(waterline_put_message(tag, body.as_ptr(), body.len()));
}

/// Sends what the socket accepts without a wait. Returns whether the send buffer is empty, or `None` if the connection is lost.
pub unsafe fn try_flush_messages() -> Option<bool> {
    let status = call_guarded!(waterline_try_flush_messages());
    (status >= 0).then_some(status == 0)
}

/// Returns once the socket is writable, or readable if `waits_for_input`, or after a signal or `timeout`. Processes interrupts.
pub unsafe fn wait_for_socket(timeout: Duration, waits_for_input: bool) {
    call_guarded!(waterline_wait_for_socket(timeout.as_millis() as c_int, waits_for_input));
}

/// Returns the type and body of the client's next message, if it has arrived. The end of the input counts as Terminate.
pub unsafe fn poll_message() -> Option<(u8, Vec<u8>)> {
    let buffer = pg_sys::makeStringInfo();
    let tag = call_guarded!(waterline_poll_message(buffer));
    let body = std::slice::from_raw_parts((*buffer).data.cast(), (*buffer).len as usize).to_vec();
    pg_sys::destroyStringInfo(buffer);
    (tag != 0).then(|| (u8::try_from(tag).unwrap_or(b'X'), body))
}

/// Returns `text` in the client's encoding, in the current memory context.
#[inline]
pub unsafe fn convert_text(text: &[u8]) -> &[u8] {
    if text.is_ascii() {
        return text;
    }
    let converted = pg_sys::pg_server_to_client(text.as_ptr().cast(), text.len() as c_int);
    if std::ptr::eq(converted.cast(), text.as_ptr()) { text } else { CStr::from_ptr(converted).to_bytes() }
}

pub unsafe fn put_string(output: &mut Vec<u8>, text: impl AsRef<[u8]>) {
    output.put_slice(convert_text(text.as_ref()));
    output.put_u8(0);
}

#[inline]
pub fn put_counted_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    output.put_u32(bytes.len() as u32);
    output.put_slice(bytes);
}

/// Sends a result of one row. Each column has a name, a type and a value.
pub unsafe fn send_row(columns: &[(&str, Oid, Option<String>)]) {
    let mut description = (columns.len() as u16).to_be_bytes().to_vec();
    let mut row = description.clone();
    for (name, type_oid, value) in columns {
        put_string(&mut description, name);
        // No table and no attribute number.
        description.put_bytes(0, 6);
        description.put_u32(type_oid.to_u32());
        description.put_i16(pg_sys::get_typlen(*type_oid));
        description.put_i32(-1);
        description.put_u16(0);
        match value {
            Some(text) => put_counted_bytes(&mut row, convert_text(text.as_bytes())),
            None => row.put_i32(-1),
        }
    }
    put_message(b'T', &description);
    put_message(b'D', &row);
}
