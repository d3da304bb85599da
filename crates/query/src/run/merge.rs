//! Merges the partial aggregates of several maps before they are sent.
//!
//! Hundreds of tasks each ask a box for a few tokens of the same maps. Running the merge for each would cost far more in
//! planning than in merging, so the first request merges all tokens and the others cut their streams from that.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use parking_lot::Mutex;
use xorcast_codec::{write_slots, write_stream};
use xorcast_model::Scratch;
use xorcast_model::engine::{Result, SLOTS, Slots, Token, TokenRange};

use super::map::{Input, Parts, PartsWriter};
use super::reduce::{bind_ports, shuffled};
use super::{Limits, execute};

/// With more, planning is a small part of each request's work, and the merged states would take much memory.
const WHOLE_BYTES_MAX: usize = 16 << 20;
const MERGED_AT_ONCE_BYTES: usize = 512 << 10;
/// A standing stage merges each slot by itself.
const KEPT_MAX: usize = SLOTS + 4;

/// Kept with the first of the maps that were merged. Its address names a map.
#[derive(Default)]
pub struct Merges(Arc<Mutex<VecDeque<Merged>>>);

struct Merged {
    /// A weak pointer keeps its address from being used again.
    maps: Vec<Weak<Mutex<VecDeque<Merged>>>>,
    slots: Slots,
    states: Arc<Parts>,
}

pub struct Merger<'a> {
    pub plan: &'a LogicalPlan,
    /// All that give states have the same columns and go to the same port.
    pub inputs: &'a [Input],
    pub scratch: &'a Scratch,
}

impl Merger<'_> {
    /// The bytes do not depend on earlier requests.
    pub fn stream(&self, maps: &[&Parts], ranges: &[TokenRange], slots: Slots, out: &mut Vec<u8>) -> Result<()> {
        let bytes: usize = maps.iter().flat_map(|map| &map.outputs).map(|output| output.bytes()).sum();
        let states = match bytes {
            0 => return Ok(()),
            1..=WHOLE_BYTES_MAX => self.whole(maps, slots, bytes)?,
            _ => Arc::new(self.merge(maps, [ranges], slots, &Scratch::unlimited())?),
        };
        write_stream(&states.each().collect_vec(), ranges, out)
    }

    fn whole(&self, maps: &[&Parts], slots: Slots, bytes: usize) -> Result<Arc<Parts>> {
        let names = || maps.iter().map(|map| &map.merges.0);
        let is_wanted =
            |it: &&Merged| it.slots == slots && it.maps.iter().map(Weak::as_ptr).eq(names().map(Arc::as_ptr));
        let mut kept = maps[0].merges.0.lock();
        if let Some(known) = kept.iter().find(is_wanted) {
            return Ok(known.states.clone());
        }
        let steps = bytes.div_ceil(MERGED_AT_ONCE_BYTES) as u64;
        let start = |step: u64| (step << Token::BITS) / steps;
        let range = |step| [TokenRange { first: start(step) as Token, last: (start(step + 1) - 1) as Token }];
        let ranges = (0..steps).map(range).collect_vec();
        let states = Arc::new(self.merge(maps, ranges.iter().map(|range| &range[..]), slots, self.scratch)?);
        kept.truncate(KEPT_MAX - 1);
        kept.push_front(Merged { maps: names().map(Arc::downgrade).collect(), slots, states: states.clone() });
        Ok(states)
    }

    fn merge<'a>(
        &self,
        maps: &[&Parts],
        steps: impl IntoIterator<Item = &'a [TokenRange]>,
        slots: Slots,
        scratch: &Scratch,
    ) -> Result<Parts> {
        let (outputs, mut merged) =
            (maps.iter().flat_map(|map| map.each()).collect_vec(), PartsWriter::new(&self.inputs[0], scratch));
        for ranges in steps {
            let mut states = Vec::new();
            write_slots(&outputs, ranges, slots, &mut states)?;
            if !states.is_empty() {
                let states = [Scratch::unlimited().keep(states)?];
                let plan = bind_ports(self.plan, &|port| shuffled(self.inputs, port, &states))?;
                execute(plan, Limits::default(), &mut |batch| merged.push(&batch))?;
            }
        }
        merged.finish()
    }
}
