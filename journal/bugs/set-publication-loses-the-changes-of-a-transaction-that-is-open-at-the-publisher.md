# SET PUBLICATION lost half of an open transaction

- **Found by** an independent test.
- **How it showed.** What the transaction wrote before the new publication had the table never arrived.
- **Cause.** ALTER waited only for the end of the log. PostgreSQL reads a publication as of each change, and an open transaction commits later.
- **Fix.** ALTER waits for the open writes, and the former publications are followed up to that position.
- **Test.** The reproduction of this name.
- **Cost.** The statement needs the publisher and a free slot, and waits for long writes. Version 7 stores the position.
