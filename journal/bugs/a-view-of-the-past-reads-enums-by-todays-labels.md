# A view of the past read enums by today's labels

- **Found by** an independent test of definitions and rights.
- **How it showed.** One snapshot gave other rows after ADD VALUE, and 42704 after DROP TYPE.
- **Cause.** A plan has one set of labels, which is its statement's.
- **Fix.** A cast whose moment has other labels carries them in its expression. A literal is read at once.
- **Tests.** The reproduction of this name, and `each-moment-reads-text-by-its-own-labels.py`.
- **Cost.** Such a cast searches a list for each row. One from a column to an array of that enum gives 0A000.
