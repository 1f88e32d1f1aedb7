#include "postgres.h"

#include "libpq/libpq.h"
#include "miscadmin.h"
#include "utils/funccache.h"
#include "utils/guc_tables.h"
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

/* Not true for an assignment in `options`. */
bool
waterline_has_startup_application_name(void)
{
	return MyProcPort->application_name != NULL;
}

int
waterline_get_port_socket(void)
{
	return MyProcPort->sock;
}

/* The private HTAB of dynahash.c. Its name follows it in memory, and identifies its memory context. */
typedef struct
{
	void	   *leading_fields[6];
	MemoryContext context;
	const char *name;
	void	   *trailing_fields[4];
} HashTableLayout;

/* Returns the hash table called name whose memory is a child of parent, or NULL. PostgreSQL exports none of those below. */
static HTAB *
find_hash_table(MemoryContext parent, const char *name)
{
	for (MemoryContext context = parent->firstchild; context != NULL; context = context->nextchild)
	{
		if (context->ident != NULL && strcmp(context->ident, name) == 0)
		{
			HashTableLayout *table = (HashTableLayout *) context->ident - 1;

			if (table->context != context || table->name != context->ident)
				elog(FATAL, "the hash tables of this PostgreSQL have an unknown layout");
			return (HTAB *) table;
		}
	}
	return NULL;
}

/* The private CachedFunctionHashEntry of funccache.c. */
typedef struct
{
	CachedFunctionHashKey key;
	CachedFunction *function;
} FunctionCacheEntry;

/* Makes each compiled function look as if it had been replaced. */
void
waterline_invalidate_compiled_functions(void)
{
	HTAB	   *table = find_hash_table(TopMemoryContext, "Cached function hash");
	HASH_SEQ_STATUS scan;
	FunctionCacheEntry *entry;

	if (table == NULL)
		return;
	hash_seq_init(&scan, table);
	while ((entry = hash_seq_search(&scan)) != NULL)
		entry->function->fn_xmin = InvalidTransactionId;
}

/* Undefines placeholder. It must have been reset outside a transaction, so that it has no value and is in no list. */
void
waterline_remove_placeholder(struct config_generic *placeholder)
{
	HTAB	   *table = find_hash_table(GetMemoryChunkContext(placeholder), "GUC hash table");

	if (table == NULL || hash_search(table, &placeholder->name, HASH_REMOVE, NULL) == NULL)
		elog(FATAL, "the parameter table of this PostgreSQL has an unknown layout");
	guc_free((char *) placeholder->name);
	guc_free(placeholder);
}
