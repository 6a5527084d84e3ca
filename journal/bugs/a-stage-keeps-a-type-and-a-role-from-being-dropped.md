# A worker's stage kept a type and a role in use

- **Found by** an independent test.
- **How it showed.** DROP TYPE and DROP ROLE gave 2BP01. Also, an update that changed nothing gave 428C9 if the only column was an identity.
- **Cause.** The stage had the table's types and a grant to its owner. The update set that column to itself.
- **Fix.** It holds a user's types as text and is granted to all, since none of its rows is ever committed. That update is left out.
- **Test.** The reproduction of this name.
- **Cost.** A cast for each staged value of such a type.
