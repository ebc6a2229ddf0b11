package io.quorate.migration.shadow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.quorate.base.RowMemory;
import io.quorate.migration.pacing.BuildMemory;
import io.quorate.store.ReadView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the conflict set current on a thread of its own. It dismisses most suspects on a snapshot, so that their seeks
 * do not delay apply, and removes the conflicts that clients have resolved. If suspects keep arriving faster than that,
 * apply checks the excess, which slows the writers.
 */
final class ConflictMonitor implements AutoCloseable {
    private static final long POLL_NANOS = MILLISECONDS.toNanos(10);
    /** Without a unique key to check, only a row that does not fit is a suspect, and each poll costs about 0.1 ms. */
    private static final long IDLE_POLL_NANOS = MILLISECONDS.toNanos(50);

    private static final int SUSPECTS_PER_JOB = 128;
    private static final int CONFLICTS_PER_STEP = 25;

    /** A backlog that has grown over this interval starts an overload. That of a single large write shrinks. */
    private static final long GROWTH_INTERVAL_NANOS = MILLISECONDS.toNanos(1000);

    /** An overload lasts until the backlog has been small for this long, so that readiness does not alternate. */
    private static final long OVERLOAD_RETENTION_NANOS = MILLISECONDS.toNanos(10_000);

    /** By how much each round of an overload reduces the backlog. */
    private static final int OVERLOAD_REDUCTION = 4 * Capture.MAX_CHECKS_PER_STEP;

    private final BuildEnvironment environment;
    private final Capture capture;
    private final BuildContext context;
    private final BooleanSupplier isCurrent;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("conflict-check").daemon().factory());
    private volatile @Nullable RuntimeException failure;
    private volatile boolean closed;

    // Only the monitor's thread uses these.
    private long sampleNanos = System.nanoTime();
    private long sampledBacklog;
    private long overloadEndNanos = sampleNanos;

    /** The monitor waits for {@code isCurrent}, because until then the shadow table is at no single log index. */
    ConflictMonitor(BuildContext context, BooleanSupplier isCurrent) {
        this.isCurrent = isCurrent;
        environment = context.environment();
        capture = context.capture();
        this.context = context;
        executor.execute(this::runUntilClosed);
    }

    void checkNotFailed() {
        RuntimeException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    @Override
    public void close() {
        closed = true;
        executor.close();
    }

    private void runUntilClosed() {
        try {
            while (!closed && !isCurrent.getAsBoolean()) {
                environment.throttle().sleep(POLL_NANOS);
            }
            boolean checksKeys = context.layout().parts().stream().anyMatch(ShadowLayout.Part::mayHaveDuplicates);
            while (!closed) {
                long backlog = capture.getBacklog();
                boolean hasMoreWork = removeResolvedConflicts();
                for (SuspectQueue queue : capture.listCheckableQueues()) {
                    hasMoreWork |= !capture.isConflictSetFull() && screenSuspects(queue);
                }
                if (updateOverload(backlog)) {
                    environment.runOnApplyThread(
                            batch -> capture.reduceBacklog(Math.max(0, backlog - OVERLOAD_REDUCTION), batch));
                }
                boolean isIdle = !checksKeys && backlog == 0 && capture.getConflictCount() == 0;
                environment.throttle().sleep(hasMoreWork ? 0 : isIdle ? IDLE_POLL_NANOS : POLL_NANOS);
            }
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    /** Returns whether apply must help to check the suspects. */
    private boolean updateOverload(long backlog) {
        long nowNanos = System.nanoTime();
        boolean isOverloaded = overloadEndNanos - nowNanos > 0;
        if (nowNanos - sampleNanos >= GROWTH_INTERVAL_NANOS) {
            isOverloaded |= sampledBacklog > Capture.MAX_CHECKS_PER_STEP && backlog >= sampledBacklog;
            sampleNanos = nowNanos;
            sampledBacklog = backlog;
        }
        if (isOverloaded && capture.getBacklog() > Capture.MAX_CHECKS_PER_STEP) {
            overloadEndNanos = nowNanos + OVERLOAD_RETENTION_NANOS;
        }
        return isOverloaded;
    }

    private boolean removeResolvedConflicts() {
        int previousCount = capture.getConflictCount();
        if (previousCount > 0) {
            environment.runOnApplyThread(
                    batch -> capture.recheckConflicts(CONFLICTS_PER_STEP, CONFLICTS_PER_STEP, batch));
        }
        return capture.getConflictCount() < previousCount;
    }

    /** Returns whether more suspects may be waiting. */
    private boolean screenSuspects(SuspectQueue queue) {
        List<SuspectQueue.Element> elements;

        try (ReadView view = environment.store().openLatestView()) {
            elements = queue.listOldest(view, Capture.MAX_CHECKS_PER_STEP);
        }
        if (!elements.isEmpty()) {
            List<SuspectQueue.Element> distinct = removeRepetitions(elements);
            List<SuspectQueue.Element> remaining = elements.size() < Capture.MAX_CHECKS_PER_STEP
                    ? filterSuspects(distinct)
                    : filterInParallel(distinct);
            environment.runOnApplyThread(batch ->
                    capture.checkQueued(queue, remaining, elements.getLast().position() + 1, batch));
        }
        return elements.size() == Capture.MAX_CHECKS_PER_STEP;
    }

    /** Keeps the last of equal suspects, because apply may have dismissed an earlier one before the last was queued. */
    private static List<SuspectQueue.Element> removeRepetitions(List<SuspectQueue.Element> elements) {
        Set<Suspect> suspects = new HashSet<>();
        List<SuspectQueue.Element> distinct = new ArrayList<>();
        for (SuspectQueue.Element element : elements.reversed()) {
            if (suspects.add(element.suspect())) {
                distinct.add(element);
            }
        }
        return distinct.reversed();
    }

    /** Lets the seeks of a backlog overlap, which one thread cannot clear if they go to the disk. */
    private List<SuspectQueue.Element> filterInParallel(List<SuspectQueue.Element> elements) {
        return context.workers()
                .awaitConcatenation(context.workers()
                        .submitAll(
                                elements.stream()
                                        .gather(Gatherers.windowFixed(SUSPECTS_PER_JOB))
                                        .toList(),
                                (_, group) -> filterSuspects(group)));
    }

    private List<SuspectQueue.Element> filterSuspects(List<SuspectQueue.Element> elements) {
        SuspectChecker checker = new SuspectChecker(context.layout(), context.keyspaces());
        try (BuildMemory.Lease lease = environment.throttle().createLease();
                RowMemory.Scope _ = RowMemory.openScope(lease);
                ReadView view = context.openReadView()) {
            return elements.stream()
                    .filter(element -> checker.mayHold(element.suspect(), view))
                    .toList();
        }
    }
}
