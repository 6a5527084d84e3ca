# Forty looks at a large external table took segments past their caps

**How it showed.** Forty queries of a table of 18,000 files passed the primaries' caps before any row was read. An independent test found it.

**Cause.** Each query had every host walk the folder before it was admitted, 32 at once and on no account. The coordinator held every host's listing on none either, and a list that was moved into the planner was not weighed.

**Fix.** A walk that holds over 512 kB is given up, and begun again once a [throttle](../work-before-admission.md) has room for the largest. The session pays for each listing as it arrives, and for the list in its plan.

**Test.** The reproduction of this name, in a smaller form. **Cost.** Under a cap of 256 MiB a copy makes one large walk at a time, and a folder that hangs in the middle of one holds up the other large ones. A coordinator of 1 GiB lists buckets 21 at a time.
