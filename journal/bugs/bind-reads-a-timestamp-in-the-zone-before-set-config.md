# Bind reads a timestamp in the zone before set_config

- **Seen:** A parameter was read in the time zone from before a `set_config` of the same batch.
- **Cause:** Bind did not adopt the queued assignments.
- **Fix:** Bind does, and so does an Execute that resumes a portal.
- **Test:** The reproduction of this name.
- **Cost:** None.
