# Known issues that are no bugs, or that no server can mend

**tokio-postgres and a dead machine.** It read `tcp_user_timeout` in seconds, where libpq documents milliseconds. That was the driver's bug, and its release 0.7.19 mends it.
`tokio_postgres_reads_the_printed_dsns_limits_on_silence_as_libpq_does` checks what it makes of the printed DSN.

**asyncpg and a dead machine. No fix is possible.** A machine without power sends nothing, so a client can stop waiting only by a timer of its own, and all that a server can hand it is the DSN.
In asyncpg 0.32 (`connect_utils.py`) a DSN can set the addresses, the login, TLS and `target_session_attrs`. Everything else is sent to the server as a setting. The only option
that it sets on its socket is `TCP_NODELAY`, and its one timer, `command_timeout`, is an argument in Python. Another coordinator cannot send a reset in the dead one's name,
since it has neither that address nor the connection's sequence numbers. PostgreSQL is no different.

**JDBC's large write to a dead machine. No fix is possible,** for the same reason. `socketTimeout` times only reads, keepalives are not sent while data is unacknowledged, and Java has no `TCP_USER_TIMEOUT`.
The write ends when the client's kernel gives up. [deploy.md](../../docs/deploy.md) says what to set on the client in both cases.

**A function that recurs deeply is slow, but does not hang.** With a query at each level, 50 levels took 3 s and 100 took 10 s, in a development build on a saturated machine. The depth is limited to 200,
the answer is right, a timeout ends it on time, and it takes turns like any other long work. [functions.md](../../docs/functions.md) mentions it.
