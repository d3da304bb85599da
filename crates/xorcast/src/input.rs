//! An input folder: which box receives which file.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Result;
use xorcast_model::NodeId;
use xorcast_table::Table;

use crate::exit::{bad_file, bad_input};
use crate::files::{list, name_of, sha256_of};

/// What Spark, Hadoop and a follower write beside their data.
const NOT_DATA: [&str; 4] = ["_SUCCESS", "_metadata", "_common_metadata", "_cursor"];
/// This also ends a loop of links.
const FOLDER_DEPTH_MAX: usize = 16;
const TWINS_SHOWN_MAX: usize = 10;

#[derive(Clone, Debug)]
pub struct InputFile {
    /// `None` if any box may receive it.
    pub owner: Option<NodeId>,
    pub path: PathBuf,
    /// Its path from the input folder, which no other file of the input has. The reader finds values in it.
    pub name: String,
    pub bytes: u64,
    /// It is taken for finished, though its last line may have no end.
    pub is_whole: bool,
}

/// The files of a folder, of its box folders and of folders such as `day=2027-01-05`, in name order, or the one file
/// that stands in its place.
pub fn scan(input: &Path) -> Result<Vec<InputFile>> {
    // Such folders give values, also where the input itself lies in one.
    let whole = std::path::absolute(input).map_err(bad_file(input))?;
    let above = whole.ancestors().skip(usize::from(!input.is_dir())).map(name_of).take_while(|it| it.contains('='));
    let prefix = above.fold(String::new(), |below, folder| format!("{folder}/{below}"));
    if !input.is_dir() {
        return Ok(vec![InputFile::new(None, input, prefix + &name_of(input))?]);
    }
    let mut files = Vec::new();
    scan_folder(input, &prefix, None, 0, &mut files)?;
    Ok(files)
}

fn scan_folder(
    dir: &Path,
    prefix: &str,
    owner: Option<NodeId>,
    depth: usize,
    files: &mut Vec<InputFile>,
) -> Result<()> {
    if depth > FOLDER_DEPTH_MAX {
        return Err(bad_file(dir)(format!("folders are over the limit of {FOLDER_DEPTH_MAX} deep")));
    }
    for path in list(dir)? {
        let name = name_of(&path);
        if !path.is_dir() {
            if !NOT_DATA.contains(&name.as_str()) {
                files.push(InputFile::new(owner, &path, format!("{prefix}{name}"))?);
            }
            continue;
        }
        let node = name.strip_prefix('n').and_then(|number| number.parse().ok()).map(NodeId);
        let node = node.filter(|node| depth == 0 && node.to_string() == name && node.0 < u16::MAX);
        if node.is_none() && !name.contains('=') {
            return Err(bad_file(&path)(
                "a folder in the input must be named after a box, such as n007, or a value, such as day=2027-01-05",
            ));
        }
        scan_folder(&path, &format!("{prefix}{name}/"), node.or(owner), depth + 1, files)?;
    }
    Ok(())
}

/// A box knows a pushed file by its name, so it would take the second of two for a repeat.
pub fn check_names_differ(files: &[InputFile]) -> Result<()> {
    match alike(vec![files.iter().collect()], |file| Ok(file.name.clone()))?.first().map(Vec::as_slice) {
        Some([first, second, ..]) => Err(bad_file(&second.path)(format!(
            "it has the same name as {}. Rename one if both should count, or else give only one",
            first.path.display()
        ))),
        _ => Ok(()),
    }
}

/// Says on standard error which of a table's files have the same bytes, as when one download was saved twice.
pub fn note_twins(files: &[InputFile]) -> Result<()> {
    let head = |file: &InputFile| -> Result<_> {
        let mut bytes = Vec::new();
        let file_start = std::fs::File::open(&file.path).map_err(bad_file(&file.path))?;
        file_start.take(4096).read_to_end(&mut bytes).map_err(bad_file(&file.path))?;
        Ok(bytes)
    };
    // Each test is dearer than the last, and few files pass the first.
    let groups = alike(vec![files.iter().collect()], |file| Ok(file.bytes))?;
    let groups = alike(alike(groups, head)?, |file| sha256_of(&file.path))?;
    for group in groups.iter().take(TWINS_SHOWN_MAX) {
        let names = group.iter().take(TWINS_SHOWN_MAX).map(|file| &*file.name).collect::<Vec<_>>().join(" and ");
        let more = group.len().saturating_sub(TWINS_SHOWN_MAX);
        let more = if more > 0 { format!(" and {more} more") } else { String::new() };
        eprintln!("warning: {names}{more} have the same bytes, and each counts; if they are copies, keep only one");
    }
    if groups.len() > TWINS_SHOWN_MAX {
        eprintln!("warning: so do {} more sets of files", groups.len() - TWINS_SHOWN_MAX);
    }
    Ok(())
}

/// Says on standard error which lines were skipped as titles, though they have the cells of a row.
pub fn note_titles(table: &Table, files: &[InputFile]) {
    // A pipe can be read only once.
    let mut warnings = BTreeMap::<_, Vec<_>>::new();
    for file in files.iter().filter(|file| file.path.is_file()) {
        if let Some(warning) = table.doubtful_titles(&file.path, &file.name) {
            warnings.entry(warning).or_default().push(&file.name);
        }
    }
    for (warning, names) in warnings {
        let others = if names.len() > 1 { format!(" and {} more", names.len() - 1) } else { String::new() };
        eprintln!("warning: {}{others}: {warning}", names[0]);
    }
}

/// Splits each group by `key`, and keeps the parts that have several files.
fn alike<K: Ord>(groups: Vec<Vec<&InputFile>>, key: impl Fn(&InputFile) -> Result<K>) -> Result<Vec<Vec<&InputFile>>> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for (index, group) in groups.into_iter().enumerate() {
        for file in group {
            parts.entry((index, key(file)?)).or_default().push(file);
        }
    }
    Ok(parts.into_values().filter(|part| part.len() > 1).collect())
}

/// How many boxes a grid needs for these files.
pub fn boxes_needed<'a>(files: impl IntoIterator<Item = &'a InputFile>) -> u16 {
    files.into_iter().filter_map(|file| file.owner).map(|owner| owner.0 + 1).max().unwrap_or(0)
}

/// The text of a receipt that names these files.
pub fn receipt_for(files: &[InputFile]) -> Result<String> {
    let line = |file: &InputFile| Ok(format!("{}  {}\n", sha256_of(&file.path)?, file.name));
    if files.is_empty() { Ok("none\n".to_owned()) } else { files.iter().map(line).collect() }
}

/// Each box's files. A file without an owner goes to the box that has the fewest bytes so far.
pub fn deal(files: &[InputFile], boxes: usize) -> Result<Vec<Vec<InputFile>>> {
    let mut dealt = vec![(0, Vec::new()); boxes];
    let (owned, free): (Vec<_>, Vec<_>) = files.iter().partition(|file| file.owner.is_some());
    for file in owned.into_iter().chain(free) {
        let receiver = match file.owner {
            Some(owner) => dealt.get_mut(usize::from(owner.0)),
            None => dealt.iter_mut().min_by_key(|(bytes, _)| *bytes),
        };
        let Some((bytes, files)) = receiver else {
            return Err(bad_input(format!("{} is for a box beyond the grid's {boxes}", file.path.display())));
        };
        *bytes += file.bytes;
        files.push(file.clone());
    }
    Ok(dealt.into_iter().map(|(_, files)| files).collect())
}

impl InputFile {
    pub fn new(owner: Option<NodeId>, path: &Path, name: String) -> Result<Self> {
        let metadata = path.metadata().map_err(bad_file(path))?;
        if !metadata.is_file() {
            return Err(bad_file(path)("not a regular file"));
        }
        std::fs::File::open(path).map_err(bad_file(path))?;
        Ok(Self { owner, path: std::path::absolute(path)?, name, bytes: metadata.len(), is_whole: true })
    }
}
