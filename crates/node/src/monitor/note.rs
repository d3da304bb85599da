//! Puts into the audit trail a change that reached the boxes from outside the log.

use xorcast_catalog::Command;

use crate::Node;

impl Node {
    /// Every box may call it. Whichever leads records `what`, unless that was the last word on `topic`. It never returns.
    pub async fn note_once(&self, topic: &str, who: &str, what: &str) {
        loop {
            let lead = self.catalog.lead().await;
            let last = lead.state(|state| state.setting(topic));
            if last.as_ref().is_none_or(|last| last.value != what.as_bytes())
                && lead.propose(Command::Note { what: what.to_owned(), by: self.stamp(who) }).await.is_ok()
            {
                let (name, replaces_version) = (topic.to_owned(), last.map_or(0, |last| last.version));
                _ = lead
                    .propose(Command::SetSetting { name, replaces_version, value: what.into(), by: self.stamp(who) })
                    .await;
            }
            lead.lost().await;
        }
    }
}
