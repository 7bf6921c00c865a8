# stop-after-sell-leaves-offer-unlisted: `sell` followed by `stop` leaves an offer that is never listed and never ends. So do a limit order's lots

- **State:** open
- **Test:** `tests/open-bugs/stop-after-sell-leaves-offer-unlisted.py`
- **Found by:** a model that checked a record of clients' calls

No fix has been tried.

**Promise:** M54 (providers list a new offer even if its seller has left), M36, T3.

**Steps:** No fault. Run `kestrel sell 100 --for 0.01 --minutes 10 --yes && kestrel stop`. Both succeed. Mine the opening. Later, mine 16 blocks past the end.

**Got:** The opening is mined and paid for, but the book does not have the offer. No provider holds its ending, so a buyer with the printed text takes it long after its end. With 3 s between the commands, it is listed and ends on time. The manual tells sellers to check the ending before they leave, but says no such thing of the listing.

**How often:** Most tries. It is a race, which the script gives to six sellers.

**Cause:** `crates/market/src/trading/handover.rs:54` waits 50 ms before it gives providers the offer and its ending, and longer after a refusal. A clean stop takes about 30 ms, and waits only for takers' swaps (`trading/counter.rs:108`), not for those deliveries.
