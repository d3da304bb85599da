//! The last step of every ingest: the log lists a file, and only what is really stored stands for it.

use std::collections::BTreeSet;
use std::io::{self, Read};

use xorcast_catalog::input::Command;
use xorcast_catalog::{Applied, Delivered, Delivery, File, Intake, Position, Rule, Stamp};
use xorcast_model::Digest;
use xorcast_model::engine::TableInfo;
use xorcast_vault::{Far, Protection};

use crate::{Error, Ingester, Result};

const HASH_BUFFER_BYTES: usize = 64 << 10;

/// Receipts name a file by SHA-256, and listings by BLAKE3. Both are cut to 128 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digests {
    pub sha256: Digest,
    pub blake3: Digest,
    /// Only the reading of a file gives these.
    pub unpacked: Option<Digest>,
    pub row_digest: Option<Digest>,
}

impl Digests {
    pub fn of(mut file: impl Read) -> io::Result<Self> {
        let (mut sha256, mut blake3) = (ring::digest::Context::new(&ring::digest::SHA256), blake3::Hasher::new());
        let mut buffer = vec![0; HASH_BUFFER_BYTES];
        while let length @ 1.. = file.read(&mut buffer)? {
            sha256.update(&buffer[..length]);
            blake3.update(&buffer[..length]);
        }
        let sha256 = Digest(*sha256.finish().as_ref().first_chunk().expect("it has 32 bytes"));
        Ok(Self { sha256, blake3: blake3.finalize().into(), unpacked: None, row_digest: None })
    }
}

impl Ingester {
    pub async fn take_in(&self, table: &str, mut intake: Intake) -> Result<Applied> {
        // So that a leader which asks waits for a receipt too.
        let _hold = self.vault.hold_puts();
        // Version 1's entries are those that 0.6.0 would write.
        let deliveries = match &mut intake {
            Intake::Deliver(delivery) => std::slice::from_mut(delivery),
            Intake::Load { files, .. } => files,
            _ => &mut [],
        };
        self.doubt_copies_of_old_files(table, deliveries).await?;
        if !self.catalog.rules().has(Rule::KnownResends) {
            deliveries.iter_mut().for_each(|it| (it.row_digest, it.former_contents) = (None, None));
        }
        let command = Command::Intake { table: table.to_owned(), intake };
        let objects = command.object_ids().collect();
        self.propose(command.into(), &objects).await
    }

    /// If the log is lost meanwhile or afterwards, live results still count the file.
    pub async fn list(&self, table: &TableInfo, mut delivery: Delivery) -> Result<Delivered> {
        let _offer = self.live.offer(table, &delivery);
        let objects = Vec::from_iter(delivery.parts.iter().flat_map(|(_, file)| &file.objects).map(|it| it.id));
        let delivered = self.list_once(table, &mut delivery).await.map_err(|error| self.explain(error))?;
        if delivery.is_complete {
            self.forget_stored(objects);
        }
        self.live.note_listed(table, &delivery);
        Ok(delivered)
    }

    /// A file that comes again is often one that was lost. So an earlier delivery stands for this one only if its
    /// keepers confirm it, and otherwise these objects take its place.
    async fn list_once(&self, table: &TableInfo, delivery: &mut Delivery) -> Result<Delivered> {
        let (table, far) = (&table.name, Far::of_rows(table));
        self.vault
            .secure_input(delivery.parts.iter_mut().flat_map(|(_, file)| &mut file.objects).collect(), far)
            .await?;
        let (mut is_new, mut was_reread) = (false, false);
        loop {
            let Applied::Delivered(delivered) = self.take_in(table, Intake::Deliver(delivery.clone())).await? else {
                return Err(Error::unavailable("the log did not say what it listed"));
            };
            is_new |= delivered.is_new;
            was_reread |= delivered.was_reread;
            if delivered.earlier.is_empty()
                || self.vault.is_confirmed(&delivered.earlier, Protection::Shards, far).await
            {
                self.check_is_stored(Vec::from_iter(delivery.parts.iter().map(|(_, file)| file)), far).await?;
                return Ok(Delivered { is_new, was_reread, ..delivered });
            }
            if !delivery.replaces.is_empty() {
                return Err(Error::unavailable(
                    "these bytes were acknowledged before, and their keepers do not confirm them. \
                     If they came through the box's spool, put the file there again",
                ));
            }
            // They may be from an earlier listing, and swept since. What is listed now may only be short.
            if !self.vault.is_still_stored(delivery.parts.iter().flat_map(|(_, file)| &file.objects), far).await {
                return Err(Error::unavailable("the file's keepers do not confirm it: send it again"));
            }
            delivery.replaces.extend(delivered.earlier.iter().map(|object| object.id));
        }
    }

    /// Makes `files` a lookup table's new version, and says whether it differs from the last. They were read by the
    /// definition that the table had at `seen`.
    pub async fn list_lookup(
        &self,
        table: &str,
        files: &mut [File],
        bad_rows: u64,
        seen: Position,
        by: Stamp,
    ) -> Result<bool> {
        self.vault.secure_input(files.iter_mut().flat_map(|file| &mut file.objects).collect(), None).await?;
        let set_aside_rows = (bad_rows > 0 && self.catalog.rules().has(Rule::SetAsideCounts)).then_some(bad_rows);
        let load = Command::LoadLookup { table: table.to_owned(), files: files.to_vec(), seen, by, set_aside_rows };
        let applied = self.propose(xorcast_catalog::Command::from(load).as_of(seen), &BTreeSet::new()).await?;
        self.check_is_stored(files.iter().collect(), None).await?;
        Ok(applied == Applied::Changed)
    }

    /// Keepers may be wiped or sweep while a file is on its way to the log, and no survey sees that. So they are asked
    /// after the listing: whatever they lose from then on is seen.
    async fn check_is_stored(&self, files: Vec<&File>, far: Option<Far>) -> Result<()> {
        let objects = Vec::from_iter(files.into_iter().flat_map(|file| &file.objects));
        let lost = || {
            Error::unavailable(
                "the file is listed, but its keepers do not confirm it: send it again under the same name",
            )
        };
        self.vault.is_still_stored(objects, far).await.then_some(()).ok_or_else(lost)
    }
}
