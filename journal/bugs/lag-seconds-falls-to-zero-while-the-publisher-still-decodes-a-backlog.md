# `lag_seconds` fell to zero amid a backlog

- **Found by** an independent test.
- **How it showed.** It was 0 while a row of 20 s before was missing.
- **Cause.** A keepalive's time of sending was taken for the time of its position.
- **Fix.** The time is asked for together with the end of the log, and counts once the stream is there.
- **Test.** The reproduction of this name.
- **Cost.** A short connection every five seconds while idle. The idle lag reaches 7 s, and on a standby it counts from the last commit.
