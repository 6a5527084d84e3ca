# A header with another name for its folder's column was refused

- **Found by** a review of [the fix for spare fields](a-files-extra-column-is-stored-in-the-column-that-its-folder-names.md).
- **How it showed.** Under `day=2025-03-01/`, a file with the header `id,sale_day,n` gave 22P04. Release 0.3.0 loaded it rightly.
- **Cause.** A field in the place of a folder's column was taken to be spare unless it had that column's name.
- **Fix.** Names cannot tell `sale_day` from a new column such as `due_day`, so the values decide. If the other fields are in their places, and this one repeats the folder's value in every row, both readings agree and the file loads. The first row that differs gives 22P04.
- **Tests.** The reproduction of this name.
- **Cost.** Such a file's rows are split into fields twice. Values are compared as text, apart from outer spaces and leading zeros, so `2025/03/01` under `day=2025-03-01` is still refused.
