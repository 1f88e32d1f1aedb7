//! Decides whether one execution may use a query server, and fetches its result.

use std::ffi::CString;
use std::panic::AssertUnwindSafe;

use pgrx::pg_sys::{self, Datum, Oid, Relation, TupleTableSlot};
use pgrx::{PgSqlErrorCode, PgTryBuilder};
use waterline_ipc::block_on;
use waterline_protocol::offload::{OffloadReply, OffloadRequest, PlannedTable, take_value};
use waterline_types::{Lsn, TableId};

use super::allowlist::copy_text;
use super::projection::SplitQuery;
use super::{Result, parameters, time_zone};
use crate::access::relation;
use crate::ddl;
use crate::pg::ffi;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::{self, snapshot};

const SCHEMA_CHANGE_REASON: &str = "the schema has changed since the snapshot";
const OUTPUT_STYLE_REASON: &str =
    "a conversion to text needs the default DateStyle, IntervalStyle, extra_float_digits and bytea_output";

unsafe fn is_partitioned(table: Relation) -> bool {
    (*(*table).rd_rel).relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE
}

pub unsafe fn get_table_id(table: Relation) -> Result<TableId> {
    if relation::is_stored(table) {
        Ok(relation::get_storage_id(table))
    } else if is_partitioned(table) && !(*table).rd_islocaltemp {
        Ok(TableId((*table).rd_id.to_u32()))
    } else {
        Err(format!("table {:?} is not stored in Waterline", ffi::get_relation_name(table).to_string_lossy()))
    }
}

/// Returns the tables of the plan and the position at which its scans would read them.
unsafe fn resolve_tables(executor: &pg_sys::EState) -> Result<(Vec<PlannedTable>, Lsn)> {
    let (mut tables, mut lsn) = (Vec::new(), None);
    for (entry, index) in ffi::iter_pointers::<pg_sys::RangeTblEntry>(executor.es_range_table).zip(1..) {
        if (*entry).rtekind != pg_sys::RTEKind::RTE_RELATION
            || (*entry).relkind as u8 == pg_sys::RELKIND_VIEW
            || !pg_sys::bms_is_member(index, executor.es_unpruned_relids)
        {
            continue;
        }
        let table = relation::open_relation((*entry).relid);
        let id = get_table_id(table.as_ptr())?;
        tables.push(PlannedTable { id, is_partition: (*table.rd_rel).relispartition });
        // Every change of a table's definition holds such a lock until the transaction ends.
        if transaction::with_active(|transaction| transaction.has_table_writes(id)) == Some(true)
            || pg_sys::CheckRelationLockedByMe(table.as_ptr(), pg_sys::RowExclusiveLock as i32, true)
        {
            return Err(format!("the transaction has changed or locked table {:?}", table.name()));
        }
        if !is_partitioned(table.as_ptr()) {
            let table_lsn = snapshot::resolve_for_scan(table.as_ptr(), executor.es_snapshot).lsn;
            if *lsn.get_or_insert(table_lsn) != table_lsn {
                return Err("the statement reads its tables at different positions".to_owned());
            }
        }
    }
    Ok((tables, lsn.ok_or("the plan reads no table")?))
}

/// Returns a request whose result equals that of the local plan under `node`.
pub unsafe fn build_request(query: &SplitQuery, node: &mut pg_sys::PlanState) -> Result<OffloadRequest> {
    let time_zone = copy_text(pg_sys::pg_get_timezone_name(pg_sys::session_timezone));
    let may_have_changed_catalog = pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId;
    let has_privileges = ffi::iter_pointers(query.permissions).all(|entry| pg_sys::ExecCheckOneRelPerms(entry));
    let requirements = [
        (has_privileges, "the role may not read a relation that the local plan omits"),
        (super::IS_ENABLED.get(), "waterline.enable_offload is off"),
        (pg_sys::XactIsoLevel < pg_sys::XACT_SERIALIZABLE as i32, "the transaction is SERIALIZABLE"),
        // This precedes `resolve_tables`, which fails for a partition that did not exist then and that the plan omits.
        (relation::get_past_lsn().is_none(), SCHEMA_CHANGE_REASON),
        (!pg_sys::IsInParallelMode(), "the statement runs inside a parallel query"),
        (pg_sys::GetDatabaseEncoding() == pg_sys::pg_enc::PG_UTF8 as i32, "the database encoding is not UTF8"),
        (!time_zone.eq_ignore_ascii_case("localtime"), "the time zone depends on the machine"),
        (!(query.has_enums && may_have_changed_catalog), "the transaction may have changed an enum type"),
        (!query.uses_output_styles || parameters::has_default_styles(), OUTPUT_STYLE_REASON),
    ];
    if let Some((_, reason)) = requirements.into_iter().find(|requirement| !requirement.0) {
        return Err(reason.to_owned());
    }
    prepare_side_effect(SideEffect::Permanent);
    let (tables, lsn) = resolve_tables(&*node.state)?;
    if lsn < ddl::get_schema_lsn() {
        return Err(SCHEMA_CHANGE_REASON.to_owned());
    }
    let literals = parameters::evaluate_parameters(query.parameters, node)?;
    if query.uses_session_zone {
        time_zone::check_zone(pg_sys::session_timezone)?;
    }
    for index in ffi::iter_integers(query.zone_indexes) {
        // The literal is NULL, or a name in quotes.
        literals[index as usize].split('\'').nth(1).map_or(Ok(()), |name| time_zone::check_zone_argument(name))?;
    }
    let get_type_oid =
        |column: *mut pg_sys::TargetEntry| pg_sys::getBaseType(pg_sys::exprType((*column).expr.cast())).to_u32();
    Ok(OffloadRequest {
        sql: parameters::replace_placeholders(&query.template, |index| literals[index].clone()),
        lsn,
        database: copy_text(pg_sys::get_database_name(pg_sys::MyDatabaseId)),
        time_zone,
        tables,
        result_type_oids: ffi::iter_pointers(query.remote_columns).map(get_type_oid).collect(),
        queueing: None,
    })
}

/// Dropping it cancels the statement on its query server. The transaction can outlive an error, in a savepoint.
struct RemoteStatement {
    is_running: bool,
}

impl Drop for RemoteStatement {
    fn drop(&mut self) {
        if self.is_running {
            transaction::with_active(|transaction| block_on(transaction.cancel_offload()));
        }
    }
}

/// The local plan may need no temporary file. PostgreSQL raises this error before it writes, and holds no lock then.
unsafe fn catch_temp_file_limit(store_rows: impl FnOnce()) -> Result<()> {
    let _switch = ffi::ContextSwitch::new(pg_sys::CurrentMemoryContext);
    PgTryBuilder::new(AssertUnwindSafe(|| {
        store_rows();
        Ok(())
    }))
    .catch_when(PgSqlErrorCode::ERRCODE_CONFIGURATION_LIMIT_EXCEEDED, |_| {
        Err("the result exceeds temp_file_limit".to_owned())
    })
    .execute()
}

/// Deletes the rows of a statement that has failed. Closing their file flushes one buffer, which may exceed `temp_file_limit`.
pub unsafe fn discard_rows(store: *mut pg_sys::Tuplestorestate) {
    let limit = (&raw mut pg_sys::temp_file_limit).replace(-1);
    PgTryBuilder::new(|| pg_sys::tuplestore_end(store)).finally(|| pg_sys::temp_file_limit = limit).execute();
}

/// Appends the result of `request` to `store`, by way of `slot`. Returns the first reply other than `Rows`.
pub unsafe fn fetch_rows(
    request: OffloadRequest,
    slot: *mut TupleTableSlot,
    store: *mut pg_sys::Tuplestorestate,
) -> Result<OffloadReply> {
    let mut decoders: Vec<_> = request.result_type_oids.iter().map(|&oid| ValueDecoder::new(oid.into())).collect();
    let mut statement = RemoteStatement { is_running: true };
    let mut reply = transaction::with(|transaction| block_on(transaction.start_offload(request)));
    loop {
        statement.is_running = matches!(reply, OffloadReply::Rows(_));
        let OffloadReply::Rows(rows) = &reply else { return Ok(reply) };
        let mut rows = &rows[..];
        let store_rows = || {
            while !rows.is_empty() {
                for (index, decoder) in decoders.iter_mut().enumerate() {
                    let bytes = take_value(&mut rows).expect("a reply has whole rows");
                    set_slot_value(slot, index, bytes.map(|bytes| decoder.decode_value(bytes)));
                }
                pg_sys::tuplestore_putvalues(
                    store,
                    (*slot).tts_tupleDescriptor,
                    (*slot).tts_values,
                    (*slot).tts_isnull,
                );
            }
        };
        ffi::with_temporary_context(|| catch_temp_file_limit(store_rows))?;
        pgrx::check_for_interrupts!();
        reply = transaction::with(|transaction| block_on(transaction.continue_offload()));
    }
}

pub unsafe fn set_slot_value(slot: *mut TupleTableSlot, index: usize, value: Option<Datum>) {
    *(*slot).tts_values.add(index) = value.unwrap_or(Datum::null());
    *(*slot).tts_isnull.add(index) = value.is_none();
}

enum ValueDecoder {
    ByValue,
    FixedLength,
    VariableLength,
    /// With the input function and its type parameter.
    Text(pg_sys::FmgrInfo, Oid),
}

impl ValueDecoder {
    unsafe fn new(type_oid: Oid) -> Self {
        if matches!(type_oid, pg_sys::NUMERICOID | pg_sys::JSONOID | pg_sys::JSONBOID) || pg_sys::type_is_enum(type_oid)
        {
            let (mut function_oid, mut parameter, mut function) = (Oid::INVALID, Oid::INVALID, Default::default());
            pg_sys::getTypeInputInfo(type_oid, &mut function_oid, &mut parameter);
            pg_sys::fmgr_info(function_oid, &mut function);
            Self::Text(function, parameter)
        } else if pg_sys::get_typbyval(type_oid) {
            Self::ByValue
        } else if pg_sys::get_typlen(type_oid) > 0 {
            Self::FixedLength
        } else {
            Self::VariableLength
        }
    }

    unsafe fn decode_value(&mut self, bytes: &[u8]) -> Datum {
        match self {
            Self::ByValue => u64::from_le_bytes(bytes.try_into().expect("a datum has 8 bytes")).into(),
            Self::FixedLength => ffi::copy_slice(bytes).as_ptr().into(),
            Self::VariableLength => pg_sys::cstring_to_text_with_len(bytes.as_ptr().cast(), bytes.len() as i32).into(),
            Self::Text(function, parameter) => {
                let text = CString::new(bytes).expect("output text has no zero byte");
                pg_sys::InputFunctionCall(function, text.as_ptr().cast_mut(), *parameter, -1)
            }
        }
    }
}
