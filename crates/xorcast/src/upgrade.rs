//! What a box does once, before its first start after an older release.

use std::io;
use std::path::Path;

use xorcast_node::http::INBOX_FOLDER;

const STAMP: &str = "spool-v1";
/// Release 0.4.0 wrote this, and no stamp.
const WITNESS: &str = "catalog/witness";

pub fn prepare(data_dir: &Path, spool_dir: &Path) -> io::Result<()> {
    let has = |name| data_dir.join(name).exists();
    if has(STAMP) {
        return Ok(());
    }
    if !has(INBOX_FOLDER) {
        xorcast_node::leave_ignored_folders_alone(spool_dir)?;
    } else if !has(WITNESS) {
        xorcast_node::leave_old_folders_alone(spool_dir)?;
    }
    // A full disk must not stop the box, and the witness will say the same.
    _ = std::fs::File::create(data_dir.join(STAMP));
    Ok(())
}
