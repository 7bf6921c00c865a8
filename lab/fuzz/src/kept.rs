//! The small files that a node keeps about its providers.

use std::sync::Arc;
use std::time::Duration;

use kestrel_network::{PublicKey, Roster, Signed};
use kestrel_node::parsers::{Book, Notices, load_blame, load_clock_offset, load_votes, seal_votes};
use kestrel_protocol::{Blame, Evidence, Records};
use kestrel_store::{MemoryDisk, replace_file};
use serde_json::json;

use crate::files::{announcement, delegation, key, network, whereabouts, with_roots};
use crate::fixture::{END_TIME, FIXTURE};
use crate::peers::Honest;
use crate::{Target, machine};

fn blame_in(file: &[u8]) -> Records {
    let disk = MemoryDisk::new();
    replace_file(&disk, "blame.json", file).unwrap();
    load_blame(&disk, &network().roster)
}

/// A node starts with the file, follows honest providers, and then catches them lying.
pub const BLAME_FILE: Target = Target {
    name: "blame_file",
    run: |data| {
        let records = blame_in(data);
        if records != Records::default() {
            machine::live_with(records);
        }
    },
    seeds: || {
        let (tip, now) = (FIXTURE.below_tip(0), machine::now(Duration::ZERO));
        let statement = Box::new(Honest { tip, now }.statement(0, None));
        let evidence = [
            Evidence::BadContents { block: tip.chain.id() },
            Evidence::BadHeader { parent: tip.chain.id(), cause: "too little work".into() },
            Evidence::WrongLedger { statement, replayed: tip.hash, agreed_by: 1 },
        ];
        let file = |evidence| {
            let blame = Blame { provider: 0, evidence, count: 2, until_unix: END_TIME as u64 + 1 };
            let mut file =
                json!({ "version": 1, "keys": [PublicKey::from(&key())], "blame": [blame] });
            assert_eq!(blame_in(file.to_string().as_bytes()).blame, [blame]);
            // The first release wrote no conflicts.
            let gain = json!({ "total": 7, "counted_to": 9 });
            file["conflicts"] = json!([{
                "provider": 0, "disputed": tip.chain.id(), "blocks": 3, "branch": gain, "own_side": gain,
                "barred_until": null, "times_barred": 1,
            }]);
            assert_eq!(blame_in(file.to_string().as_bytes()).conflicts.len(), 1);
            file.to_string().into()
        };
        evidence.map(file).into()
    },
};

fn votes_in(file: &[u8]) -> Records {
    let disk = MemoryDisk::new();
    replace_file(&disk, "votes.json", &seal_votes(file)).unwrap();
    replace_file(&disk, "clock.json", file).unwrap();
    let (votes, clock) = (load_votes(&disk, &network().roster), load_clock_offset(&disk));
    Records { votes, clock, ..Records::default() }
}

/// The same with the record of the votes, or the clock's offset.
pub const VOTES_FILE: Target = Target {
    name: "votes_file",
    run: |data| machine::live_with(votes_in(data)),
    seeds: || {
        let (block, below) = (FIXTURE.below_tip(0).chain.id(), FIXTURE.below_tip(2).chain.id());
        let no = json!({ "block": block, "ground": "lacking", "is_outvoted": true, "majority": [0], "is_spent": false });
        let noes = json!({ "time_ms": 5, "list": [no], "lost_by": 9 });
        let record = json!({ "verified": [below], "majority_work": 2, "least_time_s": 7, "noes": [[0, noes]], "conflicts": [] });
        let votes = json!({ "version": 1, "keys": [PublicKey::from(&key())], "record": record });
        let clock = json!({ "ahead_s": 900, "seen_unix": 7 });
        let [votes, clock] = [votes, clock].map(|file| file.to_string().into_bytes());
        assert_eq!(votes_in(&votes).votes.verified, [below]);
        assert!(votes_in(&clock).clock.is_some());
        let record = serde_json::to_value(votes_in(&votes).votes).unwrap();
        let migrated = json!({ "version": 2, "keys": [PublicKey::from(&key())], "record": record });
        vec![votes, migrated.to_string().into_bytes(), clock]
    },
};

/// The bytes as the stored notices, and as a peer's. Only what was signed is taken.
pub const NOTICES: Target = Target {
    name: "notices",
    run: |data| {
        let Some(notices) = Notices::decode(data) else { return };
        let mut told = Book::new(Arc::new(with_roots()), Notices::default());
        let _ = told.merge(notices.clone(), Duration::ZERO);
        for book in [told, Book::new(Arc::new(network()), notices)] {
            let (held, signed) = (book.notices(), signed());
            assert!(held.roster.is_none() || held.roster == signed.roster);
            let terms = |it: &Notices| it.delegation.clone().map(|it| it.delegation);
            assert!(held.delegation.is_none() || terms(held) == terms(&signed));
            assert!(held.moves.is_empty() || held.moves == signed.moves);
            assert!(held.announcement.is_none() || held.announcement == signed.announcement);
            assert_eq!(book.roster().providers, network().roster.providers);
        }
    },
    seeds: || vec![signed().encode()],
};

fn signed() -> Notices {
    let (id, roster) = (network().id(), Roster { number: 2, ..network().roster });
    let moves = vec![Signed::new(whereabouts(), &id, &key()).unwrap()];
    let roster = Some(Signed::new(roster, &id, &key()).unwrap());
    Notices { roster, delegation: Some(delegation()), moves, announcement: Some(announcement()) }
}
