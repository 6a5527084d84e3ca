//! What a caller is told when the task that was working for it ends without an answer.

use model::SqlError;
use tokio::task::JoinError;

/// Tasks are cancelled when their process stops, as it does after a failed flush. That is a fault to retry after.
/// Only a panic is a bug.
pub fn task_failed(error: JoinError) -> SqlError {
    match error.is_cancelled() {
        true => SqlError::interrupted("a process that the statement needs is stopping"),
        false => SqlError::internal(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use model::SqlState;

    use super::task_failed;

    #[tokio::test]
    async fn a_cancelled_task_is_a_retryable_fault() {
        let task = tokio::spawn(std::future::pending::<()>());
        task.abort();
        assert_eq!(task_failed(task.await.unwrap_err()).state, SqlState::SERIALIZATION_FAILURE);
    }
}
