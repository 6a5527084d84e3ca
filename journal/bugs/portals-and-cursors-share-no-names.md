# Portals and cursors shared no names

- **How it showed.** Execute could not read a declared cursor, nor FETCH a bound portal (34000).
- **Cause.** The connection keeps the portals, and the session keeps the cursors.
- **Fix.** A portal that SQL fetches from hands its rows to a cursor of its name, and Execute reads any cursor. CLOSE and the protocol's Close end either, and neither can take the other's name.
- **Tests.** The reproduction; `every_exchange_goes_as_it_does_with_postgresql`.
- **Cost.** None.
- **Later.** A function's statements [see the client's portals too](function-cannot-fetch-from-a-portal.md).
