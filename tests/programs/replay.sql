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

CREATE FUNCTION replay.apply_conflict(skips_row bool, error_code text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
    IF NOT replay.has_flag(3) THEN
        RETURN true;
    ELSIF skips_row THEN
        RETURN false;
    END IF;
    RAISE USING ERRCODE = error_code;
END $$;

-- Returns whether to insert the row.
CREATE FUNCTION replay.break_at_insert(table_name text, id int, link int, skips_duplicate bool) RETURNS bool
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM replay.wait_for_controller(format('insert %s %s %s', table_name, id, link));
    RETURN replay.apply_conflict(skips_duplicate, 'unique_violation');
END $$;

-- Returns whether to lock the row, for a statement that does not wait.
CREATE FUNCTION replay.break_at_lock(skips_locked bool, content text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
    PERFORM replay.wait_for_controller('lock ' || content);
    RETURN replay.apply_conflict(skips_locked, 'lock_not_available');
END $$;

-- The advisory lock tells the controller that an open transaction has removed one of the row's keys.
CREATE FUNCTION replay.report_write() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE NOTICE 'replay write % % %', TG_TABLE_NAME, OLD, NEW;
    IF TG_OP <> 'INSERT' AND (OLD.id, OLD.link) IS DISTINCT FROM (NEW.id, NEW.link) THEN
        PERFORM pg_advisory_xact_lock_shared(-1, hashtext(TG_TABLE_NAME || 'link' || OLD.link));
        PERFORM pg_advisory_xact_lock_shared(-1, hashtext(TG_TABLE_NAME || 'id' || OLD.id))
            WHERE OLD.id IS DISTINCT FROM NEW.id;
    END IF;
    PERFORM replay.break_at_row('');
    RETURN NULL;
END $$;

-- Returns whether a committed row has one of the unique keys, and no open transaction has removed that key.
CREATE FUNCTION replay.has_duplicate(table_name text, id int, link int) RETURNS bool LANGUAGE plpgsql
SET lock_timeout = '1ms' AS $$
DECLARE
    has_unique_link bool := EXISTS (
        SELECT FROM pg_index WHERE indrelid = to_regclass(table_name) AND indisunique AND indkey[0] = 2);
    result bool;
BEGIN
    EXECUTE format('SELECT EXISTS (SELECT FROM %I WHERE id = $1 AND $2 OR link = $3 AND $4)', table_name) INTO result
    USING id, pg_try_advisory_xact_lock(-1, hashtext(table_name || 'id' || id)),
        link, has_unique_link AND pg_try_advisory_xact_lock(-1, hashtext(table_name || 'link' || link));
    RETURN result;
EXCEPTION WHEN lock_not_available OR undefined_table THEN
    RETURN false;
END $$;
