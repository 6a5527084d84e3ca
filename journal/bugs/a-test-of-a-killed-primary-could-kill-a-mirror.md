# A test of a killed primary could kill a mirror

- **Seen:** `a_primary_killed_in_the_middle_of_a_load_doubles_and_drops_nothing` failed once in CI: a load that it expected to fail with 40001 succeeded.
- **Cause:** The test's. It chose its victim as soon as the cluster was healthy, while a stand-in was still the primary. The logs show that the role went home just afterwards, before the load's job began.
  So a mirror was killed, and the load was right to succeed.
- **Fix:** The test waits until the role is home, and kills that primary. Its loads, limits and assertions are unchanged, and the product is too.
  An independent review confirmed that the test was wrong, and that the new one is as strict.
