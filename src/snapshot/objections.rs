//! The signatures of other snapshots at the pinned height. They are kept beside the network file, so that
//! replies give one verdict whether they come at once or one by one.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use kestrel_network::{Attestation, Network, write_public};
use kestrel_store::Pin;

use super::pins::PinLog;

pub struct Objections {
    pub file: PathBuf,
    pub all: Vec<Attestation>,
    own_pins: PinLog,
}

impl Objections {
    /// Adds those among `received` to the ones that earlier runs have saved.
    pub fn collect(
        network: &Network,
        network_file: &Path,
        received: &[Attestation],
    ) -> anyhow::Result<Self> {
        let pinned = super::pinned(network, network_file)?;
        let file = network_file.with_added_extension("objections");
        let mut text = match kestrel_os::text::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", file.display()))?,
        };
        let is_rival =
            |it: &Attestation| it.block().height == pinned.block.height && it.pin() != pinned.hash;
        for line in received.iter().filter(|it| is_rival(it)).map(Attestation::to_string) {
            if !text.contains(&line) {
                text = format!("{line}\n{text}");
                write_public(&file, &text, true)?;
            }
        }
        let saved = Attestation::find_all(text.as_bytes(), &network.id()).into_iter().flatten();
        Ok(Self {
            file,
            all: saved.filter(is_rival).collect(),
            own_pins: PinLog::read(network, network_file)?,
        })
    }

    /// Takes the objectors' signatures out of `network`.
    pub fn heed(&self, network: &mut Network) {
        let signed = Attestation::find_all(network.signatures_as_text().as_bytes(), &network.id());
        let claim = |it: &Attestation| (it.key(), it.block(), it.ledger_hash());
        // The maintainer may have built the same ledger again, with other undo steps.
        let is_of_earlier_build = |it: &Attestation| {
            self.own_pins.nearest(Pin(it.pin())) == Some(Pin(it.pin()))
                && signed.iter().flatten().any(|agreeing| claim(agreeing) == claim(it))
        };
        self.all
            .iter()
            .filter(|it| !is_of_earlier_build(it))
            .for_each(|it| network.heed_objection(it));
    }
}
