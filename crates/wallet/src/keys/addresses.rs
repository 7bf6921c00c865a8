//! The addresses of the wallet's keys.

use bitcoin::Script;

use crate::api::AddressKind;
use crate::base::{Destination, Error, MAX_DEPOSIT_ADDRESSES, Network, Result};
use crate::keys::{Branch, KeyId, Signer, owner};

impl AddressKind {
    pub(crate) fn branch(self) -> Branch {
        match self {
            Self::Token => Branch::Token,
            Self::Coin => Branch::Coin,
        }
    }
}

impl Signer {
    /// The receiving address of this kind at `index`. None outside the ring, where nothing counts.
    pub fn address(&self, network: &Network, kind: AddressKind, index: u32) -> Option<String> {
        let key =
            Some(KeyId { branch: kind.branch(), index }).filter(|_| index < network.ring_keys)?;
        Some(spell(network, key.branch, &self.script(key)))
    }

    /// A customer's KST address and base-coin address.
    pub fn deposit_addresses(&self, network: &Network, index: u32) -> Option<[String; 2]> {
        let address = |branch| spell(network, branch, &self.script(KeyId { branch, index }));
        (index < MAX_DEPOSIT_ADDRESSES).then(|| Branch::DEPOSITS.map(address))
    }

    /// Refuses all but a receiving address in its own form. The same key as the other kind of address
    /// would put KST where other wallets spend it as plain coin.
    pub fn find_address(&self, network: &Network, address: &str) -> Result<(AddressKind, u32)> {
        let (kind, script) = match network.destination(address)? {
            Destination::Coin(script) => (AddressKind::Coin, script),
            Destination::Tokens(owner) => (AddressKind::Token, owner.script().into()),
        };
        let is_it = |&index: &u32| self.script(KeyId { branch: kind.branch(), index }) == script;
        let index = (0..network.ring_keys).find(is_it).ok_or_else(|| {
            let name = kind.name();
            Error::BadRequest(format!(
                "that is none of these keys' {name} addresses, so give it to no payer"
            ))
        })?;
        Ok((kind, index))
    }
}

pub(crate) fn spell(network: &Network, branch: Branch, script: &Script) -> String {
    if branch.is_coin() { network.coin_address(script) } else { owner(script).to_string() }
}
