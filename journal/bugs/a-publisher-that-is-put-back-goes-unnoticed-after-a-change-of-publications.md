# A change of publications hid a rewind

- **Found by** an independent test.
- **How it showed.** The subscription went on with a row that the publisher had lost.
- **Cause.** The change forgot the last transaction.
- **Fix.** It is kept, with the publications that gave it, and is checked by those.
- **Test.** The reproduction of this name.
- **Cost.** A second stream at a reconnection, until the slot has passed the change. Version 6 still forgets.
