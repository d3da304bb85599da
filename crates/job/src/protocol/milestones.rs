//! What a coordinator leaves for the next one.

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, Object};

/// Where the results of a job's first so many stages are listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MilestonePlace {
    pub job: Digest,
    pub stages: usize,
    pub object: Object,
}

/// Of this job.
#[derive(Debug, Serialize, Deserialize)]
pub struct WhichMilestone(pub Digest);
