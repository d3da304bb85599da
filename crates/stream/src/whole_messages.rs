//! 0.6.0 reads only messages that a collector has cut into rows. A collector has no token, so it learns from the spool
//! that its box can no longer go back to that release. Until then it leaves them in both forms.
//!
//! The sign is an extended attribute, since users take any file in a spool for one that has yet to be taken in. Without
//! it nothing is read otherwise: the collector only goes on writing both forms.

use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, getxattr, setxattr};
use xorcast_catalog::Rule;

use crate::Streams;

const ATTRIBUTE: &str = "user.xorcast.takes-whole-messages";

pub fn takes_whole_messages(spool: &Path) -> bool {
    getxattr(spool, ATTRIBUTE, &mut [0_u8; 1]).is_ok()
}

fn offer(spool: &Path) -> rustix::io::Result<()> {
    if takes_whole_messages(spool) { Ok(()) } else { setxattr(spool, ATTRIBUTE, b"1", XattrFlags::empty()) }
}

/// It is hidden, so 0.6.0 passes over it.
pub fn twin_with_whole_messages(file: &Path) -> PathBuf {
    file.with_file_name(format!(".{}.whole", file.file_stem().unwrap_or_default().display()))
}

impl Streams {
    pub(crate) async fn offer_to_take_whole_messages(&self, spool: &Path) {
        let (ingester, spool) = (&self.0.ingester, spool.to_owned());
        if ingester.catalog.rules().has(Rule::StreamFronts) {
            _ = ingester.cpu.brief(move || offer(&spool)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offer_leaves_no_file_in_the_spool() {
        let spool = tempfile::tempdir().unwrap();
        assert!(!takes_whole_messages(spool.path()));
        (0..2).for_each(|_| offer(spool.path()).unwrap());
        assert!(takes_whole_messages(spool.path()));
        assert_eq!(std::fs::read_dir(&spool).unwrap().count(), 0);
    }
}
