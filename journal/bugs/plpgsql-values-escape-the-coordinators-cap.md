# Plpgsql values escape the coordinators cap

A DO block took a coordinator past its cap with copies of a variable. The interpreter had no payer, so nothing in it could be refused.

`Account::guarded` gives a session's work a payer, and turns a refusal into 53200. Expressions, casts, assignments, arguments and messages are
computed inside it. What is kept is reserved: a cursor's row, the values of RAISE and USING, an error being handled, and an array's elements.

Tests: the reproduction, and `memory_cap::copies_of_a_long_variable_are_refused`.
Cost: a small allocation for each evaluation, and a second pass over the array of a FOREACH or of an assignment to an element.
Left: one evaluation is stopped by the guard, at about 85% of the cap, and not earlier by the ledger.
