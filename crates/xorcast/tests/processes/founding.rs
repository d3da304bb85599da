//! One log for each cluster, founded once, and never two outputs for one job ID.
