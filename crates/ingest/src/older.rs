//! Until version 3 the log takes a repacked copy of a file of 0.5.0 for a new file, so the box that has it must object.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::Mutex;
use xorcast_catalog::input::{OldPackedFiles, Route, like_old_packed_file_of};
use xorcast_catalog::{Delivery, Rule};

use crate::{Error, Ingester, Result};

pub type OldPackedByTable = Mutex<BTreeMap<String, Arc<OldPackedFiles>>>;

impl Ingester {
    /// A spool's file goes into doubt. Any other is refused, since its sender is there to hear why.
    pub(crate) async fn doubt_copies_of_old_files(&self, table: &str, deliveries: &mut [Delivery]) -> Result<()> {
        if self.catalog.rules().has(Rule::RememberedInput) {
            return Ok(());
        }
        for delivery in deliveries.iter_mut().filter(|it| it.word.is_none() && it.flaw.is_none()) {
            let (Some((window, file)), old) = (delivery.parts.last(), self.old_packed_files(table).await?) else {
                continue;
            };
            let Some(holder) = old.get(&(*window, file.rows)) else { continue };
            let why = format!("{:?} {}", file.name, like_old_packed_file_of(holder));
            if self.is_sound_repeat(table, delivery).await? {
                continue;
            } else if delivery.route != Route::Spooled {
                return Err(Error::invalid(format!("{why}. If it is none, finalize the upgrade and send it again")));
            }
            tracing::warn!(table, "{why}");
            delivery.flaw = Some(why);
        }
        Ok(())
    }

    async fn is_sound_repeat(&self, table: &str, delivery: &Delivery) -> Result<bool> {
        let (source, digests) = (delivery.source.clone(), [delivery.sha256, delivery.blake3]);
        let pushed_as = delivery.pushed_as().map(|(window, name)| (window, name.to_owned()));
        Ok(self
            .catalog
            .first_reading(table.into(), source, digests, pushed_as, self.catalog.deadline())
            .await?
            .is_some())
    }

    async fn old_packed_files(&self, table: &str) -> Result<Arc<OldPackedFiles>> {
        if let Some(known) = self.turns.old_packed_files.lock().await.get(table) {
            return Ok(known.clone());
        }
        // An older leader does not know the question, and decides as its release does.
        if self.catalog.leader().borrow().is_some_and(|it| self.link.is_stranger(it)) {
            return Ok(Arc::default());
        }
        let files = Arc::new(self.catalog.old_packed_files(table.into(), self.catalog.deadline()).await?);
        self.turns.old_packed_files.lock().await.insert(table.into(), files.clone());
        Ok(files)
    }
}
