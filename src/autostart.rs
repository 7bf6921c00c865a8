//! `kestrel autostart`: whether the node starts when the user logs in.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail};
use kestrel_node::api::StatusReply;
use kestrel_node::folder::is_in_use;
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
    let folder = PathBuf::from_iter(std::path::absolute(context.folder()?)?.components());
    let resolved = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.into());
    let is_own = |command: &Vec<String>| {
        option(command, "--data-dir").is_some_and(|named| resolved(&named) == resolved(&folder))
    };
    let entry = || login::command(config).context("cannot read what starts at login");
    let command = || anyhow::Ok(entry()?.and_then(|(words, is_on)| is_on.then_some(words)));
    match (args.switch, command()?) {
        (Some(Switch::On), Some(other)) if !is_own(&other) => bail!(
            "another data folder starts at login, by the command {}; run `kestrel autostart off` with that --data-dir first",
            other.join(" ")
        ),
        (_, Some(other)) if !is_own(&other) => {
            eprintln!("Another data folder starts at login, by the command {}", other.join(" "));
            Ok(())
        }
        (Some(Switch::On), _) => {
            let own = entry()?.map(|(words, _)| words).filter(is_own);
            let program = std::env::current_exe().context("cannot find this program's file")?;
            let named_file = keep_settings(context, own.and_then(|it| option(&it, "--config")))?;
            let mut arguments = vec!["start", "--data-dir", unicode(&folder)?];
            if let Some(file) = &named_file {
                arguments.extend(["--config", unicode(file)?]);
            }
            login::enable(config, unicode(&program)?, &arguments)
        }
        (Some(Switch::Off), _) => login::disable(config),
        (None, _) => Ok(()),
    }
    .context("cannot change what starts at login")?;
    let is_enabled = command()?.as_ref().is_some_and(is_own);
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

fn option(command: &[String], flag: &str) -> Option<PathBuf> {
    command.iter().skip_while(|word| *word != flag).nth(1).map(PathBuf::from)
}

/// A login has neither the shell's variables nor the flags of the node that is running, so the variables'
/// settings and that node's proxy go into the settings file. Gives that file if a variable or the
/// present command names it.
fn keep_settings(
    context: &Context,
    named_file: Option<PathBuf>,
) -> anyhow::Result<Option<PathBuf>> {
    // The data folder keeps its own network file and snapshot.
    let mut given = Settings {
        network: None,
        snapshot: None,
        api: context.api,
        ..Settings::from_environment()?
    };
    given.anchor_paths(&std::env::current_dir()?);
    given.config = given.config.or(named_file);
    let at_login = given.clone().complete(context).context(
        "the node could not start at login; mend its settings, or forget a named file with `kestrel autostart off`",
    )?;
    if at_login.network.is_some() || crate::shipped::network_file().is_none() {
        at_login
            .read_network(context)
            .context("the node could not start at login; start it once first")?;
    }
    if is_in_use(&context.folder()?) {
        let StatusReply { proxy, metered, .. } = context.client()?.get("/v1/status", &[])?;
        given.proxy = given.proxy.or(proxy.filter(|_| at_login.proxy.is_none()));
        given.metered =
            given.metered.or((metered && at_login.metered != Some(true)).then_some(true));
    }
    let file = std::path::absolute(given.file(context)?)?;
    let named_file = given.config.as_ref().map(|_| file.clone());
    if toml::to_string(&given)? != toml::to_string(&Settings::default())? {
        given.clone().complete(context)?;
        kestrel_store::Folder::open(context.folder()?)?;
        given.save_in(&file)?;
        eprintln!(
            "What your KESTREL_ variables set, and any proxy of the running node, is now saved in {}.",
            file.display()
        );
    }
    Ok(named_file)
}

fn unicode(path: &Path) -> anyhow::Result<&str> {
    path.to_str().with_context(|| format!("the path {} is not Unicode", path.display()))
}
