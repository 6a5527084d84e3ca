# An exported snapshot stopped everyone

- **Found by** staging a limit that docs/undo.md admitted.
- **How it showed.** Beside an idle transaction that had called `pg_export_snapshot`, 437 small commits filled a segment of 64 MiB. Writers and readers of other tables then got 53200.
- **Cause.** The transaction's snapshot was released, but the export had a pin of its own.
- **Fix.** From cluster version 5 that pin is released too. The snapshot can still be imported, on any coordinator, and is then read as history.
- **Test.** The reproduction of this name.
- **Cost.** An import asks the leader once more. A dump whose snapshot is released now depends on history, and fails if that is shed.
