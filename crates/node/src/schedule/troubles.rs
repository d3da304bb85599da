//! Puts the troubles of schedules into words, with what an operator can do.

use xorcast_catalog::{Trouble, TroubleKind, describe_conflicts};

use crate::{Node, Result, api};

impl Node {
    pub async fn troubles(&self) -> Result<Vec<api::Trouble>> {
        let (troubles, grid) = (self.catalog.troubles(self.deadline()).await?, self.link.grid());
        let view = |it: Trouble| api::Trouble {
            reason: grid.with_names(&describe(&it)),
            window: it.window.to_string(),
            schedule: it.schedule,
        };
        Ok(troubles.into_iter().map(view).collect())
    }
}

fn describe(Trouble { window, kind, .. }: &Trouble) -> String {
    match kind {
        TroubleKind::Failed(job) => format!(
            "window {window} keeps SQL that fails, so its result is out of date or missing. `xorcast job show` says why job \
             {job:?} did. Mend the schedule, and run `schedule backfill` from that window on"
        ),
        TroubleKind::Cancelled(job) => {
            format!("window {window} is not final, since job {job:?} was cancelled. Run `schedule backfill` for it")
        }
        TroubleKind::ConflictingRows(rows) => format!(
            "in window {window}, {}. If they are in a lookup table, `ingest` a mended one with `--effective-from {window}`",
            describe_conflicts(*rows)
        ),
        TroubleKind::EarlierConflicts(rows) => format!(
            "the result of window {window} is from before the upgrade, and met {rows} conflicting rows. Run `schedule \
             backfill` for it, which merges them or says what to do"
        ),
        TroubleKind::QueryIsGone => format!(
            "the result of window {window} is out of date, and a table or lookup version of its query has gone or \
             changed. Run `schedule backfill` from that window on"
        ),
        TroubleKind::InputIsGone => format!(
            "the result of window {window} is out of date, and has rows that have since expired or been written off. \
             Deliver those again, or run `schedule backfill` for that window to go without them"
        ),
        TroubleKind::Sourceless(table, gap) => {
            let gap = gap.unwrap_or(*window);
            format!(
                "no result is final, since table {table} has no source for window {gap}: no receipt and no load vouches for \
                 it. Have its collectors send receipts, or load that window. If nothing is missing, say so with `load --table {table} --from {gap} --to END`. If a load is lost, \
                 run `table declare-lost --table {table} --source @load`, with the loads' source"
            )
        }
        TroubleKind::Expired(input) => format!(
            "window {window} is not final with all its rows, since input of window {input} has expired or was lost. \
             Deliver all of it again, and run `xorcast table dismiss`"
        ),
        TroubleKind::ExpiredResult(below, input) => format!(
            "the result of window {window} is out of date and cannot be made again, since `--keep` has deleted the result \
             of {below:?} for window {input}. While the readings are kept, set both schedules under new names, with `--from` \
             and a `--keep` that outlasts the table's retention"
        ),
        TroubleKind::Newcomer(source, input) => format!(
            "window {window} is not final, since {source} began after window {input}. Excuse it with `xorcast table \
             declare-lost`"
        ),
        TroubleKind::DoubtedLookup(table) => format!(
            "window {window} is not final, since a restore or a forced recovery may have lost a version of lookup table \
             {table}. Load its newest files, or run `xorcast confirm --table {table}`"
        ),
        TroubleKind::Outdated => {
            "no new window runs, since a forced recovery has lost a change of this schedule. Set it again, or remove it"
                .into()
        }
        TroubleKind::TableIsLost(table) => format!(
            "no new window runs, since a forced recovery has lost the table {table} that this schedule was set on. Remove \
             the schedule, drop any older table of that name, and make both again"
        ),
        TroubleKind::LateInputIsLost => format!(
            "the result of window {window} lacks late input that a forced recovery has lost. Deliver that again, or run \
             `schedule backfill` for that window to go without it"
        ),
        TroubleKind::Void(gaps) => {
            format!("the result of window {window} is void, and no new one can be final: {gaps}")
        }
    }
}
