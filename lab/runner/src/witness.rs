//! Reads every block from the full nodes, has the reference validator replay it, and puts the
//! block and the right answers into the record.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result};
use bitcoin::hashes::Hash as _;
use bitcoin::{BlockHash, ScriptBuf};
use kestrel_basechain::Client;
use kestrel_reference::{Accounts, Validator, owner_of};
use kestrel_scenario::{Block, Hash, Millis, Seen};
use rayon::prelude::*;
use tokio::sync::oneshot;

use crate::client::asked_addresses;
use crate::product;
use crate::record::Answers;
use crate::sightings::Sightings;
use crate::stage::Stage;

/// Blocks carry their own times, so nothing is gained by looking often.
const POLL: Duration = Duration::from_secs(1);
/// Blocks that are fetched and parsed at once.
const BATCH: usize = 32;

/// Its thread ends when this is dropped.
pub struct Witness(mpsc::Sender<Question>);

type Question = Box<dyn FnOnce(&mut Validator, &mut Accounts) + Send>;

struct Reader {
    stage: Arc<Stage>,
    full_nodes: Vec<Client>,
    sightings: Sightings,
    validator: Option<Validator>,
    accounts: Accounts,
    addresses: Vec<(String, ScriptBuf)>,
    /// When each known block was published, and whether its whole branch is valid.
    known: HashMap<BlockHash, (Millis, bool)>,
}

impl Witness {
    pub fn start(stage: Arc<Stage>, full_nodes: Vec<Client>) -> Self {
        let (requests, inbox) = mpsc::channel();
        std::thread::spawn(move || {
            if let Err(error) = Reader::new(stage.clone(), full_nodes).and_then(|r| r.run(inbox)) {
                stage.abort(format!("the reference validator: {error:#}"));
            }
        });
        Self(requests)
    }

    /// Asks the validator, once it and the record hold every block that exists now.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Validator) -> T + Send + 'static,
    ) -> Result<T> {
        self.visit(|validator, _| question(validator)).await
    }

    pub async fn enrol(&self, wallet: u32, descriptors: Vec<String>) -> Result<()> {
        Ok(self.visit(move |_, accounts| accounts.enrol(wallet, &descriptors)).await??)
    }

    async fn visit<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Validator, &mut Accounts) -> T + Send + 'static,
    ) -> Result<T> {
        let (done, result) = oneshot::channel();
        let _ =
            self.0.send(Box::new(|validator, accounts| drop(done.send(work(validator, accounts)))));
        result.await.context("the reference validator has stopped")
    }
}

impl Reader {
    fn new(stage: Arc<Stage>, full_nodes: Vec<Client>) -> Result<Self> {
        let script = |address: &String| Some((address.clone(), owner_of(address)?));
        let addresses: Option<_> =
            asked_addresses(&stage.world.facts.watched).iter().map(script).collect();
        Ok(Self {
            addresses: addresses.context("it can't read a watched address")?,
            sightings: Sightings::new(full_nodes.len()),
            validator: None,
            accounts: Accounts::default(),
            known: HashMap::new(),
            stage,
            full_nodes,
        })
    }

    fn run(mut self, requests: mpsc::Receiver<Question>) -> Result<()> {
        loop {
            let request = match requests.recv_timeout(POLL) {
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                request => request.ok(),
            };
            self.read_new_blocks()?;
            if let Some((question, validator)) = request.zip(self.validator.as_mut()) {
                question(validator, &mut self.accounts);
            }
        }
    }

    fn read_new_blocks(&mut self) -> Result<()> {
        let mut new =
            self.sightings.new_blocks(|source, from| self.full_nodes[source].blocks(from))?;
        new.retain(|(block, _)| block.id.height >= self.stage.world.facts.issue_height);

        for batch in new.chunks(BATCH) {
            let fetch = |(block, source): &(kestrel_basechain::Seen, usize)| {
                let raw = self.full_nodes[*source].raw_block(&block.id.hash)?;
                Ok((kestrel_reference::Block::parse(&raw, self.stage.world.history.mark)?, raw))
            };
            let fetched: Vec<_> = batch.par_iter().map(fetch).collect::<Result<_>>()?;
            for ((seen, _), (parsed, raw)) in batch.iter().zip(fetched) {
                self.add(seen, &parsed, &raw)?;
            }
        }
        Ok(())
    }

    fn add(
        &mut self,
        seen: &kestrel_basechain::Seen,
        parsed: &kestrel_reference::Block,
        raw: &[u8],
    ) -> Result<()> {
        let world = &self.stage.world;
        let validator = match &mut self.validator {
            Some(validator) => validator,
            none => {
                let issue = world.facts.issue.to_byte_array();
                none.insert(Validator::new(world.history.mark, raw, seen.id.height, issue)?)
            }
        };
        validator.add_parsed(parsed)?;
        let movements = self.accounts.read(raw, validator)?;
        if seen.id.height <= world.history.fan_out_height() {
            validator.forget_below(seen.id.height);
        }

        let hash = product::hash(seen.id.hash);
        let ledger_hash = validator.ledger_hash(hash.0);
        let ledger = validator.ledger_at(hash.0)?;
        let balances =
            self.addresses.iter().map(|(text, owner)| (text.clone(), ledger.balance(owner)));
        self.stage.recorder.answer(Answers {
            block: hash,
            ledger_hash,
            balances: balances.collect(),
        });

        let (parent_at, on_valid) = self.known.get(&seen.parent).copied().unwrap_or((0, true));
        let at = self.stage.at_lab_time(seen.seen_ms);
        self.known.insert(seen.id.hash, (at.max(parent_at), seen.valid));
        // Generated traffic has no taproot outputs, and every trader's transaction has.
        let swaps = parsed
            .marked
            .iter()
            .filter(|(_, tx)| tx.output.iter().any(|o| o.script_pubkey.is_p2tr()));
        let block = Block {
            hash,
            parent: product::hash(seen.parent),
            height: seen.id.height,
            work: u64::from_le_bytes(
                *parsed.header.work().to_le_bytes().first_chunk().expect("32 bytes"),
            ),
            valid: seen.valid || !on_valid,
            swaps: swaps.map(|(txid, _)| Hash(txid.to_byte_array())).collect(),
        };
        self.stage.recorder.observe(at.max(parent_at), Seen::Block(block));
        if !movements.is_empty() {
            let movements = movements.into_iter().map(Into::into).collect();
            self.stage.recorder.observe(at.max(parent_at), Seen::Moved { block: hash, movements });
        }
        Ok(())
    }
}
