//! Two statements must wait for each other, or commute. PostgreSQL itself says whether they commute.

use amalgam_postgres::tokio_postgres::{Client, SimpleQueryMessage};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{Proxy, ask};
use crate::fleet::Fleet;

const HAS_WAITED: &str = "error 55P03";
const SCHEMA: &str = "
    CREATE TYPE mood AS ENUM ('calm', 'glad');
    CREATE TYPE point2 AS (x int);
    CREATE DOMAIN small AS int;
    CREATE TABLE plain (id int PRIMARY KEY, c int, s text UNIQUE); CREATE INDEX ON plain (c);
    CREATE TABLE moods (id int PRIMARY KEY, c int, s text, m mood DEFAULT 'calm'); CREATE INDEX ON moods (c);
    CREATE TABLE cut (id int PRIMARY KEY, c int, s text) PARTITION BY LIST (id); CREATE INDEX ON cut (c);
    CREATE TABLE cut1 PARTITION OF cut FOR VALUES IN (1, 2); CREATE TABLE cut2 PARTITION OF cut FOR VALUES IN (3, 4);
    CREATE TABLE loose (LIKE cut); INSERT INTO loose VALUES (5, 1, 'e');
    CREATE SCHEMA a CREATE TABLE far (id int PRIMARY KEY, c int, s text) CREATE INDEX ON far (c);
    CREATE SCHEMA b CREATE TABLE far (id int PRIMARY KEY, c int, s text);
    CREATE VIEW shown AS SELECT id, c, s FROM plain;
    CREATE FUNCTION rate(bigint) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 19; END';
    CREATE FUNCTION outer_rate() RETURNS int LANGUAGE plpgsql STABLE AS $$BEGIN RETURN U&\"r\\0061te\"(1); END$$;
    INSERT INTO plain VALUES (1, 1, 'a'), (3, 2, 'c');
    INSERT INTO moods TABLE plain; INSERT INTO cut TABLE plain; INSERT INTO a.far TABLE plain";

/// Each `@` is a table, and each `#` a small number. `$1` is an array of those.
const READS: [&str; 11] = [
    "SELECT c FROM @ WHERE id = #",
    "SELECT id FROM @ WHERE c = #",
    "SELECT count(*) FROM @ WHERE c IN (#, #)",
    "SELECT c FROM @ WHERE id = ANY($1::int[])",
    "SELECT c FROM @ WHERE id = ANY(ARRAY[$1::int[]])",
    "SELECT id FROM @ WHERE c = ANY(ARRAY['{#,#}'::int[]])",
    "SELECT count(*) FROM @",
    "SELECT y.s FROM @ x LEFT JOIN @ y ON y.id = x.c WHERE x.id = #",
    "SELECT rate(1) FROM @ WHERE id = #",
    "SELECT 'calm'::mood::text FROM @ WHERE id = #",
    "SELECT to_json(x) FROM @ x WHERE id > #",
];
const WRITES: [&str; 17] = [
    "INSERT INTO @ VALUES (#, #)",
    "INSERT INTO @ SELECT #, #",
    "UPDATE @ SET c = # WHERE id = #",
    "UPDATE @ SET id = # WHERE c = #",
    "UPDATE @ SET c = c + 1 WHERE id = ANY($1::int[])",
    "DELETE FROM @ WHERE id = #",
    "TRUNCATE @",
    "ALTER TABLE @ RENAME c TO d",
    HEIR,
    "ALTER TABLE loose INHERIT @",
    "ALTER TABLE cut ATTACH PARTITION loose FOR VALUES IN (5)",
    "ALTER TABLE cut DETACH PARTITION cut1",
    "DROP TABLE cut2",
    RELABEL,
    REPLACE,
    "CREATE OR REPLACE VIEW shown AS SELECT id, c, s FROM plain WHERE id > 1",
    SWAP,
];
const HEIR: &str = "CREATE TABLE heir () INHERITS (@); INSERT INTO heir VALUES (#, #)";
const RELABEL: &str = "ALTER TYPE mood RENAME VALUE 'calm' TO 'sad'";
const REPLACE: &str =
    "CREATE OR REPLACE FUNCTION rate(bigint) RETURNS int LANGUAGE sql STABLE AS 'SELECT 21'";
const SWAP: &str = "ALTER SCHEMA a RENAME TO c; ALTER SCHEMA b RENAME TO a";
const TABLES: [&str; 6] = ["plain", "moods", "cut", "cut1", "shown", "a.far"];
const SETTINGS: [&str; 6] = [
    "",
    "",
    "SET LOCAL quote_all_identifiers = on",
    "SET LOCAL search_path = a, public",
    "SET LOCAL array_nulls = off",
    "SET LOCAL enable_indexscan = off",
];
const UNLOCKED: &str = "SET LOCAL amalgam.reads = unlocked";
const UNDO: &str = "ROLLBACK TO s";

#[derive(Clone, Copy, Debug, Default)]
struct Pair<'a> {
    read: &'a str,
    write: &'a str,
    array: &'a [i32],
    /// What the reader does before its read, and after it.
    around_read: [&'a str; 2],
    before_write: &'a str,
    is_write_first: bool,
}

struct Site {
    direct: Client,
    reader: Client,
    writer: Client,
    _parts: (Fleet, Proxy),
}

impl Site {
    async fn start() -> Self {
        let (fleet, proxy) = Proxy::start().await;
        let right = "GRANT CREATE ON DATABASE postgres TO clerk";
        fleet.session(1, "postgres").await.batch_execute(right).await.unwrap();
        fleet.alter(SCHEMA).await;
        let (direct, reader, writer) =
            (fleet.bypass(1).await, proxy.connect().await, proxy.connect().await);
        Self { direct, reader, writer, _parts: (fleet, proxy) }
    }

    /// Whether both work, and the write changes the read's answer.
    async fn conflicts(&self, Pair { read, write, array, around_read, .. }: Pair<'_>) -> bool {
        let direct = &self.direct;
        ask(direct, &format!("BEGIN; {}", around_read[0])).await;
        let (before, written) =
            (answer(direct, read, array).await, answer(direct, write, array).await);
        let after = answer(direct, read, array).await;
        ask(direct, "ROLLBACK").await;
        !before.starts_with("error") && !written.starts_with("error") && before != after
    }

    /// The writer must not commit while the reader, having got its answer, is still open.
    async fn assert_one_waits(&self, pair: Pair<'_>) {
        let (Self { reader, writer, .. }, [before, after]) = (self, pair.around_read);
        let begin = "BEGIN; SET LOCAL lock_timeout = 1";
        ask(reader, &format!("{begin}; {before}; SAVEPOINT s")).await;
        ask(writer, &format!("{begin}; {}", pair.before_write)).await;
        let mut steps =
            [(reader, pair.read), (reader, after), (writer, pair.write), (writer, "COMMIT")];
        steps[..3].rotate_right(pair.is_write_first.into());
        let mut last = String::new();
        for (client, text) in steps {
            if !last.starts_with("error") {
                last = answer(client, text, pair.array).await;
            }
        }
        assert_eq!(last, HAS_WAITED, "{pair:#?}");
        for client in [reader, writer] {
            ask(client, "ROLLBACK").await;
        }
        // A lock that was left from this pair would let the next one pass.
        let host = &self._parts.0.hosts[1];
        crate::fleet::eventually(async || host.status().await.unwrap().transactions == 0).await;
    }
}

/// The first column of its rows, in order, or its error.
async fn answer(client: &Client, text: &str, array: &[i32]) -> String {
    let first = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some(format!("{:?}", row.get(0))),
        _ => None,
    };
    let rows = match text.contains("$1") {
        true => {
            let rows = client
                .query_typed(
                    text,
                    &[(&array, amalgam_postgres::tokio_postgres::types::Type::INT4_ARRAY)],
                )
                .await;
            rows.map(|rows| {
                Vec::from_iter(rows.iter().map(|it| format!("{:?}", it.get::<_, Option<i32>>(0))))
            })
        }
        false => client.simple_query(text).await.map(|all| all.iter().filter_map(first).collect()),
    };
    match rows {
        Ok(mut rows) => {
            rows.sort();
            rows.concat()
        }
        Err(error) => format!("error {}", error.code().expect(text).code()),
    }
}

#[tokio::test]
async fn random_statements_wait_for_each_other_or_commute() {
    let (site, random) = (Site::start().await, &mut SmallRng::seed_from_u64(1));
    let mut tried = 0;
    while tried < 200 {
        let table = TABLES.choose(random).unwrap();
        let [read, write] = [&READS[..], &WRITES].map(|all| {
            let text = all.choose(random).unwrap().replace('@', table);
            let digit = |it| if it == '#' { random.random_range('1'..='5') } else { it };
            String::from_iter(text.chars().map(digit))
        });
        let mut setting = || *SETTINGS.choose(random).unwrap();
        let (before_read, before_write) = (setting(), setting());
        let pair = Pair {
            read: &read,
            write: &write,
            array: &[(); 3].map(|()| random.random_range(1..=5)),
            around_read: [before_read, if random.random_bool(0.3) { UNDO } else { "" }],
            before_write: if random.random_bool(0.25) { UNLOCKED } else { before_write },
            is_write_first: random.random_bool(0.3),
        };
        if site.conflicts(pair).await {
            site.assert_one_waits(pair).await;
            tried += 1;
        }
    }
}

/// For each way to read, and each way to write.
async fn assert_all_wait(pairs: &[(&str, &str)]) {
    let site = Site::start().await;
    for &(read, write) in pairs {
        for (after, before_write) in [("", ""), (UNDO, ""), ("", UNLOCKED), ("", SETTINGS[2])] {
            let (around_read, array) = (["", after], &[1, 2, 3]);
            let pair = Pair { read, write, array, around_read, before_write, ..Pair::default() };
            assert!(site.conflicts(pair).await, "{pair:#?}");
            site.assert_one_waits(pair).await;
        }
    }
}

#[tokio::test]
async fn an_array_within_an_array_locks_all_its_keys() {
    let insert = "INSERT INTO plain VALUES (2, 2, 'b')";
    assert_all_wait(&[
        ("SELECT id FROM plain WHERE id = ANY(ARRAY[$1])", insert),
        ("SELECT id FROM plain WHERE id = ANY(ARRAY[$1::int[]])", insert),
        ("SELECT id FROM plain WHERE s = ANY(ARRAY['{a,b}'::text[]])", insert),
    ])
    .await;
}

#[tokio::test]
async fn every_way_to_read_keeps_its_types_and_functions() {
    assert_all_wait(&[
        ("SELECT count(*) FROM moods WHERE m::text = 'calm'", RELABEL),
        ("SELECT 'calm'::mood FROM plain WHERE id = 1", RELABEL),
        ("SELECT enum_range(NULL::mood)", "ALTER TYPE mood RENAME VALUE 'glad' TO 'sad'"),
        ("SELECT to_json(ROW(1)::point2)", "ALTER TYPE point2 RENAME ATTRIBUTE x TO y"),
        ("SELECT 7::small", "DO $$BEGIN ALTER DOMAIN small ADD CHECK (VALUE < 5); END$$"),
        ("SELECT rate(1)", "CREATE FUNCTION rate(int) RETURNS int RETURN 21"),
    ])
    .await;
}

#[tokio::test]
async fn no_spelling_of_its_name_hides_a_function() {
    let site = Site::start().await;
    // With these, every statement would keep all functions as they are.
    site.direct.batch_execute("DROP TYPE mood, point2, small CASCADE").await.unwrap();
    for read in [
        r#"SELECT U&"r\0061te"(1)"#,
        r#"SELECT u&"r!0061te" UESCAPE '!'(1)"#,
        "SELECT outer_rate()",
    ] {
        site.assert_one_waits(Pair { read, write: REPLACE, ..Pair::default() }).await;
    }
}

#[tokio::test]
async fn no_change_to_a_tables_family_or_name_passes_its_readers() {
    let heir = HEIR.replace('@', "plain").replace('#', "7");
    assert_all_wait(&[
        ("SELECT count(*) FROM plain WHERE c = 7", &heir),
        ("SELECT count(*) FROM plain WHERE c = 7", "INSERT INTO plain VALUES (7, 7)"),
        ("SELECT count(*) FROM cut", "DROP TABLE cut1"),
        ("SELECT count(*) FROM cut", "ALTER TABLE cut DETACH PARTITION cut1"),
        ("SELECT c FROM a.far WHERE id = 1", SWAP),
    ])
    .await;
}

#[tokio::test]
async fn a_name_keeps_its_meaning_while_its_reader_is_open() {
    let site = Site::start().await;
    let hide = "CREATE TABLE a.plain AS SELECT 1 AS id, 7 AS c";
    let add = "ALTER TABLE loose ADD x int";
    for (read, write) in [
        ("SELECT c FROM plain WHERE id = 1", hide),
        ("SELECT to_json(x) FROM moods x", "ALTER TABLE a.far RENAME TO moods"),
        ("SELECT 1.5::small", "DROP DOMAIN small; CREATE DOMAIN public.small AS numeric"),
        ("SELECT '(01)'::point2", "DROP TYPE point2; CREATE TYPE public.point2 AS (x text)"),
        ("SELECT 'loose'::regclass::oid", "CREATE TABLE a.loose ()"),
        ("SELECT json_populate_record(NULL::loose, '{}')", add),
        ("SELECT schema_to_xml('b', true, true, '')", "CREATE TABLE b.new AS SELECT 1 AS n"),
    ] {
        let around_read = ["SET LOCAL search_path = a, public", ""];
        let pair = Pair { read, write, around_read, ..Pair::default() };
        assert!(site.conflicts(pair).await, "{pair:#?}");
        site.assert_one_waits(pair).await;
        site.assert_one_waits(Pair { is_write_first: true, ..pair }).await;
    }
}

#[tokio::test]
async fn no_table_hides_one_that_is_only_in_its_readers_search_path() {
    let Site { reader, writer, .. } = &Site::start().await;
    let read = "SELECT count(*) FROM far";
    assert_eq!(
        ask(reader, &format!("BEGIN; SET LOCAL search_path = public, a; {read}")).await,
        "2"
    );
    ask(writer, "SET LOCAL lock_timeout = 1; CREATE TABLE far ()").await;
    assert_eq!(ask(reader, read).await, "2");
}

#[tokio::test]
async fn nothing_that_a_reader_has_named_is_hidden_or_changed_whatever_its_search_path() {
    let site = Site::start().await;
    let schema = "CREATE SCHEMA spare CREATE TABLE far (c int);
        CREATE FUNCTION far_off() RETURNS bigint LANGUAGE plpgsql SET search_path = spare2, a AS
            'BEGIN RETURN (SELECT count(*) FROM far); END'; CREATE SCHEMA spare2;
        CREATE FUNCTION blank() RETURNS text LANGUAGE plpgsql AS 'DECLARE it loose; BEGIN it.id := 1; RETURN to_json(it); END';
        CREATE FUNCTION strays() RETURNS bigint LANGUAGE plpgsql SET work_mem = 99 AS
            'BEGIN SET LOCAL search_path = spare2, b, a; RETURN (SELECT count(*) FROM far); END';
        CREATE TABLE pair (x int); CREATE TABLE boxes (id int PRIMARY KEY, p pair); INSERT INTO boxes VALUES (1, '(1)')";
    site.direct.batch_execute(schema).await.unwrap();
    let (by_key, usual) = ("SELECT c FROM far WHERE id = 1", r#""$user", public"#);
    let hide = "CREATE TABLE public.far (id int, c int)";
    for (path, read, write) in [
        ("public, a", by_key, hide),
        ("public, a", "SELECT y.c FROM far x JOIN far y ON y.id = x.c WHERE x.id = 1", hide),
        ("later, a", "SELECT count(*) FROM far", "ALTER SCHEMA spare RENAME TO later"),
        ("b, public", "SELECT count(*) FROM shown", "CREATE VIEW b.shown AS SELECT 1"),
        ("b, public", "SELECT 1.5::small", "CREATE DOMAIN b.small AS numeric"),
        (usual, "SELECT count(*) FROM shown", "CREATE SCHEMA clerk CREATE TABLE shown ()"),
        (usual, "SELECT blank()", "ALTER TABLE loose ADD x int"),
        (usual, "SELECT strays()", "CREATE TABLE spare2.far ()"),
        (usual, "SELECT to_json(p) FROM boxes WHERE id = 1", "ALTER TABLE pair ADD y int"),
        (usual, "SELECT far_off()", "CREATE TABLE spare2.far ()"),
        (usual, "SELECT to_json(x) FROM (SELECT (NULL::loose).*) x", "ALTER TABLE loose ADD x int"),
        (
            usual,
            "SELECT to_json('(1,2,c)'::loose) FROM plain WHERE id = 1",
            "ALTER TABLE loose RENAME c TO d",
        ),
    ] {
        let before = format!("SET LOCAL search_path = {path}");
        let pair = Pair { read, write, around_read: [&before, ""], ..Pair::default() };
        site.assert_one_waits(pair).await;
        site.assert_one_waits(Pair { is_write_first: true, ..pair }).await;
    }
}

#[tokio::test]
async fn no_rarer_change_gives_a_name_another_meaning_for_its_reader() {
    let site = Site::start().await;
    let schema = "CREATE SCHEMA spare CREATE TABLE plain (id int, c int);
        CREATE SCHEMA shut CREATE TABLE moods (id int, c int); REVOKE USAGE ON SCHEMA shut FROM clerk;
        CREATE TEXT SEARCH CONFIGURATION a.stems (COPY = english); CREATE COLLATION a.sorted FROM \"C\"";
    site.direct.batch_execute(schema).await.unwrap();
    let (usual, rename) = (r#""$user", public"#, "ALTER TABLE loose RENAME c TO d");
    for (path, read, write) in [
        (
            "b, public",
            "SELECT 1.5::small FROM plain WHERE id = 1",
            "CREATE DOMAIN b.small AS numeric",
        ),
        (usual, "SELECT c FROM plain WHERE id = 1", "ALTER SCHEMA spare RENAME TO clerk"),
        ("shut, public", "SELECT c FROM moods WHERE id = 1", "GRANT USAGE ON SCHEMA shut TO clerk"),
        (
            "b, a",
            "SELECT to_tsvector('stems', 'dogs')",
            "CREATE TEXT SEARCH CONFIGURATION b.stems (COPY = simple)",
        ),
        ("b, a", "SELECT 'a' < 'B' COLLATE sorted", "CREATE COLLATION b.sorted FROM \"POSIX\""),
        (usual, "SELECT to_json(loose '(1,2,c)')", rename),
        (usual, "SELECT to_json(v) FROM json_to_record('{}') AS r(v loose, w int)", rename),
    ] {
        let before = format!("SET LOCAL search_path = {path}");
        let pair = Pair { read, write, around_read: [&before, ""], ..Pair::default() };
        site.assert_one_waits(pair).await;
        site.assert_one_waits(Pair { is_write_first: true, ..pair }).await;
    }
}

#[tokio::test]
async fn a_new_tenant_waits_for_no_reader_of_another() {
    let Site { reader, writer, .. } = &Site::start().await;
    let read = "BEGIN; SET LOCAL search_path = a, b, public; SELECT count(*) FROM far";
    assert_eq!(ask(reader, read).await, "2");
    let make = "BEGIN; SET LOCAL lock_timeout = '5s'; CREATE SCHEMA c; CREATE TABLE c.far (); COMMIT; SELECT 1";
    assert_eq!(ask(writer, make).await, "1");
}
