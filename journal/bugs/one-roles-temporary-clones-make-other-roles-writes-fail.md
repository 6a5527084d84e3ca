# One role's temporary clones make other roles' writes fail

- **Found by** a review of the fix. It is open.
- **How it shows.** One role's temporary clones can take all the files that a small segment tracks. Other roles' writes then fail with 54000.
- **Cause.** A CLONE is not charged to its role's share.
- **Left to try.** Send the role with the call that clones.
- **Test.** The reproduction of this name.
