//! A table's standing `declare-lost`. Only time in which a source could have delivered counts towards it.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::{Intake, Leadership, Position, State, Table, input, window_after};
use xorcast_model::Window;

use crate::{Node, Result};

const INTERVAL: Duration = Duration::from_secs(1);
const OPTION: &str = "give_up_after_seconds";
/// A backlog is still coming if an overdue window has had a file within so many looks.
const QUIET_LOOKS: usize = 10;

/// For as long as this box leads.
pub(crate) async fn keep_giving_up(node: &Node, lead: &Leadership) {
    let position = || lead.state(State::position);
    let (mut since, mut since_position) = (node.present_since(), position());
    let mut positions = VecDeque::from([since_position; QUIET_LOOKS]);
    for look in 0_usize.. {
        sleep(INTERVAL).await;
        if std::mem::replace(&mut since, node.present_since()) != since {
            since_position = position();
        }
        positions.push_back(position());
        let quiet_from = positions.pop_front().expect("one was just added");
        for table in lead.state(|state| state.input().tables()).into_iter().filter(|it| it.definition.contains(OPTION))
        {
            // A later table has seen no break.
            let present_for = if table.created_at > since_position { Duration::MAX } else { since.elapsed() };
            let is_thorough = look.is_multiple_of(QUIET_LOOKS);
            _ = Look { present_for, quiet_from, is_thorough }.give_up(node, lead, table).await;
        }
    }
}

#[derive(Clone, Copy)]
struct Look {
    present_for: Duration,
    quiet_from: Position,
    /// It takes in every window, and not only the newest.
    is_thorough: bool,
}

impl Look {
    async fn give_up(self, node: &Node, lead: &Leadership, table: Table) -> Result<()> {
        let rules = node.table_info(table.definition.clone()).await?.intake;
        let Some(after_s) = rules.give_up_after_s.filter(|&it| self.present_for.as_secs() >= it.into()) else {
            return Ok(());
        };
        let (name, window_s, after_s) = (table.name.clone(), table.window_s, i64::from(after_s));
        let limit_unix_s = node.best_unix_ms() / 1000 - after_s;
        let Some(before) = lead.study(move |state| self.end_of_debts(state, &table, limit_unix_s, after_s)).await
        else {
            return Ok(());
        };
        let before = before.min(Window::containing(node.agreed_unix_ms().await? / 1000 - after_s, window_s));
        let intake = Intake::GiveUp { before, by: node.stamp(OPTION) };
        lead.propose(input::Command::Intake { table: name, intake }.into()).await?;
        Ok(())
    }

    /// The end of the windows to give up now, of those that had closed by the limit.
    fn end_of_debts(self, state: &State, table: &Table, limit_unix_s: i64, after_s: i64) -> Option<Window> {
        let (input, before) = (state.input(), Window::containing(limit_unix_s, table.window_s));
        let is_overdue = input.is_overdue(&table.name, before);
        if state.restored_unix_s() > Some(limit_unix_s) || !(is_overdue || self.is_thorough) {
            return None;
        }
        let shortfalls = input.feeds(&table.name, before, false).into_iter().flat_map(|it| it.shortfalls);
        let owed = shortfalls.filter(|(_, it)| !it.is_undecided && (it.lacks_receipt || it.awaited_files > 0));
        let debts = Vec::from_iter(owed.map(|(window, it)| Debt {
            window,
            has_named_files: it.awaited_files > 0,
            is_busy: input.window(&table.name, window).changed_at > self.quiet_from,
        }));
        let after_last = debts.iter().map(|it| window_after(it.window, table.window_s.into())).max();
        let end = is_overdue.then_some(before).or(after_last)?;
        match first_spared(&debts, Window::containing(limit_unix_s - after_s, table.window_s)) {
            Some(spared) => debts.iter().any(|it| it.window < spared).then_some(end.min(spared)),
            None => Some(end),
        }
    }
}

/// What one source owes for an overdue window.
struct Debt {
    window: Window,
    /// Its receipt has come, and names files that have not.
    has_named_files: bool,
    /// The window has just had a file, of any source.
    is_busy: bool,
}

/// The first window that a backlog may be about to complete. Files that receipts name come to an end. Others need not,
/// as when a meter lags, so they spare no window before `oldest`.
fn first_spared(debts: &[Debt], oldest: Window) -> Option<Window> {
    let named = || debts.iter().filter(|it| it.has_named_files);
    let for_named = named().map(|it| it.window).min().filter(|_| named().any(|it| it.is_busy));
    for_named.into_iter().chain(debts.iter().any(|it| it.is_busy).then_some(oldest)).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_spared_of(named: &[i64], busy: i64) -> Option<i64> {
        let window = |start_unix_s| Window { start_unix_s };
        let debt = |it| Debt { window: window(it), has_named_files: named.contains(&it), is_busy: it == busy };
        first_spared(&Vec::from_iter((0..9).map(debt)), window(7)).map(|it| it.start_unix_s)
    }

    #[test]
    fn a_lagging_meter_spares_only_the_newest_debts() {
        assert_eq!([1, 8, 9].map(|busy| first_spared_of(&[3], busy)), [Some(7), Some(7), None]);
    }

    #[test]
    fn a_backlog_of_named_files_is_spared_in_whatever_order_it_comes() {
        assert_eq!([2, 4].map(|busy| first_spared_of(&[2, 3, 4], busy)), [Some(2); 2]);
    }
}
