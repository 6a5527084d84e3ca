# The clients of a frozen coordinator waited for ever

**Showed.** The cluster carried on, but the kernel kept their connections open.

**Cause.** Nothing ended a frozen process.

**Fix.** Its host kills it after 45 checks in a row, a second apart, in which it neither answered nor had a runnable thread.

**Test.** The reproduction.

**Cost.** A coordinator that is stopped in a debugger is killed too. Two small calls a second on its host.
