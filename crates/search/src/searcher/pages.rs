//! One provider's search of many blocks, by lookups in its index.
//!
//! A *page* is a run of blocks with the provider's hits in it. It is whole once every hit is
//! explained by known transactions, and the provider has been asked about all that the wallet
//! watches, the outputs of those transactions included. None of that needs the ledger, so it is done
//! during the catch-up. The wallet takes a whole page in once the ledger has its last block.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_chain::{BlockId, Header};

use super::calls::Purpose;
use super::laggard::Fork;
use super::pool::Fetched;
use super::stand_in::Helper;
use super::{Context, Outcome, Setback};
use crate::commitment::Proven;
use crate::filter::Indexed;
use crate::limits::{
    FREE_DECOYS, LOOKUP_BLOCKS, MAX_PAGES, MAX_PREFIXES, MAX_PROOF_PAGES, MAX_PROVEN_PREFIXES,
    MAX_QUERY_BLOCKS, PROOF_CALLS, PROOF_TURN,
};
use crate::lookup::{Fingerprint, Hit, Listing, Lookup, MANY};
use crate::proofs::Proofs;
use crate::query::{Answer, Query};

/// Filters are the cheaper way for this many blocks.
pub(super) const NEAR_BLOCKS: u32 = MAX_QUERY_BLOCKS as u32;

pub(super) enum Call {
    /// The answer must reach height `goal`.
    Lookup {
        lookup: Lookup,
        asked: Vec<Fingerprint>,
        goal: u32,
    },
    Proofs {
        height: u32,
        fingerprints: Vec<Fingerprint>,
        from: u32,
        replies: usize,
    },
    /// A hit of [`MANY`] has no exact count, so only the whole block shows that a helper left nothing out.
    Block {
        block: BlockId,
        fingerprints: Vec<Fingerprint>,
    },
}

/// Pages that follow one another, from the provider's place on.
#[derive(Default)]
pub(super) struct Pages {
    pages: VecDeque<Page>,
    /// The pool has no room for more of this provider's proofs until the ledger can verify them.
    awaits_ledger: bool,
    /// When the next page may be asked for. Without it, listings full of junk could fill the line.
    next_page_at: Duration,
}

#[derive(Default)]
struct Page {
    first: u32,
    last: u32,
    /// The last block of each listing. The hits are worth nothing unless the chain has them all.
    anchors: Vec<BlockId>,
    /// Sorted.
    asked: Vec<Fingerprint>,
    hits: BTreeMap<u32, BTreeMap<Fingerprint, u8>>,
    /// The heights whose hits were not explained when they were last looked at.
    open: BTreeSet<u32>,
    /// The hits for which this provider itself has given all its proofs.
    proven: BTreeSet<(u32, Fingerprint)>,
    /// It was whole when it was last looked at, which is done again before it is taken in.
    was_whole: bool,
    defers_until: Option<Duration>,
}

/// The calls of all lanes, and whether each is this lane's.
fn calls<'a>(context: &'a Context) -> impl Iterator<Item = (bool, &'a Call)> {
    context.shared.calls.iter().filter_map(|(lane, purpose)| match purpose {
        Purpose::Pages(call) => Some((*lane == context.provider && context.helper.is_none(), call)),
        Purpose::HelpedPages(call) => Some((context.helper.is_some(), call)),
        _ => None,
    })
}

fn is_looking_up(context: &Context) -> bool {
    calls(context).any(|(is_own, call)| is_own && matches!(call, Call::Lookup { .. }))
}

impl Pages {
    pub fn is_idle(&self, context: &Context) -> bool {
        self.pages.is_empty() && !is_looking_up(context)
    }

    /// The height up to which the provider has answered all that it was asked.
    pub fn reach(&self, context: &Context) -> u32 {
        let whole = self.pages.iter().take_while(|page| page.was_whole);
        whole.map(|page| page.last).fold(context.cursor(), u32::max)
    }

    pub fn has_hit_at(&self, height: u32) -> bool {
        self.pages.iter().any(|page| page.hits.contains_key(&height))
    }

    pub fn advance(&mut self, fork: &mut Fork, context: &mut Context) -> Outcome {
        self.drop_outdated(fork, context)?;
        self.awaits_ledger &= !context.is_ready;
        while let Some(page) = self.pages.front_mut()
            && context.is_ready
            // A provider that hides everything is the quickest, so none may lead by over a page.
            && context.cursor() <= context.wallet.progress().front()
            && page.complete(context)
        {
            page.take_in(context)?;
            self.drop_outdated(fork, context)?;
        }
        for page in self.pages.iter_mut().filter(|page| !page.was_whole && !self.awaits_ledger) {
            page.complete(context);
        }
        self.extend(fork, context);
        Ok(())
    }

    fn drop_outdated(&mut self, fork: &mut Fork, context: &mut Context) -> Outcome {
        let (is_helped, cursor) = (context.helper.is_some(), context.cursor());
        self.pages.retain(|page| page.last > cursor);
        let mut is_sound = self.pages.front().is_none_or(|page| page.first <= cursor + 1);
        for anchor in self.pages.iter().flat_map(|page| &page.anchors).filter(|_| context.is_ready)
        {
            match context.ledger.contains(*anchor) {
                Some(true) => {}
                Some(false) if !is_helped && Some(anchor.height) <= context.listed().stuck_at => {
                    fork.parts_at(anchor.height);
                    context.shared.calls.wake_at(context.situation.now);
                    is_sound = false;
                    break;
                }
                Some(false) => return Err(Setback::Lagging),
                None => is_sound = false,
            }
        }
        if !is_sound {
            self.pages.clear();
            context.drop_calls(|call| {
                if is_helped { call.is_stand_in() } else { matches!(call, Purpose::Pages(_)) }
            });
        }
        Ok(())
    }

    fn end(&self, context: &Context) -> u32 {
        self.pages.back().map_or(context.cursor(), |page| page.last)
    }

    /// Asks for the next page, unless filters can cover the rest.
    fn extend(&mut self, fork: &Fork, context: &mut Context) {
        let (end, tip) = (self.end(context), context.ledger.block().height);
        // Before the ledger is there, headers may still be coming, so the provider's tip sets the end.
        let (goal, limit, room) = match context.is_ready {
            true => (tip, tip, 1),
            false => (context.situation.target, u32::MAX, MAX_PAGES),
        };
        if goal.saturating_sub(end) <= NEAR_BLOCKS
            || self.pages.len() >= room
            || !context.is_wanted
            || context.helper.is_some_and(|helper| end >= helper.commitment.last)
            || context.wallet.progress().lacks_next(&context.provider)
            || is_looking_up(context)
            || context.helper.is_none() && context.is_in_surge()
        {
            return;
        }
        if context.situation.now < self.next_page_at {
            return context.shared.calls.wake_at(self.next_page_at);
        }
        context.shared.last_round = context.situation.now;
        // A stuck provider may be the only honest one, and its newest blocks may be of a dead fork.
        let stuck_at = context.listed().stuck_at.filter(|&at| at > end);
        let shared = stuck_at.map_or(u32::MAX, |at| fork.next_guess(end).unwrap_or(at));
        let last = end.saturating_add(LOOKUP_BLOCKS).min(limit).min(shared);
        // A provider may lack the newest few blocks, and filters cover those.
        let goal = (goal - NEAR_BLOCKS).min(last);
        look_up((end + 1, last), goal, watched(last, context), context);
    }

    pub fn take(&mut self, call: Call, answer: Option<Answer>, context: &mut Context) -> Outcome {
        match (call, answer) {
            (Call::Lookup { lookup, mut asked, .. }, answer)
                if let Some(helper) = context.helper =>
            {
                let Proven { listing, end } = helper.proven(&lookup, answer)?;
                // The page asks again about what a full opening had no room for.
                asked.retain(|&fingerprint| fingerprint < end);
                self.add(lookup.first, listing, asked, context);
                Ok(())
            }
            // The ledger has gone back. The pool may drop what it can't verify, and the hit would stay proven.
            (Call::Block { block, .. }, _) if context.ledger.contains(block) != Some(true) => {
                Ok(())
            }
            (Call::Block { block, fingerprints }, Some(Answer::Block(raw))) => {
                let whole = Indexed::fetched(&raw, block.hash).ok_or(Setback::Failed)?;
                let (height, proofs) = (block.height, whole.all_proofs(&fingerprints));
                let pages = self.pages.iter_mut().filter(|page| page.hits.contains_key(&height));
                pages.for_each(|page| page.anchors.push(block));
                if !self.keep((height, whole.header()), proofs, context)? {
                    return Ok(());
                }
                self.note_proven(height, &fingerprints, context)
            }
            (Call::Lookup { lookup, asked, goal }, Some(Answer::Listing { listing, fee_rate })) => {
                if lookup.is_overfilled_by(&listing) {
                    return Err(Setback::Lied);
                }
                context.estimated(fee_rate);
                if !lookup.is_met_by(&listing, goal) {
                    return Err(Setback::Lagging);
                }
                self.add(lookup.first, listing, asked, context);
                Ok(())
            }
            (Call::Lookup { .. }, Some(Answer::Pruned { first })) => {
                self.pages.clear();
                context.pruned(first)
            }
            (
                Call::Proofs { height, fingerprints, from, replies },
                Some(Answer::Proofs { header, proofs, next }),
            ) => {
                if !proofs.is_page(&fingerprints, from, next) {
                    return Err(Setback::Lied);
                }
                if !self.keep((height, &header), proofs, context)? || !self.has_hit_at(height) {
                    return Ok(());
                }
                match next {
                    None => return self.note_proven(height, &fingerprints, context),
                    Some(_) if replies + 1 == MAX_PROOF_PAGES => return Err(Setback::Failed),
                    Some(from) => prove(height, fingerprints, from, replies + 1, context),
                }
                Ok(())
            }
            _ => Err(Setback::Failed),
        }
    }

    /// Notes that the pool has all of the provider's proofs for these hits.
    fn note_proven(
        &mut self,
        height: u32,
        fingerprints: &[Fingerprint],
        context: &Context,
    ) -> Outcome {
        let Some(page) = self.pages.iter_mut().find(|page| page.hits.contains_key(&height)) else {
            return Ok(());
        };
        page.proven.extend(fingerprints.iter().map(|&it| (height, it)));
        // An index counts exactly what proofs show, so a hit that is left was not in that block.
        match page.unexplained(height, context).iter().any(|it| fingerprints.contains(it)) {
            true => Err(Setback::Lagging),
            false => Ok(()),
        }
    }

    /// Puts a reply into the pool, and says whether it had room.
    fn keep(
        &mut self,
        block: (u32, &Header),
        proofs: Proofs,
        context: &mut Context,
    ) -> Result<bool, Setback> {
        let reply = Fetched::read(context.respondent(), block, proofs, context.wallet);
        let reply = reply.ok_or(Setback::Failed)?;
        let is_kept = context.shared.pool.add(reply, context.ledger, !context.is_ready);
        self.awaits_ledger |= !is_kept;
        if is_kept || !context.is_ready { Ok(is_kept) } else { Err(Setback::Lagging) }
    }

    /// Starts a page with a listing, or adds the listing to the page that it was asked for.
    fn add(&mut self, first: u32, listing: Listing, asked: Vec<Fingerprint>, context: &Context) {
        let last = listing.last.height;
        // A helper may have moved the provider part of the way since it was asked.
        let next = self.end(context) + 1;
        if first == next || self.pages.is_empty() && (first..=last).contains(&next) {
            self.pages.push_back(Page { first, last, ..Page::default() });
        }
        let Some(at) = self.pages.iter().position(|page| page.first == first) else { return };
        if last < self.pages[at].last {
            self.pages.truncate(at + 1);
        }
        let page = &mut self.pages[at];
        page.last = page.last.min(last);
        page.anchors.push(listing.last);
        let is_own = |hit: &&Hit| asked.binary_search(&hit.fingerprint).is_ok();
        let own: BTreeSet<_> = listing.hits.iter().filter(is_own).collect();
        let pause = Duration::from_secs(((listing.hits.len() - own.len()) / FREE_DECOYS) as u64);
        self.next_page_at = self.next_page_at.max(context.situation.now) + pause;
        for hit in own {
            page.hits.entry(hit.height).or_default().insert(hit.fingerprint, hit.count);
            page.open.insert(hit.height);
        }
        page.hits.retain(|&height, _| height <= page.last);
        page.asked.extend(asked);
        page.asked.sort_unstable();
    }
}

impl Page {
    /// Asks for whatever the page lacks, and says whether it is whole.
    fn complete(&mut self, context: &mut Context) -> bool {
        self.was_whole = false;
        if !self.explain(context) || is_looking_up(context) {
            return false;
        }
        // What explained a hit may since have proved to be invented, or have left the chain.
        self.open.extend(self.hits.keys());
        if !self.explain(context) {
            return false;
        }
        let mut missing = watched(self.last, context);
        missing.retain(|it| self.asked.binary_search(it).is_err());
        self.was_whole = missing.is_empty();
        if !self.was_whole {
            look_up((self.first, self.last), self.last, missing, context);
        }
        self.was_whole
    }

    /// Asks for proofs of the open hits, and says whether none is left. Blocks that no other lane is
    /// asking about come first, which spreads the work over the providers.
    fn explain(&mut self, context: &mut Context) -> bool {
        let (mut own, mut others) = (BTreeSet::new(), BTreeSet::new());
        for (is_own, call) in calls(context) {
            if let Call::Proofs { height, .. } | Call::Block { block: BlockId { height, .. }, .. } =
                call
            {
                if is_own { &mut own } else { &mut others }.insert(*height);
            }
        }
        let mut room = PROOF_CALLS.saturating_sub(own.len());
        let open = self.open.iter().copied().filter(|height| !own.contains(height));
        let (taken, free): (Vec<_>, Vec<_>) = open.partition(|height| others.contains(height));
        for height in free.into_iter().chain(taken) {
            if room == 0 {
                break;
            }
            let fingerprints = self.unexplained(height, context);
            if fingerprints.is_empty() {
                self.open.remove(&height);
            } else if !others.contains(&height)
                || !context.defers(&mut self.defers_until, PROOF_TURN)
            {
                self.ask_about(height, fingerprints, context);
                room -= 1;
            }
        }
        self.open.is_empty()
    }

    fn ask_about(&self, height: u32, fingerprints: Vec<Fingerprint>, context: &mut Context) {
        if context.helper.is_none() || fingerprints.iter().all(|it| self.hits[&height][it] < MANY) {
            prove(height, fingerprints, 0, 0, context);
        } else if let Some(hash) = context.ledger.hash_at(height).filter(|_| context.is_ready) {
            let block = BlockId { height, hash };
            ask(Query::Block(hash), Call::Block { block, fingerprints }, context);
        }
    }

    /// The fingerprints for which the provider claims more transactions than are known.
    fn unexplained(&self, height: u32, context: &Context) -> Vec<Fingerprint> {
        let known = context.shared.pool.counts(height, context.wallet);
        let hits = self.hits.get(&height).into_iter().flatten();
        let unexplained = hits.filter(|&(fingerprint, &count)| {
            known.get(fingerprint).copied().unwrap_or(0) < count.into()
                || count == MANY && !self.proven.contains(&(height, *fingerprint))
        });
        unexplained.map(|(fingerprint, _)| *fingerprint).collect()
    }

    /// Gives the wallet a whole page's transactions, oldest first, and moves the provider past it.
    /// It stops short if the wallet comes to watch more keys, which the provider must be asked about.
    fn take_in(&self, context: &mut Context) -> Outcome {
        let state = |context: &Context| (context.cursor(), context.wallet.watched_key_count());
        let before = state(context);
        for &height in self.hits.keys().filter(|&&height| height > before.0) {
            let proofs = context.shared.pool.news(height, context.wallet);
            if proofs.transactions.is_empty() {
                continue;
            }
            let hash = context.ledger.hash_at(height).ok_or(Setback::Lagging)?;
            let found = context.wallet.found(context.ledger, BlockId { height, hash }, proofs);
            found.ok_or(Setback::Lagging)?;
            if state(context) != before {
                return Ok(());
            }
        }
        context.wallet.passed(context.provider, self.last);
        Ok(())
    }
}

/// All that a page which ends at height `last` must be asked about, in order.
pub(super) fn watched(last: u32, context: &Context) -> Vec<Fingerprint> {
    let mut watched = context.wallet.watched_up_to(last, context.is_ready);
    watched.extend(context.shared.pool.spends(last));
    watched.sort_unstable();
    watched.dedup();
    watched
}

fn look_up(
    (first, last): (u32, u32),
    goal: u32,
    mut asked: Vec<Fingerprint>,
    context: &mut Context,
) {
    asked.truncate(if context.helper.is_some() { MAX_PROVEN_PREFIXES } else { MAX_PREFIXES });
    let lookup = Lookup::new(first..=last, goal + 1 - first, &asked);
    let query = Helper::query(context.helper, lookup.clone());
    ask(query, Call::Lookup { lookup, asked, goal }, context);
}

fn prove(
    height: u32,
    fingerprints: Vec<Fingerprint>,
    from: u32,
    replies: usize,
    context: &mut Context,
) {
    let query = Query::Proofs { height, hash: None, fingerprints: fingerprints.clone(), from };
    ask(query, Call::Proofs { height, fingerprints, from, replies }, context);
}

fn ask(query: Query, call: Call, context: &mut Context) {
    let call =
        if context.helper.is_some() { Purpose::HelpedPages(call) } else { Purpose::Pages(call) };
    let respondent = context.respondent();
    context.shared.calls.ask_instead(context.provider, respondent, query, call);
}
