//! Fetches just those chunks of a volume that a reader needs.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use xorcast_archive::{Damaged, Index};
use xorcast_catalog::Place;
use xorcast_model::Object;
use xorcast_net::Class;

use super::cache::{Key, Value};
use crate::{Error, Node, Result};

/// Whoever fetches an old output mostly goes on to its neighbours, and they cost next to nothing more.
pub(crate) const NEIGHBOURS_BYTES_MAX: u64 = 10 << 20;

#[derive(Clone)]
pub(crate) struct OpenVolume {
    objects: Vec<Object>,
    pub index: Arc<Index>,
}

impl From<Damaged> for Error {
    fn from(damaged: Damaged) -> Self {
        Self::unavailable(damaged)
    }
}

impl OpenVolume {
    /// About what so many chunks take.
    pub fn bytes_of(&self, chunks: usize) -> u64 {
        let (bytes, count) = self.objects.iter().fold((0, 0), |(a, b), it| (a + it.bytes, b + u64::from(it.chunks)));
        chunks as u64 * bytes / count.max(1)
    }
}

impl Node {
    pub(crate) async fn open_volume(&self, objects: &[Object], class: Class) -> Result<OpenVolume> {
        let (key, objects) = (Key::Index(objects.first().ok_or(Damaged)?.digest), objects.to_vec());
        if let Some(Value::Index(index)) = self.volumes.get(key) {
            return Ok(OpenVolume { objects, index });
        }
        let first = self.chunks_of(&objects[0], vec![0], class).await?.pop().ok_or(Damaged)?;
        let index = Arc::new(self.cpu.brief(move || Index::read(&first)).await?);
        self.volumes.put(key, Value::Index(index.clone()));
        Ok(OpenVolume { objects, index })
    }

    /// `numbers` are in order.
    pub(crate) async fn volume_chunks(&self, volume: &OpenVolume, numbers: &[u32], class: Class) -> Result<Vec<Bytes>> {
        let mut first = 0;
        let fetches = Vec::from_iter(volume.objects.iter().map(|object| {
            let own = numbers.iter().filter_map(|it| it.checked_sub(first)).filter(|&it| it < object.chunks).collect();
            first += object.chunks;
            self.chunks_of(object, own, class)
        }));
        Ok(try_join_all(fetches).await?.concat())
    }

    /// The exact bytes of these members.
    pub(crate) async fn unpack(&self, volume: &OpenVolume, members: Vec<u32>, class: Class) -> Result<Vec<Vec<u8>>> {
        let (index, numbers) = (volume.index.clone(), volume.index.chunks_of(&members));
        let chunks =
            BTreeMap::from_iter(numbers.iter().copied().zip(self.volume_chunks(volume, &numbers, class).await?));
        Ok(self.cpu.in_background().heavy(move || index.unpack(&members, &chunks)).await?)
    }

    pub(crate) async fn moved_output(&self, place: &Place) -> Result<Bytes> {
        self.member_of(&self.open_volume(&place.objects, Class::Output).await?, place.member).await
    }

    pub(crate) async fn member_of(&self, volume: &OpenVolume, member: u32) -> Result<Bytes> {
        let key = |member| Key::Member(volume.objects[0].digest, member);
        let known = || if let Some(Value::Member(bytes)) = self.volumes.get(key(member)) { Some(bytes) } else { None };
        if let Some(bytes) = known() {
            return Ok(bytes);
        }
        let _turn = self.volumes.unpacking.lock().await;
        if let Some(bytes) = known() {
            return Ok(bytes);
        }
        let (members, mut wanted) = (volume.index.with_neighbours(member, NEIGHBOURS_BYTES_MAX), None);
        for (number, bytes) in members.clone().into_iter().zip(self.unpack(volume, members, Class::Output).await?) {
            let bytes = Bytes::from(bytes);
            wanted = wanted.or((number == member).then(|| bytes.clone()));
            self.volumes.put(key(number), Value::Member(bytes));
        }
        Ok(wanted.ok_or(Damaged)?)
    }

    async fn chunks_of(&self, object: &Object, numbers: Vec<u32>, class: Class) -> Result<Vec<Bytes>> {
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        let key = Key::Contents(object.digest);
        let known = if let Some(Value::Contents(contents)) = self.volumes.get(key) { Some(contents) } else { None };
        let (chunks, contents) = self.vault.fetch_by(class, object, known, &numbers).await?;
        self.volumes.put(key, Value::Contents(contents));
        Ok(chunks)
    }
}
