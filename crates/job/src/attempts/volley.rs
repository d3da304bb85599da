//! Questions that a box asks all at once. They share the air, and so are all late together if any is.

use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::lag::until_rest_lag;

/// So many may be faulty among any number.
const FEW: usize = 2;

pub struct Volley {
    size: usize,
    unanswered: watch::Sender<usize>,
    began: Instant,
}

impl Volley {
    pub fn new(size: usize) -> Self {
        Self { size, unanswered: watch::Sender::new(size), began: Instant::now() }
    }

    pub fn note_answer(&self) {
        self.unanswered.send_modify(|it| *it = it.saturating_sub(1));
    }

    /// Resolves once a few lag well behind the rest, and `least` has passed. Until then pings would only delay the answers.
    pub async fn until_few_lag(&self, least: Duration) {
        let mut unanswered = self.unanswered.subscribe();
        until_rest_lag(self.began, unanswered.wait_for(|&it| it <= FEW.max(self.size / 4)).map(drop), Duration::ZERO)
            .await;
        sleep_until(self.began + least).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn nobody_lags_while_many_are_unanswered_however_long_that_takes() {
        let volley = Volley::new(12);
        (0..8).for_each(|_| volley.note_answer());
        assert!(timeout(Duration::from_secs(60), volley.until_few_lag(Duration::ZERO)).await.is_err());
        volley.note_answer();
        volley.until_few_lag(Duration::ZERO).await;
        assert_eq!(volley.began.elapsed(), Duration::from_secs(75));
    }
}
