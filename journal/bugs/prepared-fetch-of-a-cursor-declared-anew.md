# Prepared fetch of a cursor declared anew

- **Seen:** A prepared FETCH failed once its cursor was declared again with other columns.
- **Cause:** Its columns were fixed at Parse.
- **Fix:** Each Bind takes the cursor's.
- **Test:** `protocol::every_exchange_goes_as_it_does_with_postgresql`.
- **Cost:** None.
