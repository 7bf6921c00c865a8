# ending-is-sent-unchecked: an offer's ending outbids a purchase if no provider answers the check

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/expiry.rs::an_ending_waits_until_a_provider_has_said_whether_a_buyer_has_come` and `slow_providers_put_an_ending_off_no_longer_than_they_take`
- **Found by:** a model that read the code

A buyer took an offer 10 s before its end. No provider answered the seller's node at the end, and the node's ending then replaced the purchase.

**Cause.** The check read "no answer" as "no buyer".

**Fix.** With no answer, the node asks again after a second.

At first each check kept its 3 s, and a tester showed that a node whose providers all took longer never ended an offer. The check now waits as long as any call for a first answer, and 3 s more for the others.
