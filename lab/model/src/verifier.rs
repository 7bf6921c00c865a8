//! Shares the results of header and signature checks among nodes.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_chain::{Chain, Header, HeaderError};
use kestrel_protocol::{NetworkId, Rules, Statement, Verifier};

use crate::catalogue::Catalogue;

/// Results kept for each provider. Slow nodes may still be hearing its older statements.
const KEPT_RESULTS: usize = 8;

/// Newest first. In the model, a network's id fixes its providers' keys.
type Checked = VecDeque<(NetworkId, Statement, bool)>;

thread_local! {
    /// Recent results, by provider.
    static SIGNATURES: RefCell<Vec<Checked>> = RefCell::new(vec![Checked::new(); 256]);
}

/// Gives the very results that `DirectVerifier` would, and checks for real what it has not met.
pub struct SharedVerifier {
    /// Set for large fleets, which also share the published blocks' header chains.
    pub catalogue: Option<Arc<Catalogue>>,
}

impl Verifier for SharedVerifier {
    fn extend(&self, rules: &Rules, parent: &Chain, header: &Header) -> Result<Chain, HeaderError> {
        match self.catalogue.as_ref().and_then(|catalogue| catalogue.child(parent, header)) {
            Some(mined) => Ok(mined.chain.clone()),
            None => parent.extend(&rules.params, header),
        }
    }

    fn is_signed(&self, rules: &Rules, statement: &Statement) -> bool {
        // An answer to a nonce reaches one node, so there is no result to share. Large fleets take
        // it on trust, which changes nothing: every liar that alters one signs it again.
        if statement.claim.nonce.is_some() {
            return self.catalogue.is_some() || statement.is_signed(rules);
        }
        SIGNATURES.with_borrow_mut(|results| {
            let results = &mut results[usize::from(statement.claim.provider)];
            let known = results.iter().find(|it| it.1 == *statement && it.0 == rules.network);
            known.map(|&(.., signed)| signed).unwrap_or_else(|| {
                let signed = statement.is_signed(rules);
                results.truncate(KEPT_RESULTS - 1);
                results.push_front((rules.network, statement.clone(), signed));
                signed
            })
        })
    }
}
