//! The real state as a large grid has it, with every file in a manifest between any two commands. The model knows nothing
//! of that, and must agree all the same.

use std::collections::BTreeMap;

use xorcast_book::{Applied, Applier, Command, Refusal, State};
use xorcast_input::{self as input, Position, Sealed, Sealing, Stored};
use xorcast_model::{Cell, Design, Digest, Object, ObjectId, Placement};

#[derive(Clone, Default)]
pub struct SealedState {
    pub state: State,
    stored: BTreeMap<Digest, Vec<u8>>,
}

impl SealedState {
    pub fn apply(&mut self, command: Command) -> Result<Applied, Refusal> {
        let applier = &mut Applier::default();
        let verdict = loop {
            match applier.apply(&mut self.state, command.clone()) {
                Err(Refusal::Input(input::Refusal::Sealed(ids))) => {
                    ids.into_iter().for_each(|id| self.unseal(applier, id))
                }
                verdict => break verdict,
            }
        };
        let outlived = Vec::from_iter(self.state.input().outlived_manifests().map(|it| it.id));
        outlived.into_iter().for_each(|id| self.unseal(applier, id));
        let seen = self.state.clone();
        for draft in seen.input().drafts(i64::MAX, Position::MAX, seen.position()) {
            let bytes = seen.input().contents_of(&draft).to_bytes();
            let stored = Stored { object: object(self.state.position()), digest: Digest::of(&bytes) };
            self.stored.insert(stored.digest, bytes.into());
            self.change(applier, Sealing::Seal(draft, stored));
        }
        verdict
    }

    fn unseal(&mut self, applier: &mut Applier, id: Position) {
        let digest = self.state.input().manifest(id).expect("the state has just named it").stored.digest;
        self.change(applier, Sealing::Unseal(id, self.stored[&digest].clone()));
    }

    fn change(&mut self, applier: &mut Applier, change: Sealing) {
        assert_eq!(applier.apply(&mut self.state, input::Command::Sealing(change).into()), Ok(Applied::Changed));
    }

    /// As the leader reads it.
    pub fn unsealed(&self) -> State {
        let mut state = self.state.clone();
        for manifest in self.state.input().manifests() {
            let bytes = &self.stored[&manifest.stored.digest];
            state.unseal(manifest, Sealed::open(&manifest.stored, bytes).expect("they are its bytes"));
        }
        state
    }
}

fn object(position: Position) -> Object {
    let cell = Cell { members: Vec::new(), design: Design::Subsets { r: 1 } };
    let placement = Placement { cell, first_slot: 0, k: 1, shards: 0, keepers: Vec::new() };
    Object { id: ObjectId(!position), digest: Digest::default(), chunks: 0, bytes: 0, placement, excerpt: None }
}
