# An open transaction does not outlive one host once its mirror has been moved

It is open.

- **Found by** an independent test of faults.
- **How it shows.** After a planned move, with `status` healthy, the loss of the primary gives 40001.
- **Cause.** A new mirror gets open work only with the transaction's next statement on that segment.
- **Left to try.** Have the primary send every open transaction's work before the new mirror counts as whole.
- **Test.** The reproduction of this name.
