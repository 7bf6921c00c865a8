//! Slow work, kept off the services' thread.

/// Runs blocking work, such as a write or a call to a full node, off the services' thread.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    finished(tokio::task::spawn_blocking(work).await).await
}

/// Passes a panic on. Work is cancelled only when the node stops, and then its caller is about to be dropped too.
pub async fn finished<T>(result: Result<T, tokio::task::JoinError>) -> T {
    match result.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_)) => std::future::pending().await,
    }
}
