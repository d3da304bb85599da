//! The rows of some bytes depend on the table's options, the date and the route. So their first sound reading is the file,
//! and a box must read them in that way whenever they come again.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use xorcast_model::{Digest, Window};

use crate::file::{FileFacts, Progress};
use crate::listing::{Head, Part};
use crate::shelf::hint_of_bytes;
use crate::table::TableData;
use crate::{Delivery, Files, Position, Refusal, Route, Source};

/// Raise it with the cluster version if a release gives other rows for the same bytes and options.
const READER: u64 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct FirstReading {
    #[n(0)]
    pub at: Position,
    /// The table's at that time. Columns that it has gained since are read too.
    #[n(1)]
    pub definition: String,
    /// The first and the last that got its rows, if all of it has been listed by time.
    #[n(2)]
    pub windows: Option<(Window, Window)>,
    /// The window that got all of it, if it was pushed so. Rows of that time are plausible.
    #[n(3)]
    pub pushed_into: Option<Window>,
    /// With any folders, whose names may have given its rows values.
    #[n(4)]
    pub name: String,
    /// The table's definition by which all of it has been stored, if that is a later one. It may have more columns.
    #[n(5)]
    pub stored_by: Option<String>,
}

/// How a delivery stands to earlier ones of its bytes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Novelty {
    /// Version 1 does not ask.
    Unknown,
    /// The file is new, or was flawed, refused, half listed or withdrawn.
    NewReading,
    /// It was pushed into one window, and now goes by time.
    Split,
    Repeat,
}

impl FileFacts {
    pub fn is_sound(&self) -> bool {
        self.progress == Progress::Acknowledged && (self.flaw.is_none() || self.refused_since.is_some())
    }

    fn is_listed_by_time(&self) -> bool {
        self.route != Route::Pushed && self.parts().any(|part| self.belongs(&part))
    }
}

impl Delivery {
    /// Whether this entry has all of the file's rows in that window.
    pub(crate) fn covers(&self, window: Window) -> bool {
        self.listed_from.is_none_or(|it| window < it)
            && (self.is_complete || self.parts.first().is_some_and(|it| it.0 <= window))
    }

    pub fn pushed_as(&self) -> Option<(Window, &str)> {
        self.parts.first().filter(|_| self.route == Route::Pushed).map(|(window, file)| (*window, file.name.as_str()))
    }
}

impl TableData {
    /// A listing whose reading stands. Each push into one window, under one name, has its own.
    fn standing_part<'a>(&self, file: &'a FileFacts, pushed_as: Option<(Window, &str)>) -> Option<Part<'a>> {
        let mut counting = file.parts().filter(|it| it.head.withdrawn_at.is_none() && it.head.added_at > file.table);
        match (file.route, pushed_as) {
            (Route::Pushed, Some(pushed_as)) => counting.filter(|it| (it.window, &*it.head.name) == pushed_as).last(),
            (Route::Pushed, None) => {
                counting.filter(|part| !part.head.is_by_time).min_by_key(|part| !self.expiries.is_live(part))
            }
            // A push whose split was broken off.
            _ if file.progress == Progress::Awaited => {
                counting.find(|it| it.head.is_by_time && it.head.read_at.is_some() && file.flaw.is_none())
            }
            _ => counting.filter(|part| part.head.is_by_time && file.is_sound()).last(),
        }
    }

    fn first_reading(&self, file: &FileFacts, head: &Head) -> FirstReading {
        let is_split = file.route != Route::Pushed && file.progress == Progress::Acknowledged;
        let windows = || file.parts().filter(|part| is_split && file.belongs(part)).map(|part| part.window);
        let at = head.first_read_at();
        let pushed_into = file.parts().filter(|part| !part.head.is_by_time).last().map(|part| part.window);
        let alike = file.parts().filter(|part| if head.is_by_time { file.belongs(part) } else { part.head == head });
        let last_listings = BTreeMap::from_iter(alike.map(|part| (part.window, part.head.added_at)));
        FirstReading {
            at,
            stored_by: last_listings
                .into_values()
                .min()
                .filter(|&it| it > at)
                .map(|it| self.definition_at(it).to_owned()),
            definition: self.definition_at(at).to_owned(),
            windows: windows().min().zip(windows().max()),
            pushed_into,
            name: head.name.clone(),
        }
    }

    /// Refuses a second reading of a file that has one. Otherwise it fills in how `head` was read.
    pub fn check_reading(&mut self, delivery: &Delivery, head: &mut Head) -> Result<Novelty, Refusal> {
        let places = [delivery.sha256, delivery.blake3].map(|it| self.find(&delivery.source, it));
        let file = places.into_iter().flatten().map(|it| self.file_at(it)).find(|it| !it.listings.is_empty());
        let (file, pushed_as) = (&file.unwrap_or_default(), delivery.pushed_as());
        if let Some((_, name)) = pushed_as.filter(|_| file.is_listed_by_time()) {
            return Err(Refusal::NeedsSplit { name: name.to_owned() });
        }
        // Only a sound reading may take the place of rows that an operator has kept.
        let stays_flawed = delivery.flaw.is_some() && file.progress == Progress::Acknowledged && !file.kept.is_empty();
        let kept =
            || file.parts().filter(|part| stays_flawed && file.route != Route::Pushed && file.belongs(part)).last();
        let Some(first) = self.standing_part(file, pushed_as).or_else(kept) else {
            let name = delivery.parts.first().map_or("", |(_, file)| &file.name);
            head.reading = name_of_reading(&self.table.definition, &self.table.definition, name);
            return if delivery.read_at.is_none() { Ok(Novelty::NewReading) } else { Err(Refusal::Swept) };
        };
        let is_split = pushed_as.is_none() && (file.route == Route::Pushed || file.progress == Progress::Awaited);
        let is_apart =
            |it: &Part| is_split && !it.head.is_by_time && folders_of(&it.head.name) != folders_of(&first.head.name);
        if let Some(twin) = file.live_parts(&self.expiries).find(is_apart) {
            return Err(Refusal::Invalid(format!(
                "these bytes count as {:?} and as {:?}, and would become one file. Push them under one of those names and into \
                 its window, or use `xorcast load`",
                first.head.name, twin.head.name
            )));
        }
        // A box goes by later options only for an added column, and once it has seen that they change no other value.
        let read_at = first.head.first_read_at().max(delivery.read_at.unwrap_or(0));
        let options = self.definition_at(read_at);
        let is_alike = options == self.definition_at(delivery.read_at.unwrap_or(Position::MAX))
            && if is_split {
                delivery.read_at.is_some() || delivery.set_aside_rows <= file.set_aside_rows
            } else {
                has_the_same_rows(delivery, file, &first)
            };
        // A stream's rows were read as they were written, and its file only carries them.
        if !is_alike && delivery.word.is_none() {
            return Err(Refusal::ReadBefore(self.first_reading(file, first.head)));
        }
        let may_gain_column = delivery.has_optional_column && first.head.added_at < self.defined_at();
        let is_other = may_gain_column || (!is_split && self.was_read_otherwise(delivery, file));
        head.reading = if is_other {
            name_of_reading(options, &self.table.definition, &first.head.name)
        } else {
            first.head.reading
        };
        head.read_at = Some(read_at);
        Ok(if is_split { Novelty::Split } else { Novelty::Repeat })
    }

    /// Why a new file is in doubt, if earlier options gave its content other windows. No window would pair the two.
    pub fn copy_read_otherwise(&self, delivery: &Delivery) -> Option<String> {
        let is_by_time = delivery.route != Route::Pushed && delivery.word.is_none();
        if !is_by_time || self.replaced_definitions.is_empty() || self.table.counts_equal_files {
            return None;
        }
        let (content, name) = (delivery.unpacked.unwrap_or(delivery.sha256), &delivery.parts.first()?.1.name);
        let differs = |file: &FileFacts| {
            self.standing_part(file, None).is_some_and(|first| {
                self.definition_at(first.head.first_read_at()) != self.table.definition
                    && (delivery.unpacked.is_some() || folders_of(&first.head.name) == folders_of(name))
                    && !has_the_same_rows(delivery, file, &first)
            })
        };
        let mut files = self.files_in(self.shelf.blocks_with(hint_of_bytes(content)).map(|(id, _)| id));
        let (_, equal) =
            files.find(|(_, it)| it.content() == content && it.is_sound() && it.is_listed_by_time() && differs(it))?;
        Some(format!(
            "has the same content as {:?} of {}, whose times earlier options read otherwise",
            equal.name(),
            equal.source
        ))
    }

    /// No box can read as a release of version 1 did, and the rows of a stream or a `COPY` have been read by the present
    /// options before they are known as a repeat. Only what is stored shows whether such readings agree.
    fn was_read_otherwise(&self, delivery: &Delivery, file: &FileFacts) -> bool {
        let is_of_version_1 =
            |head: &Head| [0, Head::reading_by(self.definition_at(head.added_at))].contains(&head.reading);
        file.parts().filter(|old| old.head.withdrawn_at.is_none() && !self.expiries.has_taken(old)).any(|old| {
            let Ok(index) = delivery.parts.binary_search_by_key(&old.window, |it| it.0) else { return false };
            let sides = [&old.file(file.blake3).objects, &delivery.parts[index].1.objects];
            // Late rows share an object with others, as the date has it.
            let are_whole = sides.into_iter().flatten().all(|object| object.excerpt.is_none());
            let [then, now] = sides.map(|all| all.iter().map(move |it| (it.bytes, are_whole.then_some(it.digest))));
            then.ne(now) && (is_of_version_1(old.head) || old.head.first_read_at() < self.defined_at())
        })
    }
}

fn has_the_same_rows(delivery: &Delivery, file: &FileFacts, first: &Part) -> bool {
    let own = delivery.parts.iter().map(|(window, it)| (*window, it.rows));
    if delivery.route == Route::Pushed {
        return own.eq([(first.window, first.rows)]);
    }
    let had = file.parts().filter(|part| file.belongs(part) && delivery.covers(part.window));
    own.eq(BTreeMap::from_iter(had.map(|part| (part.window, part.rows))))
}

/// Those such as `meter=M1` directly above a file, which may give its rows values.
pub(crate) fn folders_of(name: &str) -> Vec<&str> {
    name.rsplit('/').skip(1).take_while(|folder| folder.contains('=')).collect()
}

/// By the definitions that gave its options and its columns, and its folders. It is never 0, as those of version 1 mostly are.
fn name_of_reading(options: &str, columns: &str, file_name: &str) -> u32 {
    let hash = |seed, text: &str| xxhash_rust::xxh3::xxh3_64_with_seed(text.as_bytes(), seed);
    ([options, columns].into_iter().chain(folders_of(file_name)).fold(READER, hash) as u32).max(1)
}

impl Files<'_> {
    /// `digests` are its SHA-256 and its BLAKE3. `pushed_as` gives the window and name of a push that is not split.
    pub fn first_reading(
        &self,
        table: &str,
        source: &Source,
        digests: [Digest; 2],
        pushed_as: Option<(Window, String)>,
    ) -> Option<FirstReading> {
        let (data, pushed_as) = (self.data(table)?, pushed_as.as_ref().map(|(window, name)| (*window, name.as_str())));
        let known =
            |digest| data.files_in(data.blocks_of(source, hint_of_bytes(digest))).find(|it| it.1.sha256 == digest);
        let (_, file) = digests.into_iter().filter_map(known).find(|it| !it.1.listings.is_empty())?;
        Some(data.first_reading(&file, data.standing_part(&file, pushed_as)?.head))
    }

    /// The newest first.
    pub fn earlier_definitions(&self, table: &str) -> impl Iterator<Item = &String> {
        self.data(table).into_iter().flat_map(|it| it.replaced_definitions.values().rev())
    }

    pub fn has_loads_of_version_1(&self, table: &str) -> bool {
        self.data(table).is_some_and(|it| it.loaded != crate::Spans::default())
    }
}
