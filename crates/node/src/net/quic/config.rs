//! What this node asks of the QUIC library.

use std::sync::Arc;

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::crypto::{CryptoError, HmacKey};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, EndpointConfig, NoneTokenStore, RandomConnectionIdGenerator,
    ServerConfig, TransportConfig,
};

use super::congestion::LossTolerant;
use crate::limits::{
    ACK_DELAY, CALLEES_DELAY, DATAGRAM_BYTES, DIALLED_WINDOW, IDLE_SOCKETS, IDLE_TIMEOUT,
    INITIAL_RTT, PACKETS_PER_ACK, RESET_INTERVAL, SPARE_KEEP_ALIVE, VISITOR_WINDOW,
};
use crate::net::tls::Identity;

const SUITES: &str = "the suites include the one that QUIC starts with";

pub fn endpoint(identity: &Identity) -> EndpointConfig {
    // A provider that restarts has the same key. So it can reset the connections of its last run,
    // as a kernel does for TCP, if it also takes their ids for its own.
    let key = ResetKey(identity.reset_secret);
    let mut config = EndpointConfig::new(Arc::new(key));
    config.cid_generator(|| Box::<RandomConnectionIdGenerator>::default());
    config.min_reset_interval(RESET_INTERVAL).grease_quic_bit(false);
    // The library skips packet numbers and changes keys at random, which shifts a simulation's losses.
    #[cfg(test)]
    config.rng_seed(Some(identity.reset_secret));
    config
}

pub fn callee(identity: &Identity) -> ServerConfig {
    let tls = QuicServerConfig::try_from(identity.asking_for_keys()).expect(SUITES);
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    // Shares and introductions go by a caller's address, so that must not change under them.
    config.migration(false).transport_config(transport(1, VISITOR_WINDOW));
    config.max_incoming(IDLE_SOCKETS).incoming_buffer_size(2 * u64::from(DATAGRAM_BYTES));
    config
}

pub fn caller(tls: Arc<rustls::ClientConfig>) -> ClientConfig {
    let tls = QuicClientConfig::try_from(tls).expect(SUITES);
    let mut config = ClientConfig::new(Arc::new(tls));
    config.transport_config(transport(0, DIALLED_WINDOW)).token_store(Arc::new(NoneTokenStore));
    config
}

/// The caller opens the one stream, and a peer can make this node hold nothing else.
fn transport(peers_streams: u32, receive_window: u32) -> Arc<TransportConfig> {
    // A gap is still reported as soon as two packets have followed it.
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold((PACKETS_PER_ACK - 1).into()).max_ack_delay(Some(ACK_DELAY));
    let mut config = TransportConfig::default();
    config
        .ack_frequency_config(Some(acks))
        .max_concurrent_bidi_streams(peers_streams.into())
        .max_concurrent_uni_streams(0u32.into())
        .datagram_receive_buffer_size(None)
        .receive_window(receive_window.into())
        .stream_receive_window(DIALLED_WINDOW.into())
        // The endpoint sends the keep-alives, and ends a connection before the library would.
        .max_idle_timeout((SPARE_KEEP_ALIVE + CALLEES_DELAY + IDLE_TIMEOUT).try_into().ok())
        .initial_rtt(INITIAL_RTT)
        .initial_mtu(DATAGRAM_BYTES)
        // Probes for a larger size would cost a provider more than the rest of a visit.
        .mtu_discovery_config(None)
        .congestion_controller_factory(Arc::new(LossTolerant));
    Arc::new(config)
}

struct ResetKey([u8; 32]);

impl HmacKey for ResetKey {
    fn sign(&self, data: &[u8], signature: &mut [u8]) {
        signature.copy_from_slice(blake3::keyed_hash(&self.0, data).as_bytes());
    }

    fn signature_len(&self) -> usize {
        blake3::OUT_LEN
    }

    fn verify(&self, data: &[u8], signature: &[u8]) -> Result<(), CryptoError> {
        (blake3::keyed_hash(&self.0, data) == *signature).then_some(()).ok_or(CryptoError)
    }
}
