//! `kestrel autostart`: whether the node starts when the user logs in.

use anyhow::Context as _;
use kestrel_os::login;
use serde_json::json;

use crate::cli::Context;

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
            let [program, folder] = [&program, &folder].map(|path| {
                path.to_str().with_context(|| format!("the path {} is not Unicode", path.display()))
            });
            login::enable(config, program?, &["start", "--data-dir", folder?])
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
