# Keeping finished work

A result that lost a segment after its first megabyte failed with 40001. It is now resumed: see `crates/dispatch/src/resume`.
