# The counters of rolled-back sequences leaked

**Found** by reading, and not staged, since it takes half a million sequences.

**Cause.** A leader kept the counter of every sequence that it had counted, even one whose creation was rolled back. Its successor removed them all in one commit, which could pass the limit on a record.

**Fix.** A counter without a sequence is removed once every transaction that could have used it has ended. One commit removes at most 10,000.

**Test.** None shows the leak, since SQL cannot see the counters. The tests of sequences show that none is removed early.

**Cost.** None.
