# Two exports to one empty folder both succeeded

Each looked at the folder only at its start, when the other's files were hidden drafts.

An export now takes the folder's claim, a file `_publishing` that is made exclusively or by a conditional put, looks again, publishes and removes the claim. The loser gets 58P02.
The claim is taken only to publish, so a coordinator that dies earlier blocks nobody.

Tests: the reproduction, and `an_export_does_not_publish_into_a_folder_that_another_has_claimed`.
Cost: four more requests to a bucket. A coordinator that dies while it publishes leaves the claim beside its files. A store that ignores conditions leaves a race as short as one request.
