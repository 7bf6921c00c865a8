# N26: trades with oneself can fake the median price

- **State:** no fix possible
- **Test:** None, since the two cases are the same transactions
- **Found by:** a model that read the project's journal and docs

A swap between two wallets of one owner is byte for byte a swap between two owners, so no node can leave it out. The median only adds a warning to a
preview. It sets no price, limit or fee.
