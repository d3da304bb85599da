//! Tasks without which a box is of no use. The runtime would swallow their panics, and the box would go on looking well.

use tokio::sync::Notify;

static DEATH: Notify = Notify::const_new();

/// Reports a panic of the thread or task that holds it.
pub struct Guard;

impl Drop for Guard {
    fn drop(&mut self) {
        if std::thread::panicking() {
            DEATH.notify_one();
        }
    }
}

pub async fn task<T>(work: impl Future<Output = T>) -> T {
    let _guard = Guard;
    work.await
}

/// Resolves once one of them has panicked. The process should then end, and be started again.
pub async fn died() {
    DEATH.notified().await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_panic_is_a_death() {
        let has_died = async || timeout(Duration::from_secs(1), died()).await.is_ok();
        tokio::spawn(task(async {})).await.unwrap();
        let stopped = tokio::spawn(task(std::future::pending::<()>()));
        assert!(!has_died().await);
        stopped.abort();
        assert!(!has_died().await);
        tokio::spawn(task(async { crate::Cpu::with_threads(1).brief(|| panic!("a bug")).await })).await.unwrap_err();
        assert!(has_died().await);
    }
}
