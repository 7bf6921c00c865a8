//! Output descriptors, with which other software can watch the wallet.

use bitcoin::bip32::{KeySource, Xpub};
use miniscript::descriptor::checksum::Engine;

/// The taproot keys under `branch`. A signer finds its private key by the `origin`.
pub(crate) fn taproot(origin: Option<KeySource>, branch: &Xpub) -> String {
    let origin = origin.map_or_else(String::new, |(master, path)| {
        // Hardened steps end in `h`, which needs no quoting in a shell.
        let steps: String = path.into_iter().map(|step| format!("/{step:#}")).collect();
        format!("[{master}{steps}]")
    });
    with_checksum(&format!("tr({origin}{branch}/*)"))
}

/// Bitcoin Core imports no descriptor without its checksum.
fn with_checksum(text: &str) -> String {
    let mut engine = Engine::new();
    engine.input(text).expect("Base58 is within the descriptors' alphabet");
    format!("{text}#{}", engine.checksum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_checksum_is_that_of_bip380() {
        assert_eq!(with_checksum("raw(deadbeef)"), "raw(deadbeef)#89f8spxm");
    }
}
