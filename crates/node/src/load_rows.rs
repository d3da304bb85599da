//! A transaction's rows become one load, which is known by its request if it comes again.

use ring::digest::{Context, SHA256};
use xorcast_catalog::Rule;
use xorcast_ingest::Delivery;
use xorcast_model::engine::TableInfo;
use xorcast_model::writes::{Cells, Refusals};
use xorcast_model::{Blob, CheckedPath, Digest, Window, cbor};

use crate::load::{LoadError, source_of};
use crate::{Error, ErrorKind, Node, Result, api};

/// A statement's cells are cut at the first end of a client's message after so many.
pub const PIECE_BYTES: usize = 256 << 10;
/// Under [`Naming::ByParquet`], of rows as [`Node::read_cells`] gives them.
const FILE_BYTES_MAX: usize = 16 << 20;
const SHORT_STATEMENT_PIECES: usize = 64;
const OTHER_BATCHES_MAX: usize = 2_048;
/// Between a request of cluster version 1 and its repeat. Each costs a pass over the rows.
const ALTERATIONS_MAX: usize = 8;

/// Some of a statement's rows.
pub struct Batch {
    pub rows: Blob,
    /// Only its first batch has it.
    statement: Option<Statement>,
}

#[derive(Clone, Copy)]
struct Statement {
    refused_rows: u64,
    /// Of its columns and cells, whatever the table has made of them.
    digest: Digest,
    bytes: usize,
}

/// Digests a statement's columns and cells as they were sent. The log knows a request by that, so it must never change.
pub struct Sent(Context);

impl Sent {
    pub fn new(columns: &[String]) -> Self {
        let mut sent = Self(Context::new(&SHA256));
        sent.add(&cbor::encode(&columns));
        sent
    }

    pub fn add(&mut self, cells: &[u8]) {
        self.0.update(cells);
    }
}

/// What names a request's files.
#[derive(Clone, Copy)]
enum Naming {
    /// As in cluster version 1, by the digests of what each batch of rows added to the file. That changes with the table,
    /// and with the client's messages.
    ByParquet,
    /// All its rows are one file.
    Whole(Digest),
}

impl Naming {
    fn batches_of_file(self, rest: &[Batch]) -> usize {
        let sums = rest.iter().scan(0, |sum, it| Some(std::mem::replace(sum, *sum + it.rows.len())));
        sums.take_while(|&before| before < FILE_BYTES_MAX || matches!(self, Self::Whole(_))).count()
    }
}

fn statements(rows: &[Batch]) -> impl Iterator<Item = Statement> {
    rows.iter().filter_map(|it| it.statement)
}

impl Node {
    /// Keeps a piece of a statement's cells until the last has come.
    pub async fn keep_cells(&self, cells: Vec<u8>, is_last: bool) -> Result<Blob> {
        let scratch = self.scratch.clone();
        Ok(self.cpu.decoding(move || if is_last { scratch.keep(cells) } else { scratch.spill(&cells) }).await?)
    }

    /// The good rows are kept for [`Self::load_rows`].
    pub async fn read_cells(&self, table: &TableInfo, cells: Cells, sent: Sent) -> Result<(Vec<Batch>, Refusals)> {
        let (engine, definition, scratch) = (self.engine.clone(), table.definition.clone(), self.scratch.clone());
        // A long statement is one piece of work, which must hold up neither a schedule nor fresh readings.
        let cpu =
            if cells.pieces.len() > SHORT_STATEMENT_PIECES { self.cpu.in_background() } else { self.intake.clone() };
        let read = move || {
            let mut rows = Vec::new();
            let mut keep = |piece| Ok(scratch.keep(piece).map(|it| rows.push(it))?);
            let bad = engine.read_cells(&definition, &cells, &mut keep)?;
            let sent = Digest::of(sent.0.finish().as_ref());
            let bytes = cells.pieces.iter().map(Blob::len).sum();
            let mut statement = Some(Statement { refused_rows: bad.rows, digest: sent, bytes });
            Ok((rows.into_iter().map(|rows| Batch { rows, statement: statement.take() }).collect(), bad))
        };
        cpu.heavy(read).await
    }

    /// One load, through this box. The same rows count once for a `request_id`, and each time without one.
    pub async fn load_rows(
        &self,
        who: &str,
        table: &str,
        source: &str,
        request_id: Option<String>,
        rows: Vec<Batch>,
    ) -> std::result::Result<(), LoadError> {
        let (table, node) = (self.windowed_table(table).await?, self.link.grid().name(self.link.id()));
        let naming = self.naming_of(&table, source, request_id.as_deref(), &rows).await?;
        let (mut files, mut rest) = (Vec::new(), &rows[..]);
        while !rest.is_empty() {
            let own;
            (own, rest) = rest.split_at(naming.batches_of_file(rest));
            let (path, additions) = self.file_of(&table.definition, own).await?;
            let content = if let Naming::Whole(content) = naming { content } else { digest_of(&additions) };
            let key = Digest::of(format!("{:?}", (&node, self.best_unix_ms(), path.as_path())).as_bytes()).to_string();
            let content = Some(identity_of_rows(request_id.as_ref().unwrap_or(&key), files.len(), content));
            let name = format!("{}-{}.rows", Window { start_unix_s: self.best_unix_ms() / 1000 }, files.len() + 1);
            let pushed = Delivery { name, path, content }.into();
            let refused_rows = statements(own).map(|it| it.refused_rows).sum();
            self.stage_file(
                crate::load::Kind::OfRequest { refused_rows },
                who,
                &table.name,
                Some(source),
                &key,
                pushed,
            )
            .await?;
            files.push(api::StagedFile { node: node.clone(), key });
        }
        self.load_input(who, api::Load { table: table.name, files, replaces: Vec::new() }).await.map(drop)
    }

    /// A request that counted under cluster version 1 keeps the name that it got then. One that may have, under a name that
    /// cannot be worked out, is refused.
    async fn naming_of(&self, table: &TableInfo, source: &str, id: Option<&str>, rows: &[Batch]) -> Result<Naming> {
        let Some(id) = id else { return Ok(Naming::ByParquet) };
        let knows_resends = self.catalog.rules().has(Rule::KnownResends);
        // A leader of 0.6.0 does not know the questions.
        if !knows_resends && self.catalog.leader().borrow().is_none_or(|it| self.link.is_stranger(it)) {
            return Err(uncheckable("until the leader is upgraded"));
        }
        let sent = Digest::of(&cbor::encode(&Vec::from_iter(statements(rows).map(|it| it.digest))));
        let if_new = if knows_resends { Naming::Whole(sent) } else { Naming::ByParquet };
        if !self.catalog.has_loads_of_version_1(table.name.clone(), self.deadline()).await?
            || self.known_content(table, source, id, vec![sent]).await?.is_some()
        {
            return Ok(if_new);
        }
        let first = &rows[..Naming::ByParquet.batches_of_file(rows)];
        let is_one_file = first.len() == rows.len();
        let cuts = if is_one_file { statements(rows).map(|it| it.bytes / PIECE_BYTES).sum() } else { 0 };
        let in_any_batches = async |additions: Vec<Digest>, cuts| {
            let contents = self.intake.heavy(move || in_other_batches(&additions, cuts)).await;
            self.known_content(table, source, id, contents).await
        };
        match in_any_batches(self.file_of(&table.definition, first).await?.1, cuts).await? {
            Some(content) if is_one_file => return Ok(Naming::Whole(content)),
            Some(_) => return Ok(Naming::ByParquet),
            None if is_one_file && cuts <= OTHER_BATCHES_MAX => {}
            None => return Err(uncheckable("for so many rows, in a table that 0.6.0 has loaded")),
        }
        let earlier =
            self.catalog.earlier_definitions(table.name.clone(), ALTERATIONS_MAX + 1, self.deadline()).await?;
        for (count, definition) in earlier.iter().enumerate() {
            let additions = match self.file_of(definition, rows).await {
                // They have values that the table could not hold then.
                Err(error) if error.kind == ErrorKind::Invalid => break,
                _ if count == ALTERATIONS_MAX => {
                    return Err(uncheckable("in a table that was altered so often since 0.6.0 loaded it"));
                }
                file => file?.1,
            };
            // Narrower rows made fewer batches.
            let cuts = cuts + additions.len();
            if let Some(content) = in_any_batches(additions, cuts).await? {
                return Ok(Naming::Whole(content));
            }
        }
        Ok(if_new)
    }

    /// That under which the log has a request's first file.
    async fn known_content(
        &self,
        table: &TableInfo,
        source: &str,
        id: &str,
        contents: Vec<Digest>,
    ) -> Result<Option<Digest>> {
        let identities = contents.iter().map(|&it| identity_of_rows(id, 0, it)).collect();
        let known = self.catalog.first_known(table.name.clone(), source_of(Some(source))?, identities, self.deadline());
        Ok(known.await?.and_then(|place| contents.get(place).copied()))
    }

    /// With the digests of its pieces.
    async fn file_of(&self, definition: &str, batches: &[Batch]) -> Result<(CheckedPath, Vec<Digest>)> {
        let writes = Vec::from_iter(batches.iter().map(|it| it.rows.clone()));
        let is_long = Naming::ByParquet.batches_of_file(batches) < batches.len();
        let (engine, definition) = (self.engine.clone(), definition.to_owned());
        let mut file = self.scratch.new_file()?;
        let join = move || {
            let mut additions = Vec::new();
            engine.join_writes(&definition, &mut writes.iter().map(Blob::read_all), &mut |piece| {
                additions.push(Digest::of(&piece));
                Ok(file.write(&piece)?)
            })?;
            Ok((file.finish()?, additions))
        };
        if is_long { self.cpu.in_background() } else { self.intake.clone() }.heavy(join).await
    }
}

fn uncheckable(when: &str) -> Error {
    let cure = "If these rows were never sent before, send them without it";
    Error::new(ErrorKind::NotNow, format!("a request ID cannot be checked {when}. {cure}"))
}

fn digest_of(additions: &[Digest]) -> Digest {
    Digest::of(&Vec::from_iter(additions.iter().flat_map(|it| it.0)))
}

/// What [`Naming::ByParquet`] gives for the same file. Each cut of a statement makes one batch more, or none, and all but the
/// last add nothing.
fn in_other_batches(additions: &[Digest], cuts: usize) -> Vec<Digest> {
    let (nothing, cuts) = (Digest::of(&[]), cuts.min(OTHER_BATCHES_MAX));
    let idle = additions.iter().take_while(|&&it| it == nothing).count();
    let after = |count| digest_of(&[&vec![nothing; count], &additions[idle..]].concat());
    (idle.saturating_sub(cuts)..=idle + cuts).map(after).collect()
}

fn identity_of_rows(request_id: &str, file: usize, content: Digest) -> Digest {
    Digest::of(&cbor::encode(&(request_id, file, content)))
}
