//! Each box's own copy of the lookup tables that schedules read. An island may have too few of their shards.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_log::record::{self, Content};
use xorcast_model::{Digest, Object, cbor};
use xorcast_net::Class;

use crate::{Briefing, Live};

const FOLDER: &str = "live-lookups";
/// Of all together. An island can read the rest only if it has enough of their shards.
const BYTES_MAX: u64 = 128 << 20;

/// A stored format.
#[derive(Encode, Decode)]
struct Chunks(#[cbor(n(0), with = "cbor::shared")] Vec<Bytes>);

fn name_of(digest: Digest) -> String {
    format!("{FOLDER}/{digest}")
}

fn wanted(briefing: &Briefing) -> BTreeMap<String, &Object> {
    let fits =
        |bytes: &mut u64, object| Some(object).filter(|it: &&Object| (*bytes += it.bytes, *bytes).1 <= BYTES_MAX);
    briefing.lookup_objects().scan(0, fits).map(|object| (name_of(object.digest), object)).collect()
}

impl Live {
    async fn lookups_kept(&self) -> BTreeSet<String> {
        self.disk.list(FOLDER).await.unwrap_or_default().into_iter().map(|file| file.name).collect()
    }

    /// Says whether all could be read.
    pub(crate) async fn fetch_lookups(&self, briefing: &Briefing) -> bool {
        let mut lacking = wanted(briefing);
        if !lacking.is_empty() {
            self.lookups_kept().await.iter().for_each(|name| _ = lacking.remove(name));
        }
        for object in lacking.into_values() {
            let Ok(chunks) = self.vault.fetch_all(Class::Repair, object).await else { return false };
            let record = self.cpu.brief(move || record::frame(cbor::encode(&Chunks(chunks)))).await;
            self.keep_lookup(object.digest, record).await;
        }
        true
    }

    pub(crate) async fn keep_lookup(&self, digest: Digest, record: Bytes) {
        let _turn = self.adopting.lock().await;
        if let Err(error) = self.disk.put(&name_of(digest), record).await {
            tracing::warn!(%error, "this box has no copy of a lookup table for live results");
        }
    }

    /// Removes what the briefing does not name, and gives what is lacking.
    pub(crate) async fn sort_out_lookups(&self) -> BTreeSet<Digest> {
        let _turn = self.adopting.lock().await;
        let briefing = self.briefing();
        let mut lacking = wanted(&briefing);
        for name in self.lookups_kept().await {
            if lacking.remove(&name).is_none() {
                _ = self.disk.remove(&name).await;
            }
        }
        lacking.into_values().map(|object| object.digest).collect()
    }

    pub(crate) async fn lookup_record(&self, digest: Digest) -> Option<Bytes> {
        self.disk.read(&name_of(digest)).await.ok()
    }

    pub async fn lookup_chunks(&self, digest: Digest) -> Option<Vec<Bytes>> {
        read_chunks(&*self.disk, &self.cpu, digest).await
    }
}

/// Any read on this box may use its copies.
pub(crate) fn serve(live: &Live) {
    let (disk, cpu) = (live.disk.clone(), live.cpu.clone());
    live.vault.fall_back_on(move |digest| {
        let (disk, cpu) = (disk.clone(), cpu.clone());
        async move { read_chunks(&*disk, &cpu, digest).await }
    });
}

async fn read_chunks(disk: &dyn xorcast_store::Disk, cpu: &xorcast_model::Cpu, digest: Digest) -> Option<Vec<Bytes>> {
    let Ok(Content::Cbor(content)) = record::read_whole(disk, &name_of(digest)).await else { return None };
    cpu.brief(move || cbor::decode(&content).ok().map(|Chunks(chunks)| chunks)).await
}
