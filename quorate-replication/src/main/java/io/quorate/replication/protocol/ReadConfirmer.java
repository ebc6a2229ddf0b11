package io.quorate.replication.protocol;

import io.quorate.replication.message.Message.ReadBarrier;

/**
 * Confirms, with one round for any number of reads, that no later epoch had started when the reads arrived. The same
 * confirmations give restarted nodes their read barrier.
 */
final class ReadConfirmer {
    private final NodeContext node;
    private final ReplicaSet replicas;
    private final Rounds rounds;
    private long lastTicket;
    private long requestedRound;
    private long confirmedRound;
    private long barrierRound;

    ReadConfirmer(NodeContext node, ReplicaSet replicas, Rounds rounds) {
        this.node = node;
        this.replicas = replicas;
        this.rounds = rounds;
    }

    /** A ticket is the number of the first round that begins after the read arrived. */
    long issueTicket() {
        lastTicket = rounds.getCurrentRound() + 1;
        return lastTicket;
    }

    /** Withholds this node's own barrier until a later round is confirmed, because it may have been deposed. */
    void requestBarrierRound() {
        barrierRound = rounds.requestRound();
    }

    /** Must not be called until the first entry of the epoch is committed: the commit index may be outdated. */
    void poll() {
        long round = replicas.findSufficientValue(confirmedRound, rounds.getCurrentRound(), ReplicaRun::getRound);
        long commitIndex = node.log.getCommitIndex();
        if (round > confirmedRound && lastTicket > confirmedRound) {
            node.listener.onReadsConfirmed(round, commitIndex);
        }
        confirmedRound = round;
        if (lastTicket > rounds.getCurrentRound() && confirmedRound >= requestedRound) {
            requestedRound = rounds.requestRound();
        }
        if (confirmedRound >= barrierRound) {
            node.setReadBarrier(commitIndex);
        }
        for (ReplicaStream stream : replicas.getStreams()) {
            ReplicaRun run = stream.getRun();
            if (run != null && run.takeReadBarrierRequest(confirmedRound)) {
                node.send(stream.getId(), new ReadBarrier(run.getReport().nonce(), commitIndex));
            }
        }
    }

    boolean hasPendingReads() {
        return lastTicket > confirmedRound;
    }
}
