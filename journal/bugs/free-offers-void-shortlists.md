# free-offers-void-shortlists: a few offers at price 0 make buyers discard every honest shortlist

- **State:** fixed
- **Test:** `crates/market/tests/market/best.rs::offers_that_no_order_could_take_do_not_crowd_out_the_best_rows`
- **Found by:** a model that tested the market, by reading the code

An offer at price 0 is a good listing, but no order takes it. With 33 of them for one token each, every shortlist held only those and ended at a rate of 0, which a buyer refuses as unsound.
Buyers then lost the providers' word on taken offers. With 65, the same befell the best rows of a first look. This was shown in a test of the book alone, and not on real nodes.

Shortlists and the best rows now leave such offers out.
