//! A client asks several boxes, to find a live one soon. But each box that is handed a change proposes it, and each that is
//! asked for an output fetches it. Many copies make a slow grid slower. So the copies take turns.

use std::time::Duration;

use parking_lot::Mutex;
use reqwest::{RequestBuilder, StatusCode};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};
use xorcast_node::http::{POSITION_HEADER, POSITION_WANTED};

use super::{Miss, json, parsed, successful};

/// A turn ends with its answer, or after this. Each that has no answer in time doubles it.
const FIRST_TURN: Duration = Duration::from_millis(500);
const TURN_MAX: Duration = Duration::from_secs(4);

/// Of the copies of one request. It has the end and the length of the last, unless that was answered.
#[derive(Default)]
pub(super) struct Turns(Mutex<Option<(Instant, Duration)>>);

impl Turns {
    /// The box acts only once it has been sent back a position of the log, which shows that we were still waiting then.
    /// One of release 0.8.0 acts at once.
    pub async fn in_order<T: DeserializeOwned>(&self, request: impl Fn() -> RequestBuilder) -> Result<T, Miss> {
        loop {
            let response = request().header(POSITION_HEADER, POSITION_WANTED).send().await?;
            let is_asked_back = response.status() == StatusCode::PRECONDITION_REQUIRED;
            let Some(position) = response.headers().get(POSITION_HEADER).filter(|_| is_asked_back) else {
                return parsed(successful(response).await?).await;
            };
            if let Some(answer) = self.take(json(request().header(POSITION_HEADER, position))).await {
                return answer;
            }
        }
    }

    /// `None` once another copy's turn is over.
    pub async fn take<T>(&self, copy: impl Future<Output = T>) -> Option<T> {
        let last = *self.0.lock();
        if let Some((end, _)) = last.filter(|&(end, _)| Instant::now() < end) {
            sleep_until(end).await;
            return None;
        }
        let length = last.map_or(FIRST_TURN, |(_, length)| TURN_MAX.min(length * 2));
        let own = (Instant::now() + length, length);
        *self.0.lock() = Some(own);
        let answer = copy.await;
        self.0.lock().take_if(|last| *last == own);
        Some(answer)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::super::HEDGE_DELAY;
    use super::*;

    /// When each of six copies is handed over, in ms, if an answer takes so long.
    async fn handed_at(answer_time: Duration) -> Vec<u128> {
        let (turns, began, times) = (Turns::default(), Instant::now(), Mutex::new(Vec::new()));
        let hand_over = async || {
            times.lock().push(began.elapsed().as_millis());
            sleep(answer_time).await
        };
        let copy = async |number| {
            sleep(HEDGE_DELAY * number).await;
            while turns.take(hand_over()).await.is_none() {}
        };
        join_all((0..6).map(copy)).await;
        times.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn copies_that_have_no_answer_thin_out_and_one_that_has_holds_up_none() {
        assert_eq!(handed_at(Duration::from_secs(60)).await, [0, 500, 1_500, 3_500, 7_500, 11_500]);
        assert_eq!(handed_at(HEDGE_DELAY / 2).await, [0, 200, 400, 600, 800, 1_000]);
    }
}
