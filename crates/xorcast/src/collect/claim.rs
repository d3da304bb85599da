//! Whose the broker's session is. A URL may give two collectors one client ID, and each would take the other's messages.

use anyhow::{Error, Result};

use super::folder::Folder;
use crate::exit::bad_input;

/// Has the ID of this folder's last connection. Folders that 0.8.0 made lack it.
const CLAIMED_FILE: &str = ".claimed-id";
/// Has one that was found to be another's. It is not tried again, since the broker might have forgotten the other by then.
const TAKEN_FILE: &str = ".taken-id";

#[derive(Clone)]
pub struct Claim {
    id: String,
    /// By the URL. The folder's own ID is random.
    is_given: bool,
}

impl Claim {
    pub fn open(folder: &Folder, id: String, own_id: &str) -> Result<Self> {
        let claim = Self { is_given: id != own_id, id };
        if folder.read(TAKEN_FILE)?.as_ref() == Some(&claim.id) { Err(claim.refusal(folder)) } else { Ok(claim) }
    }

    /// Call it before anything is acknowledged or subscribed to. The folder `is_new` if it has had no subscription.
    pub fn stake(&self, folder: &mut Folder, had_session: bool, is_new: bool) -> Result<()> {
        let claimed = folder.read(CLAIMED_FILE)?;
        if claimed.as_ref() == Some(&self.id) {
            Ok(())
        } else if self.is_given && had_session && (is_new || claimed.is_some()) {
            folder.write(TAKEN_FILE, self.id.as_bytes())?;
            folder.note_answer()?;
            Err(self.refusal(folder))
        } else {
            folder.write(CLAIMED_FILE, self.id.as_bytes())
        }
    }

    fn refusal(&self, folder: &Folder) -> Error {
        bad_input(format!(
            "--mqtt: the broker has a session of client_id {:?} that may be another collector's, and two would take each \
             other's messages. Leave client_id out, or give each its own. If no other will ever use it, take it over: rename \
             {} to {CLAIMED_FILE}",
            self.id,
            folder.path_of(TAKEN_FILE).display()
        ))
    }
}
