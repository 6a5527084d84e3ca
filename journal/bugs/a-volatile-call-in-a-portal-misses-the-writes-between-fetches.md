# A volatile call in a portal missed the writes between fetches

- **Found by** the work on [volatile calls in cursors](../volatile-calls-in-cursors.md), which left this case.
- **How it showed.** A client spends 40 after each row. A declared cursor gave the credit left as 100, 60 and 20, and a portal of the same query gave 100 three times.
- **Cause.** Only declared cursors and loops computed volatile outputs again at a fetch.
- **Fix.** A portal does too, if it is executed with a row limit, is fetched from by SQL, or its transaction has written since its Bind. Writes count from the Bind.
- **Test.** The reproduction of this name.
- **Cost.** Each Execute of such a portal gathers its rows before it sends any, as FETCH does. After a write to a table that the function reads, it costs a query.
