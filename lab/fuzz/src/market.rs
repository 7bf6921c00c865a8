//! The market's notes, calls, requests and replies, and its file of candles.

use std::fmt::Debug;
use std::time::Duration;

use kestrel_market::message::{
    Call, Note, Reply, Request, Shortlist, Slot, Ticket, decode, encode,
};
use kestrel_market::prices::{Answer, Candle, Hearsay, Interval, Pages, Question, Window};
use kestrel_market::{Id, Listing, TakenNote};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Target;
use crate::fixture::FIXTURE;

fn read<T: Serialize + DeserializeOwned + PartialEq + Debug>(data: &[u8]) -> Option<T> {
    decode(data).inspect(|message| assert_eq!(decode(&encode(message)).as_ref(), Some(message)))
}

pub fn request() -> Request {
    Request::Settle { ticket: Ticket([1; 32]), proposal: vec![2; 40] }
}

fn question() -> Question {
    let window = Window { interval: Interval::Hour, numbers: 72..99 };
    Question { first: 1, last: FIXTURE.genesis.block, window }
}

pub const MARKET: Target = Target {
    name: "market",
    run: |data| {
        let _ =
            (read::<Note>(data), read::<Call>(data), read::<Reply>(data), read::<Shortlist>(data));
        let _ = (read::<Vec<Id>>(data), read::<Vec<Listing>>(data));
        let _ = read::<Vec<kestrel_ledger::SpendProof>>(data);
        if let Some(answer) = decode(data) {
            let mut hearsay = Hearsay::default();
            hearsay.asking(&question(), Duration::ZERO);
            hearsay.hear(&question(), "", answer);
        }
        let _ = Pages::from_bytes(data);
        if let Some(Request::Settle { proposal, .. }) = read(data) {
            let _ = bitcoin::Psbt::deserialize(&proposal);
        }
    },
    seeds: || {
        let block = FIXTURE.below_tip(0);
        let spender =
            block.bundle.marked().next().expect("the fixture has transfers").to_transaction();
        let proof = kestrel_ledger::SpendProof::new(1, &block.bundle, &spender)
            .expect("it is in that block");
        let spent =
            Listing::Spent { outpoint: spender.input[0].previous_output, proof: proof.into() };
        let (provider, offers, signature) = ([1; 32], vec![[2; 4]], [[3; 32]; 2]);
        let taken = TakenNote { provider, until: 7, serial: 1, salt: 5, offers, signature };
        vec![
            encode(&Note::Compare { summary: vec![1, 2], back: true }),
            encode(&Note::Have { height: 7, ids: vec![Id([1; 12])] }),
            encode(&Note::Best { listings: vec![spent.clone()], cuts: Some([None; 2]) }),
            encode(&Note::Listings(vec![spent, Listing::Taken(taken.into())])),
            encode(&Call::Forward(Slot::of(&[1; 32]), vec![2; 80])),
            encode(&Call::Listings(vec![Id([1; 12])])),
            encode(&Call::Candles(question())),
            encode(&Answer { known_from: 72, candles: vec![Candle::default()] }),
            Pages::default().to_bytes(),
            encode(&request()),
        ]
    },
};
