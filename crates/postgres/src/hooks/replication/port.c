#include "postgres.h"

#include "libpq/libpq.h"
#include "replication/walsender_private.h"
#include "utils/timeout.h"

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
waterline_disable_statement_timeout(void)
{
	disable_timeout(STATEMENT_TIMEOUT, false);
}

void
waterline_put_message(uint8 tag, const char *body, size_t length)
{
	pq_putmessage(tag, body, length);
}

void
waterline_flush_messages(void)
{
	pq_flush();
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
