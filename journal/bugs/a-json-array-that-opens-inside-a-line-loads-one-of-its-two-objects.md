# A JSON array that opens inside a line loads one of its two objects

- **Found by** an independent test of the fix. It is open.
- **How it shows.** Under a reject limit, `{"rows": [{"id": 1},` and the closing line are left out as bad rows, and the object between them is loaded.
- **Cause.** That line looks like a row that was cut short, which a reject limit must leave out. Only the line that closes the array tells them apart.
- **Left to try.** Match the brackets of bad lines across good ones, and across pieces.
- **Test.** The reproduction of this name.
