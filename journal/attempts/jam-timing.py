"""Plays the nine machines' jam on one: LOSS of all packets is lost from second 5 to 190, while eighths of the fleet share links of SHARE bytes a second for each node.
Run it as root: PYTHONPATH=tests/open-bugs/lines python3 THIS KESTREL."""
from rig_lines import *

def case(f):
    loss, share = (0, 0) if CONTROL else (setting("LOSS", 0.2), setting("SHARE", 20_250))
    f.build(homes(setting("NODES", 200)), poll_window=setting("WINDOW", 13), provider_flags=("--max-peers", setting("PLACES", "2"), "--upload-mbit", setting("CAP", "4")))
    f.providers[0].proc.kill(); f.providers[1].proc.send_signal(signal.SIGSTOP); live, lapsed = f.providers[2:], time.time() + 50
    time.sleep(10); f.arrive(len(f.nodes) / 6); time.sleep(max(0, lapsed - time.time())); f.mine()
    time.sleep(10); f.began = time.time(); f.lateness(); events, done, worst = {}, threading.Event(), []
    def report():
        totals = lambda: [sum(h[c] for h in hs) for hs, c in ((f.nodes, UDP_IN), (f.nodes, TCP_IN), (live, SYN_IN), (live, UDP_OUT), (live, TCP_OUT))] + [sum(h.cpu() for h in f.nodes + live), f.links(PASSED), f.links(OVERFLOW)]
        last, got = totals(), 0
        while not done.wait(10):
            now = totals(); d = [b - a for a, b in zip(last, now)]; last = now; ms = list(f.pool.map(Host.metrics, f.nodes[::4]))
            peers = [m["outbound_peers"] for m in ms]; late = f.lateness(); worst.append(late[0]); had, got = got, sum(m["received_bytes_total"] for m in ms) / len(ms) / 1e3
            say(f"{time.time() - f.began:3.0f}s udp {d[0] / 1e6:5.1f} tcp {d[1] / 1e6:5.1f} MB, links {d[6] / 1e6:4.1f} MB {d[7] / 1e3:3.0f}k dropped, messages {got - had:4.0f} KB | providers: syn {d[2]:4.0f} sent {(d[3] + d[4]) / 1e6:4.1f} MB | cores {d[5] / 10:.1f} late {late[0]:.2f} {late[1]:.2f} |",
                f"peers {rank(peers, .1):.0f}/{rank(peers, .5):.0f} | turned {sum('turns to TCP' in h.log() for h in f.nodes)}", f.states())
    threading.Thread(target=report, daemon=True).start()
    f.at(5); f.table[ALL_LOSS] = loss
    for i in range(8 * bool(share)): f.share_link(i, f.nodes[i::8], share * len(f.nodes[i::8]), setting("QUEUE", 0.1))
    if setting("DYING", 0): f.at(10); live.pop(0).proc.kill()
    sent = lambda: [sum(h[c] for h in f.hosts[1:]) for c in (UDP_OUT, TCP_OUT)] + [f.links(PASSED), sum(m["received_bytes_total"] for m in f.pool.map(Host.metrics, f.nodes))]
    f.at(12); before = sent(); events["full, in the loss"] = f.mine(FULL)
    f.at(74.5); u, t, p, m = [(b - a) / len(f.nodes) / 585e3 for a, b in zip(before, sent())]; say(f"BYTES sent {u + t:.2f} (udp {u:.2f} tcp {t:.2f}) passed {p:.2f} messages {m:.2f}; load {os.getloadavg()[0]:.0f}")
    if setting("SHORT", 0): say("full", spread(f.waits(events["full, in the loss"])), *(f"{r} {spread(f.waits(events['full, in the loss'], [h for h in f.nodes if h.router == r]))}" for r in ROUTERS)); return True, "short"
    f.at(75); events["reorganisation"] = f.mine(blocks=7, replace=6, reuse_percent=0)
    f.at(138); events["mean, in the loss"] = f.mine()
    f.at(190); f.table[ALL_LOSS] = 0
    for h in f.nodes: h[GROUP] = 0
    until(lambda: f.states() == {"current": len(f.nodes)}, 60); done.set()
    for name, event in events.items():
        say(f"{name:18} p50/p90/max {spread(f.waits(event)):18}", *(f"{r} {spread(f.waits(event, [h for h in f.nodes if h.router == r]))}" for r in ROUTERS))
    spells = [(length, h, at, codes) for h in f.nodes for at, length, codes in h.spells(f.began, time.time())]
    say("unsynced seconds a node", {k: round(v / len(f.nodes), 1) for k, v in sum((it[3] for it in spells), collections.Counter()).items()})
    for length, h, at, codes in sorted(spells, key=lambda it: -it[0])[:8]: say(f"  {h.name} {h.line} {h.router} from {at - f.began:.0f} for {length:.0f}", {k: round(v) for k, v in codes.items()})
    for cause, count in collections.Counter(re.sub(r"[\d.:]{7,}|\(.*\)|\{.*\}", "", m) for h in f.nodes for m in re.findall("connection ended.*? (reason.*)", h.log())).most_common(12): say("  ", count, cause)
    say("expelled", sum(m["expelled_peers_total"] for m in f.pool.map(Host.metrics, f.nodes)))
    say(f"the lines delivered {100 * sum(worst) / len(worst):.0f}% of packets over 50 ms late")
    over = [sum(it[0] > limit for it in spells) for limit in (60, 120)]
    return not over[0], f"of {len(f.nodes)} nodes, {over[0]} were unsynced for over 60 s and {over[1]} for over 120 s"
run(case)
