//! The log's hooks into the catalog.

use std::io;
use std::time::Duration;

use async_trait::async_trait;
use tokio::sync::Mutex;
use xorcast_log::{
    Application, Context, LeaderId, Leadership, Message, NoAnswer, StateMachine, Unversioned, Witnessed,
};
use xorcast_model::{NodeId, cbor};
use xorcast_net::{Class, Service};

use crate::hand_in::HandIn;
use crate::held_cautions::HeldCaution;
use crate::machine::{Legacy, Machine, Verdict};
use crate::message::Request;
use crate::{State, entry};

const KEEPER_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Hooks {
    hand_in: Mutex<HandIn>,
    first_words: crate::outdated_results::FirstWords,
    pub amnesia: std::sync::Arc<crate::amnesia::Amnesia>,
}

#[async_trait]
impl Application for Hooks {
    fn service(&self) -> Option<Service> {
        Some(Request::SERVICE)
    }

    fn new_state(&self) -> Box<dyn StateMachine> {
        Box::new(Machine::new(State::default()))
    }

    fn load_state(&self, saved: &[u8]) -> io::Result<Box<dyn StateMachine>> {
        let state: State = cbor::decode(saved)?;
        state.input().check()?;
        Ok(Box::new(Machine::new(state)))
    }

    fn load_unversioned(&self, snapshot: Option<&[u8]>) -> io::Result<Box<dyn Unversioned>> {
        let replica = snapshot.map(xorcast_legacy::Replica::from_snapshot).transpose()?;
        Ok(Box::new(Legacy(replica.unwrap_or_default())))
    }

    /// Has boxes hold the command's caution, if it has one, and word of the results that it has outdated.
    async fn before_answer(&self, leadership: &Leadership, command: &[u8], verdict: &[u8]) -> Result<(), NoAnswer> {
        let (Ok(command), Ok(Ok(_))) = (entry::decode(command), cbor::decode::<Verdict>(verdict)) else {
            return Ok(());
        };
        self.first_words.have_noted(leadership, &command).await;
        let (caution, missed) = leadership.state(|Machine(state, _)| state.with_files(|it| it.caution_after(&command)));
        // The command has just had these files brought back, so this is a retry that comes minutes late.
        let Some(caution) = missed.is_empty().then_some(caution).ok_or(NoAnswer::TimedOut)? else { return Ok(()) };
        let (context, only_keeper) = (&leadership.context, caution.only_keeper());
        let request = Request::HoldCaution(HeldCaution { entry: leadership.applied(), caution });
        // A log forgets only when its voters' disks do.
        let Some(keeper) = only_keeper.filter(|keeper| !leadership.voters().contains(keeper)) else {
            return leadership.have_most_boxes_note(request).await.then_some(()).ok_or(NoAnswer::TimedOut);
        };
        // A box whose disk fails must still be able to deliver.
        _ = context.call_within::<()>(context.pace.stretch(KEEPER_WAIT_MAX), keeper, Class::Control, &request).await;
        Ok(())
    }

    async fn end_recovery(&self, leadership: &Leadership, heard: &[NodeId]) -> xorcast_log::Result<()> {
        self.amnesia.end_recovery(leadership, heard).await
    }

    async fn hand_in(
        &self,
        context: &Context,
        leader: LeaderId,
        witnessed: Option<Witnessed>,
        job_ids: &[String],
    ) -> Result<(), NoAnswer> {
        self.hand_in.lock().await.resume(context, leader, witnessed, job_ids).await
    }
}
