# The past of a dropped enum could not be filtered

- **Found by** an independent test of definitions and rights.
- **How it showed.** `WHERE stage = 'held'` gave 42704.
- **Cause.** The statement's catalog lacked the enum.
- **Fix.** The binder also knows the enums of the moments that it has read. A parameter of such an enum must still be compared as text.
- **Tests.** The reproduction of this name, and `each-moment-reads-text-by-its-own-labels.py`.
- **Cost.** None.
