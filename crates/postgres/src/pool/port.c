#include "postgres.h"

#include "libpq/libpq.h"
#include "miscadmin.h"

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
