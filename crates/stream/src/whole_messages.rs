//! 0.6.0 reads only messages that a collector has cut into rows. A collector has no token, so it learns from a file in
//! the spool that its box can no longer go back to that release.

use std::path::Path;

use crate::Streams;

pub const WHOLE_MESSAGES_FILE: &str = ".takes-whole-messages";

impl Streams {
    pub(crate) async fn offer_to_take_whole_messages(&self, spool: &Path) {
        let (ingester, path) = (&self.0.ingester, spool.join(WHOLE_MESSAGES_FILE));
        if ingester.catalog.rules().has_v2() {
            // It mostly fails because the file is there already.
            _ = ingester.cpu.brief(move || std::fs::File::create_new(path)).await;
        }
    }
}
