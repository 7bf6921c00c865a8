//! What the scenario's steps have done to a host.

use crate::{HostEvent, Lie, Lying};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Power {
    Off,
    Frozen,
    On,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Condition {
    pub power: Power,
    pub side: u8,
    pub disk_full: bool,
    pub lying: Option<Box<Lying>>,
}

impl Condition {
    pub fn new(power: Power) -> Self {
        Condition { power, side: 0, disk_full: false, lying: None }
    }

    pub fn apply(&mut self, event: &HostEvent) {
        use HostEvent::*;
        match (event, self.power) {
            (Start {}, Power::Off) | (Resume {} | Wake {}, Power::Frozen) => self.power = Power::On,
            (Stop {} | Kill {} | PowerLoss {}, _) => self.power = Power::Off,
            (Pause {} | Sleep {}, Power::On) => self.power = Power::Frozen,
            (Partition { side }, _) => self.side = *side,
            (Heal {}, _) => self.side = 0,
            (FillDisk {}, _) => self.disk_full = true,
            (FreeDisk {}, _) => self.disk_full = false,
            (Lie(lying), _) => self.lying = Some(Box::new(lying.clone())),
            (Honest {}, _) => self.lying = None,
            _ => {}
        }
    }

    /// Whether it runs and has no fault of its own.
    pub fn is_sound(&self) -> bool {
        self.power == Power::On && !self.disk_full && self.lying.is_none()
    }

    /// The lies that it tells to at least some peers.
    pub fn lies(&self) -> &[Lie] {
        self.lying.as_ref().map_or(&[], |lying| &lying.lies)
    }

    pub fn tells_everyone(&self, lie: Lie) -> bool {
        self.lying.as_ref().is_some_and(|lying| lying.toward >= 1.0 && lying.lies.contains(&lie))
    }
}
