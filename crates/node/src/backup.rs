//! A box's part in a backup and a restore. The operator's program leads both.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use xorcast_backup::{Content, Kind, Placing, Snapshot, Terms, seal};
use xorcast_catalog::{Applied, Command, Leadership, RestoreStep, State};
use xorcast_model::{Object, cbor};
use xorcast_net::Class;
use xorcast_vault::Purpose;

use crate::audit::Of;
use crate::{Error, Node, Result};

const TURN_WAIT_MAX: Duration = Duration::from_secs(10);
/// An object crosses its segment to the box that is asked, and again on its way out.
const CROSSINGS: u32 = 2;

impl Node {
    async fn leading(&self) -> Result<Leadership> {
        let not_leading = || Error::unavailable("this box does not lead: ask the leader");
        self.catalog.leadership().ok_or_else(not_leading)?;
        timeout(TURN_WAIT_MAX, self.catalog.lead()).await.map_err(|_| not_leading())
    }

    pub async fn backup_terms(&self) -> Result<Terms> {
        let lead = self.leading().await?;
        Ok(Terms {
            grid: (*self.link.grid()).clone(),
            cluster_version: lead.cluster_version(),
            unix_ms: self.grid_unix_ms().await?,
            unsealed_files_max: lead.context.config.unsealed_files_max,
        })
    }

    /// Waits a while for a time in which the schedules can spare the air, and says whether that has come.
    pub async fn backup_turn(&self, bytes: u64) -> Result<bool> {
        let (lead, needed) = (self.leading().await?, self.own_airtime(bytes.min(u32::MAX.into())) * CROSSINGS);
        Ok(timeout(TURN_WAIT_MAX, self.until_quiet(&lead, needed)).await.is_ok())
    }

    /// A sealed [`Snapshot`], with all that was committed before the call. The operator's program finds the objects in it,
    /// and would miss those of a cluster version that it does not know.
    pub async fn backup_snapshot(&self, who: &str, knows_version: u32) -> Result<Bytes> {
        let (terms, lead) = (self.backup_terms().await?, self.leading().await?);
        let version = terms.cluster_version;
        if knows_version < version {
            return Err(Error::invalid("this program is too old to back this grid up. Install the grid's release"));
        }
        crate::warnings::until_handed_in(self, &lead).await;
        let mut unheard = Vec::from_iter(self.link.grid().nodes());
        let answers = self.streams().hand_over(unheard.clone(), xorcast_stream::HandOver::GoOn).await;
        unheard.retain(|id| !answers.contains_key(id));
        // Its commit also shows that this box still leads.
        lead.propose(Command::Note { what: "read the catalog for a backup".into(), by: self.stamp(who) }).await?;
        let unix_ms = self.best_unix_ms();
        let copy = move |state: &State| cbor::encode(&state.without_holders(&unheard, unix_ms));
        let sealed = lead.study(move |state| seal(&Snapshot { terms, state: copy(state) })).await;
        (lead.cluster_version() == version).then_some(sealed).ok_or_else(|| Error::unavailable("it was just finalized"))
    }

    /// A sealed [`Content`].
    pub async fn backup_object(&self, object: &Object) -> Result<Bytes> {
        let whole = object.whole();
        let content = Content { digest: whole.digest, chunks: self.vault.fetch_all(Class::Repair, &whole).await? };
        Ok(self.cpu.in_background().heavy(move || seal(&content)).await)
    }

    pub async fn restore_object(&self, Placing { kind, chunks }: Placing) -> Result<Object> {
        Ok(match kind {
            Kind::Copies => self.vault.put(chunks, Purpose::Output).await?,
            Kind::Volume => self.vault.put_volume(chunks).await?,
            Kind::Input { definition, window } => {
                let (table, design) = (self.table_info(definition).await?, self.design_for(window).await?);
                self.vault.put_rows(chunks, &table, window, design, None, false).await?
            }
        })
    }

    /// Says whether it changed anything.
    pub async fn restore_step(&self, who: &str, mut step: RestoreStep) -> Result<bool> {
        let (lead, mut is_last) = (self.leading().await?, false);
        if let RestoreStep::Finish { settings, by, .. } = &mut step {
            *settings = [Of::Program, Of::ZoneRules].map(Of::setting).into();
            settings.insert(xorcast_catalog::WARNINGS.into());
            (*by, is_last) = (self.stamp(who), true);
        }
        // The program of 0.7.0 sends these here, until the upgrade is finalized.
        if let RestoreStep::Confirm(confirmation, _) = step {
            return self.confirm(who, confirmation.into()).await.map(|_| true);
        }
        let applied = self.propose(Command::Restore(step)).await?;
        if is_last {
            _ = timeout(TURN_WAIT_MAX, self.record_releases(&lead)).await;
            _ = timeout(TURN_WAIT_MAX, self.live.note_restored_files(&lead)).await;
        }
        Ok(applied == Applied::Changed)
    }
}
