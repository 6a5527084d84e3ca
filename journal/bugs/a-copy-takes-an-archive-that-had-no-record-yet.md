# A copy took an archive that had no record yet

**How it showed.** Folders were copied before the first record. The copy then wrote its history there, and the original was refused. A review of the archive's fixes suspected it.

**Cause.** A cluster that had announced no record took any record of a known term and commit for its own. The same held between `raise-version` and the next record.

**Fix.** Every record of version 5 is announced, so a cluster that has announced none owns none. One that returns to an earlier archive announces its last record, if that is from before its present archive.

**Test.** The reproduction. **Cost.** A return is refused if the leader dies between its two entries, or if clocks differ by more than the time away. Setting the other archive and then this one again cures it.
