# A definition could not be prepared before the statements that make way for it

Found by an independent test of clients. Parse of CREATE TABLE gave 42P07 though a DROP was to run first. So did ALTER or CREATE INDEX give 42P01 before their CREATE TABLE had run.

- **Cause.** Parse bound the whole definition.
- **Fix.** CREATE TABLE AS is described by its query alone. For a statement that has no query, an error of binding waits for Execute, unless it is a refusal or concerns a parameter.
- **Test.** The reproduction of this name, and `a-definition-cannot-be-prepared-before-what-it-needs.py`.
- **Cost.** None.
