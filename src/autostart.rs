//! `kestrel autostart`: whether the node starts when the user logs in.

use std::path::{Path, PathBuf};

use anyhow::Context as _;
use kestrel_os::login;
use serde_json::json;

use crate::cli::{Context, Settings};

#[derive(clap::Args)]
pub struct Args {
    #[arg(ignore_case = true)]
    switch: Option<Switch>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Switch {
    On,
    Off,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let home = directories::BaseDirs::new().context("this user has no home folder")?;
    let config = home.config_dir();
    match args.switch {
        Some(Switch::On) => {
            let program = std::env::current_exe().context("cannot find this program's file")?;
            let folder = std::path::absolute(context.folder()?)?;
            let named_file = keep_environment(context)?;
            let mut arguments = vec!["start", "--data-dir", unicode(&folder)?];
            if let Some(file) = &named_file {
                arguments.extend(["--config", unicode(file)?]);
            }
            login::enable(config, unicode(&program)?, &arguments)
        }
        Some(Switch::Off) => login::disable(config),
        None => Ok(()),
    }
    .context("cannot change what starts at login")?;
    let is_enabled = login::is_enabled(config).context("cannot read what starts at login")?;
    context.show(&json!({ "autostart": is_enabled }), |_| {
        match is_enabled {
            true => "The node starts when you log in. `kestrel autostart off` changes that.",
            false => {
                "The node does not start when you log in. `kestrel autostart on` changes that."
            }
        }
        .into()
    })
}

/// A login has none of the shell's variables, so their settings go into the settings file. Gives that
/// file if a variable names it.
fn keep_environment(context: &Context) -> anyhow::Result<Option<PathBuf>> {
    // The data folder keeps its own network file and snapshot.
    let given = Settings { network: None, snapshot: None, ..Settings::from_environment()? };
    let file = std::path::absolute(given.file(context)?)?;
    let named_file = given.config.as_ref().map(|_| file.clone());
    if toml::to_string(&given)? != toml::to_string(&Settings::default())? {
        given.clone().complete(context)?;
        kestrel_store::Folder::open(context.folder()?)?;
        given.save_in(&file)?;
        eprintln!("The settings of your KESTREL_ variables are now saved in {}.", file.display());
    }
    Ok(named_file)
}

fn unicode(path: &Path) -> anyhow::Result<&str> {
    path.to_str().with_context(|| format!("the path {} is not Unicode", path.display()))
}
