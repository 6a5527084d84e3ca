# Spool puts its first rows last under memory pressure

**How it showed.** Under memory pressure a recursion's first rows came after later ones.

**Cause.** A spool that had begun its file appended the batches that it gave up to that file.

**Fix.** They go to a file of their own, which is read first. It costs one more spill file.

**Test.** `bugs/queries/spool-puts-its-first-rows-last-under-memory-pressure.py`, and `rows_keep_their_order_when_memory_is_taken_back_after_the_file_was_begun`, which stages the moment.
