//! A query with its tables and their files: what `run`, `reference`, `demo` and `bench` all start from.

use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xorcast_model::engine::{OutputFormat, Query, QueryTable, TableInfo};
use xorcast_model::{Cpu, OwnWindow, Window};
use xorcast_node::api::{CreateTable, Submit, Table};
use xorcast_query::{Reference, TableFiles};

use crate::client::Client;
use crate::exit::{bad_file, bad_input};
use crate::files::{WholeFile, read_text, temporary_folder};
use crate::host::now_unix_ms;
use crate::input::{self, InputFile};
use crate::progress::Step;

/// All rows go under one window whatever their times.
pub const WINDOW: Window = Window::UNTIMED;
pub const REFERENCE_MEMORY_MIB: usize = 4096;

#[derive(Clone, clap::Args)]
pub struct TaskArgs {
    /// A folder, in which n007/ holds the files of box n007, or one file. Give one for each --schema, in the same order
    #[arg(long, value_name = "DIR")]
    pub input: Vec<PathBuf>,
    /// One CREATE TABLE statement. Repeat it, with --input, for each table of a join
    #[arg(long, value_name = "FILE")]
    pub schema: Vec<PathBuf>,
    #[arg(long, value_name = "FILE")]
    pub sql: PathBuf,
    /// What window_start() gives, such as 2027-01-05T10:15Z. All the input is read all the same
    #[arg(long, value_name = "START")]
    pub window: Option<Window>,
    /// What window_end() gives [default: one window of the tables later]
    #[arg(long, value_name = "TIME", requires = "window")]
    pub window_end: Option<Window>,
    /// Write the output even if rows with one key and version have different values
    #[arg(long)]
    pub provisional: bool,
}

impl TaskArgs {
    /// A workload's folder. It may have a lookup table too.
    pub fn of_folder(dir: &Path) -> Self {
        let lookup = Some(("lookup.csv", "lookup.sql")).filter(|(_, schema)| dir.join(schema).exists());
        let tables = [("input", "schema.sql")].into_iter().chain(lookup);
        let (input, schema) = tables.map(|(input, schema)| (dir.join(input), dir.join(schema))).unzip();
        Self { input, schema, sql: dir.join("job.sql"), window: None, window_end: None, provisional: false }
    }

    fn own_window(&self) -> Result<Option<OwnWindow>> {
        Ok(match (self.window, self.window_end) {
            (Some(start), Some(end)) if end <= start => return Err(bad_input("--window-end must be after --window")),
            (Some(start), Some(end)) => Some(OwnWindow::Between(start..end)),
            (start, _) => start.map(|it| OwnWindow::OfTables(it..=it)),
        })
    }
}

pub struct Task {
    pub tables: Vec<(TableInfo, Vec<InputFile>)>,
    pub sql: String,
    pub format: OutputFormat,
    /// What `now()` gives in the reference run.
    pub now_unix_ms: i64,
    pub window: Option<Range<Window>>,
    /// An output is wanted even if rows conflict under a key.
    pub provisional: bool,
}

impl Task {
    /// Also plans the query, so that bad SQL is refused before any work. That can take long, and a signal must be heard.
    pub async fn read(args: &TaskArgs, format: OutputFormat) -> Result<Self> {
        let args = args.clone();
        Cpu::with_threads(1).planning(move || Self::read_and_plan(&args, format)).await
    }

    fn read_and_plan(args: &TaskArgs, format: OutputFormat) -> Result<Self> {
        if args.input.len() != args.schema.len() {
            return Err(bad_input("give one --input for each --schema, in the same order"));
        }
        let engine = xorcast_query::engine();
        let mut tables: Vec<(TableInfo, _)> = Vec::new();
        for (schema, input) in args.schema.iter().zip(&args.input) {
            let table = engine.parse_table(&read_text(schema)?).map_err(bad_file(schema))?;
            if tables.iter().any(|(earlier, _)| earlier.name == table.name) {
                return Err(bad_file(schema)(format!("table {:?} is defined twice", table.name)));
            }
            let files = input::scan(input)?;
            let table = if files.len() == 1 {
                xorcast_table::Table::parse(&table.definition)?.of_one_file().info()
            } else {
                table
            };
            tables.push((table, files));
        }
        let window = args.own_window()?.and_then(|it| it.span(tables.iter().map(|(table, _)| table.clone())));
        let (sql, provisional) = (read_text(&args.sql)?, args.provisional);
        let task = Self { tables, sql, format, now_unix_ms: now_unix_ms(), window, provisional };
        let tables = task.tables.iter().map(|(table, _)| QueryTable {
            name: table.name.clone(),
            definition: table.definition.clone(),
            bytes: 0,
        });
        let window = task.window.clone().map(OwnWindow::Between);
        let query =
            Query { sql: task.sql.clone(), tables: tables.collect(), now_unix_ms: task.now_unix_ms, window, format };
        engine.plan(&query).map_err(bad_file(&args.sql))?;
        Ok(task)
    }

    pub fn files(&self) -> impl Iterator<Item = &InputFile> {
        self.tables.iter().flat_map(|(_, files)| files)
    }

    /// Says on standard error what may make rows count twice, or not at all.
    pub fn warn_of_files(&self) -> Result<()> {
        for (table, files) in &self.tables {
            input::note_twins(files)?;
            input::note_titles(&xorcast_table::Table::parse(&table.definition)?, files);
        }
        Ok(())
    }

    /// Runs the query in this process.
    pub async fn reference(&self, output: &Path, memory_mib: usize) -> Result<()> {
        let file = WholeFile::create(output)?;
        let scratch = temporary_folder()?;
        let tables = self.tables.iter().map(|(table, files)| TableFiles {
            definition: table.definition.clone(),
            files: files.iter().map(|file| file.path.clone()).collect(),
        });
        let reference = Reference {
            tables: tables.collect(),
            sql: self.sql.clone(),
            now_unix_ms: self.now_unix_ms,
            window: self.window.clone().map(OwnWindow::Between),
            format: self.format,
            scratch_dir: scratch.path().to_owned(),
            memory_bytes_max: memory_mib.saturating_mul(1 << 20),
        };
        let mut draft = file.draft.as_file().try_clone()?;
        let work = tokio::task::spawn_blocking(move || {
            let step = Step::begin("Reference run");
            let progress =
                |progress: xorcast_query::Progress| step.show_share(progress.bytes_read, progress.bytes_total);
            let outcome = xorcast_query::reference(&reference, &progress, &mut |piece| Ok(draft.write_all(&piece)?));
            outcome.inspect(|_| _ = step.end())
        });
        let conflicting_rows = work.await.context("the reference run crashed")??;
        if conflicting_rows > 0 && !self.provisional {
            return Err(bad_input(format!(
                "{conflicting_rows} conflicting rows have the key and version of another, and other values. Give the \
                 right ones a higher version, declare conflicts = 'greatest' in the table's WITH, or give --provisional"
            )));
        }
        file.finish()
    }

    pub async fn create_tables(&self, client: &Client) -> Result<()> {
        for (table, _) in &self.tables {
            let statement = xorcast_table::Table::parse(&table.definition)?.counting_equal_files().info().definition;
            client.post::<Table>("/v1/tables", &CreateTable { statement }).await?;
        }
        Ok(())
    }

    /// Hands every file to its box, and returns the number of rows.
    pub async fn ingest(&self, client: &Client, boxes: usize, step: &Step) -> Result<u64> {
        let mut rows = 0;
        for (table, files) in &self.tables {
            // One box takes all of a lookup table's files, because together they are one version.
            let dealt = if table.is_lookup { vec![files.clone()] } else { input::deal(files, boxes)? };
            let window = self.window_of(table)?;
            rows +=
                client.ingest_dealt(&table.name, window, &dealt, |done, total| step.show_share(done, total)).await?;
        }
        Ok(rows)
    }

    /// The one that all its files go under.
    fn window_of(&self, table: &TableInfo) -> Result<Window> {
        let Some(span) = self.window.as_ref().filter(|_| !table.is_lookup) else { return Ok(WINDOW) };
        let last = Window::containing(span.end.start_unix_s - 1, table.window_s);
        if !span.contains(&last) {
            return Err(bad_input(format!("no window of table {:?} starts from --window to --window-end", table.name)));
        }
        Ok(last)
    }

    /// Creates the lookup tables, and hands their files to the first box.
    pub async fn load_lookups(&self, client: &Client) -> Result<()> {
        for (table, files) in self.tables.iter().filter(|(table, _)| table.is_lookup) {
            client.post::<Table>("/v1/tables", &CreateTable { statement: table.definition.clone() }).await?;
            client.ingest_dealt(&table.name, WINDOW, std::slice::from_ref(files), |_, _| ()).await?;
        }
        Ok(())
    }

    /// It reads `window`, unless the task has one of its own.
    pub fn submission(&self, job_id: &str, window: Window, shuffle: xorcast_model::Shuffle) -> Submit {
        let (from, to) = self.window.as_ref().map(|it| (it.start.to_string(), it.end.to_string())).unzip();
        let (sql, windows) = (self.sql.clone(), Vec::from_iter(from.is_none().then(|| window.to_string())));
        let Self { format, provisional, .. } = *self;
        Submit { job_id: job_id.to_owned(), sql, windows, from, to, format, shuffle, provisional, ..Submit::default() }
    }
}
