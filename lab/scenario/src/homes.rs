//! The home world: uneven lines that lose packets, behind ordinary routers.

use std::{collections::BTreeMap, fmt, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{Line, file::Mistake};

/// As many as a roster may list.
pub(crate) const MAX_MONITORS: u32 = 3;

/// What a home's router lets through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Router {
    /// Anyone can dial the node, over TCP or UDP.
    Open,
    /// It forwards a port when the node asks. Until then it is [`Router::Punchable`].
    Mapping,
    /// It keeps one outside UDP port, and admits datagrams from wherever the node has sent one.
    Punchable,
    /// It picks a new outside port for each destination, so only replies get in.
    RandomPorts,
    /// It drops all UDP, and all incoming TCP.
    NoUdp,
}

impl Router {
    /// Whether its node can be called at all, if need be after mapping a port or punching a hole.
    pub fn lets_callers_in(self) -> bool {
        !matches!(self, Router::RandomPorts | Router::NoUdp)
    }
}

impl fmt::Display for Router {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// The congestion control of every kernel's TCP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Tcp {
    #[default]
    Cubic,
    Bbr,
}

/// Whether every node has a wallet in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Wallets {
    /// Only the traders have one, and waits end with the ledger.
    Traders,
    /// A wait ends only once the node's wallet has given its tokens and its base coin as well.
    Everyone,
}

/// What holds for every host of a home world.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Homes {
    pub tcp: Tcp,
    pub wallets: Wallets,
    /// The names of the lines.
    pub lines: Vec<String>,
}

/// One node's place in a home world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    /// An index into [`Homes::lines`]. A `line` step leaves it as it is.
    pub line: usize,
    pub router: Router,
}

/// The `[homes]` table. Its defaults are the home world.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Table {
    tcp: Tcp,
    wallets: bool,
    pub monitors: u32,
    lines: BTreeMap<String, Kind>,
    routers: BTreeMap<Router, f64>,
    /// Factors on the shares of lines and routers. The others give way in proportion.
    scale: BTreeMap<String, f64>,
}

/// One of the named lines.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Kind {
    share: f64,
    #[serde(default)]
    line: Line,
    /// The router of every such line, which counts towards that router's share.
    router: Option<Router>,
}

impl Default for Table {
    fn default() -> Self {
        let lines = [
            ("fibre", 0.15, 300.0, 100.0, 30, 0.0, None),
            ("cable", 0.50, 100.0, 20.0, 80, 0.005, None),
            ("dsl", 0.25, 30.0, 6.0, 80, 0.005, None),
            ("mobile", 0.10, 10.0, 2.0, 200, 0.02, Some(Router::RandomPorts)),
        ];
        let lines = lines.map(|(name, share, down_mbit, up_mbit, round_trip_ms, loss, router)| {
            let line = Line { down_mbit, up_mbit, round_trip_ms, loss };
            (name.to_owned(), Kind { share, line, router })
        });
        let routers = [
            (Router::Open, 0.03),
            (Router::Mapping, 0.07),
            (Router::Punchable, 0.60),
            (Router::RandomPorts, 0.25),
            (Router::NoUdp, 0.05),
        ];
        Table {
            tcp: Tcp::Cubic,
            wallets: true,
            monitors: MAX_MONITORS,
            lines: lines.into(),
            routers: routers.into(),
            scale: BTreeMap::new(),
        }
    }
}

/// Every pairing of a line with a router, each with the sum of the shares up to and including it.
pub(crate) struct Mix(Vec<(f64, Line, Home)>);

impl Table {
    pub fn homes(&self) -> Homes {
        let wallets = if self.wallets { Wallets::Everyone } else { Wallets::Traders };
        Homes { tcp: self.tcp, wallets, lines: self.lines.keys().cloned().collect() }
    }

    pub fn mix(&self, span: &Range<usize>) -> Result<Mix, Mistake> {
        Mistake::unless(self.monitors <= MAX_MONITORS, span, "a roster has up to 3 `monitors`")?;
        for name in self.scale.keys() {
            let is_router = self.routers.keys().any(|router| router.to_string() == *name);
            let message = format!("`scale` names `{name}`, which is not one line or router here");
            Mistake::unless(is_router != self.lines.contains_key(name), span, &message)?;
        }
        let lines = self.lines.iter().map(|(name, kind)| (name, kind.share));
        let lines = self.scaled("lines", lines, span)?;
        let mut routers =
            self.scaled("routers", self.routers.iter().map(|(r, s)| (r, *s)), span)?;
        for (kind, share) in self.lines.values().zip(lines.values()) {
            kind.line.check(true, span)?;
            if let Some(left) = kind.router.and_then(|router| routers.get_mut(&router)) {
                *left = (*left - share).max(0.0);
            }
        }

        let left: f64 = routers.values().sum();
        let (mut pairings, mut sum) = (Vec::new(), 0.0);
        for (line, (kind, share)) in self.lines.values().zip(lines.values()).enumerate() {
            let parts = match kind.router {
                Some(router) => vec![(router, 1.0)],
                None => routers.iter().map(|(&&router, part)| (router, part / left)).collect(),
            };
            for (router, part) in parts.into_iter().filter(|(_, part)| share * part > 0.0) {
                sum += share * part;
                pairings.push((sum, kind.line, Home { line, router }));
            }
        }
        Ok(Mix(pairings))
    }

    /// The shares once `scale` is applied. They still add up to 1.
    fn scaled<K: Ord + fmt::Display>(
        &self,
        what: &str,
        shares: impl Iterator<Item = (K, f64)>,
        span: &Range<usize>,
    ) -> Result<BTreeMap<K, f64>, Mistake> {
        let mut shares: BTreeMap<K, f64> = shares.collect();
        let is_whole =
            |shares: &BTreeMap<K, f64>| (shares.values().sum::<f64>() - 1.0).abs() < 1e-6;
        let message = format!("the shares of the {what} must add up to 1");
        Mistake::unless(is_whole(&shares), span, &message)?;
        let factor = |key: &K| self.scale.get(&key.to_string());
        let scaled: f64 = shares.iter().filter_map(|(key, it)| Some(it * factor(key)?)).sum();
        let others: f64 = shares.iter().filter(|it| factor(it.0).is_none()).map(|it| it.1).sum();
        for (key, share) in &mut shares {
            *share *= factor(key).copied().unwrap_or((1.0 - scaled).max(0.0) / others.max(1e-9));
        }
        Mistake::unless(is_whole(&shares), span, &format!("{message}, also after `scale`"))?;
        Ok(shares)
    }
}

impl Mix {
    /// The home of one member of a group. The members are spread evenly over the shares, not
    /// drawn, so that a small group is as fair a sample as it can be.
    pub fn deal(&self, rank: usize, members: usize) -> (Line, Home) {
        let position = (rank as f64 + 0.5) / members as f64;
        let index = self.0.partition_point(|&(sum, ..)| sum < position);
        let (_, line, home) = self.0[index.min(self.0.len() - 1)];
        (line, home)
    }
}
