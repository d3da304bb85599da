//! How much redundancy a cluster keeps.

use serde::{Deserialize, Serialize};
use xorcast_coding::{CELL_MEMBERS_MAX, Layout};
use xorcast_model::{Design, Grid};
use xorcast_vault::FlashCopies;

use crate::{Error, Result};

const DEFAULT_FAULTS_MAX: usize = 12;
const DEFAULT_FLASH_GB_PER_DAY: u32 = 12;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// The most faulty boxes that a job may ask to survive. Every acknowledged file survives this many.
    pub faults_max: u8,
    /// The boxes that hold each chunk whole. Without it, each segment follows what is measured on it.
    pub r: Option<u8>,
    pub design: Option<DesignKind>,
    /// What a box may write, if `r` is left open. A lower budget means a lower r, and slower jobs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flash_gb_per_day: Option<u32>,
    /// Every round of a standing job takes its own cell's rows from the ingest broadcast, as the job at the close does. That
    /// saves the rounds' coded airtime, 3.8 s of the main job's 25 s a window, and nothing after the close. It is
    /// off because the coded shuffle is what rebuilds lost state, and so should be in daily use. Turn it on where a
    /// segment's share is nearly full. See journal/standing-jobs.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub always_overhears: bool,
    /// `One`, unless it is given. `All` makes jobs over old windows three times as quick, and is off because it doubles
    /// the writes. Choose it for large flash, where analysts read the past day often. See journal/flash.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flash_copies: Option<FlashCopies>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DesignKind {
    Subsets,
    Resolvable,
}

impl Policy {
    pub fn default_faults_max(grid: &Grid) -> u8 {
        faults_allowed(grid).min(DEFAULT_FAULTS_MAX) as u8
    }

    pub fn validate(&self, grid: &Grid) -> Result<()> {
        let (s, boxes, allowed) = (usize::from(self.faults_max), grid.members.len(), faults_allowed(grid));
        if boxes < 2 {
            return Err(Error::invalid("a cluster needs at least 2 boxes, because every result is kept on two"));
        }
        if s > allowed {
            let needed = 2 * s + 1;
            return Err(Error::invalid(format!("s = {s} needs {needed} boxes: with {boxes}, the limit is {allowed}")));
        }
        if self.r == Some(0) || (self.design.is_some() && self.r.is_none()) {
            return Err(Error::invalid("r must be at least 1, and a design needs an r"));
        }
        if self.flash_gb_per_day == Some(0) {
            return Err(Error::invalid("the flash budget must be at least 1 GB a day"));
        }
        let Some(design) = self.fixed_design() else { return Ok(()) };
        let cells = grid.segments().into_iter().map(|segment| grid.nodes_on(segment).count().min(CELL_MEMBERS_MAX));
        match cells.into_iter().find(|&members| Layout::new(design, members).is_none()) {
            Some(members) => Err(Error::invalid(format!(
                "this design and r do not fit a cell of {members} boxes: `subsets` needs at least r boxes and at most \
                 200,000 sets of r, and `resolvable` needs r of at least 2 and 2r boxes"
            ))),
            None => Ok(()),
        }
    }

    pub(crate) fn flash_bytes_per_day_max(&self) -> f64 {
        f64::from(self.flash_gb_per_day.unwrap_or(DEFAULT_FLASH_GB_PER_DAY)) * 1e9
    }

    pub(crate) fn fixed_design(&self) -> Option<Design> {
        let r = self.r?;
        Some(match self.design? {
            DesignKind::Subsets => Design::Subsets { r },
            DesignKind::Resolvable => Design::Resolvable { r },
        })
    }
}

/// The log needs a majority of its voters after `s` faults.
fn faults_allowed(grid: &Grid) -> usize {
    grid.members.len().saturating_sub(1) / 2
}
