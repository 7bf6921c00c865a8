//! Runs a share of the hosts through one window.
//!
//! Hosts have no queues of their own, which would be cold each time that a letter came. A shard
//! keeps all letters in arrays that it reads in order, and a host's are sorted as it runs.

use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use super::letter::Letter;
use super::{Host, HostId, NEVER, Nanos, prefetch};

/// A letter due within this many windows is looked at in each. Later ones wait in a heap.
const NEAR_WINDOWS: u64 = 4;

/// What every shard needs to run one window.
pub struct Window<'a, H: Host> {
    pub start: Nanos,
    pub end: Nanos,
    pub look_ahead: Nanos,
    pub world: &'a H::World,
}

/// What one thread works with, whichever shard it runs. It stays in that thread's cache.
pub struct Desk<E> {
    /// What it has sent in this window, by the receiver's shard.
    pub mail: Vec<Vec<Letter<E>>>,
    /// The shard's letters of this window, each with the index of another to the same host.
    due: Vec<(Option<Letter<E>>, Option<u32>)>,
    /// The places of the hosts that run in this window.
    turns: Vec<usize>,
    /// The running host's letters.
    queue: BinaryHeap<Letter<E>>,
    /// The letters that are not due in this window, until the shard takes them back.
    kept: Vec<Letter<E>>,
    /// The earliest of the letters that the shard has sent or kept.
    earliest: Nanos,
}

impl<E> Desk<E> {
    pub fn new(shards: usize) -> Self {
        Self {
            mail: (0..shards).map(|_| Vec::new()).collect(),
            due: Vec::new(),
            turns: Vec::new(),
            queue: BinaryHeap::new(),
            kept: Vec::new(),
            earliest: NEVER,
        }
    }

    fn keep(&mut self, letter: Letter<E>) {
        self.earliest = self.earliest.min(letter.at);
        self.kept.push(letter);
    }
}

/// A host's handle on the simulation while it runs.
pub struct Context<'a, H: Host> {
    pub now: Nanos,
    pub id: HostId,
    pub world: &'a H::World,
    window: &'a Window<'a, H>,
    written: &'a mut u64,
    desk: &'a mut Desk<H::Event>,
    notes: &'a mut Vec<(Nanos, HostId, H::Note)>,
}

impl<H: Host> Context<'_, H> {
    /// Gives `event` to this host at `at`.
    pub fn schedule(&mut self, at: Nanos, event: H::Event) {
        let letter = self.write(self.id, at.max(self.now), event);
        if letter.at < self.window.end {
            self.desk.queue.push(letter);
        } else {
            self.desk.keep(letter);
        }
    }

    /// Gives `event` to another host at `at`, which is at least the look-ahead away.
    pub fn send(&mut self, to: HostId, at: Nanos, event: H::Event) {
        assert!(at >= self.now + self.window.look_ahead, "an event outran the look-ahead");
        let letter = self.write(to, at, event);
        let shard = to as usize % self.desk.mail.len();
        self.desk.mail[shard].push(letter);
        self.desk.earliest = self.desk.earliest.min(at);
    }

    pub fn note(&mut self, note: H::Note) {
        self.notes.push((self.now, self.id, note));
    }

    fn write(&mut self, to: HostId, at: Nanos, event: H::Event) -> Letter<H::Event> {
        *self.written += 1;
        Letter { at, from: self.id, count: *self.written, to, event }
    }
}

/// Every host whose id leaves one remainder, so that neighbours (the providers, or the nodes that
/// start together) spread over the threads.
pub struct Shard<H: Host> {
    index: usize,
    shards: usize,
    /// Each with the number of letters that it has written.
    hosts: Vec<(H, u64)>,
    /// When each host next runs. It is apart from the hosts so that a window can scan it quickly.
    wakes: Vec<Nanos>,
    /// Where each host's letters of this window begin on the desk.
    first: Vec<Option<u32>>,
    /// What each thread sent here in the last window.
    pub inboxes: Vec<Vec<Letter<H::Event>>>,
    near: Vec<Letter<H::Event>>,
    far: BinaryHeap<Letter<H::Event>>,
    pub notes: Vec<(Nanos, HostId, H::Note)>,
    pub steps: u64,
}

impl<H: Host> Shard<H> {
    pub fn new(index: usize, shards: usize, threads: usize) -> Self {
        Self {
            index,
            shards,
            hosts: Vec::new(),
            wakes: Vec::new(),
            first: Vec::new(),
            inboxes: (0..threads).map(|_| Vec::new()).collect(),
            near: Vec::new(),
            far: BinaryHeap::new(),
            notes: Vec::new(),
            steps: 0,
        }
    }

    pub fn add(&mut self, host: H) {
        self.wakes.push(host.alarm());
        self.first.push(None);
        self.hosts.push((host, 0));
    }

    pub fn host(&self, id: HostId) -> &H {
        &self.hosts[id as usize / self.shards].0
    }

    pub fn inject(&mut self, letter: Letter<H::Event>) {
        self.far.push(letter);
    }

    /// Runs the window, and returns the earliest time at which this shard knows of more work.
    pub fn run(&mut self, window: &Window<'_, H>, desk: &mut Desk<H::Event>) -> Nanos {
        self.sort_letters(window, desk);
        desk.turns.clear();
        desk.turns.extend((0..self.wakes.len()).filter(|&place| self.wakes[place] < window.end));
        for turn in 0..desk.turns.len() {
            let ahead = |turns: usize| Some(&self.hosts[*desk.turns.get(turn + turns)?]);
            ahead(2).into_iter().for_each(prefetch);
            ahead(1).into_iter().for_each(|(host, _)| host.warm());
            self.run_host(desk.turns[turn], window, desk);
        }
        desk.due.clear();
        let horizon = window.end.saturating_add(NEAR_WINDOWS * window.look_ahead);
        for letter in desk.kept.drain(..) {
            match letter.at < horizon {
                true => self.near.push(letter),
                false => self.far.push(letter),
            }
        }
        let letters = std::mem::replace(&mut desk.earliest, NEVER)
            .min(self.far.peek().map_or(NEVER, |letter| letter.at));
        self.wakes.iter().copied().fold(letters, Nanos::min)
    }

    /// Puts the window's letters on the desk, and wakes their hosts.
    fn sort_letters(&mut self, window: &Window<'_, H>, desk: &mut Desk<H::Event>) {
        let mut sort = |letter: Letter<H::Event>| {
            if letter.at >= window.end {
                return desk.keep(letter);
            }
            let place = letter.to as usize / self.shards;
            self.wakes[place] = window.start;
            let next = self.first[place].replace(desk.due.len() as u32);
            desk.due.push((Some(letter), next));
        };
        self.inboxes.iter().for_each(|inbox| prefetch(&inbox[..inbox.len().min(4)]));
        for letters in self.inboxes.iter_mut().chain([&mut self.near]) {
            letters.drain(..).for_each(&mut sort);
        }
        while let Some(letter) = self.far.peek_mut().filter(|letter| letter.at < window.end) {
            sort(PeekMut::pop(letter));
        }
    }

    fn run_host(&mut self, place: usize, window: &Window<'_, H>, desk: &mut Desk<H::Event>) {
        let mut index = self.first[place].take();
        while let Some((letter, next)) = index.map(|index| &mut desk.due[index as usize]) {
            desk.queue.extend(letter.take());
            index = *next;
        }
        let (host, written) = &mut self.hosts[place];
        let mut context = Context {
            now: window.start,
            id: (place * self.shards + self.index) as HostId,
            world: window.world,
            window,
            written,
            desk,
            notes: &mut self.notes,
        };
        loop {
            let event_at = context.desk.queue.peek().map_or(NEVER, |letter| letter.at);
            let alarm_at = host.alarm();
            let at = event_at.min(alarm_at);
            if at >= window.end {
                return self.wakes[place] = alarm_at;
            }
            context.now = context.now.max(at);
            self.steps += 1;
            if event_at > alarm_at {
                host.on_alarm(&mut context);
            } else if let Some(letter) = context.desk.queue.pop() {
                host.on_event(letter.event, &mut context);
            }
        }
    }
}
