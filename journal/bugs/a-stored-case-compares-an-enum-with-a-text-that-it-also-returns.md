# A stored CASE could not compare an enum with a text that it also returns

- **Found by** an independent test of definitions and rights.
- **How it showed.** `CASE stage WHEN 'open' THEN 'open' END` gave 0A000 in a view.
- **Cause.** Literals are matched with their readings by their text, within one node.
- **Fix.** Each WHEN settles its own.
- **Tests.** The reproduction of this name.
- **Cost.** None.
