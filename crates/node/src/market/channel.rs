//! Encryption from a taker to a maker and back, through hosts that neither trusts.
//!
//! Each request and its reply are the two messages of a Noise NK handshake, to the key in the maker's
//! signed sheet. So the taker stays anonymous, and neither side keeps a session. A host can repeat a
//! request, which does no harm, but can't read or change one.

use kestrel_market::message::{Reply, Request, decode, encode};
use snow::{Builder, HandshakeState, Keypair};

const PATTERN: &str = "Noise_NK_25519_ChaChaPoly_SHA256";
const PROLOGUE: &[u8] = b"kestrel live swap 1";
/// An ephemeral key and a tag.
const OVERHEAD_BYTES: usize = 48;

fn builder<'a>() -> Option<Builder<'a>> {
    Builder::new(PATTERN.parse().ok()?).prologue(PROLOGUE).ok()
}

/// A maker's key. It is new at every start, and never stored.
pub struct Key(Keypair);

/// One side's half of an exchange.
pub struct Exchange(HandshakeState);

impl Key {
    /// None if the system has no randomness to give.
    pub fn new() -> Option<Self> {
        builder()?.generate_keypair().ok().map(Self)
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.public.as_slice().try_into().expect("an X25519 key")
    }

    pub fn open(&self, sealed: &[u8]) -> Option<(Exchange, Request)> {
        let mut exchange =
            Exchange(builder()?.local_private_key(&self.0.private).ok()?.build_responder().ok()?);
        let request = decode(&exchange.read(sealed)?)?;
        Some((exchange, request))
    }
}

impl Exchange {
    pub fn begin(maker: &[u8; 32], request: &Request) -> Option<(Self, Vec<u8>)> {
        let mut exchange = Self(builder()?.remote_public_key(maker).ok()?.build_initiator().ok()?);
        let sealed = exchange.write(&encode(request))?;
        Some((exchange, sealed))
    }

    pub fn answer(mut self, reply: &Reply) -> Option<Vec<u8>> {
        self.write(&encode(reply))
    }

    pub fn end(mut self, sealed: &[u8]) -> Option<Reply> {
        decode(&self.read(sealed)?)
    }

    fn write(&mut self, plain: &[u8]) -> Option<Vec<u8>> {
        let mut sealed = vec![0; plain.len() + OVERHEAD_BYTES];
        let len = self.0.write_message(plain, &mut sealed).ok()?;
        sealed.truncate(len);
        Some(sealed)
    }

    fn read(&mut self, sealed: &[u8]) -> Option<Vec<u8>> {
        let mut plain = vec![0; sealed.len()];
        let len = self.0.read_message(sealed, &mut plain).ok()?;
        plain.truncate(len);
        Some(plain)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_market::message::Refusal;

    use super::*;

    fn request() -> Request {
        let block = kestrel_chain::BlockId {
            height: 7,
            hash: bitcoin::hashes::Hash::from_byte_array([0x5a; 32]),
        };
        Request::Share { quote: 1, tokens: kestrel_ledger::Tokens(9), block, insists: false }
    }

    #[test]
    fn only_the_maker_reads_a_request_and_only_its_taker_the_reply() {
        let (maker, host) = (Key::new().unwrap(), Key::new().unwrap());
        let (taker, sealed) = Exchange::begin(&maker.public(), &request()).unwrap();
        let (other_taker, _) = Exchange::begin(&maker.public(), &request()).unwrap();
        assert!(!sealed.windows(8).any(|bytes| bytes == [0x5a; 8]));
        assert!(host.open(&sealed).is_none());

        let (exchange, read) = maker.open(&sealed).unwrap();
        let reply = exchange.answer(&Reply::Refused(Refusal::Gone)).unwrap();
        assert_eq!((read, other_taker.end(&reply)), (request(), None));
        assert_eq!(taker.end(&reply), Some(Reply::Refused(Refusal::Gone)));
    }

    #[test]
    fn a_changed_or_shortened_request_is_not_read() {
        let maker = Key::new().unwrap();
        let (_, sealed) = Exchange::begin(&maker.public(), &request()).unwrap();
        for at in 0..sealed.len() {
            let mut changed = sealed.clone();
            changed[at] ^= 1;
            assert!(maker.open(&changed).is_none() && maker.open(&sealed[..at]).is_none());
        }
    }
}
