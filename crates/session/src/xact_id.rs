//! Transaction ids as clients see them: `pg_current_xact_id` before COMMIT, and `pg_xact_status` if its answer is lost.

use model::{Result, SqlError, SqlState, Term, TxnId, Value};
use protocol::TxnStatus;

use crate::provisions::Supply;

/// The low bits are the count, and the high ones the term. The log knows the nonce.
pub(crate) fn number(txn: TxnId) -> i128 {
    i128::from(txn.term.0 << TxnId::COUNT_BITS | txn.count())
}

/// `None` if the id is NULL, or too old to tell.
pub(crate) fn status(supply: &Supply, id: &Value) -> Result<Option<&'static str>> {
    let number = match id {
        Value::Null => return Ok(None),
        Value::Int(number) => u64::try_from(*number).ok(),
        Value::Text(text) => text.trim().parse().ok(),
        _ => None,
    };
    let invalid = |message| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message);
    let number = number.ok_or_else(|| invalid("that is not a transaction ID".to_owned()))?;
    // No leader has term 0. PostgreSQL reserves the ids 1 and 2 for what has always been committed.
    if number >> TxnId::COUNT_BITS == 0 {
        return Ok(matches!(number, 1 | 2).then_some("committed"));
    }
    let status = supply.transaction_status(Term(number >> TxnId::COUNT_BITS), number % (1 << TxnId::COUNT_BITS));
    Ok(match status.ok_or_else(|| invalid(format!("transaction ID {number} is in the future")))? {
        TxnStatus::InProgress => Some("in progress"),
        TxnStatus::Committed => Some("committed"),
        TxnStatus::Aborted => Some("aborted"),
        TxnStatus::Forgotten => None,
    })
}
