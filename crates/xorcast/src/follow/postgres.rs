//! A table in PostgreSQL. Each window is replaced in one transaction.

use std::pin::pin;

use anyhow::{Context, Result};
use arrow::datatypes::{DataType, SchemaRef};
use async_trait::async_trait;
use bytes::Bytes;
use futures::SinkExt;
use itertools::Itertools;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;
use xorcast_model::Digest;

use super::{Delivery, Sink};
use crate::exit::bad_input;

const NAME_BYTES_MAX: usize = 63;
const CURSORS: &str = "xorcast_cursors";

pub struct Postgres {
    client: Client,
    name: String,
    /// The table is known to have these columns.
    schema: Option<SchemaRef>,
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
        DataType::Time64(_) => "time",
        DataType::Timestamp(..) => "timestamptz",
        integer if integer.is_integer() => "bigint",
        _ => "text",
    }
}

impl Postgres {
    pub async fn connect(url: &str, table: &str) -> Result<Self> {
        let mut config: Config = url.parse().map_err(bad_input)?;
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        let (tls, _) =
            MakeRustlsConnect::with_native_certs().map_err(|errors| anyhow::anyhow!("no certificates: {errors:?}"))?;
        let (client, connection) = config.connect(tls).await.context("cannot connect to PostgreSQL")?;
        tokio::spawn(connection);
        // The session of a follower that was killed may still be at work.
        let lock = u128::from_le_bytes(Digest::of(table.as_bytes()).0) as i64;
        client.batch_execute("SET synchronous_commit = on; SET lock_timeout = '30s'").await?;
        client
            .execute("SELECT pg_advisory_lock($1)", &[&lock])
            .await
            .context("another follower writes to this table")?;
        client
            .batch_execute(&format!(
                "CREATE TABLE IF NOT EXISTS {CURSORS} (table_name text PRIMARY KEY, cursor text NOT NULL)"
            ))
            .await?;
        Ok(Self { client, name: table.to_owned(), schema: None })
    }

    async fn has_table(&self) -> Result<bool> {
        Ok(self.client.query_one("SELECT to_regclass($1) IS NOT NULL", &[&quoted(&self.name)]).await?.get(0))
    }

    /// Columns are added as the schedule gains them, and never dropped or changed.
    async fn make_room_for(&mut self, schema: &SchemaRef) -> Result<()> {
        if let Some(long) = schema.fields().iter().map(|it| it.name()).find(|it| it.len() > NAME_BYTES_MAX) {
            let message = format!("PostgreSQL would cut the name of column {long:?}: give it a shorter one with AS");
            return Err(xorcast_node::Error::invalid(message).into());
        }
        let table = quoted(&self.name);
        let definitions = schema.fields().iter().map(|it| format!("{} {}", quoted(it.name()), type_of(it.data_type())));
        if !self.has_table().await? {
            let create = format!(
                "CREATE TABLE {table} ({}); CREATE INDEX ON {table} (window_start)",
                definitions.clone().join(", ")
            );
            self.client.batch_execute(&create).await?;
        }
        let known = "SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass($1)";
        let known = self.client.query(known, &[&table]).await?.iter().map(|row| row.get::<_, String>(0)).collect_vec();
        for (_, definition) in
            schema.fields().iter().zip(definitions).filter(|(it, _)| !known.contains(it.name())).collect_vec()
        {
            self.client.batch_execute(&format!("ALTER TABLE {table} ADD COLUMN {definition}")).await?;
        }
        self.schema = Some(schema.clone());
        Ok(())
    }
}

#[async_trait]
impl Sink for Postgres {
    /// A table that was dropped is filled again from the start.
    async fn cursor(&mut self) -> Result<Option<String>> {
        if !self.has_table().await? {
            self.client.execute(&format!("DELETE FROM {CURSORS} WHERE table_name = $1"), &[&self.name]).await?;
        }
        let row = self
            .client
            .query_opt(&format!("SELECT cursor FROM {CURSORS} WHERE table_name = $1"), &[&self.name])
            .await?;
        Ok(row.map(|row| row.get(0)))
    }

    async fn replace(&mut self, delivery: &Delivery) -> Result<()> {
        let reader = delivery.reader()?;
        let (schema, table) = (reader.schema().clone(), quoted(&self.name));
        if self.schema.as_ref() != Some(&schema) {
            self.make_room_for(&schema).await?;
        }
        let transaction = self.client.transaction().await?;
        let start = chrono::DateTime::from_timestamp(delivery.window.start_unix_s, 0);
        transaction.execute(&format!("DELETE FROM {table} WHERE window_start = $1::timestamptz"), &[&start]).await?;
        let names = schema.fields().iter().map(|it| quoted(it.name())).join(", ");
        let mut copy = pin!(transaction.copy_in(&format!("COPY {table} ({names}) FROM STDIN (FORMAT csv)")).await?);
        for batch in reader.build()? {
            let mut csv = Vec::new();
            xorcast_table::write_csv_rows(&batch?, &mut csv)?;
            copy.send(Bytes::from(csv)).await?;
        }
        copy.finish().await.with_context(|| format!("PostgreSQL does not take window {}", delivery.window))?;
        Ok(transaction.commit().await?)
    }

    async fn save_cursor(&mut self, cursor: &str) -> Result<()> {
        let save = format!("INSERT INTO {CURSORS} VALUES ($1, $2) ON CONFLICT (table_name) DO UPDATE SET cursor = $2");
        Ok(self.client.execute(&save, &[&self.name, &cursor]).await.map(drop)?)
    }
}
