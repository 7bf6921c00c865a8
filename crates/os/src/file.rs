//! Private files, and names that survive a power cut.

use std::io;
use std::path::Path;

pub use crate::system::{
    create_new, id, is_shared, make_public, rename, shut_out_others, sync, sync_folder,
};
pub use crate::whole::{WriteError, write_whole};

/// Who may read a new file, whatever its folder allows. The system's administrators always can.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readers {
    Owner,
    Anyone,
}

/// Starts the name of a file that was in use when it should have gone.
const REMOVED_PREFIX: &str = "kestrel-removed-";

/// Takes a file's name away, even while the file is mapped.
pub fn remove(path: &Path) -> io::Result<()> {
    let unlink = |path: &Path| std::fs::remove_file(path);
    if cfg!(windows) { remove_or_set_aside(path, unlink) } else { unlink(path) }
}

/// On FAT and on shares, Windows renames a mapped file but does not remove it. Such a file gets
/// a name that nothing reads, and goes with a later removal from its folder.
fn remove_or_set_aside(path: &Path, unlink: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
    let folder = folder_of(path);
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(REMOVED_PREFIX) {
            let _still_in_use = unlink(&entry.path());
        }
    }
    match unlink(path) {
        Err(refusal) if path.is_file() => {
            let mut names = tempfile::Builder::new();
            let names = names.prefix(REMOVED_PREFIX).disable_cleanup(true);
            names.make_in(folder, |aside| std::fs::rename(path, aside)).map(drop).or(Err(refusal))
        }
        result => result,
    }
}

pub fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Whether there is a program at this path, or by this name in a folder of `PATH`.
pub fn is_program(program: &Path) -> bool {
    let can_run = |path: &Path| {
        let Ok(file) = path.metadata() else { return false };
        #[cfg(unix)]
        if std::os::unix::fs::MetadataExt::mode(&file) & 0o111 == 0 {
            return false;
        }
        file.is_file()
    };
    let is_at = |path: &Path| {
        can_run(path) || can_run(&path.with_added_extension(std::env::consts::EXE_EXTENSION))
    };
    if program.file_name() != Some(program.as_os_str()) {
        return is_at(program);
    }
    let folders = std::env::var_os("PATH").unwrap_or_else(|| "/bin:/usr/bin".into());
    std::env::split_paths(&folders).any(|folder| is_at(&folder.join(program)))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_file_in_use_loses_its_name_at_once_and_its_room_at_a_later_removal() {
        let folder = tempfile::tempdir().unwrap();
        let [mapped, other] = ["mapped", "other"].map(|name| folder.path().join(name));
        [&mapped, &other].iter().for_each(|path| fs::write(path, "bytes").unwrap());
        remove_or_set_aside(&mapped, |_| Err(io::ErrorKind::PermissionDenied.into())).unwrap();
        assert_eq!((mapped.exists(), folder.path().read_dir().unwrap().count()), (false, 2));
        remove_or_set_aside(&other, |path| fs::remove_file(path)).unwrap();
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }

    #[test]
    fn a_program_is_found_by_its_name_or_path_and_nothing_else_is() {
        let (own, folder) = (std::env::current_exe().unwrap(), tempfile::tempdir().unwrap());
        let shell = if cfg!(windows) { "cmd" } else { "sh" };
        assert!(is_program(&own) && is_program(Path::new(shell)));
        assert!(!is_program(folder.path()) && !is_program(Path::new(&format!("{shell} -c"))));
        fs::write(folder.path().join("text"), "").unwrap();
        assert_eq!(is_program(&folder.path().join("text")), cfg!(windows));
    }

    #[test]
    fn files_are_made_and_renamed_at_paths_of_over_260_characters() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("é".repeat(100)).join("b".repeat(200));
        fs::create_dir_all(&folder).unwrap();
        let [draft, name] = ["draft", "name"].map(|name| folder.join(name));
        create_new(&draft, Readers::Owner).unwrap();
        fs::write(&name, "old").unwrap();
        rename(&draft, &name).unwrap();
        sync_folder(&folder).unwrap();
        assert_eq!(fs::read(&name).unwrap(), b"");
        let again = create_new(&name, Readers::Owner).unwrap_err();
        assert_eq!(again.kind(), io::ErrorKind::AlreadyExists);
    }
}
