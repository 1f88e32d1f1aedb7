CREATE SCHEMA waterline;
GRANT USAGE ON SCHEMA waterline TO PUBLIC;

CREATE FUNCTION waterline.table_handler(internal) RETURNS table_am_handler
LANGUAGE c AS 'libwaterline', 'waterline_table_handler';

CREATE FUNCTION waterline.current_lsn() RETURNS bigint
LANGUAGE c AS 'libwaterline', 'waterline_current_lsn';

CREATE FUNCTION waterline.serve_peer(request bytea) RETURNS void
LANGUAGE c STRICT AS 'libwaterline', 'waterline_serve_peer';
REVOKE ALL ON FUNCTION waterline.serve_peer FROM PUBLIC;
