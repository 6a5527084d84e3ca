# A long `name` in binary was cut

Found by an independent test of clients. A parameter of 70 bytes became one of 63, where PostgreSQL gives 42622.

- **Cause.** Binary input shared the rule for text, which cuts.
- **Fix.** It is refused.
- **Test.** The reproduction of this name.
- **Cost.** None.
