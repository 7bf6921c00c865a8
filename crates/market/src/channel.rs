//! Encryption from a taker to a maker and back, through hosts that neither trusts.
//!
//! Each request and its reply are the two messages of a Noise NK handshake, to the key in the maker's
//! signed sheet. So the taker stays anonymous, and neither side keeps a session. A host can repeat a
//! request, which does no harm, but can't read or change one.

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState, Keypair};

use crate::message::{Reply, Request, decode, encode};

const PATTERN: &str = "Noise_NK_25519_ChaChaPoly_SHA256";
const PROLOGUE: &[u8] = b"kestrel live swap 1";
/// An ephemeral key and a tag.
const OVERHEAD_BYTES: usize = 48;

/// Snow's own ciphers, with randomness that is drawn from a secret instead of from the system.
#[derive(Clone)]
struct Seeded(ChaCha20Rng);

impl Random for Seeded {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(bytes);
        Ok(())
    }
}

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

/// It makes one key from `secret`, so no secret may be given twice.
fn builder<'a>(secret: [u8; 32]) -> Builder<'a> {
    let (pattern, rng) = (PATTERN.parse().expect("a constant"), ChaCha20Rng::from_seed(secret));
    Builder::with_resolver(pattern, Box::new(Seeded(rng))).prologue(PROLOGUE).expect("set once")
}

/// A maker's key. It is new at every start, and never stored.
pub struct Key(Keypair);

/// One side's half of an exchange.
pub struct Exchange(HandshakeState);

impl Key {
    pub fn new(secret: [u8; 32]) -> Self {
        Self(builder(secret).generate_keypair().expect("the pattern's ciphers are built in"))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.public.as_slice().try_into().expect("an X25519 key")
    }

    pub fn open(&self, sealed: &[u8], secret: [u8; 32]) -> Option<(Exchange, Request)> {
        let responder = builder(secret).local_private_key(&self.0.private).ok()?.build_responder();
        let mut exchange = Exchange(responder.ok()?);
        let request = decode(&exchange.read(sealed)?)?;
        Some((exchange, request))
    }
}

impl Exchange {
    pub fn begin(maker: &[u8; 32], request: &Request, secret: [u8; 32]) -> Option<(Self, Vec<u8>)> {
        let initiator = builder(secret).remote_public_key(maker).ok()?.build_initiator();
        let mut exchange = Self(initiator.ok()?);
        let sealed = exchange.write(&encode(request))?;
        Some((exchange, sealed))
    }

    pub fn answer(mut self, reply: &Reply) -> Option<Vec<u8>> {
        self.write(&encode(reply))
    }

    /// Bytes that are not the maker's reply leave the exchange open for those that are.
    pub fn end(&mut self, sealed: &[u8]) -> Option<Reply> {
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
    use super::*;
    use crate::message::{Refusal, Ticket};

    fn request() -> Request {
        Request::Settle { ticket: Ticket([0x5a; 32]), proposal: vec![7; 20] }
    }

    #[test]
    fn only_the_maker_reads_a_request_and_only_its_taker_the_reply() {
        let (maker, host) = (Key::new([1; 32]), Key::new([2; 32]));
        let (mut taker, sealed) = Exchange::begin(&maker.public(), &request(), [3; 32]).unwrap();
        let (mut other_taker, _) = Exchange::begin(&maker.public(), &request(), [4; 32]).unwrap();
        assert!(!sealed.windows(8).any(|bytes| bytes == [0x5a; 8]));
        assert!(host.open(&sealed, [5; 32]).is_none());

        let (exchange, read) = maker.open(&sealed, [5; 32]).unwrap();
        let reply = exchange.answer(&Reply::Refused(Refusal::Gone)).unwrap();
        assert_eq!((read, other_taker.end(&reply)), (request(), None));
        assert_eq!((taker.end(&sealed), taker.end(&reply[..40])), (None, None));
        assert_eq!(taker.end(&reply), Some(Reply::Refused(Refusal::Gone)));
    }

    #[test]
    fn a_changed_or_shortened_request_is_not_read() {
        let maker = Key::new([1; 32]);
        let (_, sealed) = Exchange::begin(&maker.public(), &request(), [3; 32]).unwrap();
        for at in 0..sealed.len() {
            let mut changed = sealed.clone();
            changed[at] ^= 1;
            assert!(
                maker.open(&changed, [5; 32]).is_none()
                    && maker.open(&sealed[..at], [5; 32]).is_none()
            );
        }
    }
}
