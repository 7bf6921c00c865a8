//! The variables in which commands are given secrets. A program that lasts must not inherit them.

use std::io;
use std::process::Command;

pub const PASSPHRASE_VARIABLE: &str = "KESTREL_PASSPHRASE";
pub const NEW_PASSPHRASE_VARIABLE: &str = "KESTREL_NEW_PASSPHRASE";
pub const EXTENSION_VARIABLE: &str = "KESTREL_EXTENSION";
const VARIABLES: [&str; 3] = [PASSPHRASE_VARIABLE, NEW_PASSPHRASE_VARIABLE, EXTENSION_VARIABLE];

pub fn withhold(command: &mut Command) -> &mut Command {
    VARIABLES.into_iter().fold(command, Command::env_remove)
}

/// Runs this program anew in its own place, if it has any of them. Unsetting a variable would leave
/// its text where the system shows it. Windows can't replace a program, so there this does nothing.
pub fn shed() -> io::Result<()> {
    #[cfg(unix)]
    if VARIABLES.iter().any(|name| std::env::var_os(name).is_some()) {
        use std::os::unix::process::CommandExt;
        let (mut again, mut arguments) =
            (Command::new(std::env::current_exe()?), std::env::args_os());
        again.arg0(arguments.next().unwrap_or_default()).args(arguments);
        return Err(withhold(&mut again).exec());
    }
    Ok(())
}
