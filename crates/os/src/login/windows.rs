//! The command that Windows runs at login: a value of the user's `Run` key. `unix.rs` has the same functions.

use std::io;
use std::path::Path;

use windows_registry::CURRENT_USER;

const NAME: &str = "Kestrel";
const RUN: &str = r"Software\Microsoft\Windows\CurrentVersion\Run";
/// Where Task Manager turns an entry off, by an odd first byte.
const APPROVED: &str = r"Software\Microsoft\Windows\CurrentVersion\Explorer\StartupApproved\Run";
const LONGEST_COMMAND: usize = 260;

pub fn enable(_config: &Path, program: &str, arguments: &[&str]) -> io::Result<()> {
    let command =
        Vec::from_iter([program].iter().chain(arguments).map(|word| written(word))).join(" ");
    if command.encode_utf16().count() > LONGEST_COMMAND {
        return Err(io::Error::other(format!(
            "Windows runs no command of over {LONGEST_COMMAND} characters at login: {command}"
        )));
    }
    CURRENT_USER.create(RUN)?.set_string(NAME, command)?;
    remove_from(APPROVED)
}

pub fn disable(_config: &Path) -> io::Result<()> {
    remove_from(RUN)
}

pub fn command(_config: &Path) -> io::Result<Option<(Vec<String>, bool)>> {
    let approval = value(APPROVED).and_then(|bytes| bytes.first().copied());
    let is_on = approval.is_none_or(|flags| flags & 1 == 0);
    let command = value(RUN).map(String::try_from).transpose()?;
    Ok(command.map(|command| (words(&command), is_on)))
}

fn words(command: &str) -> Vec<String> {
    let read = |word: &str| word[..(word.len() + word.trim_end_matches('\\').len()) / 2].to_owned();
    command.split('"').skip(1).step_by(2).map(read).collect()
}

fn value(key: &str) -> Option<windows_registry::Value> {
    CURRENT_USER.open(key).and_then(|key| key.get_value(NAME)).ok()
}

fn remove_from(key: &str) -> io::Result<()> {
    if value(key).is_some() {
        CURRENT_USER.create(key)?.remove_value(NAME)?;
    }
    Ok(())
}

/// No path holds a quotation mark, but backslashes at its end would escape the closing one.
fn written(word: &str) -> String {
    format!("\"{word}{}\"", &word[word.trim_end_matches('\\').len()..])
}
