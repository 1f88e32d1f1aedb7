#include "postgres.h"

#include "commands/copyfrom_internal.h"

/* Returns the default expression of each column of the table, or null where COPY needs none. */
ExprState **
waterline_get_copy_defaults(CopyFromState state)
{
	return state->defexprs;
}
