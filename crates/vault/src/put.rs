//! Placing an object: choose a code and boxes, and choose again if too many of them fail.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::OptionFuture;
use itertools::Itertools;
use xorcast_coding::Layout;
use xorcast_model::engine::TableInfo;
use xorcast_model::{Cell, Design, Digest, NodeId, Object, ObjectId, Placement, Window};
use xorcast_net::{Class, Lateness};

use crate::keeper::Refusal;
use crate::lean::Copies;
use crate::pack::Manifest;
use crate::plan::{Code, K_MAX, Supply, choose_code};
use crate::spread::Spread;
use crate::{Far, Freshness, OBJECT_CHUNKS_MAX, Protection, Purpose, Vault, VaultError, bytes_max, outputs};

/// A result would wait for a segment whose share is this much smaller than our own.
const THIN_SHARE_DIVISOR: u64 = 4;

/// What is to be placed, and how.
pub struct Content {
    pub chunks: Vec<Bytes>,
    pub manifest: Manifest,
    pub job: Option<Digest>,
    pub topic: Option<Digest>,
    pub copies: Copies,
    pub is_urgent: bool,
    /// See [`Purpose::Result`].
    pub takes_turns: bool,
    /// See [`Purpose::Part`].
    pub partner: Option<NodeId>,
    pub protection: Protection,
    /// At least [`Vault::boxes_needed`].
    pub boxes_needed: usize,
    pub k_max: usize,
    pub class: Class,
}

impl Content {
    /// A window's input at its first placing, while no result waits for it.
    pub fn is_unhurried(&self) -> bool {
        self.class == Class::Ingest && !self.is_urgent && !matches!(self.copies, Copies::OnFlash)
    }
}

/// What the caller of a put decides.
struct Terms {
    purpose: Purpose,
    design: Option<Design>,
    topic: Option<Digest>,
    copies: Copies,
    is_urgent: bool,
    far: Option<Far>,
    /// Of the table whose rows they are, if their multicast may be [abridged](crate::abridged).
    definition: Option<String>,
}

impl Terms {
    fn of_input(
        definition: &str,
        window: Window,
        design: Option<Design>,
        fresh: Option<Freshness>,
        is_urgent: bool,
    ) -> Self {
        let (topic, copies) = (fresh.map(|it| it.topic), fresh.map_or(Copies::Unwanted, Copies::Fresh));
        let (purpose, definition) = (Purpose::Input { window }, Some(definition.to_owned()));
        Self { purpose, design, topic, copies, is_urgent, far: None, definition }
    }
}

/// Boxes that have failed this object, and are not asked again.
pub type Failures = BTreeMap<NodeId, Refusal>;

impl Vault {
    /// Returns when every chunk is fsynced so as to survive the loss of any s more boxes.
    pub async fn put(&self, chunks: Vec<Bytes>, purpose: Purpose) -> Result<Object, VaultError> {
        self.put_by(chunks, purpose, None, None, false).await
    }

    /// `put`, with a design for [`Self::cell`], and a topic for those who [`Self::overhear`]. An urgent put hardly
    /// waits for members that it is safe without.
    pub async fn put_by(
        &self,
        chunks: Vec<Bytes>,
        purpose: Purpose,
        design: Option<Design>,
        topic: Option<Digest>,
        is_urgent: bool,
    ) -> Result<Object, VaultError> {
        let terms = Terms { purpose, design, topic, copies: Copies::OnFlash, is_urgent, far: None, definition: None };
        self.put_with(chunks, terms).await
    }

    /// `put_by` for a window's input, whose copies may stay off the flash. Without `fresh`, no job is waiting for them.
    pub async fn put_input(
        &self,
        chunks: Vec<Bytes>,
        definition: &str,
        window: Window,
        design: Option<Design>,
        fresh: Option<Freshness>,
        is_urgent: bool,
    ) -> Result<Object, VaultError> {
        self.put_with(chunks, Terms::of_input(definition, window, design, fresh, is_urgent)).await
    }

    /// `put_input` or, for a lookup table, `put_lookup`. If the table asks for it, input gets shards on another segment
    /// too, or is refused.
    pub async fn put_rows(
        &self,
        chunks: Vec<Bytes>,
        table: &TableInfo,
        window: Window,
        design: Option<Design>,
        fresh: Option<Freshness>,
        is_urgent: bool,
    ) -> Result<Object, VaultError> {
        if table.is_lookup {
            return self.put_lookup(chunks, window, design).await;
        }
        let far = Far::of_rows(table);
        self.put_with(chunks, Terms { far, ..Terms::of_input(&table.definition, window, design, fresh, is_urgent) })
            .await
    }

    /// `put_by` for a lookup table, with shards on other segments. It is read for as long as it lasts, so its copies belong on flash.
    pub async fn put_lookup(
        &self,
        chunks: Vec<Bytes>,
        window: Window,
        design: Option<Design>,
    ) -> Result<Object, VaultError> {
        let (purpose, far) = (Purpose::Input { window }, Some(Far::Lookup));
        let terms =
            Terms { purpose, design, topic: None, copies: Copies::OnFlash, is_urgent: false, far, definition: None };
        self.put_with(chunks, terms).await
    }

    async fn put_with(
        &self,
        chunks: Vec<Bytes>,
        Terms { purpose, design, topic, copies, is_urgent, far, definition }: Terms,
    ) -> Result<Object, VaultError> {
        let (bytes, count) = (chunks.iter().map(Bytes::len).sum::<usize>(), chunks.len());
        if bytes > bytes_max(count) || count > OBJECT_CHUNKS_MAX {
            return Err(VaultError::TooLarge { bytes: bytes as u64, chunks: count as u64 });
        }
        let (job, protection, class) = match purpose {
            Purpose::Input { .. } => (None, Protection::Shards, Class::Ingest),
            Purpose::Intermediate { job } => (Some(job), Protection::Shards, Class::Output),
            Purpose::Output | Purpose::Result | Purpose::Part { .. } => (None, Protection::Copies, Class::Output),
        };
        let me = self.0.link.id();
        let segment = self.0.link.grid().segment_of(me).filter(|_| protection == Protection::Shards);
        let cell = segment.and_then(|segment| self.cell(segment, purpose, design)).map(|it| self.suited(it));
        let slot = async {
            match cell {
                Some(cell) => (self.first_slot(&cell, purpose, count as u32).await, cell),
                None => (0, Cell { members: vec![me], design: Design::Subsets { r: 1 } }),
            }
        };
        let hashed = self.0.cpu.brief(move || (Manifest::of(&chunks), chunks));
        let ((first_slot, cell), (manifest, chunks)) = futures::join!(slot, hashed);
        let mut boxes_needed = self.boxes_needed(protection);
        // What can be made again does not wait for more boxes than an island has.
        if job.is_some() && self.boxes_up() < boxes_needed {
            boxes_needed = self.boxes_up().div_ceil(2).max(1);
        }
        let content = Arc::new(Content {
            chunks,
            manifest,
            job,
            topic,
            copies,
            is_urgent,
            takes_turns: purpose == Purpose::Result,
            partner: if let Purpose::Part { partner } = purpose { Some(partner) } else { None },
            protection,
            boxes_needed,
            k_max: far.map_or(K_MAX, |far| self.far_k_max(far)),
            class,
        });
        let began = tokio::time::Instant::now();
        let object = self.place_rows(&content, definition, &cell, first_slot, Failures::new()).await?;
        if protection == Protection::Copies {
            self.note_output_put(object.id, began);
        }
        match far {
            Some(Far::Input) => self.outlast_segment(&content, object).await,
            Some(far) => Ok(self.add_far_shards(&content, object, far).await),
            None => Ok(object),
        }
    }

    pub(crate) async fn place(
        &self,
        content: &Arc<Content>,
        cell: &Cell,
        first_slot: u32,
        failures: Failures,
    ) -> Result<Object, VaultError> {
        self.place_rows(content, None, cell, first_slot, failures).await
    }

    /// Each attempt is a new object, and each one that fails adds to `failures`, so this ends. Only the first is abridged.
    async fn place_rows(
        &self,
        content: &Arc<Content>,
        mut definition: Option<String>,
        cell: &Cell,
        first_slot: u32,
        mut failures: Failures,
    ) -> Result<Object, VaultError> {
        loop {
            let candidates = self.candidates(cell, |node| failures.contains_key(&node));
            let chosen = match content.protection {
                Protection::Shards => self.choose_for_shards(content, cell, &candidates),
                Protection::Copies => self.choose_for_copies(content, candidates).map(|targets| (1, targets)),
            };
            let Some((k, targets)) = chosen else { return Err(self.too_few_boxes(content.boxes_needed, failures)) };
            let object = Object {
                id: ObjectId(self.random()),
                digest: content.manifest.digest(),
                chunks: content.chunks.len() as u32,
                bytes: content.manifest.bytes(),
                placement: Placement {
                    cell: cell.clone(),
                    first_slot,
                    k,
                    shards: cell.members.len() as u8,
                    keepers: Vec::new(),
                },
                excerpt: None,
            };
            self.0.listener.tell(content.topic, self.0.link.id(), &object, &content.chunks);
            if content.class == Class::Ingest {
                self.0.holds.note_put(object.id);
            }
            let turn =
                OptionFuture::from(definition.take().map(|it| self.abridge(content, it, &targets))).await.flatten();
            match Spread::new(self, content, object, failures).abridging(turn).run(&targets).await {
                Ok(object) => return Ok(object),
                Err(more) => failures = more,
            }
        }
    }

    /// The fewest boxes that can protect an object.
    pub(crate) fn boxes_needed(&self, protection: Protection) -> usize {
        self.boxes_needed_for(self.0.config.s, protection)
    }

    /// Whether so few boxes are up that no input can be stored.
    pub fn lacks_boxes(&self) -> bool {
        let (link, needed) = (&self.0.link, self.boxes_needed(Protection::Shards));
        link.grid().nodes().filter(|&node| link.is_up(node)).take(needed).count() < needed
    }

    fn boxes_up(&self) -> usize {
        self.0.link.grid().nodes().filter(|&node| self.0.link.is_up(node)).count()
    }

    pub fn boxes_needed_for(&self, s: u8, protection: Protection) -> usize {
        let at_least = if protection == Protection::Copies { self.0.link.grid().members.len().min(2) } else { 1 };
        at_least.max(usize::from(s) + 1)
    }

    pub(crate) fn is_near(&self) -> impl Fn(NodeId) -> bool + use<> {
        let grid = self.0.link.grid();
        let segment = grid.segment_of(self.0.link.id());
        move |node| grid.segment_of(node) == segment
    }

    /// The boxes that are up, the best first: the trusted, the cell's, those that hear us. Equals take turns.
    pub(crate) fn candidates(&self, cell: &Cell, is_excluded: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let (link, is_near) = (&self.0.link, self.is_near());
        let grid = link.grid();
        let usable = grid.nodes().filter(|&node| link.is_up(node) && !is_excluded(node));
        let rank = |&node: &NodeId| {
            (link.has_been_late(node, Lateness::Costly), !cell.members.contains(&node), !is_near(node), self.random())
        };
        usable.sorted_by_cached_key(rank).collect()
    }

    fn choose_for_shards(&self, content: &Content, cell: &Cell, candidates: &[NodeId]) -> Option<(u8, Vec<NodeId>)> {
        let (is_member, is_near) = (|node: &&NodeId| cell.members.contains(node), self.is_near());
        let trusted = candidates.iter().take_while(|&&node| !self.0.link.has_been_late(node, Lateness::Costly)).count();
        [trusted, candidates.len()].into_iter().find_map(|counted| {
            let (counted, doubtful) = candidates.split_at(counted);
            let supply = Supply {
                members: counted.iter().filter(is_member).count(),
                doubtful_members: doubtful.iter().filter(is_member).count(),
                near: counted.iter().filter(|&&node| is_near(node)).count(),
                all: counted.len(),
            };
            let Code { k, keepers } =
                choose_code(supply, content.boxes_needed - 1, Layout::of(cell)?.r().into(), content.k_max)?;
            Some((k, counted[..keepers].iter().chain(candidates.iter().filter(is_member)).copied().unique().collect()))
        })
    }

    fn choose_for_copies(&self, content: &Content, mut candidates: Vec<NodeId>) -> Option<Vec<NodeId>> {
        let (link, grid, copies) = (&self.0.link, self.0.link.grid(), content.boxes_needed);
        candidates.sort_by_cached_key(|&it| !link.keeps_pace(it));
        let (bytes, is_near) = (content.manifest.bytes(), self.is_near());
        let share = |node| grid.segment_of(node).and_then(|it| link.share_bits_per_second(it)).unwrap_or(0);
        let is_thin = |node| share(node) * THIN_SHARE_DIVISOR < share(link.id());
        let doubts = |&it: &NodeId| (link.has_been_late(it, Lateness::Costly) || !link.keeps_pace(it), is_thin(it));
        // With one far copy, to send the others away too would double the airtime.
        if content.takes_turns && outputs::far_copies(copies) > 1 {
            self.0.dealt.lock().sort(&grid, &mut candidates);
            candidates.sort_by_cached_key(doubts);
        } else if content.partner.is_some()
            || !content.takes_turns && content.class == Class::Output && bytes <= outputs::SMALL_BYTES_MAX
        {
            let turn = outputs::turn_as_partner(&grid, link.id(), content.partner);
            candidates.sort_by_cached_key(|it| (doubts(it), !is_near(*it), turn(*it), Some(*it) != content.partner));
        }
        let mut targets = (candidates.len() >= copies).then(|| outputs::choose(&grid, &candidates, copies, bytes))?;
        candidates.retain(|&it| !link.has_been_late(it, Lateness::Costly) && link.keeps_pace(it));
        outputs::outlast_voters(&grid, &mut targets, &candidates, copies, |it| self.0.shelf.policy.is_voter(it));
        if content.takes_turns {
            self.0.dealt.lock().note(&targets, bytes);
        }
        Some(targets)
    }

    fn too_few_boxes(&self, needed: usize, mut failures: Failures) -> VaultError {
        let grid = self.0.link.grid();
        failures.extend(grid.nodes().filter(|&node| !self.0.link.is_up(node)).map(|node| (node, Refusal::Silent)));
        let usable = grid.members.len().saturating_sub(failures.len());
        self.unavailable(format!("storing data safely takes {needed} boxes, and {usable} can do it now"), failures)
    }
}
