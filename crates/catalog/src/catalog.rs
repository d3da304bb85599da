//! The handle that the rest of a box uses.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::DropGuard;
use xorcast_log::foreign::Coded;
use xorcast_log::{Haste, ReplicatedLog};
use xorcast_model::cbor::{self, Cbor};
use xorcast_model::{Cpu, vital};
use xorcast_net::Link;
use xorcast_store::Disk;

use crate::application::Hooks;
use crate::listed::Listed;
use crate::machine::{Machine, Verdict};
use crate::manifests::{Manifests, needed_for};
use crate::message::{Reply, Request};
use crate::reads::Read;
use crate::{
    Applied, Asker, Command, Config, Error, Interest, Job, Leadership, Owner, Refusal, Result, Rules, holders, input,
    service,
};

const CHANGED_RESULTS_MAX: usize = 1_024;

/// It also has the methods of its log. Its tasks stop when the last clone is dropped.
#[derive(Clone)]
pub struct Catalog {
    shared: Arc<Shared>,
    haste: Haste,
    _stop: Arc<DropGuard>,
}

pub(crate) struct Shared {
    pub log: ReplicatedLog,
    pub changed_results: mpsc::Sender<Owner>,
    /// Of the latest term in which this box served.
    interest: Mutex<Option<(u128, Arc<Interest>)>>,
    listed: Mutex<Listed>,
    /// Held while a long answer is made, and is on its way.
    pub long_read: Arc<tokio::sync::Mutex<()>>,
    pub manifests: Arc<Manifests>,
    pub amnesia: Arc<crate::amnesia::Amnesia>,
}

impl Shared {
    pub fn serving(&self, log: xorcast_log::Leadership) -> Leadership {
        let latest = &mut *self.interest.lock();
        latest.take_if(|(term, _)| *term < log.term());
        let at_opening = || (log.term(), Arc::new(log.state(|Machine(state, _)| Interest::at_opening(state))));
        let interest = latest.get_or_insert_with(at_opening).1.clone();
        let (changed_results, manifests) = (self.changed_results.clone(), self.manifests.clone());
        Leadership { log, changed_results, interest, manifests, cpu: self.log.context.cpu.in_background() }
    }

    async fn tend_holders(self: Arc<Self>, mut changed: mpsc::Receiver<Owner>) {
        loop {
            let lead = self.serving(self.log.lead().await);
            tokio::select! { biased;
                () = lead.lost() => {}
                never = holders::tend(&lead.context, &lead, &mut changed) => never,
                never = crate::outdated_results::have_noted(lead.clone()) => never,
                never = crate::reviews::resume(lead.clone()) => never,
            }
        }
    }
}

impl Deref for Catalog {
    type Target = ReplicatedLog;

    fn deref(&self) -> &ReplicatedLog {
        &self.shared.log
    }
}

impl Catalog {
    /// What this box may send and store. It never goes back, but lags behind the log until the box hears the leader.
    pub fn rules(&self) -> Rules {
        Rules::of(self.shared.log.context.cluster_version())
    }

    /// Keeps its files in the disk's folder `catalog`. The voters follow the link's grid.
    pub fn start(link: Link, disk: Arc<dyn Disk>, cpu: Cpu, config: Config) -> Self {
        let hooks = Arc::new(Hooks::default());
        let (amnesia, log) = (hooks.amnesia.clone(), ReplicatedLog::start(link, disk, cpu, config, hooks));
        let (stop, (changed_results, changed)) = (log.context.stop.clone(), mpsc::channel(CHANGED_RESULTS_MAX));
        let (interest, listed, long_read, manifests) = Default::default();
        let shared = Arc::new(Shared { log, changed_results, interest, listed, long_read, manifests, amnesia });
        let served = shared.clone();
        shared.log.serve(move |from, request| service::answer(served.clone(), from, request));
        tokio::spawn(stop.clone().run_until_cancelled_owned(vital::task(shared.clone().tend_holders(changed))));
        Self { shared, haste: Haste::Prompt, _stop: Arc::new(stop.drop_guard()) }
    }

    /// Call it once, and keep the clock. A forced recovery needs it.
    pub fn tell_time_by(&self, clock: &Arc<crate::GridClock>) {
        _ = self.shared.amnesia.clock.set(Arc::downgrade(clock));
    }

    pub fn manifests(&self) -> &Manifests {
        &self.shared.manifests
    }

    /// For reads that every box makes again and again. They are as fresh as any, but may wait a few seconds for company.
    pub fn unhurried(&self) -> Self {
        Self { haste: Haste::Unhurried, ..self.clone() }
    }

    /// Returns once a majority of the voters has fsynced the command, and a box that does not vote has witnessed it. It
    /// takes effect before that, and at most once, however often it has to be sent. The time that its bytes take to
    /// reach the voters is added to the deadline.
    pub async fn propose(&self, command: Command, deadline: Instant) -> Result<Applied> {
        let (haste, short) = self.shared.listed.lock().begin(&command);
        if let Some(asked) = Asker::with_condition(&command, self.rules()) {
            return self.propose_as_it_is(&asked, haste, deadline).await.inspect(|_| Asker::note_success());
        }
        if let Some(short) = short {
            match self.propose_as_it_is(&short, haste, deadline).await {
                Err(Error::Refused(Refusal::Input(input::Refusal::NeedsWholeReceipt))) => {}
                outcome => return outcome,
            }
        }
        self.propose_as_it_is(&command, haste, deadline).await.inspect(|_| self.shared.listed.lock().note(&command))
    }

    async fn propose_as_it_is(&self, command: &Command, haste: Haste, mut deadline: Instant) -> Result<Applied> {
        let (log, encoded) = (&self.shared.log, crate::entry::encode(command, self.rules()));
        let (applied, entry) = loop {
            let (verdict, entry) = match comes_from_every_box(command) {
                true => log.propose_gathered(encoded.clone(), haste, &mut deadline).await?,
                false => log.propose(encoded.clone(), &mut deadline).await?,
            };
            let verdict: Verdict = cbor::decode(&verdict)?;
            let Some(ids) = needed_for(&verdict) else { break (verdict?, entry) };
            let unsealed: Result<(), String> = self.ask_leader(&Request::Unseal(ids.to_vec()), deadline).await?;
            unsealed.map_err(Error::Unavailable)?;
        };
        // A longer wait is for the leader's queue. Where no box can witness, it would only hold up the next command.
        self.secure(entry, command.is_input(), deadline.min(self.deadline())).await?;
        Ok(applied)
    }

    /// Waits until the job has ended. At the deadline it gives the job as last seen, which is still running.
    pub async fn wait_for_job(&self, id: String, deadline: Instant) -> Result<Job> {
        let mut seen = self.job(id.clone(), deadline).await?.ok_or_else(|| Refusal::NoJob(id.clone()))?;
        while seen.is_running()
            && let Ok(Some(job)) = self.ask_leader(&Request::WaitForJob(id.clone()), deadline).await
        {
            seen = job;
        }
        Ok(seen)
    }

    /// Resolves when this box leads and has applied the whole log.
    pub async fn lead(&self) -> Leadership {
        self.shared.serving(self.shared.log.lead().await)
    }

    /// The same, if it does now.
    pub fn leading(&self) -> Option<Leadership> {
        Some(self.shared.serving(self.shared.log.leadership()?))
    }

    /// Runs `duty` whenever this box leads, and drops it when the lead is lost. It never returns.
    pub async fn while_leading<F: Future<Output = ()>>(&self, duty: impl Fn(Leadership) -> F) {
        loop {
            let lead = self.lead().await;
            tokio::select! { biased;
                () = lead.lost() => {}
                () = duty(lead.clone()) => {}
            }
        }
    }

    /// [`ReplicatedLog::found`]
    pub async fn found(&self, key: Option<u64>, deadline: Instant) -> Result<()> {
        Ok(self.shared.log.found(key, deadline).await?)
    }

    /// [`ReplicatedLog::force_recovery`]
    pub async fn force_recovery(&self, deadline: Instant) -> Result<()> {
        Ok(self.shared.log.force_recovery(deadline).await?)
    }

    pub(crate) async fn read<T: Cbor>(&self, read: Read, deadline: Instant) -> Result<T> {
        let is_gathered = self.haste == Haste::Unhurried || read.is_one_lookup();
        let is_long = read.may_be_long();
        let (mut met, request) = (self.met(), Request::Read(read));
        loop {
            let met_before = *met.borrow_and_update();
            let (answer, Coded(leader)): (Reply, _) = match is_gathered {
                _ if is_long => self.ask_leader_for_much(&request, deadline).await?,
                true => self.ask_gathered(&request, self.haste, deadline).await?,
                false => self.ask_leader(&request, deadline).await?,
            };
            // A box sweeps what is unlisted. So the log must first have had all the results that this box holds.
            if met_before == Some(leader) || !matches!(request, Request::Read(Read::unlisted { .. })) {
                let Coded(answer) = answer.map_err(Error::Unavailable)??;
                return Ok(cbor::decode_compressed(&answer)?);
            }
            if timeout_at(deadline, met.changed()).await.is_err() {
                return Err(Error::Unavailable("this box has yet to hand in its results to the log".into()));
            }
        }
    }
}

fn comes_from_every_box(command: &Command) -> bool {
    let Command::Input(command) = command else { return false };
    command.is_idempotent() || command.opens_a_spool() || matches!(command, input::Command::NoteSpills { .. })
}
