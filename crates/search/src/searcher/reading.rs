//! The search of one table.
//!
//! It is complete once the table has been asked about all that the wallet watches, and each hit is explained by
//! as many distinct transactions as it counts. Most of that needs no ledger, so it is done during the catch-up.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_index::{
    BlockTable, Fingerprint, Hit, Link, Lookup, Name, Node, Request, Sketch, Table,
};
use kestrel_messages::Indexed;

use super::Wait;
use super::cover::is_recent;
use super::fetcher::{Fetcher, Task, callable};
use super::job::Job;
use super::turn::Turn;
use crate::limits::{HIT_BYTES, MAX_UNPROVED_HITS, OPEN_BLOCKS, SHORT_GAP_BLOCKS};
use crate::searched::Side;
use crate::{Provider, ProviderKey};

#[derive(Default)]
pub(super) struct Reading {
    /// In this poll.
    pub is_needed: bool,
    pub signers: BTreeSet<ProviderKey>,
    /// Those of the block's table or the sketch that is held for it.
    whole_bytes: usize,
    /// Sorted. They are all answered unless a lookup is under way.
    asked: Vec<Fingerprint>,
    /// How many deposit keys the wallet had when those were last asked about.
    asked_deposits: usize,
    lookup: Option<Lookup>,
    /// Sorted, and so by height.
    hits: Vec<Hit>,
    /// The heights whose hits were not explained when they were last looked at.
    open: BTreeSet<u32>,
}

/// Why the search of a table is not complete.
#[derive(Clone, Copy)]
pub(super) enum Hindrance {
    Wait(Wait),
    /// None of its signers has opened it in time.
    Unopened(Wait),
    /// Nobody has given the proofs or the block for a hit at this height.
    Unproved(Wait, u32),
    /// A block has fewer transactions than the table counts.
    False,
}

impl From<Wait> for Hindrance {
    fn from(wait: Wait) -> Self {
        Self::Wait(wait)
    }
}

impl Reading {
    /// About the memory that its signers can make it take.
    pub fn bytes(&self) -> usize {
        self.whole_bytes + self.hits.len() * HIT_BYTES
    }

    pub fn request(&self) -> Option<Request> {
        self.lookup.as_ref()?.request()
    }

    /// Gives the number of hits. None unless `opening` answers the request.
    pub fn accept(&mut self, opening: &[u8]) -> Option<usize> {
        let hits = self.lookup.as_mut()?.accept(opening)?;
        self.lookup.take_if(|lookup| lookup.is_done());
        let count = hits.len();
        self.add(hits);
        Some(count)
    }

    fn add(&mut self, hits: Vec<Hit>) {
        self.open.extend(hits.iter().map(|hit| hit.height));
        self.hits.extend(hits);
        self.hits.sort();
        self.hits.dedup();
    }

    fn hits_in(&self, heights: RangeInclusive<u32>) -> &[Hit] {
        let rest = &self.hits[self.hits.partition_point(|it| it.height < *heights.start())..];
        &rest[..rest.partition_point(|it| it.height <= *heights.end())]
    }

    fn unasked(&self, mut watched: Vec<Fingerprint>) -> Vec<Fingerprint> {
        let mut asked = self.asked.iter().peekable();
        watched.retain(|it| {
            while asked.next_if(|asked| *asked < it).is_some() {}
            asked.peek() != Some(&it)
        });
        watched
    }

    fn note_asked(&mut self, fingerprints: Vec<Fingerprint>) {
        self.asked.extend(fingerprints);
        self.asked.sort();
    }

    pub fn has_hit_at(&self, height: u32) -> bool {
        !self.hits_in(height..=height).is_empty()
    }
}

/// One table, as one job needs it.
pub(super) struct Reader<'a> {
    fetcher: &'a mut Fetcher,
    job: &'a Job,
    link: Link,
    table: Table,
    /// If not, it asks for no more of the table.
    may_grow: bool,
}

impl<'a> Reader<'a> {
    pub fn new(
        fetcher: &'a mut Fetcher,
        job: &'a Job,
        link: Link,
        may_grow: bool,
        turn: &Turn,
    ) -> Result<Self, Wait> {
        let table = match link.table(&|_: &Name| None) {
            Ok(table) => table,
            Err(_) => {
                let node = fetcher.objects.get(link.name(), job.root, turn.now)?;
                Node::decode(link, &node).expect("objects are checked").table
            }
        };
        let reading = fetcher.readings.entry(table).or_default();
        reading.is_needed = true;
        match turn.situation.pin == Some(job.root) {
            // Every provider that has indexed those blocks keeps the pinned tables.
            true => reading.signers.extend(turn.providers().map(|it| it.key)),
            false => reading.signers.extend(&job.signers),
        }
        Ok(Self { fetcher, job, link, table, may_grow })
    }

    fn reading(&mut self) -> &mut Reading {
        self.fetcher.readings.get_mut(&self.table).expect("it was made with the reader")
    }

    fn signers(&mut self, turn: &Turn) -> Vec<ProviderKey> {
        let signers = &self.reading().signers;
        callable(turn.providers().filter(|provider| signers.contains(&provider.key)))
    }

    fn unasked(&mut self, turn: &Turn) -> Vec<Fingerprint> {
        let last = self.link.range.last().min(*self.job.heights.end());
        let watched = turn.watched(last, self.fetcher.pool.spends(last));
        self.reading().unasked(watched)
    }

    fn unasked_deposits(&mut self, turn: &Turn) -> Arc<[Fingerprint]> {
        let (deposits, is_later) = (turn.wallet.watched_deposits(), self.job.side == Side::Later);
        let is_new = is_later && deposits.len() > self.reading().asked_deposits;
        if is_new { deposits } else { Arc::default() }
    }

    /// Asks for whatever is lacking. What earlier tables turn up must be looked for too, so a table is
    /// asked again only once it `is_next`.
    pub fn advance(&mut self, is_next: bool, turn: &Turn) -> Result<(), Hindrance> {
        // A restore's larger tables show a provider every key, so a sketch would hide nothing.
        let has_sketch = is_recent(*self.job.heights.start(), self.job.root);
        let whole = self.table.whole().filter(|_| has_sketch || self.link.range.is_block());
        let whole = whole.map(|name| match self.may_grow || self.fetcher.objects.has(&name) {
            true => self.fetcher.objects.get(name, self.job.root, turn.now),
            false => Err(Wait::on_ledger()),
        });
        if let Some(Ok(bytes)) = &whole {
            self.reading().whole_bytes = bytes.len();
        }
        self.prove(self.job.heights.clone(), is_next, turn)?;
        if !self.may_grow {
            return Err(Wait::on_ledger().into());
        }
        if self.reading().lookup.is_none() {
            if !is_next && !self.reading().asked.is_empty() {
                return Err(Wait::on_ledger().into());
            }
            let (whole, unasked) = (whole.transpose()?, self.unasked(turn));
            let deposits = self.unasked_deposits(turn);
            if unasked.is_empty() && deposits.is_empty() {
                return Ok(());
            }
            let (link, table, reading) = (self.link, self.table, self.reading());
            let sought = match whole {
                Some(bytes) if link.range.is_block() => {
                    let table = BlockTable::decode(link, &bytes).expect("objects are checked");
                    let entries = table.entries().iter().map(|entry| entry.0);
                    let paid = entries.filter(|it| deposits.binary_search(it).is_ok());
                    reading.add(table.hits(&Vec::from_iter(paid.chain(unasked.iter().copied()))));
                    Vec::new()
                }
                Some(bytes) => {
                    let sketch = Sketch::decode(table, &bytes).expect("objects are checked");
                    sketch.matches(&[&deposits[..], &unasked].concat())
                }
                None => [&deposits[..], &unasked].concat(),
            };
            reading.lookup = (!sought.is_empty()).then(|| Lookup::new(table, &sought));
            reading.note_asked(unasked);
            reading.asked_deposits = reading.asked_deposits.max(deposits.len());
        }
        let Some(request) = self.reading().request() else {
            return self.prove(self.job.heights.clone(), is_next, turn);
        };
        // Nothing else would look at false hits in blocks that the job does not need.
        if self.reading().hits.len() > MAX_UNPROVED_HITS {
            self.prove(self.link.range.heights(), false, turn)?;
        }
        let (task, signers) = (Task::Opening(self.table), self.signers(turn));
        let (range, is_unopened) = (self.link.range, self.fetcher.has_tried(task, &signers));
        // Others may have the same table under another node. Relays have what lies below a recent one.
        let offers = |it: &&Provider| {
            signers.contains(&it.key) || it.roots.iter().any(|root| root.offers(range))
        };
        let able = match is_unopened && !is_recent(range.first(), self.job.root) {
            true => callable(turn.providers().filter(offers)),
            false => signers.clone(),
        };
        let wait = self.fetcher.open(request, self.job.root, &able, turn);
        match is_unopened {
            true => Err(Hindrance::Unopened(wait)),
            false => Err(wait.into()),
        }
    }

    /// The fingerprints for which the table counts more transactions in a block than are known.
    fn unexplained(&mut self, height: u32, turn: &Turn) -> Vec<Fingerprint> {
        let known = self.fetcher.pool.counts(height, turn.wallet);
        let hits = self.reading().hits_in(height..=height).iter();
        let known = |hit: &Hit| known.get(&hit.fingerprint).copied().unwrap_or(0);
        hits.filter(|hit| known(hit) < usize::from(hit.count)).map(|it| it.fingerprint).collect()
    }

    /// Seeks proofs of the open hits at these heights, the oldest first.
    fn prove(
        &mut self,
        mut heights: RangeInclusive<u32>,
        is_next: bool,
        turn: &Turn,
    ) -> Result<(), Hindrance> {
        let (mut outcome, mut sought) = (Ok(()), 0);
        while sought < OPEN_BLOCKS
            && !heights.is_empty()
            && let Some(&height) = self.reading().open.range(heights.clone()).next()
        {
            heights = height + 1..=*heights.end();
            match self.explain(height, is_next && sought == 0, turn) {
                Ok(()) => _ = self.reading().open.remove(&height),
                Err(Hindrance::False) => return Err(Hindrance::False),
                hindered => (outcome, sought) = (outcome.and(hindered), sought + 1),
            }
        }
        outcome
    }

    /// No time-out excuses a hit. If no provider proves it, the block itself does, or shows it to be false.
    /// One block is enough for that, so only the hit that `is_next` gets one.
    fn explain(&mut self, height: u32, is_next: bool, turn: &Turn) -> Result<(), Hindrance> {
        let fingerprints = self.unexplained(height, turn);
        if fingerprints.is_empty() {
            return Ok(());
        }
        let block = self.fetcher.block_at(height, turn);
        if block.is_none() && height < turn.ledger.genesis_height() {
            return Err(self.fetcher.fetch_headers(turn).into());
        }
        // The replay of a few blocks soon shows most of the wallet's transactions, and tells nobody of them.
        let is_far = turn.goal() >= self.job.heights.start() + SHORT_GAP_BLOCKS;
        if block.is_none()
            && !(is_far && !turn.is_ready && self.fetcher.pool.has_room_for_unverified())
        {
            return Err(Wait::on_ledger().into());
        }
        let signers = self.signers(turn);
        let wait = self.fetcher.prove((height, &fingerprints), &signers, turn);
        let is_last_resort = is_next
            && self.job.is_on_chain(self.link, turn) == Some(true)
            && self.fetcher.has_tried(Task::Proofs(height), &callable(turn.providers()));
        let Some(block) = block.filter(|_| is_last_resort) else { return Err(wait.into()) };
        let raw = match self.fetcher.objects.get(Name::Block(block), self.job.root, turn.now) {
            Ok(raw) => raw,
            Err(Wait { has_failed: true, .. }) => return Err(Hindrance::Unproved(wait, height)),
            Err(_) => return Err(Wait { has_failed: false, ..wait }.into()),
        };
        let whole = Indexed::fetched(&raw, block.hash).expect("objects are checked");
        let proofs = whole.all_proofs(&fingerprints);
        self.fetcher.pool.add((height, whole.header()), true, &proofs, turn.wallet);
        if self.unexplained(height, turn).is_empty() { Ok(()) } else { Err(Hindrance::False) }
    }

    /// Gives the wallet the job's transactions from this table, oldest first, and looks again for whatever they
    /// make it watch. Once that is done, it says whether the table's other blocks are explained too.
    pub fn finish(&mut self, turn: &mut Turn) -> Result<bool, Hindrance> {
        self.advance(true, turn)?;
        loop {
            // What explained a hit may since have proved to be invented, or have left the chain.
            let reading = self.reading();
            reading.open.extend(reading.hits.iter().map(|hit| hit.height));
            self.advance(true, turn)?;
            let heights = self.job.heights.clone();
            let hits = self.reading().hits_in(heights).iter();
            for height in BTreeSet::from_iter(hits.map(|hit| hit.height)) {
                if let Some((header, proofs)) = self.fetcher.pool.news(height, turn.wallet) {
                    turn.take_in((height, &header), proofs).ok_or(Wait::on_ledger())?;
                }
            }
            if self.unasked(turn).is_empty() {
                let earlier = self.job.lowest..*self.job.heights.start();
                let open = self.reading().open.clone().into_iter();
                return Ok(open
                    .filter(|it| earlier.contains(it))
                    .all(|it| self.is_known(it, turn)));
            }
        }
    }

    /// Whether the wallet itself has all that the table counts in a block.
    fn is_known(&mut self, height: u32, turn: &Turn) -> bool {
        self.fetcher.pool.news(height, turn.wallet).is_none()
            && self.unexplained(height, turn).is_empty()
    }
}
