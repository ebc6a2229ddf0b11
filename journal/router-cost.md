# The latency that a router adds

## Problem

The target is 0.2 ms at p50 at peak load. With one node connection for each session, `bench load --router` was 0.44 ms
(reads) and 1.0 ms (writes) slower than `bench load`. The router used 4.5 cores, and the nodes 1.5 more than without it.

Unless stated, figures are single 8 s runs at peak load, with the group, the router and the clients on one 32-vCPU
virtual machine. An 8-core VM was saturated at a quarter of that load, and too noisy to rank the options.

## Where the time goes

On an 8-core VM, after multiplexing, `perf` put 75% of the router's time in the kernel: 48% in `send`, which on loopback
includes receiving the packet and waking its reader, 20% in `epoll_wait` and 8% in `recv`. Java code took 22%. The
router's threads waited for a processor longer than they ran, about 80 µs for each wake-up. A request costs the router
45 µs of processor time, so most of the added latency is the two extra wake-ups.

Separate runs overstate the cost for writes, because the router takes processors from the nodes on the same host.
`bench load --router` therefore also sends 2% more load directly, at the same time.

## Options

| Change | Read p50, ms | Write p50, ms | Router cores | Node cores | Kept |
|---|---|---|---|---|---|
| *Added to a separate direct run* | | | | | |
| One connection for each session (28034dd) | +0.44 | +1.0 | 4.5 | +1.5 | |
| Sessions multiplexed, 8 event loops | +0.34 | +0.77 | 3.6 | -0.8 | Yes |
| 4 event loops | +0.47 | +0.74 | 2.9 | -1.1 | |
| 4 event loops that poll for 200 µs | +0.40 | +0.84 | 3.7 | -0.9 | |
| *Added to direct connections in the same run* | | | | | |
| 8 event loops | +0.35 | +0.42 | 3.6 | | Yes |
| 16 event loops | +0.29 | +0.37 | 4.3 | | |
| 8 event loops that poll for 100 µs | +0.24 | +0.31 | 4.6 | | |
| The same, only while busy (81070d0); three runs | +0.32, +0.50, +0.90 | +0.44, +0.61, +1.12 | 4.0 to 4.7 | | |

- **Multiplexing** saves processor time more clearly than latency: a later run had +0.44 and +1.1 ms again. It also
  replaces hundreds of TCP and TLS handshakes at a failover by eight. Its cost is that a reset connection aborts the open
  transactions of all its sessions. Each stream has a window of 256 KiB, so a client that stops reading delays no other.
- **Sixteen event loops** narrowed the difference only by slowing the direct connections.
- **Polling** was adopted after one run, and removed when three more did not confirm its gain. In the last two of those,
  direct connections were slower too. On an 8-core VM, with the settings alternating every second six times, the router
  added a median of 0.39 ms to reads without polling, 0.46 ms with 100 µs, and 0.29 ms with 2 ms. Only the last gained in
  all six rounds. Such a loop hardly ever sleeps, which would cost eight cores; it was not measured at peak load.
- **Scheduling attributes** of the router's threads, alternated three times within one run: nice -10, nice -20 and a
  100 µs time slice gained nothing. On the saturated 8-core VM, nice -15 cut the read p50 from 1.6 to 1.05 ms.
- **io_uring** was not tried: it saves system call entries, but neither the TCP path nor the wake-ups.

The target is not met. A router on a host of its own, where it competes with nothing for a processor, was not measured.
