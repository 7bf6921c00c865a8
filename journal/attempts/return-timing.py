"""Times laptops from a line's return, or a move to another network, until they are ready. A pause of the process stands for a nap.
Two blocks come in each absence.
Run it as root: PYTHONPATH=tests/open-bugs/lines python3 THIS KESTREL."""
from rig_lines import *

def case(f):
    absences, ways, each = json.loads(setting("AWAY", "[6, 20, 70]")), ["pause", "return", "move"], setting("EACH", 4)
    count = len(absences) * len(ways) * each
    routers = [["punchable", "random-ports", "punchable", "no-udp"][i % 4] for i in range(count)]
    f.build([("cable", "open")] * 16 + [("cable", r) for r in routers] * 2, provider_flags=("--max-peers", "1"), poll_window=setting("WINDOW", 13))
    laptops, spares = f.nodes[16:16 + count], f.nodes[16 + count:]; del f.nodes[16 + count:]
    f.arrive(4, f.nodes[:16]); time.sleep(4); f.arrive(6, laptops); time.sleep(5); f.mine(); time.sleep(8)
    groups = {(a, w): [(laptops.pop(0), spares.pop(0)) for _ in range(each)] for a in absences for w in ways}
    def ip(h, text):
        with h: subprocess.run(["ip", "-batch", "-"], text=True, check=True, input=text)
    f.began, last = time.time(), max(absences)
    for away in sorted(absences, reverse=True):
        f.at(last - away)
        for way in ways:
            for h, spare in groups[away, way]:
                h[CUT] = 1
                if way == "pause": h.proc.send_signal(signal.SIGSTOP)
                if way == "move": ip(spare, f"link set line down\nlink set line name other\nlink set other netns {h.proc.pid}\n")
    f.at(last - 4); f.mine(); f.at(last - 2); f.mine(); f.at(last); f.lateness()
    def back(way, h, spare):
        time.sleep(random.random() * 3)
        if way == "move": ip(h, f"link set other up\naddr add {spare.ip}/32 dev other\naddr flush dev line\nroute replace default dev other\n")
        else: h[CUT] = 0
        h.proc.send_signal(signal.SIGCONT); began = time.time()
        def is_ready():
            reply = h.call("GET", "/v1/wallet/balance")
            return h.changes[-1][1:] == ("current", f.tip) and reply["coin"]["block"]["hash"] == f.tip and reply["coin"]["total"] is not None
        return time.time() - began if until(is_ready, 60, .1) else float("inf")
    with ThreadPoolExecutor(count) as pool: jobs = {key: [(pair[0], pool.submit(back, key[1], *pair)) for pair in pairs] for key, pairs in groups.items()}
    for (away, way), found in jobs.items(): say(f"{way:6} after {away:3} s:", *(f"{h.name} {h.router} {job.result():.1f}" for h, job in found), sep="  ")
    worst = {way: max(job.result() for (_, w), found in jobs.items() if w == way for _, job in found) for way in ways}
    return max(worst.values()) < worst["pause"] + 3, f"the worst waits were {worst}; lines late {f.lateness()}"
run(case)
