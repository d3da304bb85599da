//! Whether boxes confirm enough copies of every acknowledged file and committed output.

use anyhow::Result;
use xorcast_node::monitor::Redundancy;

use super::about;
use crate::client::Client;
use crate::deploy::authority::NAMED_MAX;

pub async fn findings(client: &Client) -> Result<Vec<String>> {
    let found: Redundancy = client.get("/v1/redundancy", &()).await?;
    let Redundancy { objects, exposed, margin, lost, unreadable, voters_away, .. } = found;
    let mut findings = Vec::new();
    let mut name = |count, names: &[String], what: &str, advice: &str| {
        findings.extend(names.iter().take(NAMED_MAX).map(|name| format!("{name} {what}. {advice}")));
        if names.len() > NAMED_MAX {
            findings.push(format!("in all, that goes for {count} objects. `/v1/redundancy` names more"));
        }
    };
    let advice = "Put back a wiped box's old disk, or else send the file again, or run the job under a new ID. \
        `xorcast table write-off` gives up a segment's lost files and results";
    name(lost, &found.lost_names, "is lost", advice);
    name(unreadable, &found.unreadable_names, "cannot be read now", "Bring back the silent boxes with their disks");
    let short = exposed - lost - unreadable;
    if short > 0 {
        let worst = if margin < 0 { String::new() } else { format!(", and the worst survives {margin} more faults") };
        let advice = "Wait for repair before you wipe or stop another box";
        findings.push(format!("{short} of {objects} objects are short of copies{worst}. {advice}"));
    }
    for (whole, count) in found.unspread.iter().take(NAMED_MAX) {
        let advice = "Wait for repair, which needs boxes on two segments or more";
        findings.push(format!("{count} objects of {whole} would not yet outlast the loss of a segment. {advice}"));
    }
    if exposed > 0 || !found.unspread.is_empty() {
        findings.extend(about(&found.silent_boxes, "silent, so the copies there do not count"));
    }
    if voters_away > 0 {
        findings.push(format!("{voters_away} voters are away. Bring them back, or wait until they are replaced"));
    }
    Ok(findings)
}
