//! The command that a Linux desktop runs at login: an entry of the XDG autostart folder, under `config`.

use std::path::{Path, PathBuf};
use std::{fs, io};

fn entry_file(config: &Path) -> io::Result<PathBuf> {
    if cfg!(target_os = "macos") {
        return Err(io::Error::new(
            io::ErrorKind::Unsupported,
            "Kestrel has no login item for macOS",
        ));
    }
    Ok(config.join("autostart/kestrel.desktop"))
}

pub fn enable(config: &Path, program: &str, arguments: &[&str]) -> io::Result<()> {
    let file = entry_file(config)?;
    fs::create_dir_all(crate::file::folder_of(&file))?;
    fs::write(file, entry(program, arguments))
}

pub fn disable(config: &Path) -> io::Result<()> {
    match fs::remove_file(entry_file(config)?) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// The command's words, and whether it is on. The user can turn it off in the system's own settings.
pub fn command(config: &Path) -> io::Result<Option<(Vec<String>, bool)>> {
    const OFF: [(&str, &str); 2] = [("Hidden", "true"), ("X-GNOME-Autostart-enabled", "false")];
    let entry = match fs::read_to_string(entry_file(config)?) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        entry => entry?,
    };
    let pairs = entry.lines().filter_map(|line| line.split_once('='));
    let mut pairs = pairs.map(|(key, value)| (key.trim(), value.trim()));
    let is_on = !pairs.clone().any(|pair| OFF.contains(&pair));
    Ok(pairs.find(|(key, _)| *key == "Exec").map(|(_, command)| (words(command), is_on)))
}

fn words(command: &str) -> Vec<String> {
    let parts = Vec::from_iter(command.split(r"\\").map(|part| part.replace(r"\n", "\n")));
    let command = parts.join(r"\").replace("%%", "%");
    shlex::split(&command).unwrap_or_else(|| vec![command])
}

/// One word of a command, with its quotation marks and escapes.
fn written(word: &str) -> String {
    escape(&quote(word))
}

fn escape(value: &str) -> String {
    value.replace('\\', r"\\").replace('\n', r"\n")
}

/// With `TryExec`, a desktop passes over the entry once the program has been removed.
fn entry(program: &str, arguments: &[&str]) -> String {
    let words = Vec::from_iter([program].iter().chain(arguments).map(|word| written(word)));
    let (program, command) = (escape(program), words.join(" "));
    format!("[Desktop Entry]\nType=Application\nName=Kestrel\nTryExec={program}\nExec={command}\n")
}

fn quote(word: &str) -> String {
    let escape = |word: String, special| word.replace(special, &format!(r"\{special}"));
    format!("\"{}\"", ['\\', '"', '`', '$'].into_iter().fold(word.replace('%', "%%"), escape))
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_entry_has_the_escapes_of_the_desktop_entry_specification() {
        let entry = super::entry("/my apps/kestrel", &["5% \"$a\\b\"\n"]);
        let command = r#"Exec="/my apps/kestrel" "5%% \\"\\$a\\\\b\\"\n""#;
        assert_eq!(entry.lines().last(), Some(command));
        assert_eq!(super::words(&command[5..]), ["/my apps/kestrel", "5% \"$a\\b\"\n"]);
    }
}
