# A standby on a slow link keeps its clients waiting

- **Found by** an independent test.
- **How it showed.** With a standby's host held to 100 kbit/s, its clients waited 58 to 62 s, against a promise of 60. So the test failed now and then.
- **Cause.** Sessions ended by one of several counters, each with its own evidence. The score of `contact.rs` could fall as well as rise, and the last resort took 40 s. A client then needs up to 10 s to be told, and 10 s more to give up on that address.
- **Fix.** [One deadline](../one-deadline-for-sessions.md) replaces the score and the count of seconds without a leader.
- **Test.** The reproduction of this name, unchanged, and the unit tests of `leader/src/contact.rs`.
- **Cost.** See that page.
