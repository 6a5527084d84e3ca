# Parallel COPY streams deadlocked in admission

A round kept its ticket while it waited for its client, and the client was blocked on a stream that was queued behind that ticket.

A running round that has waited 250 ms in all for its client now ends as soon as any query is queued. The load's later rounds are gathered on the coordinator's disk before they ask for a ticket, and so is
a round that asks for the permit to retry with more memory. Ending rounds alone would have made a round, and its files, of every megabyte. Gathering always would have slowed the load that nobody waits for.

Tests: the reproduction, and `a_stalled_client_gives_way_to_the_loads_behind_it`. `one_queue_admits_the_queries_of_all_coordinators_and_forgets_those_of_a_dead_one` filled the queue with stalled
clients, which now give way. It fills it with loads of files that never end, and asserts the same.

Cost: a load that has given way has one short round more, learns of a bad row up to a round later, and its last round does not overlap with its client. It uses the coordinator's disk even when statements are not mirrored.
