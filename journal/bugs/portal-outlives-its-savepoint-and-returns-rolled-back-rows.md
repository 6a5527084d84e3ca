# Portal outlives its savepoint and returns rolled back rows

- **Seen:** A portal outlived ROLLBACK TO.
- **Cause:** It knew only its transaction.
- **Fix:** It also knows how many savepoints came before it, as a cursor does.
- **Test:** The reproduction of this name, and `protocol::every_exchange_goes_as_it_does_with_postgresql`.
- **Cost:** None.
