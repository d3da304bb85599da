//! A window's listings, wherever its table keeps them: with the window, or among the late files.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use itertools::Itertools;
use xorcast_model::{NodeId, Window};

use super::content::{Content, start_of};
use super::files::{FileMap, Listed, WindowFiles};
use super::late_files::LateFiles;
use super::tables::TableData;
use super::{File, Position};

impl TableData {
    /// For a window that has been touched.
    pub fn add(&mut self, window: Window, file: File, set_aside_rows: u64, now: Position) {
        let files = self.windows.get_mut(&window).expect("it was touched");
        files.set_aside_rows.extend((set_aside_rows > 0).then(|| ((file.node, file.name.clone()), set_aside_rows)));
        if LateFiles::takes(&file) {
            files.count(&file, now);
            self.late.add(window, file, now);
        } else {
            files.add(file, now);
        }
    }

    /// The window of a listing that is about to change. The listing is then the window's own.
    pub fn window_with(&mut self, window: Window, node: NodeId, name: &str, now: Position) -> &mut WindowFiles {
        self.take_from_late(&[window].into(), node, name, now);
        self.windows.get_mut(&window).expect("it has the listing")
    }

    fn take_from_late(&mut self, windows: &BTreeSet<Window>, node: NodeId, name: &str, now: Position) {
        for (window, listed) in self.late.remove(windows, node, name, now) {
            self.windows
                .get_mut(&window)
                .expect("it has the listing")
                .open(now)
                .insert((node, name.to_owned()), listed);
        }
    }

    /// These listings no longer count. They stay for the jobs that pinned them.
    pub fn retire(&mut self, listings: &[(Window, File)], now: Position) {
        let by_name = listings.iter().map(|(window, file)| ((file.node, &file.name), *window)).into_group_map();
        for ((node, name), windows) in by_name.into_iter().sorted() {
            self.take_from_late(&windows.iter().copied().collect(), node, name, now);
            for window in windows {
                self.last_removal = now;
                self.last_withdrawals.insert(window, now);
                self.windows.get_mut(&window).expect("it has the listing").withdraw(node, name, now);
            }
        }
    }

    /// Those of a box's files in these windows that count now and are meant, in order of window and name.
    pub fn of_box_in(
        &self,
        windows: &BTreeSet<Window>,
        node: NodeId,
        is_meant: impl Fn(&File) -> bool,
    ) -> Vec<(Window, File)> {
        let late = self.late.listings_in(windows, node, &is_meant).map(|(window, it)| (window, it.file));
        let mut found = Vec::from_iter(late.filter(|(window, _)| self.windows.contains_key(window)));
        for (&window, files) in windows.iter().filter_map(|window| self.windows.get_key_value(window)) {
            let listings = files.files();
            let own = files.counted(&listings, Bound::Included((node, String::new()))).take_while(|it| it.node == node);
            found.extend(own.filter(|file| is_meant(file)).map(|file| (window, file.clone())));
        }
        found.sort_by(|a, b| (a.0, &a.1.name).cmp(&(b.0, &b.1.name)));
        found
    }

    /// With all the late listings that `node` and `since` select, and perhaps others.
    fn listings(
        &self,
        window: Window,
        node: Option<NodeId>,
        since: Position,
    ) -> Option<(&WindowFiles, Cow<'_, FileMap>)> {
        let files = self.windows.get(&window)?;
        let mut listings = files.files();
        for listed in self.late.listings(window, node, since) {
            listings.to_mut().insert((listed.file.node, listed.file.name.clone()), listed);
        }
        Some((files, listings))
    }

    /// Gives the files that counted just `before` a position, each with the number of its rows that were set aside.
    /// The late files come last, each with all its windows in a row.
    pub fn visit(&self, windows: &BTreeSet<Window>, before: Position, mut visit: impl FnMut(&File, u64)) {
        let mut offer = |files: &WindowFiles, listed: &Listed| {
            let key = (listed.file.node, listed.file.name.clone());
            if listed.added_at < before && files.withdrawn_at.get(&key).is_none_or(|&at| at >= before) {
                visit(&listed.file, files.set_aside_rows.get(&key).copied().unwrap_or(0));
            }
        };
        for files in windows.iter().filter_map(|window| self.windows.get(window)) {
            files.files().values().for_each(|listed| offer(files, listed));
        }
        for (window, listed) in
            self.late.boxes_from(NodeId(0)).flat_map(|node| self.late.listings_in(windows, node, |_| true))
        {
            self.windows.get(&window).into_iter().for_each(|files| offer(files, &listed));
        }
    }

    /// Those that count now, in order of box and name.
    pub fn page(&self, window: Window, after: Option<(NodeId, String)>, limit: usize) -> Vec<File> {
        let Some(files) = self.windows.get(&window) else { return Vec::new() };
        let first = after.as_ref().map_or(NodeId(0), |&(node, _)| node);
        let mut listings = files.files();
        let (mut late, mut later) = (self.late.boxes_from(first), 0);
        while let Some(node) = late.next().filter(|_| later < limit) {
            for listed in self.late.listings(window, Some(node), 0) {
                later += usize::from(node > first);
                listings.to_mut().insert((node, listed.file.name.clone()), listed);
            }
        }
        files.counted(&listings, after.map_or(Bound::Unbounded, Bound::Excluded)).take(limit).cloned().collect()
    }

    pub fn of_box(&self, window: Window, node: NodeId) -> Vec<File> {
        let Some((files, listings)) = self.listings(window, Some(node), 0) else { return Vec::new() };
        let later = files.counted(&listings, Bound::Included((node, String::new())));
        later.take_while(|file| file.node == node).cloned().collect()
    }

    /// Those that count now and are meant. It is quicker if they are known to be of `only_box`.
    pub fn listed(&self, window: Window, only_box: Option<NodeId>, is_meant: impl Fn(&File) -> bool) -> Vec<Listed> {
        let Some((files, listings)) = self.listings(window, only_box, 0) else { return Vec::new() };
        let meant = listings.iter().filter(|(key, it)| is_meant(&it.file) && !files.withdrawn_at.contains_key(key));
        meant.map(|(_, listed)| listed.clone()).collect()
    }

    pub fn added_at(&self, window: Window, node: NodeId, name: &str) -> Option<Position> {
        let (_, listings) = self.listings(window, Some(node), 0)?;
        listings.get(&(node, name.to_owned())).map(|listed| listed.added_at)
    }

    pub fn file(&self, window: Window, node: NodeId, name: &str) -> Option<File> {
        let late = || self.late.get(window, node, name).map(|listed| listed.file);
        self.windows.get(&window)?.get(node, name).or_else(late)
    }

    /// When a box's file first came to this window. A listing that no longer counts may be the same file's, on any box.
    pub fn first_added(&self, window: Window) -> impl Fn(NodeId, &Content) -> Position {
        let mut firsts = BTreeMap::new();
        if let Some(files) = self.windows.get(&window) {
            for (key, listed) in files.files().iter() {
                let holder = (!files.withdrawn_at.contains_key(key)).then_some(key.0);
                let first = firsts.entry((holder, start_of(listed.file.content))).or_insert(listed.added_at);
                *first = listed.added_at.min(*first);
            }
        }
        move |node, content| {
            let [own, former] = [Some(node), None].map(|it| firsts.get(&(it, content.blake3_start())).copied());
            let late = || self.late.listings(window, Some(node), 0).find(|it| content.is_listed_as(&it.file));
            own.or_else(|| Some(late()?.added_at)).into_iter().chain(former).min().unwrap_or(self.table.created_at)
        }
    }

    /// A box's listings that count now.
    pub fn listed_by(&self, node: NodeId, windows: &BTreeSet<Window>, mut visit: impl FnMut(&Listed)) {
        self.late.listings_in(windows, node, |_| true).for_each(|(_, listed)| visit(&listed));
        for files in windows.iter().filter_map(|window| self.windows.get(window)) {
            let listings = files.files();
            let own = listings.range((node, String::new())..).take_while(|(key, _)| key.0 == node);
            own.filter(|(key, _)| !files.withdrawn_at.contains_key(key)).for_each(|(_, listed)| visit(listed));
        }
    }

    pub fn rows_since(&self, window: Window, position: Position, is_known: impl Fn(&File) -> bool) -> u64 {
        let has_changed = self.windows.get(&window).is_some_and(|files| files.changed_at >= position);
        let Some((files, listings)) = has_changed.then(|| self.listings(window, None, position)).flatten() else {
            return 0;
        };
        let former = Vec::from_iter(
            files.withdrawn_at.iter().filter(|(_, at)| **at >= position).map(|(key, &at)| (&listings[key], at)),
        );
        // A file that was read again, or sent again for a box that has left, has the rows of the listing whose place it took.
        let was_pinned = |it: &Listed| {
            let mut own = former.iter().filter(|(old, _)| old.file.content == it.file.content);
            own.clone().any(|&(_, at)| at == it.added_at) && own.any(|(old, _)| old.added_at < position)
        };
        let later = listings
            .iter()
            .filter(|(key, it)| it.added_at >= position && !files.withdrawn_at.contains_key(key) && !was_pinned(it));
        later.filter(|(_, it)| !is_known(&it.file)).fold(0, |rows, (_, listed)| rows.saturating_add(listed.file.rows))
    }
}
