//! What providers sign.

use ed25519_dalek::{Signer, SigningKey};
use kestrel_chain::{BlockHash, BlockId};
use kestrel_ledger::LedgerHash;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_DISSENTS;
use crate::{Annex, NetworkId, ProviderId, Rules};

/// Chosen by a node, so that a statement which holds it can't be a replay.
pub type Nonce = [u8; 16];

/// Keeps statement signatures apart from every other use of a provider's key.
const DOMAIN: &[u8] = b"kestrel statement 1\0";

/// A provider's view at one instant. A newer claim replaces an older one whole.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub provider: ProviderId,
    /// The tip of its full node.
    pub block: BlockId,
    /// Its ledger hash after that block, or `None` while it is still replaying towards it.
    #[serde(with = "zero_for_none")]
    pub ledger: Option<LedgerHash>,
    /// Its own clock, in Unix milliseconds. It never goes back while it runs, and only answers to
    /// nonces share an instant.
    pub time_ms: u64,
    /// Drawn anew each time that the provider starts. Its clock may be set between two boots, so only
    /// times of one boot can be compared. It is zero in the evidence that earlier releases have kept.
    #[serde(default)]
    pub boot: u32,
    pub dissents: Vec<Dissent>,
    pub nonce: Option<Nonce>,
    #[serde(default)]
    pub annex: Option<Annex>,
    /// It gives up its noes, other than its dissents. No honest provider does, since an invalid block can be the
    /// very reason that its full node lags.
    #[serde(default)]
    pub waives: bool,
    /// Callers are filling its downlink, so nodes put off the calls that can wait. It excuses nothing.
    #[serde(default)]
    pub busy: bool,
    /// The seconds over which it wants the fleet to spread a question that all nodes have at once.
    #[serde(default)]
    pub window_s: u8,
    /// How often its ledger has gone back since it started.
    #[serde(default)]
    pub rewinds: u32,
}

/// Names a stretch in which a provider's ledger has only grown, so that none of its past hashes has changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Epoch {
    boot: u32,
    rewinds: u32,
}

/// A block that a provider's full node has not followed. The block's fields stand here by themselves,
/// because the evidence that nodes have kept has them so, with no ground.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dissent {
    pub height: u32,
    pub hash: BlockHash,
    #[serde(default)]
    pub ground: Ground,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Ground {
    /// The block's branch has more work, and the full node has given no verdict on it.
    #[default]
    Lacking,
    /// The full node holds the block to be invalid.
    Rejected,
}

impl Dissent {
    pub fn new(BlockId { height, hash }: BlockId, ground: Ground) -> Self {
        Self { height, hash, ground }
    }

    pub fn block(self) -> BlockId {
        BlockId { height: self.height, hash: self.hash }
    }
}

impl Claim {
    /// One with no dissent, nonce, annex or flag.
    pub fn new(
        provider: ProviderId,
        (block, ledger): (BlockId, Option<LedgerHash>),
        time_ms: u64,
        boot: u32,
    ) -> Self {
        let (dissents, nonce, annex, waives, busy, window_s, rewinds) = Default::default();
        Self {
            provider,
            block,
            ledger,
            time_ms,
            boot,
            dissents,
            nonce,
            annex,
            waives,
            busy,
            window_s,
            rewinds,
        }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        Epoch { boot: self.boot, rewinds: self.rewinds }
    }

    /// The bytes that the signature covers. The annex, the grounds, the index, the boot, the flags and the rewinds come last, and only if
    /// there are any, so the evidence that nodes have kept from before those still verifies.
    pub fn signed_bytes(&self, network: &NetworkId) -> Vec<u8> {
        let Self { provider, block, ledger, time_ms, boot, dissents, nonce, annex, .. } = self;
        let flags = (self.waives, self.busy, self.window_s);
        let blocks: Vec<_> = dissents.iter().map(|dissent| dissent.block()).collect();
        let grounds: Vec<_> = dissents.iter().map(|dissent| dissent.ground).collect();
        let fields = (provider, block, ledger.unwrap_or_default(), time_ms, blocks, nonce);
        let prefix = annex.and_then(|annex| annex.signed_prefix(network));
        let prefix = prefix.unwrap_or_else(|| [DOMAIN, network].concat());
        let (annex, index) = annex.map(Annex::former_fields).unwrap_or_default();
        let bytes = match (annex, grounds.contains(&Ground::Rejected)) {
            _ if self.rewinds != 0 => {
                let all = (fields, annex, grounds, index, boot, flags, self.rewinds);
                postcard::to_extend(&all, prefix)
            }
            _ if flags != Default::default() => {
                postcard::to_extend(&(fields, annex, grounds, index, boot, flags), prefix)
            }
            _ if *boot != 0 => postcard::to_extend(&(fields, annex, grounds, index, boot), prefix),
            _ if index.is_some() => postcard::to_extend(&(fields, annex, grounds, index), prefix),
            (None, false) => postcard::to_extend(&fields, prefix),
            (Some(_), false) => postcard::to_extend(&(fields, annex), prefix),
            (_, true) => postcard::to_extend(&(fields, annex, grounds), prefix),
        };
        bytes.expect("a vector takes any claim")
    }

    pub fn sign(self, network: &NetworkId, key: &SigningKey) -> Statement {
        let signature = key.sign(&self.signed_bytes(network));
        Statement { claim: self, signature: [*signature.r_bytes(), *signature.s_bytes()] }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Statement {
    pub claim: Claim,
    /// Ed25519's R and S.
    pub signature: [[u8; 32]; 2],
}

impl Statement {
    /// Whether it is well formed and signed by the provider that it names.
    pub fn is_signed(&self, rules: &Rules) -> bool {
        let Self { claim, signature } = self;
        claim.dissents.len() <= MAX_DISSENTS
            && rules.is_signed_by(claim.provider, &claim.signed_bytes(&rules.network), signature)
    }
}

/// A missing ledger hash is written as 32 zero bytes, which no replay gives. A tag would change the
/// signed bytes of every claim, and void the evidence that nodes have kept.
mod zero_for_none {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(ledger: &Option<LedgerHash>, to: S) -> Result<S::Ok, S::Error> {
        ledger.unwrap_or_default().serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<LedgerHash>, D::Error> {
        Ok(Some(LedgerHash::deserialize(from)?).filter(|ledger| *ledger != LedgerHash::default()))
    }
}

/// The wire form of a list of statements. Providers mostly agree, so one that has the same block,
/// ledger hash and annex as the one before leaves them out.
pub(crate) mod runs {
    use std::sync::Arc;

    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::*;
    use crate::limits::MAX_PROVIDERS;

    #[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
    struct State(BlockId, #[serde(with = "zero_for_none")] Option<LedgerHash>, Option<Annex>);

    #[derive(Serialize, Deserialize)]
    struct Item {
        state: Option<State>,
        provider: ProviderId,
        time_ms: u64,
        boot: u32,
        dissents: Vec<Dissent>,
        nonce: Option<Nonce>,
        waives: bool,
        busy: bool,
        window_s: u8,
        rewinds: u32,
        signature: [[u8; 32]; 2],
    }

    pub fn serialize<S: Serializer>(list: &[Arc<Statement>], to: S) -> Result<S::Ok, S::Error> {
        let mut last = None;
        to.collect_seq(list.iter().map(|statement| {
            let Claim {
                provider,
                block,
                ledger,
                time_ms,
                boot,
                dissents,
                nonce,
                annex,
                waives,
                busy,
                window_s,
                rewinds,
            } = statement.claim.clone();
            let state = Some(State(block, ledger, annex));
            let state = state.filter(|_| std::mem::replace(&mut last, state) != state);
            Item {
                state,
                provider,
                time_ms,
                boot,
                dissents,
                nonce,
                waives,
                busy,
                window_s,
                rewinds,
                signature: statement.signature,
            }
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Vec<Arc<Statement>>, D::Error> {
        let items = Vec::<Item>::deserialize(from)?;
        if items.len() > MAX_PROVIDERS {
            return Err(D::Error::custom("more statements than a roster has providers"));
        }
        let mut last = None;
        let statements = items.into_iter().map(|item| {
            let Item {
                state,
                provider,
                time_ms,
                boot,
                dissents,
                nonce,
                waives,
                busy,
                window_s,
                rewinds,
                signature,
            } = item;
            last = state.or(last);
            let State(block, ledger, annex) =
                last.ok_or_else(|| D::Error::missing_field("state"))?;
            let plain = Claim::new(provider, (block, ledger), time_ms, boot);
            let claim = Claim { dissents, nonce, annex, waives, busy, window_s, rewinds, ..plain };
            Ok(Arc::new(Statement { claim, signature }))
        });
        statements.collect()
    }
}
