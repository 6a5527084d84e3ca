# `up` panics when its output is closed

- **Seen:** `ledgerline up --detach | head -1` panicked with "Broken pipe", though the cluster was up.
- **Cause:** Rust ignores SIGPIPE, so `println!` gets an error, and panics.
- **Fix:** `up` ignores a failure to print how to connect. Other commands still use `println!`.
- **Test:** The reproduction of this name.
- **Cost:** None.
