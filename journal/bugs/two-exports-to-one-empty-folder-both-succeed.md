# Two exports to one empty folder both succeeded

Each looked at the folder only at its start, when the other's files were hidden drafts.

An export now takes the folder's claim, a file `_publishing` that is made exclusively or by a conditional put, looks again, publishes and removes the claim. The loser gets 58P02.
The claim is taken only to publish, so a coordinator that dies earlier blocks nobody.

An independent review found that one which died with the claim left an empty folder that no export could fill. Now the loser waits, and takes the claim over once the folder has stayed empty for ten seconds.
Each export reads the claim again after it has moved its files, and removes them if it has lost it (`export/claim.rs`).

Tests: the reproduction, `of_exports_that_race_for_a_folder_one_fills_it` and `an_export_takes_over_the_claim_of_a_coordinator_that_died`.
Cost: six more requests to a bucket. The wait for a claim cannot be cancelled. If the holder is only slow, both exports may fail.
