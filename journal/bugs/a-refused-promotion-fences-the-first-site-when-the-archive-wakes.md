# A refused promotion fenced the first site when the archive woke

- **Found by** an independent test.
- **How it showed.** While writes to the archive hung, `promote` was refused with no word of a fence. When the archive woke, the first site turned read-only, and no site took writes.
- **Cause.** A write of the fence that got no answer was taken for one that had not happened.
- **Fix.** The fence is sent only to an archive that has just taken another write. Any refusal after it was sent, or while the archive shows it, says that the first site may stop, and how to go on or back.
- **What is left.** A hang that begins between the two writes still leaves both sites read-only until an operator acts, though now a warned one. A write cannot be called back, and these lost:

  | Option | Why not |
  | --- | --- |
  | Delete the fence afterwards | The first site sees it within a second, and the delete may land before the write. |
  | A fence that expires | One that lands late would still be needed after `--accept-loss`, and its meaning would rest on two sites' clocks. |
  | The follower promotes itself when it finds its fence | The operator may have unfenced the first site by then, and both would take writes. |
- **Test.** The reproduction of this name, with all writes hanging and with only the fence.
- **Cost.** Two more requests for each promotion, and up to 3 s for a refusal. A follower must be allowed to write the object `probe`.
