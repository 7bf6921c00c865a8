//! Signs a roster, with a new delegation where the root keys are at hand or are needed.

use std::fmt::Write as _;
use std::path::Path;

use anyhow::{Context as _, ensure};
use kestrel_network::{APPROVALS_NEEDED, Network, Provider, RosterFile, Signed, SignedDelegation};
use kestrel_protocol::limits::MONITORS_NEEDED;

use crate::maintainer::{Roots, root_key, signing_key};

/// A slip of the hand must not use up the numbers, since nodes never go back.
const LONGEST_LEAP: u32 = 10_000;

/// A new delegation goes into `network` too. It may still lack approvals. With `renew` there always is one.
pub fn sign(
    network: &mut Network,
    key_file: &Path,
    roots: &Roots,
    renew: bool,
) -> anyhow::Result<RosterFile> {
    let (key, id) = (signing_key(key_file, network.roster_key(), "rosters")?, network.id());
    crate::snapshot::warn_if_unsigned(network);
    let Network { roster, keys, .. } = network;
    if (1..MONITORS_NEEDED).contains(&roster.monitors.len()) {
        eprintln!("warning: nodes believe no single monitor; add a second one");
    }
    let signed = Signed::new(roster.clone(), &id, &key)?;
    let Some(keys) = keys else { return Ok(RosterFile::new(signed, None)) };
    let roots = roots.read(keys, key_file)?;
    let (number, since) = (roster.number, keys.delegation.since);
    let needs_none = number > since && keys.delegation.allows(roster).is_ok();
    if needs_none && !renew && roots.len() < APPROVALS_NEEDED {
        return Ok(RosterFile::new(signed, None));
    }
    ensure!(
        number.abs_diff(since) <= LONGEST_LEAP,
        "the roster's number leaps from {since} to {number}; raise it by less than {LONGEST_LEAP}"
    );
    let renewed = keys.delegation.renewed(roster);
    // Nodes keep whichever of two delegations with one number they hear first.
    ensure!(
        number > since || renewed == keys.delegation,
        "the last delegation was made for roster {since}; give this roster a higher number"
    );
    keys.delegation = renewed;
    let mut approved = SignedDelegation::new(keys.delegation.clone());
    // A third approval serves the nodes whose file has another key in the place of one of these.
    roots.iter().for_each(|root| approved.approve(root, &id));
    Ok(RosterFile::new(signed, Some(approved)))
}

/// As [`sign`], in the place of an `earlier` file. If that has the network file's delegation, it may never have been
/// published. So the new roster carries it too, or gets a new one if it still lacks approvals.
pub fn sign_again(
    network: &mut Network,
    key_file: &Path,
    roots: &Roots,
    earlier: Option<RosterFile>,
    renew: bool,
) -> anyhow::Result<RosterFile> {
    let is_current = |it: &SignedDelegation| Some(&it.delegation) == network.delegation();
    let earlier = earlier.filter(|it| it.approved.as_ref().is_some_and(is_current));
    let is_pending = earlier.as_ref().is_some_and(|it| missing_approvals(it, network) > 0);
    let mut signed = sign(network, key_file, roots, renew || is_pending)?;
    signed.approved = signed.approved.or(earlier.and_then(|it| it.approved));
    Ok(signed)
}

/// Adds a root key's approval, and returns what it has approved, in words.
pub fn approve(signed: &mut RosterFile, network: &Network, root: &Path) -> anyhow::Result<String> {
    let keys = network.keys.as_ref().context("that network file has no root keys")?;
    let (root, roster) = (root_key(keys, root)?, signed.roster());
    let approved = signed.approved.as_mut().context("that roster needs no approval")?;
    let new = &approved.delegation;
    // The words below show the roster, and the root key signs only the delegation.
    ensure!(
        roster.is_by(&new.roster_key, &network.id()) && *new == new.renewed(&roster.notice),
        "that file is damaged, or is for another network"
    );
    let (number, since) = (new.since, keys.delegation.since);
    ensure!(
        number.abs_diff(since) <= LONGEST_LEAP,
        "its number leaps from {since} to {number}, which could use up the rosters' numbers"
    );
    let news = |is_known: bool| if is_known { "" } else { " (new)" };
    let mut text = format!("Roster {number}");
    for (name, key, old) in [
        ("roster", new.roster_key, keys.delegation.roster_key),
        ("release", new.release_key, keys.delegation.release_key),
    ] {
        write!(text, "\n  {name} key {key}{}", news(key == old))?;
    }
    for (role, hosts, old) in [
        ("provider", &roster.notice.providers, &network.roster.providers),
        ("monitor", &roster.notice.monitors, &network.roster.monitors),
    ] {
        for host @ Provider { name, key, addresses } in hosts {
            let addresses = Vec::from_iter(addresses.iter().map(ToString::to_string)).join(" ");
            write!(text, "\n  {role} {name} {key} {addresses}{}", news(old.contains(host)))?;
        }
        for gone in old.iter().filter(|old| hosts.iter().all(|host| host.key != old.key)) {
            write!(text, "\n  {role} {} is dropped", gone.name)?;
        }
    }
    approved.approve(&root, &network.id());
    Ok(text)
}

pub fn missing_approvals(signed: &RosterFile, network: &Network) -> usize {
    signed.approved.as_ref().zip(network.keys.as_ref()).map_or(0, |(approved, keys)| {
        APPROVALS_NEEDED.saturating_sub(approved.approvals(&keys.roots, &network.id()))
    })
}

pub fn next_step(signed: &RosterFile, network: &Network, file: &Path) -> String {
    let file = file.display();
    let holders = match missing_approvals(signed, network) {
        0 => return format!("Spread it with `kestrel roster publish {file}`."),
        1 => "one more holder of a root key",
        _ => "two holders of root keys",
    };
    format!(
        "Have {holders} run `kestrel roster approve {file} --root-key FILE`, and then publish it."
    )
}

pub fn save(signed: &RosterFile, out: &Path) -> anyhow::Result<()> {
    // A slip of the hand must not replace the key or the network file.
    ensure!(
        !out.try_exists()? || RosterFile::read(out).is_ok(),
        "{} exists and is not a signed roster; choose another name",
        out.display()
    );
    Ok(signed.write(out)?)
}
