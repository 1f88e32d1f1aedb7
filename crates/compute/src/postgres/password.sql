-- Runs in single-user mode after bootstrap.sql. An empty line ends a command.

ALTER ROLE postgres PASSWORD :postgres_password;

-- Tells the configured password from one that ALTER ROLE sets. The working directory is the data directory.
COPY (SELECT rolpassword FROM pg_authid WHERE rolname = 'postgres') TO '/proc/self/cwd/configured_verifier';
