//! Tells a dead connection from a slow one. The answer to a ping waits behind a long message, and the library would hang up.

use std::future::poll_fn;
use std::pin::pin;

use rumqttc::{ConnectionError, Event, EventLoop, Outgoing, StateError};

pub struct Connection {
    events: EventLoop,
    /// Since the last ping.
    has_heard: bool,
}

impl Connection {
    pub fn new(events: EventLoop) -> Self {
        Self { events, has_heard: true }
    }

    /// Fails if nothing came between two pings. The library hides its socket, so bytes show only in that they wake this and
    /// complete no packet. Give it a task of its own, which nothing else wakes.
    pub async fn next(&mut self) -> Result<Event, ConnectionError> {
        let mut polls = 0;
        let event = {
            let mut event = pin!(self.events.poll());
            poll_fn(|context| {
                polls += 1;
                event.as_mut().poll(context)
            })
            .await?
        };
        // One poll begins the wait, and one ends it.
        self.has_heard |= polls > 2 || matches!(event, Event::Incoming(_));
        self.events.state.await_pingresp = false;
        if event == Event::Outgoing(Outgoing::PingReq) && !std::mem::take(&mut self.has_heard) {
            return Err(StateError::AwaitPingResp.into());
        }
        Ok(event)
    }
}
