//! Deals the nodes out to the groups of a scenario, and picks the hosts of a step.

use std::{collections::BTreeMap, ops::Range};

use rand::{Rng, seq::SliceRandom};
use toml::Spanned;

use crate::{
    Host, Line, NodeSpec, Router,
    file::{Group, Mistake, Pick, Schedule},
    homes::Mix,
};

/// The share of a group that accepts connections, in the standard world.
const REACHABLE: f64 = 0.2;

pub(crate) struct Fleet {
    pub nodes: Vec<NodeSpec>,
    providers: u32,
    monitors: u32,
    groups: BTreeMap<String, Vec<u32>>,
}

impl Fleet {
    /// Scatters each group over all indices, so that a machine that plays a range of nodes gets
    /// a fair sample of the fleet.
    pub fn deal(
        groups: &[Spanned<Group>],
        homes: Option<&Mix>,
        count: u32,
        traders: u32,
        providers: u32,
        monitors: u32,
        rng: &mut impl Rng,
    ) -> Result<Fleet, Mistake> {
        let standard = [Spanned::new(0..0, Group::default())];
        let groups = if groups.is_empty() { &standard } else { groups };
        let (rest, mut ordered): (Vec<_>, Vec<_>) =
            groups.iter().partition(|group| group.get_ref().share.is_none());
        Mistake::unless(
            rest.len() == 1,
            &rest.last().unwrap_or(&&groups[0]).span(),
            "exactly one group must leave out `share`, and takes the rest of the fleet",
        )?;
        ordered.extend(rest);

        let mut undealt: Vec<u32> = (0..count).collect();
        let mut named = BTreeMap::from([
            ("all".to_owned(), undealt.clone()),
            ("traders".to_owned(), (0..traders).collect()),
        ]);
        undealt.shuffle(rng);
        let mut nodes = BTreeMap::new();
        let mut shares = 0.0;
        for group in ordered {
            let (span, group) = (group.span(), group.get_ref());
            shares += group.share.unwrap_or(0.0);
            Mistake::unless(shares <= 1.0 + 1e-9, &span, "the groups' shares add up to over 1")?;
            let is_plain = group.line.is_none() && group.reachable.is_none();
            let message = "`[homes]` deals the lines and routers: leave out `line` and `reachable`";
            Mistake::unless(homes.is_none() || is_plain, &span, message)?;
            let reachable = group.reachable.unwrap_or(REACHABLE);
            Mistake::unless(reachable <= 1.0, &span, "`reachable` is a share, up to 1")?;
            let (line, start) = (group.line.unwrap_or(Line::LAPTOP), group.start);
            line.check(false, &span)?;

            let size = group.share.map_or(usize::MAX, |share| portion(share, count as usize));
            let members = undealt.split_off(undealt.len().saturating_sub(size));
            let reachable = portion(reachable, members.len());
            for (rank, &node) in members.iter().enumerate() {
                let spec = match homes.map(|mix| mix.deal(rank, members.len())) {
                    Some((line, home)) => {
                        let reachable = home.router == Router::Open;
                        NodeSpec { line, reachable, start, home: Some(home) }
                    }
                    None => NodeSpec { line, reachable: rank < reachable, start, home: None },
                };
                nodes.insert(node, spec);
            }
            if named.insert(group.name.clone(), members).is_some() {
                return Err(Mistake::new(&span, format!("the name `{}` is taken", group.name)));
            }
        }
        Ok(Fleet { nodes: nodes.into_values().collect(), providers, monitors, groups: named })
    }

    /// Draws the hosts for one repeat of a step, in random order.
    pub fn pick(
        &self,
        schedule: &Schedule,
        span: &Range<usize>,
        rng: &mut impl Rng,
    ) -> Result<Vec<Host>, Mistake> {
        let mut hosts: Vec<Host> = match (&schedule.nodes, &schedule.providers, &schedule.monitors)
        {
            (Some(pick), None, None) => self
                .members(pick, span)?
                .iter()
                .filter(|&&node| {
                    schedule.reachable.is_none_or(|is| is == self.nodes[node as usize].reachable)
                })
                .map(|&node| Host::Node(node))
                .collect(),
            (None, Some(pick), None) => {
                servers(pick, "providers", self.providers, Host::Provider, span)?
            }
            (None, None, Some(pick)) => {
                servers(pick, "monitors", self.monitors, Host::Monitor, span)?
            }
            _ => return Err(Mistake::new(span, "give one of `nodes`, `providers` and `monitors`")),
        };
        hosts.shuffle(rng);
        match (schedule.share, schedule.count) {
            (None, None) => {}
            (None, Some(count)) => hosts.truncate(count as usize),
            (Some(share), None) if share <= 1.0 => hosts.truncate(portion(share, hosts.len())),
            _ => return Err(Mistake::new(span, "give a `share` up to 1, or a `count`")),
        }
        Ok(hosts)
    }

    fn members<'a>(&'a self, pick: &'a Pick, span: &Range<usize>) -> Result<&'a [u32], Mistake> {
        match pick {
            Pick::Indices(indices) => in_range(indices, self.nodes.len() as u32, span),
            Pick::Named(name) => self.groups.get(name).map(Vec::as_slice).ok_or_else(|| {
                let known: Vec<&str> = self.groups.keys().map(String::as_str).collect();
                Mistake::new(span, format!("no group `{name}`; there are {}", known.join(", ")))
            }),
        }
    }
}

fn servers(
    pick: &Pick,
    key: &str,
    count: u32,
    host: fn(u32) -> Host,
    span: &Range<usize>,
) -> Result<Vec<Host>, Mistake> {
    match pick {
        Pick::Named(name) if name == "all" => Ok((0..count).map(host).collect()),
        Pick::Named(_) => {
            Err(Mistake::new(span, format!("`{key}` is \"all\" or a list of indices")))
        }
        Pick::Indices(indices) => {
            Ok(in_range(indices, count, span)?.iter().copied().map(host).collect())
        }
    }
}

fn in_range<'a>(indices: &'a [u32], count: u32, span: &Range<usize>) -> Result<&'a [u32], Mistake> {
    match indices.iter().find(|&&index| index >= count) {
        Some(index) => Err(Mistake::new(span, format!("index {index} is not below {count}"))),
        None => Ok(indices),
    }
}

/// A share above 0 is never nobody, so that a small run still plays every step.
fn portion(share: f64, of: usize) -> usize {
    ((share * of as f64).round() as usize).max(usize::from(share > 0.0)).min(of)
}
