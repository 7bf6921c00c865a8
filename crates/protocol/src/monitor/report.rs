//! What monitors sign, and the messages that concern them.

use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::{Signature, Signer, SigningKey};
use kestrel_chain::{BlockId, Header};
use kestrel_index::Root;
use serde::{Deserialize, Serialize};

use super::SignedRoot;
use crate::limits::{FAR_GRACE, MAX_HEADERS, ROUND_DEADLINE, SILENCE};
use crate::{Nonce, ProviderId, ProviderSet, Rules, Statement, VERSION};

/// A place in the roster's list of monitors.
pub type MonitorId = u8;

/// Keeps reports' signatures apart from every other use of a monitor's key.
const DOMAIN: &[u8] = b"kestrel outages 1\0";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MonitorMessage {
    /// A node's only message to a monitor. No `Hello` comes before it.
    /// A node that wants the monitor's headers gives a locator.
    GetReport {
        nonce: Nonce,
        locator: Vec<BlockId>,
    },
    Report(Box<SignedReport>),
    /// A provider's only message to a monitor, with its first statement after an outage.
    Returned(Arc<Statement>),
    /// Asks a provider which release it runs.
    GetVersion,
    Version(String),
    /// From a monitor to a provider, and from there on as statements go.
    Roots(Vec<SignedRoot>),
}

/// The ways in which a provider can be of no use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Symptom {
    Unheard,
    /// It is more than 2 blocks from the best chain, with no dissent to explain that.
    Behind,
    /// It goes on lacking one block that another provider has signed.
    Late,
    /// Its statements have no ledger hash.
    Replaying,
}

impl Symptom {
    pub const ALL: [Self; 4] = [Self::Unheard, Self::Behind, Self::Late, Self::Replaying];

    /// How long a sound provider may show it. A monitor reports nothing shorter, so that a provider
    /// which is only slow keeps all of its time.
    pub fn grace(self) -> Duration {
        match self {
            Self::Unheard => ROUND_DEADLINE,
            Self::Behind | Self::Replaying => FAR_GRACE,
            Self::Late => SILENCE,
        }
    }
}

/// What a monitor has found wrong with one provider.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub provider: ProviderId,
    /// How long each of [`Symptom::ALL`] has lasted without a break. Zero for one that is not there.
    pub seconds: [u32; 4],
    /// When its silence began, by the provider's own clock. Any later statement refutes the silence.
    pub silent_from_ms: u64,
    /// The block of its newest statement.
    pub block: Option<BlockId>,
}

impl Outage {
    pub fn lasted(&self, symptom: Symptom) -> Option<Duration> {
        let seconds = self.seconds[symptom as usize];
        (seconds > 0).then(|| Duration::from_secs(seconds.into()))
    }
}

/// A monitor's answer to a nonce. It leaves out the providers that are sound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutageReport {
    pub nonce: Nonce,
    /// The monitor's clock after the nonce came, in Unix seconds.
    pub time: u64,
    /// In the roster's order.
    pub outages: Vec<Outage>,
    /// These have not opened a root for 45 s, or have signed a false one.
    pub unproved: ProviderSet,
    /// The root of the monitor's own index, once that is whole.
    pub root: Option<Root>,
    /// A tip with less work is stale: most of the roster have passed it, or a header is 3 blocks ahead.
    pub least_work: u128,
    /// The monitor's heaviest header.
    pub heaviest: BlockId,
    /// The block of the locator from which `headers` lead towards that one. With no headers it is `heaviest`.
    pub parent: BlockId,
    pub headers: Vec<Header>,
}

impl OutageReport {
    /// The signature covers the providers' keys, which both ends have, so they need not be sent.
    fn signed_bytes(&self, rules: &Rules) -> Vec<u8> {
        let keys = Vec::from_iter(rules.roster.iter().map(|key| key.as_bytes()));
        let signed = (rules.network, VERSION, rules.roster_number, keys, self);
        postcard::to_extend(&signed, DOMAIN.to_vec()).expect("a vector takes any report")
    }

    pub fn sign(self, rules: &Rules, key: &SigningKey) -> SignedReport {
        let signature = key.sign(&self.signed_bytes(rules));
        SignedReport { report: self, signature: [*signature.r_bytes(), *signature.s_bytes()] }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedReport {
    pub report: OutageReport,
    /// Ed25519's R and S.
    pub signature: [[u8; 32]; 2],
}

impl SignedReport {
    /// Whether it is well formed, and this monitor signed it for this nonce, network and roster.
    pub fn answers(&self, nonce: Nonce, monitor: MonitorId, rules: &Rules) -> bool {
        let (report, [r, s]) = (&self.report, self.signature);
        let signature = Signature::from_components(r, s);
        report.nonce == nonce
            && report.headers.len() <= MAX_HEADERS
            && report.outages.is_sorted_by(|a, b| a.provider < b.provider)
            && report.outages.iter().all(|it| usize::from(it.provider) < rules.roster.len())
            && (rules.monitors.get(usize::from(monitor))).is_some_and(|key| {
                key.verify_strict(&report.signed_bytes(rules), &signature).is_ok()
            })
    }
}
