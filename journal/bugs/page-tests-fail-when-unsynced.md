# page-tests-fail-when-unsynced: the page's tests fail if their node is unsynced for a moment

- **State:** fixed
- **Test:** `tests/page/slips.js`, "holds an order to the fee of its preview"
- **Found by:** a run of all tests on a loaded machine

The test failed once in a few full runs, since the new preview never came. That run's dialog is lost. A loop of its steps failed once in 60 rounds on two busy cores, and in 11 of 48 rounds with the node paused for 3.2 s every few seconds.

**Cause.** The node and the page were right, and the tests were wrong in three ways. New blocks alone refused none of 15,000 previews and orders.

- A node that is held up for 3 s is unsynced for a moment, and refuses an order or a preview that was on its way. The tests did not repeat it.
- Trading can go off between the driver's look at a button and its click, which then does nothing. This was the failure without pauses.
- `Tab.confirm` took any alert for a refusal, even "Trading is off" or a note from an earlier try.

**Fix.** The shared helpers deal with each, so it holds for all of the page's tests. A tab and `LiteNode.call` repeat a call that the real node refuses as `unsynced`. `Tab.press` clicks until an enabled button has had the click. `Tab.confirm` waits for the order's own outcome. The page's handling of such a refusal is still tested, with a made-up one. With the same pauses, 77 of 77 rounds passed.

`Tab.enter` repeats a key press in the same way. With the node paused for 3.2 s after every 1.5 to 5.5 s, the sale by keyboard passed 18 of 19 rounds. In the other the passphrase was taken and the order was not placed.

That last failure was the page's. A pause just after the unlock gave a new preview while trading was off, in 3 of 24 rounds. Its disabled button could not take the focus, so Enter reached Close.
The button now [keeps the focus](../page.md) while trading is off. `tests/page/consent.js` tests that, in "signs nothing on Enter while trading is off".
