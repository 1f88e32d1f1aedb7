-- Each transaction inserts one event, and adds its amount to the total of one counter.
CREATE TABLE counters (counter int PRIMARY KEY, total bigint NOT NULL, event_count bigint NOT NULL);
CREATE TABLE events (token bigint PRIMARY KEY, counter int NOT NULL, amount bigint NOT NULL);
CREATE SEQUENCE tickets;
INSERT INTO counters SELECT counter, 0, 0 FROM generate_series(0, :counter_count - 1) AS counter;

CREATE FUNCTION add_event(new_token bigint, target int, change bigint, is_notifying boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO events VALUES (new_token, target, change);
    IF is_notifying THEN
        PERFORM pg_notify('events', new_token::text);
    END IF;
    UPDATE counters SET total = total + change, event_count = event_count + 1 WHERE counter = target;
END $$;

SELECT format('CREATE TABLE loaded_%s (id int PRIMARY KEY, value int UNIQUE)', number)
FROM generate_series(0, :load_count - 1) AS number \gexec

CREATE PUBLICATION feed FOR TABLE counters, events;
SELECT FROM pg_create_logical_replication_slot('feed', 'pgoutput');
