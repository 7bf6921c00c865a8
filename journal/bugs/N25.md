# N25: one lying provider defeats the check of the other side's coins

- **State:** no fix possible
- **Test:** `crates/market/tests/market/trading/faults/liars.rs::one_lying_provider_gets_no_signature_for_a_coin_that_does_not_exist`, `crates/market/tests/market/trading/faults/liars.rs::a_maker_with_real_coins_costs_a_taker_as_much_as_one_with_a_lying_provider`
- **Found by:** a model that read the project's journal and docs

A lite node can't verify that a coin is unspent. One honest yes among thirteen false denials is the same bytes as one false yes among thirteen honest
denials, and a node must trade with a single honest provider.

That a coin was mined, or that its spend was, can be proved. Such proofs would close nothing, because the other side of the swap chooses its coins:

- It can use a mined coin whose spend is only in mempools, or a coin whose parent is in none. No block proves either, so the two worlds above remain. Refusing
  unmined coins would not help with the first, and would end chains of swaps.
- It needs no lying provider at all. A maker with real coins that takes the signature and falls silent costs the taker the same cancellation, as the second
  test shows. A taker can likewise spend its real coin just after the providers have answered.

So the check spares honest parties a race, and is no defence against a cheat. What such a swap can do is bounded: it can't [crash a maker](taker-crashes-maker.md)
or [set its fee](taker-sets-makers-cancellation-fee.md), and the quote gets its amount back. It costs a taker at most its own fee, and a maker at most its fee budget.
