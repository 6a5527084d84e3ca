# A comment that raced an ATTACH split the coordinators

- **How it showed.** In an independent review, beside a leader of 220bd883. One session commented on a table's check, and another attached the table before that committed. The leader refused the commit, a standby of this build accepted it, and that standby then served no client.
- **Cause.** This build knows comments on a partition's checks. Below version 3 it only forgot them, after the whole commit, and gave its own verdict. That also lost a comment made after ATTACH and DETACH in one transaction.
- **Fix.** Below version 3 the log applies each change as 220bd883 does (`Catalog::with_in_version_2`).
- **Test.** `at_version_2_comments_on_checks_follow_the_log_as_in_220bd883`.
- **Cost.** None.
