# ASOF JOIN USING ignored the collation of its last column

- **Found by** an independent test of queries.
- **How it showed.** Names under the ICU collation were matched by their bytes.
- **Cause.** USING built its comparison without the step that a written one gets.
- **Fix.** Both go through `LetterCases::compare`.
- **Tests.** The reproduction of this name.
- **Cost.** None.
