# A step that ran out of memory was repeated unchanged

**Seen.** An independent test of the operator's tools found it. A table that had gained a column with a default of 40 KB was never spread, so `retire` never ended.

**Cause.** The motion spells the default out for each row of a batch, which fails with 53200. The mover sized its steps only by their time, and never below 4,096 rows.

**Fix.** A step that runs out of memory is tried again with a sixteenth of the rows. That does not help a row of over 32 MiB, which no motion carries: `a-column-with-a-long-default-keeps-a-host-from-retiring.py` still shows that.

**Test.** The reproduction of the same name.

**Cost.** Quick steps grow again, so some steps of such a table are wasted.
