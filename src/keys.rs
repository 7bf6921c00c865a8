//! `kestrel keys`: how the maintainer sets up root keys, and replaces a key that is stolen or lost.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use kestrel_network::{
    Delegation, Keys, Network, PublicKey, Roster, generate_key, read_key, write_key,
};
use serde_json::json;

use crate::cli::{Context, parse};
use crate::maintainer::{RELEASE_KEY_FILE, ROOT_KEY_FILES, ROSTER_KEY_FILE, Roots, make_key};
use crate::roster::signing;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key file and print its public key, for someone who is to hold a root key
    New {
        #[arg(value_parser = parse::path())]
        file: PathBuf,
    },
    /// Give a network root keys, or other ones. Nodes take them only with the network file
    Init {
        #[command(flatten)]
        file: NetworkFile,
        #[command(flatten)]
        holders: Holders,
    },
    /// Replace a stolen or lost key. Two root keys approve that, and nodes take it from the swarm
    Replace {
        which: Which,
        #[command(flatten)]
        file: NetworkFile,
        #[command(flatten)]
        roots: Roots,
        /// Where to write the signed roster that carries the new key
        #[arg(long, value_name = "FILE", default_value = "roster.toml", value_parser = parse::path())]
        out: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct NetworkFile {
    /// The maintainer's network file. The key files lie beside it
    #[arg(long, value_name = "FILE", default_value = "launch/network.toml")]
    #[arg(value_parser = parse::path())]
    network: PathBuf,
}

#[derive(clap::Args)]
pub struct Holders {
    /// A root's public key, from `keys new`. Give three [default: root-1.key to root-3.key, made if missing]
    #[arg(long = "root", value_name = "KEY")]
    roots: Vec<PublicKey>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Which {
    /// maintainer.key
    Roster,
    /// release.key
    Release,
    Both,
}

impl Holders {
    /// The keys of the network whose file is `network`. Those that have no file beside it are made.
    pub fn keys(&self, network: &Path, roster: &Roster) -> anyhow::Result<Keys> {
        let make = |name| anyhow::Ok(PublicKey::from(&make_key(&network.with_file_name(name))?));
        let roots = match self.roots.is_empty() {
            true => ROOT_KEY_FILES.into_iter().map(make).collect::<Result<_, _>>()?,
            false => self.roots.clone(),
        };
        let roots = roots.try_into().ok().context("give --root three times, or not at all")?;
        let delegation = Delegation::new(roster, make(ROSTER_KEY_FILE)?, make(RELEASE_KEY_FILE)?);
        Ok(Keys { roots, delegation })
    }

    /// What to do with the root keys that [`Holders::keys`] has made.
    pub fn advice(&self) -> &'static str {
        match self.roots.is_empty() {
            true => {
                "\nMove root-1.key, root-2.key and root-3.key to three separate offline places. \
                 Any two can replace the other keys, and so can a thief who finds two."
            }
            false => "",
        }
    }
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::New { file } => {
            let key = generate_key()?;
            write_key(&file, &key)?;
            let key = PublicKey::from(&key);
            context.show(&json!({ "key": key }), |_| {
                format!("Keep {} secret and offline. Its public key is:\n{key}", file.display())
            })
        }
        Command::Init { file, holders } => init(&file.network, &holders, context),
        Command::Replace { which, file, roots, out } => {
            replace(which, &file.network, &roots, &out, context)
        }
    }
}

/// Puts the roster's number past all that the roster key can have signed.
fn pass_roster_key(network: &mut Network) -> anyhow::Result<()> {
    let last = network.delegation().map_or(0, Delegation::last_roster).max(network.roster.number);
    network.roster.number = last.checked_add(1).context("the roster's number can't be raised")?;
    Ok(())
}

/// The roster keeps its number, since nodes with the earlier file could get no signed roster of another.
fn init(file: &Path, holders: &Holders, context: &Context) -> anyhow::Result<()> {
    let mut network = Network::read(file)?;
    let mut advice = holders.advice().to_owned();
    let keys = match network.keys.take() {
        Some(old) => {
            let roots = holders.roots.clone().try_into().ok().context(
                "the network has root keys already; to change any, give all three with --root",
            )?;
            Keys { roots, ..old }
        }
        None => {
            // The one key keeps both of its jobs, since nodes know no other until they have this file.
            let [old, release] =
                [ROSTER_KEY_FILE, RELEASE_KEY_FILE].map(|it| file.with_file_name(it));
            if network.maintainer.take().is_some() && !release.try_exists()? {
                let key = read_key(&old).context("put the maintainer's key there, or a new one from `kestrel keys new` if it is lost or stolen")?;
                write_key(&release, &key)?;
                advice += "\nrelease.key is a copy of maintainer.key. Once nodes have the new file, run `kestrel keys replace both`.";
            }
            holders.keys(file, &network.roster)?
        }
    };
    let (roots, number) = (keys.roots, network.roster.number);
    network.keys = Some(keys);
    network.validate()?;
    network.write(file)?;
    context.show(&json!({ "roots": roots, "roster": number }), |_| {
        format!("{} has the root keys. Ship it in the next release.{advice}", file.display())
    })
}

/// Where the key that is to replace this one waits.
fn successor(file: &Path) -> PathBuf {
    file.with_added_extension("new")
}

/// A key that an earlier try has left may have been stolen with the others.
fn make_fresh_key(file: &Path) -> anyhow::Result<PublicKey> {
    if file.try_exists()? {
        fs::remove_file(file).with_context(|| format!("cannot remove {}", file.display()))?;
    }
    Ok((&make_key(file)?).into())
}

/// Gives each waiting key that the network file names its place. The old one is kept, and overwrites no other.
fn install_successors(file: &Path, network: &Network) -> anyhow::Result<()> {
    let mut folder = std::path::absolute(file)?;
    folder.pop();
    let named =
        [(ROSTER_KEY_FILE, network.roster_key()), (RELEASE_KEY_FILE, network.release_key())];
    for (name, key) in named {
        let place = file.with_file_name(name);
        let waiting = successor(&place);
        if read_key(&waiting).ok().map(|it| PublicKey::from(&it)) != key {
            continue;
        }
        let mut old = place.with_added_extension(format!("before-{}", network.roster.number));
        while old.try_exists()? {
            old.add_extension("again");
        }
        let kept = if place.exists() { fs::rename(&place, old) } else { Ok(()) };
        kept.and_then(|()| fs::rename(&waiting, &place))
            .and_then(|()| kestrel_os::file::sync_folder(&folder))
            .with_context(|| {
                format!("cannot move the new key, {}; repeat the command", waiting.display())
            })?;
    }
    Ok(())
}

/// A new key is saved under another name until the files name it, so a command that fails can be repeated.
/// The old one is kept, since nodes know no other until the root keys have approved.
fn replace(
    which: Which,
    file: &Path,
    roots: &Roots,
    out: &Path,
    context: &Context,
) -> anyhow::Result<()> {
    let mut network = Network::read(file)?;
    let mut keys = network.keys.clone().context(
        "this network has no root keys, so only a new network file can replace a key; see `kestrel keys init`",
    )?;
    install_successors(file, &network)?;
    pass_roster_key(&mut network)?;
    let next = |name: &str| successor(&file.with_file_name(name));
    let (mut roster_key, mut renames) = (file.with_file_name(ROSTER_KEY_FILE), Vec::new());
    if which != Which::Release {
        roster_key = next(ROSTER_KEY_FILE);
        keys.delegation.roster_key = make_fresh_key(&roster_key)?;
        renames.push(ROSTER_KEY_FILE);
    }
    if which != Which::Roster {
        keys.delegation.release_key = make_fresh_key(&next(RELEASE_KEY_FILE))?;
        renames.push(RELEASE_KEY_FILE);
    }
    network.keys = Some(keys);
    let signed = signing::sign(&mut network, &roster_key, roots, true)?;
    signing::save(&signed, out)?;
    network.write(file)?;
    install_successors(file, &network)?;
    let number = signed.notice.number;
    context.show(&json!({ "roster": number, "replaced": renames }), |_| {
        format!(
            "Replaced {}. {}",
            renames.join(" and "),
            signing::next_step(&signed, &network, out)
        )
    })
}
