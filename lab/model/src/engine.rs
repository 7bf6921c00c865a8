//! A parallel discrete-event engine whose result does not depend on the number of threads.
//!
//! No event takes less than the *look-ahead* to get from one host to another. So within a window
//! of that length no host can affect any other, and each can run alone, on any thread. A host
//! takes its events in the order of (time, sender, sender's count), which no thread can change.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::sync::Mutex;

use rayon::prelude::*;

/// Simulated time, in nanoseconds from the start of the run.
pub type Nanos = u64;

/// A time that never comes.
pub const NEVER: Nanos = Nanos::MAX;

/// A host's place in the engine.
pub type HostId = u32;

/// The sender of events that come from outside the hosts.
const OUTSIDE: HostId = HostId::MAX;

/// Fewer hosts than this in a shard are not worth waking a thread for.
const MIN_SHARD_HOSTS: usize = 16;

/// Several shards to a thread, so that a busy shard does not leave the other threads idle.
const SHARDS_PER_THREAD: usize = 4;

/// An idle host keeps room for this many events; a burst's room is given back.
const IDLE_QUEUE_EVENTS: usize = 16;

/// One simulated machine.
pub trait Host: Send + Sized {
    /// What hosts send to each other and to themselves.
    type Event: Send;
    /// What all hosts may read. It changes only between calls of [`Engine::run_until`].
    type World: Sync;
    /// What a host tells the caller of [`Engine::run_until`].
    type Note: Send;

    fn on_event(&mut self, event: Self::Event, context: &mut Context<'_, Self>);

    /// Called at [`Host::alarm`], which must move on.
    fn on_alarm(&mut self, context: &mut Context<'_, Self>);

    /// When the host next wants to run without an event, or [`NEVER`].
    fn alarm(&self) -> Nanos;
}

/// A host's handle on the simulation while it runs.
pub struct Context<'a, H: Host> {
    pub now: Nanos,
    pub id: HostId,
    pub world: &'a H::World,
    look_ahead: Nanos,
    queue: &'a mut Queue<H::Event>,
    outbox: &'a mut Outbox<H>,
}

impl<H: Host> Context<'_, H> {
    /// Gives `event` to this host at `at`.
    pub fn schedule(&mut self, at: Nanos, event: H::Event) {
        let letter = self.queue.stamp(self.id, at.max(self.now), event);
        self.queue.letters.push(letter);
    }

    /// Gives `event` to another host at `at`, which is at least the look-ahead away.
    pub fn send(&mut self, to: HostId, at: Nanos, event: H::Event) {
        assert!(at >= self.now + self.look_ahead, "an event outran the look-ahead");
        let letter = self.queue.stamp(self.id, at, event);
        let shard = to as usize % self.outbox.by_shard.len();
        self.outbox.by_shard[shard].push((to, letter));
        self.outbox.earliest = self.outbox.earliest.min(at);
    }

    pub fn note(&mut self, note: H::Note) {
        self.outbox.notes.push((self.now, self.id, note));
    }
}

struct Letter<E> {
    at: Nanos,
    from: HostId,
    count: u64,
    event: E,
}

impl<E> Ord for Letter<E> {
    /// Reversed, so that the heap gives the earliest first.
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.from, other.count).cmp(&(self.at, self.from, self.count))
    }
}

impl<E> PartialOrd for Letter<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Letter<E> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<E> Eq for Letter<E> {}

struct Queue<E> {
    letters: BinaryHeap<Letter<E>>,
    stamped: u64,
}

impl<E> Queue<E> {
    fn new() -> Self {
        Self { letters: BinaryHeap::new(), stamped: 0 }
    }

    fn stamp(&mut self, from: HostId, at: Nanos, event: E) -> Letter<E> {
        self.stamped += 1;
        Letter { at, from, count: self.stamped, event }
    }

    fn next_at(&self) -> Nanos {
        self.letters.peek().map_or(NEVER, |letter| letter.at)
    }
}

type Mail<E> = Vec<(HostId, Letter<E>)>;

struct Outbox<H: Host> {
    by_shard: Vec<Mail<H::Event>>,
    earliest: Nanos,
    notes: Vec<(Nanos, HostId, H::Note)>,
}

/// Every host whose id leaves one remainder, so that neighbours (the providers, or the nodes that
/// start together) spread over the threads.
struct Shard<H: Host> {
    index: usize,
    hosts: Vec<(H, Queue<H::Event>)>,
    /// When each host next runs. It is apart from the hosts so that a window can scan it quickly.
    due: Vec<Nanos>,
    outbox: Outbox<H>,
    steps: u64,
}

/// What every shard needs to run one window.
struct Window<'a, H: Host> {
    start: Nanos,
    end: Nanos,
    look_ahead: Nanos,
    world: &'a H::World,
    inboxes: &'a [Mutex<Mail<H::Event>>],
}

impl<H: Host> Shard<H> {
    /// Runs the window, and returns the earliest time at which this shard knows of more work.
    fn run(&mut self, window: &Window<'_, H>) -> Nanos {
        let shards = window.inboxes.len();
        // This may include mail sent during this window, which is harmless: it is due after it.
        let mail = std::mem::take(&mut *lock(&window.inboxes[self.index]));
        for (to, letter) in mail {
            self.deliver(to as usize / shards, letter);
        }
        let mut next = NEVER;
        for place in 0..self.due.len() {
            if self.due[place] < window.end {
                self.due[place] = self.run_host(place, window);
            }
            next = next.min(self.due[place]);
        }
        let sent_at = std::mem::replace(&mut self.outbox.earliest, NEVER);
        if sent_at != NEVER {
            for (mail, inbox) in self.outbox.by_shard.iter_mut().zip(window.inboxes) {
                if !mail.is_empty() {
                    lock(inbox).append(mail);
                }
            }
        }
        next.min(sent_at)
    }

    fn deliver(&mut self, place: usize, letter: Letter<H::Event>) {
        self.due[place] = self.due[place].min(letter.at);
        self.hosts[place].1.letters.push(letter);
    }

    fn run_host(&mut self, place: usize, window: &Window<'_, H>) -> Nanos {
        let (host, queue) = &mut self.hosts[place];
        let mut context = Context {
            now: window.start,
            id: (place * window.inboxes.len() + self.index) as HostId,
            world: window.world,
            look_ahead: window.look_ahead,
            queue,
            outbox: &mut self.outbox,
        };
        loop {
            let (event_at, alarm_at) = (context.queue.next_at(), host.alarm());
            let at = event_at.min(alarm_at);
            if at >= window.end {
                if context.queue.letters.len() < IDLE_QUEUE_EVENTS / 2 {
                    context.queue.letters.shrink_to(IDLE_QUEUE_EVENTS);
                }
                return at;
            }
            context.now = context.now.max(at);
            self.steps += 1;
            if event_at > alarm_at {
                host.on_alarm(&mut context);
            } else if let Some(letter) = context.queue.letters.pop() {
                host.on_event(letter.event, &mut context);
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    // A panic on another thread is already ending the run.
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// All hosts and the events between them.
pub struct Engine<H: Host> {
    shards: Vec<Shard<H>>,
    inboxes: Vec<Mutex<Mail<H::Event>>>,
    outside: Queue<H::Event>,
    look_ahead: Nanos,
    now: Nanos,
    /// Nothing is due before this.
    next: Nanos,
}

impl<H: Host> Engine<H> {
    /// Hosts get the ids 0, 1, 2 and so on. Large fleets run on the current rayon pool.
    pub fn new(hosts: impl ExactSizeIterator<Item = H>, look_ahead: Nanos) -> Self {
        let most = rayon::current_num_threads() * SHARDS_PER_THREAD;
        let shards = (hosts.len() / MIN_SHARD_HOSTS).clamp(1, most);
        Self::with_shards(hosts, look_ahead, shards)
    }

    fn with_shards(hosts: impl Iterator<Item = H>, look_ahead: Nanos, count: usize) -> Self {
        assert!(look_ahead > 0, "time cannot move without a look-ahead");
        let mut shards: Vec<Shard<H>> = (0..count)
            .map(|index| Shard {
                index,
                hosts: Vec::new(),
                due: Vec::new(),
                outbox: Outbox {
                    by_shard: (0..count).map(|_| Vec::new()).collect(),
                    earliest: NEVER,
                    notes: Vec::new(),
                },
                steps: 0,
            })
            .collect();
        for (id, host) in hosts.enumerate() {
            let shard = &mut shards[id % count];
            shard.due.push(host.alarm());
            shard.hosts.push((host, Queue::new()));
        }
        let inboxes = (0..count).map(|_| Mutex::default()).collect();
        Self { shards, inboxes, outside: Queue::new(), look_ahead, now: 0, next: 0 }
    }

    pub fn now(&self) -> Nanos {
        self.now
    }

    /// How many events and alarms have run.
    pub fn steps(&self) -> u64 {
        self.shards.iter().map(|shard| shard.steps).sum()
    }

    pub fn host(&self, id: HostId) -> &H {
        let count = self.shards.len();
        &self.shards[id as usize % count].hosts[id as usize / count].0
    }

    /// Gives `event` to a host from outside the simulation.
    pub fn inject(&mut self, to: HostId, at: Nanos, event: H::Event) {
        let letter = self.outside.stamp(OUTSIDE, at.max(self.now), event);
        self.next = self.next.min(letter.at);
        let count = self.shards.len();
        self.shards[to as usize % count].deliver(to as usize / count, letter);
    }

    /// Runs everything that is due before `end`, and returns the hosts' notes in order of time.
    pub fn run_until(&mut self, end: Nanos, world: &H::World) -> Vec<(Nanos, HostId, H::Note)> {
        while self.next < end {
            let window = Window {
                start: self.next,
                end: end.min(self.next.saturating_add(self.look_ahead)),
                look_ahead: self.look_ahead,
                world,
                inboxes: &self.inboxes,
            };
            self.next = match self.shards.as_mut_slice() {
                [only] => only.run(&window),
                shards => {
                    let shards = shards.par_iter_mut().with_max_len(1);
                    shards.map(|shard| shard.run(&window)).min().unwrap_or(NEVER)
                }
            };
        }
        self.now = self.now.max(end);
        let mut notes = Vec::new();
        for shard in &mut self.shards {
            notes.append(&mut shard.outbox.notes);
        }
        // The sort is stable, so one host's notes of one instant keep their order.
        notes.sort_by_key(|&(at, host, _)| (at, host));
        notes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOK_AHEAD: Nanos = 40;
    const HOSTS: u64 = 500;

    /// Folds all that it hears, in order, into a digest that decides whom it calls next and when.
    struct Gossip {
        digest: u64,
        alarm: Nanos,
    }

    impl Host for Gossip {
        type Event = u64;
        type World = ();
        type Note = u64;

        fn on_event(&mut self, word: u64, context: &mut Context<'_, Self>) {
            self.digest = (self.digest ^ word ^ context.now).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let draw = self.digest >> 32;
            context.note(self.digest);
            if draw.is_multiple_of(5) {
                context.schedule(context.now + 1 + draw % 3, self.digest);
            } else {
                let at = context.now + LOOK_AHEAD + draw % 7;
                context.send((draw % HOSTS) as HostId, at, self.digest);
            }
        }

        fn on_alarm(&mut self, context: &mut Context<'_, Self>) {
            self.alarm = if context.now < 300 { context.now + 100 } else { NEVER };
            self.on_event(u64::from(context.id), context);
        }

        fn alarm(&self) -> Nanos {
            self.alarm
        }
    }

    fn history(shards: usize, stride: usize) -> Vec<(Nanos, HostId, u64)> {
        let hosts = (0..HOSTS).map(|id| Gossip { digest: id, alarm: id % 9 });
        let mut engine = Engine::with_shards(hosts, LOOK_AHEAD, shards);
        engine.inject(7, 55, 1);
        (0..=2_000).step_by(stride).flat_map(|end| engine.run_until(end, &())).collect()
    }

    #[test]
    fn history_depends_on_neither_shards_nor_pauses() {
        let alone = history(1, 2_000);
        assert!(alone.len() > 50_000);
        assert!(alone.is_sorted_by_key(|&(at, ..)| at));
        assert_eq!(history(7, 2_000), alone);
        assert_eq!(history(32, 25), alone);
    }
}
