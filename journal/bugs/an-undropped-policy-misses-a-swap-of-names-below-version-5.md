# An undropped policy misses a swap of names below cluster version 5

- **Found by** the work on [a swap and an ATTACH](an-undropped-policy-reads-another-column-after-a-swap-and-an-attach.md).
- **How it shows.** A table comes back from a moment below version 5, and two columns that its policy reads have since swapped names. That gives 42703. If an ATTACH or EXCHANGE below version 5 has also renumbered them, the policy can read the other column.
- **Cause.** The catalog of version 4 cannot hold the record of a renumbering. A swap of both names and numbers leaves the columns looking as they did.
- **Tried.** Refusing wherever name and number disagree, which is in place and misses that case. Refusing every such table of version 4 would refuse plain use.
- **Considered.** Compare each catalog between that moment and now. The refusal also holds at version 5 for a moment at which the database had no table of that version: the timeline could give a moment's version instead.
- **Fix.** [A table that has kept a storage](../trusting-the-past.md#columns-from-before-version-5) is followed by number, and any other is refused.
- **Test.** The reproduction of this name.
