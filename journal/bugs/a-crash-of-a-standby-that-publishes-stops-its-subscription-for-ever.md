# A standby's crash stopped its subscription for good

- **Found by** an independent test.
- **How it showed.** It said that the log had gone back.
- **Cause.** A standby takes connections while it replays, and a short log was always final.
- **Fix.** A standby is waited for. The overlap still checks its log afterwards.
- **Test.** The reproduction of this name.
- **Cost.** None.
