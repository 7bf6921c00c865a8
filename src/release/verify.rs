//! `kestrel release verify`.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use kestrel_network::{Network, Sums, hash_file, program_version};
use kestrel_node::api::{NewestNotice, NoticePoll, StatusReply};
use kestrel_node::folder::{NETWORK_FILE, is_in_use};
use kestrel_node::{stored_book, unsaved_serial};
use kestrel_protocol::Reason;
use serde_json::json;

use super::Trusted;
use crate::cli::{Context, parse};
use crate::maintainer::NO_MAINTAINER;

#[derive(clap::Args)]
pub struct Args {
    /// The package, with the release's SHA256SUMS and SHA256SUMS.sig beside it
    #[arg(value_parser = parse::path())]
    file: PathBuf,
    #[command(flatten)]
    trusted: Trusted,
}

pub fn run(Args { file, trusted }: Args, context: &Context) -> anyhow::Result<()> {
    let (network, shown) = (trusted.read(context)?, file.display());
    ensure!(file.is_file(), "{shown} is not a file; name the package that you downloaded");
    let (sha256, folder) = (hash_file(&file)?, file.parent().unwrap_or(Path::new("")));
    let data = context.folder()?;
    let kept = Network::read(&data.join(NETWORK_FILE));
    let roots = |network: &Network| network.keys.as_ref().map(|keys| keys.roots);
    let shares_roots =
        kept.as_ref().is_ok_and(|it| roots(it).is_some() && roots(it) == roots(&network));
    let has_node = match kept {
        Ok(kept) => kept.id() == network.id(),
        Err(error) => !error.is_missing() || is_in_use(&data),
    };
    let is_running = has_node && is_in_use(&data);
    let heard = is_running.then(|| context.client()?.get::<NewestNotice>("/v1/notice", &[]));
    let heard = heard.transpose().context("cannot ask the node whether it has been withdrawn")?;
    // The node has just asked every provider, so it knows whether the key has been replaced.
    let book = stored_book(&data, network.clone().into())?;
    let key = match heard.as_ref().and_then(|it| it.release_key.as_ref()) {
        Some(key) if shares_roots => key.parse()?,
        _ => book.release_key().context(NO_MAINTAINER)?,
    };
    let Sums { version, serial, packages, .. } = Sums::read(folder, &key, &network.id())?;
    // Browsers rename files, so only the bytes count.
    let package = packages.iter().find(|package| package.sha256 == sha256).with_context(|| {
        format!(
            "{shown} is not a package of release {version}, which the SHA256SUMS beside it lists; \
             it is damaged, forged or another release's, so don't install it"
        )
    })?;

    // A signature stays good for ever, so whoever serves the download could offer an old release.
    let installed = network.release_version(program_version());
    ensure!(
        version >= installed,
        "{shown} is the maintainer's release {version}, which is older than your {installed}"
    );
    let poll = heard.as_ref().map(|it| it.poll).unwrap_or_default();
    let heard = heard.filter(|it| it.serial > Some(serial)).and_then(|it| it.version);
    let saved = book.announcement().filter(|it| it.serial > serial);
    let unsaved =
        unsaved_serial(&data).with_context(|| format!("cannot list {}", data.display()))?;
    let unsaved = (unsaved > Some(serial)).then(|| "another release".to_owned());
    let later = heard.or(saved.map(|it| it.version.to_string()));
    if let Some(later) = later.map(|it| format!("release {it}")).or(unsaved) {
        anyhow::bail!(
            "{shown} was signed as release {version}, but the maintainer has since signed {later}; \
             download that, with its own SHA256SUMS and SHA256SUMS.sig"
        );
    }
    ensure!(
        is_running || !has_node,
        "{shown} was signed as release {version}, but may have been withdrawn since; \
         start your node, so that it hears of that, and check again"
    );
    let NoticePoll { providers, upgraded, silent } = poll;
    let answered = match providers {
        0 => "no provider has answered".to_owned(),
        _ => format!("only {providers} of {} providers answered", providers + upgraded + silent),
    };
    // A provider that was down may be current on the chain and still lack a notice, so being synced is not
    // enough. After a change of the wire none can answer, and only an upgrade helps.
    let status = || context.client()?.get::<StatusReply>("/v1/status", &[]);
    ensure!(
        !is_running || providers + upgraded > silent || status()?.condition.code == Reason::Upgrade,
        "{shown} was signed as release {version}, but {answered} whether it has been withdrawn \
         since; check again once your node can reach most of the providers"
    );
    if !is_running || upgraded + silent > 0 {
        eprintln!("warning: {answered}, so a withdrawal of this release may have gone unheard");
    }
    let name = &package.name;
    context.show(&json!({ "version": version, "package": name }), |_| {
        format!("Good: the maintainer signed this file as {name}, of release {version}.")
    })
}
