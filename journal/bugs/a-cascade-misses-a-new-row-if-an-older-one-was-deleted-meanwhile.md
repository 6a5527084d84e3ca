# A cascade missed a new row if an older one was deleted meanwhile

- **Found by** a review of the fix for keys that change hands.
- **How it showed.** A row passed to its key's new holder.
- **Cause.** A late referrer was excused if the key had no more referrers than before, which is needed only where old ones remain.
- **Fix.** Only NO ACTION counts them. Under any other action a remaining referrer is late.
- **Tests.** The reproduction of this name.
- **Cost.** Deleted and updated keys are looked at in a query each.
