# fast-clock-prolongs-offer: A fast clock lets buyers take an offer long after its end. A slow one gets it cancelled at once, for both fees

- **State:** fixed
- **Test:** `tests/market/absence.rs::a_fast_clock_gives_no_offer_and_no_lot_an_end`
- **Found by:** a model that read public reports

A seller whose clock was an hour fast made an offer for 5 minutes. A buyer took it 40 minutes and 16 blocks later.

**Cause.** The ending's lock time came from the laptop's clock alone, and full nodes compare it with the chain's time.

**Fix.** Before an offer or a limit order gets an end, the node compares its clock with those of the current providers. If none is within two minutes, `Wallet::end_after` refuses the order and its preview, and names both times.
The nearest provider counts, so liars can't stop a seller whose clock is right.

Correcting the end by the providers' median was considered. Most providers could then move any seller's end at will, and the wallet would have two clocks for one order.

**Cost.** A seller with a wrong clock must set it before it can give an offer an end.
