# A batch took a shared sequence's numbers column by column

- **Found by** an independent test.
- **How it showed.** A later statement got a lower number.
- **Cause.** A feed makes each call for all of its statements in turn.
- **Fix.** A statement that may call one sequence twice runs singly.
- **Test.** The reproduction of this name.
- **Cost.** Such batches are as slow as single statements.
