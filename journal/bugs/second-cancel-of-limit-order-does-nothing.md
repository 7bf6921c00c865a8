# second-cancel-of-limit-order-does-nothing: a second `cancel` of a limit order signs nothing

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_limit_order_whose_cancellations_are_refused_is_cancelled_again_at_a_higher_rate` and `crates/wallet/tests/trading/kinds.rs::cancellations_of_several_offers_keep_every_rule`
- **Found by:** a model that tested orders on the real programs

Providers refused the lots' cancellations for their fee. `cancel` at a higher rate exited 0 with a fee of 0, and both lots were bought.

**Cause.** It planned only for parts with nothing in their way, and a refused cancellation counted as in the way.

**Fix.** A part whose cancellation providers refuse is planned as a single offer is. The preview names the parts whose cancellations are under way and keep their fees.
