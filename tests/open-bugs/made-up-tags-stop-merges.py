"""A restored wallet has three confirmed coins. When it asks providers for other copies' unmined orders, one of five lists those coins as inputs of a made-up
transaction, without even a tag. The other four list nothing. The wallet may spend such coins last, but must still merge and split them."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: the mock lists nothing.
from rig_peers import *


def case(net):
    chain = Chain(time.time() - 1000)
    tip = chain.mine(chain.genesis, 30)
    liar, start = launch(net, chain, tip, 5)
    start()
    first = net.node("first")
    must(lambda: first.shows(tip), "the node")
    phrase, script, _ = wallet(first)
    first.kill(signal.SIGTERM)
    deposits = [deposit(script, 10**6) for _ in range(3)]
    tip = chain.mine(tip, 8, extra=deposits)
    net.set(tip)
    asked = []

    def answer(link, service, body):
        if service != 0 or body[:2] != b"\2\x08":
            return PASS
        asked.append(1)
        return (
            b"\2\x0a"
            + block_id(tip)
            + many([blob(b"\7" * 32) + blob(h2(d)) + b"\0\0" for d in deposits if not CONTROL])
        )

    liar.answer = answer
    node = net.node("n")
    must(lambda: node.shows(tip), "the node")
    node.post("/v1/wallet/restore", words=phrase, passphrase="")
    must(lambda: node.coin_at(tip) == "3000000" and asked, "the restore")
    time.sleep(2)

    def refusals():
        replies = {
            "merge": node.post("/v1/wallet/outputs/merge", asset="coin", dry_run=True),
            "split": node.post("/v1/wallet/outputs/split", asset="coin", parts=4, dry_run=True),
        }
        say(replies)
        return {k: r.get("message") or r.get("reason") for k, r in replies.items() if r.get("code")}

    seen = [refusals()]
    tip = chain.mine(tip, 200)
    net.set(tip)
    must(lambda: node.coin_at(tip), "200 more blocks")
    time.sleep(5)
    seen.append(refusals())
    node.kill(signal.SIGTERM)
    node.start()
    must(lambda: node.coin_at(tip), "the restart")
    time.sleep(6)
    seen.append(refusals())
    spendable = node.balance()["coin"].get("spendable")
    return (
        not seen[1] and not seen[2],
        f"of a merge and a split, {[len(s) for s in seen]} were refused at first, 200 blocks later and after a restart, while the balance has {spendable} spendable: {seen[2]}",
    )


own_namespace()
run(case)
