# A handler missed what a called function raised

- **How it showed.** `WHEN OTHERS` did not catch a called routine's `RAISE ... USING ERRCODE = 'feature_not_supported'`, nor one of the classes 08, 53, 54, 57 and XX, nor 40001.
  Such a call with constant arguments also failed a query in which no row needed it. And any error of such a call reached its handler, or the client, without its detail and hint.
- **Cause.** Handlers let pass what only Ledgerline would raise, and knew that a RAISE had made an error only within its own routine. A call that fails before planning left only its code and message in the plan.
- **Fix.** A statement remembers the errors that its RAISEs made last, by a hash of code and message. A flag on the error would have changed a stored format. The plan has the detail and hint too.
- **Test.** The reproduction.
- **Cost.** None.
