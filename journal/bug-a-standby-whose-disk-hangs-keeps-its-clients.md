# A standby whose disk hung kept its clients

**Showed.** A session that spilled there waited for as long as the disk hung.

**Cause.** A standby noticed only a log that lacked commits, and only while something committed.

**Fix.** Coordinators watch and try their disks as copies do. After 10 s the leader finds it unfit, and it ends its sessions. After 20 s it shuts its sockets and exits, which also ends those whose threads are stuck.

**Test.** The reproduction.

**Cost.** It is out of the majority until its disk works and it has rejoined.
