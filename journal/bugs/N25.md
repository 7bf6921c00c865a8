# N25: one lying provider defeats the check of the other side's coins

- **State:** open
- **Test:** `crates/market/tests/market/trading/faults.rs::one_lying_provider_gets_no_signature_for_a_coin_that_does_not_exist`
- **Found by:** a model that read the project's journal and docs

A lite node can't verify that a coin is unspent. One honest yes among thirteen false denials is the same bytes as one false yes among thirteen honest
denials, and a node must trade with a single honest provider.

What such a swap could then do is fixed: it can't [crash a maker](taker-crashes-maker.md) or [set its fee](taker-sets-makers-cancellation-fee.md), and
the quote gets its amount back. It can never be mined. It costs a taker at most its own fee, and a maker at most its fee budget.

An [independent reading](../changed-checks.md) found that the argument does not cover all of it: mined coins and mined spends can be proved. That has not been tried.
