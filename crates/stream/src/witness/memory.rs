//! What a box remembers of other boxes' marks. It outlasts a power cut, after which old disks are likeliest to come back.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use xorcast_catalog::input::{Mark, Marks};
use xorcast_model::NodeId;
use xorcast_store::{Disk, is_damage};

use crate::STREAMS_MAX;
use crate::journal::{frame, frames};

const FILE: &str = "stream-marks/heard";
/// Once so much has been added, the file is written anew.
const ADDED_BYTES_MAX: usize = 1 << 20;

/// One box's, by the mark with which each stream began.
pub(crate) type Witnessed = BTreeMap<Mark, Marks>;
/// A box, the mark with which its stream began, and a later one.
type Heard = (NodeId, Mark, Mark);

pub(super) struct Memory {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
    /// Its lock is held while the file is written. `None` if the file may lack something.
    added_bytes: tokio::sync::Mutex<Option<usize>>,
}

#[derive(Default)]
struct State {
    boxes: BTreeMap<NodeId, Witnessed>,
    unsynced: BTreeMap<(NodeId, Mark), Marks>,
}

impl State {
    fn hear(&mut self, (from, began, mark): Heard) -> Marks {
        let streams = self.boxes.entry(from).or_default();
        let marks = streams.remove(&began).unwrap_or_default().with(mark);
        if streams.len() >= STREAMS_MAX {
            let age = |marks: &Marks| marks.last().map(|it| (it.run == mark.run, it.serial));
            let stalest = streams.iter().min_by_key(|(_, marks)| age(marks)).map(|it| *it.0);
            stalest.map(|it| streams.remove(&it));
        }
        streams.insert(began, marks.clone());
        marks
    }
}

impl Memory {
    pub async fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let bytes = match disk.read(FILE).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Default::default(),
            bytes => bytes?,
        };
        let mut state = State::default();
        frames(&bytes).0.into_iter().for_each(|heard| _ = state.hear(heard));
        Ok(Self { disk, state: Mutex::new(state), added_bytes: Default::default() })
    }

    pub fn of(&self, id: NodeId) -> Witnessed {
        self.state.lock().boxes.get(&id).cloned().unwrap_or_default()
    }

    /// Returns once it is synced. Marks that come together share a sync.
    pub async fn keep(&self, heard @ (from, began, _): Heard) -> io::Result<()> {
        {
            let state = &mut *self.state.lock();
            let marks = state.hear(heard);
            state.unsynced.insert((from, began), marks);
        }
        let mut added_bytes = self.added_bytes.lock().await;
        let new = encode(std::mem::take(&mut self.state.lock().unsynced).iter().map(|(&key, marks)| (key, marks)));
        *added_bytes = Some(match added_bytes.take().map(|it| it + new.len()) {
            Some(bytes) if new.is_empty() => bytes,
            Some(bytes) if bytes <= ADDED_BYTES_MAX => {
                self.disk.append(FILE, new.into()).await?;
                self.disk.sync(FILE).await.map(|()| bytes)?
            }
            _ => self.disk.put(FILE, self.whole_file().into()).await.map(|()| 0)?,
        });
        Ok(())
    }

    fn whole_file(&self) -> Vec<u8> {
        let boxes = &self.state.lock().boxes;
        encode(boxes.iter().flat_map(|(&id, streams)| streams.iter().map(move |(&began, marks)| ((id, began), marks))))
    }
}

fn encode<'a>(streams: impl Iterator<Item = ((NodeId, Mark), &'a Marks)>) -> Vec<u8> {
    streams.flat_map(|((id, began), marks)| marks.iter().flat_map(move |mark| frame(&(id, began, mark)))).collect()
}
