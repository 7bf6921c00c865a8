//! Output descriptors, with which other software can watch the wallet.

use bitcoin::bip32::Xpub;
use miniscript::descriptor::checksum::Engine;

/// The taproot keys under `branch`.
pub(crate) fn taproot(branch: &Xpub) -> String {
    with_checksum(&format!("tr({branch}/*)"))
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
