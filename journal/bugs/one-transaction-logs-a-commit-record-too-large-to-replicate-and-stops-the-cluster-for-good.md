# A commit record too large to replicate

**Seen.** A backfill logged a record of over 64 MiB. Nothing committed again, and no coordinator could rejoin.

**Cause.** The record listed each statement's storages, repeats and all, and only its DDL was measured.

**Fix.** Each storage is listed once, and a session merges its overlapping lists once they are long. The leader refuses any record of over 16 MiB with 54000 before it logs it, wherever the session is. A rejoining coordinator copies the log in pieces (`raft/pieces.rs`), so a folder that the earlier build left in this state opens, with the transaction committed. The highest peak was 638 MiB.

**Test.** The reproduction. Every rejoin copies in pieces, at any cluster version. `bench/robustness/mixed_builds.py --stopped` opens such a folder.

**Cost.** Format: the call `CopyPiece`, and the skippable `InspectReply::sends_pieces`. A peer that does not set it is asked in the old way.
