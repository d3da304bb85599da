//! A file that the log has heard of before: a receipt may vouch for it, and it may bring columns that its table has gained.

use xorcast_model::NodeId;

use super::content::Content;
use super::{Delivery, File, Refusal, Rules, Source, State, Verdict, changed};

impl State {
    /// The old listings stay for the jobs that pinned them, and later jobs read the new ones.
    pub(super) fn reread(&mut self, table: &str, delivery: Delivery) -> Verdict {
        self.check_delivery(table, &delivery)?;
        let (node, is_pushed, position) = (delivery.source.node, delivery.source.name == Source::INGEST, self.position);
        let ledger = self.windowed_mut(table)?.ledger.of_mut(node);
        let content = ledger.content(delivery.blake3).or(ledger.content(delivery.sha256));
        let follows_second = self.follows(Rules::Second);
        if let ([(window, pushed)], true) = (&delivery.parts[..], follows_second && is_pushed) {
            let data = &self.tables[table];
            // A push cannot be read again in place of a copy that its box is yet to inherit.
            let lacks_column = |holder: NodeId, content: &Content| {
                let is_whole = |it: &File| holder == node && content.windows == [*window] && it.rows == pushed.rows;
                content.windows.first().filter(|_| content.is_split).is_some_and(|&at| {
                    let is_older = |it: &File| data.added_at(at, holder, &it.name) < Some(data.defined_at());
                    data.of_box(at, holder).iter().any(|it| content.is_listed_as(it) && is_older(it) && !is_whole(it))
                })
            };
            let departed = self.departed_copies(table, node, &[delivery.sha256, delivery.blake3]);
            if content.as_ref().is_some_and(|it| lacks_column(node, it))
                || (self.follows(Rules::Third) && departed.iter().any(|it| lacks_column(it.node, &it.content)))
            {
                return Err(Refusal::Invalid(format!(
                    "{:?} came through the spool before the table gained a column: put it into the spool again",
                    pushed.name
                )));
            }
        }
        let Some(content) = content else { return changed(false) };
        let mut did_change = false;
        for (window, file) in delivery.parts {
            let data = &self.tables[table];
            let is_same = |listed: &File| {
                let is_named_so = !is_pushed || content.is_split || listed.name == file.name;
                content.is_listed_as(listed) && is_named_so && listed.rows == file.rows
            };
            let is_older = |listed: &File| data.added_at(window, node, &listed.name) < Some(data.defined_at());
            let Some(old) = data.of_box(window, node).into_iter().find(is_same).filter(is_older) else { continue };
            let data = self.windowed_mut(table)?;
            match follows_second {
                // Nothing is taken back, and no object is freed.
                true => {
                    data.window_with(window, node, &old.name, position).withdraw(node, &old.name, position);
                    data.touch(window, delivery.window_s, !is_pushed);
                }
                false => data.retire(&[(window, old.clone())], position),
            }
            self.objects.list(&file.objects);
            self.windowed_mut(table)?.add(window, File { name: old.name, ..file }, delivery.set_aside_rows, position);
            did_change = true;
        }
        self.pack_idle_windows();
        changed(did_change)
    }
}
