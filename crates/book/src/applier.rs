//! Applies commands, and refuses those that turn out to need a manifest.
//!
//! That shows only once a command has run, and a copy of the state for each would cost more than the command. So a copy
//! is kept for many, and they are applied again to undo one.

use xorcast_input::{self as input, Manifest, Sealed};

use crate::command::Verdict;
use crate::{Command, State};

const REPEATED_COMMANDS_MAX: usize = 256;
/// The rest are named when the command comes again.
const MANIFESTS_NAMED_MAX: usize = 256;

/// It must be made anew whenever the state changes by other means.
#[derive(Default)]
pub struct Applier(Option<(State, Vec<Command>)>);

impl Applier {
    pub fn apply(&mut self, state: &mut State, command: Command) -> Verdict {
        if state.input.manifests().next().is_none() {
            self.0 = None;
            return state.apply(command);
        }
        let (before, mut since) = self.0.take().unwrap_or_else(|| (state.clone(), Vec::new()));
        // The others are few, and may be large.
        let again = (command.is_idempotent() && since.len() < REPEATED_COMMANDS_MAX).then(|| command.clone());
        let (verdict, needed) = input::needed_by(|| state.apply(command));
        if needed.is_empty() {
            self.0 = again.map(|command| since.push(command)).map(|()| (before, since));
            return verdict;
        }
        *state = before;
        since.into_iter().for_each(|command| _ = state.apply(command));
        state.position += 1;
        Err(input::Refusal::Sealed(needed.iter().take(MANIFESTS_NAMED_MAX).map(|it| it.id).collect()).into())
    }
}

impl State {
    /// Brings a manifest's files into a copy of the state, to be read.
    pub fn unseal(&mut self, manifest: &Manifest, sealed: Sealed) {
        self.input.unseal(manifest, sealed, self.position);
    }
}
