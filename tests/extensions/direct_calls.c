/* Calls PostgreSQL's C functions directly, as extensions do. */
#include "postgres.h"

#include "access/genam.h"
#include "access/heapam.h"
#include "access/table.h"
#include "catalog/indexing.h"
#include "commands/async.h"
#include "commands/sequence.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "postmaster/bgworker.h"
#include "rewrite/rewriteHandler.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"

PG_MODULE_MAGIC;

#define DEFINE_FUNCTION(name) PG_FUNCTION_INFO_V1(name); Datum name(PG_FUNCTION_ARGS)

static Oid watched_relation;
static int64 invalidation_count;

DEFINE_FUNCTION(call_nextval_oid) { return DirectFunctionCall1(nextval_oid, PG_GETARG_DATUM(0)); }
DEFINE_FUNCTION(forward_to_nextval_oid) { return nextval_oid(fcinfo); }
DEFINE_FUNCTION(call_nextval_internal) { PG_RETURN_INT64(nextval_internal(PG_GETARG_OID(0), true)); }
DEFINE_FUNCTION(call_currval) { return DirectFunctionCall1(currval_oid, PG_GETARG_DATUM(0)); }
DEFINE_FUNCTION(call_lastval) { return lastval(fcinfo); }
DEFINE_FUNCTION(call_setval) { return DirectFunctionCall2(setval_oid, PG_GETARG_DATUM(0), PG_GETARG_DATUM(1)); }
DEFINE_FUNCTION(call_last_value) { return DirectFunctionCall1(pg_sequence_last_value, PG_GETARG_DATUM(0)); }
DEFINE_FUNCTION(call_reset_sequence) { ResetSequence(PG_GETARG_OID(0)); PG_RETURN_INT64(0); }
DEFINE_FUNCTION(call_transaction_id) { return pg_current_xact_id(fcinfo); }
DEFINE_FUNCTION(call_try_advisory_lock) { return DirectFunctionCall1(pg_try_advisory_lock_int8, PG_GETARG_DATUM(0)); }
DEFINE_FUNCTION(call_switch_wal) { return pg_switch_wal(fcinfo); }
DEFINE_FUNCTION(call_lo_create) { return DirectFunctionCall1(be_lo_create, InvalidOid); }
DEFINE_FUNCTION(call_listen) { Async_Listen("direct"); PG_RETURN_INT64(0); }
DEFINE_FUNCTION(call_notify) { Async_Notify("direct", NULL); PG_RETURN_INT64(0); }
DEFINE_FUNCTION(lock_table) { LockRelationOid(PG_GETARG_OID(0), AccessExclusiveLock); PG_RETURN_INT64(0); }
DEFINE_FUNCTION(invalidate_table) { CacheInvalidateRelcacheByRelid(PG_GETARG_OID(0)); PG_RETURN_INT64(0); }

/* Evaluates the default of the table's first column. */
DEFINE_FUNCTION(evaluate_default)
{
	Relation table = table_open(PG_GETARG_OID(0), AccessShareLock);
	ExprState *expression = ExecInitExpr((Expr *) build_column_default(table, 1), NULL);
	bool is_null;

	table_close(table, NoLock);
	return ExecEvalExpr(expression, CreateStandaloneExprContext(), &is_null);
}

/* The arguments are the key and the lock mode, which is negated for a release. */
DEFINE_FUNCTION(set_tagged_lock)
{
	LOCKMODE mode = PG_GETARG_INT64(1);
	LOCKTAG tag;

	SET_LOCKTAG_ADVISORY(tag, MyDatabaseId, 0, PG_GETARG_INT64(0), 1);
	PG_RETURN_INT64(mode < 0 ? LockRelease(&tag, -mode, true) : LockAcquire(&tag, mode, true, true));
}

/* Inserts the argument into a table with one bigint column and no index. */
DEFINE_FUNCTION(insert_heap_row)
{
	Relation table = table_open(PG_GETARG_OID(0), RowExclusiveLock);
	bool is_null = false;

	simple_heap_insert(table, heap_form_tuple(RelationGetDescr(table), &PG_GETARG_DATUM(1), &is_null));
	table_close(table, NoLock);
	PG_RETURN_INT64(0);
}

/* Deletes the rows whose first column equals the argument, through the primary key if the table has one. */
DEFINE_FUNCTION(delete_heap_rows)
{
	Relation table = table_open(PG_GETARG_OID(0), RowExclusiveLock);
	Oid index = RelationGetPrimaryKeyIndex(table, false);
	ScanKeyData key;
	SysScanDesc scan;
	HeapTuple tuple;
	int64 row_count = 0;

	ScanKeyInit(&key, 1, BTEqualStrategyNumber, F_INT8EQ, PG_GETARG_DATUM(1));
	scan = systable_beginscan(table, index, OidIsValid(index), NULL, 1, &key);
	for (; (tuple = systable_getnext(scan)) != NULL; row_count++)
		simple_heap_delete(table, &tuple->t_self);
	systable_endscan(scan);
	table_close(table, NoLock);
	PG_RETURN_INT64(row_count);
}

static void
record_invalidation(Datum argument, Oid relation)
{
	invalidation_count += relation == watched_relation;
}

/* Counts from this backend's first call. */
DEFINE_FUNCTION(count_invalidations)
{
	if (!OidIsValid(watched_relation))
		CacheRegisterRelcacheCallback(record_invalidation, 0);
	watched_relation = PG_GETARG_OID(0);
	PG_RETURN_INT64(invalidation_count);
}

DEFINE_FUNCTION(start_daemon)
{
	BackgroundWorker worker = {
		.bgw_name = "daemon", .bgw_flags = BGWORKER_SHMEM_ACCESS, .bgw_restart_time = 1,
		.bgw_library_name = "direct_calls", .bgw_function_name = "run_daemon"
	};

	PG_RETURN_INT64(RegisterDynamicBackgroundWorker(&worker, NULL));
}
