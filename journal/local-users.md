# Only the user who ran `up` goes without a password

**Problem.** On a cluster made by plain `up`, the user `nobody` logged in as the superuser. The printed DSN had to go on working, with any driver, for the cluster's own user.

| Option | Verdict |
| --- | --- |
| A password in the DSN or in `~/.pgpass` | Changes the README's line, or works only with some drivers. |
| A Unix socket and `SO_PEERCRED` | Changes the DSN, and JDBC needs a library for it. |
| `/proc/net/tcp` | Walks every socket of the machine for each login. |
| **`sock_diag` by both addresses** | Chosen, and the only one built. It is one lookup in a hash table. |

On a busy machine and a development build, the median of 100 logins was 2.9 ms, and 2.5 ms with 19,900 more sockets open.

The kernel shows a closed socket as root's, and may give a listener in place of a socket that is gone, so only an established one counts.

A console and a forwarding standby connect as the owner. The leader could look up their clients' sockets, but could not tell whether such a socket had been reset and its port used again.
So they look for themselves, and send a packet that asks for a password. An earlier build refuses that packet, so a half upgraded cluster fails closed there.

`postgres` is refused like any other unknown database. As an alias it would leave the bug in place for the name that scripts use most.
