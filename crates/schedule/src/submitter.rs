//! Submits scheduled jobs, for as long as this box leads.
//!
//! What is due follows from the log, and only how long to wait for it from what this box has seen. A job's ID follows from the log too, so two leaders that
//! submit the same window make one job.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::Error::Refused;
use xorcast_catalog::{Applied, Command, Leadership, Refusal, ScheduleChange, State};

use crate::Scheduler;
use crate::arrivals::Arrivals;
use crate::close::{Nearness, nearness};
use crate::cutoff::Alarm;
use crate::due::{Orders, Outlook};
use crate::lateness::Verdicts;
use crate::pages::Pages;

/// The log changes with every file, and a look at a day's windows takes a millisecond or two. Long chains take longer.
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(25);
/// Around a close a change is looked at sooner, once the last look has had a rest of so many times its length.
const RESTS_PER_LOOK: u32 = 4;
/// For the end of a delay, and a change in health. Around a close there is no such pause.
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(75);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const IDLE_INTERVAL: Duration = Duration::from_secs(5);

/// What one look leaves for the next.
#[derive(Default)]
struct Memory {
    arrivals: Arrivals,
    verdicts: Verdicts,
    pages: Pages,
}

pub(crate) async fn run(scheduler: &Scheduler, mut lead: Leadership) {
    let (mut refused, mut memory) = (BTreeMap::new(), Memory::default());
    memory.verdicts.manifests = lead.manifests.clone();
    let began = Instant::now();
    loop {
        let has_schedules = lead.state(|state| !state.schedules().is_empty());
        let (mut is_closing, looked_at) = (false, Instant::now());
        if has_schedules && let Some(now_unix_ms) = scheduler.host.grid_unix_ms().await {
            memory.arrivals.led_since_unix_ms = Some(now_unix_ms - began.elapsed().as_millis() as i64);
            submit_due(scheduler, &lead, &mut refused, &mut memory, now_unix_ms).await;
            is_closing = lead.state(|state| {
                state.ranked_schedules().iter().any(|it| nearness(state, it, now_unix_ms) == Nearness::Closing)
            });
        }
        let rest =
            if is_closing { LOOK_INTERVAL_MIN.min(looked_at.elapsed() * RESTS_PER_LOOK) } else { LOOK_INTERVAL_MIN };
        let usual = if has_schedules { LOOK_INTERVAL_MAX } else { IDLE_INTERVAL };
        sleep(rest).await;
        _ = timeout(if is_closing { LOOK_INTERVAL_MIN - rest } else { usual }, lead.changed()).await;
    }
}

/// It may compare thousands of results or walk a window's files, and the log must not wait for that.
async fn look<T: Send + 'static>(
    scheduler: &Scheduler,
    (lead, mut state): (&Leadership, State),
    memory: &mut Memory,
    now_unix_ms: i64,
    read: fn(Outlook) -> T,
) -> T {
    let (grid, health, faults_max) =
        (scheduler.link.grid(), scheduler.link.health().borrow().clone(), scheduler.faults_max);
    let own = std::mem::take(memory);
    let work = move || {
        let (Memory { arrivals, verdicts, pages }, grid, down) = (&own, &grid, &health.down);
        let outlook =
            |state: &State| read(Outlook { state, grid, down, arrivals, pages, faults_max, verdicts, now_unix_ms });
        (state.study(outlook), own)
    };
    let found;
    (found, *memory) = lead.context.cpu.scheduling(work).await;
    found
}

fn gives_up_input(command: &Command, refused: &BTreeMap<String, Instant>) -> bool {
    let Command::Schedules(ScheduleChange::Submit { submission: it, .. }) = command else { return true };
    let reads_all = it.leave_out.is_empty() && it.leave_out_files.is_empty() && it.unreadable_results.is_empty();
    !reads_all && !refused.contains_key(&it.id)
}

fn tables_read(orders: &Orders, refused: &BTreeMap<String, Instant>) -> BTreeSet<String> {
    let tables = orders.commands.iter().filter_map(|command| match command {
        Command::Schedules(ScheduleChange::Submit { submission: it, .. }) => {
            (!refused.contains_key(&it.id)).then_some(&it.tables)
        }
        _ => None,
    });
    tables.flatten().cloned().collect()
}

/// A job that was refused waits in `refused`, by ID, and holds up no other.
async fn submit_due(
    scheduler: &Scheduler,
    lead: &Leadership,
    refused: &mut BTreeMap<String, Instant>,
    memory: &mut Memory,
    now_unix_ms: i64,
) {
    refused.retain(|_, at| at.elapsed() < RETRY_DELAY);
    let reach = || scheduler.lookout.reach(scheduler.host.least_faults_max());
    memory.verdicts.note(reach(), now_unix_ms);
    let latest = || (lead, lead.state(State::clone));
    // The second look goes by what the first has found.
    let first = latest();
    let awaited = look(scheduler, first.clone(), memory, now_unix_ms, |outlook| outlook.awaited()).await;
    memory.arrivals.note(&awaited, &scheduler.link, scheduler.faults_max, now_unix_ms);
    let (mut orders, alarm) = look(scheduler, first, memory, now_unix_ms, |it| (it.orders(), it.alarm())).await;
    alarm.into_iter().for_each(|alarm| scheduler.lookout.raise(alarm));
    // To a leader that is cut off, sound files seem lost. What it proposed then would commit once it is back.
    // And a file may have been stored anew since it was judged.
    if !memory.verdicts.reach.is_clear() && orders.commands.iter().any(|it| gives_up_input(it, refused)) {
        let is_confirmed = lead.confirm().await.is_ok();
        memory.verdicts.renew(reach(), now_unix_ms);
        if !is_confirmed || scheduler.lookout.may_be_cut_off(lead) {
            return;
        }
        orders = look(scheduler, latest(), memory, now_unix_ms, |outlook| outlook.orders()).await;
    }
    let mut has_new_sources = false;
    for table in tables_read(&orders, refused) {
        has_new_sources |= scheduler.host.call_the_roll(lead, table).await;
    }
    if has_new_sources {
        orders = look(scheduler, latest(), memory, now_unix_ms, |outlook| outlook.orders()).await;
    }
    let Orders { commands, behind } = orders;
    scheduler.lookout.note_behind(behind);
    // A segment that comes and goes has one job after another cancelled, before any is overdue.
    if commands.iter().any(|it| matches!(it, Command::Cancel { .. })) && !memory.verdicts.reach.is_clear() {
        scheduler.lookout.raise(Alarm::Slow);
    }
    for command in commands {
        let id = match &command {
            Command::Schedules(ScheduleChange::Submit { submission, .. }) => Some(submission.id.clone()),
            _ => None,
        };
        if id.as_ref().is_some_and(|id| refused.contains_key(id)) {
            continue;
        }
        match lead.propose(command).await.map(Applied::into_job) {
            Ok(Some(job)) => {
                tracing::info!(job = ?job.id, is_running = job.is_running(), lacks = %job.pin.gaps, "scheduled")
            }
            // A receipt has come since the roll was called, and the next look calls it again.
            Ok(None) | Err(Refused(Refusal::RollNotCalled(_))) => {}
            Err(error) => {
                tracing::warn!(job = ?id, %error, "a scheduled job was refused");
                refused.extend(id.map(|id| (id, Instant::now())));
            }
        }
    }
}
