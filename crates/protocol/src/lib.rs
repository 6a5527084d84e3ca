//! Pure state machines for commit, mirroring and membership.
