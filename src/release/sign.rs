//! `kestrel release sign`.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context as _, ensure};
use kestrel_network::{
    Announcement, Network, Package, Signed, Sums, Version, hash_file, program_version,
};
use serde_json::json;

use super::NOTICE_FILE;
use crate::cli::{Context, parse};
use crate::maintainer::Files;

/// How the installer's name and the names of Rust's targets begin.
const PLATFORMS: [&str; 9] =
    ["setup.", "x86_64", "i686", "aarch64", "arm", "riscv", "powerpc", "s390x", "loongarch"];

#[derive(clap::Args)]
pub struct Args {
    /// The folder that scripts/release.sh filled. It gets SHA256SUMS, SHA256SUMS.sig and notice.toml
    #[arg(value_parser = parse::path())]
    folder: PathBuf,
    /// What traders are to read: why to upgrade, and where the packages are. Up to 300 characters
    #[arg(long, default_value = "", hide_default_value = true)]
    text: String,
    /// The version of the program in the packages
    #[arg(long, value_name = "VERSION", default_value_t = program_version())]
    program: Version,
    /// A notice replaces those with lower serials [default: the time in Unix milliseconds]
    #[arg(long, value_parser = clap::value_parser!(u64).range(..1 << 53))]
    serial: Option<u64>,
    #[command(flatten)]
    files: Files,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let Args { folder, text, program, serial, files } = args;
    let network = Network::read(&files.network)?;
    let key = files.release_key(&network)?;
    crate::snapshot::warn_if_unsigned(&network);
    let version = network.release_version(program);
    let serial = serial.unwrap_or(UNIX_EPOCH.elapsed()?.as_millis().try_into()?);
    // Pasted text often comes wrapped.
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    let notice = Announcement { serial, version: version.clone(), text };
    let notice = Signed::new(notice, &network.id(), &key)?;

    let packages = packages(&folder, &version)?;
    let names = Vec::from_iter(packages.iter().map(|package| package.name.clone()));
    let sums = Sums { network: network.id(), version: version.clone(), serial, packages };
    sums.write(&folder, &key)?;
    notice.write(&folder.join(NOTICE_FILE))?;
    context.show(&json!({ "version": version, "serial": serial, "packages": names }), |_| {
        format!(
            "Signed release {version}:\n  {}\nUpload those with SHA256SUMS and SHA256SUMS.sig. \
             Then tell the nodes with `kestrel release publish {}`.",
            names.join("\n  "),
            folder.display()
        )
    })
}

fn packages(folder: &Path, version: &Version) -> anyhow::Result<Vec<Package>> {
    let mut packages = Vec::new();
    for entry in folder.read_dir().with_context(|| format!("cannot list {}", folder.display()))? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        if !name.starts_with("kestrel") || name.ends_with(".sha256") || path.is_dir() {
            continue;
        }
        // A package that an earlier release left here would pass for this release's.
        ensure!(
            is_named_for(&name, version),
            "{name:?} is not named as a package of release {version}; move it away, or check --program and --network"
        );
        packages.push(Package { name, sha256: hash_file(&path)? });
    }
    ensure!(
        !packages.is_empty(),
        "{} holds no package; scripts/release.sh makes them",
        folder.display()
    );
    packages.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(packages)
}

/// Of the names that scripts/release.sh gives, Debian's has the release's whole number. So have all those
/// of a correction, since an earlier package of the same program may hold the revoked snapshot.
fn is_named_for(name: &str, release: &Version) -> bool {
    let mut program = release.clone();
    if !release.build.starts_with("correction") {
        program.build = Default::default();
    }
    // Anything else after the version may be a pre-release's name.
    let is_platform = |rest: &str| PLATFORMS.iter().any(|platform| rest.starts_with(platform));
    (name.strip_prefix(&format!("kestrel-{program}-")).is_some_and(is_platform)
        || name.starts_with(&format!("kestrel_{release}_")))
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "._+-".contains(c))
}
