# A forwarded session kept its advisory locks when its standby hung

- **How it showed.** Found by reading: nobody could take the lock for as long as the standby was paused.
- **Cause.** The leader ended such a session only while its transaction had table locks.
- **Fix.** Advisory locks count too.
- **Tests.** `a_forwarded_session_loses_its_advisory_lock_when_its_standby_hangs`.
- **Cost.** Such a session ends when its standby pauses for a few seconds, as a writer's does.
