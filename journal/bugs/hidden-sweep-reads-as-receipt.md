# hidden-sweep-reads-as-receipt: another copy's sweep can read as a receipt while liars hide its deposit

- **State:** open
- **Test:** none yet
- **Found by:** a model that judged the arguments

[The search](../whole-blocks.md) describes it. The legs still add up, and the item is put right once its block is whole. No fix has been tried.
