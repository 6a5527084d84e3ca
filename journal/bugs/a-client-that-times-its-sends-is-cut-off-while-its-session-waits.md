# A client that times its sends was cut off while its session waited

- **How it showed.** With `tcp_user_timeout` in the printed DSNs, a client that sent much behind a statement that waited for 25 s lost its connection.
- **Cause.** Linux counts a window that stays closed as a dead peer, and the coordinator read only four messages ahead.
- **Fix.** While the session does not read, up to 2 MiB are taken from the socket every 5 s, and kept in a temporary file.
- **Tests.** The reproduction.
- **Cost.** Such a session takes a descriptor and 24 MiB of disk a minute. At 2 GiB, or on a full disk, it stops taking, and the client may then give up.
