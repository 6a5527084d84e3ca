# A trailing comma shifted fields if the header had other names

- **Found by** a review of the fix for spare fields.
- **How it showed.** A field was stored in the column that its folder names.
- **Cause.** The check for a spare field needed the header to name every other column.
- **Fix.** An empty last name shows one too.
- **Tests.** The reproduction of this name.
- **Cost.** None.
