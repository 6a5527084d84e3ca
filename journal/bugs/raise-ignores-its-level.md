# RAISE ignored its level

- **How it showed.** `RAISE WARNING ... USING ERRCODE` reached the client as a notice, and so did `RAISE INFO`. `client_min_messages` was accepted, but hid no notice and showed no `RAISE LOG` or `DEBUG`.
- **Cause.** A notice was only an error that is not fatal, and its severity was guessed from its code.
- **Fix.** A notice has a severity, and RAISE heeds the setting. Ledgerline's own notices still do not: a dump sets it to `warning`, and whoever restores one must learn which keys are hints.
- **Test.** The reproduction.
- **Cost.** None.
