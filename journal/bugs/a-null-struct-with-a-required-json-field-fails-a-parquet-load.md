# A null struct with a required JSON field failed a Parquet load

- **Found by** a review of the fix for nested JSON, before it was released.
- **How it showed.** 22P02 for a sound row, which a reject limit then dropped.
- **Cause.** The filler beneath a null struct was parsed as JSON.
- **Fix.** A fault beneath a null struct is none, whatever the type of the field.
- **Tests.** The reproduction of this name.
- **Cost.** None.
