//! Transactions without witnesses, read in place.
#![allow(unused_variables)]
use bitcoin::{OutPoint, Transaction, Txid};

/// One input of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Input {
    pub outpoint: OutPoint,
    pub sequence: u32,
}

/// A well-formed transaction without witnesses, borrowed from its bytes.
#[derive(Clone, Copy, Debug)]
pub struct Tx<'a>(&'a [u8]);

impl<'a> Tx<'a> {
    /// Reads exactly one transaction, and hashes it.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        todo!()
    }
    /// The bytes that a transaction's id is the hash of.
    pub fn strip(transaction: &Transaction) -> Vec<u8> {
        todo!()
    }
    pub fn txid(&self) -> Txid {
        todo!()
    }
    pub fn bytes(&self) -> &'a [u8] {
        self.0
    }
    pub fn version(&self) -> u32 {
        todo!()
    }
    pub fn inputs(&self) -> impl ExactSizeIterator<Item = Input> + use<'a> {
        std::iter::empty()
    }
    /// Each output's value and script.
    pub fn outputs(&self) -> impl ExactSizeIterator<Item = (u64, &'a [u8])> + use<'a> {
        std::iter::empty()
    }
    pub fn to_transaction(&self) -> Transaction {
        todo!()
    }
}
