# currval missed the draws that exhaust a sequence

- **How it showed.** A statement that wants more values than are left fails with 2200H and uses up the rest, as in PostgreSQL. But `currval` and `lastval` still gave what the session drew before it.
- **Cause.** A batch's values are drawn in one request, and the leader's answer is either all of them or an error, which did not say whether this request had taken the last ones.
- **Fix.** The error's detail names the last value that the request used up, if it used any. The session remembers that value and removes the detail.
- **Why not a shorter answer.** A coordinator of an earlier release would take it for a whole one.
- **Test.** The reproduction.
- **Cost.** No format changes. During an upgrade, an older coordinator shows its client that detail, and an older leader sends none.
