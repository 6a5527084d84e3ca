# A coordinator's failing disk gave an error that is not retryable

**Seen.** A query that spilled on a standby whose disk gave EIO got 58030, and so did each repeat.

**Cause.** Only a segment took an I/O error for an interruption, and a coordinator went on serving until it wrote its log.

**Fix.** EIO or EROFS from any spill file is an interruption. A coordinator then makes a trial write, within a second, and exits if that fails too. So its clients reconnect.

**Test.** The reproduction.

**Cost.** Every session of that coordinator ends, also those that would never have spilled. If it led, that is a failover.
