# External table writes to its log after insert is revoked

- **Seen:** Reading an external table wrote to another's log after INSERT was revoked.
- **Cause:** The right was checked only when the table was made.
- **Fix:** Each read checks that the table's owner may insert there, unless the log is the table's own.
- **Test:** The reproduction of this name.
- **Cost:** None.
