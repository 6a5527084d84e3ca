# An older dump loses a byte order mark of its first row

- **Found by** an independent test of upgrades. It is open.
- **How it shows.** A dump by 0.3.0 or PostgreSQL loses U+FEFF when it is loaded, if a table's very first value begins with it.
- **Cause.** COPY drops a byte order mark from the start of a client's stream, and those dumps do not escape the character.
- **Left to try.** Nothing that is not a guess. `\copy` of a file that an editor has marked sends the same bytes under the same statement, and storing that mark was the commoner bug. The changelog gives the step.
- **Test.** The reproduction of this name.
