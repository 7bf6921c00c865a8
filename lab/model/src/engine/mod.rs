//! A parallel discrete-event engine whose result does not depend on the number of threads.
//!
//! No event takes less than the *look-ahead* to get from one host to another. So within a window
//! of that length no host can affect any other, and each can run alone, on any thread. A host
//! takes its events in the order of (time, sender, sender's count), which no thread can change.

mod letter;
mod shard;

use std::sync::{Mutex, PoisonError};

use rayon::prelude::*;

use self::letter::Letter;
pub use self::shard::Context;
use self::shard::{Desk, Shard, Window};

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

/// Several shards to a thread, so that the threads finish a window together.
const SHARDS_PER_THREAD: usize = 12;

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

    /// The host runs next, and may [`prefetch`] what it points to.
    fn warm(&self) {}
}

/// Starts loading a value into the cache. In a large fleet every host is cold when its turn comes,
/// and waiting for its memory a line at a time would take most of the run.
pub fn prefetch<T: ?Sized>(value: &T) {
    const LINE_BYTES: usize = 64;
    const EVERY_CACHE: i32 = 0;
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value) + LINE_BYTES - 1).step_by(LINE_BYTES) {
        branches::prefetch_read_data::<_, EVERY_CACHE>(start.wrapping_add(offset));
    }
}

/// All hosts and the events between them.
pub struct Engine<H: Host> {
    shards: Vec<Shard<H>>,
    /// One for each thread.
    desks: Vec<Desk<H::Event>>,
    injected: u64,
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
        let threads = rayon::current_num_threads().min(count);
        let mut shards: Vec<_> =
            (0..count).map(|index| Shard::new(index, count, threads)).collect();
        for (id, host) in hosts.enumerate() {
            shards[id % count].add(host);
        }
        let desks = (0..threads).map(|_| Desk::new(count)).collect();
        Self { shards, desks, injected: 0, look_ahead, now: 0, next: 0 }
    }

    pub fn now(&self) -> Nanos {
        self.now
    }

    /// How many events and alarms have run.
    pub fn steps(&self) -> u64 {
        self.shards.iter().map(|shard| shard.steps).sum()
    }

    pub fn host(&self, id: HostId) -> &H {
        self.shards[id as usize % self.shards.len()].host(id)
    }

    /// Gives `event` to a host from outside the simulation.
    pub fn inject(&mut self, to: HostId, at: Nanos, event: H::Event) {
        self.injected += 1;
        let letter =
            Letter { at: at.max(self.now), from: OUTSIDE, count: self.injected, to, event };
        self.next = self.next.min(letter.at);
        let count = self.shards.len();
        self.shards[to as usize % count].inject(letter);
    }

    /// Runs everything that is due before `end`, and returns the hosts' notes in order of time.
    pub fn run_until(&mut self, end: Nanos, world: &H::World) -> Vec<(Nanos, HostId, H::Note)> {
        while self.next < end {
            self.next = self.run_window(&Window {
                start: self.next,
                end: end.min(self.next.saturating_add(self.look_ahead)),
                look_ahead: self.look_ahead,
                world,
            });
        }
        self.now = self.now.max(end);
        let mut notes = Vec::new();
        for shard in &mut self.shards {
            notes.append(&mut shard.notes);
        }
        // The sort is stable, so one host's notes of one instant keep their order.
        notes.sort_by_key(|&(at, host, _)| (at, host));
        notes
    }

    /// Returns when the next window starts.
    fn run_window(&mut self, window: &Window<'_, H>) -> Nanos {
        // Taken in order, so that the providers, which may have the most to do, start first.
        let shards = Mutex::new(self.shards.iter_mut());
        // A panic on another thread is already ending the run.
        let take = || shards.lock().unwrap_or_else(PoisonError::into_inner).next();
        let work = |desk: &mut Desk<H::Event>| {
            std::iter::from_fn(take).fold(NEVER, |next, shard| next.min(shard.run(window, desk)))
        };
        let next = match self.desks.as_mut_slice() {
            [only] => work(only),
            desks => desks.par_iter_mut().with_max_len(1).map(work).min().unwrap_or(NEVER),
        };
        for (thread, desk) in self.desks.iter_mut().enumerate() {
            for (mail, shard) in desk.mail.iter_mut().zip(&mut self.shards) {
                std::mem::swap(mail, &mut shard.inboxes[thread]);
            }
        }
        next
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

    /// Passes a count down to zero, with waits from none to many windows.
    struct Relay;

    impl Host for Relay {
        /// The count, and when it is due.
        type Event = (u64, Nanos);
        type World = ();
        type Note = u64;

        fn on_event(&mut self, (count, due): (u64, Nanos), context: &mut Context<'_, Self>) {
            assert_eq!(context.now, due);
            context.note(count);
            let Some(left) = count.checked_sub(1) else { return };
            let at = context.now + count * 37 % (12 * LOOK_AHEAD);
            match count % 2 {
                0 => context.schedule(at, (left, at)),
                _ => context.send(count as HostId % 5, at + LOOK_AHEAD, (left, at + LOOK_AHEAD)),
            }
        }

        fn on_alarm(&mut self, _: &mut Context<'_, Self>) {}

        fn alarm(&self) -> Nanos {
            NEVER
        }
    }

    #[test]
    fn near_and_far_events_each_come_once_and_on_time() {
        let mut engine = Engine::with_shards((0..5).map(|_| Relay), LOOK_AHEAD, 3);
        engine.inject(0, 1_000, (2_000, 1_000));
        let counts = engine.run_until(NEVER, &()).into_iter().map(|(.., count)| count);
        assert!(counts.eq((0..=2_000).rev()));
    }
}
