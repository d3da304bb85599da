//! Founds a cluster's log, and has its folder remember that. Boxes refuse a second founding too, but not once they have
//! all been wiped.

use std::path::Path;

use anyhow::Result;
use xorcast_node::{Error, ErrorKind};

use crate::client::Client;
use crate::files::WholeFile;

const MARKER_FILE: &str = "founded";
const MARKER_TEXT: &str = "This cluster's log has been founded. Keep this file: it stops a second one being founded.\n";

pub fn is_founded(dir: &Path) -> bool {
    dir.join(MARKER_FILE).exists()
}

pub fn mark_founded(dir: &Path) -> Result<()> {
    WholeFile::create(&dir.join(MARKER_FILE))?.finish_with(MARKER_TEXT.as_bytes())
}

/// The error is of the kind `NotNow` if the cluster had been founded already.
pub async fn found(dir: &Path, client: &Client) -> Result<()> {
    if is_founded(dir) {
        let message = "this cluster has been founded already. If its log is lost, see what `xorcast status` says";
        return Err(Error::new(ErrorKind::NotNow, message).into());
    }
    // The client may ask several boxes, and the key tells them that it is one request.
    let outcome: Result<(), Error> = client.post(&format!("/v1/found?key={}", rand::random::<u64>()), &()).await;
    if outcome.as_ref().err().is_none_or(|error| error.kind == ErrorKind::NotNow) {
        mark_founded(dir)?;
    }
    Ok(outcome?)
}
