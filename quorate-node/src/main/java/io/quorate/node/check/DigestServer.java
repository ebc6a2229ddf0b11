package io.quorate.node.check;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.migration.pacing.DeferredMeter;
import io.quorate.platform.BackgroundScheduler;
import io.quorate.store.ReadView;
import io.quorate.store.check.AuditResult;
import io.quorate.store.check.IndexAuditor;
import io.quorate.store.check.RangeDigest;
import io.quorate.store.check.RangeQuery;
import io.quorate.store.payload.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the read view of the last check entry for a short time, and answers the primary's requests about it. */
final class DigestServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DigestServer.class);
    /** Ends the view of a primary that failed during its step. */
    private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    /**
     * Asks for the digest of {@code query}. Without one it closes the view.
     *
     * @param differences why each of the nodes that must be quarantined is
     * @param paced whether the scan is charged to the budgets of the node's builds
     */
    record Request(
            long viewId, long logIndex, @Nullable RangeQuery query, Map<String, String> differences, boolean paced) {}

    /**
     * Has no {@code digest} if the node lacks the view or cannot read the range. Only the end of a step reports {@code idle}.
     *
     * @param audit present if the range has completed the audit of its table
     * @param delayNanos the wait that the node's budgets require before the next paced scan
     */
    record Response(
            @Nullable RangeDigest digest,
            boolean corrupt,
            boolean idle,
            @Nullable AuditResult audit,
            long delayNanos) {
        static Response withoutDigest(boolean corrupt, boolean idle) {
            return new Response(null, corrupt, idle, null, 0);
        }
    }

    private final CheckContext context;
    private final DamageMonitor damageMonitor;
    private final ComparisonRecord comparisonRecord;
    private final IndexAuditor auditor;
    private final ScheduledThreadPoolExecutor executor =
            new ScheduledThreadPoolExecutor(1, BackgroundScheduler::createWorker);
    private final PeerService<Request, Response> service;
    /** The thread that takes a view from here closes it or puts it back. */
    private final AtomicReference<@Nullable RetainedView> retainedView = new AtomicReference<>();

    private record RetainedView(long id, ReadView view, Deadline expiry) {}

    DigestServer(CheckContext context, DamageMonitor damageMonitor, ComparisonRecord comparisonRecord) {
        this.comparisonRecord = comparisonRecord;
        this.context = context;
        this.damageMonitor = damageMonitor;
        auditor = new IndexAuditor(context.store().getApplier());
        service = new PeerService<>(
                context, "check", Request.class, Response.class, executor, (_, request) -> answerRequest(request));
        context.store().getApplier().setCheckListener(this::retainView);
        var _ = executor.scheduleWithFixedDelay(this::closeExpiredView, 1, 1, TimeUnit.SECONDS);
        var _ = executor.scheduleWithFixedDelay(auditor::releaseMemory, 1, 1, TimeUnit.SECONDS);
    }

    PeerService<Request, Response> getService() {
        return service;
    }

    /** Returns a view that may be closed at any time, so that only its catalog and index are usable. */
    Optional<ReadView> findLocalView(long viewId) {
        return Optional.ofNullable(retainedView.get())
                .filter(retained -> retained.id() == viewId)
                .map(RetainedView::view);
    }

    private void retainView(long viewId) {
        ReadView view = context.store().openReadView();
        if (viewId < 0) {
            auditor.registerView(view.getAppliedIndex());
        }
        closeView(retainedView.getAndSet(new RetainedView(viewId, view, Deadline.after(VIEW_TIMEOUT))));
    }

    private void closeExpiredView() {
        RetainedView retained = retainedView.get();
        if (retained != null && retained.expiry().isExpired() && retainedView.compareAndSet(retained, null)) {
            closeView(retained);
        }
    }

    private void closeView(@Nullable RetainedView retained) {
        if (retained != null) {
            auditor.releaseView(retained.view().getAppliedIndex());
            retained.view().close();
        }
    }

    private Response answerRequest(Request request) {
        RangeQuery query = request.query();
        if (query != null) {
            Deadline.after(APPLY_TIMEOUT.minus(context.replica().getApplyLag()))
                    .waitUntil(() -> findView(request) != null, POLL_INTERVAL);
        }
        RetainedView retained = findView(request);
        if (retained == null || !retainedView.compareAndSet(retained, null)) {
            return Response.withoutDigest(false, false);
        }
        try {
            if (query != null) {
                return digestRange(retained.view(), query, request.paced());
            }
            String difference = request.differences().get(context.getNodeName());
            if (difference != null) {
                damageMonitor.recordDifference(retained.view(), difference);
            }
            return Response.withoutDigest(false, context.isIdle().getAsBoolean());
        } finally {
            if (query == null || !retainedView.compareAndSet(null, retained)) {
                closeView(retained);
            }
        }
    }

    /** A node that a cut-over left out has no view at the entry's index. */
    private @Nullable RetainedView findView(Request request) {
        RetainedView retained = retainedView.get();
        return retained != null
                        && retained.id() == request.viewId()
                        && retained.view().getAppliedIndex() == request.logIndex()
                ? retained
                : null;
    }

    private Response digestRange(ReadView view, RangeQuery query, boolean isPaced) {
        comparisonRecord.recordComparison(view.getAppliedIndex());
        try {
            DeferredMeter meter = new DeferredMeter(context.pacer());
            IndexAuditor.Scan scan = auditor.scanRange(view, query);
            return new Response(scan.digest(), false, false, scan.audit(), isPaced ? meter.chargeWork() : 0);
        } catch (RuntimeException e) {
            LOG.error("the consistency check cannot read {}: {}", query, OperationException.describeCause(e));
            return Response.withoutDigest(e instanceof StoreException failure && failure.isDamage(), false);
        }
    }

    @Override
    public void close() {
        executor.close();
        closeView(retainedView.getAndSet(null));
    }
}
