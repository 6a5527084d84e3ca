# Clients of a leader on a slow link wait for over a minute

- **Found by** an independent test.
- **How it showed.** With the leader's host held to 100 kbit/s, the others elected a leader in seconds. The old one's clients waited 61 to 84 s.
- **Cause.** The old leader had no link to its successor, so it heard no verdict. Its 40 s without a leader began only once it had noticed that it lacked a majority.
- **Fix.** [One deadline](../one-deadline-for-sessions.md). A leader exchanges echoes with its standbys, so its deadline runs from the fault.
- **Test.** The reproduction of this name.
- **Cost.** See that page.
