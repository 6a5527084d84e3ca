# A regular expression runs on after its query is cancelled

- **Seen:** A slow `regexp_replace` kept a segment's worker for minutes after its timeout.
- **Cause:** Nothing looked for a cancel between two rows, between two matches, or within one search. The last takes the text's length times the pattern's size.
- **Fix:** [Preemption](../preemption.md) at each row and each match. A search that could be slow steps through the lazy automata itself (`long_search.rs`). The same points are in LIKE, `translate`, `trim`, the reading of JSON, and `string_agg` over a window's frames.
- **Test:** The reproduction of this name, and `sharing/long-work-runs-on-after-its-timeout.py`. A unit test compares the two searches.
- **Cost:** A text of over some tens of kilobytes is searched without the engine's shortcuts for literals. A call with a constant of over 16 KiB is computed row by row.
