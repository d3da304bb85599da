//! The storm clock: consecutive windows of one table, by the wall clock. One is calm, some have a storm, and then it ends.

mod answers;
mod collectors;
mod watch;
mod weather;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tokio::time::sleep;
use xorcast_model::{Shuffle, Window};
use xorcast_node::api::{CreateTable, Schedule, SetSchedule, Status, Table};

use self::answers::Answers;
use self::collectors::Collectors;
use self::watch::{Seen, Watcher};
use self::weather::Weather;
use super::Args;
use super::breakdown::{Breakdown, Recorder, compare_with_limit};
use super::churn::Churn;
use super::clock::Close;
use super::figures::{Summary, header};
use super::meeting::Meeting;
use super::standing::jobs_of;
use super::standing::meter::Meter;
use crate::client::Client;
use crate::cluster::{Cluster, TemporaryCluster};
use crate::exit::{print, print_lines};
use crate::files::write_json;
use crate::host::now_unix_ms;
use crate::progress::Step;

const TABLE: &str = "readings";
const SCHEDULE: &str = "load";
/// Before the first files land, besides the time to make the input.
const SET_UP_S: f64 = 15.0;
/// A machine may be this much slower than it was at its trial.
const MAKING_MARGIN: f64 = 2.0;
/// After the calm window's close. The storm ends as long after its last deadline.
const LULL_S: f64 = 20.0;
/// For every machine to learn which box leads, before the storm cuts some off.
const NOTICE: Duration = Duration::from_secs(5);
const RECOVERY_WAIT_MAX: Duration = Duration::from_secs(1800);

/// The windows, numbered from the calm one.
#[derive(Clone, Copy)]
struct Calendar {
    first_unix_s: i64,
    window_s: i64,
    file_s: i64,
}

impl Calendar {
    /// The first whose files land no sooner than this.
    fn starting(args: &Args, unix_s: i64) -> Self {
        let (window_s, file_s) = (i64::from(args.window_seconds), args.file_seconds as i64);
        Self { first_unix_s: ((unix_s - file_s) / window_s + 1) * window_s, window_s, file_s }
    }

    fn close(self, number: usize) -> Close {
        Close { unix_s: self.window(number + 1).start_unix_s }
    }

    fn window(self, number: usize) -> Window {
        Window { start_unix_s: self.first_unix_s + number as i64 * self.window_s }
    }

    fn close_unix_s(self, number: usize) -> f64 {
        self.close(number).unix_s as f64
    }

    fn files(self) -> usize {
        (self.window_s / self.file_s) as usize
    }

    fn landing_unix_s(self, number: usize, file: usize) -> f64 {
        (self.window(number).start_unix_s + (file as i64 + 1) * self.file_s) as f64
    }
}

pub fn now_unix_s() -> f64 {
    now_unix_ms() as f64 / 1e3
}

pub fn time_until(unix_s: f64) -> Duration {
    Duration::from_secs_f64((unix_s - now_unix_s()).max(0.0))
}

/// By segment of this machine, and then by window. Terms count until the lull after its close has ended. `struck` has the storm and its start.
fn tell_churns(
    cluster: &Cluster,
    calendar: Calendar,
    windows: usize,
    struck: Option<(Weather, f64)>,
) -> Result<Vec<Vec<Churn>>> {
    let of = |segment, number| {
        let struck = |_: &str| struck.as_ref().filter(|(it, _)| !it.spares(segment)).map(|(_, unix_s)| *unix_s);
        let close_unix_s = calendar.close_unix_s(number);
        let end_unix_s = close_unix_s + LULL_S;
        let near = Churn::of(cluster, segment, end_unix_s - calendar.window_s as f64..end_unix_s, struck)?;
        let mut jobs = Churn::of(cluster, segment, close_unix_s..f64::INFINITY, struck)?.jobs;
        let first_id = format!("{SCHEDULE}@{}", calendar.window(number));
        jobs.retain(|id| id.starts_with(&first_id));
        Ok(Churn { jobs, ..near })
    };
    let of_segment = |segment| (0..windows).map(|number| of(segment, number)).collect();
    let churns: Vec<Vec<Churn>> =
        cluster.state.emulators.iter().map(|it| of_segment(it.segment)).collect::<Result<_>>()?;
    for number in 0..windows {
        let own: Churn = churns.iter().map(|of_segment| of_segment[number].clone()).sum();
        print(format_args!("Window {number} on this machine: {own}"))?;
    }
    Ok(churns)
}

async fn set_up(args: &Args, calendar: Calendar, client: &Client, is_host: bool) -> Result<()> {
    let window_s = calendar.window_s;
    let statement =
        format!("{} WITH (window_seconds = {window_s})", xorcast_workload::SCHEMA_SQL.trim_end_matches([';', '\n']));
    client.post::<Table>("/v1/tables", &CreateTable { statement }).await?;
    let request = SetSchedule {
        name: SCHEDULE.into(),
        sql: xorcast_workload::FEEDER_LOAD_SQL.into(),
        from: Some(calendar.window(0).to_string()),
        deadline_s: Some(args.deadline),
        // A window need not be whole minutes.
        lookback_s: Some(0),
        key_column: Some("feeder_id".into()),
        count_column: Some("readings".into()),
        ..Default::default()
    };
    if is_host {
        client.post::<Schedule>("/v1/schedules", &request).await?;
    }
    Ok(())
}

/// All machines' windows, from this one's.
async fn gather(own: Vec<Seen>, churns: Vec<Vec<Churn>>, meeting: &mut Meeting) -> Result<Vec<Seen>> {
    let mut windows = Vec::from_iter(own.iter().map(|_| Seen::default()));
    for of_machine in meeting.share_one(own).await? {
        windows.iter_mut().zip(of_machine).for_each(|(all, seen)| all.absorb(seen));
    }
    let churns = meeting.share(churns).await?;
    for window in &mut windows {
        window.churn = churns.iter().map(|of_segment| of_segment[window.window].clone()).sum();
    }
    Ok(windows)
}

pub async fn run(args: &Args, folder: &Path) -> Result<()> {
    let up = TemporaryCluster::up_like(args.cluster.as_deref(), &args.grid, &args.only_segment, args.logs.as_deref());
    let mut cluster = Step::begin("Starting the cluster").during(up).await?;
    let (client, nodes) = (cluster.client()?, cluster.state.nodes.clone());
    let (boxes, own_segments) = (cluster.config.network.boxes.clone(), cluster.state.emulators.len());
    let mut meeting = Meeting::open(&cluster).await?;
    // The calm window, the stormy ones, the next, and one in which the return may go on.
    let (stormy, made_windows) = (usize::from(args.repeats), usize::from(args.repeats) + 3);
    let rehearsal = Collectors::new(args, Calendar::starting(args, now_unix_ms() / 1000), folder, &boxes, &nodes)?;
    let making_s = meeting.share_one(rehearsal.time_making().await?).await?.into_iter().fold(0.0, f64::max);
    let set_up_s = SET_UP_S + MAKING_MARGIN * making_s * made_windows as f64;
    let calendar = Calendar::starting(args, meeting.met_unix_ms() / 1000 + set_up_s as i64);
    set_up(args, calendar, &client, meeting.is_host()).await?;
    let (collectors, answers) = (Collectors::new(args, calendar, folder, &boxes, &nodes)?, Answers::default());
    let watcher =
        Watcher { calendar, client: &client, boxes: &boxes, nodes: &nodes, answers: &answers, collectors: &collectors };
    let mut made = Vec::new();
    for number in 0..made_windows {
        made.push(collectors.prepare(number).await?);
    }
    let mut meter = Meter::new(&cluster);
    let before = meter.read(&cluster).await?;

    let record = |cluster: &Cluster, number| Recorder::start(cluster, calendar.close(number), calendar.window_s as f64);
    let (mut struck, mut recorders) = (None, Vec::from_iter((0..=stormy).map(|number| record(&cluster, number))));
    let trial = async {
        let mut windows = vec![watcher.window(0, &Weather::default()).await?];
        sleep(time_until(calendar.close_unix_s(0) + LULL_S / 2.0)).await;
        let leader = client.get::<Status>("/v1/status", &()).await?.leader;
        let leaders = meeting.share(vec![leader; own_segments]).await?;
        let weather = Weather::draw(args, &boxes, leaders[0].as_deref())?;
        print(format_args!("The storm strikes {}", json!(weather)))?;
        meeting.moment(NOTICE).await;
        sleep(time_until(calendar.close_unix_s(0) + LULL_S)).await;
        (0..nodes.len()).for_each(|position| meter.update(&cluster, position));
        struck = Some((weather.clone(), now_unix_s()));
        weather.begin(&mut cluster).await?;
        windows.extend(try_join_all((1..=stormy).map(|number| watcher.window(number, &weather))).await?);

        sleep(time_until(calendar.close_unix_s(stormy) + args.deadline + LULL_S)).await;
        let returned_unix_s = now_unix_s();
        weather.end(&mut cluster).await?;
        recorders.push(record(&cluster, stormy + 1));
        let finals = watcher.finals(1 + stormy, &weather, RECOVERY_WAIT_MAX);
        // The window that the backlog competes with must keep its slot too.
        let mending = weather.on_the_mend();
        let (final_unix_s, next) = tokio::try_join!(finals, watcher.window(stormy + 1, &mending))?;
        windows.push(next);
        let to_final_s = final_unix_s.map(|it| it - returned_unix_s);
        to_final_s.iter().try_for_each(|it| print(format_args!("All was final {it:.2} s after the storm")))?;
        meeting.wait_for_all().await?;
        anyhow::Ok((weather, windows, to_final_s))
    };
    let outcome = tokio::select! {
        outcome = trial => outcome,
        Err(error) = collectors.deliver_for_ever(made) => Err(error),
    };
    let churns = tell_churns(&cluster, calendar, stormy + 2, struck)?;
    let (weather, windows, to_final_s) = outcome?;
    let windows = gather(windows, churns, &mut meeting).await?;
    let segments = Vec::from_iter(cluster.config.network.segments.iter().map(|it| it.id));
    let (mut runs, mut details) = (Vec::new(), Vec::new());
    for (seen, recorder) in windows.iter().zip(recorders) {
        let (recordings, jobs) = (recorder.stop()?, jobs_of(&client, SCHEDULE, calendar.window(seen.window)).await?);
        let (mut figures, mut detail) = (seen.figures(stormy), json!(seen));
        if let Some(facts) = seen.facts(calendar.close(seen.window), &jobs, &segments) {
            let breakdown = Breakdown::gather(facts, &recordings, &cluster, &mut meeting).await?;
            print_lines(format_args!("\n{}\n{breakdown}", seen.line()))?;
            figures.extend(breakdown.figures());
            detail["breakdown"] = json!(breakdown);
        }
        detail["jobs"] = json!(jobs);
        runs.push(figures);
        details.push(detail);
    }
    compare_with_limit(&mut runs);
    let after = meter.read(&cluster).await?;
    let resident_bytes = (0..own_segments).map(|index| after.since(&before, &cluster, index).box_resident_bytes_max);
    for (to_final_s, bytes) in meeting.share_one((to_final_s, resident_bytes.max().unwrap_or(0))).await? {
        runs.extend(to_final_s.map(|it| vec![("return_to.all_final_s".into(), it)]));
        runs.push(vec![("memory.largest_box_mib".into(), bytes as f64 / f64::from(1 << 20))]);
    }
    let summary = Summary { runs: windows.len(), ..Summary::new(Shuffle::Coded, runs) };
    let mut report = header(args, &cluster.config, "");
    (report["summary"], report["weather"], report["windows"]) = (json!(summary), json!(weather), json!(details));
    let mut write = |is_checked: bool| {
        report["is_checked"] = json!(is_checked);
        args.json.iter().try_for_each(|path| write_json(path, &report))
    };
    write(false)?;

    meeting.part(cluster).await?;
    answers.check(&collectors, &folder.join("output.csv")).await?;
    // No machine calls the answers right before those that have them have checked them.
    meeting.wait_for_all().await?;
    write(true)?;
    print_lines(summary.table())?;
    ensure!(windows.iter().all(|window| window.is_served()), "some results did not come within their slots");
    Ok(())
}
