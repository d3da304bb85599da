//! Joins short frames of one layout. A task has thousands, and visits their runs at random, so each frame's own layout
//! and lanes would be a dozen cache misses for every run.

use crate::lane::Lane;
use crate::layout::Layout;
use crate::runs::Runs;

/// A longer frame is not worth copying.
const JOINED_FRAME_BYTES_MAX: usize = 32 << 10;
const FULL_BYTES: usize = 512 << 10;
const OPEN_MAX: usize = 16;

#[derive(Default)]
pub struct Merger {
    open: Vec<Joined>,
    done: Vec<Runs>,
}

struct Joined {
    layout: Layout,
    heads: Vec<Lane>,
    bodies: Vec<u8>,
    ends: Vec<usize>,
}

impl Merger {
    pub fn add(&mut self, runs: Runs) {
        if runs.layout.is_flat || runs.bodies.len() > JOINED_FRAME_BYTES_MAX {
            return self.add_whole(runs);
        }
        let place = self.open.iter().position(|open| open.layout == runs.layout).unwrap_or_else(|| {
            if self.open.len() == OPEN_MAX {
                self.close(0);
            }
            let heads = Lane::many(runs.heads.len());
            self.open.push(Joined { layout: runs.layout.clone(), heads, bodies: Vec::new(), ends: Vec::new() });
            self.open.len() - 1
        });
        let Joined { heads, bodies, ends, .. } = &mut self.open[place];
        runs.append_heads(heads);
        ends.extend(runs.ends.iter().map(|end| bodies.len() + end));
        bodies.extend_from_slice(&runs.bodies);
        if bodies.len() + JOINED_FRAME_BYTES_MAX > FULL_BYTES {
            self.close(place);
        }
    }

    pub fn add_whole(&mut self, runs: Runs) {
        self.done.push(runs);
    }

    fn close(&mut self, place: usize) {
        let Joined { layout, heads, mut bodies, mut ends } = self.open.remove(place);
        bodies.shrink_to_fit();
        ends.shrink_to_fit();
        self.done.push(Runs { layout, heads, bodies: bodies.into(), ends });
    }

    pub fn finish(mut self) -> Vec<Runs> {
        while !self.open.is_empty() {
            self.close(0);
        }
        self.done
    }
}
