//! Replaces PostgreSQL's functions for logical slots, logical messages and the current WAL position.

use std::ffi::CString;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{IntoDatum, pg_guard};
use waterline_ipc::block_on;
use waterline_transaction::ReadPosition;
use waterline_types::Lsn;
use waterline_types::change::Change;
use waterline_types::replication_slot::ReplicationSlot;

use super::decoder::Decoder;
use super::options::OutputOptions;
use super::pgoutput::Encoder;
use super::slots::{OwnedSlot, PLUGIN_NAME, refuse_two_phase, run_uncancelable};
use super::wire::WalPosition;
use crate::access::published::describe_published_table;
use crate::pg::error::Report;
use crate::pg::ffi::{get_varlena_bytes, with_array_elements};
use crate::transaction;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::catalog::{OpenRelation, store, to_string};

pub fn install_hooks() {
    crate::session::replace_functions(&[
        (c"pg_create_logical_replication_slot", create_slot),
        (c"pg_current_wal_flush_lsn", get_current_position),
        (c"pg_current_wal_insert_lsn", get_current_position),
        (c"pg_current_wal_lsn", get_current_position),
        (c"pg_drop_replication_slot", drop_slot),
        (c"pg_get_replication_slots", list_slots),
        (c"pg_logical_emit_message_bytea", emit_message),
        (c"pg_logical_emit_message_text", emit_message),
        (c"pg_logical_slot_get_binary_changes", get_changes),
        (c"pg_logical_slot_peek_binary_changes", peek_changes),
        (c"pg_replication_slot_advance", advance_slot),
    ]);
}

unsafe fn get_argument(call: FunctionCallInfo, index: usize) -> Option<Datum> {
    let argument = (*call).args.as_slice(index + 1)[index];
    (!argument.isnull).then_some(argument.value)
}

unsafe fn require_argument(call: FunctionCallInfo, index: usize) -> Datum {
    get_argument(call, index)
        .unwrap_or_else(|| Report::new("22004", format!("argument {} must not be null", index + 1)).raise())
}

unsafe fn get_name_argument(call: FunctionCallInfo, index: usize) -> String {
    to_string(require_argument(call, index).cast_mut_ptr())
}

unsafe fn get_boolean_argument(call: FunctionCallInfo, index: usize) -> bool {
    require_argument(call, index).value() != 0
}

unsafe fn build_tuple(descriptor: pg_sys::TupleDesc, values: &[Option<String>]) -> pg_sys::HeapTuple {
    assert_eq!((*descriptor).natts as usize, values.len(), "the function has the columns of PostgreSQL 18");
    let convert_text = |text: &String| pg_sys::pstrdup(CString::new(&**text).expect("it has no zero byte").as_ptr());
    let mut texts: Vec<_> = values.iter().map(|value| value.as_ref().map_or(null_mut(), convert_text)).collect();
    pg_sys::BuildTupleFromCStrings(pg_sys::TupleDescGetAttInMetadata(descriptor), texts.as_mut_ptr())
}

/// Releases `slot`, which the first argument names, and returns its name and confirmed position.
unsafe fn finish_slot_call(call: FunctionCallInfo, slot: OwnedSlot) -> Datum {
    let (mut descriptor, position) = (null_mut(), WalPosition::for_record_end(slot.get_position().confirmed_lsn));
    run_uncancelable(|| slot.release_slot());
    pg_sys::get_call_result_type(call, null_mut(), &mut descriptor);
    let tuple = build_tuple(descriptor, &[Some(get_name_argument(call, 0)), Some(position.to_string())]);
    pg_sys::HeapTupleHeaderGetDatum((*tuple).t_data)
}

unsafe fn fetch_read_position() -> ReadPosition {
    store::run_separately(|storage| block_on(storage.fetch_read_position()))
}

/// Other records do not count, so a consumer that has confirmed everything has reached this position.
pub unsafe fn fetch_last_commit_position() -> WalPosition {
    WalPosition::for_record_end(fetch_read_position().commit_lsn)
}

#[pg_guard]
unsafe extern "C-unwind" fn get_current_position(_call: FunctionCallInfo) -> Datum {
    fetch_last_commit_position().0.into()
}

#[pg_guard]
unsafe extern "C-unwind" fn create_slot(call: FunctionCallInfo) -> Datum {
    if get_boolean_argument(call, 3) {
        refuse_two_phase();
    }
    // Its earlier writes may precede a publication, and so have no changes.
    if transaction::with_active(|transaction| transaction.has_data_changes()) == Some(true)
        || pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId
    {
        Report::new("25001", "cannot create logical replication slot in transaction that has performed writes").raise();
    }
    let [name, plugin] = [0, 1].map(|index| get_name_argument(call, index));
    finish_slot_call(call, OwnedSlot::create_slot(&name, &plugin, get_boolean_argument(call, 2)))
}

#[pg_guard]
unsafe extern "C-unwind" fn drop_slot(call: FunctionCallInfo) -> Datum {
    OwnedSlot::drop_slot(&get_name_argument(call, 0), false);
    Datum::null()
}

#[pg_guard]
unsafe extern "C-unwind" fn advance_slot(call: FunctionCallInfo) -> Datum {
    let (mut decoder, end_lsn) = open_decoder(call);
    while decoder.read_batch(end_lsn, |_| true) {}
    if let Some(position) = decoder.confirm_position(end_lsn) {
        run_uncancelable(|| decoder.slot.advance_position(position));
    }
    finish_slot_call(call, decoder.slot)
}

/// Returns the decoder of the slot in the first argument, and the position in the second or else the end of the log.
unsafe fn open_decoder(call: FunctionCallInfo) -> (Decoder, Lsn) {
    let slot = OwnedSlot::acquire_for_decoding(&get_name_argument(call, 0));
    let end_lsn = get_argument(call, 1).map_or(Lsn::MAX, |position| WalPosition(position.value() as u64).to_lsn());
    (Decoder::new(slot, Lsn::ZERO), end_lsn.min(fetch_read_position().lsn))
}

/// Stores the call's result, and returns the decoder and the number of rows.
unsafe fn read_changes(call: FunctionCallInfo) -> (Decoder, i64) {
    let texts = with_array_elements(require_argument(call, 3), |_, elements| {
        let convert_text = |datum| String::from_utf8_lossy(get_varlena_bytes(datum)).into_owned();
        elements.map(|element| element.map(convert_text)).collect::<Option<Vec<_>>>()
    });
    let Some((pairs, [])) = texts.as_deref().map(<[String]>::as_chunks::<2>) else {
        Report::new("22023", "the options must be pairs of a name and a value, without nulls").raise()
    };
    let (mut decoder, end_lsn) = open_decoder(call);
    let options = OutputOptions::parse_options(&Vec::from_iter(pairs.iter().cloned().map(Into::into)));
    let max_count = get_argument(call, 2).map(|count| i64::from(count.value() as i32)).filter(|&count| count != 0);
    pg_sys::InitMaterializedSRF(call, 0);
    let result = &*(*call).resultinfo.cast::<pg_sys::ReturnSetInfo>();
    let (mut encoder, mut row_count) = (Encoder::new(options, pg_sys::CurrentMemoryContext), 0);
    while decoder.read_batch(end_lsn, |transaction| {
        encoder.encode_transaction(transaction, &mut |position, transaction_id, message| {
            let values = [position.0.into(), transaction_id.into(), message.into_datum().expect("it is not null")];
            pg_sys::tuplestore_putvalues(result.setResult, result.setDesc, values.as_ptr(), [false; 3].as_ptr());
            row_count += 1;
        });
        max_count.is_none_or(|max_count| row_count < max_count)
    }) {}
    (decoder, row_count)
}

#[pg_guard]
unsafe extern "C-unwind" fn get_changes(call: FunctionCallInfo) -> Datum {
    let (mut decoder, row_count) = read_changes(call);
    pgrx::check_for_interrupts!();
    match decoder.confirm_position(Lsn::MAX) {
        Some(position) if row_count > 0 => decoder.slot.consume_changes(position),
        // No change can be lost, so a polling loop stays cancelable.
        position => {
            position.into_iter().for_each(|position| decoder.slot.advance_position(position));
            decoder.slot.release_slot();
        }
    }
    Datum::null()
}

#[pg_guard]
unsafe extern "C-unwind" fn peek_changes(call: FunctionCallInfo) -> Datum {
    read_changes(call).0.slot.release_slot();
    Datum::null()
}

#[pg_guard]
unsafe extern "C-unwind" fn emit_message(call: FunctionCallInfo) -> Datum {
    let [prefix, content] = [1, 2].map(|index| get_varlena_bytes(require_argument(call, index)));
    let (database_oid, is_transactional) = (pg_sys::MyDatabaseId.into(), get_boolean_argument(call, 0));
    let message = Change::Message { database_oid, is_transactional, prefix, content };
    let lsn = if is_transactional {
        // The commit assigns the message's position, so the result is only a lower bound.
        transaction::with(|transaction| {
            transaction.record_change(&message).map(|()| transaction.get_newest_known_lsn())
        })
    } else {
        prepare_side_effect(SideEffect::Unrepeatable);
        crate::ddl::locks::advisory::record_direct_access();
        store::run_separately(|storage| storage.record_change(&message).and_then(|()| store::commit(storage)))
    };
    WalPosition::for_record_end(lsn).0.into()
}

/// Returns the row of `pg_get_replication_slots`.
fn describe_slot(name: String, slot: &ReplicationSlot) -> [Option<String>; 20] {
    let format_flag = |flag: bool| Some(flag.to_string());
    [
        Some(name),
        Some(PLUGIN_NAME.to_owned()),
        Some("logical".to_owned()),
        Some(slot.database_oid.to_string()),
        format_flag(slot.is_temporary),
        format_flag(slot.owner.is_some()),
        slot.owner.map(|owner| owner.pid.to_string()),
        None, // xmin
        None, // catalog_xmin
        (!slot.is_invalidated).then(|| WalPosition::for_restart(slot.position.restart_lsn).to_string()),
        Some(WalPosition::for_record_end(slot.position.confirmed_lsn).to_string()),
        Some(if slot.is_invalidated { "lost" } else { "reserved" }.to_owned()),
        None,               // safe_wal_size
        format_flag(false), // two_phase
        None,               // two_phase_at
        None,               // inactive_since
        format_flag(false), // conflicting
        slot.is_invalidated.then(|| "wal_removed".to_owned()),
        format_flag(true),  // failover
        format_flag(false), // synced
    ]
}

#[pg_guard]
unsafe extern "C-unwind" fn list_slots(call: FunctionCallInfo) -> Datum {
    pg_sys::InitMaterializedSRF(call, 0);
    let result = &*(*call).resultinfo.cast::<pg_sys::ReturnSetInfo>();
    for (name, slot) in store::run_separately(store::fetch_current_control_state).replication_slots.by_name {
        pg_sys::tuplestore_puttuple(result.setResult, build_tuple(result.setDesc, &describe_slot(name, &slot)));
    }
    Datum::null()
}

/// `waterline.describe_published_table`, for the commit of a bulk job. Returns null if no publication includes the table.
pub unsafe fn describe_table(call: FunctionCallInfo) -> Datum {
    // A lock would make the job wait for DDL on this node, and the log rejects its commit after any DDL.
    let table = pg_sys::RelationIdGetRelation((require_argument(call, 0).value() as u32).into());
    let description =
        (!table.is_null()).then(|| OpenRelation(table)).and_then(|table| describe_published_table(table.0));
    (*call).isnull = description.is_none();
    description.map_or(0, |table| i64::from(table.description.0)).into()
}
