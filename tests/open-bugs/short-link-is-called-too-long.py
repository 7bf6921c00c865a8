"""The limit of 4,096 bytes must be on the link that was given."""

from rig_wallet import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a", tokens=())
    start = f"litecoin:{coin_payee()}?amount=0.01&"
    links = [
        start + "message=" + ("x" if CONTROL else "茶") * 460,
        start + ("message=" if CONTROL else "lightning=") + "x" * 6000,
    ]
    replies = [attempt(a, "send", to=link, dry_run=True) for link in links]
    return [status for status, _ in replies] == [200, 400], "; ".join(
        f"a link of {len(link.encode())} bytes gets {status} {reply.get('message', '')}"
        for link, (status, reply) in zip(links, replies)
    )


run(case)
