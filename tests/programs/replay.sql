-- Breakpoints for the replay on stock PostgreSQL. The controller signals a backend by holding the advisory lock
-- (pid, flag). It always holds flag 0 or 1, and resumes the backend by exchanging them. replay.py has the other flags.
CREATE SCHEMA replay;
GRANT USAGE ON SCHEMA replay TO PUBLIC;

CREATE FUNCTION replay.has_flag(flag int) RETURNS bool LANGUAGE sql RETURN
    CASE WHEN pg_try_advisory_lock_shared(pg_backend_pid(), flag)
        THEN NOT pg_advisory_unlock_shared(pg_backend_pid(), flag) ELSE true END;

CREATE FUNCTION replay.wait_for_controller(event text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    flag int := replay.has_flag(1)::int;
BEGIN
    RAISE NOTICE 'replay %', event;
    PERFORM pg_advisory_lock_shared(pg_backend_pid(), flag), pg_advisory_unlock_shared(pg_backend_pid(), flag);
    IF replay.has_flag(2) THEN
        RAISE serialization_failure;
    END IF;
    RETURN true;
END $$;

CREATE FUNCTION replay.break_at_statement(trace text) RETURNS bool LANGUAGE sql
    RETURN replay.wait_for_controller('statement ' || trace);

CREATE FUNCTION replay.break_at_row(content text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
    RETURN NOT replay.has_flag(4) OR replay.wait_for_controller('row ' || content);
END $$;

-- Returns whether to lock the row, for a statement that does not wait.
CREATE FUNCTION replay.break_at_lock(skips_locked bool, content text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
    PERFORM replay.wait_for_controller('lock ' || content);
    IF NOT replay.has_flag(3) THEN
        RETURN true;
    ELSIF skips_locked THEN
        RETURN false;
    END IF;
    RAISE lock_not_available;
END $$;

CREATE FUNCTION replay.break_at_insert(table_name text, id int, link int) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
    RETURN replay.wait_for_controller(format('insert %s %s %s', table_name, id, link));
END $$;

CREATE FUNCTION replay.report_write() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE NOTICE 'replay write % % %', TG_TABLE_NAME, OLD, NEW;
    PERFORM replay.break_at_row('');
    RETURN NULL;
END $$;

-- Runs within CREATE TABLE, so it takes no further lock, and no rollback separates the trigger from its table.
-- Triggers fire in the order of their names, so "A" precedes those of foreign keys.
CREATE FUNCTION replay.add_write_trigger() RETURNS event_trigger LANGUAGE plpgsql AS $$
DECLARE
    table_name text;
BEGIN
    FOR table_name IN SELECT object_identity FROM pg_event_trigger_ddl_commands()
        WHERE command_tag = 'CREATE TABLE' AND schema_name = 'program'
    LOOP
        EXECUTE format('CREATE TRIGGER "A" AFTER INSERT OR UPDATE OR DELETE ON %s
            FOR EACH ROW EXECUTE FUNCTION replay.report_write()', table_name);
    END LOOP;
END $$;

CREATE EVENT TRIGGER add_write_trigger ON ddl_command_end WHEN TAG IN ('CREATE TABLE')
    EXECUTE FUNCTION replay.add_write_trigger();
