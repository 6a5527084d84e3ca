# PostgreSQL 18 skipped changes with a warning

- **Found by** an independent test.
- **How it showed.** After a publication was renamed or replaced, changes were missing and the state was `following`.
- **Cause.** Version 18 warns where earlier ones fail, and the connection dropped every notice.
- **Fix.** A warning of the output plugin is an error, and `client_min_messages` is set. A renamed publication takes over where the old name fails.
- **Test.** The reproduction of this name.
- **Cost.** A publication that is dropped at the publisher first stops the subscription until it is dropped here too.
