# A first copy left out a published generated column

- **Found by** an independent test.
- **How it showed.** With PostgreSQL 18, copied rows had NULL there.
- **Cause.** The filter for earlier versions, which list such columns and do not send them, applied to all.
- **Fix.** It applies only before 18.
- **Test.** The reproduction of this name.
- **Cost.** None.
