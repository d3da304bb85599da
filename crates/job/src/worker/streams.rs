//! The sealed streams that a member holds for one wave: what it sends, and what it cancels from the others' packets.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use xorcast_coding::SideInformation;

use super::map::MapOutput;
use super::seal::Seal;
use super::stage::StageState;
use crate::protocol::*;

/// The streams are cut in so many parts, each as soon as its batches are mapped. A stage's first wave then waits for little more
/// than the map.
const PARTS: usize = 16;

pub struct Streams {
    parts: Vec<Vec<u8>>,
    /// For each stream number, its part and its place there.
    spans: Vec<(u8, Range<u32>)>,
}

impl SideInformation for Streams {
    fn stream(&self, stream: u32) -> &[u8] {
        let (part, span) = &self.spans[stream as usize];
        self.parts.get(usize::from(*part)).map_or(&[], |part| &part[span.start as usize..span.end as usize])
    }
}

impl Streams {
    pub async fn cut(stage: &Arc<StageState>, order: &WaveOrder, member: u8) -> Outcome<Self> {
        let batches = stage.batches(order.cell);
        let held: Vec<_> = batches.held_streams(&order.tasks, member).collect();
        let parts: Vec<_> = held.chunks(held.len().div_ceil(PARTS).max(1)).map(<[_]>::to_vec).collect();
        let seals = order.tasks.iter().map(|task| Seal::new(stage.key, order.cell, &task.ranges)).collect();
        let cutter = Arc::new(Cutter { stage: stage.clone(), cell: order.cell, tasks: order.tasks.clone(), seals });
        let mapped = stream::iter(parts).then(|part| cutter.clone().map(part));
        let cut = mapped.map_ok(|cut| stage.env.cpu.brief(cut)).try_buffered(PARTS).boxed();

        let mut streams = Self { parts: Vec::new(), spans: vec![(0, 0..0); order.tasks.len() * batches.len()] };
        for (part, (bytes, spans)) in (0..).zip(cut.try_collect::<Vec<_>>().await?) {
            streams.parts.push(bytes);
            spans.into_iter().for_each(|(number, span)| streams.spans[number] = (part, span));
        }
        Ok(streams)
    }
}

/// Streams end to end, and each one's number and place.
type Part = (Vec<u8>, Vec<(usize, Range<u32>)>);

struct Cutter {
    stage: Arc<StageState>,
    cell: u16,
    tasks: Vec<TaskOrder>,
    seals: Vec<Seal>,
}

impl Cutter {
    /// Maps the batches behind these streams, and gives a closure that cuts the streams from the output.
    async fn map(self: Arc<Self>, streams: Vec<(usize, u32)>) -> Outcome<impl FnOnce() -> Outcome<Part>> {
        let mut batches: Vec<_> = streams.iter().map(|&(_, batch)| batch).collect();
        batches.dedup();
        let outputs = self.stage.map_each(self.cell, &batches).await?;
        Ok(move || self.cut(&streams, &outputs))
    }

    fn cut(&self, streams: &[(usize, u32)], outputs: &BTreeMap<u32, MapOutput>) -> Outcome<Part> {
        let batches = self.stage.batches(self.cell);
        let bytes_of = |&(task, _): &(usize, u32)| self.tasks[task].bytes.min(SCHEDULED_TASK_BYTES_MAX) as usize;
        let expected_bytes = streams.iter().map(bytes_of).sum::<usize>() / batches.len();
        // With some room, because a buffer that outgrows its estimate doubles.
        let (mut bytes, mut spans) = (Vec::with_capacity(expected_bytes + expected_bytes / 8), Vec::new());
        for &(task, batch) in streams {
            let start = bytes.len();
            outputs[&batch].stream(&self.tasks[task].ranges, &mut bytes)?;
            self.seals[task].close(batch, &mut bytes, start);
            let end = u32::try_from(bytes.len()).map_err(|_| Failure::of_box("the wave is too large"))?;
            spans.push((batches.stream_number(task, batch), start as u32..end));
        }
        bytes.shrink_to_fit();
        Ok((bytes, spans))
    }
}
