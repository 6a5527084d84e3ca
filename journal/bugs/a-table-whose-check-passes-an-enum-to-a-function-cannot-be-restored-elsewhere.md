# A table whose check passes an enum to a function could not be restored elsewhere

- **Found by** an independent test of definitions and rights.
- **How it showed.** The restore said that the function was missing, though it was there.
- **Cause.** Signatures were compared with each cluster's own oids in them.
- **Fix.** The types of a signature are first matched by name.
- **Tests.** The reproduction of this name.
- **Cost.** None.
