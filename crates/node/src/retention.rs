//! How long a table's input is kept.

use xorcast_catalog::Command;

use crate::{Error, Node, Result, api};

/// A day of the main job takes 8 to 10 GB on the busiest box.
pub(crate) const DEFAULT_RETENTION_S: u64 = 24 * 3600;
/// A window must outlive its own close, or it would expire before its job is submitted.
const RETENTION_WINDOWS_MIN: u64 = 2;

impl Node {
    pub async fn set_retention(&self, who: &str, request: api::SetRetention) -> Result<()> {
        let table = self.table_info(self.table(&request.table).await?.definition).await?;
        let least_s = RETENTION_WINDOWS_MIN * u64::from(table.window_s);
        if request.retention_s < least_s {
            return Err(Error::invalid(format!("input must be kept for at least two windows, which is {least_s} s")));
        }
        let (table, retention_s) = (table.name, Some(request.retention_s));
        self.propose(Command::SetRetention { table, retention_s, by: self.stamp(who) }).await.map(drop)
    }
}
