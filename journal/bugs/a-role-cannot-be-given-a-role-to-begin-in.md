# A role cannot be given a role to begin in

This is open.

- **How it shows.** `ALTER ROLE deployer SET role = owners` fails with 42704.
- **Cause.** The current role is part of a session's identity, and not one of the settings that a role can keep.
- **Why it is not mended.** A coordinator of an earlier release would let such a role log in without taking the other, so storing it needs a new cluster version. That was not tried.
- **Test.** The reproduction, which is expected to fail.
