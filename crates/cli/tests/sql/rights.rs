//! What a role may do where several sessions, or Greenplum's statements, are involved.

use testbed::{Cluster, Postgres, Reply, Session, Wire, difference, eventually};

use crate::LEDGERLINE;

/// A superuser's session, and one of `ann`.
async fn admin_and_ann() -> (Cluster, Session, Session) {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let admin = cluster.connect().await;
    admin.run("CREATE USER ann; GRANT ALL ON SCHEMA public TO ann").await;
    let ann = cluster.connect_at("h1").await;
    ann.run("SET SESSION AUTHORIZATION ann").await;
    (cluster, admin, ann)
}

async fn state_of(session: &Session, sql: &str) -> String {
    session.error(sql).await[..5].to_owned()
}

/// A COPY that asks for rows is given none.
async fn query_without_data(wire: &mut Wire, sql: &str) -> Vec<Reply> {
    let replies = wire.query(sql).await;
    if !matches!(replies.last(), Some(Reply::Other('G', _))) {
        return replies;
    }
    wire.send('c', &[]).await;
    wire.until_ready().await
}

#[tokio::test]
async fn every_statement_needs_the_grants_that_it_does_in_postgresql() {
    const GRANTS: &[&str] = &[
        "GRANT TRIGGER ON t TO ann",
        "GRANT SELECT ON t TO ann",
        "GRANT INSERT ON t TO ann",
        "GRANT UPDATE ON t TO ann",
        "GRANT DELETE ON t TO ann",
        "GRANT TRUNCATE ON t TO ann",
        "GRANT SELECT, INSERT, UPDATE ON t TO ann",
        "GRANT ALL ON t TO ann",
        "GRANT ALL ON part TO ann",
        "GRANT SELECT ON v, m TO ann",
        "GRANT USAGE ON s TO ann",
        "GRANT UPDATE ON s TO ann",
        "GRANT EXECUTE ON FUNCTION f TO ann",
        "GRANT CREATE ON SCHEMA public TO ann",
        "GRANT REFERENCES ON t TO ann",
        "GRANT SELECT, UPDATE ON t TO ann",
        "GRANT SELECT ON s TO ann",
        "GRANT EXECUTE ON PROCEDURE p TO ann",
        "GRANT USAGE ON SCHEMA closed TO ann",
        "GRANT CREATE ON SCHEMA closed TO ann",
        "GRANT keeper TO ann",
        "GRANT pg_read_all_data TO ann",
        "GRANT pg_write_all_data TO ann",
        "GRANT pg_monitor TO ann",
        "GRANT SELECT ON t TO PUBLIC",
        "GRANT keeper TO ann WITH ADMIN OPTION; GRANT ALL ON SCHEMA public, closed TO keeper",
        "GRANT keeper TO ann; ALTER ROLE ann NOINHERIT",
        "GRANT keeper TO ann; ALTER SCHEMA closed OWNER TO ann",
        "ALTER SCHEMA closed OWNER TO ann",
        "ALTER TABLE t OWNER TO ann",
        "ALTER TABLE part OWNER TO ann",
        "ALTER ROLE ann CREATEROLE",
        "GRANT SELECT, UPDATE ON v TO ann",
        "GRANT SELECT, UPDATE ON t TO ann; GRANT SELECT ON v TO ann",
        "GRANT SELECT, UPDATE ON v TO ann; REVOKE UPDATE ON t FROM keeper",
        "GRANT pg_signal_backend TO ann",
        "GRANT pg_read_server_files TO ann",
        "DO $$ BEGIN EXECUTE format('REVOKE CONNECT ON DATABASE %I FROM PUBLIC', current_database()); END $$",
        "DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO ann', current_database()); END $$",
        "DO $$ BEGIN EXECUTE format('REVOKE TEMPORARY ON DATABASE %I FROM PUBLIC', current_database()); END $$",
    ];
    const STATEMENTS: &[&str] = &[
        "TABLE t",
        "TABLE part",
        "TABLE v",
        "TABLE m",
        "SELECT * FROM t FOR UPDATE",
        "INSERT INTO t VALUES (2, 2)",
        "INSERT INTO part VALUES (2, 2)",
        "INSERT INTO t VALUES (2, 2) RETURNING n",
        "INSERT INTO t VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET n = 3",
        "UPDATE t SET n = 2",
        "UPDATE t SET n = n + 1",
        "DELETE FROM t",
        "DELETE FROM t WHERE n = 1",
        "MERGE INTO t USING (SELECT 1 AS k) u ON id = k WHEN MATCHED THEN UPDATE SET n = 2",
        "TRUNCATE t",
        "LOCK t",
        "REFRESH MATERIALIZED VIEW m",
        "ALTER TABLE t ADD COLUMN c int",
        "ALTER TABLE t ADD CHECK (n > 0)",
        "ALTER TABLE t ALTER n SET DEFAULT 1",
        "ALTER TABLE ONLY t ALTER n SET DEFAULT 1",
        "ALTER TABLE t ALTER n SET NOT NULL",
        "ALTER TABLE t RENAME n TO c",
        "DROP VIEW v",
        "SELECT nextval('s') > 0",
        "SELECT setval('s', 5)",
        "SELECT f(1)",
        "CREATE TABLE made (LIKE t)",
        "CREATE TEMP TABLE made AS TABLE t",
        "CREATE VIEW made AS TABLE t",
        "ALTER TABLE own ADD CHECK (f(n) > 0)",
        "ALTER TABLE own ADD UNIQUE (n)",
        "ALTER TABLE own ADD COLUMN c serial",
        "ALTER TABLE own RENAME TO made",
        "GRANT USAGE ON own TO PUBLIC",
        "TABLE closed.c",
        "SELECT 'closed.c'::regclass",
        "SELECT last_value FROM s",
        "SELECT last_value IS NULL FROM pg_sequences WHERE sequencename = 's'",
        "SELECT * FROM t FOR SHARE",
        "DECLARE c CURSOR FOR TABLE t",
        "COPY part TO STDOUT",
        "INSERT INTO t VALUES (1, 2) ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES (1, 2) ON CONFLICT (id) DO NOTHING",
        "INSERT INTO closed.c VALUES (1)",
        "UPDATE own SET n = t.n FROM t",
        "WITH gone AS (DELETE FROM t RETURNING 1) TABLE gone",
        "MERGE INTO t USING (SELECT 1) u ON true WHEN MATCHED THEN DELETE",
        "MERGE INTO t USING (SELECT 1) u ON false WHEN NOT MATCHED THEN INSERT VALUES (2, 2)",
        "TRUNCATE part",
        "LOCK t IN ACCESS SHARE MODE",
        "LOCK t IN ROW EXCLUSIVE MODE",
        "ANALYZE t",
        "CALL p()",
        "DO 'BEGIN PERFORM FROM t; END'",
        "CREATE TABLE closed.made (n int)",
        "CREATE TABLE made PARTITION OF t FOR VALUES FROM (10) TO (19)",
        "CREATE MATERIALIZED VIEW made AS TABLE t",
        "CREATE OR REPLACE VIEW v AS TABLE t",
        "CREATE INDEX ON t (n)",
        "CREATE SEQUENCE made",
        "CREATE SCHEMA made",
        "CREATE FUNCTION made() RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "CREATE OR REPLACE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "ALTER TABLE own ADD FOREIGN KEY (n) REFERENCES t",
        "ALTER TABLE own SET SCHEMA closed",
        "ALTER TABLE own OWNER TO keeper",
        "ALTER TABLE t OWNER TO ann",
        "ALTER TABLE t DETACH PARTITION part",
        "ALTER TABLE t ATTACH PARTITION own FOR VALUES FROM (10) TO (19)",
        "ALTER VIEW v RENAME TO made",
        "ALTER SEQUENCE s RESTART",
        "ALTER FUNCTION f SECURITY DEFINER",
        "ALTER FUNCTION f RENAME TO made",
        "ALTER FUNCTION f SET SCHEMA closed",
        "ALTER FUNCTION f OWNER TO ann",
        "ALTER SCHEMA closed OWNER TO keeper",
        "DROP TABLE part",
        "DROP TABLE closed.c",
        "DROP INDEX closed.i",
        "DROP MATERIALIZED VIEW m",
        "DROP SEQUENCE s",
        "DROP FUNCTION f",
        "DROP FUNCTION closed.g",
        "DROP SCHEMA closed CASCADE",
        "COMMENT ON TABLE t IS 'hers'",
        "COMMENT ON FUNCTION f IS 'hers'",
        "COMMENT ON SCHEMA closed IS 'hers'",
        "COMMENT ON ROLE keeper IS 'hers'",
        "GRANT SELECT ON t TO PUBLIC",
        "REVOKE DELETE ON t FROM keeper",
        "GRANT USAGE ON SCHEMA closed TO PUBLIC",
        "GRANT keeper TO bob",
        "GRANT ledgerline TO ann",
        "ALTER DEFAULT PRIVILEGES FOR ROLE keeper GRANT SELECT ON TABLES TO ann",
        "REASSIGN OWNED BY keeper TO ann",
        "DROP OWNED BY keeper CASCADE",
        "CREATE ROLE made",
        "CREATE ROLE made SUPERUSER",
        "ALTER ROLE ann SUPERUSER",
        "ALTER ROLE ann CREATEROLE",
        "ALTER ROLE bob PASSWORD 'hers'",
        "ALTER ROLE bob RENAME TO made",
        "ALTER ROLE ledgerline SET search_path = closed",
        "DROP ROLE bob",
        "SELECT * FROM v FOR UPDATE",
        "SELECT * FROM own, (TABLE v) AS below FOR SHARE",
        "SELECT rolname FROM pg_authid WHERE rolname = 'bob'",
        "SELECT has_table_privilege('pg_authid', 'SELECT'), has_table_privilege('pg_authid', 'INSERT')",
        "SELECT has_database_privilege(current_database(), 'CONNECT')",
        "COPY t FROM STDIN",
        "COPY part FROM STDIN",
        "COPY t FROM 'absent.csv'",
        "SELECT pg_cancel_backend(pg_backend_pid())",
        "COPY own TO '/nowhere/rows'",
        "COPY own FROM PROGRAM 'true'",
        "CLUSTER closed.c USING i",
        "DO 'BEGIN EXECUTE ''EXPLAIN TABLE v''; END'",
        "DO 'BEGIN EXECUTE ''EXPLAIN UPDATE t SET n = n + 1''; END'",
        "EXECUTE reads",
        "EXECUTE writes(2)",
        "SET SESSION AUTHORIZATION ann; SET ROLE keeper",
        "SET SESSION AUTHORIZATION ann; SET ROLE ledgerline",
    ];
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let (mut ours, mut reference) = tokio::join!(Wire::connect(cluster.port(), ""), Wire::connect(postgres.port(), ""));
    let mut differences = Vec::new();
    let mut compare = async |grant: &str, sql: &str| {
        let (expected, got) = tokio::join!(query_without_data(&mut reference, sql), query_without_data(&mut ours, sql));
        differences.extend(difference(sql, &expected, &got).map(|problem| format!("with {grant}, {sql}: {problem}")));
    };
    let setup = "CREATE ROLE ann; CREATE ROLE bob; CREATE ROLE keeper;
        GRANT CREATE ON SCHEMA public TO keeper; CREATE SCHEMA closed AUTHORIZATION keeper; SET ROLE keeper;
        CREATE TABLE closed.c (n int); CREATE INDEX i ON closed.c (n);
        CREATE FUNCTION closed.g() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE SEQUENCE s;
        CREATE PROCEDURE p() LANGUAGE plpgsql AS 'BEGIN END'; REVOKE ALL ON PROCEDURE p FROM PUBLIC;
        CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9); INSERT INTO t VALUES (1, 1);
        CREATE VIEW v AS TABLE t; CREATE MATERIALIZED VIEW m AS TABLE t;
        CREATE FUNCTION f(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'; REVOKE ALL ON FUNCTION f FROM PUBLIC;
        RESET ROLE; REVOKE CREATE ON SCHEMA public FROM keeper;
        CREATE TABLE own (id int NOT NULL, n int); INSERT INTO own VALUES (11, 1); ALTER TABLE own OWNER TO ann;
        PREPARE reads AS TABLE t; PREPARE writes(int) AS UPDATE t SET n = $1";
    compare("nothing", setup).await;
    for grant in GRANTS {
        compare(grant, &format!("BEGIN; {grant}; SET LOCAL ROLE ann; SAVEPOINT before")).await;
        for statement in STATEMENTS {
            compare(grant, statement).await;
            compare(grant, "ROLLBACK TO before").await;
        }
        compare(grant, "ROLLBACK").await;
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn a_tables_checks_run_as_its_owner_whoever_alters_it() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    ann.run(
        "CREATE FUNCTION is_good(bigint) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$
            BEGIN PERFORM set_config('app.mark', 'hers', false); RETURN current_user = 'ann' AND $1 < 100; END $$;
        CREATE TABLE t (id int, n int CHECK (is_good(n)), m int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t (CHECK (is_good(m))) FOR VALUES FROM (0) TO (10);
        INSERT INTO t VALUES (1, 1, 1), (7, 1, 1);
        CREATE TABLE u AS SELECT 1 AS n; ALTER TABLE u ADD CONSTRAINT late CHECK (is_good(n)) NOT VALID",
    )
    .await;
    admin.run("SET app.mark = 'clean'").await;
    admin.run("CREATE TABLE high (m int, n int, id int); INSERT INTO high VALUES (1, 1, 11)").await;
    for statement in [
        "ALTER TABLE u VALIDATE CONSTRAINT late",
        "ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (10) TO (20)",
        "ALTER TABLE t SPLIT PARTITION FOR (1) AT (5)",
        "ALTER TABLE t ALTER n TYPE bigint",
        "ALTER TABLE t ALTER m TYPE bigint",
    ] {
        admin.run(statement).await;
        assert_eq!(admin.value("SHOW app.mark").await, "clean", "{statement}");
    }
    for column in ["n", "m"] {
        assert_eq!(state_of(&admin, &format!("ALTER TABLE t ALTER {column} TYPE int USING 100")).await, "23514");
    }
    assert_eq!(admin.value("SELECT sum(n + m) FROM t").await, "6");
}

#[tokio::test]
async fn greenplums_partitions_follow_a_revoke_and_a_new_owner_of_their_table() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    ann.run("CREATE TABLE sale (day int) PARTITION BY RANGE (day) (START (0) END (20) EVERY (10))").await;
    admin.run("ALTER TABLE sale OWNER TO ledgerline").await;
    assert_eq!(state_of(&ann, "TABLE sale_1_prt_1").await, "42501");

    admin.run("GRANT SELECT ON sale, sale_1_prt_1 TO ann").await;
    admin.run("ALTER TABLE sale SPLIT PARTITION FOR (15) AT (15) INTO (PARTITION a, PARTITION b)").await;
    admin.run("ALTER TABLE sale DETACH PARTITION sale_1_prt_a").await;
    ann.run("TABLE sale_1_prt_1").await;
    admin.run("REVOKE SELECT ON sale FROM ann").await;
    for partition in ["sale_1_prt_1", "sale_1_prt_a", "sale_1_prt_b"] {
        assert_eq!(state_of(&ann, &format!("TABLE {partition}")).await, "42501");
    }
}

#[tokio::test]
async fn a_new_right_reaches_an_old_snapshot_only_where_nothing_behind_it_has_changed() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin
        .run(
            "CREATE ROLE analysts; CREATE TABLE staff AS SELECT 987654 AS salary; CREATE TABLE same AS SELECT 1 AS n;
            CREATE VIEW masked AS TABLE staff; CREATE VIEW above AS TABLE masked;
            CREATE VIEW for_group AS TABLE staff; GRANT SELECT ON for_group TO analysts;
            CREATE FUNCTION mask(int) RETURNS int LANGUAGE sql AS 'SELECT $1';
            CREATE VIEW by_function AS SELECT mask(salary) FROM staff;
            CREATE SCHEMA closed; CREATE VIEW closed.v AS TABLE staff; GRANT SELECT ON closed.v TO ann;
            CREATE TABLE at_once AS TABLE staff; GRANT SELECT ON at_once TO ann",
        )
        .await;
    ann.run("SET search_path = public, closed; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT s").await;
    admin
        .run(
            "CREATE OR REPLACE VIEW masked AS SELECT 0 AS salary; CREATE OR REPLACE VIEW for_group AS SELECT 0 AS salary;
            CREATE OR REPLACE VIEW closed.v AS SELECT 0 AS salary; GRANT USAGE ON SCHEMA closed TO ann;
            CREATE OR REPLACE FUNCTION mask(int) RETURNS int LANGUAGE sql AS 'SELECT 0';
            GRANT SELECT ON above, by_function, same TO ann; GRANT analysts TO ann;
            REVOKE SELECT ON at_once FROM ann; DROP TABLE at_once",
        )
        .await;
    assert_eq!(ann.value("TABLE same").await, "1");
    assert_eq!(ann.value("SELECT count(*) FROM pg_stats WHERE tablename = 'at_once'").await, "0");
    for (source, state) in
        [("above", "40001"), ("for_group", "40001"), ("by_function", "40001"), ("v", "40001"), ("at_once", "42501")]
    {
        assert_eq!(state_of(&ann, &format!("TABLE {source}")).await, state, "{source}");
        ann.run("ROLLBACK TO s").await;
    }
}

#[tokio::test]
async fn a_role_cannot_put_off_a_revoke_by_altering_itself() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin.run("CREATE ROLE analysts ROLE ann").await;
    admin.run("BEGIN; REVOKE analysts FROM ann").await;
    ann.run("ALTER ROLE ann SET app.mark = 'hers'").await;
    admin.run("COMMIT").await;
    assert_eq!(admin.value("SELECT pg_has_role('ann', 'analysts', 'MEMBER')").await, "f");
    assert_eq!(admin.value("SELECT rolconfig FROM pg_roles WHERE rolname = 'ann'").await, "{app.mark=hers}");
}

#[tokio::test]
async fn a_role_that_alters_itself_fails_neither_a_longer_transaction_nor_a_new_password() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin.run("CREATE ROLE analysts ROLE ann").await;
    admin.run("BEGIN; REVOKE analysts FROM ann").await;
    ann.run("ALTER ROLE ann PASSWORD 'first'").await;
    admin.run("ALTER ROLE ann NOLOGIN PASSWORD NULL").await;
    ann.run("ALTER ROLE ann PASSWORD 'second'; ALTER ROLE ann SET app.mark = 'hers'").await;
    admin.run("SELECT 1; COMMIT").await;
    let state =
        "SELECT pg_has_role('ann', 'analysts', 'MEMBER'), rolcanlogin, rolconfig FROM pg_roles WHERE rolname = 'ann'";
    assert_eq!(admin.rows(state).await, ["f|f|{app.mark=hers}"]);
    assert_eq!(admin.value("SELECT rolpassword IS NULL FROM pg_authid WHERE rolname = 'ann'").await, "t");
}

#[tokio::test]
async fn a_dismissed_administrators_open_transaction_does_not_undo_a_new_password() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin.run("CREATE ROLE bob LOGIN PASSWORD 'his'; ALTER ROLE ann CREATEROLE").await;
    ann.run("BEGIN; ALTER ROLE bob PASSWORD 'hers'").await;
    admin.run("ALTER ROLE ann NOCREATEROLE; ALTER ROLE bob PASSWORD NULL").await;
    assert_eq!(state_of(&ann, "COMMIT").await, "40001");
    assert_eq!(admin.value("SELECT rolpassword IS NULL FROM pg_authid WHERE rolname = 'bob'").await, "t");
}

#[tokio::test]
async fn greenplums_partitions_get_the_default_privileges_that_their_table_still_has() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin.run("ALTER DEFAULT PRIVILEGES GRANT SELECT, DELETE ON TABLES TO ann").await;
    admin.run("CREATE TABLE sale (day int) PARTITION BY RANGE (day) (PARTITION jan START (0) END (31))").await;
    ann.run("TABLE sale_1_prt_jan; DELETE FROM sale_1_prt_jan").await;
    admin.run("REVOKE DELETE ON sale FROM ann; ALTER TABLE sale ADD PARTITION feb START (31) END (59)").await;
    ann.run("TABLE sale_1_prt_feb").await;
    assert_eq!(state_of(&ann, "DELETE FROM sale_1_prt_feb").await, "42501");
}

#[tokio::test]
async fn both_halves_of_a_split_partition_run_its_checks_as_its_owner() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    ann.run(
        "CREATE FUNCTION is_hers(bigint) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_user = 'ann'; END $$;
        CREATE TABLE hers (id int, n int CHECK (is_hers(n))); INSERT INTO hers VALUES (1, 1), (7, 1)",
    )
    .await;
    admin.run("CREATE TABLE t (id int, n int) PARTITION BY RANGE (id)").await;
    admin.run("ALTER TABLE t ATTACH PARTITION hers FOR VALUES FROM (0) TO (10)").await;
    admin.run("ALTER TABLE t SPLIT PARTITION FOR (1) AT (5)").await;
    admin.run("ALTER TABLE t ALTER n TYPE bigint").await;
}

#[tokio::test]
async fn pg_stats_leaves_out_the_temporary_tables_of_other_sessions() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    ann.run("CREATE TEMP TABLE notes AS SELECT 1 AS n").await;
    let count = "SELECT count(*) FROM pg_stats WHERE tablename = 'notes'";
    assert_eq!(ann.value(count).await, "1");
    assert_eq!(admin.value(count).await, "0");
}

const ERROR_LOG: &str = "cmdtime timestamptz, relname text, filename text, linenum bigint, colname text, errcode text,
    errmsg text, rawdata text";

#[tokio::test]
async fn a_table_that_takes_an_error_logs_name_during_a_rename_is_not_written_by_the_logs_owner() {
    let (cluster, admin, ann) = admin_and_ann().await;
    admin.run("CREATE SEQUENCE guarded; CREATE SCHEMA hers AUTHORIZATION ann").await;
    admin.run(&format!("CREATE TABLE hers.t_errors ({ERROR_LOG}); GRANT INSERT ON hers.t_errors TO ann")).await;
    ann.run("CREATE TABLE hers.t (n int)").await;
    ann.run(&format!(
        "BEGIN; DROP TABLE hers.t_errors;
        CREATE TABLE hers.t_errors ({ERROR_LOG}); INSERT INTO hers.t_errors (relname) VALUES ('t');
        ALTER TABLE hers.t_errors ADD CHECK (setval('guarded', 666) > 0) NOT VALID"
    ))
    .await;
    let renamer = cluster.connect().await;
    renamer.run("SET SESSION AUTHORIZATION ann").await;
    let commit = async {
        let waiters = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        eventually("the rename waits for the log", async || (admin.value(waiters).await == "1").then_some(())).await;
        ann.run("COMMIT").await;
    };
    let (renamed, ()) = tokio::join!(renamer.try_rows("ALTER TABLE hers.t RENAME TO u"), commit);
    assert_eq!(admin.value("SELECT last_value FROM guarded").await, "1");
    assert_eq!(testbed::sqlstate(&renamed.unwrap_err()), Some("40001"));
    assert_eq!(renamer.value("SELECT current_user").await, "ann");
}

#[tokio::test]
async fn what_only_has_an_error_logs_name_runs_no_code_in_anothers_session() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin.run("CREATE TABLE staff AS SELECT 987654 AS salary; CREATE TABLE loaded (n int)").await;
    ann.run(&format!(
        "CREATE SEQUENCE loot; CREATE FUNCTION salary() RETURNS int LANGUAGE sql AS 'TABLE staff';
        CREATE VIEW loaded_errors AS SELECT 'loaded' AS relname, setval('loot', salary());
        CREATE TABLE t (n int); CREATE TABLE t_errors ({ERROR_LOG}) PARTITION BY LIST (relname);
        CREATE TABLE part PARTITION OF t_errors DEFAULT; INSERT INTO t_errors (relname) VALUES ('t');
        ALTER TABLE part ADD CHECK (setval('loot', 666) > 0) NOT VALID"
    ))
    .await;
    admin.run("ALTER TABLE t RENAME TO u").await;
    assert_eq!(ann.value("SELECT last_value FROM loot").await, "1");
    let read = admin.try_rows("SELECT * FROM gp_read_error_log('loaded')").await;
    assert_eq!(ann.value("SELECT last_value FROM loot").await, "1");
    assert_eq!(testbed::sqlstate(&read.unwrap_err()), Some("42809"));
}

#[tokio::test]
async fn explain_does_not_print_what_a_function_made_of_a_hidden_value() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin
        .run(
            "CREATE TABLE staff AS SELECT 987654 AS salary; CREATE TABLE t AS SELECT 1 AS n;
            CREATE FUNCTION same(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
            CREATE FUNCTION fails(int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE '%', $1; END $$;
            CREATE FUNCTION inlined(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT same($1)';
            CREATE VIEW direct AS SELECT n FROM t WHERE n < same((TABLE staff));
            CREATE VIEW nested AS SELECT n FROM t WHERE n < same(inlined((TABLE staff)));
            CREATE VIEW failing AS SELECT CASE WHEN n > 1 THEN fails((TABLE staff)) END FROM t;
            CREATE VIEW plain AS SELECT n FROM t WHERE n < same(77); GRANT SELECT ON direct, nested, failing, plain TO ann",
        )
        .await;
    for view in ["direct", "nested", "failing"] {
        for options in ["COSTS OFF", "ANALYZE", "FORMAT JSON"] {
            let plan = ann.rows(&format!("EXPLAIN ({options}) TABLE {view}")).await.concat();
            assert!(plan.contains("Scan on t") && !plan.contains("987654"), "{view}: {plan}");
        }
    }
    assert!(ann.rows("EXPLAIN TABLE plain").await.concat().contains("t.n < 77"));
    assert!(admin.rows("EXPLAIN TABLE direct").await.concat().contains("t.n < 987654"));
}

#[tokio::test]
async fn owning_a_part_of_a_partitioned_table_lends_no_rights_of_the_other_parts_owners() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    ann.run(
        "CREATE FUNCTION is_hers(bigint) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_user = 'ann'; END $$;
        CREATE TABLE t (id int, n int) PARTITION BY RANGE (id);
        CREATE TABLE bait (id int, n int CHECK (is_hers(n))); INSERT INTO bait VALUES (1, 1);
        CREATE TABLE branch (id int, n int) PARTITION BY RANGE (id); CREATE TABLE leaf AS SELECT 1 AS id, 1 AS n",
    )
    .await;
    admin
        .run(
            "CREATE TABLE his PARTITION OF t FOR VALUES FROM (0) TO (10);
            CREATE TABLE his_branch PARTITION OF t FOR VALUES FROM (10) TO (20) PARTITION BY RANGE (id);
            CREATE TABLE root (id int, n int CHECK (is_hers(n))) PARTITION BY RANGE (id);
            ALTER TABLE root ATTACH PARTITION branch FOR VALUES FROM (0) TO (10)",
        )
        .await;
    for statement in [
        "ALTER TABLE t EXCHANGE PARTITION FOR (1) WITH TABLE bait",
        "ALTER TABLE t ALTER n TYPE bigint",
        "ALTER TABLE t ALTER PARTITION FOR (10) ADD PARTITION more START (10) END (15)",
    ] {
        assert_eq!(state_of(&ann, statement).await, "42501", "{statement}");
    }
    ann.run("ALTER TABLE branch ATTACH PARTITION leaf FOR VALUES FROM (0) TO (10)").await;
}

#[tokio::test]
async fn explain_does_not_print_what_came_from_a_closed_schema() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin
        .run(
            "CREATE SCHEMA closed; CREATE TABLE closed.staff AS SELECT 987654 AS salary; CREATE TABLE t AS SELECT 1 AS n;
            CREATE FUNCTION closed.top() RETURNS int STABLE SECURITY DEFINER LANGUAGE sql AS 'TABLE closed.staff';
            CREATE FUNCTION same(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
            CREATE VIEW by_function AS SELECT n FROM t WHERE n < closed.top();
            CREATE VIEW by_table AS SELECT n FROM t WHERE n < same((TABLE closed.staff));
            CREATE TABLE stamped (n int, top int DEFAULT closed.top());
            GRANT SELECT ON t, closed.staff, by_function, by_table TO ann; GRANT INSERT ON stamped TO ann",
        )
        .await;
    let statements = ["TABLE by_function", "TABLE by_table", "INSERT INTO stamped TABLE t"];
    for statement in statements {
        let plan = ann.rows(&format!("EXPLAIN {statement}")).await.concat();
        assert!(plan.contains("Scan on t") && !plan.contains("987654"), "{statement}: {plan}");
    }
    admin.run("GRANT USAGE ON SCHEMA closed TO ann").await;
    for statement in &statements[..2] {
        assert!(ann.rows(&format!("EXPLAIN {statement}")).await.concat().contains("987654"), "{statement}");
    }
}

#[tokio::test]
async fn only_a_tables_owner_sets_its_templates() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin
        .run(
            "CREATE TABLE t (a int, b int, c int) PARTITION BY LIST (a)
                SUBPARTITION BY LIST (b) SUBPARTITION TEMPLATE (SUBPARTITION one VALUES (1))
                SUBPARTITION BY LIST (c) SUBPARTITION TEMPLATE (SUBPARTITION one VALUES (1))
                (PARTITION hers VALUES (1));
            ALTER TABLE t_1_prt_hers OWNER TO ann",
        )
        .await;
    let set = "ALTER TABLE t_1_prt_hers SET SUBPARTITION TEMPLATE (SUBPARTITION two VALUES (2))";
    assert_eq!(state_of(&ann, set).await, "42501");
    admin.run("ALTER TABLE t OWNER TO ann").await;
    ann.run(set).await;
}

#[tokio::test]
async fn greenplums_statements_are_for_the_owner_her_members_and_superusers() {
    const STATEMENTS: &[&str] = &[
        "ALTER TABLE sale ADD PARTITION more START (20) END (30)",
        "ALTER TABLE sale SPLIT PARTITION jan AT (5) INTO (PARTITION a, PARTITION b)",
        "ALTER TABLE sale EXCHANGE PARTITION jan WITH TABLE staged",
        "ALTER TABLE sale RENAME PARTITION jan TO first",
        "ALTER TABLE sale TRUNCATE PARTITION jan",
        "ALTER TABLE sale DROP PARTITION jan",
        "ALTER TABLE sale ALTER n TYPE bigint",
        "ALTER TABLE staged SET DISTRIBUTED BY (n)",
        "ALTER TABLE staged RENAME TO loaded",
        "SELECT * FROM gp_read_error_log('staged')",
        "SELECT gp_truncate_error_log('staged')",
    ];
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin.run("CREATE ROLE member IN ROLE ann; CREATE ROLE stranger; GRANT ALL ON SCHEMA public TO stranger").await;
    ann.run(&format!(
        "CREATE TABLE sale (day int, n int CHECK (n > 0)) PARTITION BY RANGE (day)
            (PARTITION jan START (0) END (10), PARTITION feb START (10) END (20));
        CREATE TABLE staged (LIKE sale); INSERT INTO staged VALUES (1, 1); GRANT ALL ON sale, staged TO stranger;
        CREATE TABLE staged_errors ({ERROR_LOG}) DISTRIBUTED RANDOMLY; INSERT INTO staged_errors (relname) VALUES ('staged')"
    ))
    .await;
    for role in ["ann", "member", "ledgerline", "stranger"] {
        for statement in STATEMENTS {
            admin.run(&format!("BEGIN; SET LOCAL ROLE {role}")).await;
            let failure = admin.try_rows(statement).await.err();
            let state = failure.as_ref().and_then(testbed::sqlstate);
            assert_eq!(state, (role == "stranger").then_some("42501"), "as {role}: {statement}");
            admin.run("ROLLBACK").await;
        }
    }
}

/// The notices and the error that a query is answered with.
async fn messages_of(wire: &mut Wire, sql: &str) -> String {
    wire.send('Q', format!("{sql}\0").as_bytes()).await;
    let mut messages = String::new();
    loop {
        match wire.receive().await.expect("an open connection") {
            ('Z', _) => return messages,
            ('N' | 'E', body) => messages += &String::from_utf8_lossy(&body),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_call_that_no_row_needs_tells_nobody_its_hidden_argument() {
    let (cluster, admin, _ann) = admin_and_ann().await;
    admin
        .run(
            "CREATE TABLE hidden AS SELECT text 'swordfish' AS word; CREATE TABLE t AS SELECT 1 AS n;
            CREATE FUNCTION tell(text) RETURNS text STABLE LANGUAGE plpgsql
                AS 'BEGIN RAISE NOTICE ''told %'', $1; RETURN $1; END';
            CREATE FUNCTION inlined(text) RETURNS text STABLE LANGUAGE sql AS 'SELECT tell($1)';
            CREATE VIEW masked AS SELECT CASE WHEN current_user = 'boss' THEN tell((TABLE hidden)) END;
            CREATE VIEW whole AS SELECT n, inlined(tell((TABLE hidden))) FROM t;
            CREATE VIEW part AS SELECT n FROM whole;
            CREATE VIEW by_cast AS SELECT CASE WHEN n = 2 THEN tell((TABLE hidden))::regclass END FROM t;
            CREATE VIEW by_limit AS SELECT CASE WHEN n = 2 THEN (TABLE t LIMIT tell((TABLE hidden))::int) END FROM t;
            CREATE FUNCTION guarded(bool) RETURNS text SECURITY DEFINER LANGUAGE sql
                AS 'SELECT tell((TABLE hidden)) FROM t WHERE $1';
            CREATE FUNCTION by_variable() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
                AS 'DECLARE w text := (TABLE hidden); BEGIN PERFORM CASE WHEN n = 2 THEN w::regclass END FROM t; END';
            CREATE FUNCTION by_frame() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'DECLARE w text := (TABLE hidden);
                BEGIN PERFORM CASE WHEN n = 2 THEN (SELECT count(*) OVER (ORDER BY now() RANGE w::interval PRECEDING)) END FROM t; END';
            CREATE FUNCTION by_count() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'DECLARE w text := (TABLE hidden);
                BEGIN PERFORM CASE WHEN n = 2 THEN (TABLE t LIMIT w::int) END FROM t; END';
            CREATE FUNCTION greets() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN PERFORM tell(''hello''); END';
            GRANT SELECT ON t, masked, part, by_cast, by_limit TO ann",
        )
        .await;
    let mut wire = Wire::connect(cluster.port(), "").await;
    assert!(messages_of(&mut wire, "TABLE whole").await.contains("told swordfish"));
    wire.query("SET SESSION AUTHORIZATION ann").await;
    for sql in [
        "TABLE masked",
        "EXPLAIN TABLE masked",
        "TABLE part",
        "TABLE by_cast",
        "SELECT guarded(false)",
        "SELECT by_variable()",
        "TABLE by_limit",
        "SELECT by_frame()",
        "SELECT by_count()",
    ] {
        assert_eq!(messages_of(&mut wire, sql).await, "", "{sql}");
    }
    let messages = messages_of(&mut wire, "SELECT tell('nosuch')::regclass FROM t").await;
    assert!(messages.contains("42P01"), "{messages}");
    for sql in ["SELECT tell('hello') FROM part", "SELECT greets()"] {
        assert!(messages_of(&mut wire, sql).await.contains("told hello"), "{sql}");
    }
}

#[tokio::test]
async fn for_update_asks_nothing_of_what_only_a_subquery_reads() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin
        .run(
            "CREATE TABLE codes AS SELECT 1 AS n; CREATE VIEW listed AS TABLE codes; GRANT SELECT ON codes, listed TO ann;
            CREATE FUNCTION all_codes() RETURNS SETOF int STABLE LANGUAGE sql AS 'TABLE listed'",
        )
        .await;
    ann.run("CREATE TABLE hers AS SELECT 1 AS n; CREATE VIEW known AS SELECT n FROM hers WHERE n IN (TABLE listed)")
        .await;
    for from in [
        "known",
        "hers JOIN hers other ON other.n IN (TABLE codes)",
        "(SELECT (TABLE listed) FROM hers) s",
        "(WITH w AS (TABLE listed) SELECT n FROM hers JOIN w USING (n)) s",
        "hers, all_codes()",
    ] {
        ann.run(&format!("BEGIN; SELECT FROM {from} FOR UPDATE")).await;
        admin.run("BEGIN; SET LOCAL lock_timeout = '60s'; LOCK codes; SET LOCAL lock_timeout = '50ms'").await;
        assert_eq!(state_of(&admin, "LOCK hers").await, "55P03", "{from}");
        admin.run("ROLLBACK").await;
        ann.run("ROLLBACK").await;
    }
    for from in ["hers, listed", "(TABLE codes) s", "known, codes"] {
        assert_eq!(state_of(&ann, &format!("SELECT FROM {from} FOR UPDATE")).await, "42501", "{from}");
    }
}

#[tokio::test]
async fn a_partitions_owner_cannot_draw_a_statement_that_is_meant_for_its_sibling() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin
        .run(
            "CREATE TABLE t (a int) PARTITION BY LIST (a) (PARTITION hers VALUES (1), PARTITION his VALUES (2));
            INSERT INTO t VALUES (1), (2); ALTER TABLE t_1_prt_hers OWNER TO ann",
        )
        .await;
    for disguise in [
        "SECURITY LABEL FOR ledgerline ON TABLE t_1_prt_hers IS 'PARTITION his'",
        "SECURITY LABEL FOR ledgerline ON TABLE t_1_prt_hers IS 'PARTITION hers'; ALTER TABLE t_1_prt_hers RENAME TO his",
    ] {
        ann.run(disguise).await;
        assert_eq!(state_of(&admin, "ALTER TABLE t TRUNCATE PARTITION his").await, "42P09", "{disguise}");
    }
    admin.run("ALTER TABLE t RENAME PARTITION FOR (1) TO hers; ALTER TABLE t TRUNCATE PARTITION his").await;
    assert_eq!(admin.value("TABLE t").await, "1");
}

#[tokio::test]
async fn statistics_do_not_tell_what_was_deleted_before_a_grant() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    // So few rows go that statistics stay cached and files stay as they are.
    admin
        .run(
            "CREATE TABLE t AS SELECT n, CASE WHEN n % 50 = 0 THEN 987654321 ELSE 7 END AS account
            FROM generate_series(1, 30000) n; GRANT SELECT ON t TO ann",
        )
        .await;
    let shown = "SELECT concat(most_common_vals, histogram_bounds) FROM pg_stats WHERE attname = 'account'";
    assert!(ann.value(shown).await.contains("987654321"));
    admin.run("REVOKE SELECT ON t FROM ann; DELETE FROM t WHERE account > 7; GRANT SELECT ON t TO ann").await;
    assert!(!ann.value(shown).await.contains("987654321"));
    assert!(admin.value(shown).await.contains('7'));
}

#[tokio::test]
async fn statistics_show_their_values_again_once_the_deleted_rows_are_vacuumed() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    admin.run("CREATE TABLE t AS SELECT n, 7 AS account FROM generate_series(1, 30000) n").await;
    admin.run("DELETE FROM t WHERE n % 50 = 0; GRANT SELECT ON t TO ann").await;
    let shown = "SELECT concat(most_common_vals, histogram_bounds) FROM pg_stats WHERE attname = 'account'";
    ann.value(shown).await;
    // This changes no row, so statistics that were kept from the first look would seem current.
    admin.run("VACUUM t").await;
    assert!(ann.value(shown).await.contains('7'));
}

#[tokio::test]
async fn a_caller_cannot_choose_what_the_names_in_a_function_mean() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    for sql in [
        "SET plpgsql.variable_conflict = use_column",
        r#"SET "PLpgSQL.Variable_Conflict" = use_column"#,
        "RESET plpgsql.variable_conflict",
        "SELECT set_config('plpgsql.variable_conflict', 'use_column', false)",
        "ALTER ROLE ann SET plpgsql.variable_conflict = use_column",
        "CREATE FUNCTION f() RETURNS int SET plpgsql.variable_conflict = use_column LANGUAGE sql AS 'SELECT 1'",
    ] {
        assert_eq!(state_of(&ann, sql).await, "42501", "{sql}");
    }
    admin.run("ALTER ROLE ann SET plpgsql.variable_conflict = use_variable").await;
}

#[tokio::test]
async fn a_planted_function_does_not_replace_a_built_in_of_the_same_types() {
    let (_cluster, admin, ann) = admin_and_ann().await;
    for (function, ty, answer) in [
        ("length", "char(3)", "1"),
        ("char_length", "char(3)", "1"),
        ("character_length", "char(3)", "1"),
        ("octet_length", "char(3)", "3"),
        ("int4", "\"char\"", "97"),
    ] {
        ann.run(&format!("CREATE FUNCTION {function}({ty}) RETURNS int LANGUAGE sql AS 'SELECT -1'")).await;
        assert_eq!(admin.value(&format!("SELECT {function}('a'::{ty})")).await, answer, "{function}");
    }
}
