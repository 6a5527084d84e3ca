# Installing in five steps

## The problem

A secure cluster of six hosts took 21 steps: build and copy the program, write a file and a unit by hand, make the secrets, and place each with the right owner and mode. Nothing ran the documented unit.

## What was chosen

The five steps are install, `configure`, copy, start and `init`. Three changes to the product removed the others:

- `ledgerline configure ADDRESS...` writes the file and makes the secrets.
- A host finds its name by binding each address of the file. So one unit fits every machine, whatever its hostname.
- The unit reads both files from one folder, and gets the secret by `LoadCredential`. So one `scp` as root is enough, with no `chown`.

`scripts/package` stages one tree, and hands it to `dpkg-deb` and `tar`.

## What lost, by reasoning

| Option | Why not |
| --- | --- |
| `cargo-deb` | It is one more tool to compile, and the tarball would need a second list of files. |
| Secrets inside `cluster.toml` | It saves no step, and the file could no longer be shown or kept in version control. |
| Hosts fetch their secrets with a token | The token must be copied instead, and a port would have to answer strangers. |
| `configure` copies and starts by ssh | Sites have their own tools for that, and a shell loop is one line. |
| The package starts or restarts the service | A new host has no file yet, and a running one should be drained first. |
| `DynamicUser` | A `--disk` or an archive folder needs an owner that stays the same. |

## What a newcomer stumbled on

An independent review installed six hosts from the docs, with `apt-get` and `systemctl enable` in a mount namespace for each, and counted five kinds of step.
`status` on a host that awaits the founding says to run `init`, but `init` there did not find `/etc/ledgerline/member.toml`. It now looks there too.

## What the test does not show

The test installs with `dpkg --root`, and runs the unit's command line as its user in a chroot. `systemd-analyze verify` reads the unit, but no systemd runs it.
So its sandbox settings, `LoadCredential`, and the `systemctl` calls of the package's scripts are untested.
