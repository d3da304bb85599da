//! `xorcast export`.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use xorcast_model::engine::OutputFormat;
use xorcast_model::{Digest, Window};
use xorcast_node::api::{Sql, Table, Upgrade, WindowTotals};

use super::ClusterArg;
use crate::exit::{bad_file, bad_input, print};
use crate::follow::{EXPORTED_FILE, Folder, file_name, has_no_rows, has_rows_of};

const WINDOWS_MAX: i64 = 400_000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long)]
    table: String,
    /// The first window
    #[arg(long, value_name = "W")]
    from: Window,
    /// The first window to leave out
    #[arg(long, value_name = "W")]
    to: Window,
    /// It gets a Parquet file for each window that has rows
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Accept windows that are incomplete or have expired
    #[arg(long)]
    provisional: bool,
}

/// The folder's files that came from this very table, each with its window's `intact_since`. Only while that is the same
/// does a row that the window lacks show a withdrawal or a correction.
struct OwnFiles {
    table: String,
    marks: HashSet<String>,
    list: File,
}

impl OwnFiles {
    fn open(path: &Path, table: String) -> io::Result<Self> {
        let list = File::options().read(true).append(true).create(true).open(path)?;
        Ok(Self { table, marks: io::read_to_string(&list)?.lines().map(String::from).collect(), list })
    }

    fn mark(&self, file: &[u8], intact_since: u64) -> String {
        Digest::of(format!("{} {intact_since} {}", self.table, Digest::of(file)).as_bytes()).to_string()
    }

    fn contains(&self, file: &[u8], intact_since: Option<u64>) -> bool {
        intact_since.is_some_and(|it| self.marks.contains(&self.mark(file, it)))
    }

    fn add(&mut self, file: &[u8], intact_since: Option<u64>) -> io::Result<()> {
        let new = intact_since.map(|it| self.mark(file, it)).filter(|it| !self.marks.contains(it));
        new.map_or(Ok(()), |mark| self.list.write_all((mark + "\n").as_bytes()))
    }
}

pub async fn export(args: Args) -> Result<()> {
    let client = args.cluster.client()?;
    let tables: Vec<Table> = client.get("/v1/tables", &()).await?;
    let alike = tables.iter().filter(|it| it.name.to_lowercase() == args.table.to_lowercase() && !it.is_lookup);
    let table = alike.max_by_key(|it| (it.name == args.table, it.name == args.table.to_lowercase()));
    let table = table.ok_or_else(|| bad_input(format!("there is no table {:?} with windows", args.table)))?;
    let (window_s, length_s) = (i64::from(table.window_s), args.to.start_unix_s - args.from.start_unix_s);
    if !(1..=WINDOWS_MAX * window_s).contains(&length_s) {
        return Err(bad_input(format!("--to must be after --from, by {WINDOWS_MAX} windows at most")));
    }
    let first = Window::containing(args.from.start_unix_s + window_s - 1, table.window_s).start_unix_s;
    let (folder, mut files) = (Folder::create(args.output.clone())?, 0);
    let (list, identity) = (args.output.join(EXPORTED_FILE), format!("{} {}", client.fingerprint(), table.created_at));
    let mut own_files = OwnFiles::open(&list, identity).map_err(bad_file(&list))?;
    let is_finalized = client.get::<Upgrade>("/v1/upgrade", &()).await?.cluster_version >= 2;
    let intact_since = async |window: Window| {
        let before = Window { start_unix_s: window.start_unix_s + 1 }.to_string();
        let query = [("table", &*table.name), ("before", &before), ("limit", "1")];
        let found: Vec<WindowTotals> = if is_finalized { client.get("/v1/windows", &query).await? } else { Vec::new() };
        anyhow::Ok(found.iter().find(|it| it.window == window.to_string()).and_then(|it| it.intact_since))
    };
    for window in (first..args.to.start_unix_s).step_by(window_s as usize).map(|start_unix_s| Window { start_unix_s }) {
        let request = Sql {
            sql: format!("SELECT * FROM \"{}\"", table.name),
            windows: vec![window.to_string()],
            format: OutputFormat::Parquet,
            provisional: args.provisional,
            ..Sql::default()
        };
        let intact_before_query = intact_since(window).await?;
        let answer = client.query(&request).await?;
        answer.notices.iter().for_each(|notice| eprintln!("xorcast: {notice}"));
        let path = args.output.join(file_name(window));
        // The earlier file may by now be the only copy.
        let earlier = path.exists().then(|| std::fs::read(&path)).transpose().map_err(bad_file(&path))?;
        if let Some(earlier) = earlier.filter(|it| *it != answer.file)
            && !(answer.is_settled() && own_files.contains(&earlier, intact_since(window).await?))
            && !has_rows_of(&answer.file, &earlier.into())?
        {
            let doubt = match (answer.is_settled(), is_finalized) {
                (false, _) => "may be incomplete",
                (true, false) => "nothing shows a withdrawal until the upgrade is finalized",
                (true, true) => "they may have expired or been lost, or the file may be of another table",
            };
            return Err(bad_file(&path)(format!(
                "its window now lacks some of its rows, and {doubt}: keep the file elsewhere, or remove it"
            )));
        } else if !has_no_rows(&answer.file)? {
            own_files.add(&answer.file, intact_before_query).map_err(bad_file(&list))?;
            folder.write(window, &answer.file)?;
            files += 1;
        } else if path.exists() {
            // Its rows have been withdrawn since the last export.
            std::fs::remove_file(&path).map_err(bad_file(&path))?;
        }
    }
    print(format_args!("wrote {files} files"))
}
