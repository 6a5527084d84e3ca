# A file's extra column was stored in the column that its folder names

- **Found by** a test of files as people save them.
- **How it showed.** Under `depot=7/`, a comma at the end of each line made the depot NULL.
- **Cause.** A header as wide as the table meant that the file had every column.
- **Fix.** One that names all the other columns, and has a spare field that is not the folder's, gives 22P04.
- **Tests.** The reproduction of this name.
- **Cost.** A file that has the folder's column under another name must be renamed in its header, unless [its values are the folder's](a-header-with-another-name-for-its-folders-column-is-refused.md).
