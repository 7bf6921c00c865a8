# G31: a limit bid over a large lot gets no warning

- **State:** fixed
- **Test:** `tests/page/figures.js::warns of a limit bid over a lot that is too large for it`
- **Found by:** a model that tested the page

A bid for 290 KST at 0.000218 beside a whole lot of 300 at 0.0002 gave money away. The node had since learnt to refuse it, but the page then had no preview and no way on. **Cause.** The page never sent a limit order's `allow_crossing`. **Fix.** It shows the warning and the box that a quote gets. An order that is refused as crossing after its preview gets a new preview.
