#include "postgres.h"

#include "common/hmac.h"
#include "common/sha2.h"
#include "libpq/libpq.h"
#include "miscadmin.h"
#include "replication/walsender_private.h"
#include "storage/latch.h"
#include "tcop/tcopprot.h"
#include "utils/timeout.h"
#include "utils/wait_event.h"

Node *
waterline_parse_replication_command(const char *text)
{
	yyscan_t	scanner;
	Node	   *command = NULL;

	replication_scanner_init(text, &scanner);
	if (replication_yyparse(&command, scanner) != 0)
		ereport(ERROR, errcode(ERRCODE_SYNTAX_ERROR), errmsg("invalid replication command"));
	replication_scanner_finish(scanner);
	return command;
}

void
waterline_compute_hmac(const uint8 *key, int key_length, const uint8 *text, int length, uint8 *output)
{
	pg_hmac_ctx *context = pg_hmac_create(PG_SHA256);

	if (pg_hmac_init(context, key, key_length) < 0 || pg_hmac_update(context, text, length) < 0 ||
		pg_hmac_final(context, output, PG_SHA256_DIGEST_LENGTH) < 0)
		elog(ERROR, "could not compute an HMAC: %s", pg_hmac_error(context));
	pg_hmac_free(context);
}

void
waterline_disable_statement_timeout(void)
{
	disable_timeout(STATEMENT_TIMEOUT, false);
}

void
waterline_put_message(uint8 tag, const char *body, size_t length)
{
	pq_putmessage_noblock(tag, body, length);
}

/* Returns 0 if the send buffer is empty, 1 if it is not, or EOF. */
int
waterline_try_flush_messages(void)
{
	return pq_flush_if_writable() != 0 ? EOF : pq_is_send_pending();
}

void
waterline_wait_for_socket(int timeout_ms, bool waits_for_input)
{
	int			events = WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH | WL_SOCKET_WRITEABLE;

	WaitLatchOrSocket(MyLatch, events | (waits_for_input ? WL_SOCKET_READABLE : 0), MyProcPort->sock, timeout_ms,
					  WAIT_EVENT_WAL_SENDER_WRITE_DATA);
	ResetLatch(MyLatch);
	/* Sending the FATAL message would block on the full socket. */
	if (ProcDiePending)
		whereToSendOutput = DestNone;
	CHECK_FOR_INTERRUPTS();
}

/* Returns the type of the client's next message and reads it into body, or returns 0 if there is none yet, or EOF. */
int
waterline_poll_message(StringInfo body)
{
	unsigned char tag;
	int			status;

	pq_startmsgread();
	status = pq_getbyte_if_available(&tag);
	if (status <= 0)
	{
		pq_endmsgread();
		return status;
	}
	return pq_getmessage(body, PQ_SMALL_MESSAGE_LIMIT) == 0 ? tag : EOF;
}
