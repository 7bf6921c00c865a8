//! Refuses a list that is too long as it is decoded. An empty item takes one byte in a message, and
//! dozens in memory.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

pub fn list<'de, const MOST: usize, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(AtMost(MOST, PhantomData))
}

struct AtMost<T>(usize, PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for AtMost<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "at most {} items", self.0)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = sequence.next_element()? {
            if items.len() == self.0 {
                return Err(Error::invalid_length(self.0 + 1, &self));
            }
            items.push(item);
        }
        Ok(items)
    }
}

#[cfg(test)]
mod tests {
    use crate::limits::{MAX_PAGE_TRANSACTIONS, MAX_REPLY_OBJECTS};
    use crate::proofs::{Inclusion, Proofs};
    use crate::query::{Answer, Query, decode, encode};

    #[test]
    fn a_message_with_too_many_items_does_not_decode() {
        let decodes = |count| {
            let transactions = vec![Vec::new(); count];
            let submission = crate::Submission { transactions, ..Default::default() };
            decode::<Query>(&encode(&Query::Submit(submission)))
        };
        assert_eq!([25, 26].map(|count| decodes(count).is_some()), [true, false]);
    }

    #[test]
    fn an_answer_with_more_empty_items_than_any_query_draws_is_not_decoded() {
        let header = bitcoin::constants::genesis_block(bitcoin::Network::Regtest).header;
        let empty = Inclusion { position: 0, tx: Vec::new(), branch: Vec::new() };
        for excess in [0, 1] {
            let transactions = vec![empty.clone(); MAX_PAGE_TRANSACTIONS + excess];
            let proofs = Proofs { coinbase: None, transactions };
            let name = kestrel_index::Name::Block(kestrel_chain::BlockId {
                height: 0,
                hash: header.block_hash(),
            });
            let objects = vec![(name, Default::default()); MAX_REPLY_OBJECTS + excess];
            for answer in [Answer::Proofs { header, proofs, next: None }, Answer::Objects(objects)]
            {
                assert_eq!(decode::<Answer>(&encode(&answer)).is_some(), excess == 0);
            }
        }
    }
}
