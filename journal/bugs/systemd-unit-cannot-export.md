# The documented systemd unit could not export

Found by reading, and not run: `DynamicUser=yes` implies `ProtectSystem=strict`, under which the load folder is read-only. The unit in deploy.md now has the two lines that an operator who exports must fill in.

Test: `the_documented_unit_says_how_to_make_the_load_folder_writable`. It only reads the unit, since the tests have no systemd.
