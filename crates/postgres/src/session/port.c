#include "postgres.h"

#include "common/ip.h"
#include "libpq/libpq-be.h"
#include "libpq/libpq.h"
#include "miscadmin.h"
#include "port/pg_bswap.h"
#include "port/atomics.h"
#include "utils/backend_status.h"
#include "utils/guc_tables.h"
#include "utils/memutils.h"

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

/* Returns the role name of the startup packet, which PostgreSQL will still look up, and replaces it for all other uses. */
const char *
waterline_replace_user_name(const char *name)
{
	const char *packet_name = MyProcPort->user_name;

	MyProcPort->user_name = MemoryContextStrdup(TopMemoryContext, name);
	return packet_name;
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

/* Makes SHOW and pg_settings display the result of hook for the integer, enum or Boolean parameter name. */
void
waterline_set_show_hook(const char *name, GucShowHook hook)
{
	struct config_generic *option = find_option(name, false, false, FATAL);

	if (option->vartype == PGC_BOOL)
		((struct config_bool *) option)->show_hook = hook;
	else if (option->vartype == PGC_ENUM)
		((struct config_enum *) option)->show_hook = hook;
	else
		((struct config_int *) option)->show_hook = hook;
}

void
waterline_send_message(uint8 tag, const char *body, size_t length)
{
	pq_putmessage(tag, body, length);
	pq_flush();
}

/* An Internet address leaves the end of a sockaddr_storage unused. The session number is kept there, so that a
 * snapshot of the status entries shows which session each entry described. */
#define SESSION_NUMBER_OFFSET (sizeof(struct sockaddr_storage) - sizeof(int32))

/* ip has 4 or 16 bytes. */
void
waterline_set_client_address(int32 session_number, const uint8 *ip, size_t ip_length, uint16 port)
{
	SockAddr   *address = &MyProcPort->raddr;

	if (ip_length == sizeof(struct in_addr))
	{
		struct sockaddr_in ipv4 = {.sin_family = AF_INET, .sin_port = pg_hton16(port)};

		memcpy(&ipv4.sin_addr, ip, sizeof(ipv4.sin_addr));
		memcpy(&address->addr, &ipv4, address->salen = sizeof(ipv4));
	}
	else
	{
		struct sockaddr_in6 ipv6 = {.sin6_family = AF_INET6, .sin6_port = pg_hton16(port)};

		memcpy(&ipv6.sin6_addr, ip, sizeof(ipv6.sin6_addr));
		memcpy(&address->addr, &ipv6, address->salen = sizeof(ipv6));
	}
	memcpy((char *) &address->addr + SESSION_NUMBER_OFFSET, &session_number, sizeof(session_number));
	PGSTAT_BEGIN_WRITE_ACTIVITY(MyBEEntry);
	MyBEEntry->st_clientaddr = *address;
	PGSTAT_END_WRITE_ACTIVITY(MyBEEntry);
}

int32
waterline_get_session_number(const PgBackendStatus *status)
{
	int32		session_number;

	memcpy(&session_number, (const char *) &status->st_clientaddr.addr + SESSION_NUMBER_OFFSET, sizeof(session_number));
	return session_number;
}

/* Updates the host and port that log lines show, which is too slow to do for each change of client. */
void
waterline_format_client_address(void)
{
	static char host[NI_MAXHOST];
	static char port[NI_MAXSERV];

	if (pg_getnameinfo_all(&MyProcPort->raddr.addr, MyProcPort->raddr.salen, host, sizeof(host), port, sizeof(port),
						   NI_NUMERICHOST | NI_NUMERICSERV) == 0)
	{
		MyProcPort->remote_host = host;
		MyProcPort->remote_port = port;
	}
}
