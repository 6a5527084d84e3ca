# A secret word in an outer comment did not mask the history

- **Found by:** an independent test of rights and the audit.
- **How it showed:** `/* api_key */ INSERT ...` was recorded with its constants. A masked statement that failed was also logged whole.
- **Cause:** The words were sought only from a statement's first token to its last. The log had a text of its own.
- **Fix:** All the text between the neighbouring statements is searched. The log's text is masked by the same function.
- **Test:** `bugs/rights/a-secret-word-in-an-outer-comment-does-not-mask-the-history.py`, `no_secret_is_kept`, `cluster/logbook.rs`.
- **Cost:** A comment between two statements masks both. A query string with such a word is scanned again for each of its queries.
