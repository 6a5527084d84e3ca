# Ten years of a wide table do not fit one commit

**Still open.** A write set holds the zones of all its files, and may take 32 MiB. 417 GB in 3,650 partitions is 10,950 files or more, and with 200 columns of `bigint` their zones pass that.
So a transaction that rewrites or copies such a table fails at COMMIT with 54000, and changes nothing. The limit is older than 220bd883. The limit on the files that a segment tracks is not reached.

The write set is one message, which the mirror decodes whole, so a higher limit would endanger its cap. The cure is to send and log it in pieces, or to leave out the zones that the mirror already has. Neither was tried.
