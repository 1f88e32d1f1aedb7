#include "postgres.h"

#include "libpq/libpq-be.h"
#include "libpq/libpq.h"
#include "miscadmin.h"
#include "utils/guc_tables.h"

int
waterline_get_client_socket(void)
{
	return MyProcPort->sock;
}

/* Removes the first setting of the startup packet and returns its value, or returns null if it has another name. */
const char *
waterline_take_first_option(const char *name)
{
	List	   *options = MyProcPort->guc_options;
	const char *value;

	if (options == NIL || strcmp(linitial(options), name) != 0)
		return NULL;
	value = lsecond(options);
	MyProcPort->guc_options = list_delete_first_n(options, 2);
	return value;
}

/* Leaves the state that PostgreSQL's own SCRAM exchange would have left. */
void
waterline_record_authentication(const uint8 *client_key, const uint8 *server_key)
{
	MyClientConnectionInfo.authn_id = MyProcPort->user_name;
	MyClientConnectionInfo.auth_method = uaSCRAM;
	memcpy(MyProcPort->scram_ClientKey, client_key, SCRAM_SHA_256_KEY_LEN);
	memcpy(MyProcPort->scram_ServerKey, server_key, SCRAM_SHA_256_KEY_LEN);
	MyProcPort->has_scram_keys = true;
}

/* Makes SHOW and pg_settings display the result of hook for the integer or Boolean parameter name. */
void
waterline_set_show_hook(const char *name, GucShowHook hook)
{
	struct config_generic *option = find_option(name, false, false, FATAL);

	if (option->vartype == PGC_BOOL)
		((struct config_bool *) option)->show_hook = hook;
	else
		((struct config_int *) option)->show_hook = hook;
}

void
waterline_send_message(uint8 tag, const char *body, size_t length)
{
	pq_putmessage(tag, body, length);
	pq_flush();
}
