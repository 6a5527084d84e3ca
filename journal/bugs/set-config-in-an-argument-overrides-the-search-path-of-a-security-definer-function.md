# Set_config in an argument overrides the search path of a security definer function

- **Seen:** `set_config` in an argument, or in a cursor that ran ahead, replaced a SECURITY DEFINER function's `search_path` after its first statement.
- **Cause:** All queries shared one queue of assignments, which the session adopted at whatever depth it was.
- **Fix:** A function runs in a frame (`session/frames.rs`). Entering one adopts what is queued and starts a queue of its own. A cursor has its own queue too, adopted at FETCH.
- **Test:** The reproduction of this name, and `scripts/whose_code_runs.sql`.
- **Cost:** None.
