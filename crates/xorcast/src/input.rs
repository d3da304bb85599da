//! An input folder: which box receives which file.

use std::path::{Path, PathBuf};

use anyhow::Result;
use xorcast_model::NodeId;

use crate::exit::{bad_file, bad_input};
use crate::files::{list, name_of};

#[derive(Clone, Debug)]
pub struct InputFile {
    /// `None` if any box may receive it.
    pub owner: Option<NodeId>,
    pub path: PathBuf,
    /// Its path from the input folder, which no other file of the input has.
    pub name: String,
    pub bytes: u64,
}

/// The files of a folder and of its box folders in name order, or the one file that stands in its place.
pub fn scan(input: &Path) -> Result<Vec<InputFile>> {
    if !input.is_dir() {
        return Ok(vec![InputFile::new(None, input, name_of(input))?]);
    }
    let mut files = Vec::new();
    for path in list(input)? {
        let name = name_of(&path);
        if !path.is_dir() {
            files.push(InputFile::new(None, &path, name)?);
            continue;
        }
        let owner = name.strip_prefix('n').and_then(|number| number.parse().ok()).map(NodeId);
        let Some(owner) = owner.filter(|owner| owner.to_string() == name && owner.0 < u16::MAX) else {
            return Err(bad_file(&path)("a folder in the input must be named after a box, such as n007"));
        };
        for path in list(&path)? {
            files.push(InputFile::new(Some(owner), &path, format!("{name}/{}", name_of(&path)))?);
        }
    }
    Ok(files)
}

/// How many boxes a grid needs for these files.
pub fn boxes_needed<'a>(files: impl IntoIterator<Item = &'a InputFile>) -> u16 {
    files.into_iter().filter_map(|file| file.owner).map(|owner| owner.0 + 1).max().unwrap_or(0)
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
        Ok(Self { owner, path: std::path::absolute(path)?, name, bytes: metadata.len() })
    }
}
