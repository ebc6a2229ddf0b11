package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.TestSession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * Interleaves the scripts of several sessions of one engine, and records the statements. At most one statement waits at a
 * time, so that no two resume together: a second one is killed and left out, with the rest of its transaction.
 */
final class EngineSchedule {
    /** A poll applies the delayed entries, so a resumed statement gets this much time before it. */
    private static final long POLL_INTERVAL_MILLIS = 15;

    /** One statement. Its {@code reply} is in the format of {@link TestSession.Reply#getSummary}. */
    record Step(int sessionIndex, String sql, CompletableFuture<String> reply) {}

    private final List<TestSession> sessions;
    private final TestSession observer;
    private final List<Step> startOrder = new ArrayList<>();
    private final List<Step> completionOrder = new ArrayList<>();
    private Step waitingStep;
    private int waitCount;

    /** The session at index {@code i} has the connection id {@code i + 1}. */
    EngineSchedule(List<TestSession> sessions, TestSession observer) {
        this.sessions = sessions;
        this.observer = observer;
    }

    /** Runs the first {@code prefixLength} statements of the first script, and then all scripts in a random order. */
    void runScripts(List<List<String>> scripts, int prefixLength, Random random) throws Exception {
        List<Deque<String>> remaining =
                scripts.stream().<Deque<String>>map(ArrayDeque::new).toList();
        for (int stepCount = 0; remaining.stream().anyMatch(script -> !script.isEmpty()); stepCount++) {
            // Later sessions are likelier, so that they reach the locks of the first while it has them.
            int[] candidates = IntStream.range(0, scripts.size())
                    .filter(index -> !remaining.get(index).isEmpty()
                            && (waitingStep == null || waitingStep.sessionIndex() != index))
                    .flatMap(index -> index == 0 ? IntStream.of(index) : IntStream.of(index, index, index))
                    .toArray();
            assertThat(candidates)
                    .as("sessions that can end the wait of " + waitingStep)
                    .isNotEmpty();
            int index = stepCount < prefixLength ? 0 : candidates[random.nextInt(candidates.length)];
            if (!tryRunStep(index, remaining.get(index).removeFirst())) {
                remaining.get(index).clear();
                remaining.get(index).add("ROLLBACK");
            }
        }
        assertThat(waitingStep).isNull();
    }

    List<Step> listInStartOrder() {
        return startOrder;
    }

    List<Step> listInCompletionOrder() {
        return completionOrder;
    }

    int getWaitCount() {
        return waitCount;
    }

    /** Returns false if the statement was left out. */
    private boolean tryRunStep(int index, String sql) throws Exception {
        Step step =
                new Step(index, sql, sessions.get(index).startStatement(sql).thenApply(TestSession.Reply::getSummary));
        boolean hasReplied = awaitReplyOrLockWait(step);
        if (!hasReplied && waitingStep != null) {
            observer.executeAll("KILL QUERY " + (index + 1));
            hasReplied = !step.reply().join().equals("error 1317");
            if (!hasReplied) {
                checkWaitingStep();
                return false;
            }
        }
        startOrder.add(step);
        if (hasReplied) {
            completionOrder.add(step);
            checkWaitingStep();
        } else {
            waitingStep = step;
            waitCount++;
        }
        return true;
    }

    private void checkWaitingStep() throws Exception {
        if (waitingStep != null && awaitReplyOrLockWait(waitingStep)) {
            completionOrder.add(waitingStep);
            waitingStep = null;
        }
    }

    private boolean awaitReplyOrLockWait(Step step) throws InterruptedException, ExecutionException {
        String waitQuery = InterleavedSession.QUORATE_WAIT_QUERY.replace("?", String.valueOf(step.sessionIndex() + 1));
        while (true) {
            try {
                step.reply().get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                return true;
            } catch (TimeoutException e) {
                if (observer.execute(waitQuery).equals("1")) {
                    return false;
                }
            }
        }
    }
}
