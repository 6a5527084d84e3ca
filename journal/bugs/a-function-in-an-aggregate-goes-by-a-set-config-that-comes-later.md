# A function in an aggregate went by a `set_config` that comes later

- **Found by** a review of the fix for [`set_config` in views](a-set-config-in-a-view-misses-a-function-that-cannot-be-compiled.md). No release had this.
- **How it showed.** A call in an aggregate, a window or a key was given the setting of an output to its left. An equal call in an outer query shared its result.
- **Cause.** The order of the text was taken for the order of computing.
- **Fix.** An output that is a key, or has an aggregate or a window, is bound as if it came first. Calls share a result only if the same changes precede them.
- **Test.** The regression of this name.
- **Cost.** A call that stands beside an aggregate in one output misses the change, as it did before.
