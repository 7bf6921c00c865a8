//! The protocol as one state machine.

use std::sync::Arc;
use std::time::Duration;

use crate::{Config, Input, Now, Output, ProviderReport, Resume, Stats, Verifier};

pub struct Machine {}

impl Machine {
    pub fn new(_config: Config, _resume: Resume, _verifier: Arc<dyn Verifier>, _now: Now) -> Self {
        todo!()
    }

    /// Takes one input. Give all that are ready, then call [`Machine::poll`] until it returns `None`.
    pub fn handle(&mut self, _now: Now, _input: Input) {
        todo!()
    }

    pub fn poll(&mut self) -> Option<Output> {
        todo!()
    }

    /// The elapsed time at which to give [`Input::Tick`]. Read it after polling.
    pub fn deadline(&self) -> Duration {
        todo!()
    }

    pub fn providers(&self) -> Vec<ProviderReport> {
        todo!()
    }

    pub fn stats(&self) -> Stats {
        todo!()
    }
}
