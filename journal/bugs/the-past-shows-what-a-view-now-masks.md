# The past showed what a view now masks

**Found by.** An independent test.

**Seen.** Under `ledgerline.as_of`, a view's reader got a column that the view had since been made to mask.

**Cause.** Old views and SECURITY DEFINER functions lent their owner's rights to their old text.

**Fix.** `Drift::check_hides_as_much` refuses one that has changed, or that reaches anything that has.

**Test.** The reproduction, and `cluster/undo/gate.rs`.

**Cost.** A role that has only the view cannot read moments before its last change.
