//! A client's statements and transactions: plan, admit, dispatch, reply.
