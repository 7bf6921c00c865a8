//! A roster as a node runs it.

use std::sync::Arc;

use kestrel_network::{Delegation, Roster};

#[derive(Clone, Debug)]
pub struct Listing {
    pub roster: Arc<Roster>,
    /// How many providers the root keys have approved, or are listed in a network without such keys.
    pub approved: usize,
}

impl Listing {
    pub fn new(roster: Roster, delegation: Option<&Delegation>) -> Self {
        let approved = delegation.map_or(roster.providers.len(), Delegation::provider_count);
        Self { roster: roster.into(), approved }
    }

    /// Whether the two differ at most in their hosts' addresses, which need no change of roster.
    pub fn runs_as(&self, other: &Self) -> bool {
        self.roster.has_places_of(&other.roster) && self.approved == other.approved
    }
}
