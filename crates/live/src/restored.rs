//! No box has listed the files of a restore, so the leader gives each segment the notes that an island needs.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use xorcast_catalog::{File, Leadership, WithFiles};
use xorcast_model::{Digest, Grid, SegmentId, Window, cbor, wire};
use xorcast_net::{Class, Service};

use crate::{Live, Note, first_recent, life_s};

const RESTORED_NOTES: Service = Service(162);
const NOTES_PER_CALL_MAX: usize = 256;

pub(crate) fn serve(live: &Live) {
    let own = live.clone();
    live.link.serve(RESTORED_NOTES, move |_, request| {
        wire::decode::<Vec<Bytes>>(&request).into_iter().flatten().for_each(|note| own.notes.add(note, None));
        std::future::ready(Bytes::new())
    });
}

impl Live {
    pub async fn note_restored_files(&self, lead: &Leadership) -> xorcast_catalog::Result<()> {
        let (grid, now_unix_s) = (self.link.grid(), self.unix_s());
        let notes = lead.study_files(move |state| recent_notes(state, &grid, now_unix_s)).await?;
        let tell = async |(segment, notes): (SegmentId, Vec<Bytes>)| {
            let boxes = Vec::from_iter(self.link.grid().nodes_on(segment).filter(|&node| self.link.is_up(node)));
            for batch in notes.chunks(NOTES_PER_CALL_MAX) {
                self.link
                    .multicall_by_segment(&boxes, RESTORED_NOTES, Class::Repair, wire::encode(&batch))
                    .count()
                    .await;
            }
        };
        join_all(notes.into_iter().map(tell)).await;
        Ok(())
    }
}

fn recent_notes(state: &WithFiles<'_>, grid: &Grid, now_unix_s: i64) -> BTreeMap<SegmentId, Vec<Bytes>> {
    let mut notes = BTreeMap::<_, Vec<_>>::new();
    for table in state.input().tables().into_iter().filter(|table| !table.is_lookup) {
        let recent =
            first_recent(now_unix_s, table.window_s)..Window { start_unix_s: now_unix_s + life_s(table.window_s) };
        for window in state.input().kept_windows(&table.name, recent) {
            for (source, sha256, is_by_time, file) in state.input().identified_files(&table.name, window) {
                // It belongs to the island that has its shards, whichever segment of the old grid took it in.
                let keeper = file.objects.first().and_then(|it| it.placement.cell.members.first().copied());
                let Some((node, segment)) = keeper.and_then(|node| Some((node, grid.segment_of(node)?))) else {
                    continue;
                };
                notes.entry(segment).or_default().push(cbor::encode(&Note {
                    table: table.name.clone(),
                    definition: Digest::of(table.definition.as_bytes()),
                    stored_after: state.position(),
                    source,
                    sha256,
                    is_by_time,
                    is_listed: true,
                    parts: vec![(window, File { node, segment, ..file })],
                    lapses_unix_s: window.start_unix_s + life_s(table.window_s),
                }));
            }
        }
    }
    notes
}
