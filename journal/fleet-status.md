# Status of 1,000 nodes

## Problem

`quorate status` must work without a coordinator and answer for 1,000 nodes within 2 s, with dead and frozen nodes among
them. It asks every node directly, and off loopback each request needs a TLS handshake in a JVM that has just started.

The first version gave each request a fixed 1 s. Against 1,000 mock listeners, 20 of them closed and 20 silent, it was
fast and wrong: it reported 883 to 1,000 nodes as unreachable, because requests expired in the client's own backlog.

## Changes

Mock listeners on the same shared machine (load average near 60), two runs with 8 cores and one with 2:

| Version | Reported unreachable (40 expected) | 8 cores | 2 cores |
|---|---|---|---|
| Fixed timeout | 883 to 997 | 1.8, 1.9 s | 2.2 s |
| The deadline stays 300 ms ahead while any request of the batch progresses | 40 | 2.6, 2.6 s | 5.4 s |
| The authority signs with RSA-3072 instead of ECDSA | 40 | 2.0, 2.2 s | 4.4 s |

RSA moves the cost to `quorate init`, which takes 48 CPU-seconds for 1,000 certificates.

Rejected without a measurement: asking one node of each group to collect the others' status. It would save four of five
handshakes, but a frozen collector doubles the timeout.

## Result

On separate machines, from an 8-core host: 1.5 to 1.7 s for 600 nodes, and 1.9, 2.3 and 2.5 s for 1,000 nodes with 20
dead and 20 frozen. The 2 s target is missed in two of three runs. With all 1,000 healthy it takes 1.8 to 1.9 s and 5
CPU-seconds; one group takes 1.2 s there.

The remaining cost is diffuse: 22% certificate path validation, 22% JIT compilation, 7% the handshake itself, 4% JSON. A
larger young generation and handshakes without delegated tasks changed nothing measurable. A larger initial metaspace
avoids a full collection that was 4% of the samples; its effect on the total was within the noise. The next step would be
to read a running coordinator's view, which is about a second old, and to ask the nodes only when none answers.
