//! The machine with its tap and its clock.
//!
//! Connections share the machine's thread, so they call it directly. No queue lies between a socket and the
//! machine, and a peer that sends faster than the machine works is held back by flow control.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use kestrel_network::Roster;
use kestrel_protocol::{
    Input, Machine, NoTap, Now, Output, Presence, ProviderSet, Records, Rules, Tap,
};

use crate::clock::now;
use crate::limits::{CLOCKS_AGREE_WITHIN, LEASE};
use crate::{Handle, Report};

pub struct Engine {
    handle: Handle,
    machine: RefCell<(Machine, Box<dyn Tap>)>,
    /// The latest time that the machine may have been told.
    now: Cell<Now>,
    /// The same by a clock that stops in sleep.
    awake: Cell<Instant>,
    /// `None` from an input until the last output that it led to has been taken.
    deadline: Cell<Option<Duration>>,
    woke: Cell<bool>,
    stir: Waker,
}

impl Engine {
    pub fn new(handle: Handle, machine: Machine, tap: Box<dyn Tap>, now: Now, stir: Waker) -> Self {
        let machine = RefCell::new((machine, tap));
        Self {
            awake: Cell::new(handle.clock().awake()),
            handle,
            machine,
            now: Cell::new(now),
            deadline: Cell::new(None),
            woke: Cell::new(false),
            stir,
        }
    }

    /// Gives an input from outside the session's loop, and has that loop collect the outputs.
    pub fn input(&self, input: Input) {
        self.handle(input);
        self.stir.wake_by_ref();
    }

    /// Gives an input. The caller collects the outputs.
    pub fn handle(&self, input: Input) {
        self.read_clock();
        self.give(input);
    }

    /// Reads the clock, tells the machine if the process has slept, and ticks unless it is at rest.
    pub fn keep_time(&self) {
        self.read_clock();
        if self.deadline() <= self.elapsed() {
            self.give(Input::Tick);
        }
    }

    fn read_clock(&self) {
        let before = self.now.replace(now(self.handle.clock()));
        let gap = self.now.get().gap_since(before);
        let awake_before = self.awake.replace(self.handle.clock().awake());
        if gap >= LEASE {
            self.woke.set(true);
            let elapsed = self.elapsed().saturating_sub(before.elapsed);
            let counted = elapsed.min(self.awake.get() - awake_before);
            let is_stall = gap <= counted + CLOCKS_AGREE_WITHIN;
            tracing::info!(seconds = gap.as_secs(), is_stall, "woke from sleep or a pause");
            self.give(if is_stall { Input::Stalled } else { Input::Woke });
        }
    }

    fn give(&self, input: Input) {
        let (machine, tap) = &mut *self.machine.borrow_mut();
        tap.handle(machine, self.now.get(), input);
        self.deadline.set(None);
    }

    pub fn change_roster(&self, rules: Rules, records: Records) {
        self.machine.borrow_mut().0.change_roster(Arc::new(rules), records);
        self.deadline.set(None);
    }

    /// Most turns are QUIC's alone, and then the machine is not run.
    pub fn poll(&self) -> Option<Output> {
        if self.deadline.get().is_some() {
            return None;
        }
        let (machine, tap) = &mut *self.machine.borrow_mut();
        let output = tap.poll(machine, self.now.get());
        self.deadline.set(output.is_none().then(|| tap.deadline(machine)));
        output
    }

    pub fn deadline(&self) -> Duration {
        self.deadline.get().unwrap_or_default()
    }

    /// When the clock was last read.
    pub fn now(&self) -> Now {
        self.now.get()
    }

    pub fn elapsed(&self) -> Duration {
        self.now.get().elapsed
    }

    /// Whether the process has slept since this was last asked.
    pub fn take_woke(&self) -> bool {
        self.woke.take()
    }

    pub fn report(&self, roster: Arc<Roster>) -> Report {
        let (machine, _) = &*self.machine.borrow();
        Report {
            roster,
            providers: machine.providers(),
            stats: machine.stats(),
            calls: machine.call_counts(),
            frontier: machine.frontier(),
            observations: machine.observations(),
        }
    }

    pub fn expected_providers(&self) -> ProviderSet {
        let rows = self.machine.borrow().0.providers().into_iter();
        rows.filter(|row| row.presence == Presence::Expected).map(|row| row.provider).collect()
    }

    pub fn take_tap(&self) -> Box<dyn Tap> {
        std::mem::replace(&mut self.machine.borrow_mut().1, Box::new(NoTap))
    }
}
