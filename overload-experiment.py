import sys; sys.path.insert(0, "../shared/stress/lib")
from harness import *
router, mode, width = int(sys.argv[1]), sys.argv[2], int(sys.argv[3])
with Group(node_count=3, router=bool(router), node_cores={i: CORES[:4] for i in range(3)}, router_cores=CORES[4:7]) as group:
    group.load_rows(100_000)
    for i in group.indexes: group.pin_node(i, CORES[:width] if i == group.primary else CORES[2:4])
    o = dict(cores=CORES[-1:], mode=mode, **(dict(port=group.write_port) if router else {}))
    probe = group.start_load(connections=480, schedule="-1:15", **o); probe.wait()
    capacity = summarize_seconds(probe.seconds[-3:])["completed"]
    load = group.start_load(connections=4000, schedule=",".join(f"{int(capacity * f)}:{s}" for f, s in [(0.5, 1), (2, 12), (0.5, 3), (5, 12)]), **o); load.wait()
    f = lambda k, a: " ".join(str(round(100 * k(s) / capacity)) for s in load.seconds[a:a + 12])
    print(f"R router={router} {mode} cores={width} capacity={capacity} epoch={group.get_status()['epoch']}")
    for a in (1, 16): print("R done", f(lambda s: s["completed"], a), "| good", f(lambda s: s["good"], a), "| refused", f(lambda s: s["errors"].get("1637", 0), a))
