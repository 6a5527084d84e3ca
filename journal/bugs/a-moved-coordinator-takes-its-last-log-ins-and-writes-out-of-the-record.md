# A moved coordinator takes its last entries out of the record

- **Found by** an independent check of a record of requests against the promises. It is open.
- **How it shows.** A coordinator that is moved or retired takes the log-ins and writes of its last second out of the audit and the history.
- **Cause.** The others copy its books once a second, and nobody reads the folder that it leaves.
- **Left to try.** Have them copy its books once it has stopped taking clients.
- **Test.** The reproduction of this name.
