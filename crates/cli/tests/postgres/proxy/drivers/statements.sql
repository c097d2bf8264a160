BEGIN
BEGIN READ ONLY
COMMIT
END
ROLLBACK
SET TRANSACTION READ ONLY
SET app.a = 'ada'
SET LOCAL app.a = 'bob'
SET app.a TO DEFAULT
SET "app".A TO "default"
SET ROLE guest
SET LOCAL ROLE guest
SET ROLE NONE
SET TIME ZONE 'Asia/Tokyo'
SET LOCAL TIME ZONE -3
SET work_mem = 'wrong'
RESET app.a
RESET nothing
RESET ROLE
RESET SESSION AUTHORIZATION
RESET ALL
SELECT set_config('app.a', 'cy', false)
SELECT set_config('app.a', 'di', true)
SELECT act('app.a', 'ed')
SELECT act('role', 'guest')
SELECT concat(current_user, current_setting('app.a', true), '2020-01-01Z'::timestamptz)
SELECT concat(current_user, current_setting('app.a', true), n) FROM cells WHERE id = 1
SHOW transaction_read_only
SELECT string_agg(id || ':' || n, ' ' ORDER BY id) FROM cells
SELECT n FROM cells WHERE id = 20
SELECT sum(n) FROM cells WHERE id IN (1, 20, 21)
SELECT n FROM cells WHERE id = 1 FOR UPDATE
SELECT 1 / n FROM cells WHERE id = 2
UPDATE cells SET n = n + 1 WHERE id = 1 RETURNING n
UPDATE cells SET n = n - 2 WHERE id = 1 RETURNING n
UPDATE cells SET id = 21 WHERE id = 20 RETURNING n
UPDATE cells SET n = n + 1 WHERE id > 8
INSERT INTO cells VALUES (20, 0)
INSERT INTO cells VALUES (20, 1), (21, 1) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO cells VALUES (20, 2) ON CONFLICT (id) DO UPDATE SET n = cells.n + 1 RETURNING n
DELETE FROM cells WHERE id IN (20, 21)
WITH gone AS (DELETE FROM cells WHERE id = 21 RETURNING n) SELECT count(*) FROM gone
SELECT pg_advisory_unlock_all()
CLOSE ALL
UNLISTEN *
SELECT nobody
SAVEPOINT a
SAVEPOINT a
ROLLBACK TO a
ROLLBACK TO a
RELEASE a
BEGIN
