import sys; sys.path.insert(0,"../shared/stress/lib"); sys.dont_write_bytecode=True
from harness import *
def run():
    with Group(node_cores={i:CORES[:5] for i in range(5)}) as g:
        g.load_rows(50000); ls=[g.start_load(cores=CORES[5:7],tls=1,connections=2500,schedule="2000:300") for _ in range(2)]; time.sleep(18); l=ls[0]
        for _ in range(2):
            f=len(l.seconds); t=g.primary; g.kill_node(t); time.sleep(7); print([(s["good"],s["completed"],s["open"],round(s["p99"])) for s in l.seconds[f:]], max(s["gap_ms"] for s in l.seconds[f:]),flush=True); g.start_node(t); time.sleep(6)
        [l.stop() for l in ls]
        return False,""
run_case(run)
