# Clients of a host that cannot send large packets wait for over a minute

- **Found by** an independent test.
- **How it showed.** A firewall on the leader's host dropped what it sent of over 1,000 bytes. Its clients waited up to 78 s. On a standby, two writers got no answer at all in 110 s.
- **Cause.** Small renewals passed for contact, and the kernel counts no retransmission for a packet that it refuses itself. A COMMIT cannot be interrupted, and waited on. And Raft's small heartbeats could keep the leader in office, which stopped every coordinator's clients.
- **Fix.** [One deadline](../one-deadline-for-sessions.md), which only full-size packets put off. When it passes, the link ends and no call waits for another. A leader whose large packets reach neither standby gives way, and stays out of the election.
- **Test.** The reproduction of this name.
- **Cost.** See that page.
