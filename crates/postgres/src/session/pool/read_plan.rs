//! Certifies a SELECT by primary key, so that the gateway can answer its later executions.
//!
//! The statement is analyzed again, because its plan may have folded this execution's arguments.
//!
//! **Invariant.** A [`ReadPlan`] gives the statement's result for all arguments, under the session's role and settings, until the
//! catalog changes. `certify_statement` builds every plan, after PostgreSQL has checked the statement's privileges.

use std::ffi::{CStr, CString, c_int};
use std::ptr::null_mut;

use bytes::BufMut;
use pgrx::pg_sys::{self, NodeTag, Oid};
use waterline_ipc::lexer::{self, Literal};
use waterline_ipc::read_plan::{Operand, ReadPlan, ResultColumn, ValueType};
use waterline_types::{Column, ColumnType, SortOrder};

use super::{IS_PINNED, begin, block, output, plan_cache, unprepared};
use crate::access::index::IndexLayout;
use crate::access::relation;
use crate::pg::codec::{KeyCodec, RowCodec};
use crate::pg::{ffi, settings};
use crate::transaction::catalog::{freshness, shared};
use crate::transaction::state::BATCH;
use crate::transaction::{block_locks, snapshot};

/// The years 1900 to 2099. The gateway leaves the text of a `timestamptz` outside them to a backend.
const ZONE_SECONDS: std::ops::Range<i64> = -2_208_988_800..4_102_444_800;

/// A notice, which the gateway would not repeat, splits the output.
pub fn take_plan() -> Option<Box<ReadPlan>> {
    BATCH.read_plan.take().filter(|_| !output::is_split())
}

/// Must run after each start of an executor.
#[inline]
pub unsafe fn observe_query(query: &pg_sys::QueryDesc) {
    let is_client_statement =
        |portal: &pg_sys::PortalData| *portal.name == 0 && ffi::iter_pointers(portal.stmts).eq([query.plannedstmt]);
    let text =
        BATCH.read_plan_text.borrow_mut().take_if(|_| pg_sys::ActivePortal.as_ref().is_some_and(is_client_statement));
    if let Some(text) = text {
        BATCH.read_plan.replace(ffi::with_temporary_context(|| certify_statement(query, &text)).map(Box::new));
    }
}

unsafe fn cast_node<'a, T>(node: *mut impl Sized, tag: NodeTag) -> Option<&'a T> {
    pgrx::is_a(node.cast(), tag).then(|| &*node.cast())
}

/// Returns whether the settings select the output formats that the gateway has, and nothing observes each statement.
unsafe fn are_settings_supported() -> bool {
    let has_value = |name, expected| shared::get_setting(name) == expected;
    settings::are_gateway_reads_enabled()
        && !IS_PINNED.get()
        && begin::can_defer_begin()
        && unprepared::are_statements_unobserved()
        && pg_sys::log_min_duration_sample != 0
        && shared::get_setting(c"shared_preload_libraries").ends_with("libwaterline")
        && has_value(c"session_preload_libraries", "")
        && has_value(c"local_preload_libraries", "")
        && !snapshot::uses_transaction_snapshot()
        && pg_sys::DefaultXactIsoLevel <= pg_sys::XACT_READ_COMMITTED as c_int
        && pg_sys::standard_conforming_strings
        && pg_sys::pg_get_client_encoding() == pg_sys::pg_enc::PG_UTF8 as c_int
        && pg_sys::DateStyle == pg_sys::USE_ISO_DATES as c_int
}

/// Returns the index that `statement` scans without a filter, if it does nothing else but limit the rows.
unsafe fn find_scanned_index(statement: &pg_sys::PlannedStmt) -> Option<Oid> {
    let limit = cast_node::<pg_sys::Limit>(statement.planTree, NodeTag::T_Limit);
    let node = limit.map_or(statement.planTree, |limit| limit.plan.lefttree);
    let scan = cast_node::<pg_sys::IndexScan>(node, NodeTag::T_IndexScan)?;
    scan.scan.plan.qual.is_null().then_some(scan.indexid)
}

/// Sends no notice, since the client has had those of the first analysis.
unsafe fn analyze_text<'a>(text: &CStr, parameter_types: &[Oid]) -> Option<&'a pg_sys::Query> {
    struct MessageLevelGuard(c_int);
    impl Drop for MessageLevelGuard {
        fn drop(&mut self) {
            // SAFETY: a backend has one thread.
            unsafe { pg_sys::client_min_messages = self.0 };
        }
    }
    let _guard = MessageLevelGuard((&raw mut pg_sys::client_min_messages).replace(pg_sys::PGERROR as c_int));
    let tree = ffi::iter_pointers(pg_sys::pg_parse_query(text.as_ptr())).next()?;
    let (types, type_count) = (parameter_types.as_ptr(), parameter_types.len() as c_int);
    pg_sys::parse_analyze_fixedparams(tree, text.as_ptr(), types, type_count, null_mut()).as_ref()
}

/// Returns the table of a SELECT that has only the clauses FROM, WHERE, ORDER BY and LIMIT.
unsafe fn find_only_table(query: &pg_sys::Query) -> Option<Oid> {
    let other_clauses = [
        query.cteList,
        query.groupClause,
        query.groupingSets,
        query.havingQual.cast(),
        query.windowClause,
        query.distinctClause,
        query.limitOffset.cast(),
        query.rowMarks,
        query.setOperations.cast(),
    ];
    let [entry] = Vec::from_iter(ffi::iter_pointers::<pg_sys::RangeTblEntry>(query.rtable))[..] else { return None };
    (query.commandType == pg_sys::CmdType::CMD_SELECT
        && other_clauses.iter().all(|clause| clause.is_null())
        && (*entry).rtekind == pg_sys::RTEKind::RTE_RELATION
        && (*entry).tablesample.is_null())
    .then_some((*entry).relid)
}

#[cold]
unsafe fn certify_statement(execution: &pg_sys::QueryDesc, text: &[u8]) -> Option<ReadPlan> {
    let index_oid = find_scanned_index(&*execution.plannedstmt).filter(|_| are_settings_supported())?;
    let (mut literals, mut parameter_types) = (Vec::new(), Vec::new());
    if super::is_simple_query() {
        literals = lexer::split_literals(text, &mut Vec::new())?;
    } else if text.contains(&b'\\') {
        // The statement may have been prepared under another `standard_conforming_strings`.
        return None;
    } else if let Some(list) = execution.params.as_ref() {
        parameter_types.extend(list.params.as_slice(list.numParams as usize).iter().map(|parameter| parameter.ptype));
    }
    let query = analyze_text(&CString::new(text).ok()?, &parameter_types)?;
    let table = relation::open_relation(find_only_table(query)?);
    let class = &*table.rd_rel;
    let is_plain = class.relkind as u8 == pg_sys::RELKIND_RELATION && !class.relrowsecurity && !class.relhassubclass;
    let layout = (is_plain && relation::is_stored(table.as_ptr())).then(|| relation::get_layout(table.as_ptr()))?;
    let primary_key = layout.primary_key.as_ref().filter(|index| index.oid == index_oid)?;

    let argument_count = literals.len() + parameter_types.len();
    let mut arguments = Arguments { literals, are_used: vec![false; argument_count] };
    let key = arguments.match_key((*query.jointree).quals, primary_key)?;
    let limit = if query.limitCount.is_null() { None } else { Some(arguments.match_operand(query.limitCount)?) };
    arguments.are_used.iter().all(|&is_used| is_used).then_some(())?;
    let columns = describe_result(query, &RowCodec::describe_columns(table.rd_att))?;
    let has_zone = columns.iter().any(|column| column.value_type == ValueType::TimestampTz);

    // The generation is read first, so that the gateway notices any event after these checks.
    let (lock_generation, state) = (block_locks::get_table().get_lock_generation(), shared::get_state());
    let is_current =
        state.freshness.has_lease() && state.missed_locks.is_cleared() && freshness::find_missed_change().is_none();
    (is_current && block_locks::try_grant_read_lock(table.rd_id.into())).then(|| ReadPlan {
        schema_lsn: plan_cache::get_schema_lsn(),
        lock_generation,
        database_oid: pg_sys::MyDatabaseId.into(),
        relation_oid: table.rd_id.into(),
        counted_index_oid: pg_sys::pgstat_track_counts.then_some(index_oid.into()),
        table: layout.id,
        argument_count,
        key,
        limit,
        columns,
        zone_offsets: if has_zone { list_zone_offsets() } else { Vec::new() },
        initial_block: block::is_detaching_enabled().then(|| block::describe_read_only_block()),
    })
}

struct Arguments {
    /// Empty unless the statement is a simple query.
    literals: Vec<Literal>,
    are_used: Vec<bool>,
}

/// Skips the casts that neither change a value nor fail.
unsafe fn skip_exact_casts(mut node: *mut pg_sys::Node) -> Option<*mut pg_sys::Node> {
    const WIDENING_FUNCTIONS: [u32; 3] = [pg_sys::F_INT4_INT2, pg_sys::F_INT8_INT2, pg_sys::F_INT8_INT4];
    loop {
        node = if let Some(cast) = cast_node::<pg_sys::RelabelType>(node, NodeTag::T_RelabelType) {
            // An `oid` is relabeled as an integer with another value.
            [pg_sys::TEXTOID, pg_sys::VARCHAROID, pg_sys::getBaseType(pg_sys::exprType(cast.arg.cast()))]
                .contains(&cast.resulttype)
                .then_some(cast.arg.cast())?
        } else if let Some(call) = cast_node::<pg_sys::FuncExpr>(node, NodeTag::T_FuncExpr) {
            ffi::iter_pointers(call.args).next().filter(|_| WIDENING_FUNCTIONS.contains(&call.funcid.to_u32()))?
        } else {
            return Some(node);
        };
    }
}

/// Returns the position of the table's column that `node` is.
unsafe fn find_column_position(node: *mut pg_sys::Node) -> Option<usize> {
    usize::try_from(cast_node::<pg_sys::Var>(node, NodeTag::T_Var)?.varattno - 1).ok()
}

impl Arguments {
    /// Matches a condition that is one equality for each column of `index`.
    unsafe fn match_key(&mut self, node: *mut pg_sys::Node, index: &IndexLayout) -> Option<Vec<(Operand, SortOrder)>> {
        use pg_sys::{F_INT2EQ, F_INT4EQ, F_INT8EQ, F_INT24EQ, F_INT28EQ, F_INT42EQ, F_INT48EQ, F_INT82EQ, F_INT84EQ};
        let (mut conditions, mut key) = (vec![node], vec![None; index.columns.len()]);
        while let Some(condition) = conditions.pop() {
            if let Some(list) = cast_node::<pg_sys::BoolExpr>(condition, NodeTag::T_BoolExpr) {
                (list.boolop == pg_sys::BoolExprType::AND_EXPR).then_some(())?;
                conditions.extend(ffi::iter_pointers::<pg_sys::Node>(list.args));
                continue;
            }
            let call = cast_node::<pg_sys::OpExpr>(condition, NodeTag::T_OpExpr)?;
            let mut sides = ffi::iter_pointers(call.args).map(|side| skip_exact_casts(side));
            let (left, right) = (sides.next()??, sides.next()??);
            let (column, operand) = if find_column_position(left).is_some() { (left, right) } else { (right, left) };
            let position = find_column_position(column)?;
            let key_index = index.columns.iter().position(|column| column.position == Some(position))?;
            let is_key_equality = match (&index.columns[key_index].codec, call.opfuncid.to_u32()) {
                (
                    KeyCodec::Int16 | KeyCodec::Int32 | KeyCodec::Int64,
                    F_INT2EQ | F_INT4EQ | F_INT8EQ | F_INT24EQ | F_INT28EQ | F_INT42EQ | F_INT48EQ | F_INT82EQ
                    | F_INT84EQ,
                )
                | (KeyCodec::FixedBytes(16), pg_sys::F_UUID_EQ) => true,
                (KeyCodec::Text { .. }, pg_sys::F_TEXTEQ) => {
                    call.inputcollid == *relation::open_relation(index.oid).rd_indcollation.add(key_index)
                }
                _ => false,
            };
            let component = (self.match_operand(operand)?, index.columns[key_index].order);
            (is_key_equality && key[key_index].replace(component).is_none()).then_some(())?;
        }
        key.into_iter().collect()
    }

    unsafe fn match_operand(&mut self, node: *mut pg_sys::Node) -> Option<Operand> {
        let node = skip_exact_casts(node)?;
        let value_type = find_value_type(pg_sys::exprType(node), 0)?;
        let index = match cast_node::<pg_sys::Param>(node, NodeTag::T_Param) {
            Some(parameter) => parameter.paramid as usize - 1,
            None => {
                let constant = cast_node::<pg_sys::Const>(node, NodeTag::T_Const).filter(|node| !node.constisnull)?;
                match self.literals.iter().position(|literal| literal.range.start as c_int == constant.location) {
                    Some(index) => index,
                    None => {
                        let ValueType::Integer { byte_count } = value_type else { return None };
                        let shift = 64 - 8 * byte_count;
                        return Some(Operand::Constant((constant.constvalue.value() as i64) << shift >> shift));
                    }
                }
            }
        };
        self.are_used[index] = true;
        Some(Operand::Argument { index, value_type })
    }
}

/// Returns `None` unless the gateway has the type's output functions under the session's settings.
unsafe fn find_value_type(type_oid: Oid, scale: u8) -> Option<ValueType> {
    let has_shortest_floats = || shared::get_setting(c"extra_float_digits").parse().is_ok_and(|count: i32| count > 0);
    Some(match type_oid {
        pg_sys::BOOLOID => ValueType::Boolean,
        pg_sys::INT2OID => ValueType::Integer { byte_count: 2 },
        pg_sys::INT4OID => ValueType::Integer { byte_count: 4 },
        pg_sys::INT8OID => ValueType::Integer { byte_count: 8 },
        pg_sys::FLOAT4OID if has_shortest_floats() => ValueType::Float32,
        pg_sys::FLOAT8OID if has_shortest_floats() => ValueType::Float64,
        pg_sys::NUMERICOID => ValueType::Numeric { scale },
        pg_sys::DATEOID => ValueType::Date,
        pg_sys::TIMEOID => ValueType::Time,
        pg_sys::TIMESTAMPOID => ValueType::Timestamp,
        pg_sys::TIMESTAMPTZOID => ValueType::TimestampTz,
        pg_sys::UUIDOID => ValueType::Uuid,
        pg_sys::TEXTOID | pg_sys::VARCHAROID | pg_sys::BPCHAROID | pg_sys::JSONOID => ValueType::Text,
        pg_sys::JSONBOID => ValueType::Jsonb,
        pg_sys::BYTEAOID if shared::get_setting(c"bytea_output") == "hex" => ValueType::Bytea,
        _ => return None,
    })
}

/// Returns `None` unless each result and sort key of `query` is a stored column.
unsafe fn describe_result(query: &pg_sys::Query, stored_columns: &[Column]) -> Option<Vec<ResultColumn>> {
    let mut columns = Vec::new();
    for entry in ffi::iter_pointers::<pg_sys::TargetEntry>(query.targetList).map(|entry| &*entry) {
        let position = find_column_position(entry.expr.cast())?;
        let stored_column = stored_columns.get(position).filter(|column| !column.is_dropped)?;
        if entry.resjunk {
            continue;
        }
        let mut type_modifier = pg_sys::exprTypmod(entry.expr.cast());
        let type_oid = pg_sys::getBaseTypeAndTypmod(pg_sys::exprType(entry.expr.cast()), &mut type_modifier);
        let mut description = CStr::from_ptr(entry.resname).to_bytes_with_nul().to_vec();
        description.put_u32(entry.resorigtbl.into());
        description.put_i16(entry.resorigcol);
        description.put_u32(type_oid.into());
        description.put_i16(pg_sys::get_typlen(type_oid));
        description.put_i32(type_modifier);
        let scale = if let ColumnType::Decimal { scale, .. } = stored_column.column_type { scale } else { 0 };
        columns.push(ResultColumn {
            position,
            value_type: find_value_type(type_oid, scale)?,
            missing_value: stored_column.missing_value.clone(),
            description: description.into(),
        });
    }
    Some(columns)
}

/// Returns `ReadPlan::zone_offsets`, which is empty if PostgreSQL cannot list the transitions.
unsafe fn list_zone_offsets() -> Vec<(i64, i32)> {
    let (mut offsets, mut seconds) = (Vec::new(), ZONE_SECONDS.start);
    while seconds < ZONE_SECONDS.end {
        let (mut offset, mut boundary, zone) = (0, 0, pg_sys::session_timezone);
        let status = pg_sys::pg_next_dst_boundary(&seconds, &mut offset, &mut 0, &mut boundary, &mut 0, &mut 0, zone);
        offsets.push((seconds, offset as i32));
        seconds = match status {
            0 => ZONE_SECONDS.end,
            1 if boundary > seconds => boundary,
            _ => return Vec::new(),
        };
    }
    offsets.push((ZONE_SECONDS.end, 0));
    offsets
}
