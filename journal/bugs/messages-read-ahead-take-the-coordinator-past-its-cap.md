# Messages read ahead take the coordinator past its cap

1,400 waiting sessions each read five messages of 256 KiB ahead, unreserved, and took their coordinator past its cap.

Every message over 2 KiB is now reserved. One that the session has not asked for yet is read only if its memory can be borrowed. Otherwise it
stays in the socket until it is asked for, and only then can it fail with 53200.

Test: the reproduction. Cost: while memory is short, clients' sends wait sooner, and the reader does not see a goodbye behind an unread message.
