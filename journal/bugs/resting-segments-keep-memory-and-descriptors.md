# Resting segments kept memory and descriptors

- **Seen:** In `faults --soak 25 --seed 770302`, resting copies went from about 65 MiB to 115, and one from 26 descriptors to 52. Run again, each copy moved between two levels from round to round, with no trend: 60 to 85 MiB or 110 to 135, and 25 to 32 descriptors or 50 to 80.
- **Cause:** No leak. Freed pages were given back only if they were over half of the heap, and only at a look 5 to 10 s after the last query. The cache of footers also kept those of removed files.
  A mirror that had answered a query kept its files open for good, and its connections for rows for 30 s.
- **Fix:** A process that has had no query for two seconds gives back all freed pages. Each second, a copy drops the footers of files that are gone, and closes the files that nobody has read.
  A connection for rows is closed after 4 to 6 idle seconds, once a call on it has shown that the peer has read everything.
- **Tests:** `memory/tests/rest.rs`, and `sharing/a-mirror-that-has-answered-keeps-its-descriptors.py`. The footers have `tidying_drops_the_cached_footer_of_a_file_that_nothing_names_any_more`.
- **Cost:** The first query after a pause of a few seconds faults its pages in again, and dials and opens what it needs.
- **Result:** The same soak passed with its limits unchanged, on an unoptimised build and a very busy machine: 44 faults, and every resting copy had 54 to 79 MiB and 16 to 32 descriptors.
