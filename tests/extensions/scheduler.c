/*
 * A launcher, which the library registers when it is preloaded, and a job that the launcher starts. Both keep calling the SQL
 * function record_tick. The job ignores SIGTERM and survives errors, until one says that it was replaced.
 */
#include "postgres.h"

#include "access/xact.h"
#include "executor/spi.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "postmaster/bgworker.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "tcop/tcopprot.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"

PG_MODULE_MAGIC;

static BackgroundWorker
describe_worker(const char *kind, int restart_seconds)
{
	BackgroundWorker worker = {
		.bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
		.bgw_start_time = BgWorkerStart_RecoveryFinished, .bgw_restart_time = restart_seconds,
		.bgw_library_name = LIBRARY_NAME, .bgw_function_name = "run_worker"
	};

	snprintf(worker.bgw_name, BGW_MAXLEN, "%s %s", LIBRARY_NAME, kind);
	return worker;
}

void
_PG_init(void)
{
	BackgroundWorker launcher = describe_worker("launcher", 1);

	RegisterBackgroundWorker(&launcher);
}

static void
record_tick(void)
{
	SetCurrentStatementStartTimestamp();
	StartTransactionCommand();
	SPI_connect();
	PushActiveSnapshot(GetTransactionSnapshot());
	SPI_execute("DO $$ BEGIN IF to_regproc('record_tick') IS NOT NULL THEN PERFORM record_tick(); END IF; END $$", false, 0);
	SPI_finish();
	PopActiveSnapshot();
	CommitTransactionCommand();
}

PGDLLEXPORT void
run_worker(Datum is_job)
{
	pqsignal(SIGTERM, is_job ? SIG_IGN : die);
	BackgroundWorkerUnblockSignals();
	BackgroundWorkerInitializeConnection("postgres", NULL, 0);
	if (!is_job)
	{
		BackgroundWorker job = describe_worker("job", BGW_NEVER_RESTART);

		job.bgw_main_arg = true;
		RegisterDynamicBackgroundWorker(&job, NULL);
	}
	for (;;)
	{
		PG_TRY();
		{
			record_tick();
		}
		PG_CATCH();
		{
			if (geterrcode() == ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE)
				PG_RE_THROW();
			EmitErrorReport();
			AbortCurrentTransaction();
			FlushErrorState();
		}
		PG_END_TRY();
		WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, 100, PG_WAIT_EXTENSION);
		ResetLatch(MyLatch);
		CHECK_FOR_INTERRUPTS();
	}
}
