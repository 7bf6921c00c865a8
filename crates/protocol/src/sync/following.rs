//! Joins the header sync to the rest of the machine, and carries out its events.

use kestrel_chain::{BlockId, Chain};

use super::headers::{Context, HeaderEvent, HeaderSync};
use super::tree::blocks_after;
use crate::limits::MAX_TIP_HEADERS;
use crate::{Machine, Message, PeerId};

impl Machine {
    /// Gives the header sync an input, and carries out what follows from it.
    pub(crate) fn follow(&mut self, input: impl FnOnce(&mut HeaderSync, &mut Context)) {
        let mut context = Context {
            out: &mut self.out,
            peers: &mut self.peers,
            tree: &mut self.tree,
            effort: &mut self.effort,
            rules: &self.rules,
            verifier: &*self.verifier,
            roster: &self.check.roster,
            target: &self.target,
            applied: &self.replay.tip,
            source_tip: self.signer.as_ref().and_then(|signer| signer.source_tip.as_ref()),
            is_host: self.host.is_some(),
        };
        input(&mut self.headers, &mut context);
        while let Some(event) = self.headers.poll_event() {
            match event {
                HeaderEvent::Changed => self.alarms.review.ring(),
                HeaderEvent::Coming => self.check.on_headers_coming(self.out.now),
                HeaderEvent::Withheld(provider, block) => {
                    self.check.on_header_withheld(self.out.now, provider, block)
                }
                HeaderEvent::PutOff(provider, branch) => {
                    self.check.on_headers_put_off(provider, branch)
                }
                HeaderEvent::Reply(id, message) => self.send_reply(id, message),
                HeaderEvent::Lied(id, evidence) => self.convict(id, evidence),
                HeaderEvent::Flooded(id) => self.expel(id),
                HeaderEvent::Dismissed(id) => self.close(id),
            }
        }
    }

    pub(crate) fn want_header(&mut self, peer: PeerId, block: BlockId) {
        self.follow(|it, cx| it.want_header(cx, peer, block));
    }

    /// The announcement of the target, for a peer that knows `known`.
    pub(crate) fn tip_message(&self, known: &Chain) -> Message {
        announcement(&self.target, known)
    }
}

/// Names `tip` to a peer that knows `known`, with the headers between them if those are few.
pub(crate) fn announcement(tip: &Chain, known: &Chain) -> Message {
    let fork = tip.fork_point(known).map_or(0, Chain::height);
    let headers = match tip.height() - fork {
        count if count as usize > MAX_TIP_HEADERS => Vec::new(),
        _ => blocks_after(tip, fork, MAX_TIP_HEADERS),
    };
    let headers = headers.into_iter().map(|block| *block.header()).collect();
    Message::Tip { tip: tip.id(), headers }
}
