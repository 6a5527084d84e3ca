# `transaction_timeout` cut a first copy short

- **Found by** an independent test.
- **How it showed.** The copy began anew for ever.
- **Cause.** That setting, new in 17, was not turned off.
- **Fix.** It is, and so are `lock_timeout` and `idle_session_timeout`.
- **Test.** The reproduction of this name.
- **Cost.** One more round trip for a connection.
