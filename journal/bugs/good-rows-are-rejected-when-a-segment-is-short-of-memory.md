# Good rows were rejected when a segment was short of memory

Under a reject limit, any error of a value's reader rejected its row, a refusal of memory too, and the load committed.

`fault_of_row` now lets only a data exception, a type's limit or a spelling that the type does not take reject a row. Any other error fails the round, which is run again with more memory or gives 53200.

Tests: the reproduction depends on chance to show the bug, so `a_want_of_memory_fails_a_load_of_text_and_rejects_no_row` stages the refusal. It cost nothing.
