//! Which of a job's input is slow or cannot be read, and how a submission leaves just that out.

use std::collections::BTreeMap;
use std::sync::Arc;

use xorcast_catalog::{EarlierListings, Gaps, Job, ListedFile};
use xorcast_model::{SegmentId, Window};

use crate::cutoff::Access;

/// A job keeps their names for ever. Beyond this, the segments that have most of them are left out whole.
const SINGLE_FILES_MAX: usize = 4_000;

/// Some of one table's input that is all read alike.
#[derive(Clone)]
pub(crate) struct Portion {
    pub table: Arc<str>,
    pub part: Part,
    pub access: Access,
    /// For the job's own window, and not only for its lookback.
    pub has_rows: bool,
    /// It also stands for files of a manifest that could not be read.
    pub has_unlisted: bool,
    /// A job may have read one of its files as it was listed then.
    pub earlier: Arc<EarlierListings>,
}

#[derive(Clone)]
pub(crate) enum Part {
    /// Of one window. Sound ones are not listed.
    Files(SegmentId, Arc<[ListedFile]>),
    Result(Window),
}

impl Portion {
    /// Whether a job reads none of it: it left it out, or it came after its pin.
    fn is_missing_from(&self, job: &Job) -> bool {
        let (gaps, left_out) = (&job.pin.gaps, job.pin.gaps.left_out_of(&self.table));
        let was_read_earlier = |file| {
            let mut earlier = self.earlier.get(file).into_iter().flatten();
            earlier.any(|(it, end)| (it.added_at..*end).contains(&job.pin.position) && !left_out.has(it))
        };
        match &self.part {
            Part::Files(_, files) if files.iter().any(was_read_earlier) => false,
            Part::Files(segment, _) if gaps.left_out.contains(segment) => true,
            Part::Files(segment, files) => {
                (!self.has_unlisted || left_out.files().any(|it| it.segment == *segment))
                    && files.iter().all(|it| left_out.has(it) || it.added_at > job.pin.position)
            }
            Part::Result(window) => gaps.results.get(&*self.table).is_some_and(|it| it.unreadable.contains(window)),
        }
    }

    fn is_partly_among(&self, gaps: &Gaps) -> bool {
        match &self.part {
            Part::Files(_, files) => files.iter().any(|it| gaps.left_out_of(&self.table).has(it)),
            Part::Result(window) => gaps.results.get(&*self.table).is_some_and(|it| it.unreadable.contains(window)),
        }
    }
}

/// One job's input. It is empty while nothing is known to be in the way. `from` is the best access that is meant.
#[derive(Default)]
pub(crate) struct Obstacles(pub Vec<Portion>);

impl Obstacles {
    fn from(&self, from: Access) -> impl Iterator<Item = &Portion> {
        self.0.iter().filter(move |it| it.access >= from)
    }

    pub fn has(&self, access: Access) -> bool {
        self.0.iter().any(|it| it.access == access)
    }

    pub fn leave_rows(&self, from: Access) -> bool {
        self.0.iter().any(|it| it.access < from && it.has_rows)
    }

    pub fn are_missing_from(&self, job: &Job, access: Access) -> bool {
        self.0.iter().filter(|it| it.access == access).all(|it| it.is_missing_from(job))
    }

    /// A job that leaves out single files of a segment still needs its manifests, to name the others.
    pub fn are_needless_to(&self, job: &Job, access: Access) -> bool {
        let needs_manifest = |it: &Portion| {
            it.has_unlisted && matches!(it.part, Part::Files(segment, _) if !job.pin.gaps.left_out.contains(&segment))
        };
        self.are_missing_from(job, access) && !self.0.iter().any(|it| it.access == access && needs_manifest(it))
    }

    pub fn are_partly_among(&self, gaps: &Gaps, access: Access) -> bool {
        self.0.iter().any(|it| it.access == access && it.is_partly_among(gaps))
    }

    /// What a job must leave out to do without them. A segment of which it would read nothing is named as a whole.
    pub fn gaps(&self, from: Access) -> Gaps {
        let (mut gaps, mut counts) = (Gaps::default(), BTreeMap::<SegmentId, usize>::new());
        for portion in self.from(from) {
            match &portion.part {
                Part::Files(segment, files) => *counts.entry(*segment).or_default() += files.len(),
                Part::Result(window) => {
                    gaps.results.entry(portion.table.to_string()).or_default().unreadable.insert(*window);
                }
            }
        }
        let is_read = |segment| {
            self.0.iter().any(|it| it.access < from && matches!(it.part, Part::Files(own, _) if own == segment))
        };
        let (mut room, mut counts) = (SINGLE_FILES_MAX, Vec::from_iter(counts));
        counts.sort_by_key(|&(_, count)| count);
        for (segment, count) in counts {
            match room.checked_sub(count).filter(|_| is_read(segment)) {
                Some(rest) => room = rest,
                None => _ = gaps.left_out.insert(segment),
            }
        }
        for portion in self.from(from) {
            if let Part::Files(segment, files) = &portion.part
                && !gaps.left_out.contains(segment)
            {
                gaps.left_out_files.entry(portion.table.to_string()).or_default().extend(files.iter().cloned());
            }
        }
        gaps
    }
}
