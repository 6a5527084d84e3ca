# A few slow flushes move a host's roles if a load has finished no file lately

- **Found by** an independent test.
- **How it showed.** Six seconds of slow flushes amid a long INSERT ... SELECT cost a host all of its roles.
- **Cause.** A copy knew a load by a file finished within 15 s, but made trial flushes whenever any writer was open.
- **Fix.** Both go by open writers. A copy with no prepared commit reports at most 2.5 s of its streak for the first 15 s. That seconds the word of a copy on which a commit does wait, so one small commit still degrades a slow host as soon as before.
- **Test.** The reproduction of this name.
- **Cost.** While a writer is open and no commit waits on a slow disk, its host keeps its roles for 15 s.
