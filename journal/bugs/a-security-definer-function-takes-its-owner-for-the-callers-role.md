# A SECURITY DEFINER function took its owner for the caller's role

- **Found by** an independent test of definitions and rights.
- **How it showed.** A policy that asked `current_setting('role')` showed the owner's rows. `is_superuser` was the owner's too.
- **Cause.** The owner was kept in the field of SET ROLE.
- **Fix.** It has a field of its own. `set_config` asks that one whether it may change a superuser's setting.
- **Tests.** The reproduction of this name.
- **Cost.** None.
