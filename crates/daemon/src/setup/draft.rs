//! A new cluster is put together under another name, so that an interrupted command can be run again.

use std::{
    fs::{self, File},
    path::Path,
};

use anyhow::{Context, Result, ensure};

use super::Layout;

/// The file that shows a directory to be a draft, which the next attempt may delete.
const DRAFT_MARK: &str = "draft";

/// Makes `directory`, which does not exist, with all that `fill` writes or not at all.
pub(super) fn make(directory: &Path, fill: impl FnOnce(&Layout) -> Result<()>) -> Result<()> {
    let layout = Layout(directory.components().as_path().with_added_extension("unfinished"));
    let draft = begin_draft(&layout.0)?;
    fill(&layout).inspect_err(|_| _ = fs::remove_dir_all(&layout.0))?;
    draft.sync_all()?;
    fs::rename(&layout.0, directory)?;
    fs::remove_file(directory.join(DRAFT_MARK))?;
    Ok(File::open(directory.join(".."))?.sync_all()?)
}

/// The same in a directory that exists. Its cluster file comes last.
pub(super) fn make_within(target: &Layout, fill: impl FnOnce(&Layout) -> Result<()>) -> Result<()> {
    let layout = Layout(target.0.join("cluster.unfinished"));
    let _draft = begin_draft(&layout.0)?;
    let fill_and_move = || {
        fill(&layout)?;
        let names = fs::read_dir(&layout.0)?.map(|entry| Ok(entry?.file_name()));
        let mut names = names.collect::<Result<Vec<_>>>()?;
        names.retain(|name| name != DRAFT_MARK);
        names.sort_by_key(|name| layout.0.join(name) == layout.cluster_file());
        for path in names.iter().map(|name| target.0.join(name)) {
            ensure!(!path.exists(), "{} is in the way", path.display());
        }
        names.iter().try_for_each(|name| fs::rename(layout.0.join(name), target.0.join(name)))?;
        Ok(File::open(&target.0)?.sync_all()?)
    };
    let made = fill_and_move();
    made.and(fs::remove_dir_all(&layout.0).map_err(Into::into))
}

/// Makes and locks the directory in which a cluster is put together. It clears what an interrupted command has left.
fn begin_draft(directory: &Path) -> Result<File> {
    let (shown, mark) = (directory.display(), directory.join(DRAFT_MARK));
    fs::create_dir_all(directory).with_context(|| format!("cannot make {shown}"))?;
    let lock = File::open(directory)?;
    lock.try_lock().with_context(|| format!("another command is writing to {shown}"))?;
    for entry in fs::read_dir(directory)? {
        ensure!(mark.exists(), "{shown} is in the way; delete it");
        match entry?.path() {
            path if path == mark => {}
            path if path.is_dir() => fs::remove_dir_all(path)?,
            path => fs::remove_file(path)?,
        }
    }
    File::create(mark)?;
    Ok(lock)
}
