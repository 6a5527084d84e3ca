# A dismissed administrator undid a new password

- **Seen:** By an independent review. A role set another's password in an open transaction, lost CREATEROLE, and committed after that password had been reset. Its password stood. 220bd883 gave 40001.
- **Cause:** The last password to commit stood, whoever had set it.
- **Fix:** A session may replace a password that it has not seen only if it may still alter other roles. Any other gets 40001.
- **Test:** `rights::a_dismissed_administrators_open_transaction_does_not_undo_a_new_password`.
- **Cost:** Of two sessions of an ordinary role that change its password at once, one may get 40001.
