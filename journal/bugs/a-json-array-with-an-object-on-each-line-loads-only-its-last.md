# A JSON array with an object on each line loaded only its last

- **Found by** an independent test of writes and loads.
- **How it showed.** Under a reject limit, every object but the last was rejected for its comma. FILE_LOG then logged the file.
- **Cause.** Only an array on one line was known for one.
- **Fix.** A whole object with a comma fails the load if its own line has a bracket, or the line next to it is another such part of an array (`ArrayPart`).
- **Test.** The reproduction of this name.
- **Cost.** Two neighbouring lines with stray commas fail the load too, and so does one of over 128 KiB. A single shorter one is still a bad row.
- **An independent test of the fix** found that commas on lines of their own hid an array, and that `[WARN] late` beside a stray comma passed for one. Both are mended, and are in the reproduction. [One form is left](a-json-array-that-opens-inside-a-line-loads-one-of-its-two-objects.md).
