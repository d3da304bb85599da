//! A collector acknowledges messages while its box is down. So the box has not been sent only what it has read.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use tokio::time::sleep;

use crate::inbox::is_loss;
use crate::stream::{Event, Stream};
use crate::{INBOX_FOLDER, OWN_SOURCE, Streams, check_takes_writes};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

impl Streams {
    pub fn set_spool(&self, spool: &Path) {
        _ = self.0.inbox.set(spool.join(INBOX_FOLDER));
    }

    /// Has the table's windows wait for a source whose files cannot be taken.
    pub(crate) async fn owe(&self, table: &str, source: &str) -> xorcast_ingest::Result<()> {
        let (known, (done, is_done)) = (self.0.tables.get(table).await?, tokio::sync::oneshot::channel());
        check_takes_writes(&known.info)?;
        _ = self.0.send(known.clone(), source, Event::Owe { known, done });
        is_done.await.unwrap_or_else(|_| Err(crate::no_log()))
    }
}

impl Stream {
    /// Returns once the box has taken all that is in the source's folders now. One that cannot be read may hold anything.
    pub async fn until_collected(&self) {
        let mut awaited: Option<Vec<PathBuf>> = None;
        loop {
            if let Ok(mut files) = self.look(|folder| entries(folder, |kind, _| kind.is_file())).await {
                files.retain(|file| awaited.as_ref().is_none_or(|it| it.binary_search(file).is_ok()));
                files.sort_unstable();
                if awaited.insert(files).is_empty() {
                    return;
                }
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Whether a collector has marked a loss, which the log may not have heard of.
    pub async fn has_marked_loss(&self) -> bool {
        let marks = self.look(|folder| entries(folder, |kind, name| kind.is_file() && is_loss(Path::new(name))));
        marks.await.is_ok_and(|it| !it.is_empty())
    }

    /// Whether a collector on this box may acknowledge more of the source's rows.
    pub async fn has_collector(&self) -> bool {
        !self.look(|folder| Ok(vec![folder.to_owned()])).await.is_ok_and(|it| it.is_empty())
    }

    /// Into each of the source's folders.
    async fn look(&self, into: fn(&Path) -> io::Result<Vec<PathBuf>>) -> io::Result<Vec<PathBuf>> {
        let (Some(inbox), ingester) = (self.shared.inbox.get().cloned(), &self.shared.ingester) else {
            return Ok(Vec::new());
        };
        let (table, source) = (self.table.clone(), self.source.name.trim_start_matches('@').to_owned());
        let is_own = source == ingester.link.grid().name(ingester.link.id());
        let look = move || {
            let is_source =
                |name: &str| if name == OWN_SOURCE { is_own } else { name.trim_start_matches('@') == source };
            let mut found = Vec::new();
            for folder in
                entries(&inbox, |kind, name| kind.is_dir() && (name == table || name.to_lowercase() == table))?
            {
                for folder in entries(&folder, |kind, name| kind.is_dir() && is_source(name))? {
                    found.extend(into(&folder)?);
                }
            }
            Ok(found)
        };
        ingester.cpu.brief(look).await
    }
}

fn entries(folder: &Path, is_meant: impl Fn(fs::FileType, &str) -> bool) -> io::Result<Vec<PathBuf>> {
    let all = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        all => all?,
    };
    let mut paths = Vec::new();
    for entry in all {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        paths.extend((!name.starts_with('.') && is_meant(entry.file_type()?, &name)).then(|| entry.path()));
    }
    Ok(paths)
}
