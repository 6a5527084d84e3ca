# `decode` made calls that its CASE would not

**How it showed.** In Cloudberry's regression SQL, `decode(2, f(100), 'a', f(200), 'b', f(300), 'c')` wrote three rows where its expected file has two. And `"decode"(11, 8, 11)` ignored the user's function of that name.

**Cause.** The search for calls that are made exactly once took `decode` for a plain function, so all its arguments counted. The binder never looked for a user's `decode`.

**Fix.** Only the first two arguments count, as in a CASE. A later call that writes is not made if its arm is not reached, and is refused (0A000) if it is, as in a CASE. In quotes the name is the user's function, if there is one.

**Test.** `greenplum::decode_guards_its_arguments_as_case_does_and_in_quotes_is_the_users`.
