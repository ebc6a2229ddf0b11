package io.quorate.importer;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.importer.ImportApi.CompleteRequest;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceInspector;
import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.WriteFence;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Completes an import that follows its source. An attempt compares the tables inside a {@link WriteFence}, which can take
 * longer than a request, so it has its own thread, and repeated requests attach to it. Thread-safe.
 */
final class ImportCompleter {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    /** Outlasts the pause between two requests of one command, and keeps an outdated reason from a later command. */
    private static final Duration REFUSAL_LIFETIME = Duration.ofSeconds(5);

    private record Refusal(OperationException error, Deadline expiry) {}

    private final RunContext context;
    private final TableVerifier verifier;
    /** An attempt that ends without a refusal has ended the run, by the completion or by a failure. */
    private final Map<CompleteRequest, CompletableFuture<Optional<Refusal>>> attempts = new ConcurrentHashMap<>();

    ImportCompleter(RunContext context, TableVerifier verifier) {
        this.context = context;
        this.verifier = verifier;
    }

    /** Throws the refusal of the attempt. Returns once that has ended the run, or after {@link #REQUEST_TIMEOUT}. */
    void requestCompletion(CompleteRequest request) {
        CompletableFuture<Optional<Refusal>> attempt = attempts.compute(
                request, (_, previous) -> previous == null || isExpired(previous) ? startAttempt(request) : previous);
        Optional<Refusal> refusal = attempt.copy()
                .completeOnTimeout(Optional.empty(), REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (refusal.isPresent()) {
            attempts.remove(request, attempt);
            throw refusal.get().error;
        }
    }

    private static boolean isExpired(CompletableFuture<Optional<Refusal>> attempt) {
        return attempt.getNow(Optional.empty())
                .filter(refusal -> refusal.expiry.isExpired())
                .isPresent();
    }

    private CompletableFuture<Optional<Refusal>> startAttempt(CompleteRequest request) {
        CompletableFuture<Optional<Refusal>> attempt = new CompletableFuture<>();
        context.scope().startThread("complete", () -> {
            try (SourceConnection connection = context.connector().openConnection(ImportRun.RESPONSE_TIMEOUT)) {
                completeImport(connection, request);
            } catch (OperationException e) {
                attempt.complete(Optional.of(new Refusal(e, Deadline.after(REFUSAL_LIFETIME))));
            } finally {
                attempt.complete(Optional.empty());
            }
        });
        return attempt;
    }

    private void completeImport(SourceConnection connection, CompleteRequest request) {
        SourceInspector inspector =
                new SourceInspector(connection, context.schema().database());
        // The first check lets a waiting command report an obstacle while the source still takes writes.
        checkObstacles(inspector);
        WriteFence fence = new WriteFence(connection, context.tables(), request.allowUnpersistedReadOnly());
        inspector.checkServer();
        checkObstacles(inspector);
        List<SourceTable> finalTables = inspector.readUnchangedTables(context.tables());
        verifier.waitForChecks(fence.getFinalGtids());
        if (request.trustBinlog() && !inspector.mayOmitStatements(context.schema())) {
            verifier.compareUncheckedTables(connection, fence::checkReadOnly);
        } else {
            try (var _ = context.scope().beginWait(this::describeComparison)) {
                verifier.compareAllRows(connection, fence::checkReadOnly);
            }
        }
        TargetWriter writer = context.writer();
        connection.requireTransactions(writer.getPosition().formatStartedGtids());
        fence.checkUnchanged();
        writer.runAtomically(() -> {
            finalTables.forEach(writer::raiseAutoIncrement);
            writer.updateProgress(progress -> progress.withState(State.COMPLETED));
            writer.waitUntilApplied();
            context.scope().endRun(new CancellationException("the import is completed"));
        });
    }

    private void checkObstacles(SourceInspector inspector) {
        inspector.findCompletionObstacle(context.schema(), context.tables()).ifPresent(reason -> {
            throw WriteFence.createRefusal(reason);
        });
    }

    private String describeComparison() {
        ImportProgress progress = context.writer().getProgress();
        return "the completion compares every row with the read-only source: rows=%d/%d"
                .formatted(progress.getScan().rowCount(), progress.estimateRowCount(context.schema()));
    }
}
