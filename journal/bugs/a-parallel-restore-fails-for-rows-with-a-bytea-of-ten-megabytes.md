# A parallel restore failed for rows with a bytea of ten megabytes

- **Found by** a review of the fix.
- **How it showed.** `pg_restore --jobs` could fail with 53200 if several tables had values of 10 MB. One job loaded them.
- **Cause.** Each COPY reserved six times its longest line until it ended, and failed rather than waited.
- **Fix.** A stream gives that memory back after each long piece. It needs its coordinator's one turn to send such a piece, and to grow while a quarter of the memory is claimed (`long_row_turns.rs`).
  A turn runs out, since its holder may be waiting for a lock or a client that waits for the turn.
- **Test.** The reproduction of this name. Twelve such streams at once loaded too, and so did two that one thread fed in alternation.
- **Cost.** Long rows pass one at a time. A client that alternates between streams may wait a second for each row. If a round waits over 20 s, the next stream goes on beside it, and can still be refused.
