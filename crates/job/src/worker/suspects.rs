//! How many servers of a cell a task may pass over for being late. It owns no clock and no socket.
//!
//! Every cell pulls from every other. If one is slow as a whole, and all others ask again and again, it never catches up.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::NodeId;

/// For one task of each cell, together.
const SUSPECTS_MAX: usize = 192;

pub struct Suspects {
    per_cell_max: usize,
    by_cell: BTreeMap<u16, BTreeSet<NodeId>>,
}

impl Suspects {
    pub fn among(cells: usize) -> Self {
        Self { per_cell_max: (SUSPECTS_MAX / cells.max(1)).max(1), by_cell: BTreeMap::new() }
    }

    /// Whether others may be asked for what this server owes.
    pub fn admit(&mut self, cell: u16, server: NodeId) -> bool {
        let suspects = self.by_cell.entry(cell).or_default();
        suspects.contains(&server) || suspects.len() < self.per_cell_max && suspects.insert(server)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_more_cells_pull_the_fewer_servers_each_passes_over() {
        for (cells, expected) in [(4, 25), (16, 12), (80, 2), (400, 1)] {
            let mut suspects = Suspects::among(cells);
            assert_eq!((0..25).filter(|&it| suspects.admit(0, NodeId(it))).count(), expected);
            assert!(suspects.admit(0, NodeId(0)) && suspects.admit(1, NodeId(30)));
        }
    }
}
