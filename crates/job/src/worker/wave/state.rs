//! How far a member has come in one wave. It owns no clock and no socket.
//!
//! ```text
//! Building --> Offered --Go--> Planning --> Queued --> Sending --> Sent
//!     |           |                |           |          |          |
//!     +---Close---+--> LeftOut     +-----------+--Close---+----------+--> Closed
//! ```
//!
//! Calls are not ordered, and any may come twice. An input that does not fit the state changes nothing.

use std::sync::Arc;

use xorcast_coding::Mask;

use crate::protocol::{Lengths, Load};

#[derive(Debug)]
pub enum State {
    /// It cuts its streams.
    Building,
    /// It has told the lengths of the streams that it holds.
    Offered(Vec<u32>),
    /// It has a part in the wave, and the coordinator expects its task.
    Begun(Arc<Lengths>, Step),
    /// The wave went on without it.
    LeftOut,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// It works out the XOR schedule.
    Planning,
    /// An earlier wave is still being sent.
    Queued(Load),
    Sending(Load),
    /// It only decodes.
    Sent(Load),
    /// No more packets will come. The members in `lagging` did not send all of theirs.
    Closed {
        lagging: Mask,
    },
}

pub enum Input {
    Built(Vec<u32>),
    Go(Lengths),
    Planned(Load),
    OnAir,
    AllSent,
    Close { lagging: Mask },
}

impl State {
    pub fn handle(&mut self, input: Input) {
        match (&mut *self, input) {
            (Self::Building, Input::Built(lengths)) => *self = Self::Offered(lengths),
            (Self::Offered(_), Input::Go(lengths)) => *self = Self::Begun(Arc::new(lengths), Step::Planning),
            (Self::Building | Self::Offered(_), Input::Close { .. }) => *self = Self::LeftOut,
            (Self::Begun(_, step), input) => *step = step.after(input),
            _ => {}
        }
    }

    /// `None` unless the member has a part in the wave.
    pub fn step(&self) -> Option<Step> {
        if let Self::Begun(_, step) = self { Some(*step) } else { None }
    }

    /// Whether it is known if the member has a part.
    pub fn is_decided(&self) -> bool {
        matches!(self, Self::Begun(..) | Self::LeftOut)
    }

    pub fn is_planned(&self) -> bool {
        self.is_decided() && !matches!(self.step(), Some(Step::Planning))
    }

    pub fn has_had_its_turn(&self) -> bool {
        matches!(self.step(), Some(Step::Sending(_))) || self.sends_no_more()
    }

    pub fn sends_no_more(&self) -> bool {
        matches!(self.step(), Some(Step::Sent(_))) || self.is_over()
    }

    pub fn is_over(&self) -> bool {
        matches!(self, Self::Begun(_, Step::Closed { .. }) | Self::LeftOut)
    }
}

impl Step {
    fn after(self, input: Input) -> Self {
        match (self, input) {
            (Self::Closed { .. }, _) => self,
            (_, Input::Close { lagging }) => Self::Closed { lagging },
            (Self::Planning, Input::Planned(load)) => Self::Queued(load),
            (Self::Queued(load), Input::OnAir) => Self::Sending(load),
            (Self::Queued(load) | Self::Sending(load), Input::AllSent) => Self::Sent(load),
            _ => self,
        }
    }

    pub fn load(self) -> Option<Load> {
        match self {
            Self::Queued(load) | Self::Sending(load) | Self::Sent(load) => Some(load),
            Self::Planning | Self::Closed { .. } => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn go() -> Input {
        Input::Go(Lengths { ready: 1, streams: Vec::new() })
    }

    fn after(inputs: impl IntoIterator<Item = Input>) -> State {
        let mut state = State::Building;
        [Input::Built(Vec::new())].into_iter().chain(inputs).for_each(|input| state.handle(input));
        state
    }

    #[test]
    fn a_close_that_overtakes_the_go_leaves_the_member_out_for_good() {
        let state = after([Input::Close { lagging: 0 }, go(), Input::Planned(Load::default())]);
        assert!(state.step().is_none() && state.is_planned() && state.sends_no_more());
    }

    #[test]
    fn a_member_that_is_closed_while_it_plans_keeps_its_part_and_the_first_verdict() {
        let [first, second] = [0b10, 0b01].map(|lagging| Input::Close { lagging });
        let state = after([go(), first, Input::Planned(Load::default()), Input::OnAir, second]);
        assert!(matches!(state.step(), Some(Step::Closed { lagging: 0b10 })), "{state:?}");
    }

    #[test]
    fn a_member_with_nothing_to_send_needs_no_turn() {
        assert!(!after([go(), Input::Planned(Load::default())]).has_had_its_turn());
        let state = after([go(), Input::Planned(Load::default()), Input::AllSent, go()]);
        assert!(state.has_had_its_turn() && state.sends_no_more() && !state.is_over());
    }
}
