# A Hudi table in a bucket was read while a large write was open

**Found by** an independent test of loading. A thousand markers beneath `.hoodie/.temp` hid the log.

**Cause.** Only a key directly in the log's folder counted, and only the first thousand were listed.

**Fix.** Where the folder's name is proof enough, a key at any depth counts.

**Tests.** The reproduction of this name.

**Cost.** None.
