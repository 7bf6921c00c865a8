# N24: a majority of lying providers can steer a purchase to a worse row

- **State:** no fix possible
- **Test:** `crates/market/tests/market/shortlists.rs::a_lying_majority_steers_no_purchase_to_a_worse_row`
- **Found by:** a model that read the project's journal and docs

Whether an offer has just been taken is a fact about mempools, and nothing proves it. Thirteen liars who call an open offer taken, beside one honest
provider, give a node the same bytes as thirteen honest ones who call a taken offer taken, beside one liar. Believing the one would let a single liar
send every buyer to dead offers.

The harm is bounded: an order keeps to its limit, and to the swaps of a preview that was agreed.

**Trying a disputed row first** does not help, although a lost race is free. The same majority gives the verdict on the swap. If it says that the race is lost, the order must sign for the next row, and liars hand that version to miners.
An order that waited on one provider's word would let a single liar end every purchase with a dead offer.
