"""Shows which laptops turn to TCP, and how soon, when their network changes just before a full block. It needs nft.
Run it as root: PYTHONPATH=tests/open-bugs/lines python3 THIS KESTREL."""
from rig_lines import *
import datetime

def case(f):
    police = lambda what, kb: f"iifname line {what} limit rate over {kb} kbytes/second burst 8 kbytes drop"
    kinds = {"UDP dies": "meta l4proto udp @th,64,1 0 drop", "UDP at 12 KB/s": police("meta l4proto udp", 12), "UDP at 48 KB/s": police("meta l4proto udp", 48),
        "all at 16 KB/s, no queue": police("", 16), "all at 64 KB/s, no queue": police("", 64), "all at 16 KB/s": 16e3, "all at 64 KB/s": 64e3}
    each = setting("EACH", 3)
    f.build([("cable", "open")] * 20 + [("cable", ["punchable", "random-ports"][i % 2]) for i in range(each * len(kinds))], provider_flags=("--max-peers", "1"))
    f.arrive(4, f.nodes[:20]); time.sleep(4); f.arrive(4, f.nodes[20:], wallets=False); time.sleep(5); f.mine(); time.sleep(8)
    groups = {kind: f.nodes[20 + i * each:][:each] for i, kind in enumerate(kinds)}
    for kind, rule in kinds.items():
        for h in groups[kind]:
            if isinstance(rule, float): h[DOWN] = rule; continue
            with h: subprocess.run(["nft", f"table ip t {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)
    f.began = time.time(); f.lateness(); block = f.mine(FULL); until(lambda: f.states() == {"current": len(f.nodes)}, setting("END", 75))
    def times(h, text): return [round(datetime.datetime.fromisoformat(re.search(r"\d{4}-\S+", l)[0]).timestamp() - f.began, 1) for l in h.log().splitlines() if text in l]
    for kind, hosts in groups.items():
        say(f"{kind:25}", *(f"block {f.waits(block, [h])[0]:.1f} turned {times(h, 'turns to TCP')} back {times(h, 'turns back')} ended {h.log().count('QUIC does not deliver')} |" for h in hosts))
    stays = {kind: sum(len(times(h, "turns to TCP")) > len(times(h, "turns back")) for h in hosts) for kind, hosts in groups.items()}
    return all(count == each * kind.startswith("UDP") for kind, count in stays.items()), f"these stay with TCP: {stays}; lines late {f.lateness()}"
run(case)
