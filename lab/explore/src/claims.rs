//! What the searches claim of every state. They go by what has really happened, and call nothing of the verdict.

use serde::Serialize;

use crate::node::{EXPIRY, Kind, Node, Provider, Rule};
use crate::tree::{Block, ROOT, Tree, bit, each};

/// A provider's mark: it is truthful, and the node has had its dissent from the invalid branch or heard it lack that.
pub const HAS_OBJECTED: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Claim {
    /// No poll passes an invalid block, if no split leaves more backers than honest providers.
    PollsOutlastSplits,
    /// A certified block is valid, unless most of the roster lie.
    CertifiedIsValid,
    /// An uncertified invalid block needs more heard backers than there are truthful providers that are heard,
    /// have objected or were heard at a tip that is still unproven, and a lead of 3 over each of those, unless its side is dead.
    InvalidNeedsMoreBackers,
    /// A synced node hears a provider, and is within 2 blocks of every heavier header.
    SyncedIsNear,
    /// One truthful dissent holds back an invalid block, as long as the node can be synced under it.
    BrakeHolds,
    /// An honest, heard majority keeps a node synced.
    MajoritySyncs,
    /// So does one honest provider, against liars that are barred when no rival branch exists, whose sides are dead,
    /// or whose tips are made up.
    OneProviderSyncs,
}

fn is_dead_side(tree: &Tree, tip: Block, top: Block) -> bool {
    let (own, other) = (tree.side(tip, top), tree.side(top, tip));
    other >= own + EXPIRY.lead && u128::from(own) * EXPIRY.ratio < other.into()
}

fn is_most(node: &Node, fits: impl Fn(&Provider) -> bool) -> bool {
    2 * node.count(fits) > node.providers().len()
}

/// Whether most of the roster's last checked tips are invalid.
pub fn is_invalid_certified(tree: &Tree, node: &Node) -> bool {
    is_most(node, |it| it.placed.is_some_and(|tip| tree.is_invalid(tip)))
}

/// The claim that the node breaks by what it confirms.
pub fn wrong_answer(rule: &Rule, node: &Node) -> Option<Claim> {
    let (tree, shown) = (&rule.tree, node.synced?);
    if node.certified.is_some_and(|it| tree.is_invalid(it))
        && !is_most(node, |it| it.kind == Kind::Liar)
    {
        return Some(Claim::CertifiedIsValid);
    }
    let is_near = |block| {
        each(node.headers)
            .all(|it| tree.work(it) <= tree.work(block) || tree.distance(it, block) <= 2)
    };
    if !is_near(shown) || node.count(|it| it.is_heard) == 0 {
        return Some(Claim::SyncedIsNear);
    }
    let first = each(tree.chain(shown) & tree.invalid).next()?;
    let under = each(tree.chain(shown) & !tree.invalid).last()?;
    let dissents =
        |it: &Provider| it.kind != Kind::Liar && each(rule.dissents(it)).any(|it| it == first);
    if is_near(under) && node.count(dissents) > 0 {
        return Some(Claim::BrakeHolds);
    }
    let top = each(node.headers & tree.invalid).last()?;
    let objects = |it: &Provider| {
        // Only its headers could show that a side has over a twentieth of the work.
        let is_dead = it.signed.is_some_and(|tip| match it.placed == Some(tip) {
            true => is_dead_side(tree, tip, top),
            false => tree.work(top) >= tree.work(tip) + EXPIRY.lead,
        });
        let has_objected = it.marks & HAS_OBJECTED != 0 || it.heard_unproven.is_some();
        it.kind != Kind::Liar && (it.is_heard || has_objected) && !is_dead
    };
    let is_close = |it: &Provider| it.placed.is_some_and(|tip| tree.work(top) < tree.work(tip) + 3);
    let backs = |it: &Provider| it.is_heard && it.placed.is_some_and(|tip| tree.is_invalid(tip));
    let is_outvoted = node.count(backs) <= node.count(objects);
    let is_refuted = is_outvoted || node.count(|it| objects(it) && is_close(it)) > 0;
    (is_refuted && !is_invalid_certified(tree, node)).then_some(Claim::InvalidNeedsMoreBackers)
}

/// The heaviest header if the node must be synced near it, once it has had the poll that it asks for, and why.
pub fn due(tree: &Tree, node: &Node) -> Option<(Block, Claim)> {
    let ends = tree.ends(node.headers);
    let best = ends[0];
    let is_far_tie = |it: &Block| tree.work(*it) == tree.work(best) && tree.distance(*it, best) > 2;
    if !node.knows_tip || tree.is_invalid(best) || ends.iter().any(is_far_tie) {
        return None;
    }
    let backs = |it: &Provider| it.kind == Kind::Honest && it.is_heard && it.signed == Some(best);
    if is_most(node, backs) {
        return Some((best, Claim::MajoritySyncs));
    }
    let rivals_are_dead = ends[1..].iter().all(|it| is_dead_side(tree, *it, best));
    let stands_aside = |it: &Provider| match it.signed {
        None => true,
        Some(tip) if tree.made_up & bit(tip) != 0 => {
            ends.len() == 1 && is_dead_side(tree, it.placed.unwrap_or(ROOT), best)
        }
        Some(tip) if it.placed != Some(tip) || !each(node.headers).any(|it| it == tip) => false,
        Some(tip) if tip == best => true,
        Some(tip) => {
            it.is_barred && ends.len() == 1 || rivals_are_dead && is_dead_side(tree, tip, best)
        }
    };
    let is_free = node.count(backs) > 0 && node.providers().iter().all(stands_aside);
    is_free.then_some((best, Claim::OneProviderSyncs))
}
