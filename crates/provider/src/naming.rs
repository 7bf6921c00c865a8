//! Chooses each span's names while the ledger of its time is at hand, and keeps them for the prover.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use kestrel_chain::{BlockHash, Choices, TokenBlock};
use kestrel_ledger::Delta;
use kestrel_node::{Setup, blocking};
use kestrel_store::LedgerView;
use kestrel_worker::{Namer, Observer};
use tokio::sync::mpsc;

/// Each span that waits for its choice holds on to a ledger. Past so many, a span gets no names.
const WAITING_SPANS: usize = 8;
/// The spans whose choices are kept: 11 days' worth, in 2 MB if their blocks are mean ones.
const KEPT_SPANS: usize = 512;
/// The interim runs whose choices are kept: the longest settled one, and the next.
const KEPT_INTERIMS: usize = 2;

/// Whoever needs the choices first makes them: the background task, or the prover.
type Choice = Arc<LazyLock<Option<Choices>, Box<dyn FnOnce() -> Option<Choices> + Send>>>;

/// The choices of recent runs. Clones share them.
#[derive(Clone, Default)]
pub struct Names(Arc<Mutex<Kept>>);

/// Choices by the last blocks of their runs, oldest first.
#[derive(Default)]
struct Kept {
    spans: VecDeque<(BlockHash, Choice)>,
    /// Most providers prove none of these, so only the prover makes them.
    interims: VecDeque<(BlockHash, Choice)>,
}

struct Follower {
    namer: Namer,
    names: Names,
    to_make: mpsc::Sender<Choice>,
}

impl Names {
    pub fn attach(setup: &mut Setup) -> Self {
        let (names, (to_make, mut waiting)) = (Self::default(), mpsc::channel(WAITING_SPANS));
        setup.observe(Follower { namer: Namer::default(), names: names.clone(), to_make });
        setup.spawn(async move {
            while let Some(choice) = waiting.recv().await {
                blocking(move || _ = LazyLock::force(&choice)).await;
            }
        });
        names
    }

    /// The choices for the run that ends in this block. It may block while they are made.
    pub fn choices(&self, last: BlockHash) -> Option<Choices> {
        let kept = self.kept();
        let (_, choice) =
            kept.spans.iter().chain(&kept.interims).rfind(|(hash, _)| *hash == last)?.clone();
        drop(kept);
        LazyLock::force(&choice).clone()
    }

    fn kept(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Observer for Follower {
    fn applied(&mut self, view: &LedgerView, block: &TokenBlock, delta: &Delta) {
        let Some(naming) = self.namer.on_applied(view, block, delta) else { return };
        let is_interim = naming.extent.is_interim();
        let choice: Choice = Arc::new(LazyLock::new(Box::new(|| naming.choose())));
        let mut kept = self.names.kept();
        let (list, most) = match is_interim {
            true => (&mut kept.interims, KEPT_INTERIMS),
            false if self.to_make.try_send(choice.clone()).is_ok() => (&mut kept.spans, KEPT_SPANS),
            false => return,
        };
        list.push_back((block.block_hash(), choice));
        if list.len() > most {
            list.pop_front();
        }
    }

    // The namer sees from the next block's parent where the ledger went.
    fn rewound(&mut self, _: &LedgerView) {}
}
