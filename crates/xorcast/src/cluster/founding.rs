//! Founds a cluster's log, and has its folder remember that. Boxes refuse a second founding too, but not once they have
//! all been wiped. And forces a log's recovery.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};
use xorcast_node::api::Status;
use xorcast_node::{Error, ErrorKind};

use crate::client::Client;
use crate::exit::print;
use crate::files::WholeFile;

const MARKER_FILE: &str = "founded";
const MARKER_TEXT: &str = "This cluster's log has been founded. Keep this file: it stops a second one being founded.\n";

const RECOVERY_POLL: Duration = Duration::from_millis(500);
const RECOVERY_REPORT_EVERY: Duration = Duration::from_secs(30);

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
    let outcome: Result<(), Error> =
        client.post_in_any_order(&format!("/v1/found?key={}", rand::random::<u64>()), &()).await;
    if outcome.as_ref().err().is_none_or(|error| error.kind == ErrorKind::NotNow) {
        mark_founded(dir)?;
    }
    Ok(outcome?)
}

/// Returns once the log serves, however long it takes to get back what the boxes hold.
pub async fn recover(client: &Client) -> Result<()> {
    client.post_in_any_order::<()>("/v1/recover", &()).await?;
    let mut next_report = Instant::now();
    loop {
        let status: Status = client.get("/v1/status", &()).await?;
        let Some(obstacle) = status.log_obstacle.filter(|_| status.log_is_recovering) else {
            client.get::<serde_json::Value>("/v1/tables", &()).await?;
            crate::backup::warn_of_unconfirmed(client.get("/v1/confirm", &()).await.unwrap_or_default());
            return Ok(());
        };
        if Instant::now() >= next_report {
            print(format_args!("Waiting: {obstacle}."))?;
            next_report = Instant::now() + RECOVERY_REPORT_EVERY;
        }
        sleep(RECOVERY_POLL).await;
    }
}
