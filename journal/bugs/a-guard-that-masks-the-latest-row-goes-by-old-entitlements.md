# A guard that masks the latest row goes by old entitlements

It is open.

- **Found by** a review of the fix of the gate of the past.
- **How it shows.** A former assignee reads a case under `ledgerline.as_of`, if the guard masks in the query that picks the latest row, or takes an ordered query's first row in a function.
- **Cause.** `Rows::picked` widens the origins only after the select list has been judged. It is not applied to an SQL function's first row, or to INTO over an ordered subquery.
- **Left to try.** Judge the select list as picked, and have `Rows` say whether they are ordered.
- **Test.** The reproduction of this name.
