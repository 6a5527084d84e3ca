# An export goes on publishing while another session has its lock

**Found by** an independent test.

**How it showed.** A standby was paused, and its session's advisory lock went to another. The export moved files for half a minute more, wrote `_SUCCESS`, and then gave 57P01.

**Cause.** The locks were confirmed once, before the first move.

**Fix.** They are confirmed before any move that begins over 100 ms after the last confirmation, and before the markers. If they are lost, the export is undone, or gives 08007. Copies that a bucket has begun cannot be stopped.

**Test.** `crates/cli/tests/bugs/exports/an-export-goes-on-publishing-while-another-session-has-its-lock.py`

**Cost.** Up to ten requests a second to the leader while a session with locks publishes.
