# A stand-in without a manifest was given up, though the archive had one

- **Found by** an independent review.
- **How it showed.** By reading: a segment whose stand-in had every later write set, but no manifest yet, was offered a rollback.
- **Cause.** Only another copy's manifest was considered.
- **Fix.** If one copy has the write sets of all links after the archive's last commit, a copy takes the archive's manifest at that link, and the rest is applied.
- **Test.** The reproduction of this name.
- **Cost.** If temporary tables had to be dropped, the archive gets a gap, since the copy's horizon then lies beyond commits that it has yet to describe.
