# A copy that is refused memory hangs its connection

An independent review found it, once COPY data was reserved. A COPY from stdin failed with 53200, and so did the next piece of its data.
That second error made the session skip everything until a Sync, which a client of the simple protocol never sends.

Outside a COPY, its three messages are now dropped by their type, whether or not they could be read.

Test: `memory_cap::the_rest_of_a_copy_that_was_refused_gets_no_answer`. Cost: none.
