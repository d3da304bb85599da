//! Writes one volume, on the box that the leader asks.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use minicbor::{Decode, Encode};
use tokio::time::sleep;
use xorcast_archive::{Damaged, Writer};
use xorcast_catalog::Volume;
use xorcast_model::{Object, Output, Reservation, Window, cbor};
use xorcast_net::Class;
use xorcast_vault::{OBJECT_BYTES_MAX, OBJECT_CHUNKS_MAX};

use crate::services::WRITE_VOLUME;
use crate::{Error, Node, Result};

/// It fills about one object. A reader of one job's bytes fetches all of it.
const WEIGHT_MAX: u64 = 88 << 20;
const FETCHES_AT_ONCE_MAX: usize = 4;
const ROOM_TRIES_MAX: usize = 100;
const ROOM_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Encode, Decode)]
pub(super) struct Order {
    #[n(0)]
    pub schedule: String,
    #[n(1)]
    pub key: Option<String>,
    #[n(2)]
    pub loose: Vec<(Window, u32, Output)>,
    /// Each with the numbers of the members that are still read from it.
    #[n(3)]
    pub volumes: Vec<(Volume, Vec<u32>)>,
}

pub(super) type Written = std::result::Result<Volume, String>;

pub(super) fn serve(node: &Node) {
    let server = node.clone();
    node.link.serve(WRITE_VOLUME, move |_, request| {
        let node = server.clone();
        async move {
            let written = async { node.write_volume(cbor::decode(&request).map_err(Error::unavailable)?).await };
            cbor::encode::<Written>(&written.await.map_err(|error| error.message))
        }
    });
    node.spawn(node.volumes.clone().keep_within(node.scratch.budget().clone()));
}

impl Node {
    pub(crate) fn volume_weight_max(&self) -> u64 {
        WEIGHT_MAX.min(self.scratch.budget().limit_bytes() as u64 / 2)
    }

    /// Whatever does not fit stays where it is.
    async fn write_volume(&self, Order { schedule, key, loose, volumes }: Order) -> Result<Volume> {
        let (weight_max, cpu) = (self.volume_weight_max(), self.cpu.in_background());
        let loose_bytes = loose.iter().flat_map(|(.., it)| &it.parts).map(|it| it.bytes).sum::<u64>();
        let needed = weight_max.min(2 * loose_bytes + volumes.iter().map(|(it, _)| it.weight).sum::<u64>());
        let _room = self.room_for_volume(needed).await?;
        let (mut writer, mut members) = (Writer::new(key, weight_max), Vec::new());
        let fetch = |(window, revision, output): (Window, u32, Output)| async move {
            let mut bytes = Vec::with_capacity(output.parts.iter().map(|it| it.bytes as usize).sum());
            let mut pieces = self.inflated(output.parts.into(), 0);
            while let Some(piece) = pieces.try_next().await? {
                bytes.extend_from_slice(&piece);
            }
            Ok::<_, Error>(vec![((window, revision), bytes)])
        };
        let mut outputs = stream::iter(loose).map(fetch).buffered(FETCHES_AT_ONCE_MAX).boxed();
        let mut volumes = volumes.into_iter();
        loop {
            let next = match outputs.try_next().await? {
                Some(output) => output,
                None => match volumes.find(|(it, numbers)| writer.has_room_for(numbers.len(), it.weight)) {
                    Some((old, numbers)) => {
                        let ids =
                            Vec::from_iter(numbers.iter().filter_map(|&it| old.members.get(it as usize).copied()));
                        let old = self.open_volume(&old.objects, Class::Repair).await?;
                        ids.into_iter().zip(self.unpack(&old, numbers, Class::Repair).await?).collect()
                    }
                    None => break,
                },
            };
            (writer, members) = cpu
                .heavy(move || {
                    members.extend(next.into_iter().filter_map(|(id, bytes)| writer.push(id.0, bytes).then_some(id)));
                    (writer, members)
                })
                .await;
        }
        self.store_volume(schedule, writer, members).await
    }

    /// The box's last volume, or a job, may still have the memory.
    pub(crate) async fn room_for_volume(&self, weight: u64) -> Result<Reservation> {
        for _ in 0..ROOM_TRIES_MAX {
            if let Some(room) = self.scratch.budget().try_reserve((weight + weight / 4) as usize) {
                return Ok(room);
            }
            sleep(ROOM_RETRY_DELAY).await;
        }
        Err(Error::unavailable("its memory is in use"))
    }

    pub(crate) async fn store_volume(
        &self,
        schedule: String,
        writer: Writer,
        members: Vec<(Window, u32)>,
    ) -> Result<Volume> {
        let weight = writer.weight();
        let chunks = self.cpu.in_background().heavy(move || writer.finish()).await.inspect_err(|Damaged| {
            tracing::error!(schedule, ?members, "a new volume does not give its outputs back, so they stay as they are")
        })?;
        Ok(Volume { id: 0, schedule, members, weight, objects: self.put_in_objects(chunks).await? })
    }

    async fn put_in_objects(&self, chunks: Vec<Bytes>) -> Result<Vec<Object>> {
        let (mut objects, mut rest) = (Vec::new(), &chunks[..]);
        while !rest.is_empty() {
            let mut bytes = 0;
            let fitting = rest.iter().take(OBJECT_CHUNKS_MAX).take_while(|chunk| {
                bytes += chunk.len();
                bytes <= OBJECT_BYTES_MAX
            });
            let own;
            (own, rest) = rest.split_at(fitting.count().max(1));
            objects.push(self.vault.put_volume(own.to_vec()).await?);
        }
        Ok(objects)
    }
}
