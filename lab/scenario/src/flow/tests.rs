use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// Loses the packets with these numbers, from 0, on a path whose loss is one half.
struct Script(u32, &'static [u32]);

impl RngCore for Script {
    fn next_u64(&mut self) -> u64 {
        self.0 += 1;
        if self.1.contains(&(self.0 - 1)) { 0 } else { u64::MAX }
    }

    fn next_u32(&mut self) -> u32 {
        unreachable!("a loss is drawn from 64 bits")
    }

    fn fill_bytes(&mut self, _: &mut [u8]) {
        unreachable!("a loss is drawn from 64 bits")
    }
}

const PATH: Path = Path { round_trip: 80 * MS, loss: 0.5, byte_ns: 0.0 };

/// Milliseconds from `from_ms` until the segment leaves that completes `segments` more.
fn send(flow: &mut Flow, from_ms: u64, segments: u64, rng: &mut impl Rng) -> u64 {
    let mut now = from_ms * MS;
    flow.write(segments * flow.control.framing().0);
    while let Some(due) = flow.due() {
        now = now.max(due);
        flow.transmit(now, rng, |_| now);
    }
    now / MS - from_ms
}

#[test]
fn slow_start_doubles_the_window_in_each_round_trip() {
    let time = |control, count| send(&mut Flow::new(control, PATH), 0, count, &mut Script(0, &[]));
    assert_eq!(
        [10, 11, 30, 31, 70].map(|count| time(Control::Cubic, count)),
        [0, 80, 80, 160, 160]
    );
}

#[test]
fn quic_paces_all_but_the_start_of_its_first_window() {
    let time = |count| send(&mut Flow::new(Control::Quic, PATH), 0, count, &mut Script(0, &[]));
    assert_eq!([10, 32, 33].map(time), [0, 44, 80]);
}

#[test]
fn only_cubic_starts_afresh_after_idling() {
    for (control, round_trips) in [(Control::Cubic, 2), (Control::Bbr, 0), (Control::Quic, 0)] {
        let (mut flow, rng) = (Flow::new(control, PATH), &mut Script(0, &[]));
        send(&mut flow, 0, 150, rng);
        assert_eq!(send(&mut flow, 60_000, 60, rng) / 80, round_trips, "{control:?}");
    }
}

#[test]
fn a_loss_costs_a_round_trip_and_one_at_the_tail_a_time_out() {
    let time =
        |control, count, lost| send(&mut Flow::new(control, PATH), 0, count, &mut Script(0, lost));
    assert_eq!(time(Control::Cubic, 5, &[1]), 80);
    // The probe of a lone segment, and then time-outs that double.
    assert_eq!(time(Control::Cubic, 1, &[0]), 280);
    assert_eq!(time(Control::Cubic, 1, &[0, 1, 2]), 280 + 280 + 560);
    // The probe repeats the second segment, and its acknowledgement shows the first to be lost.
    assert_eq!(time(Control::Cubic, 2, &[0, 1]), 160 + 80);
    assert_eq!(time(Control::Quic, 1, &[0]), 265 + 80);
}

#[test]
fn a_lost_first_packet_costs_tcp_a_second() {
    let time = |control, lost| PATH.time_to_hello(control, &mut Script(0, lost)) / MS;
    assert_eq!([&[][..], &[0], &[2]].map(|lost| time(Control::Cubic, lost)), [120, 1120, 400]);
    assert_eq!([&[][..], &[0]].map(|lost| time(Control::Quic, lost)), [40, 340]);
}

/// Mathis and others, 1997: 1.22 segments in each round trip, over the square root of the loss.
#[test]
fn under_steady_loss_cubic_gets_renos_rate() {
    for loss in [0.005, 0.01, 0.02] {
        let mut flow = Flow::new(Control::Cubic, Path { loss, ..PATH });
        let rounds = send(&mut flow, 0, 200_000, &mut ChaCha8Rng::seed_from_u64(1)) / 80;
        let ratio = 200_000.0 / rounds as f64 / (1.22 / loss.sqrt());
        assert!((0.8..1.2).contains(&ratio), "{ratio} at {loss}");
    }
}
