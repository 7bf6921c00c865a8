//! A valid chain that is alive is never taken for dead, whatever the node has forgotten or has yet to hear.

use kestrel_protocol::{Message, Reason};

use crate::bench::Bench;
use crate::outages::assert_never_shows;

const CONFLICT: Result<&str, Reason> = Err(Reason::DisputedBranch);
pub const BREAKS: [fn(&mut Bench); 4] =
    [|_| {}, |bench| bench.sleep(4), Bench::resume, Bench::restart];

/// An invalid branch `x` and a valid one `v` leave `a1`.
pub fn forked(roster: u8, length: u32) -> Bench {
    let mut bench = Bench::synced(roster);
    bench.fork("x", "a1", length);
    bench.fork("v", "a1", length);
    bench
}

fn reject(bench: &mut Bench, providers: std::ops::Range<u8>, block: &str, tip: &str) {
    bench.change(providers, |it| (it.tip, it.dissent) = (tip.into(), Some(block.into())));
}

fn is_barred(bench: &Bench, provider: usize) -> bool {
    bench.machine.providers()[provider].overruled
}

#[test]
fn no_restart_spends_the_noes_of_a_live_chain() {
    for interrupt in BREAKS {
        let mut bench = forked(5, 250);
        bench.reach(0..1, "x111");
        reject(&mut bench, 1..5, "x2", "v11");
        bench.change(1..5, |script| script.mute = true);
        interrupt(&mut bench);
        assert_never_shows(&mut bench, "x111", 70);
        bench.reach(0..1, "x202");
        bench.wait(70);
        assert_eq!(bench.shows(), Ok("x202"), "10 blocks are under a twentieth of 201");
    }
}

#[test]
fn no_restart_voids_the_dissents_of_barred_providers_whose_chain_is_alive() {
    for interrupt in BREAKS {
        let mut bench = forked(5, 120);
        bench.fork("y", "v111", 5);
        bench.change(1..5, |script| script.lacks = Some("v2".into()));
        bench.reach(0..1, "v102");
        bench.wait(600);
        bench.reach(0..1, "v111");
        bench.wait(6);
        bench.change(1..5, |it| (it.tip, it.lacks) = ("v113".into(), None));
        assert!(is_barred(&bench, 1));
        bench.reach(0..1, "y116");
        reject(&mut bench, 1..5, "y112", "v113");
        bench.change(1..5, |script| script.mute = true);
        interrupt(&mut bench);
        assert_never_shows(&mut bench, "y116", 70);
    }
}

#[test]
fn no_restart_lengthens_a_lead() {
    for interrupt in BREAKS {
        let mut bench = forked(5, 10);
        bench.change(3..5, |script| script.mute = true);
        bench.reach(0..2, "x6");
        reject(&mut bench, 2..3, "x2", "v5");
        bench.change(2..3, |script| script.mute = true);
        interrupt(&mut bench);
        assert_never_shows(&mut bench, "x6", 70);
        bench.reach(0..2, "x8");
        bench.wait(70);
        assert_eq!(bench.shows(), Ok("x8"));
    }
}

#[test]
fn a_close_race_bars_no_silent_dissenter() {
    let mut bench = forked(5, 120);
    reject(&mut bench, 2..5, "x2", "a1");
    bench.change(3..5, |script| script.mute = true);
    for height in 3..115 {
        bench.reach(0..2, &format!("x{height}"));
        bench.reach(2..3, &format!("v{}", height - 1));
        bench.wait(6);
    }
    bench.reach(0..2, "x116");
    assert_never_shows(&mut bench, "x116", 70);
    assert!(!is_barred(&bench, 4));
}

#[test]
fn a_liar_that_dissents_from_a_later_block_gets_no_live_chain_barred() {
    let mut bench = forked(5, 120);
    for height in 6..115 {
        reject(&mut bench, 2..5, "x2", &format!("v{}", height / 3));
        bench.reach(0..1, &format!("x{height}"));
        reject(&mut bench, 1..2, &format!("x{}", height - 2), &format!("x{}", height - 3));
        bench.wait(6);
    }
    assert_eq!((is_barred(&bench, 1), is_barred(&bench, 2)), (true, false));
}

#[test]
fn a_wake_bars_no_dissenter_whose_headers_are_still_to_come() {
    let mut bench = forked(5, 120);
    reject(&mut bench, 1..5, "x2", "a1");
    bench.providers[0].tip = "x111".into();
    for honest in &mut bench.providers[1..] {
        (honest.tip, honest.answer_takes) = ("v61".into(), std::time::Duration::from_secs(1));
    }
    bench.sleep(100);
    bench.wait(20);
    assert_eq!(bench.shows(), CONFLICT);
    assert!(bench.machine.providers().iter().all(|it| it.conflicts.is_none()));
}

#[test]
fn restarts_on_the_losing_block_do_not_put_off_the_bar() {
    let mut bench = forked(4, 130);
    bench.reach(0..4, "x2");
    bench.change(0..2, |script| script.lacks = Some("v2".into()));
    for tip in ["v41", "v81", "v121"] {
        bench.resume();
        bench.reach(2..4, tip);
        bench.wait(30);
    }
    assert_eq!(bench.shows(), Ok("v121"));
}

#[test]
fn a_chain_stays_alive_when_its_fork_has_left_memory() {
    let mut bench = forked(3, 4_600);
    for height in (20..=4_400).step_by(20) {
        reject(&mut bench, 1..3, "x2", &format!("v{height}"));
        bench.reach(0..1, &format!("x{}", height + 10));
    }
    bench.change(1..3, |script| script.mute = true);
    bench.reach(0..1, "x4601");
    assert_never_shows(&mut bench, "x4601", 90);
    assert_eq!(bench.shows(), CONFLICT);
}

#[test]
fn no_branch_is_so_long_that_the_blocks_with_notes_leave_memory() {
    let mut bench = forked(3, 4_600);
    bench.reach(0..1, "x500");
    bench.reach(1..3, "v400");
    bench.change(1..3, |script| script.mute = true);
    bench.reach(0..1, "x4601");
    assert_never_shows(&mut bench, "x4601", 90);
}

/// Two providers stay at `lost` while `a2` wins. Then two sign three withheld blocks on it, and the first two go.
fn withheld_after_a_win(lost: &str) -> Bench {
    let mut bench = forked(5, 1);
    bench.fork("y", "a2", 3);
    bench.reach(0..3, "a2");
    bench.reach(3..5, lost);
    bench.reach(0..2, "y5");
    bench.change(2..3, |script| script.lacks = Some("y3".into()));
    bench.change(3..5, |script| script.lacks = Some("a2".into()));
    assert_eq!(bench.shows(), CONFLICT);
    bench.change(3..5, |script| script.mute = true);
    bench
}

#[test]
fn blocks_that_have_not_won_spend_no_no_of_a_ties_losers() {
    for interrupt in BREAKS {
        let mut bench = withheld_after_a_win("v2");
        interrupt(&mut bench);
        assert_never_shows(&mut bench, "y5", 90);
    }
}

#[test]
fn nor_do_they_spend_the_noes_of_providers_that_were_a_block_behind() {
    let mut bench = withheld_after_a_win("a1");
    bench.wait(90);
    assert_ne!(bench.shows(), Ok("y5"));
}

#[test]
fn three_blocks_that_have_won_spend_the_no_of_a_ties_loser() {
    for interrupt in BREAKS {
        let mut bench = forked(3, 1);
        bench.change(2..3, |it| (it.tip, it.lacks) = ("v2".into(), Some("a2".into())));
        bench.reach(0..2, "a5");
        bench.change(1..3, |script| script.mute = true);
        interrupt(&mut bench);
        bench.reach(0..1, "a9");
        bench.wait(70);
        assert_eq!(bench.shows(), Ok("a9"));
    }
}

#[test]
fn a_ties_dead_loser_holds_no_later_block_that_nobody_else_opposes() {
    for (interrupt, is_signed) in BREAKS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = forked(3, 1);
        bench.reach(2..3, "v2");
        bench.reach(0..2, "a3");
        bench.wait(1);
        bench.change(2..3, |script| script.lacks = is_signed.then(|| "a2".into()));
        bench.change(1..3, |script| script.mute = true);
        interrupt(&mut bench);
        bench.reach(0..1, "a5");
        bench.wait(70);
        assert_eq!(bench.shows(), Ok("a5"));
    }
}

#[test]
fn nor_one_that_a_second_dead_provider_has_lacked() {
    for lost in ["a1", "v2"] {
        let mut bench = forked(4, 1);
        bench.reach(3..4, lost);
        bench.reach(0..3, "a3");
        bench.wait(1);
        bench.change(3..4, |script| script.lacks = Some("a2".into()));
        bench.change(3..4, |script| script.mute = true);
        bench.reach(0..2, "a4");
        bench.change(2..3, |script| script.lacks = Some("a4".into()));
        bench.change(2..3, |script| script.mute = true);
        bench.reach(0..2, "a9");
        bench.wait(300);
        assert_eq!(bench.shows(), Ok("a9"), "{lost}");
    }
}

/// Two providers reject the block above `fork` at the node's start, and are lost before they give any header.
fn shows_block_of_unproved_dissents(fork: u32, interrupt: fn(&mut Bench)) -> bool {
    let mut bench = Bench::new(3);
    let (parent, tip) = (format!("v{fork}"), format!("x{}", fork + 2));
    bench.fork("v", "a1", fork);
    bench.fork("x", &parent, 2);
    bench.providers[0].mute = true;
    for honest in &mut bench.providers[1..] {
        (honest.tip, honest.dissent) = (format!("v{}", fork + 1), Some(format!("x{}", fork + 1)));
        honest.teases = true;
    }
    bench.wait(1);
    bench.change(1..3, |script| script.mute = true);
    bench.change(0..1, |it| (it.tip, it.mute) = (tip.clone(), false));
    interrupt(&mut bench);
    (0..90).any(|_| {
        bench.wait(1);
        bench.shows() == Ok(&tip)
    })
}

#[test]
fn a_dissent_that_is_heard_early_in_a_long_catch_up_stands() {
    assert_eq!(BREAKS.map(|it| shows_block_of_unproved_dissents(2_101, it)), [false; 4]);
}

#[test]
fn so_does_one_whose_provider_is_lost_before_it_gives_a_few_headers() {
    assert!(!shows_block_of_unproved_dissents(10, |_| {}));
}

#[test]
fn only_a_statement_that_is_known_to_be_later_takes_back_a_no_of_another_boot() {
    for interrupt in BREAKS {
        let mut bench = Bench::new(3);
        (bench.providers[1].clock_error_s, bench.providers[2].mute) = (600, true);
        bench.reach(0..2, "a5");
        bench.wait(12);
        let earlier = bench.sign(1, None).into();
        bench.change(1..2, |it| (it.clock_error_s, it.restarts) = (0, 1));
        reject(&mut bench, 1..2, "a2", "a1");
        bench.wait(30);
        assert_eq!(bench.shows(), CONFLICT);
        bench.change(1..2, |script| script.mute = true);
        interrupt(&mut bench);
        bench.relay(0, Message::Statements(vec![earlier]));
        bench.reach(0..1, "a6");
        assert_never_shows(&mut bench, "a6", 70);
        bench.change(1..2, |it| {
            (it.tip, it.dissent, it.mute, it.restarts) = ("a6".into(), None, false, 2)
        });
        bench.wait(70);
        assert_eq!(bench.shows(), Ok("a6"));
    }
}

#[test]
fn a_provider_that_was_overruled_still_holds_a_minoritys_block() {
    let mut bench = Bench::synced(5);
    bench.change(0..1, |script| script.lacks = Some("a2".into()));
    bench.reach(1..5, "a5");
    bench.change(0..1, |it| (it.tip, it.lacks) = ("a5".into(), None));
    bench.change(3..5, |script| script.mute = true);
    reject(&mut bench, 0..1, "a6", "a5");
    for (tip, shown) in [("a6", "a5"), ("a7", "a5"), ("a8", "a8")] {
        bench.reach(1..3, tip);
        bench.wait(70);
        assert_eq!(bench.shows(), Ok(shown));
    }
}

#[test]
fn liars_that_trail_below_the_headers_in_memory_are_barred() {
    assert!(is_shown_beside_far_dissenters("x"));
}

#[test]
fn a_live_chain_keeps_its_say_when_the_disputed_block_has_left_memory() {
    assert!(!is_shown_beside_far_dissenters("v"));
}

/// The node follows `x` until `x2` has left its memory. Two providers then reject that block, from a tip on
/// `side` that gains a fifth of the work.
fn is_shown_beside_far_dissenters(side: &str) -> bool {
    let mut bench = forked(3, 4_500);
    bench.change(1..3, |script| script.mute = true);
    bench.reach(0..1, "x4200");
    bench.wait(70);
    assert_eq!(bench.shows(), Ok("x4200"));
    for height in (4_200..=4_500).step_by(20) {
        reject(&mut bench, 1..3, "x2", &format!("{side}{}", height / 5));
        bench.change(1..3, |script| script.mute = false);
        bench.reach(0..1, &format!("x{height}"));
        bench.wait(60);
    }
    assert_eq!(bench.standing(1), kestrel_protocol::Standing::Behind);
    bench.shows() == Ok("x4500")
}
