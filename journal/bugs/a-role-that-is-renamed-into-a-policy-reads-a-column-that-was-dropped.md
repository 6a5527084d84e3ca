# A role that was renamed into a policy read a column that had been dropped

- **Found by** an independent test of answers and rights.
- **How it showed.** Under `login = current_user`, a clerk who was given a row's name read its dropped column, as history and in an old transaction.
- **Cause.** A new name did not count as a new right.
- **Fix.** It does, for policies and for views.
- **Test.** The reproduction of this name.
- **Cost.** A renamed role cannot read the past of a table with policies from before its new name, if a column has been dropped since.
