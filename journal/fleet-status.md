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

On separate machines that version took 1.9, 2.3 and 2.5 s for 1,000 nodes with 20 dead and 20 frozen, and 1.2 s for one group.

## Start-up

A timeline of class loading showed 0.67 s before the first connection, then 0.5 s in which Netty, BoringSSL and Jackson were
initialized one after another. The CPU time is diffuse: 23% certificate path validation, 25% JIT compilation, 7% the handshake.

Mock listeners and the client on one 8-core machine, each version alternating with the old one:

| Version | 1,000 nodes | Old version | One group |
|---|---|---|---|
| Native libraries are loaded in place instead of extracted | 2.29, 2.49, 2.55 s | 2.60, 2.49, 2.57 s | 0.97 against 1.08 s |
| Also: libraries initialize while the arguments are parsed, TLS classes are in the class-data archive, the young generation is larger, and the deadline stays 200 ms ahead | 1.95, 2.07, 2.01 s | 2.42, 2.51, 2.51 s | 0.85 against 1.17 s |

The parts of the second row were not timed separately. An AOT cache was about 20% faster in a noisy trial, but would add a
70 MB file to each build. Reading a coordinator's view would save the handshakes, but that view is up to 2 s old, and status
must work without a coordinator.

## Through a coordinator

Reading the cluster file while the arguments are parsed ([process-start.md](process-start.md)) lowered the median of six
alternating runs from 1.85 to 1.66 s. Eight JVM and Netty options, such as huge pages, no archive relocation and no bytecode
verification, changed nothing beyond the noise. On 1,000 real nodes that version took 1.53 to 1.84 s on the fastest client
host, but 2.12 to 2.26 s and 9 CPU-seconds on the slowest.

So the handshakes had to go. A coordinator has open connections and compiled code, and can ask the nodes anew for each
request, which avoids the objection above. The command asks all coordinators at once, so a frozen one costs nothing, and
ignores one that reaches at most half of the nodes. Its CPU time fell from 4.0 to 1.4 s. If every coordinator is frozen, the
command waits 2 s before it asks the nodes itself. [Earlier figures](earlier-figures.md#fleet) has the times.

## A busy client host

In two rolling restarts on 2-core hosts under load, `quorate drain` refused 2 of 10 steps because it saw no usable node. The
first TLS request of a new JVM loads classes for over 1 s there, without any step that would extend the deadline. The status
deadline now does not expire before a client's first response, for at most 5 s after the client was created. That costs
time only when every process is silent.

Five nodes and eight busy loops on 2 cores, over TLS, ten alternating runs:

| | Before | After |
|---|---|---|
| `drain` refused | 10 | 0 |
| `status` reported running nodes as unreachable | 5 | 0 |
