//! A table in PostgreSQL. One transaction checks the table and the cursor, replaces a window and moves the cursor.
//! Nothing is held or remembered between two.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use async_trait::async_trait;
use bytes::Bytes;
use futures::SinkExt;
use itertools::Itertools;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;
use xorcast_model::Digest;

use super::delivery::{Delivery, PROVISIONAL, Rows, reader};
use super::{Sink, upload_time};
use crate::exit::bad_input;

const NAME_BYTES_MAX: usize = 63;
const INSTANT: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
const CURSORS: &str = "xorcast_cursors";
/// TCP's probes end the transaction of a follower whose machine has died, which would keep its lock for hours.
const SETTINGS: &str = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL timezone = 'UTC';
    SET LOCAL datestyle = 'ISO'; SET LOCAL extra_float_digits = 3; SET LOCAL synchronous_commit = on;
    SET LOCAL lock_timeout = '30s'; SET LOCAL tcp_keepalives_idle = 60; SET LOCAL tcp_keepalives_interval = 10;
    SET LOCAL tcp_keepalives_count = 6";
/// These end that of one which hangs. The time that rows take to arrive counts against both, and is added.
const TIMEOUTS: [(&str, Duration); 2] =
    [("statement_timeout", Duration::from_secs(300)), ("idle_in_transaction_session_timeout", Duration::from_secs(60))];
/// Before each value of an array.
const LENGTH_BYTES: usize = 4;

pub struct Postgres {
    client: Client,
    name: String,
}

/// The table, in a transaction that no other follower of it has.
struct Locked<'a> {
    transaction: Transaction<'a>,
    name: &'a str,
    quoted: String,
}

fn settings(upload_bytes: usize) -> String {
    let milliseconds = |limit: Duration| (limit + upload_time(upload_bytes)).as_millis().min(i32::MAX as u128);
    let timeouts = TIMEOUTS.map(|(name, limit)| format!("SET LOCAL {name} = {}", milliseconds(limit)));
    format!("{SETTINGS}; {}", timeouts.join("; "))
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn type_of(data_type: &DataType) -> &'static str {
    match data_type {
        DataType::Boolean => "boolean",
        DataType::Float32 | DataType::Float64 => "double precision",
        DataType::Decimal128(..) => "numeric",
        DataType::Date32 => "date",
        DataType::Time64(_) => "time without time zone",
        DataType::Timestamp(..) => "timestamp with time zone",
        integer if integer.is_integer() => "bigint",
        _ => "text",
    }
}

/// The type in which a text must mean the same once a column has taken it. Some only respell it, as a UUID does.
fn meaning_of_text(found: &str) -> Option<&'static str> {
    let widest = [("timestamp", "timestamptz"), ("time", "timetz"), ("interval", "interval")];
    let exact = [
        "smallint",
        "integer",
        "bigint",
        "numeric",
        "real",
        "double",
        "money",
        "boolean",
        "date",
        "character",
        "name",
        "\"char\"",
    ];
    widest.into_iter().chain(exact.map(|it| (it, "text"))).find(|(it, _)| found.starts_with(it)).map(|it| it.1)
}

fn check_length(what: &str, name: &str, remedy: &str) -> Result<()> {
    if name.len() > NAME_BYTES_MAX {
        return Err(bad_input(format!(
            "PostgreSQL would cut the name of {what} {name:?}: give it a shorter one with {remedy}"
        )));
    }
    Ok(())
}

pub fn is_login_refused(error: &tokio_postgres::Error) -> bool {
    let refusals =
        [SqlState::INVALID_PASSWORD, SqlState::INVALID_AUTHORIZATION_SPECIFICATION, SqlState::INVALID_CATALOG_NAME];
    error.code().is_some_and(|code| refusals.contains(code))
}

impl Postgres {
    pub async fn connect(url: &str, table: &str) -> Result<Self> {
        check_length("table", table, "--table")?;
        let mut config: Config = url.parse().map_err(bad_input)?;
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        let (tls, _) =
            MakeRustlsConnect::with_native_certs().map_err(|errors| anyhow::anyhow!("no certificates: {errors:?}"))?;
        let (client, connection) = config.connect(tls).await.context("cannot connect to PostgreSQL")?;
        tokio::spawn(connection);
        Ok(Self { client, name: table.to_owned() })
    }

    async fn begin(&mut self, upload_bytes: usize) -> Result<Locked<'_>> {
        let table =
            Locked { transaction: self.client.transaction().await?, name: &self.name, quoted: quoted(&self.name) };
        table.transaction.batch_execute(&settings(upload_bytes)).await?;
        table.lock(table.name).await.context("another follower writes to this table")?;
        Ok(table)
    }
}

impl Locked<'_> {
    async fn lock(&self, name: &str) -> Result<()> {
        let key = u128::from_le_bytes(Digest::of(name.as_bytes()).0) as i64;
        Ok(self.transaction.execute("SELECT pg_advisory_xact_lock($1)", &[&key]).await.map(drop)?)
    }

    async fn exists(&self, table: &str) -> Result<bool> {
        Ok(self.transaction.query_one("SELECT to_regclass($1) IS NOT NULL", &[&table]).await?.get(0))
    }

    /// A table that was dropped is filled again from the start.
    async fn cursor(&self) -> Result<Option<String>> {
        if !self.exists(CURSORS).await? {
            self.lock(CURSORS).await?;
            let create =
                format!("CREATE TABLE IF NOT EXISTS {CURSORS} (table_name text PRIMARY KEY, cursor text NOT NULL)");
            self.transaction.batch_execute(&create).await?;
        }
        let own = format!("FROM {CURSORS} WHERE table_name = $1");
        if self.exists(&self.quoted).await? {
            self.transaction.batch_execute(&format!("LOCK {} IN ROW EXCLUSIVE MODE", self.quoted)).await?;
        } else {
            self.transaction.execute(&format!("DELETE {own}"), &[&self.name]).await?;
        }
        let row = self.transaction.query_opt(&format!("SELECT cursor {own} FOR UPDATE"), &[&self.name]).await?;
        Ok(row.map(|row| row.get(0)))
    }

    /// Columns are added as results gain them, and never dropped or changed.
    async fn make_room_for(&self, schema: &Schema, batches: &[RecordBatch]) -> Result<()> {
        schema.fields().iter().try_for_each(|it| check_length("column", it.name(), "AS"))?;
        let definitions = schema.fields().iter().map(|it| format!("{} {}", quoted(it.name()), type_of(it.data_type())));
        let (table, definitions) = (&self.quoted, definitions.collect_vec());
        if !self.exists(table).await? {
            let create =
                format!("CREATE TABLE {table} ({}); CREATE INDEX ON {table} (window_start)", definitions.join(", "));
            self.transaction.batch_execute(&create).await?;
        }
        let types =
            "SELECT attname::text, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = to_regclass($1)";
        let types = self.transaction.query(types, &[table]).await?;
        let types = BTreeMap::<String, String>::from_iter(types.iter().map(|row| (row.get(0), row.get(1))));
        for (place, field) in schema.fields().iter().enumerate() {
            let (name, needed) = (field.name(), type_of(field.data_type()));
            match types.get(name) {
                None => {
                    self.transaction
                        .batch_execute(&format!("ALTER TABLE {table} ADD COLUMN {}", definitions[place]))
                        .await?
                }
                Some(found) if found == needed => {}
                Some(found) => {
                    let advice =
                        || format!("its column {name:?} is {found}, and the result's is {needed}: alter it there");
                    let Some(meaning) = (if needed == "text" { meaning_of_text(found) } else { Some(needed) }) else {
                        continue;
                    };
                    self.check_fit(batches, place, meaning, found).await.with_context(advice)?;
                }
            }
        }
        Ok(())
    }

    /// `COPY` would round or cut a value without a word.
    async fn check_fit(&self, batches: &[RecordBatch], place: usize, needed: &str, found: &str) -> Result<()> {
        let changed =
            format!("SELECT v FROM unnest($1::text[]) v WHERE v::{found}::text::{needed} <> v::{needed} LIMIT 1");
        // A whole number may come back as 5.00.
        let changed = changed.replace("::text::bigint", "::text::numeric");
        for column in batches.iter().map(|it| it.column(place)) {
            let texts = {
                let formatter = ArrayFormatter::try_new(column, &FormatOptions::new())?;
                (0..column.len())
                    .filter(|&row| column.is_valid(row))
                    .map(|row| formatter.value(row).to_string())
                    .collect_vec()
            };
            if let Some(row) = self.transaction.query_opt(&changed, &[&texts]).await? {
                bail!("it would change {}", row.get::<_, &str>(0));
            }
        }
        Ok(())
    }

    async fn deliver(&self, delivery: &Delivery) -> Result<()> {
        let (table, start) = (&self.quoted, chrono::DateTime::from_timestamp(delivery.window.start_unix_s, 0));
        let own = "WHERE window_start = $1::timestamptz";
        let reader = match &delivery.rows {
            Rows::Replace(parquet) => reader(parquet)?,
            Rows::Mark { is_provisional } if self.exists(table).await? => {
                let mark = format!("UPDATE {table} SET {PROVISIONAL} = {is_provisional} {own}");
                return Ok(self.transaction.execute(&mark, &[&start]).await.map(drop)?);
            }
            // A cursor does not count without its table.
            _ => {
                return self
                    .make_room_for(
                        &Schema::new(vec![
                            Field::new("window_start", INSTANT, true),
                            Field::new(PROVISIONAL, DataType::Boolean, true),
                        ]),
                        &[],
                    )
                    .await;
            }
        };
        let schema = reader.schema().clone();
        let batches: Vec<_> = reader.build()?.try_collect()?;
        self.make_room_for(&schema, &batches).await?;
        self.transaction.execute(&format!("DELETE FROM {table} {own}"), &[&start]).await?;
        let names = schema.fields().iter().map(|it| quoted(it.name())).join(", ");
        let mut copy =
            pin!(self.transaction.copy_in(&format!("COPY {table} ({names}) FROM STDIN (FORMAT csv)")).await?);
        for batch in &batches {
            let mut csv = Vec::new();
            xorcast_table::write_csv_rows(batch, &mut csv)?;
            copy.send(Bytes::from(csv)).await?;
        }
        Ok(copy.finish().await.map(drop)?)
    }
}

#[async_trait]
impl Sink for Postgres {
    async fn cursor(&mut self) -> Result<Option<String>> {
        let table = self.begin(0).await?;
        let cursor = table.cursor().await?;
        Ok(table.transaction.commit().await.map(|()| cursor)?)
    }

    /// Each value may be sent twice: to see that its column holds it, and by `COPY`.
    fn upload_bytes(&self, parquet: &Bytes) -> Result<usize> {
        let mut bytes = 0;
        for batch in reader(parquet)?.build()? {
            let (batch, mut csv) = (batch?, Vec::new());
            xorcast_table::write_csv_rows(&batch, &mut csv)?;
            bytes += 2 * csv.len() + LENGTH_BYTES * batch.num_rows() * batch.num_columns();
        }
        Ok(bytes)
    }

    async fn advance(&mut self, from: Option<&str>, delivery: &Delivery, to: &str) -> Result<bool> {
        let upload_bytes = delivery.parquet().map_or(Ok(0), |it| self.upload_bytes(it))?;
        let table = self.begin(upload_bytes).await?;
        if table.cursor().await?.as_deref() != from {
            return Ok(false);
        }
        table
            .deliver(delivery)
            .await
            .with_context(|| format!("PostgreSQL does not take window {}", delivery.window))?;
        let save = format!("INSERT INTO {CURSORS} VALUES ($1, $2) ON CONFLICT (table_name) DO UPDATE SET cursor = $2");
        table.transaction.execute(&save, &[&table.name, &to]).await?;
        Ok(table.transaction.commit().await.map(|()| true)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_servers_limits_leave_time_for_the_rows_to_arrive() {
        assert!(
            settings(690_000)
                .contains("statement_timeout = 990000; SET LOCAL idle_in_transaction_session_timeout = 750000")
        );
        assert!(settings(1 << 40).ends_with(&format!("= {}", i32::MAX)));
    }
}
