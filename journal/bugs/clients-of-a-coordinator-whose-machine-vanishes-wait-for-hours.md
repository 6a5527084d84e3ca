# Clients of a coordinator whose machine vanished waited for hours

- **How it showed.** No reset is sent, so a client of a printed DSN waited for its kernel's keepalive or retransmissions.
- **Cause.** The DSNs asked for neither.
- **Fix.** `dsn` and `balanced_dsn` set keepalives, `tcp_user_timeout` and `connect_timeout`. JDBC can set none of those times, so its URL has `socketTimeout`, and asks for a heartbeat: a ParameterStatus every 5 s while a statement runs. asyncpg passes libpq's options on as settings, so the server ignores them. `keepalives_count` is left out, since tokio-postgres refuses it and Linux ignores it here.
- **Tests.** The reproduction; `a_client_of_the_printed_jdbc_url_hears_heartbeats_while_its_statement_waits`. The tests of psql, psycopg, asyncpg, ADBC, dbt, SQLMesh and JDBC's failover connect by the printed forms.
- **Cost.** A cut of over 25 s now ends a connection. Whoever adds options to `dsn` must begin with `&`, and libpq 10 and 11 refuse it. Whoever replaces the JDBC URL's `options` loses the heartbeats, and keeps the timeout. With heartbeats, JDBC's network timeout no longer bounds a statement. An earlier build refuses the new JDBC URL, and asyncpg with the new DSN. See also [the window](a-client-that-times-its-sends-is-cut-off-while-its-session-waits.md).
- **Not mended.** asyncpg has no such option, tokio-postgres before 0.7.19 reads `tcp_user_timeout` as seconds, and JDBC does not time a write that has filled its buffer. docs/deploy.md says what to set for those.
