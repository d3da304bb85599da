//! `xorcast doctor`: asks every box how it is, compares the answers, and says what to mend.

mod columns;
mod copies;
mod readings;
mod schedules;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use futures::{StreamExt, stream};
use xorcast_node::api::{Status, Upgrade};
use xorcast_node::monitor::Diagnosis;

use super::Authority;
use super::authority::{BOXES_AT_ONCE_MAX, NAMED_MAX};
use crate::client::Client;
use crate::cluster::{NodeState, ROUND_TRIP_MS_MAX, State};
use crate::commands::ClusterArg;
use crate::exit::print;
use crate::host::now_unix_ms;

/// A window is closed by the clock, and its job waits 3 s for the boxes.
const CLOCK_OFFSET_MS_MAX: i64 = 1000;
/// What a measured round trip may take on the two boxes and their own segments.
const ROUND_TRIP_SLACK_MS: u64 = 50;
const DISK_FREE_BYTES_MIN: u64 = 1 << 30;
const DISK_FREE_PERCENT_MIN: u64 = 5;
const NO_LEADER: &str = "no leader. Most voters must be up and in reach, and three quarters after a power cut. \
    If they are gone for good, run `xorcast cluster recover`";
const OUT_OF_REACH: &str = "no leader in reach, although the log serves. Mend the link, and force no recovery. \
    Until then `xorcast schedule live --node` gives their figures";
const NOT_FINALIZED: &str = "the grid keeps the rules of an older release, so some fixes wait for \
    `xorcast cluster upgrade --finalize`";

struct Answer {
    segment: u16,
    diagnosis: Diagnosis,
    /// The box's clock is ahead of ours by something in this range, whose width is the round trip.
    ahead_ms: (i64, i64),
}

#[derive(Default)]
struct Survey {
    answers: Vec<Answer>,
    /// Boxes, by the reason why they gave no answer.
    silent: BTreeMap<String, Vec<String>>,
    /// Boxes of the grid that the folder does not list, and that could not be asked.
    unlisted: BTreeSet<String>,
    /// Boxes, by how their roster differs from the folder's.
    on_other_roster: BTreeMap<&'static str, Vec<String>>,
    readings: Vec<String>,
    copies: Vec<String>,
    schedules: Vec<String>,
    waits_for_finalizing: bool,
}

pub async fn doctor(cluster: ClusterArg) -> Result<()> {
    let (client, nodes) = (cluster.client()?, State::load(&cluster.dir)?.nodes);
    let authority = Authority::exists(&cluster.dir).then(|| Authority::load(&cluster.dir)).transpose()?;
    let examine = async |node: &NodeState| (ask(&client, node).await, roster_fault(authority.as_ref(), node).await);
    let outcomes: Vec<_> = stream::iter(&nodes).map(examine).buffered(BOXES_AT_ONCE_MAX).collect().await;
    let mut survey = Survey::default();
    for (node, (answer, roster_fault)) in nodes.iter().zip(outcomes) {
        if let Some(fault) = roster_fault {
            survey.on_other_roster.entry(fault).or_default().push(node.name.clone());
        }
        match answer {
            Ok(answer) => survey.answers.push(answer),
            Err(reason) => survey.silent.entry(reason).or_default().push(node.name.clone()),
        }
    }
    if !survey.answers.is_empty()
        && let Ok(status) = client.get::<Status>("/v1/status", &()).await
    {
        let names = status.boxes.into_iter().map(|it| it.name);
        survey.unlisted = names.filter(|name| nodes.iter().all(|node| node.name != *name)).collect();
    }
    if survey.answers.iter().any(|it| it.diagnosis.leader.is_some()) {
        let (readings, copies) = tokio::join!(readings::findings(&client), copies::findings(&client));
        (survey.readings, survey.copies) = (readings.unwrap_or_else(unknown), copies.unwrap_or_else(unknown));
        survey.schedules = schedules::findings(&client).await.unwrap_or_else(unknown);
        let is_behind = |it: Upgrade| it.releases.iter().any(|own| own.last_cluster_version > it.cluster_version);
        survey.waits_for_finalizing = client.get("/v1/upgrade", &()).await.is_ok_and(is_behind);
    } else if !survey.answers.is_empty() {
        survey.copies = unknown(anyhow!("no box leads"));
        survey.readings.clone_from(&survey.copies);
        survey.schedules.clone_from(&survey.copies);
    }
    print(format_args!("{} of {} boxes answered.", survey.answers.len(), nodes.len() + survey.unlisted.len()))?;
    let mut faults = 0;
    for (check, findings) in survey.findings() {
        if findings.is_empty() && !survey.answers.is_empty() {
            print(format_args!("ok    {check}"))?;
        }
        findings.iter().try_for_each(|finding| print(format_args!("MEND  {check}: {finding}")))?;
        faults += findings.len();
    }
    survey.unread_parts().iter().try_for_each(|note| print(format_args!("note  spools: {note}")))?;
    if survey.waits_for_finalizing {
        print(format_args!("note  versions: {NOT_FINALIZED}"))?;
    }
    ensure!(faults == 0, "there are things to mend");
    Ok(())
}

async fn ask(client: &Client, node: &NodeState) -> Result<Answer, String> {
    let before = now_unix_ms();
    let diagnosis: Diagnosis = client.get_from(node, "/v1/diagnosis").await?;
    if diagnosis.name != node.name {
        return Err(format!("{} answers at that address", diagnosis.name));
    }
    Ok(Answer {
        segment: node.segment.0,
        ahead_ms: (diagnosis.unix_ms - now_unix_ms(), diagnosis.unix_ms - before),
        diagnosis,
    })
}

/// A check that could not be made has not passed.
fn unknown(error: anyhow::Error) -> Vec<String> {
    vec![format!("not known: {error:#}")]
}

async fn roster_fault(authority: Option<&Authority>, node: &NodeState) -> Option<&'static str> {
    let Authority { peers, contents, roster, .. } = authority?;
    match peers.fetch(contents.config.api_address(&node.name), roster.serial() - 1).await.ok()? {
        None => Some("an old roster. Run `xorcast cluster apply`"),
        Some(its) if its.bytes() == roster.bytes() => None,
        Some(_) => Some(
            "a roster from another copy of this folder. Use that copy, or run `xorcast cluster rotate` and then make sure \
             that the last change of each copy is in force",
        ),
    }
}

/// Nothing, if there is no one to name.
fn about<'a>(names: impl IntoIterator<Item = &'a String>, text: impl std::fmt::Display) -> Option<String> {
    let names: Vec<_> = names.into_iter().map(String::as_str).collect();
    let more = if names.len() > NAMED_MAX { format!(" and {} more", names.len() - NAMED_MAX) } else { String::new() };
    (!names.is_empty()).then(|| format!("{}{more}: {text}", names[..names.len().min(NAMED_MAX)].join(" ")))
}

impl Survey {
    fn findings(&self) -> [(&'static str, Vec<String>); 12] {
        [
            ("reachability", self.reachability()),
            ("multicast", self.multicast()),
            ("packets", self.packets()),
            ("clocks", self.clocks()),
            ("disks", self.disks()),
            ("leader", self.leader()),
            ("credentials", self.on_other_roster.iter().filter_map(|(fault, names)| about(names, fault)).collect()),
            ("versions", self.versions()),
            ("spools", self.spools()),
            ("copies", self.copies()),
            ("readings", self.readings.clone()),
            ("schedules", self.schedules.clone()),
        ]
    }

    fn those(&self, is_ill: impl Fn(&Diagnosis) -> bool, text: &str) -> Option<String> {
        about(self.answers.iter().map(|it| &it.diagnosis).filter(|it| is_ill(it)).map(|it| &it.name), text)
    }

    fn reachability(&self) -> Vec<String> {
        let advice =
            "Check `systemctl status xorcast` there, the API's TCP port, and that api.crt and the token are current";
        let silent = self.silent.iter().filter_map(|(reason, names)| about(names, format_args!("{reason}. {advice}")));
        let running: BTreeSet<_> = self.answers.iter().map(|it| &it.diagnosis.name).collect();
        let unheard_by =
            |it: &Diagnosis| BTreeSet::from_iter(it.down.iter().filter_map(|name| running.get(name).copied()));
        let is_cut_off = |it: &Diagnosis| 2 * unheard_by(it).len() >= running.len().max(1);
        let advice = "Check routes and firewalls for the link's UDP port";
        let cut_off = self.those(is_cut_off, &format!("cannot hear most other boxes, although those run. {advice}"));
        let (deaf, hearing): (Vec<_>, Vec<_>) =
            self.answers.iter().map(|it| &it.diagnosis).partition(|it| is_cut_off(it));
        let mut unheard: BTreeSet<_> = hearing.into_iter().flat_map(unheard_by).collect();
        deaf.iter().for_each(|it| _ = unheard.remove(&it.name));
        let unheard = about(unheard, format_args!("running, but not heard by all. {advice}"));
        let unlisted =
            about(&self.unlisted, "not in this folder's cluster.json, so not checked. Get the operator's newest");
        silent.chain(unlisted).chain(cut_off).chain(unheard).collect()
    }

    fn leader(&self) -> Vec<String> {
        let text = "a voter that has yet to catch up with the log. Wait before you wipe or stop another box";
        let catching_up = self.those(|it| it.leader.is_some() && it.is_catching_up, text);
        let leaderless = self.answers.iter().map(|it| &it.diagnosis).filter(|it| it.leader.is_none());
        let reasons: BTreeSet<_> = leaderless.map(|it| &it.log_obstacle).collect();
        if self.answers.iter().any(|it| it.diagnosis.leader.as_ref() == Some(&it.diagnosis.name)) {
            return self.those(|it| it.leader.is_none(), OUT_OF_REACH).into_iter().chain(catching_up).collect();
        }
        let explain = |reason: &Option<String>| {
            self.those(|it| it.leader.is_none() && it.log_obstacle == *reason, reason.as_deref().unwrap_or(NO_LEADER))
        };
        reasons.into_iter().filter_map(explain).chain(catching_up).collect()
    }

    fn copies(&self) -> Vec<String> {
        let text = "its s needs more boxes than are left, so it stores nothing. Restart such boxes, one at a time";
        self.those(|it| it.lacks_boxes_for_its_s, text).into_iter().chain(self.copies.clone()).collect()
    }

    fn multicast(&self) -> Vec<String> {
        let failing = self.answers.iter().filter(|it| it.diagnosis.multicast_is_failing).map(|it| it.segment);
        let advice = "so coding saves nothing there. Let the group's UDP port through, and give switches that snoop IGMP a querier";
        let segments: BTreeSet<_> = failing.collect();
        let is_limited =
            |segment| self.answers.iter().any(|it| it.segment == segment && it.diagnosis.multicast_is_limited);
        let finding = |segment| match is_limited(segment) {
            true => format!(
                "a switch limits it on segment {segment}, so the boxes send unicast and coding saves nothing there. \
                 Lift storm control for multicast on their ports. They notice in about a minute"
            ),
            false => format!("it does not reach every box of segment {segment}, {advice}"),
        };
        let thinned = "a switch has lately dropped some of its multicast, which must then be sent again. \
                       Lift storm control for multicast on its port";
        segments.into_iter().map(finding).chain(self.those(|it| it.multicast_is_thinned, thinned)).collect()
    }

    fn packets(&self) -> Vec<String> {
        let lossy = "many packets get lost, which slows every job. Check the cable, the switch port and the card";
        let mut by_mtu = BTreeMap::<_, Vec<_>>::new();
        for Diagnosis { name, narrow_paths, .. } in self.answers.iter().map(|it| &it.diagnosis) {
            narrow_paths.iter().for_each(|(to, mtu)| by_mtu.entry(mtu).or_default().push(format!("{name}>{to}")));
        }
        let advice = "so longer ones go in two pieces, for 4% more airtime. Give the tunnel on that way an MTU of 1500";
        let narrow =
            |(mtu, paths): (_, Vec<_>)| about(&paths, format_args!("packets over {mtu} bytes vanish, {advice}"));
        let narrow = by_mtu.into_iter().filter_map(narrow);
        self.those(|it| it.loses_packets, lossy).into_iter().chain(narrow).chain(self.uplinks()).collect()
    }

    fn uplinks(&self) -> Vec<String> {
        let poor = BTreeSet::from_iter(self.answers.iter().flat_map(|it| &it.diagnosis.poor_segments));
        let advice = "so results leave its files out at their deadline. Check its uplink for loss and congestion";
        let poor = poor.into_iter().map(|segment| format!("segment {segment} is badly joined to the others, {advice}"));
        // One busy box proves nothing.
        let mut quickest = BTreeMap::new();
        for (segment, ms) in self.answers.iter().filter_map(|it| Some((it.segment, it.diagnosis.far_round_trip_ms?))) {
            quickest.entry(segment).and_modify(|it: &mut u64| *it = ms.min(*it)).or_insert(ms);
        }
        let far =
            Vec::from_iter(quickest.into_iter().filter(|it| it.1 > ROUND_TRIP_MS_MAX as u64 + ROUND_TRIP_SLACK_MS));
        let text = "Every job waits for several, and from about a second there may be no leader. Check the routes";
        let text = format!("round trips to other segments take over {ROUND_TRIP_MS_MAX} ms. {text}");
        poor.chain(about(&Vec::from_iter(far.iter().map(|it| format!("segment {}", it.0))), text)).collect()
    }

    fn clocks(&self) -> Vec<String> {
        let mut by_offset = BTreeMap::<_, Vec<_>>::new();
        for Answer { diagnosis, ahead_ms: (least, most), .. } in &self.answers {
            let certain_ms = 0.clamp(*least.min(most), *most);
            if certain_ms.abs() > CLOCK_OFFSET_MS_MAX {
                by_offset.entry((certain_ms as f64 / 1e3).round() as i64).or_default().push(&diagnosis.name);
            }
        }
        let finding = |(seconds, names): (i64, Vec<_>)| {
            about(names, format_args!("{seconds:+} s from this machine's clock. Run NTP on both"))
        };
        by_offset.into_iter().filter_map(finding).collect()
    }

    fn disks(&self) -> Vec<String> {
        let is_full =
            |it: &Diagnosis| it.disk_free_bytes < DISK_FREE_BYTES_MIN.max(it.disk_bytes / 100 * DISK_FREE_PERCENT_MIN);
        let full = self.those(is_full, "less than 1 GiB or 5% is free. Make room, or shorten retention");
        full.into_iter()
            .chain(self.those(|it| it.disk_is_failing, "writes fail. See `dmesg`, and replace the disk"))
            .chain(self.those(|it| it.damaged_files > 0, "reads have given wrong bytes. Replace the disk"))
            .collect()
    }

    fn spools(&self) -> Vec<String> {
        let mut by_error = BTreeMap::<_, Vec<_>>::new();
        for Diagnosis { name, spool_errors, .. } in self.answers.iter().map(|it| &it.diagnosis) {
            spool_errors.iter().for_each(|error| by_error.entry(error).or_default().push(name));
        }
        let advice = "A folder must have its table's name, and the box must be allowed to write in it";
        let finding = |((folder, error), names)| about(names, format_args!("folder {folder:?}: {error}. {advice}"));
        by_error.into_iter().filter_map(finding).collect()
    }

    fn versions(&self) -> Vec<String> {
        let mut versions = BTreeMap::<_, Vec<_>>::new();
        self.answers.iter().for_each(|it| versions.entry(&it.diagnosis.version).or_default().push(&it.diagnosis.name));
        let mut versions: Vec<_> = versions.into_iter().collect();
        versions.sort_by_key(|(_, names)| names.len());
        let Some((usual, _)) = versions.pop() else { return Vec::new() };
        let finding =
            |(version, names)| about(names, format_args!("{version}, where most have {usual}. Finish the upgrade"));
        versions.into_iter().filter_map(finding).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn healthy() -> Survey {
        let answer = |name: &str| {
            let (leader, version, disk_bytes) = (Some("a".into()), "1".into(), 8 << 30);
            let diagnosis = Diagnosis {
                name: name.into(),
                leader,
                version,
                disk_bytes,
                disk_free_bytes: 4 << 30,
                ..Default::default()
            };
            Answer { segment: 3, diagnosis, ahead_ms: (-5000, 20) }
        };
        Survey { answers: ["a", "b", "c"].map(answer).into(), ..Default::default() }
    }

    #[test]
    fn recovery_is_advised_only_while_no_box_leads() {
        let mut survey = healthy();
        let cut_off = &mut survey.answers[1].diagnosis;
        (cut_off.leader, cut_off.log_obstacle) = (None, Some("it is halted".into()));
        assert_eq!(survey.leader(), [format!("b: {OUT_OF_REACH}")]);
        survey.answers.iter_mut().for_each(|it| it.diagnosis.leader = None);
        assert_eq!(survey.leader(), [format!("a c: {NO_LEADER}"), "b: it is halted".into()]);
    }

    #[test]
    fn each_ailment_is_named_once_under_its_own_check() {
        assert!(healthy().findings().iter().all(|(_, findings)| findings.is_empty()));
        type Ailment = (&'static str, &'static str, fn(&mut Answer));
        let ailments: [Ailment; 18] = [
            ("copies", "b: its s needs more", |it| it.diagnosis.lacks_boxes_for_its_s = true),
            ("spools", "b: folder \"t\": no", |it| it.diagnosis.spool_errors = [("t".into(), "no".into())].into()),
            ("reachability", "b: cannot hear most", |it| it.diagnosis.down = vec!["a".into(), "c".into()]),
            ("reachability", "c: running, but not heard", |it| it.diagnosis.down = vec!["c".into(), "dead".into()]),
            ("multicast", "it does not reach every box of segment 3", |it| it.diagnosis.multicast_is_failing = true),
            ("multicast", "a switch limits it on segment 3", |it| {
                (it.diagnosis.multicast_is_failing, it.diagnosis.multicast_is_limited) = (true, true);
            }),
            ("packets", "b: many packets get lost", |it| it.diagnosis.loses_packets = true),
            ("packets", "b>c: packets over 1400", |it| it.diagnosis.narrow_paths = [("c".into(), 1400)].into()),
            ("packets", "segment 2 is badly joined", |it| it.diagnosis.poor_segments = vec![2]),
            ("packets", "segment 3: round trips", |it| it.diagnosis.far_round_trip_ms = Some(600)),
            ("clocks", "b: +4 s", |it| it.ahead_ms = (4000, 9000)),
            ("clocks", "b: -60 s", |it| it.ahead_ms = (-60_010, -60_000)),
            ("disks", "b: less than", |it| it.diagnosis.disk_free_bytes = 1 << 29),
            ("disks", "b: writes fail", |it| it.diagnosis.disk_is_failing = true),
            ("disks", "b: reads have given wrong", |it| it.diagnosis.damaged_files = 1),
            ("leader", "b: no leader in reach", |it| it.diagnosis.leader = None),
            ("leader", "b: a voter that has yet", |it| it.diagnosis.is_catching_up = true),
            ("versions", "b: 2, where most have 1", |it| it.diagnosis.version = "2".into()),
        ];
        for (check, start, afflict) in ailments {
            let mut survey = healthy();
            afflict(&mut survey.answers[1]);
            let found: Vec<_> = survey.findings().into_iter().filter(|(_, findings)| !findings.is_empty()).collect();
            assert!(
                matches!(&found[..], [(name, lines)] if *name == check && lines.len() == 1 && lines[0].starts_with(start)),
                "{found:?}"
            );
        }
    }
}
