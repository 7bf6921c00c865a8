//! The signed notices that a node holds, and the roster that follows from them. No I/O.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_network::{
    APPROVALS_NEEDED, Announcement, Delegation, DelegationError, Endpoint, Network, Provider,
    PublicKey, Roster, Signed, SignedDelegation, SigningKey, Whereabouts,
};
use kestrel_protocol::limits::MAX_PROVIDERS;
use kestrel_protocol::{NetworkId, added_field};
use serde::{Deserialize, Serialize};

use super::Listing;
use crate::limits::MOVE_INTERVAL;

/// The first byte of the notices on disk and on the wire.
const VERSION: u8 = 1;

/// What follows that byte.
#[derive(Serialize, Deserialize)]
struct Encoded {
    /// Without its monitors, which release 0.4.0 did not have.
    roster: Option<Signed<(u32, Vec<Provider>)>>,
    moves: Vec<Signed<Whereabouts>>,
    #[serde(deserialize_with = "added_field")]
    monitors: Vec<Provider>,
    #[serde(deserialize_with = "added_field")]
    announcement: Option<Signed<Announcement>>,
    #[serde(deserialize_with = "added_field")]
    poll_window: u8,
    #[serde(deserialize_with = "added_field")]
    delegation: Option<SignedDelegation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notices {
    pub roster: Option<Signed<Roster>>,
    /// It counts only beside a roster that it allows, since a node that took it alone would have none.
    /// A book may hold one that it can't check, for the nodes that can.
    pub delegation: Option<SignedDelegation>,
    /// In the roster's order, so that two nodes that hold the same notices have the same bytes.
    pub moves: Vec<Signed<Whereabouts>>,
    pub announcement: Option<Signed<Announcement>>,
}

impl Notices {
    pub fn encode(&self) -> Vec<u8> {
        let Self { roster, delegation, moves, announcement } = self.clone();
        let monitors = roster.as_ref().map(|it| it.notice.monitors.clone()).unwrap_or_default();
        let poll_window = roster.as_ref().map_or(0, |it| it.notice.poll_window);
        let roster = roster.map(|signed| signed.map(|it| (it.number, it.providers)));
        postcard::to_extend(
            &Encoded { roster, moves, monitors, announcement, poll_window, delegation },
            vec![VERSION],
        )
        .expect("a vector takes any notices")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let Encoded { roster, moves, monitors, announcement, poll_window, delegation } =
            postcard::from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
        let roster = roster.map(|it| {
            it.map(|(number, providers)| Roster { number, providers, monitors, poll_window })
        });
        (moves.len() <= MAX_PROVIDERS).then_some(Self { roster, delegation, moves, announcement })
    }
}

/// A notice that claims to be news is not signed by the key that it needs.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Forged {
    #[error("this network's maintainer did not sign that roster")]
    Roster,
    #[error(
        "that roster has the approval of {0} root keys of this network, and needs {APPROVALS_NEEDED}"
    )]
    Delegation(usize),
    #[error("{0}")]
    Unapproved(#[from] DelegationError),
    #[error("the maintainer did not sign that notice for this network")]
    Announcement,
    #[error("a provider did not sign its new address")]
    Move,
}

pub struct Book {
    network: Arc<Network>,
    id: NetworkId,
    held: Notices,
    /// Whether this network file's root keys have approved the held delegation.
    is_approved: bool,
    /// When each provider's last move was taken. Every move crosses the whole network, so they are rationed.
    moved_at: HashMap<PublicKey, Duration>,
    /// Each provider's newest move, if that has come before its turn.
    early: HashMap<PublicKey, Signed<Whereabouts>>,
}

impl Book {
    /// `kept` is checked like anything from a peer, because the file may be damaged or the maintainer another.
    pub fn new(network: Arc<Network>, kept: Notices) -> Self {
        let (held, is_approved, moved_at, early) = Default::default();
        let mut book = Self { id: network.id(), network, held, is_approved, moved_at, early };
        let Notices { roster, delegation, moves, announcement } = kept;
        // The file's own delegation is trusted, whichever root keys approved it for the nodes with an earlier file.
        let own = delegation.clone().filter(|it| Some(&it.delegation) == book.network.delegation());
        for kind in [
            Notices { roster, delegation, ..Notices::default() },
            Notices { moves, ..Notices::default() },
            Notices { announcement, ..Notices::default() },
        ] {
            let _ = book.merge(kind, Duration::ZERO);
        }
        book.held.delegation =
            book.held.delegation.take().or(own.filter(|_| book.held.roster.is_some()));
        book.moved_at.clear();
        book
    }

    pub fn notices(&self) -> &Notices {
        &self.held
    }

    /// The roster with the highest number. The network file wins a tie.
    pub fn listed(&self) -> &Roster {
        let signed = self.held.roster.as_ref().map(|signed| &signed.notice);
        signed
            .filter(|signed| signed.number > self.network.roster.number)
            .unwrap_or(&self.network.roster)
    }

    /// The same, with each provider's own addresses ahead of those that the maintainer gave.
    pub fn roster(&self) -> Roster {
        let mut roster = self.listed().clone();
        for provider in &mut roster.providers {
            if let Some(moved) = self.move_of(&provider.key) {
                provider.addresses.retain(|address| !moved.addresses.contains(address));
                provider.addresses.splice(..0, moved.addresses.iter().cloned());
            }
        }
        roster
    }

    /// Whether it lists a later roster, or another with that one's number.
    pub fn is_past(&self, roster: &Roster) -> bool {
        self.listed().number >= roster.number && self.listed() != roster
    }

    pub fn announcement(&self) -> Option<&Announcement> {
        self.held.announcement.as_ref().map(|signed| &signed.notice)
    }

    /// The newest one that it trusts. None if the network has no root keys.
    fn delegation(&self) -> Option<&Delegation> {
        let approved = self.held.delegation.as_ref().filter(|_| self.is_approved);
        approved.map(|it| &it.delegation).or(self.network.delegation())
    }

    /// The roster to run, and how many providers the root keys have approved.
    pub fn listing(&self) -> Listing {
        Listing::new(self.roster(), self.delegation())
    }

    pub fn release_key(&self) -> Option<PublicKey> {
        self.delegation().map(|it| it.release_key).or(self.network.maintainer)
    }

    pub fn is_by_release_key(&self, signed: &Signed<Announcement>) -> bool {
        self.release_key().is_some_and(|key| signed.is_by(&key, &self.id))
    }

    /// A signed copy of the network file's own is news too, for nodes with an older file.
    fn is_new_delegation(&self, offered: &Delegation) -> bool {
        self.delegation()
            .is_some_and(|held| offered.since > held.since || offered == held && !self.is_approved)
    }

    /// Fails for a delegation that would be news, and lacks the approval of this network file's root keys.
    pub fn check_approvals(&self, offered: &SignedDelegation) -> Result<(), Forged> {
        let keys =
            self.network.keys.as_ref().filter(|_| self.is_new_delegation(&offered.delegation));
        match keys.map(|keys| offered.approvals(&keys.roots, &self.id)) {
            Some(approvals) if approvals < APPROVALS_NEEDED => Err(Forged::Delegation(approvals)),
            _ => Ok(()),
        }
    }

    /// Whether it is news, and has that approval.
    pub fn approves(&self, offered: &SignedDelegation) -> bool {
        self.is_new_delegation(&offered.delegation) && self.check_approvals(offered).is_ok()
    }

    /// Whether this network file has no root keys, and nodes that have them may need this delegation for this roster.
    fn carries(&self, offered: &SignedDelegation, roster: &Roster) -> bool {
        let terms = &offered.delegation;
        Some(terms.roster_key) == self.network.maintainer
            && offered.may_be_approved()
            && terms.allows(roster).is_ok()
    }

    /// The offered roster and delegation, as far as they are news. Any roster under a later delegation
    /// replaces the one that is held, whatever a stolen key has signed. Anyone can attach a delegation
    /// without approvals, so that has no say in whether the roster is taken.
    pub fn newer_roster(
        &self,
        roster: Option<Signed<Roster>>,
        offered: Option<SignedDelegation>,
    ) -> Result<Notices, Forged> {
        // A signed copy of the network file's own roster is kept too, for nodes with an older file.
        let roster = roster.filter(|it| it.notice.number >= self.network.roster.number);
        let Some(roster) = roster else { return Ok(Notices::default()) };
        let approved = offered.clone().filter(|it| self.approves(it));
        let terms = approved.as_ref().map(|it| &it.delegation).or(self.delegation());
        let held = self.held.roster.as_ref();
        let is_newer = (terms.map(|it| it.since), Some(roster.notice.number))
            > (self.delegation().map(|it| it.since), held.map(|it| it.notice.number));
        if !is_newer {
            let carried = offered.filter(|it| {
                self.held.delegation.is_none()
                    && held.is_some_and(|held| self.carries(it, &held.notice))
            });
            let delegation = approved.or(carried);
            let roster = held.filter(|_| delegation.is_some()).cloned();
            return Ok(Notices { roster, delegation, ..Notices::default() });
        }
        let key = terms.map(|it| it.roster_key).or(self.network.maintainer);
        let allowed = match key.is_some_and(|key| roster.is_by(&key, &self.id)) {
            true => terms.map_or(Ok(()), |it| it.allows(&roster.notice)).map_err(Forged::from),
            false => Err(Forged::Roster),
        };
        if let Err(cause) = allowed {
            return Err(offered.and_then(|it| self.check_approvals(&it).err()).unwrap_or(cause));
        }
        let carried = offered.filter(|it| self.carries(it, &roster.notice));
        let kept = self.held.delegation.clone();
        let kept =
            kept.filter(|it| self.network.keys.is_some() || self.carries(it, &roster.notice));
        let delegation = approved.or(kept).or(carried);
        Ok(Notices { roster: Some(roster), delegation, ..Notices::default() })
    }

    fn move_of(&self, key: &PublicKey) -> Option<&Whereabouts> {
        self.held.moves.iter().map(|signed| &signed.notice).find(|notice| notice.key == *key)
    }

    /// Takes whatever is newer than what it holds, and returns that. If any of it is forged, it takes nothing.
    pub fn merge(&mut self, offered: Notices, now: Duration) -> Result<Notices, Forged> {
        let Notices { roster, delegation, .. } =
            self.newer_roster(offered.roster, offered.delegation)?;
        let approved = delegation.as_ref().filter(|it| self.approves(it));
        let key = approved.map(|it| it.delegation.release_key).or(self.release_key());
        // A new release key ends the old key's notice, so its thief's serial binds nobody.
        let kept = self.held.announcement.clone().filter(|_| key == self.release_key());
        let serial = kept.as_ref().map(|held| held.notice.serial);
        let announcement = offered.announcement.filter(|it| Some(it.notice.serial) > serial);
        if !announcement.iter().all(|it| key.is_some_and(|key| it.is_by(&key, &self.id))) {
            return Err(Forged::Announcement);
        }

        let listed = roster.as_ref().map_or(self.listed(), |signed| &signed.notice);
        let mut moves = offered.moves;
        moves.retain(|signed| {
            let Whereabouts { key, number, .. } = &signed.notice;
            let newest = self.early.get(key).map(|early| &early.notice).or(self.move_of(key));
            listed.find(key).is_some() && newest.is_none_or(|newest| *number > newest.number)
        });
        if !moves.iter().all(|signed| signed.is_by(&signed.notice.key, &self.id)) {
            return Err(Forged::Move);
        }

        moves.sort_by_key(|signed| signed.notice.number);
        self.early.extend(moves.into_iter().map(|signed| (signed.notice.key, signed)));
        let is_rested =
            |key: &PublicKey| self.moved_at.get(key).is_none_or(|at| now >= *at + MOVE_INTERVAL);
        let moves: Vec<_> = self.early.extract_if(|key, _| is_rested(key)).map(|it| it.1).collect();
        self.moved_at.extend(moves.iter().map(|signed| (signed.notice.key, now)));
        self.is_approved |= approved.is_some();
        if roster.is_some() {
            (self.held.roster, self.held.delegation) = (roster.clone(), delegation.clone());
        }
        self.held.announcement = announcement.clone().or(kept);
        let newest = |key: PublicKey| {
            let of_key =
                self.held.moves.iter().chain(&moves).filter(|signed| signed.notice.key == key);
            of_key.max_by_key(|signed| signed.notice.number).cloned()
        };
        self.held.moves =
            self.listed().providers.iter().filter_map(|provider| newest(provider.key)).collect();
        Ok(Notices { roster, delegation, moves, announcement })
    }

    /// When a merge would take a move that has come early.
    pub fn next_turn(&self) -> Option<Duration> {
        self.early.keys().filter_map(|key| Some(*self.moved_at.get(key)? + MOVE_INTERVAL)).min()
    }

    /// A notice that this provider is at `addresses`, unless that is known already or it is not in the roster.
    pub fn own_move(
        &self,
        key: &SigningKey,
        addresses: &[Endpoint],
        unix_s: u64,
    ) -> Option<Signed<Whereabouts>> {
        let public = PublicKey::from(key);
        let (listed, last) = (self.listed().find(&public)?, self.move_of(&public));
        if addresses.is_empty()
            || addresses == last.map_or(&listed.addresses, |last| &last.addresses)
        {
            return None;
        }
        let number = unix_s.max(last.map_or(0, |last| last.number.saturating_add(1)));
        Signed::new(
            Whereabouts { key: public, number, addresses: addresses.to_vec() },
            &self.id,
            key,
        )
        .ok()
    }
}

#[cfg(test)]
mod tests {
    use kestrel_network::Keys;

    use super::*;

    const MAINTAINER: u8 = 99;

    fn key(seed: u8) -> SigningKey {
        SigningKey::from_bytes(&[seed; 32])
    }

    fn at(host: &str) -> Vec<Endpoint> {
        vec![format!("{host}:1").parse().unwrap()]
    }

    fn roster(number: u32, seeds: &[u8]) -> Roster {
        let provider = |seed: &u8| Provider {
            name: format!("p{seed}"),
            key: (&key(*seed)).into(),
            addresses: at("old"),
        };
        Roster::new(number, seeds.iter().map(provider).collect())
    }

    fn book() -> Book {
        let network = Network {
            maintainer: Some((&key(MAINTAINER)).into()),
            roster: roster(5, &[1, 2]),
            ..crate::fixtures::network()
        };
        Book::new(Arc::new(network), Notices::default())
    }

    fn new_roster(number: u32, seeds: &[u8], signer: u8) -> Notices {
        Notices {
            roster: Signed::new(roster(number, seeds), &book().id, &key(signer)).ok(),
            ..Notices::default()
        }
    }

    fn new_move(seed: u8, number: u64, host: &str, signer: u8) -> Notices {
        let notice = Whereabouts { key: (&key(seed)).into(), number, addresses: at(host) };
        Notices {
            moves: vec![Signed::new(notice, &book().id, &key(signer)).unwrap()],
            ..Notices::default()
        }
    }

    #[test]
    fn only_a_higher_roster_from_the_maintainer_is_taken() {
        let (mut book, now) = (book(), Duration::ZERO);
        assert_eq!(book.merge(new_roster(6, &[3], 1), now), Err(Forged::Roster));
        assert_eq!(book.merge(new_roster(4, &[3], MAINTAINER), now), Ok(Notices::default()));
        book.merge(new_roster(5, &[3], MAINTAINER), now).unwrap();
        assert_eq!(book.roster(), roster(5, &[1, 2]));

        book.merge(new_roster(7, &[2, 3], MAINTAINER), now).unwrap();
        let mut book =
            Book::new(book.network.clone(), Notices::decode(&book.notices().encode()).unwrap());
        for replayed in [6, 7] {
            assert_eq!(
                book.merge(new_roster(replayed, &[1], MAINTAINER), now),
                Ok(Notices::default())
            );
        }
        assert_eq!(book.roster(), roster(7, &[2, 3]));
    }

    fn announcing(serial: u64, minor: u64, network: NetworkId, signer: u8) -> Notices {
        let version = kestrel_network::Version::new(0, minor, 0);
        let notice = Announcement { serial, version, text: String::new() };
        let announcement = Some(Signed::new(notice, &network, &key(signer)).unwrap());
        Notices { announcement, ..Notices::default() }
    }

    #[test]
    fn only_a_later_announcement_from_this_networks_maintainer_is_taken() {
        let (mut book, id, now) = (book(), book().id, Duration::ZERO);
        assert_eq!(book.merge(announcing(5, 9, id, 1), now), Err(Forged::Announcement));
        assert_eq!(
            book.merge(announcing(5, 9, [7; 32], MAINTAINER), now),
            Err(Forged::Announcement)
        );
        for news in [announcing(5, 90, id, MAINTAINER), announcing(6, 9, id, MAINTAINER)] {
            assert_eq!(book.merge(news.clone(), now), Ok(news));
        }
        book.merge(new_roster(6, &[1], MAINTAINER), now).unwrap();

        let kept = Notices::decode(&book.notices().encode()).unwrap();
        let mut book = Book::new(book.network.clone(), kept);
        for replayed in [5, 6] {
            let news = book.merge(announcing(replayed, 90, id, MAINTAINER), now);
            assert_eq!(news, Ok(Notices::default()));
        }
        assert_eq!(book.announcement().unwrap().version.minor, 9);
    }

    const ROOTS: [u8; 3] = [91, 92, 93];
    const RELEASE: u8 = 98;

    fn terms(number: u32, seeds: &[u8], keys: [u8; 2]) -> Delegation {
        let [roster_key, release_key] = keys.map(|seed| (&key(seed)).into());
        Delegation::new(&roster(number, seeds), roster_key, release_key)
    }

    fn book_with_roots() -> Book {
        let delegation = terms(5, &[1, 2, 3], [MAINTAINER, RELEASE]);
        let keys = Keys { roots: ROOTS.map(|seed| (&key(seed)).into()), delegation };
        let roster = roster(5, &[1, 2, 3]);
        let network = Network { keys: Some(keys), roster, ..crate::fixtures::network() };
        Book::new(Arc::new(network), Notices::default())
    }

    fn delegating(number: u32, seeds: &[u8], keys: [u8; 2], roots: &[u8]) -> Notices {
        let mut signed = SignedDelegation::new(terms(number, seeds, keys));
        roots.iter().for_each(|&root| signed.approve(&key(root), &book().id));
        Notices { delegation: Some(signed), ..new_roster(number, seeds, keys[0]) }
    }

    #[test]
    fn the_roster_key_only_drops_a_minority_and_within_its_numbers() {
        let mut book = book_with_roots();
        let mut moved = roster(6, &[1, 2, 3]);
        moved.providers[0].addresses = at("thief");
        let monitored = Roster { monitors: roster(0, &[3]).providers, ..roster(6, &[1, 2]) };
        let number = DelegationError::Number { number: 106, first: 5, last: 105 };
        for (roster, cause) in [
            (roster(6, &[1, 2, 4]), DelegationError::Host("p4".into())),
            (moved, DelegationError::Host("p1".into())),
            (monitored, DelegationError::Host("p3".into())),
            (roster(6, &[1]), DelegationError::Minority { kept: 1, approved: 3 }),
            (roster(106, &[1, 2]), number),
        ] {
            let roster = Signed::new(roster, &book.id, &key(MAINTAINER)).ok();
            let taken = book.merge(Notices { roster, ..Notices::default() }, Duration::ZERO);
            assert_eq!(taken, Err(cause.into()));
        }
        assert_eq!(
            book.merge(new_roster(6, &[1, 2], RELEASE), Duration::ZERO),
            Err(Forged::Roster)
        );
        book.merge(new_roster(105, &[1, 2], MAINTAINER), Duration::ZERO).unwrap();
        assert_eq!(book.roster(), roster(105, &[1, 2]));
    }

    #[test]
    fn a_delegation_needs_two_roots_and_a_roster_that_it_allows() {
        let (mut book, now) = (book_with_roots(), Duration::ZERO);
        for (roots, count) in [(&[][..], 0), (&[91], 1), (&[91, 91], 1), (&[91, MAINTAINER], 1)] {
            let taken = book.merge(delegating(6, &[7], [70, 71], roots), now);
            assert_eq!(taken, Err(Forged::Delegation(count)));
        }
        let sound = delegating(6, &[7], [70, 71], &[91, 93]);
        let alone = Notices { roster: None, ..sound.clone() };
        assert_eq!(book.merge(alone, now), Ok(Notices::default()));
        let beside_old =
            Notices { roster: new_roster(7, &[7], MAINTAINER).roster, ..sound.clone() };
        assert_eq!(book.merge(beside_old, now), Err(Forged::Roster));
        assert_eq!(book.release_key(), Some((&key(RELEASE)).into()));
        assert_eq!(book.merge(sound.clone(), now), Ok(sound));
        assert_eq!((book.roster(), book.release_key()), (roster(6, &[7]), Some((&key(71)).into())));
    }

    #[test]
    fn a_theft_ends_in_whatever_order_a_node_hears_of_it_and_of_the_new_keys() {
        let id = book().id;
        let news = [
            new_roster(105, &[1, 2], MAINTAINER),
            announcing(u64::MAX, 66, id, RELEASE),
            delegating(6, &[1, 2, 3], [70, 71], &[92, 93]),
            Notices {
                announcement: announcing(1, 9, id, 71).announcement,
                roster: new_roster(7, &[2, 3], 70).roster,
                ..delegating(6, &[1, 2, 3], [70, 71], &[92, 93])
            },
        ];
        let orders = (0..256).map(|code| [0, 2, 4, 6].map(|shift| code >> shift & 3));
        for order in orders.filter(|order| (0..4).all(|it| order.contains(&it))) {
            let mut book = book_with_roots();
            for place in order {
                let _ = book.merge(news[place].clone(), Duration::ZERO);
                let kept = Notices::decode(&book.notices().encode()).unwrap();
                book = Book::new(book.network.clone(), kept);
            }
            assert_eq!(book.notices(), &news[3], "{order:?}");
        }
    }

    #[test]
    fn a_relay_brings_no_replaced_key_back_with_an_earlier_delegation() {
        let (mut book, now) = (book_with_roots(), Duration::ZERO);
        let newest = delegating(9, &[1, 2, 3], [70, 71], &[92, 93]);
        book.merge(newest.clone(), now).unwrap();
        for since in [5, 6, 9] {
            let earlier = delegating(since, &[1, 2, 3], [MAINTAINER, RELEASE], &[91, 92]);
            assert_eq!(book.merge(earlier.clone(), now), Ok(Notices::default()));
            let raised = Notices { roster: new_roster(50, &[1, 2], MAINTAINER).roster, ..earlier };
            let _ = book.merge(raised, now);
            assert_eq!(book.notices(), &newest, "{since}");
        }
    }

    #[test]
    fn a_delegation_allows_neither_an_earlier_roster_nor_just_half_of_its_providers() {
        let terms = terms(9, &[1, 2, 3, 4], [MAINTAINER, RELEASE]);
        let early = DelegationError::Number { number: 8, first: 9, last: 109 };
        assert_eq!(terms.allows(&roster(8, &[1, 2, 3])), Err(early));
        assert_eq!(terms.allows(&roster(9, &[1, 2, 3])), Ok(()));
        let half = DelegationError::Minority { kept: 2, approved: 4 };
        assert_eq!(terms.allows(&roster(9, &[1, 2])), Err(half));
    }

    #[test]
    fn a_delegation_replays_no_roster_in_a_network_without_roots() {
        let mut book = book();
        book.merge(new_roster(7, &[2], MAINTAINER), Duration::ZERO).unwrap();
        let replayed = delegating(6, &[1], [MAINTAINER, RELEASE], &[]);
        assert_eq!(book.merge(replayed, Duration::ZERO), Ok(Notices::default()));
    }

    fn reopened(book: &Book, network: &Arc<Network>) -> Book {
        Book::new(network.clone(), Notices::decode(&book.notices().encode()).unwrap())
    }

    #[test]
    fn a_host_without_the_roots_keeps_a_delegation_for_those_that_have_them_and_trusts_none() {
        let (mut book, now) = (book(), Duration::ZERO);
        let approved = delegating(6, &[2, 3, 4], [MAINTAINER, 71], &[91, 92]);
        assert_eq!(book.merge(approved.clone(), now), Ok(approved.clone()));
        book.merge(delegating(6, &[2, 3, 4], [MAINTAINER, 72], &[]), now).unwrap();
        book.merge(new_roster(7, &[2, 4], MAINTAINER), now).unwrap();
        let book = reopened(&book, &book.network);
        assert_eq!(book.release_key(), Some((&key(MAINTAINER)).into()));
        assert_eq!(book.notices().delegation, approved.delegation);

        let upgraded = reopened(&book, &book_with_roots().network);
        assert_eq!(upgraded.roster(), roster(7, &[2, 4]));
        assert_eq!(upgraded.release_key(), Some((&key(71)).into()));
    }

    #[test]
    fn a_delegation_that_comes_before_its_approvals_does_not_shut_them_out() {
        let mut book = book();
        for roots in [&[][..], &[91], &[91, 92]] {
            book.merge(delegating(6, &[2, 3], [MAINTAINER, 71], roots), Duration::ZERO).unwrap();
        }
        let approved = delegating(6, &[2, 3], [MAINTAINER, 71], &[91, 92]);
        assert_eq!(book.notices(), &approved);
        book.merge(delegating(7, &[2, 3], [MAINTAINER, 72], &[1, 2]), Duration::ZERO).unwrap();
        assert_eq!(book.notices().delegation, approved.delegation);
    }

    #[test]
    fn a_host_with_roots_takes_no_unapproved_copy_of_its_files_delegation_from_a_peer() {
        for roots in [&[][..], &[1, 2], &[91, 2]] {
            let mut book = book_with_roots();
            let offered = delegating(5, &[1, 2, 3], [MAINTAINER, RELEASE], roots);
            book.merge(offered, Duration::ZERO).unwrap();
            assert_eq!(book.notices().delegation, None);
        }
    }

    #[test]
    fn a_made_up_delegation_keeps_no_sound_roster_from_a_node() {
        for since in [1, 6] {
            let made_up = delegating(since, &[1, 2], [MAINTAINER, 71], &[]).delegation;
            let sound = new_roster(6, &[1, 2], MAINTAINER);
            let offered = Notices { delegation: made_up, ..sound.clone() };
            assert_eq!(book_with_roots().merge(offered, Duration::ZERO), Ok(sound));
        }
    }

    #[test]
    fn a_host_with_new_roots_keeps_the_old_roots_approval_of_its_files_delegation() {
        let approved = delegating(5, &[1, 2, 3], [MAINTAINER, RELEASE], &[91, 92]);
        let mut book = book_with_roots();
        book.merge(approved.clone(), Duration::ZERO).unwrap();
        let mut network = Network::clone(&book.network);
        network.keys.as_mut().unwrap().roots[0] = (&key(94)).into();
        assert_eq!(reopened(&book, &network.into()).notices(), &approved);
    }

    #[test]
    fn the_notices_of_earlier_and_later_releases_are_read() {
        let notices = new_roster(6, &[1], MAINTAINER);
        let roster = notices.roster.clone().map(|it| it.map(|it| (it.number, it.providers)));
        let earlier = postcard::to_stdvec(&(VERSION, roster, &notices.moves)).unwrap();
        let later = [notices.encode(), vec![1, 2, 3]].concat();
        for bytes in [earlier, later] {
            assert_eq!(Notices::decode(&bytes).as_ref(), Some(&notices));
        }
    }

    #[test]
    fn monitors_travel_with_the_roster_and_cannot_be_cut_off_it() {
        let plain = new_roster(6, &[1], MAINTAINER).encode();
        let roster = Roster { monitors: roster(0, &[7, 8]).providers, ..roster(6, &[1]) };
        let signed = Signed::new(roster.clone(), &book().id, &key(MAINTAINER)).ok();
        let (mut book, bytes) = (book(), Notices { roster: signed, ..Notices::default() }.encode());
        let mut merge = |bytes| book.merge(Notices::decode(bytes).unwrap(), Duration::ZERO);
        assert_eq!(merge(&bytes[..plain.len()]), Err(Forged::Roster));
        merge(&bytes).unwrap();
        assert_eq!(book.roster(), roster);
    }

    #[test]
    fn the_poll_window_travels_with_the_roster_and_cannot_be_cut_off_it() {
        let roster = Roster { poll_window: 14, ..roster(6, &[1]) };
        let signed = Signed::new(roster.clone(), &book().id, &key(MAINTAINER)).ok();
        let (mut book, bytes) = (book(), Notices { roster: signed, ..Notices::default() }.encode());
        let mut merge = |bytes| book.merge(Notices::decode(bytes).unwrap(), Duration::ZERO);
        assert_eq!(merge(&bytes[..bytes.len() - 2]), Err(Forged::Roster));
        merge(&bytes).unwrap();
        assert_eq!(book.roster(), roster);
    }

    #[test]
    fn a_provider_moves_only_itself_only_forward_and_not_too_often() {
        let mut book = book();
        let mut offer = |notices, now| {
            book.merge(notices, now).map(|_| book.roster().providers[0].addresses.clone())
        };
        let moved_to = |host| Ok([at(host), at("old")].concat());
        assert_eq!(offer(new_move(1, 10, "thief", 2), Duration::ZERO), Err(Forged::Move));
        assert_eq!(offer(new_move(3, 10, "stranger", 3), Duration::ZERO), Ok(at("old")));
        assert_eq!(offer(new_move(1, 10, "new", 1), Duration::ZERO), moved_to("new"));
        assert_eq!(offer(new_move(1, 11, "newer", 1), MOVE_INTERVAL / 2), moved_to("new"));
        assert_eq!(offer(Notices::default(), MOVE_INTERVAL), moved_to("newer"));
        assert_eq!(offer(new_move(1, 9, "replayed", 1), MOVE_INTERVAL * 2), moved_to("newer"));

        assert_eq!(book.own_move(&key(1), &at("newer"), 0), None);
        assert_eq!(
            book.own_move(&key(1), &at("old"), 0).unwrap().notice.number,
            12,
            "its clock went back"
        );
        book.merge(new_roster(6, &[2], MAINTAINER), MOVE_INTERVAL).unwrap();
        assert_eq!(book.notices().moves, []);
    }
}
