# Sessions on every coordinator

All sessions ran in the leader's process, and a standby only forwarded bytes. So the leader's death ended all 300 of them, wherever they had connected, and
took their temporary tables and running reads along. [protocol.md](../docs/protocol.md) has the argument for what replaced this, under 14.

Each coordinator now runs its own sessions, and asks the leader only for what must be decided in one place.
