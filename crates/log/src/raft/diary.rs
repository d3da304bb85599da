//! An application for tests. Its state is its commands, one after the other, and a verdict is the state so far.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Application, Context, LeaderId, Leadership, NoAnswer, Outcome, StateMachine, Unversioned};

/// Stands for a bug in an application.
pub const FATAL_COMMAND: &[u8] = b"a command that no voter can apply";

#[derive(Default)]
pub struct Diary(Vec<u8>);

impl StateMachine for Diary {
    fn apply(&mut self, command: &[u8]) -> io::Result<Outcome> {
        assert_ne!(command, FATAL_COMMAND);
        self.0.extend_from_slice(command);
        let verdict = Bytes::from(self.0.clone());
        Ok(Outcome { memo: Some(verdict.clone()), verdict })
    }

    fn repeat(&self, _: &[u8], memo: &Bytes) -> io::Result<Bytes> {
        Ok(memo.clone())
    }

    fn begin_epoch(&mut self, _: u64) {}

    fn fork(&self) -> Box<dyn StateMachine> {
        Box::new(Self(self.0.clone()))
    }

    fn save(&self, snapshot: &mut Vec<u8>) {
        snapshot.extend_from_slice(&self.0);
    }
}

#[async_trait]
impl Application for Diary {
    fn new_state(&self) -> Box<dyn StateMachine> {
        self.fork()
    }

    fn load_state(&self, saved: &[u8]) -> io::Result<Box<dyn StateMachine>> {
        Ok(Box::new(Self(saved.into())))
    }

    fn load_unversioned(&self, _: Option<&[u8]>) -> io::Result<Box<dyn Unversioned>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn before_answer(&self, _: &Leadership, _: &[u8], _: &[u8]) -> Result<(), NoAnswer> {
        Ok(())
    }

    async fn hand_in(
        &self,
        _: &Context,
        _: LeaderId,
        _: Option<crate::Witnessed>,
        _: &[String],
    ) -> Result<(), NoAnswer> {
        Ok(())
    }
}
