//! `COPY` and `INSERT`. A statement's rows are read as one file, and a transaction's become one load when it commits.

mod copy_data;
mod doubts;
mod lines;
mod syntax;

use std::fmt::Debug;

use async_trait::async_trait;
use futures::{Sink, SinkExt};
use itertools::Itertools;
use pgwire::api::copy::CopyHandler;
use pgwire::api::results::{CopyResponse, Response, Tag};
use pgwire::api::{ClientInfo, Type};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage;
use pgwire::messages::copy::{CopyData, CopyDone, CopyFail};
use xorcast_model::engine::{Column, TableInfo};
use xorcast_model::writes::Cells;
use xorcast_node::http::Role;
use xorcast_node::{Batch, PIECE_BYTES, Sent};

use self::copy_data::Cutter;
pub use self::copy_data::Layout;
use self::syntax::Cell;
pub use self::syntax::{Target, copy, layout};
use crate::inference::Inferred;
use crate::parameters::{Value, declared_places, name};
use crate::session::Session;
use crate::settings::Settings;
use crate::statement::Text;
use crate::{code, error, refusal, report, rows};

/// Compressed, as they wait for the commit.
const TRANSACTION_BYTES_MAX: usize = 1 << 30;
const TRANSACTION_BATCHES_MAX: usize = 1 << 17;

/// What a transaction has written.
#[derive(Default)]
pub struct Pending {
    table: Option<(TableInfo, Vec<Column>)>,
    pub batches: Vec<Batch>,
    /// The last that was set while rows were added.
    pub request_id: Option<String>,
}

/// One statement's rows so far.
struct Rows {
    table: TableInfo,
    doubts: doubts::Doubts,
    cells: Cells,
    /// The next piece of those.
    piece: Vec<u8>,
    sent: Sent,
    count: u64,
}

pub struct Copying {
    rows: Rows,
    cutter: Cutter,
    awaits_header: bool,
    must_header_match: bool,
    remarks: Option<doubts::Remarks>,
    /// A client hears of it only when it has sent all.
    failure: Option<PgWireError>,
}

impl Session {
    /// The table, and the columns that the statement gives.
    async fn resolve(&self, target: &Target) -> PgWireResult<(TableInfo, Vec<Column>)> {
        let only_reads = |_| error(code::READ_ONLY, "this connection only reads: rows need a write or an admin token");
        let (holder, node) = (self.holder(Role::Write).map_err(only_reads)?, &self.server.node);
        if self.scopes.lock().now.is_read_only() {
            return Err(error(code::READ_ONLY, "this transaction only reads"));
        }
        let forbidden = |problem| error(code::NO_PRIVILEGE, problem);
        let (table, _) = holder.write_to(&target.table, Some(self.source())).map_err(forbidden)?;
        let known = self.scopes.lock().pending.table.clone().filter(|(it, _)| it.name == table);
        let (table, all) = match known {
            Some(known) => known,
            None => {
                let table = node.windowed_table(table).await.map_err(refusal)?;
                let columns = node.columns_of(&format!("SELECT * FROM \"{}\"", table.name)).await.map_err(refusal)?;
                (table, columns)
            }
        };
        let pending = &mut self.scopes.lock().pending;
        if !pending.batches.is_empty() && pending.table.as_ref().is_some_and(|(it, _)| it.name != table.name) {
            return Err(error(code::NOT_SUPPORTED, "a transaction can write to one table: COMMIT first"));
        }
        pending.table = Some((table.clone(), all.clone()));
        let find = |name: &String| {
            let found = all.iter().find(|it| it.name.to_lowercase() == name.to_lowercase()).cloned();
            found.ok_or_else(|| error(code::BAD_SQL, format!("table {:?} has no column {name:?}", table.name)))
        };
        let columns: Vec<_> =
            if target.columns.is_empty() { all.clone() } else { target.columns.iter().map(find).try_collect()? };
        let twice = columns.iter().map(|it| &it.name).duplicates().next().cloned();
        match twice {
            Some(twice) => Err(error(code::BAD_SQL, format!("column {twice:?} is named twice"))),
            None => Ok((table, columns)),
        }
    }

    async fn begin_rows(&self, target: &Target, is_file: bool) -> PgWireResult<Rows> {
        let (mut table, columns) = self.resolve(target).await?;
        let columns = Vec::from_iter(columns.into_iter().map(|it| it.name));
        let mut cells = Cells { columns, pieces: Vec::new(), has_sql_numbers: !is_file };
        let doubts = doubts::settle(&mut table, &mut cells, self.scopes.lock().now.values)?;
        Ok(Rows { table, doubts, sent: Sent::new(&cells.columns), cells, piece: Vec::new(), count: 0 })
    }

    /// A parameter has the type of its column.
    pub async fn infer_insert(&self, text: &Text) -> PgWireResult<Inferred> {
        let places = self.columns_of_parameters(text).await?;
        Ok(places.into_iter().map(|(index, column)| (index, rows::type_of(&column.sql_type))).collect())
    }

    async fn columns_of_parameters(&self, text: &Text) -> PgWireResult<Vec<(usize, Column)>> {
        let names = Vec::from_iter((0..text.parameter_count()).map(name));
        let (target, rows) = syntax::insert(&text.fill(&names, &self.scopes.lock().now)?)?;
        let (_, columns) = self.resolve(&target).await?;
        let typed = |(cell, column): (&Cell, &Column)| match cell {
            Cell::Parameter(index) => Some((*index, column.clone())),
            Cell::Text(_) => None,
        };
        Ok(rows.iter().flat_map(|row| row.iter().zip(&columns)).filter_map(typed).collect())
    }

    /// As in Parquet, a float that has lost digits cannot be an ID. Its spelling would not show that to the reader.
    async fn check_floats(&self, text: &Text, values: &[Value]) -> PgWireResult<()> {
        if !values.iter().any(|it| it.has_lost_digits) {
            return Ok(());
        }
        let takes_fractions = |sql_type: &str| match rows::type_of(sql_type) {
            Type::NUMERIC => declared_places(sql_type) > 0,
            kind => matches!(kind, Type::FLOAT4 | Type::FLOAT8),
        };
        for (index, Column { name: column, sql_type, .. }) in self.columns_of_parameters(text).await? {
            if values.get(index).is_some_and(|it| it.has_lost_digits) && !takes_fractions(&sql_type) {
                let problem = "it is a float that has lost digits: send a whole number or text, as pandas' Int64 does";
                return Err(error(
                    code::INVALID_VALUE,
                    format!("parameter {}, column {column:?}: {problem}", name(index)),
                ));
            }
        }
        Ok(())
    }

    pub async fn insert(&self, text: &Text, values: &[Value]) -> PgWireResult<(Response, Vec<String>)> {
        self.check_floats(text, values).await?;
        // Some clients send a time without a type, so any parameter may be one.
        let literals = Vec::from_iter(values.iter().map(|it| format!("{}::any", it.literal)));
        let (target, lines) = syntax::insert(&text.fill(&literals, &self.scopes.lock().now)?)?;
        let mut rows = self.begin_rows(&target, false).await?;
        for line in lines {
            let cells = String::from_iter(line.iter().flat_map(|cell| [cell.text(), "\0"]));
            rows.add([cells.as_bytes(); 2], line.len()).map_err(|it| rows.refuse(it))?;
        }
        let (count, notices) = self.end_rows(rows).await?;
        Ok((Response::Execution(Tag::new("INSERT").with_oid(0).with_rows(count)), notices))
    }

    pub async fn begin_copy(&self, target: &Target, layout: &Layout) -> PgWireResult<Response> {
        let rows = self.begin_rows(target, layout.is_csv).await?;
        let cutter = Cutter::new(layout, lines::Lines::new(&rows.table, &rows.cells.columns, layout)?);
        let response = CopyResponse::new(0, rows.cells.columns.len(), futures::stream::empty());
        let Layout { has_header: awaits_header, must_header_match, .. } = *layout;
        let remarks = doubts::Remarks::new(&rows.table, layout, self.scopes.lock().now.values);
        *self.copying.lock().await =
            Some(Copying { rows, cutter, awaits_header, must_header_match, remarks, failure: None });
        Ok(Response::CopyIn(response))
    }

    async fn keep_piece(&self, rows: &mut Rows, is_last: bool) -> PgWireResult<()> {
        let piece = self.server.node.keep_cells(std::mem::take(&mut rows.piece), is_last).await;
        rows.cells.pieces.push(piece.map_err(refusal)?);
        check_size(rows.cells.pieces.len(), 0)
    }

    /// Gives how many will count, and notices.
    async fn end_rows(&self, mut rows: Rows) -> PgWireResult<(usize, Vec<String>)> {
        self.keep_piece(&mut rows, true).await?;
        let Rows { table, cells, sent, count, .. } = rows;
        let (good, bad) = self.server.node.read_cells(&table, cells, sent).await.map_err(refusal)?;
        if !table.intake.allows(bad.rows, count) || (good.is_empty() && bad.rows > 0) {
            return Err(error(code::INVALID_VALUE, &bad.reasons[0]));
        }
        let scopes = &mut *self.scopes.lock();
        let Pending { batches, request_id, .. } = &mut scopes.pending;
        *request_id = scopes.now.request_id.clone().or(request_id.take().filter(|_| !batches.is_empty()));
        batches.extend(good);
        check_size(batches.len(), batches.iter().map(|it| it.rows.len()).sum())?;
        Ok(((count - bad.rows) as usize, Vec::from_iter((bad.rows > 0).then(|| bad.describe(count)))))
    }

    /// Makes the transaction's rows count. It cannot be cancelled, or nobody would know whether they do.
    pub async fn commit_rows(&self) -> PgWireResult<()> {
        let (Pending { table, batches, .. }, request_id) = self.scopes.lock().take_pending();
        let Some((table, _)) = table.filter(|_| !batches.is_empty()) else { return Ok(()) };
        let (who, _uncancellable) = (self.holder(Role::Write)?.name, self.committing.lock().await);
        let node = &self.server.node;
        if node.windowed_table(&table.name).await.map_err(refusal)?.definition != table.definition {
            return Err(error(code::NOT_REPEATABLE, "the table has changed during this transaction: run it again"));
        }
        node.load_rows(&who, &table.name, &self.source(), request_id, batches)
            .await
            .map_err(|it| if it.may_have_counted { error(code::OUTCOME_UNKNOWN, it.error) } else { refusal(it.error) })
    }

    /// At the end of a batch of statements.
    pub async fn commit_rows_unless_in_block(&self) -> PgWireResult<()> {
        if self.scopes.lock().is_in_block() { Ok(()) } else { self.commit_rows().await }
    }
}

/// Of an `INSERT` without parameters.
pub fn check_form(text: &Text, settings: &Settings) -> PgWireResult<()> {
    syntax::insert(&text.fill(&[], settings)?).map(drop)
}

fn check_size(batches: usize, bytes: usize) -> PgWireResult<()> {
    if batches > TRANSACTION_BATCHES_MAX || bytes > TRANSACTION_BYTES_MAX {
        let limit = format!("{TRANSACTION_BATCHES_MAX} statements and {} GiB", TRANSACTION_BYTES_MAX >> 30);
        return Err(error(code::PAST_LIMIT, format!("a transaction may write {limit}: use COPY, or `xorcast load`")));
    }
    Ok(())
}

impl Rows {
    fn add(&mut self, [cells, as_sent]: [&[u8]; 2], width: usize) -> Result<(), String> {
        if width != self.cells.columns.len() {
            return Err(format!("it has {width} values for {} columns", self.cells.columns.len()));
        }
        self.doubts.check(cells)?;
        self.piece.extend_from_slice(cells);
        self.sent.add(as_sent);
        self.count += 1;
        Ok(())
    }

    /// For the row that comes next.
    fn refuse(&self, problem: String) -> PgWireError {
        error(code::INVALID_VALUE, format!("row {}: {problem}", self.count + 1))
    }

    /// Values go by their places. A header that shows them in others would put them into the wrong columns.
    fn check_header(&self, cells: &[u8], must_match: bool) -> Result<(), String> {
        let letters = |name: &str| name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
        let names = cells.split(|&byte| byte == 0).map(String::from_utf8_lossy);
        let columns = &self.cells.columns;
        let wanted = columns.iter().map(|it| letters(it)).chain([String::new()]);
        if must_match && !names.clone().map(|it| letters(&it)).eq(wanted) {
            return Err(format!("the header must be {}", columns.join(", ")));
        }
        let places = |name: &str| columns.iter().positions(|it| letters(it) == letters(name)).collect_vec();
        match names.enumerate().find(|(at, name)| !places(name).is_empty() && !places(name).contains(at)) {
            Some((_, name)) => {
                Err(format!("the header has {name:?} in another place: list the columns in the file's order"))
            }
            None => Ok(()),
        }
    }
}

impl Copying {
    /// `None` is the end.
    fn cut(&mut self, data: Option<&[u8]>) -> PgWireResult<()> {
        let Self { rows, cutter, awaits_header, must_header_match, remarks, .. } = self;
        let row = |[cells, as_sent]: [&[u8]; 2], width| {
            if std::mem::take(awaits_header) {
                rows.check_header(cells, *must_header_match)
            } else {
                remarks.iter().try_for_each(|it| it.check(cells))?;
                rows.add([cells, as_sent], width)
            }
        };
        let outcome = match data {
            Some(data) => cutter.push(data, row),
            None => cutter.finish(row),
        };
        outcome.map_err(|problem| rows.refuse(problem))
    }
}

#[async_trait]
impl CopyHandler for Session {
    async fn on_copy_data<C>(&self, _: &mut C, data: CopyData) -> PgWireResult<()>
    where
        C: ClientInfo + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        if let Some(copying) = self.copying.lock().await.as_mut().filter(|it| it.failure.is_none()) {
            copying.failure = match copying.cut(Some(&data.data)) {
                Ok(()) if copying.rows.piece.len() >= PIECE_BYTES => {
                    self.keep_piece(&mut copying.rows, false).await.err()
                }
                outcome => outcome.err(),
            };
        }
        Ok(())
    }

    async fn on_copy_done<C>(&self, client: &mut C, _: CopyDone) -> PgWireResult<()>
    where
        C: ClientInfo + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let copying = self.copying.lock().await.take();
        let mut copying = copying.ok_or_else(|| error(code::PROTOCOL_VIOLATION, "no COPY is under way"))?;
        copying.failure.take().map_or_else(|| copying.cut(None), Err)?;
        let (count, notices) = self.end_rows(copying.rows).await?;
        self.commit_rows_unless_in_block().await?;
        for notice in notices {
            client.feed(PgWireBackendMessage::NoticeResponse(report("NOTICE", code::WARNING, notice).into())).await?;
        }
        Ok(client.send(PgWireBackendMessage::CommandComplete(Tag::new("COPY").with_rows(count).into())).await?)
    }

    async fn on_copy_fail<C>(&self, _: &mut C, fail: CopyFail) -> PgWireError
    where
        C: ClientInfo + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        *self.copying.lock().await = None;
        error(code::CANCELLED, format!("the client has broken off its COPY: {}", fail.message))
    }
}
