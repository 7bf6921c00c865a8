//! The sides of a partition that a host has been on.

use crate::Millis;

/// Each move, with its time. Every host begins on side 0.
#[derive(Clone, Default)]
pub(super) struct Route(Vec<(Millis, u8)>);

impl Route {
    pub fn move_to(&mut self, side: u8, at: Millis) {
        self.0.push((at, side));
    }

    /// When the two hosts last came together again, after they had been apart for at least `span`.
    pub fn last_reunion(&self, other: &Route, span: Millis) -> Option<Millis> {
        let mut moments: Vec<_> = self.0.iter().chain(&other.0).map(|&(at, _)| at).collect();
        moments.sort_unstable();
        let (mut parted, mut reunion) = (None, None);
        for at in moments {
            if self.side_at(at) != other.side_at(at) {
                parted.get_or_insert(at);
            } else if parted.take().is_some_and(|parted| at >= parted + span) {
                reunion = Some(at);
            }
        }
        reunion
    }

    fn side_at(&self, at: Millis) -> u8 {
        self.0.iter().rfind(|&&(since, _)| since <= at).map_or(0, |&(_, side)| side)
    }
}
