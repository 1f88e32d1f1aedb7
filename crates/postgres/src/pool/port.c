#include "postgres.h"

#include "libpq/libpq.h"
#include "miscadmin.h"
#include "utils/funccache.h"
#include "utils/hsearch.h"
#include "utils/memutils.h"

/* PostgreSQL reads `raw_buf` before its socket, and frees it only during a TLS handshake. */
void
waterline_set_port_input(char *input, size_t byte_count)
{
	MyProcPort->raw_buf = input;
	MyProcPort->raw_buf_consumed = 0;
	MyProcPort->raw_buf_remaining = byte_count;
}

size_t
waterline_count_port_input(void)
{
	return MyProcPort->raw_buf_remaining + pq_buffer_remaining_data();
}

bool
waterline_has_port_input(void)
{
	return MyProcPort->raw_buf_remaining > 0;
}

/* Takes the bytes in PostgreSQL's buffer, and then those that have arrived at the socket. Returns their number. */
size_t
waterline_receive_port_input(char *buffer, size_t capacity)
{
	size_t		buffered_count = pq_buffer_remaining_data();
	ssize_t		received_count;

	pq_startmsgread();
	pq_getbytes(buffer, buffered_count);
	pq_endmsgread();
	/* PostgreSQL finds an error or the end of the input itself, at its next read. */
	received_count = recv(MyProcPort->sock, buffer + buffered_count, capacity - buffered_count, MSG_DONTWAIT);
	return buffered_count + Max(received_count, 0);
}

/* The private HTAB of dynahash.c. Its name follows it in memory, and identifies its memory context. */
typedef struct
{
	void	   *leading_fields[6];
	MemoryContext context;
	const char *name;
	void	   *trailing_fields[4];
} HashTableLayout;

/* The private CachedFunctionHashEntry of funccache.c. */
typedef struct
{
	CachedFunctionHashKey key;
	CachedFunction *function;
} FunctionCacheEntry;

/* Makes each compiled function look as if it had been replaced. PostgreSQL has no interface for that. */
void
waterline_invalidate_compiled_functions(void)
{
	for (MemoryContext context = TopMemoryContext->firstchild; context != NULL; context = context->nextchild)
	{
		if (context->ident != NULL && strcmp(context->ident, "Cached function hash") == 0)
		{
			HashTableLayout *table = (HashTableLayout *) context->ident - 1;
			HASH_SEQ_STATUS scan;
			FunctionCacheEntry *entry;

			if (table->context != context || table->name != context->ident)
				elog(FATAL, "the hash tables of this PostgreSQL have an unknown layout");
			hash_seq_init(&scan, (HTAB *) table);
			while ((entry = hash_seq_search(&scan)) != NULL)
				entry->function->fn_xmin = InvalidTransactionId;
		}
	}
}
