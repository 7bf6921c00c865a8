//! The pins that a network file has had. A pin has no checksum, so only this list shows a mistyped one.

use std::path::{Path, PathBuf};

use anyhow::Context as _;
use kestrel_network::{Network, write_public};
use kestrel_store::Pin;

pub struct PinLog {
    file: PathBuf,
    pins: Vec<Pin>,
}

impl PinLog {
    /// The list beside the file of `network`, with the pins that this names itself.
    pub fn read(network: &Network, network_file: &Path) -> anyhow::Result<Self> {
        let file = network_file.with_added_extension("pins");
        let pins = match kestrel_os::text::read(&file) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(anyhow::Error::from(error)),
            Ok(text) => text.split_whitespace().map(|pin| Ok(pin.parse()?)).collect(),
        };
        let pins = pins.with_context(|| format!("cannot read {}", file.display()))?;
        let mut log = Self { file, pins };
        let revoked = network.revoked.iter().map(|it| it.0);
        revoked.chain(network.release.map(|it| it.hash)).for_each(|pin| log.add(Pin(pin)));
        Ok(log)
    }

    pub fn add(&mut self, pin: Pin) {
        if !self.pins.contains(&pin) {
            self.pins.push(pin);
        }
    }

    pub fn write(&self) -> anyhow::Result<()> {
        let text = String::from_iter(self.pins.iter().map(|pin| format!("{pin}\n")));
        Ok(write_public(&self.file, &text, true)?)
    }

    /// The listed pin that is `typed`, or of which that is a mistyped copy.
    pub fn nearest(&self, typed: Pin) -> Option<Pin> {
        let shared =
            |pin: &Pin| pin.0.iter().zip(typed.0).filter(|(one, other)| *one == other).count();
        // No two hashes share half of their bytes by chance.
        self.pins.iter().copied().max_by_key(shared).filter(|pin| shared(pin) >= typed.0.len() / 2)
    }
}
