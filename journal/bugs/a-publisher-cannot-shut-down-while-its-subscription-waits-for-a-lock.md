# A publisher could not stop while its subscription waited

- **Found by** an independent test.
- **How it showed.** `pg_ctl stop -m fast` never ended while the worker waited for a lock with over 16 MiB unread.
- **Cause.** The sender does not exit before all is read, and the receiver's statuses kept it from timing out.
- **Fix.** Once its buffer has been full for 5 s, the receiver tries a new connection every 5 s, and hangs up if the publisher turns that away.
  Hanging up after any long wait would have kept a long copy or a slow statement from ever ending.
- **Test.** The reproduction of this name.
- **Cost.** Those connections. A smart shutdown looks the same, so a subscription that is stalled then gets no more until the publisher is back.
