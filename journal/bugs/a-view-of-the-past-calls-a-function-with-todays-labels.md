# A view of the past calls a function with today's labels

- **Found by** an independent test.
- **How it shows.** One snapshot of a view gives other rows after ADD VALUE, if the view calls a PL/pgSQL function with constant arguments. A call with a column is right.
- **Cause.** Probably, such a call is computed beforehand, by the statement's labels, and never meets `read_enums_of_moment`.
- **Test.** `past/a-view-of-the-past-calls-a-function-with-todays-labels.py`, an expected failure.
- **Still open.** It is not new since 0.5.0, where even the call with a column uses today's labels.
