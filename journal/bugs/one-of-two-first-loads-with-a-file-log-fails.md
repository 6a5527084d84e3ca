# One of two first loads with a file log failed

- **Found by** an independent test of loads.
- **How it showed.** Two loads started together before their log existed, and one gave 42P07.
- **Cause.** CREATE TABLE IF NOT EXISTS fails if another transaction creates the table meanwhile.
- **Fix.** That load has committed nothing yet, so it begins again, and finds the log.
- **Test.** The reproduction of this name.
- **Cost.** It lists the files twice.
