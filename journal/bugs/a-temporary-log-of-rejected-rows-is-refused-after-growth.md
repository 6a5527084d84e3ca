# A temporary log of rejected rows was refused after growth

- **Found by** an independent test of growth.
- **How it showed.** Once a host had been added, each load with LOG ERRORS into an older temporary log gave 42809.
- **Cause.** A log must lie on every segment, but the mover passed over all temporary tables.
- **Fix.** It widens a temporary log as it does any other. No row moves.
- **Cost.** One commit for each such log.
- **Test.** The reproduction of this name.
