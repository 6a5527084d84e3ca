# `status` called a lagging standby healthy

**Showed.** `healthy` was true beside a standby that could not flush its log.

**Cause.** It asked only that each process answered.

**Fix.** The leader asks each coordinator what it has applied. One that lacks a commit of 5 s ago is `failing`.

**Test.** The reproduction.

**Cost.** None.
