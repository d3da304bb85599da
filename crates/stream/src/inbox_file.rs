//! A file of rows in the inbox has the digest of its content in its name, and so proves that it is whole and sound.

use std::io::{self, Read};
use std::path::Path;

use xorcast_model::{CheckedPath, Digest};

/// `content` is what the box will read.
pub fn inbox_file_name(serial: i64, content: &[u8], ending: &str) -> String {
    format!("{serial:020}.{}.{ending}", Digest::of(content))
}

/// The content at `place`, unless it is not what the file `named` so had. A collector of 0.8.0 gives no digest, so two
/// reads of such a file must agree.
pub fn read(named: &Path, place: &Path) -> io::Result<Option<Vec<u8>>> {
    let (file, mut content) = (CheckedPath::from(place), Vec::new());
    file.open()?.read_to_end(&mut content)?;
    let is_whole = match named.file_stem().map(Path::new).and_then(Path::extension) {
        Some(digest) => *digest == *Digest::of(&content).to_string(),
        None => io::copy(&mut file.open()?, &mut io::sink())? > 0,
    };
    Ok(is_whole.then_some(content))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_empty_cut_short_or_damaged_is_not_read() {
        let (folder, rows) = (tempfile::tempdir().unwrap(), "r kw=1 1\nr kw=2 2\n");
        let read_as = |name: &str, content: &str| {
            let path = folder.path().join(name);
            std::fs::write(&path, content).unwrap();
            read(&path, &path).unwrap().is_some()
        };
        let name = inbox_file_name(1, rows.as_bytes(), "s");
        let contents = [rows, "", "r kw=1 1\n", "r kw=1 1\nr kw=3 2\n"];
        assert_eq!(contents.map(|it| read_as(&name, it)), [true, false, false, false]);
        assert_eq!([rows, ""].map(|it| read_as("1.s", it)), [true, false]);
    }
}
