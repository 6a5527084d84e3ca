# A subscription believed another server

- **Found by** an independent test.
- **How it showed.** A REFRESH while the address led elsewhere stored that server's table ids and position. Pointed back, the subscription dropped every change, or doubled every row.
- **Cause.** Each caller had to check its own connection, and most did not. When that REFRESH had been mended, these were left: another database or a base backup passed the check,
  a copy and the questions beside a stream could go to a twin, DROP removed another server's slot of the same name, and tables that were listed before there was a position were tied to no server.
- **Fix.** A connection is checked where it is made. See [the design](../publisher-identity.md).
- **Test.** The reproduction of this name.
- **Cost.** Two to four short queries for each first connection. DROP at another server is refused, and so is REFRESH without a slot.
