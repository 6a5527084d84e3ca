# A backslash at the end of COPY data hid a NULL

**How it showed.** Text that ended in `\N\`, with no line feed, stored `N` where PostgreSQL stores NULL. An independent review found it with generated input.

**Cause.** The last backslash was dropped from the value, but not from what is compared with the spelling of NULL.

**Fix.** It is dropped from both. **Test.** The reproduction. **Cost.** None.
