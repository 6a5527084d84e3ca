# `decode` made calls that its CASE would not

**How it showed.** In Cloudberry's regression SQL, `decode(2, f(100), 'a', f(200), 'b', f(300), 'c')` wrote three rows where its expected file has two. And `"decode"(11, 8, 11)` ignored the user's function of that name.

**Cause.** The search for calls that are made exactly once took `decode` for a plain function, so all its arguments counted. The binder never looked for a user's `decode`.

**Fix.** Only the first two arguments count at first. The binder adds each later one when the conditions before it, with their calls made, show that it is reached. If a condition is known only as the statement runs, such as a subquery, a later call that writes is refused (0A000) when it is reached, as in a CASE. In quotes the name is the user's function, if there is one, and a view prints it in quotes.

**What failed.** Counting only the first two refused `decode(1, 1, f(5), 0)`, which had been answered rightly. An independent review found that.

**Test.** `greenplum::decode_guards_its_arguments_as_case_does_and_in_quotes_is_the_users`.
