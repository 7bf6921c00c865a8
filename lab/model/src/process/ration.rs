//! When a provider's ration lets it begin on an answer. It has the product's lanes, and serves each in order.

use kestrel_messages::limits::{INDEX_RATE, RATION_BURST};
use kestrel_messages::ration::Kind;

use crate::engine::Nanos;
use crate::world::SECOND;

#[derive(Default)]
pub struct Ration {
    /// When each call that waits in a lane has its turn.
    turns: [Vec<Nanos>; Kind::ALL.len()],
    /// Until when each lane's own rate is spent, and the whole one.
    spent_until: [Nanos; Kind::ALL.len()],
    whole_spent_until: Nanos,
}

impl Ration {
    /// None if too many calls are waiting.
    pub fn turn(&mut self, kind: Kind, bytes: usize, now: Nanos) -> Option<Nanos> {
        let (turns, own) = (&mut self.turns[kind as usize], &mut self.spent_until[kind as usize]);
        turns.retain(|&turn| turn > now);
        (turns.len() < kind.waiting()).then_some(())?;
        let awaited = if kind.own_rate().is_some() { *own } else { self.whole_spent_until };
        let turn = awaited.saturating_sub(RATION_BURST.as_nanos() as Nanos).max(now);
        let spend =
            |until: &mut Nanos, rate| *until = now.max(*until) + bytes as u64 * SECOND / rate;
        kind.own_rate().into_iter().for_each(|rate| spend(own, rate));
        if kind.pays_whole() {
            spend(&mut self.whole_spent_until, INDEX_RATE);
        }
        turns.push(turn);
        Some(turn)
    }
}
